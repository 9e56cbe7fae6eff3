"""Power cuts that drop what hosts and stations have written and not synced."""

import signal
from collections.abc import Sequence
from pathlib import Path

from caches import writes_in

from . import machine
from .cluster import Cluster


class Power:
    """Make it before the cluster starts. Names of files survive a cut whether or not their directory was synced."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.undo = cluster, machine.new_directory("unsynced")
        self.dropped_by_hosts = self.dropped_by_stations = 0
        for environment in (cluster.environment, cluster.stations.environment):
            environment.update(LD_PRELOAD=machine.library("unsynced_writes"), UNSYNCED=str(self.undo))

    def cut(self, hosts: Sequence[int], stations: Sequence[str]) -> None:
        self.cluster.stations.signal(signal.SIGSTOP, *stations)
        self.cluster.kill(*hosts)
        self.cluster.stations.kill(*stations)
        self.dropped_by_hosts += sum(self.drop_writes(self.cluster.data(host)) for host in hosts)
        self.dropped_by_stations += sum(self.drop_writes(self.cluster.stations.data(name)) for name in stations)

    def drop_writes(self, directory: Path) -> int:
        dropped = 0
        for path in directory.rglob("*"):
            undo = self.undo / str(path.stat().st_ino)
            if undo.exists():
                with path.open("r+b") as file:
                    for offset, size, old in reversed(writes_in(undo.read_bytes())):
                        file.seek(offset)
                        file.write(old)
                        file.truncate(size)
                        dropped += 1
                undo.unlink()
        return dropped
