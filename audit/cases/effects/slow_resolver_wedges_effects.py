"""Effects must reach a service whose name takes longer to look up than a lease lasts."""

from harness import Cluster, Service, apps, case, demand, machine, wait


def check(lookup_ms):
    cluster = Cluster(start=False)
    cluster.environment = {
        "LD_PRELOAD": machine.library("slow_resolver"), "LOOKUP_MS": str(lookup_ms), "LOOKUP_ADDRESS": cluster.ground_ip,
    }
    cluster.start(*cluster.hosts, "t0")
    service = Service(cluster)
    session, client = cluster.serve("turbine", apps.probe(service.url.replace(cluster.ground_ip, "orders.example")))
    client.must_be_served(*[b"E"] * 5)
    demand(
        wait(lambda: len(apps.answered_effects(client)) == 5, 20),
        f"the service is up, and has had {service.applied(session)} of 5 effects",
    )


@case("H13", seconds=25)
def lookup_of_400_ms():
    check(400)


@case("H13")
def control():
    check(100)
