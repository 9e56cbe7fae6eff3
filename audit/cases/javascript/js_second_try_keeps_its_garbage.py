"""A JavaScript report makes 40 MiB of small cyclic garbage, a little at a time, and then one string of 30 MiB.

That fits in the limit of 64 MiB. If its first try runs out of time, as on a slow host, the second must still succeed.
"""

import time

from harness import Cluster, apps, case, demand, need, one_line

MAIN = """export function input(client, payload) {
  const [slowUntil, mib] = statite.text(payload).split(" ").map(Number);
  if (Date.now() < slowUntil) for (;;);
  for (let at = 0; at < 10240; at++) {
    const row = { cells: new ArrayBuffer(4096) };
    row.self = row;
  }
  "x".repeat(1 << 12).repeat(mib << 8);
}
"""


def serve():
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "statite.toml").write_text((app / "statite.toml").read_text() + 'turn_time = "2s"\n')
    (app / "src/main.js").write_text(MAIN)
    return cluster, *cluster.serve("job", app)


def report(slow_s):
    cluster, _, client = serve()
    is_set_up = lambda: not slow_s or any("a turn ran for over" in cluster.log(host) for host in cluster.hosts)
    for _ in range(5):
        client.must_be_served(b"%d 30" % (1000 * (time.time() + slow_s)))
        if is_set_up():
            break
    need(is_set_up(), "no first try ran out of time")
    demand(not client.failed, f"a sound input failed: {one_line(client.record.of('failed'))}")


@case("O1623", seconds=40, cores=3, online=True)
def after_a_first_try_that_ran_out_of_time():
    report(slow_s=1.9)


@case("O1623", seconds=40, cores=3, online=True)
def the_next_input_has_no_threshold_either():
    """An endless loop fails on both tries. The next input has lacked nothing, and must be collected as usual."""
    cluster, session, client = serve()
    client.must_be_served(b"0 0")
    client.must_be_served(b"1e15 0")
    client.must_be_served(b"0 0")
    time.sleep(3)
    mib = cluster.show(session)["state_bytes"] >> 20
    demand(mib < 20, f"the state grew to {mib} MiB, although the app keeps nothing")


@case("O1623", seconds=40, cores=3, online=True)
def control():
    report(slow_s=0)
