"""After a power cut one voter is gone for good. No host can take a revoked number, so the recovery must do without it."""

from harness import Cluster, apps, case, demand, wait_for


@case("R87", seconds=20)
def after_a_power_cut():
    cluster = Cluster(4)
    session, client = cluster.serve("notes", apps.notes())
    client.must_be_answered(apps.note("before the cut"))
    cluster.wait_until_whole(session)
    gone = min(cluster.members(session))
    cluster.kill(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host != gone))
    wait_for(lambda: cluster.state(session) == "recovering", "the recovery", 0.3)
    cluster.operate("cluster", "revoke", "host", gone)
    answer = client.answer_to(30, apps.read_note(1))
    demand(answer, f"two whole disks of its crew are up, and the session is {cluster.state(session)}")
    demand(apps.note_text(answer) == "before the cut", f"it has lost its note: {answer}")
