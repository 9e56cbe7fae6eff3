"""Power cuts that drop what hosts and stations have written and not synced."""

import shutil
import signal
from collections.abc import Sequence
from pathlib import Path

from caches import writes_in

from . import machine
from .cluster import Cluster


class Power:
    """Make it before the cluster starts. A file that has been deleted or replaced never comes back."""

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

    def drop_names(self, directory: Path) -> int:
        """Removes what was made since its directory's last sync, and undoes what was renamed."""
        record = self.undo / f"names-{directory.stat().st_ino}"
        synced = dict(line.split(" ", 1) for line in record.read_text().splitlines()) if record.exists() else {}
        dropped = 0
        for path in list(directory.iterdir()):
            former = synced.get(str(path.stat().st_ino))
            if path.name in synced.values():
                continue
            dropped += 1
            if former and not (directory / former).exists():
                path.rename(directory / former)
            elif path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
        return dropped + sum(self.drop_names(path) for path in directory.iterdir() if path.is_dir())

    def drop_writes(self, directory: Path) -> int:
        dropped = self.drop_names(directory)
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
