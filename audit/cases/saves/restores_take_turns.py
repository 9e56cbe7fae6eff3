"""Of two restores that race, one succeeds. Each is held whenever it waits for a record of the owner, while the other takes a step."""

import time

from harness import Cluster, apps, case, demand, machine, need, wait_for

# `POLL_INTERVAL` in crates/admin/src/owner.rs.
POLL_NS = 50_000_000


class HeldRestore:
    def __init__(self, cluster, name, save):
        self.name, self.turn = name, cluster.directory / f"{name}.turn"
        words = [machine.statite(), "session", "restore", name, "--from", save, "--cluster", cluster.file]
        held = {"LD_PRELOAD": machine.library("waits_its_turn"), "TURN_FILE": str(self.turn), "SLEEP_NS": str(POLL_NS)}
        self.process = machine.spawn(words, cluster.directory / f"{name}.log", held)
        self.wait()
        need(self.is_running(), f"{name} was never held: {cluster.log(name)}")

    def is_running(self):
        return self.process.poll() is None

    def wait(self):
        wait_for(lambda: self.turn.exists() or not self.is_running(), f"{self.name} to take a step")

    def step(self):
        # The rival's last request is committed meanwhile.
        time.sleep(0.2)
        self.turn.unlink(missing_ok=True)
        self.wait()


@case("O43")
def two():
    cluster = Cluster()
    saved = cluster.directory / "saved"
    _, client = cluster.serve("job", apps.probe())
    client.send(b"T", b"T", b"T")
    wait_for(lambda: cluster.state("job") == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "save", "job", "--out", saved)
    restores = [HeldRestore(cluster, name, saved) for name in ("first", "second")]
    while running := [each for each in restores if each.is_running()]:
        for each in running:
            each.step()
    said = [cluster.log(each.name) for each in restores]
    demand(not any("has not started yet" in each for each in said), f"they took the state from each other until one gave up: {said}")
    winners = [each.name for each in restores if each.process.returncode == 0]
    demand(len(winners) == 1, f"{len(winners)} restores succeeded: {said}")
    demand(cluster.client(winners[0]).is_served(30), f"{winners[0]} does not serve")
