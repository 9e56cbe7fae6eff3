"""`apply` without --force and `session create` must not both succeed if that strands the session."""

import time

from harness import Cluster, advisory, apps, case, changes, demand, say, still_sky


def check(overlaps):
    """One host is down, so `apply` takes seconds between its check and its change."""
    cluster, app = Cluster(6, still_sky(6, sites=("farm", "spare"))), apps.probe()
    other = changes.other_operator(cluster, "other")
    cluster.kill(5)
    changes.edit(other, ', "spare"', "")
    creating = []
    for number in range(8):
        if number == 7 and overlaps:
            applying = cluster.operate_in_background("cluster", "apply", file=other)
        creating.append(cluster.operate_in_background("session", "create", f"job{number}", "--site", "spare", "--app", app))
        time.sleep(0.25)
    made = [number for number, it in enumerate(creating) if it.wait() == 0]
    if not overlaps:
        applying = cluster.operate_in_background("cluster", "apply", file=other)
    say(made, applying.wait(), cluster.log("operator"))
    demand(not made or applying.wait(), f"both succeeded: {[(it, cluster.state(f'job{it}')) for it in made]}")


@case("O145")
@advisory("the two commands must overlap within a second or so")
def while_a_host_is_down():
    check(True)


@case("O145")
def control():
    check(False)
