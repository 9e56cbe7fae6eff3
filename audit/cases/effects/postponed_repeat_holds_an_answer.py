"""An order takes 7 s, and its repeat is told to come back in two minutes. The app must get the first request's answer at once."""

import itertools
import time

from harness import Cluster, case, demand, wait
from ordinary_services import reply, serve, statuses


def order(status):
    requests = itertools.count()

    def post(headers, body):
        if next(requests):
            return reply(429, b"", "Retry-After: 120")
        time.sleep(7)
        return reply(status)

    _, client = serve(Cluster(), post)
    client.send(b"open")
    demand(wait(lambda: statuses(client) == [status], 25), f"the app has got {statuses(client)}")


@case("O156")
def a_success():
    order(201)


@case("O156")
def a_rejection():
    order(422)
