"""Answers that arrive while a session is closing must reach the app once it is restored.

The session is closed first, and saved in the 10 s for which it stays, since that order loses no input.
"""

from harness import Cluster, Service, apps, case, demand, need, say, wait_for


@case("O7")
def that_came_during_a_close():
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    session, client = cluster.serve("turbine", apps.probe(service.url))
    service.available = False
    client.must_be_served(*[b"E"] * 3)
    close = cluster.operate_in_background("session", "close", session, "--wait", "60s")
    wait_for(lambda: client.ending, "the turns to stop")
    service.available = True
    need(close.wait() == 0, f"the close failed: {cluster.log('operator')}")
    cluster.operate("session", "save", "turbine", "--out", saved)
    need(not apps.answered_effects(client), "the answers came before the close")

    # The service waits for the new client, so that this sees every answer that the app is given.
    service.available = False
    say(cluster.operate("session", "restore", "turbine", "--from", saved))
    client = cluster.client("turbine")
    client.must_be_served(b"E")
    service.available = True
    wait_for(lambda: 4 in apps.answered_effects(client), "the new effect's answer")
    answered = apps.answered_effects(client)
    demand(answered == [1, 2, 3, 4], f"the app made effects 1 to 4, and was given the answers to {answered}")
