"""A service refuses an order, and its text happens to hold words that could mean that the key is still running."""

from harness import Cluster, case, demand, wait
from ordinary_services import declare_no_gateway, reply, serve, statuses


def refuse_with(status, text, is_direct=False):
    cluster = Cluster()
    if is_direct:
        declare_no_gateway(cluster)
    _, client = serve(cluster, lambda _, body: reply(status, text) if body == b"first" else reply(201))
    client.send(b"first", b"second")
    wait(lambda: client.output_count >= 2, 20)
    demand(statuses(client) == [status, 201], f"after 20 s the app had the answers {statuses(client)}")


@case("H1808", seconds=25)
def among_allowed_values():
    refuse_with(422, b'{"error": "status must be one of OPEN, IN_PROGRESS, DONE"}', is_direct=True)


@case("H1808", seconds=25)
def across_two_words():
    refuse_with(404, b"no such part: cabin flight recorder")


@case("H1808")
def control():
    refuse_with(422, b'{"error": "status must be one of OPEN, DONE"}')
