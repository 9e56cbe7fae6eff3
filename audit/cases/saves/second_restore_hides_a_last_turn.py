"""An app has had its last turn, and is restored. That session is saved and restored in turn. The app will have no other last
turn, so the second restore must say so, as the first does."""

import json

from harness import Cluster, case, demand, machine, need, orders, say


def restore(times):
    cluster, saves = Cluster(), machine.new_directory("saves")
    orders.name_service(cluster)
    server, (session, client) = orders.Orders(cluster), cluster.serve("job", orders.app())
    cluster.operate("session", "save", session, "--out", saves / "nightly")
    client.must_be_answered(orders.order("/bearing"))
    told = cluster.attempt("session", "close", session, "--wait", "90s").text
    need("--save DIRECTORY" in told, f"the close did not advise a save: {told}")
    for number in range(times):
        cluster.operate("session", "close", session, "--save", saves / str(number), "--wait", "90s")
        restored = json.loads(cluster.operate("session", "restore", "job", "--from", saves / str(number), "--json"))
        session = restored["id"]
        cluster.client(session).must_be_answered(orders.order("/seal"))
    cluster.operate("session", "close", session, "--wait", "90s")
    say(server.paths())
    need(server.paths() == ["/bearing", "/last/30", *["/seal"] * times], f"the app called {server.paths()}")
    demand(restored["had_last_turn"], "the restore said that the app had not had its last turn, and the close gave it none")


@case("O3343")
def of_a_restored_session():
    restore(times=2)


@case("O3343")
def control():
    restore(times=1)
