"""An effect that never reached the service must not make a later harmless restart look like a loss.

A gateway in front of the service answers effect 2 with 500, and the app is told. Later every host restarts with its
disk, while effect 5 has been applied and its answer has not come. The service keeps a position.
"""

import threading

from harness import Cluster, Service, apps, case, demand, wait_for


class BehindAGateway(Service):
    def __init__(self, cluster, rejected):
        self.rejected, self.unanswered = rejected, "5"
        super().__init__(cluster, keeps_position=True)

    def apply(self, headers, body):
        if headers["Statite-Effect"] == self.rejected:
            return 500, b"", {}
        answer = super().apply(headers, body)
        if headers["Statite-Effect"] != self.unanswered:
            return answer
        # Other requests are served meanwhile.
        threading.Condition(self.lock).wait(3)
        return None


def check(rejected):
    cluster = Cluster()
    service = BehindAGateway(cluster, rejected)
    session, client = cluster.serve("turbine", apps.probe(service.url))
    client.send(*[b"E"] * 5)
    reached = 4 if rejected else 5
    wait_for(lambda: len(apps.answered_effects(client)) == 4 and service.applied(session) == reached, "the effects")
    cluster.kill(*cluster.hosts)
    service.unanswered = None
    cluster.start(*cluster.hosts)
    demand(client.is_served(12), f"nothing was lost, and after the restart the session is {cluster.state(session)}")


@case("R16")
def after_a_500():
    check(rejected="2")


@case("R16")
def control():
    check(rejected=None)
