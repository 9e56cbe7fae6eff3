"""A real file system for each machine, which loses what was not synced when its power is cut. It needs root and loop devices."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

# From linux/ext4.h: stop at once, and write neither the journal nor any data.
EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2
LOOP_MAJOR, SIZE = 7, "4G"


class Volume:
    def __init__(self, directory: Path) -> None:
        self.directory, self.image = directory, directory.with_suffix(".image")
        directory.mkdir(parents=True)
        self.format()
        self.mount()

    def format(self) -> None:
        self.image.unlink(missing_ok=True)
        subprocess.run(["mkfs.ext4", "-q", "-N", "4096", self.image, SIZE], check=True, capture_output=True)

    def mount(self) -> None:
        """Left to itself, the journal would be committed every 5 s, and hide a missing sync."""
        subprocess.run(["mount", "-o", "loop,commit=300", self.image, self.directory], check=True)

    def unmount(self) -> None:
        subprocess.run(["umount", self.directory], check=True)

    def lose_power(self) -> None:
        handle = os.open(self.directory, os.O_RDONLY)
        try:
            # Given a directory with nothing mounted on it, the call would stop the machine's own disk.
            if not self.directory.is_mount() or os.major(os.fstat(handle).st_dev) != LOOP_MAJOR:
                raise RuntimeError(f"{self.directory} is not a volume")
            (self.directory / "lost+found/unsynced").write_text("written just before the cut")
            fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        finally:
            os.close(handle)

    def has_dropped_writes(self) -> bool:
        """Whether the file that was written just before the cut has gone."""
        path = self.directory / "lost+found/unsynced"
        has_survived = path.exists() and bool(path.read_text())
        path.unlink(missing_ok=True)
        return not has_survived

    def sizes(self) -> dict[Path, int]:
        return {path: path.stat().st_size for path in self.directory.rglob("*") if path.is_file()}
