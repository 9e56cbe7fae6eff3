"""Faults of disks, and what is on them."""

import errno
import shutil
from typing import TYPE_CHECKING

from .outcomes import NotSetUp

if TYPE_CHECKING:
    from .cluster import Cluster

SEGMENT_MAGIC = b"STATLOG\n"
SECTOR, PAYLOAD = 512, 504


def bases(cluster):
    """How many bases each host has."""
    return [len(list((cluster.data(host) / "bases").glob("*.base"))) for host in cluster.hosts]


def back_up(cluster: "Cluster", *hosts: int) -> None:
    """Copies the disks of these running hosts, all at one moment."""
    cluster.freeze(*hosts)
    for host in hosts:
        shutil.copytree(cluster.data(host), cluster.directory / f"backup-{host}")
    cluster.thaw(*hosts)


def put_back(cluster: "Cluster", *hosts: int) -> None:
    """Gives these stopped hosts their backups."""
    for host in hosts:
        cluster.empty(host)
        (cluster.directory / f"backup-{host}").rename(cluster.data(host))


def fill(directory):
    """Takes every free byte of a directory's file system, as another program might."""
    with open(directory / "filler", "ab", buffering=0) as filler:
        try:
            for _ in range(1 << 16):
                filler.write(bytes(1 << 16))
        except OSError as error:
            if error.errno == errno.ENOSPC:
                return
    raise NotSetUp(f"{directory} did not fill")


def unstamped(data):
    """A segment's bytes, without the stamp that ends each sector."""
    return b"".join(data[at : at + PAYLOAD] for at in range(0, len(data), SECTOR))


def locate(path, wanted, offset=0):
    """Where a file has byte `offset` of `wanted`, or -1."""
    data = path.read_bytes()
    if (at := data.find(wanted)) >= 0:
        return at + offset
    if data.startswith(SEGMENT_MAGIC) and (at := unstamped(data).find(wanted)) >= 0:
        return (at + offset) // PAYLOAD * SECTOR + (at + offset) % PAYLOAD
    return -1


def end_of_frames(path):
    """Where a segment's frames end, if its file has had no others."""
    return -(-len(unstamped(path.read_bytes()).rstrip(b"\0")) // PAYLOAD) * SECTOR


def flip_a_bit(paths, within, offset=0):
    """Flips one bit of `within`, at its first place in the first of the files that has it."""
    for path in paths:
        if (at := locate(path, within, offset)) >= 0:
            with open(path, "r+b") as file:
                file.seek(at)
                file.write(bytes([within[offset] ^ 1]))
            return
    raise NotSetUp(f"no file holds {within}")


def segments(cluster, host):
    """The files of a host's log, oldest first."""
    heads = {}
    for path in (cluster.data(host) / "log").glob("*.log"):
        with open(path, "rb") as file:
            heads[path] = file.read(24)
    in_use = [path for path, head in heads.items() if head.startswith(SEGMENT_MAGIC)]
    return sorted(in_use, key=lambda path: int.from_bytes(heads[path][16:], "little"))


def holds(directory, secret):
    """Whether any file under a directory has these bytes. A running host may delete files meanwhile."""
    for path in directory.rglob("*"):
        try:
            if locate(path, secret) >= 0:
                return True
        except (IsADirectoryError, FileNotFoundError):
            pass
    return False
