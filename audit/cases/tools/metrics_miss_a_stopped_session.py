"""A session that stays out of service must show in the metrics on which docs/examples/alerts.yml alerts."""

import re
import time

from harness import Cluster, apps, case, demand, need, say, wait_for


def check(loses_majority):
    cluster = Cluster(4)
    session, client = cluster.serve("job", apps.probe())
    time.sleep(3)
    if loses_majority:
        source = cluster.show(session)["source"]
        cluster.kill(*[host for host in cluster.members(session) if host != source])
    else:
        client.send(b"T", b"T", b"T")
    time.sleep(15)
    need(not client.is_served(2), "it is served")
    say(cluster.state(session))
    pages = "".join(cluster.page(host, "metrics")[1] for host in cluster.hosts)
    alarms = re.findall(r'(?m)^(statite_session_states\{state="(?!serving|closed).* [1-9].*|statite_healthy 0)$', pages)
    demand(alarms, f"the session is {cluster.state(session)}, and no series of any host says that anything is wrong")


@case("O55")
def majority_lost():
    check(True)


@case("O55")
def control():
    check(False)
