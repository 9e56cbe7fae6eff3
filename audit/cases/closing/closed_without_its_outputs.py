"""`closed` says that the client has all its outputs, and a closed session stays while a client collects them."""

import json
import time

from harness import Cluster, Service, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, Radio


def stall_during_a_close(cluster):
    """The terminal stalls for 3 s, so the close gives its headset up."""
    session, sender = cluster.serve("s", apps.probe())
    radio = Radio(cluster)
    headset = Headset(radio, cluster.token(session, 1))
    headset.send("hello")
    wait_for(lambda: headset.outputs == 1, "the headset")
    radio.bytes_a_second_down = 500_000
    sender.must_be_served(*[apps.broadcast(100, 10_000)] * 14)
    wait_for(lambda: sender.output_count == 1414, "the sender's outputs")
    close = cluster.operate_in_background("session", "close", "s", "--wait", "60s")
    wait_for(lambda: cluster.state(session) == "closing", "the close")
    cluster.freeze("t0")
    time.sleep(3)
    cluster.thaw("t0")
    return session, headset, close


def must_not_be_told_closed(cluster, session, client, is_late):
    if is_late:
        wait_for(lambda: not cluster.show(session).get("holders"), "the deletion", every=0.5)
    client.come_back()
    wait_for(lambda: client.ending, "the client's ending")
    demand(client.ending in ("discarded", "lost"), f"a client that lacks something returned: {client}")


@case("O30", seconds=35)
def terminal_stalls():
    cluster = Cluster()
    _, headset, close = stall_during_a_close(cluster)
    wait(lambda: headset.ending, 90)
    say(headset, "; the close exited with", close.wait(), "and said:", (cluster.directory / "operator.log").read_text().strip())
    demand(headset.outputs == 1401, f"told `{headset.ending}` with {headset.outputs} of 1401 outputs")


@case("O30", seconds=35)
def follower_restarts():
    """The headset connects anew, and so hears from that host too."""
    cluster = Cluster()
    session, headset, close = stall_during_a_close(cluster)
    close.wait()
    before = headset.outputs
    wait_for(lambda: headset.outputs > before + 50, "more outputs")
    source = lambda: [host for host, member in cluster.members(session).items() if member["role"] == "source"]
    cluster.restart(min(set(cluster.hosts) - set(wait_for(source, "the source"))), "t0")
    wait(lambda: headset.ending, 90)
    demand(headset.outputs == 1401, f"told `{headset.ending}` with {headset.outputs} of 1401 outputs")


def rejoin_a_restored_session(is_late):
    """The restored app has broadcast an answer, which is kept for a client that has yet to join it."""
    cluster = Cluster()
    service, saved = Service(cluster), cluster.directory / "saved"
    _, client = cluster.serve("job", apps.probe(service.url))
    service.available = False
    client.must_be_served(b"E")
    cluster.operate("session", "save", "job", "--out", saved)
    cluster.operate("session", "close", "job", "--force")
    service.available = True
    restored = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["id"]
    wait_for(lambda: cluster.show(restored)["unanswered_effects"] == 0, "the answer", every=0.2)
    client = cluster.client(restored, is_away=True)
    cluster.operate("session", "close", restored)
    must_not_be_told_closed(cluster, restored, client, is_late)


@case("O30")
def restored():
    rejoin_a_restored_session(is_late=False)


@case("O30", seconds=15)
def restored_and_deleted():
    rejoin_a_restored_session(is_late=True)
