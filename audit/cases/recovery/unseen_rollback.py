"""Hosts' disks and both stations' go back together, and the session carries on. What shows up later must still count."""

import shutil

from harness import Cluster, apps, case, demand, machine, wait, wait_for
from harness.clients import Client


class ClientWithASeal(Client):
    seal = None

    def on_control(self, message):
        self.seal = message.get("seal", self.seal)
        super().on_control(message)

    def say(self, **message):
        if message.get("resume"):
            message["resume"]["seal"] = self.seal
        super().say(**message)


def roll_back():
    """Host 2 is killed at once after the last input, so it has seldom written down that this is committed."""
    cluster = Cluster()
    session, early = cluster.serve("notes", apps.notes())
    late = ClientWithASeal(1, cluster.token(session, 1), cluster.address("t0"))
    late.must_be_answered(apps.note("first"))
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", cluster.directory / "old")
    cluster.thaw(*cluster.hosts)
    cluster.stations.back_up()
    source = cluster.show(session)["source"]
    cluster.freeze(1 if source == 0 else 0)
    late.must_be_answered(apps.note("the last copy"))
    cluster.kill(2, 1, 0)
    late.leave()
    (cluster.directory / "data").rename(cluster.directory / "real")
    (cluster.directory / "old").rename(cluster.directory / "data")
    cluster.stations.forget()
    cluster.start(*cluster.hosts)
    early.must_be_served()
    return cluster, session, early, late


@case("R220", seconds=10)
def a_disk_returns_with_a_longer_log():
    cluster, session, early, _ = roll_back()
    cluster.wait_until_whole(session)
    cluster.kill(2)
    cluster.empty(2)
    (cluster.directory / "real/2").rename(cluster.data(2))
    cluster.start(2)
    is_stopped = lambda: cluster.state(session) == "unconfirmed"
    wait_for(lambda: 2 in cluster.with_a_base(session) or is_stopped(), "host 2 to join or to object", every=0.2)
    if is_stopped():
        return "host 2 knew of the commit, and stopped the session"
    saves = list(cluster.data(2).glob("bases/left-out/*"))
    demand(any(b"the last copy" in (save / "turns.log").read_bytes() for save in saves), "the last copy was deleted")
    demand(machine.attempt("replay", saves[0]).status == 0, "the save cannot be replayed")
    demand(cluster.metric(2, "statite_left_out_saves") == 1, "the save is not reported")
    demand(early.is_served(5), f"the session waits: {early}")


@case("R221", seconds=10)
def a_client_returns_with_more():
    cluster, session, early, late = roll_back()
    late.come_back()
    demand(wait(lambda: cluster.state(session) == "disputed", 15, 0.2), "the session serves on")
    cluster.operate("session", "resume", session, "--accept-loss", "--bar", 1)
    demand(early.is_served(15), f"the loss was accepted, and it does not serve: {early}")
