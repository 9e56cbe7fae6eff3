"""After a power cut, a gateway's rate limit answers the request for the position with 429 and `Retry-After`.

The session reopens without that answer. Its next effect must be called, or at least be shown as stuck.
"""

from harness import Cluster, case, demand, wait
from ordinary_services import reply, serve, statuses


def order_after_a_power_cut(retry_after_s):
    cluster = Cluster()
    session, client = serve(cluster, lambda *_: reply(201), position=reply(429, b"", f"Retry-After: {retry_after_s}"))
    cluster.restart(*cluster.hosts)
    client.must_be_served(b"engage brake")
    wait(lambda: client.output_count, 20)
    status, stuck = cluster.attempt("status").status, cluster.show(session).get("stuck_call")
    demand(
        statuses(client) == [201] or (status and stuck),
        f"the effect was not called in 20 s, `status` exits with {status}, and the stuck call is {stuck}",
    )


@case("H1431", seconds=30)
def it_is_told_to_wait_five_minutes():
    order_after_a_power_cut(300)


@case("H1431")
def control():
    order_after_a_power_cut(1)
