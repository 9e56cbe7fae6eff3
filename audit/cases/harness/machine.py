"""What one case has to itself: a directory, loopback addresses, and the programs that it starts."""

import fcntl
import functools
import os
import resource
import shutil
import socket
import struct
import subprocess
import tempfile
from collections import namedtuple
from pathlib import Path

from . import builds
from .builds import FILES, PROJECT
from .outcomes import NotSetUp, need, one_line

COMMAND_LIMIT_S = 300
PANICKED = 101
SIOCSIFFLAGS, IFF_UP = 0x8914, 1

# Each is undone when the case ends.
claims, programs = [], []


class Result(namedtuple("Result", "status output errors")):
    @property
    def text(self):
        return one_line(self.output + " " + self.errors, 2000)


def statite():
    return os.environ["STATITE"]


def has_namespace(kind):
    return kind in os.environ.get("CASE_NAMESPACES", "").split()


def enter(directory):
    """Makes `directory` the home of all that this process and its children write."""
    if has_namespace("net"):
        with socket.socket() as any_socket:
            fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    if has_namespace("mount"):
        # Cases that shared a disk would stall each other's syncs. No case cuts the power, so none needs a real one.
        mount(directory, 256 << 10)
    os.environ.update(TMPDIR=str(directory), XDG_CACHE_HOME=str(directory / "cache"))
    tempfile.tempdir = str(directory)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def mount(directory, mib):
    """Puts a directory on a file system of its own, which goes with the case's namespace."""
    need(has_namespace("mount"), "this case needs to mount a tmpfs, and `unshare --mount` is not allowed here")
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m,mode=700", "tmpfs", directory], check=True)


def new_directory(name):
    return Path(tempfile.mkdtemp(prefix=f"{name}-"))


def claim_net():
    """The second byte of loopback addresses that no other case is using. The claim ends with this process."""
    for net in range(150, 250):
        claim = socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0statite-case-{net}")
        except OSError:
            claim.close()
            continue
        claims.append(claim)
        return net
    raise NotSetUp("a hundred other cases are running")


def spawn(words, log, environment=None):
    with open(log, "a") as output:
        # Python ignores SIGXFSZ. Its children must too, for a limit on files to be a failed write and not a death.
        process = subprocess.Popen(
            [str(word) for word in words], stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            env=os.environ | (environment or {}), restore_signals=False,
        )
    programs.append(process)
    return process


def crashed(processes):
    statuses = {name: process.poll() for name, process in processes.items()}
    return {name: status for name, status in statuses.items() if status and (status < 0 or status == PANICKED)}


def attempt(*words):
    """Runs a command of `statite` that may well fail."""
    done = subprocess.run(
        [statite(), *map(str, words)], stdin=subprocess.DEVNULL, capture_output=True, text=True,
        timeout=COMMAND_LIMIT_S,
    )
    result = Result(done.returncode, done.stdout.strip(), done.stderr.strip())
    need(done.returncode >= 0 and done.returncode != PANICKED, f"`statite {words[0]}` crashed: {result.text}")
    return result


def run(*words):
    result = attempt(*words)
    need(result.status == 0, f"`statite {' '.join(map(str, words[:3]))}` failed: {result.text}")
    return result.output


@functools.cache
def library(name):
    """files/NAME.c, to be preloaded. It is copied, since LD_PRELOAD cannot hold a path with a space."""
    return str(shutil.copy(builds.library(name), new_directory(name)))


def is_listening(address):
    try:
        socket.create_connection(address, 1).close()
    except OSError:
        return False
    return True


def memory_mib(process, field="VmRSS"):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) >> 10 for line in lines if line.startswith(field)), 0)


def processor_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
