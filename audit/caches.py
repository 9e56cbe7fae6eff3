"""Disks with a volatile cache. A kill is then also a power cut, which keeps any part of what was written and not synced."""

import random
import struct
import subprocess
from pathlib import Path

LIBRARY = Path(__file__).parent / "cases/files/unsynced_writes.c"
HEAD, SECTOR = struct.Struct("qqq"), 512


class Cache:
    """The cache of the disk that holds `directory`. Its program must run in `environment`."""

    def __init__(self, directory: Path, home: Path, seed: int) -> None:
        self.directory, self.undo, self.draw = directory, home / "unsynced", random.Random(f"{directory.name} {seed}")
        self.sectors_lost, library = 0, home / "unsynced_writes.so"
        if not library.exists():
            self.undo.mkdir()
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, LIBRARY], check=True)
        self.environment = {"LD_PRELOAD": str(library), "UNSYNCED": str(self.undo)}

    def lose(self) -> None:
        """One kill in four spares the cache, so that a later one can take what the restarted program has read and relied on."""
        share = self.draw.choice([0, 0.5, 1, 1])
        for path in self.directory.rglob("*") if share else []:
            undo = self.undo / str(path.stat().st_ino)
            if undo.exists():
                self.lose_sectors(path, undo.read_bytes(), share)
                undo.unlink()

    def lose_sectors(self, path: Path, records: bytes, share: float) -> None:
        kept: set[int] = set()
        with path.open("r+b") as file:
            for offset, size, old in reversed(writes_in(records)):
                for start in range(offset - offset % SECTOR, offset + len(old), SECTOR):
                    if start in kept or self.draw.random() >= share:
                        kept.add(start)
                        continue
                    file.seek(max(start, offset))
                    file.write(old[max(start - offset, 0) : start + SECTOR - offset])
                    self.sectors_lost += 1
                if share == 1:
                    file.truncate(size)


def writes_in(records: bytes) -> list[tuple[int, int, bytes]]:
    """Each write's offset, the file's size before it, and the bytes that it replaced."""
    writes, at = [], 0
    while at + HEAD.size <= len(records):
        offset, size, length = HEAD.unpack_from(records, at)
        at += HEAD.size + length
        writes.append((offset, size, records[at - length : at]))
    return writes
