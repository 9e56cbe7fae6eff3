"""No fault: a JavaScript app keeps 300,000 readings, and an input goes through 192 frames of 1 MiB, far below the limit.

That is quick, but starts a dozen collections. One fits in half of `turn_time`, and all together do not fit in the whole.
The second try must do without them.
"""

from harness import Cluster, apps, case, demand, one_line, say

MAIN = """const sensors = [];
export function start() {
  for (let at = 0; at < 300000; at++) (sensors[Math.floor(Math.random() * 500)] ??= []).push({ at, value: at % 977 });
}
export function input(client) {
  const began = statite.clock();
  for (let at = 0; at < 192; at++) {
    const frame = { pixels: new Uint8Array(1 << 20) };
    frame.tiles = [{ frame }];
  }
  statite.send(client, `${statite.clock() - began}`);
}
"""
# With no readings to go through, this takes only the time to fill the frames' memory.
FILL = MAIN.replace("300000", "0").replace("frame.tiles = [{ frame }]", "sensors.push(frame)")


def gauge(cluster, app, name, main):
    (app / "src/main.js").write_text(main)
    _, client = cluster.serve(name, app)
    took = float(client.must_be_answered(b"frames"))
    cluster.operate("session", "close", name)
    return took


def send_three(*shares):
    """`turn_time` is a share of what the input takes on this machine with all of its collections.

    It is the first in which the frames' memory can be filled at all, or else the last.
    """
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    manifest = (app / "statite.toml").read_text().replace("memory_mib = 64", "memory_mib = 512") + 'start_time = "60s"\n'
    (app / "statite.toml").write_text(f'{manifest}turn_time = "30s"\n')
    filling = gauge(cluster, app, "fill", FILL) if len(shares) > 1 else 0
    with_collections = gauge(cluster, app, "gauge", MAIN)
    share = next((it for it in shares if it * with_collections > 1.25 * filling), shares[-1])
    say(f"it takes {with_collections:.0f} ms with collections and {filling:.0f} to fill, and gets {share} of the first")
    (app / "statite.toml").write_text(f'{manifest}turn_time = "{share * with_collections:.0f}ms"\n')
    session, client = cluster.serve("job", app)
    for _ in range(3):
        client.must_be_served(b"frames")
    for *_, failure in client.record.of("failed"):
        state, why = cluster.state(session), one_line(failure["message"], 50)
        demand(False, f"{len(client.failed)} of 3 sound inputs failed, and the session is {state}: {why}")


@case("O1720", seconds=40, cores=3, memory_gib=3, online=True)
def each_takes_under_half_of_a_turn():
    send_three(0.4)


@case("O1720", seconds=40, cores=3, memory_gib=3, online=True)
def control():
    """With less time the same input succeeds."""
    send_three(0.07, 0.4)
