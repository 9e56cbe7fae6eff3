"""`session move --to` must get the session there, although the source that agreed to it is lost before it hands over."""

import time

from harness import Cluster, apps, case, demand, need, wait


@case("O510", seconds=45)
def the_source_is_killed():
    cluster = Cluster()
    session, client = cluster.serve("job", apps.echo())
    cluster.wait_until_whole(session)
    # An election may choose the wanted host by itself, so each follower is wanted in turn.
    for step in (1, 2, 1, 2):
        source = client.source
        wanted = (source + step) % 3
        cluster.kill(wanted)
        moving = cluster.operate_in_background("session", "move", session, "--to", wanted, "--wait", "30s")
        time.sleep(5)
        need(moving.poll() is None, "the command did not wait")
        cluster.kill(source)
        cluster.start(wanted, source)
        wait(lambda moving=moving: moving.poll() is not None, 40)
        demand(moving.poll() == 0, f"the session has not moved to host {wanted}: {client}")
        cluster.wait_until_whole(session)
        client.must_be_answered(b"next")
