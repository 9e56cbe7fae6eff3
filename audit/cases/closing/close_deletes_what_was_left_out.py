"""A session carries on from a former crew's backups while its real crew is switched off, and is later closed with a save.

The real crew's disks are the only ones with an acknowledged note. When they return, they must keep it or save it in `left-out`,
as they do if the session is still open.
"""

from harness import Cluster, apps, case, demand, disks, histories, say, wait, wait_for

OLD, REAL = (0, 1, 2), (3, 4, 5)


def come_back(is_closed):
    cluster = Cluster(6)
    histories.drain(cluster, REAL)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("first"))
    histories.back_up_and_move(cluster, session, REAL)
    client.must_be_answered(apps.note("second"))
    client.leave()

    cluster.kill(*cluster.hosts)
    disks.put_back(cluster, *OLD)
    cluster.start(*OLD)
    wait_for(lambda: "an operator" in (cluster.show(session).get("waits_for") or ""), "the old crew to stop", 0.3)
    cluster.operate("session", "resume", session, "--accept-loss")
    cluster.client(session, 1).must_be_served()
    if is_closed:
        cluster.operate("session", "close", session, "--save", cluster.directory / "save")
        wait_for(lambda: not cluster.show(session).get("holders"), "the old crew to delete the session", 0.5)

    cluster.start(*REAL)
    is_saved = wait(lambda: any(any(cluster.data(host).glob("bases/left-out/*")) for host in REAL), 8, 0.2)
    shown = cluster.show(session)
    holders = {each["host"]: each["role"] for each in shown.get("holders", [])}
    say("then:", shown.get("state"), shown.get("waits_for"), holders, disks.bases(cluster))
    is_held = any(host in holders for host in REAL)
    demand(is_saved or is_held, "the real crew deleted an acknowledged note, and saved nothing in left-out")


@case("R1242", seconds=40)
def after_an_accepted_loss():
    come_back(is_closed=True)


@case("R1242")
def control():
    come_back(is_closed=False)
