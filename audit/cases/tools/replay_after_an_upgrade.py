"""`replay` must not run a failed turn again on another version than the one that failed."""

import json

from harness import Cluster, apps, case, demand, machine, wait_for


def replay(is_upgraded):
    cluster, text = Cluster(4), (machine.FILES / "probe.wat").read_text()
    _, client = cluster.serve("job", apps.from_text(text, limits="suspend_after_failures = 1"))
    client.send(b"T")
    wait_for(lambda: cluster.state("job") == "suspended", "the suspension", every=0.1)
    if is_upgraded:
        cluster.operate("session", "upgrade", "job", "--app", apps.from_text(text.replace("(then unreachable)", "(then)")))
    cluster.operate("host", "drain", min(cluster.members("job")))
    cluster.wait_until_whole("job")
    cluster.operate("session", "save", "job", "--out", cluster.directory / "saved")
    [turn] = json.loads(machine.run("replay", cluster.directory / "saved", "--json"))["failed_turns"]
    is_true = turn["here"] == turn["why"] or (is_upgraded and "cannot be run again" in (turn["here"] or ""))
    demand(is_true, f"the turn failed with {turn['why']!r}, and the replay says {turn['here']!r}")


@case("O133")
def from_a_later_base():
    replay(True)


@case("O133")
def control():
    replay(False)
