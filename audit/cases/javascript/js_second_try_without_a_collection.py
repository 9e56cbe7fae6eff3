"""No fault: two clients send frames to a JavaScript app whose collections outlast `turn_time`.

A turn that runs out of time must be tried once more after garbage has been collected, and each frame fits in a turn then.
"""

import time

from harness import Cluster, apps, case, demand, one_line, say, wait_for

# It keeps about 60 MiB of readings. Each frame leaves 20 MiB of cyclic garbage, so the second after a collection starts another.
MAIN = """const sensors = [];
export function start() {
  for (let at = 0; at < 750000; at++) (sensors[Math.floor(Math.random() * 500)] ??= []).push({ at, value: at % 977 });
}
export function input(client) {
  const frame = { pixels: new Uint8Array(20 << 20) };
  frame.tiles = [{ frame }];
  statite.send(client, "seen");
}
"""
ROUNDS = 3


def send_frames(are_close):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    manifest = (app / "statite.toml").read_text().replace("memory_mib = 64", "memory_mib = 256")
    (app / "statite.toml").write_text(f'{manifest}turn_time = "150ms"\nstart_time = "60s"\n')
    (app / "src/main.js").write_text(MAIN)
    session, expert = cluster.serve("job", app)
    technician = cluster.client(session, 1)
    wait_for(lambda: technician.served, "the second client to join")
    for number in range(ROUNDS):
        say("round", number)
        technician.send(b"frame") if are_close else technician.must_be_served(b"frame")
        time.sleep(0.05)
        expert.must_be_served(b"frame")
        wait_for(lambda: technician.acknowledged == technician.offered, "both frames to be acknowledged")
        for *_, failure in expert.record.of("failed") + technician.record.of("failed"):
            demand(False, f"a sound input failed: {one_line(failure['message'], 60)}")


@case("O1259", seconds=40, cores=3, memory_gib=3, online=True)
def frames_come_50_ms_apart():
    send_frames(are_close=True)


@case("O1259", seconds=40, cores=3, memory_gib=3, online=True)
def control():
    send_frames(are_close=False)
