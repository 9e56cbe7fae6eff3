"""A container's first process gets only the signals that it has a handler for. Every command must still end when told to."""

import os
import signal
from pathlib import Path

from harness import Cluster, apps, case, demand, machine, need, wait, wait_for


class Container:
    def __init__(self, *words):
        need(machine.has_namespace("mount"), "this case needs `unshare`, which is not allowed here")
        self.log = machine.new_directory("container") / "log"
        # A script's background jobs inherit an ignored SIGINT, which a container's first process does not.
        command = ["env", "--default-signal", "unshare", "--pid", "--fork", "--kill-child", machine.statite(), *words]
        self.process = machine.spawn(command, self.log)

    def has_said(self, words):
        need(self.process.poll() is None, f"it has ended: {self.log.read_text()}")
        return words in self.log.read_text()

    def first_process(self):
        children = Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children")
        return int(wait_for(children.read_text, "the first process"))

    def is_connecting(self):
        return any("socket" in os.path.realpath(it) for it in Path(f"/proc/{self.first_process()}/fd").iterdir())

    def demand_end(self, number, status):
        os.kill(self.first_process(), number)
        demand(wait(lambda: self.process.poll() is not None, 10), f"it ignores {number.name}")
        demand(self.process.returncode == status, f"it ended with {self.process.returncode}: {self.log.read_text()[-300:]}")


def on_the_ground(cluster, *words):
    for number in signal.SIGTERM, signal.SIGINT:
        container = Container(*words, "--cluster", cluster.file, "--listen", f"{cluster.ground_ip}:7390")
        wait_for(lambda: container.has_said("headset page"), "it to serve")
        os.kill(container.first_process(), signal.SIGHUP)
        wait_for(lambda: container.has_said("reloaded"), "it to reload")
        container.demand_end(number, 128 + number)


@case("H1811", seconds=3)
def terminal():
    on_the_ground(Cluster(start=False), "terminal")


@case("H1811", seconds=3)
def station():
    cluster = Cluster(start=False)
    name = cluster.stations.names[0]
    cluster.stations.init(name, "--new-site")
    on_the_ground(cluster, "station", cluster.stations.file(name, "credential"))


@case("H1811")
def an_operators_command():
    cluster = Cluster()
    cluster.serve("job", apps.echo())
    container = Container("logs", "job", "--follow", "--cluster", cluster.file)
    wait_for(container.is_connecting, "it to call the hosts")
    container.demand_end(signal.SIGTERM, 128 + signal.SIGTERM)


@case("H1811", seconds=5)
def a_host_still_drains():
    cluster = Cluster(start=False)
    container = Container("host", cluster.directory / "host-0.toml")
    wait_for(lambda: container.has_said("started"), "it to start")
    # It takes its signals on one thread, so once it has failed to reload, it also knows what to do about SIGTERM.
    (cluster.directory / "host-0.credential").unlink()
    os.kill(container.first_process(), signal.SIGHUP)
    wait_for(lambda: container.has_said("cannot reload"), "it to take signals")
    container.demand_end(signal.SIGTERM, 0)
