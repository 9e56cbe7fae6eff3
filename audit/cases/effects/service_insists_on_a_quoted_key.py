"""A service reads `Idempotency-Key` as the draft defines it, which is a string in quotes."""

from harness import Cluster, case, demand, expected_to_fail, wait_for
from ordinary_services import reply, serve, statuses


def order(wants_quotes):
    post = lambda headers, _: reply(201 if headers["idempotency-key"].startswith('"') == wants_quotes else 400)
    _, client = serve(Cluster(), post)
    client.send(b"open")
    wait_for(lambda: client.output_count, "the answer")
    demand(statuses(client) == [201], f"the app got {statuses(client)}")


@case("O176")
@expected_to_fail("the app got [400]")
def it_follows_the_draft():
    order(wants_quotes=True)


@case("O176")
def control():
    """It follows docs/outside-service.md."""
    order(wants_quotes=False)
