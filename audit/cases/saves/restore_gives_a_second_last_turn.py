"""An app has one last turn, and a restore says if it has had that.

Trigger: a session that has been saved before is closed. It has its last turn and waits as `unsaved`, so the operator saves it
as the command advises. It is later restored and closed.
"""

from harness import Cluster, case, demand, machine, need, orders, say, wait_for


def close_and_restore(*, tries_a_plain_close: bool) -> None:
    cluster, saves = Cluster(), machine.new_directory("saves")
    orders.name_service(cluster)
    server, (session, client) = orders.Orders(cluster), cluster.serve("job", orders.app())
    cluster.operate("session", "save", session, "--out", saves / "nightly")
    client.must_be_answered(orders.order("/bearing"))
    if tries_a_plain_close:
        told = cluster.attempt("session", "close", session, "--wait", "90s").text
        need("--save DIRECTORY" in told, f"the close did not advise a save: {told}")
    cluster.operate("session", "close", session, "--save", saves / "last", "--wait", "90s")
    restore = cluster.attempt("session", "restore", "job", "--from", saves / "last")
    need(restore.status == 0, f"the restore failed: {restore.text}")
    say(restore.text)
    wait_for(lambda: cluster.state("job") == "serving", "the restored session to serve", every=0.2)
    cluster.client("job").must_be_answered(orders.order("/seal"))
    cluster.operate("session", "close", "job", "--wait", "90s")
    expected = ["/bearing", "/last/30", "/seal"] if tries_a_plain_close else ["/bearing", "/seal", "/last/30"]
    demand(server.paths() == expected, f"the app did not have one last turn: it called {server.paths()}")
    demand(("had its last turn" in restore.text) == tries_a_plain_close, f"the restore misled: {restore.text}")


@case("O2922")
def after_a_plain_close() -> None:
    close_and_restore(tries_a_plain_close=True)


@case("O2922")
def control() -> None:
    close_and_restore(tries_a_plain_close=False)
