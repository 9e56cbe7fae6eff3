"""No fault: a JavaScript app holds 54 MiB and drops it. A report then makes 20 pages of cyclic garbage, one at a time.

The report fits in 7 MiB, and did before. If the dropped data fails its first try, the second must succeed.
"""

import time

from harness import Cluster, apps, case, demand, need, one_line

MAIN = """let kept;
function page() {
  const made = { text: "x".repeat(1 << 12).repeat(6 << 8) };
  return (made.self = made);
}
export function input(client, payload) {
  const verb = statite.text(payload);
  if (verb === "keep") kept = Array.from({ length: 9 }, page);
  if (verb === "drop") kept = undefined;
  if (verb === "report") for (let at = 0; at < 20; at++) page();
}
"""


def report_after(*verbs):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "statite.toml").write_text((app / "statite.toml").read_text() + 'turn_time = "1s"\n')
    (app / "src/main.js").write_text(MAIN)
    session, client = cluster.serve("job", app)
    client.must_be_served(b"report", *verbs)
    need(not client.failed, "an input of the set-up failed")
    for _ in range(3):
        client.must_be_served(b"report")
    for *_, failure in client.record.of("failed"):
        state, why = cluster.state(session), one_line(failure["message"], 50)
        demand(False, f"{len(client.failed)} sound inputs failed, and the session is {state}: {why}")


@case("O1432", seconds=40, cores=3, online=True)
def after_data_was_dropped():
    report_after(b"keep", b"drop")


@case("O1432", seconds=40, cores=3, online=True)
def control():
    report_after()


@case("H1260", seconds=40, cores=3, online=True)
def after_a_first_try_that_ran_out_of_time():
    """As on a slow host. The second try must still collect."""
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    (app / "statite.toml").write_text((app / "statite.toml").read_text() + 'turn_time = "4s"\n')
    slow_until = "const verb = 'report';\n  if (Date.now() < Number(statite.text(payload))) for (;;);"
    (app / "src/main.js").write_text(MAIN.replace("const verb = statite.text(payload);", slow_until))
    _, client = cluster.serve("job", app)
    has_run_out = lambda: any("a turn ran for over" in cluster.log(host) for host in cluster.hosts)
    for _ in range(5):
        client.must_be_served(b"%d" % (1000 * (time.time() + 3.9)))
        if has_run_out():
            break
    need(has_run_out(), "no first try ran out of time")
    demand(not client.failed, f"a sound input failed: {one_line(client.record.of('failed'))}")
