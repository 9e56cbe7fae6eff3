"""A cache's copy of another session's position must not make a plain power cut look like a rollback.

The cache ignores a request's `Cache-Control`, stores by the whole address, and gives each answer's `Age`.
"""

from harness import Cluster, Service, apps, case, demand, wait_for


class CachedService(Service):
    def __init__(self, cluster, stores):
        self.stores, self.stored, self.asked = stores, {}, []
        super().__init__(cluster, keeps_position=True)

        class Handler(self.RequestHandlerClass):
            def do_GET(request):
                request.answer(lambda: self.through_the_cache(request.path, request.headers))

        self.RequestHandlerClass = Handler

    def through_the_cache(self, address, headers):
        self.asked.append(address)
        if self.stores and address in self.stored:
            return *self.stored[address], {"Age": 3}
        self.stored[address] = self.position(headers)[:2]
        return *self.stored[address], {"Age": 0}


def power_cut(stores):
    cluster = Cluster()
    service = CachedService(cluster, stores)
    for name, effects in ("busy", 3), ("quiet", 1):
        session, client = cluster.serve(name, apps.probe(service.url))
        client.must_be_served(*[b"E"] * effects)
        wait_for(lambda: len(apps.answered_effects(client)) == effects, "the answers")
        cluster.restart(*cluster.hosts)
        is_served = client.is_served(12, b"after")
        demand(is_served, f"a session with whole disks is `{cluster.state(session)}`. Hosts asked for {service.asked}")


@case("H918", seconds=25)
def behind_a_cache_that_gives_an_age():
    power_cut(stores=True)


@case("H918")
def control():
    power_cut(stores=False)
