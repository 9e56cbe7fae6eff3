"""docs/outside-service.md: an effect has one key, and one that is answered with 300 or more "is not called again".

The service keeps to that page. It takes keys as they come, and repeats its answer to one that it has seen.
It rejects an order with 400, and its error names the request's key, as many do.
"""

import json

from harness import Cluster, Service, apps, case, demand, wait_for


class Shop(Service):
    def __init__(self, cluster, error):
        self.error, self.stored = error, {}
        super().__init__(cluster)

    def apply(self, headers, body):
        key = headers["Idempotency-Key"]
        return self.stored.setdefault(key, (400, json.dumps({"error": self.error, "idempotency_key": key}).encode(), {}))


def order(error):
    cluster = Cluster()
    shop = Shop(cluster, error)
    _, client = cluster.serve("job", apps.probe(shop.url))
    client.must_be_served(b"E")
    wait_for(lambda: apps.answered_effects(client), "the answer")
    demand(len(shop.stored) == 1, f"the service has run one effect under two keys: {list(shop.stored)}")


@case("O1200")
def an_error_about_a_price_quote():
    order("That quote does not exist")


@case("O1200")
def control():
    order("That offer does not exist")
