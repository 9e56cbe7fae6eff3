"""After a power cut in which no disk is harmed, a session must reopen by itself for the client that is still there.

Its colleague was connected when the power went, and goes home before it is back.
"""

from harness import Cluster, apps, case, demand

BACK_WITHIN_S = 45


def check(goes_home):
    cluster = Cluster()
    session, stayer = cluster.serve("notes", apps.notes())
    colleague = cluster.client(session, 1)
    for client in (colleague, stayer):
        client.must_be_answered(apps.note("a note"))
    cluster.kill(*cluster.hosts)
    if goes_home:
        colleague.leave()
    cluster.start(*cluster.hosts)
    is_served = stayer.is_served(BACK_WITHIN_S)
    demand(is_served, f"the client that stayed is refused: the session is {cluster.state(session)}")


@case("R51", seconds=50)
def after_a_power_cut():
    check(goes_home=True)


@case("R51")
def control():
    check(goes_home=False)
