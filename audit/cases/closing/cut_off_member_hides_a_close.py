"""A client that reaches the tombstones of a closed session must be told of the close.

One follower is cut off from the other hosts before the close, but not from the terminal.
"""

from harness import Cluster, apps, case, demand, wait, wait_for


def check(is_cut_off):
    cluster = Cluster(4, has_network=True)
    session, _ = cluster.serve("s", apps.echo())
    token, source = cluster.token(session, 1), cluster.show(session)["source"]
    follower = next(host for host in cluster.with_a_base(session) if host != source)
    if is_cut_off:
        cluster.part(follower)
    cluster.operate("session", "close", session)
    wait_for(lambda: set(cluster.with_a_base(session)) <= {follower}, "the deletion", every=0.5)
    new = cluster.client(session, 1, token=token)
    new.send(b"hello")
    demand(wait(lambda: new.ending or new.refusals(), 10), f"it is told nothing: {new}")
    demand(wait(lambda: new.ending, 8), f"it is not told of the close: {new}")


@case("R95", seconds=25)
def from_a_new_client():
    check(is_cut_off=True)


@case("R95", seconds=15)
def control():
    check(is_cut_off=False)
