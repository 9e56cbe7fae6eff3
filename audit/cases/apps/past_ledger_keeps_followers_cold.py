"""A follower that once could not afford a session's unconfirmed outputs must get its copy back when they have been confirmed.

The source's host has `memory_mib = 256`, and the others 32. A headset is away while the app broadcasts 19 MB, and then returns
and confirms it all. The session then needs half a MiB. Some seconds later the source's host is killed.
"""

import time

from harness import Cluster, apps, case, demand, expected_to_fail, need, wait_for

BURSTS, OUTPUTS, OUTPUT_BYTES = 20, 16, 60_000
REBUILD_S, RESUME_S = 8, 10


def check(*, is_headset_away: bool) -> None:
    cluster = Cluster(tables="[limits]\nmemory_mib = 32", start=False)
    file = cluster.directory / "host-0.toml"
    file.write_text(file.read_text().replace("memory_mib = 32", "memory_mib = 256"))
    cluster.start(*cluster.hosts, *cluster.terminals)
    session, client = cluster.serve("job", apps.probe())
    cluster.operate("session", "move", "job", "--to", 0)
    headset = cluster.client(session, 1)
    headset.must_be_served()
    if is_headset_away:
        headset.leave()
    for burst in range(1, BURSTS + 1):
        client.must_be_served(apps.broadcast(OUTPUTS, OUTPUT_BYTES))
        wait_for(lambda burst=burst: is_headset_away or headset.output_count > burst * OUTPUTS, "the headset to keep up")
    headset.come_back()
    wait_for(lambda: headset.output_count > BURSTS * OUTPUTS, "the headset to get its outputs")
    headset.must_be_served()
    need(client.source == 0, "the session has moved")

    # A follower tries again every second.
    time.sleep(REBUILD_S)
    status = cluster.attempt("status").status
    cluster.kill(0)
    demand(
        client.is_served(RESUME_S),
        f"a session with no outputs left to keep is {cluster.state(session)} {RESUME_S} s after its source was killed. "
        f"Before that, `status` exited with {status}. Host 1 says: {cluster.log(1).splitlines()[-1][-170:]}",
    )


@case("T3460", seconds=30)
@expected_to_fail("a session with no outputs left to keep")
def after_the_headset_has_returned() -> None:
    check(is_headset_away=True)


@case("T3460", seconds=20)
def control() -> None:
    check(is_headset_away=False)
