"""`session save` must succeed when the surviving disks together hold everything.

A voter is replaced. Before its base has come, the source vanishes for good and the other voter restarts with its disk.
The longest log is then the newcomer's, and begins after the other's base.
"""

import time

from harness import Cluster, apps, case, demand, need, still_sky, wait_for


@case("O5", seconds=20)
def while_a_base_is_on_its_way():
    cluster = Cluster(sky=still_sky(3, more="link_mbit = 20"))
    session, client = cluster.serve("notes", apps.notes(64))
    client.stream(100, b"input")
    wait_for(lambda: client.acknowledged > 200, "200 inputs")
    source = client.source
    holder, newcomer = [host for host in cluster.hosts if host != source]

    before = cluster.voters(source)
    cluster.restart(newcomer, emptied=True)
    wait_for(lambda: cluster.voters(source) not in (None, before), "the emptied host to vote again")
    time.sleep(1)
    # The holder stops a moment before the source, so that the newcomer's log is a few entries longer.
    cluster.freeze(holder)
    time.sleep(0.3)
    cluster.kill(source, holder)
    cluster.start(holder)
    time.sleep(5)
    client.stream(0)

    shown = cluster.show(session)
    held = {each["host"]: each for each in shown["holders"]}
    is_longer = held[newcomer]["log_end"]["index"] > held[holder]["log_end"]["index"]
    need(
        shown["state"] == "recovering" and is_longer and not held[newcomer]["base"],
        f"the session is as follows: {shown}",
    )
    save = cluster.attempt("session", "save", session, "--out", cluster.directory / "saved")
    demand(save.status == 0, f"`session save` failed with both surviving hosts answering: {save.text}")
