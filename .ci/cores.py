"""Claims cores against other runs on this machine, prints them, and keeps them until its standard input ends.

Usage: cores.py LOCK_DIRECTORY COUNT. It takes fewer only if this process may use fewer, and waits until they are free.
"""

import contextlib
import fcntl
import os
import select
import sys
from pathlib import Path

LOOK_EVERY_S = 0.5


def lock_file(path: Path) -> int:
    """Another user may have made it, and /tmp refuses O_CREAT for such a file."""
    with contextlib.suppress(FileExistsError):
        os.close(os.open(path, os.O_CREAT | os.O_EXCL, 0o444))
    return os.open(path, os.O_RDONLY)


def try_to_lock(file: int) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def claim(directory: Path, count: int) -> list[int]:
    """It holds no core while it waits, so two runs cannot each hold what the other lacks."""
    files = {core: lock_file(directory / f"statite-ci-core-{core}") for core in sorted(os.sched_getaffinity(0))}
    count, has_waited = min(count, len(files)), False
    while True:
        taken: list[int] = []
        for core, file in files.items():
            if len(taken) < count and try_to_lock(file):
                taken.append(core)
        if len(taken) == count:
            return taken
        for core in taken:
            fcntl.flock(files[core], fcntl.LOCK_UN)
        if not has_waited:
            print(f"Waiting for {count} cores that no other .ci/run is using", file=sys.stderr)
        has_waited = True
        if select.select([sys.stdin], [], [], LOOK_EVERY_S)[0]:
            sys.exit("The run ended while it waited for cores")


if __name__ == "__main__":
    print(*claim(Path(sys.argv[1]), int(sys.argv[2])), sep=",", flush=True)
    sys.stdin.read()
