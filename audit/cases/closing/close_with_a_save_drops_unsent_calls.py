"""docs/services.md: a call that a close ends as not sent keeps the session as `unsaved`. docs/sessions.md: that is so "unless a
save holds that. A restored session carries on with them".

Trigger: a named service is down for 3 s, and `close --save` comes meanwhile.
"""

from harness import Cluster, case, demand, need, orders, say, wait, wait_for

PATHS = ["/first", "/second", "/third"]
NOT_SENT = -1


def close_during_an_outage(with_a_save: bool) -> None:
    cluster = Cluster()
    orders.name_service(cluster)
    session, client = cluster.serve("job", orders.app())
    client.must_be_served(*map(orders.order, PATHS))
    wait_for(lambda: "refused" in cluster.attempt("session", "show", session).text, "the first call to be tried", every=0.1)
    save = cluster.directory / "save"
    closing = cluster.operate_in_background("session", "close", session, "--wait", "40s", *["--save", save] * with_a_save)
    wait_for(lambda: cluster.state(session) != "serving", "the close to begin")
    wait(lambda: closing.poll() is not None, 3)
    server = orders.Orders(cluster)
    closing.wait()
    say(closing.returncode, cluster.log("operator"))
    if closing.returncode != 0 or set(PATHS) <= set(server.paths()):
        need(closing.returncode == 0 or cluster.state(session) == "unsaved", "the close failed for another reason")
        return
    cluster.operate("session", "restore", "copy", "--from", save)
    told = orders.statuses(cluster.client("copy"), len(PATHS), 10)
    demand(
        set(PATHS) <= set(server.paths()) or told == [NOT_SENT] * len(PATHS),
        f"the close succeeded and nobody sends its calls: the server has {server.paths()}, and the restored app is told {told}",
    )


@case("O3020", seconds=30)
def with_a_save() -> None:
    close_during_an_outage(with_a_save=True)


@case("O3020", seconds=30)
def control() -> None:
    close_during_an_outage(with_a_save=False)
