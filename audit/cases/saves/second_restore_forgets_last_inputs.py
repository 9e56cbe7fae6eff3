"""`restore --json` lists each client's last input that the state includes, also if that client missed a restored session."""

import json

from harness import Cluster, apps, case, demand, need


def close_and_restore(cluster, session, name):
    saved = cluster.directory / f"save-for-{name}"
    cluster.operate("session", "close", session, "--save", saved, "--wait", "60s")
    return json.loads(cluster.operate("session", "restore", name, "--from", saved, "--json"))


@case("O1009", seconds=25)
def of_a_client_that_had_not_joined_again():
    cluster = Cluster()
    session, returning = cluster.serve("first", apps.notes())
    returning.must_be_answered(*[apps.note("a")] * 2)
    cluster.client(session, 1).must_be_answered(*[apps.note("b")] * 3)
    second = close_and_restore(cluster, session, "second")
    need(second["last_inputs"] == {"0": 2, "1": 3}, f"the first restore lists {second['last_inputs']}")
    cluster.client(second["id"], 0).must_be_answered(apps.note("c"))
    listed = close_and_restore(cluster, second["id"], "third")["last_inputs"]
    demand(listed == {"0": 1, "1": 3}, f"the state has three inputs of client 1, and the second restore lists {listed}")
