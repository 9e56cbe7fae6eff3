"""A constellation on one machine: a process for each host and station, and an operator's commands."""

import http.client
import json
import os
import random
import socket
import struct
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "audit"))
from client import Client  # noqa: E402

STATITE = os.path.abspath(os.environ.get("STATITE", HERE.parents[1] / "target/release/statite"))
FIRST_HOST_PORT, FIRST_STATION_PORT = 7600, 7400
PLANES = 32


@dataclass
class Result:
    status: int
    output: str
    errors: str
    seconds: float

    def json(self) -> Any:
        return json.loads(self.output or "null")


@dataclass
class Session:
    name: str
    site: str
    id: str = ""
    # How many inputs it has acknowledged. Each came from a new client.
    inputs: int = 0


def planes_of(hosts: int) -> int:
    return PLANES if hosts >= 800 else PLANES // 2


def sky_of(hosts: int, sites: list[str] | None) -> str:
    """1,600 hosts are the customer's shell. Fewer fly higher, so that each site still has several overhead."""
    planes = planes_of(hosts)
    assert hosts % planes == 0, f"the number of hosts must be a multiple of {planes}"
    altitude, elevation = min(round(550 * (1600 / hosts) ** 0.6), 1900), 29 if hosts >= 800 else 15
    where = f"sites = {json.dumps(sites)}" if sites else 'site_list = "wind-farms"'
    shell = f"planes = {planes}, sats = {hosts // planes}, altitude_km = {altitude}, min_elevation = {elevation}"
    return f"[sky]\n{where}\nshells = [{{ {shell}, inclination = 53 }}]\n"


def port(host: int) -> int:
    """The kernel finds a socket slowly among many with one port."""
    return FIRST_HOST_PORT + 2 * host


def in_parallel(work: Callable[[Any], Any], items: Iterable[Any], threads: int) -> list[Any]:
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(work, items))


def wait(condition: Callable[[], Any], seconds: float, every: float = 0.2) -> Any:
    give_up = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < give_up:
        time.sleep(every)
    return found


class NoRecord:
    def add(self, *_: object) -> None:
        pass


class Constellation:
    """Hosts are named by their numbers, and stations as in commands. Use it in a `with`, which stops them all."""

    def __init__(self, directory: Path, hosts: int, sites: list[str] | None = None) -> None:
        self.directory, self.file, self.hosts = directory, directory / "cluster.toml", list(range(hosts))
        self.processes: dict[int | str, subprocess.Popen[bytes]] = {}
        # The version of the app that its sessions run.
        self.version = 1
        self.dead: set[int] = set()
        self.sessions: list[Session] = []
        self.net, self.claim = claim_addresses()
        (directory / "sky.toml").write_text(sky_of(hosts, sites))
        listed = ",".join(f"{self.ip(host)}:{port(host)}" for host in self.hosts)
        words = [STATITE, "keys", "new", str(directory), "--hosts", listed, "--sky", str(directory / "sky.toml")]
        subprocess.run(words, check=True, stdout=subprocess.DEVNULL)
        self.stations: list[str] = tomllib.loads(self.file.read_text())["book"]["stations"]
        self.sites = sorted({station.split("/")[0] for station in self.stations})
        for host in self.hosts:
            (directory / f"host-{host}.toml").write_text(
                f'id = {host}\ncluster = "cluster.toml"\ncredentials = "host-{host}.credential"\n'
                f'log_directory = "data/{host}/log"\nbase_directory = "data/{host}/bases"\n'
                f'[bind]\nlive = "{self.ip(host)}:{port(host)}"\nbulk = "{self.ip(host)}:{port(host) + 1}"\n'
            )

    def __enter__(self) -> "Constellation":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.processes)

    def ip(self, host: int) -> str:
        return f"127.{self.net}.{1 + host // 250}.{1 + host % 250}"

    def address(self, station: str) -> tuple[str, int]:
        """Where its headsets connect."""
        return f"127.{self.net}.0.1", FIRST_STATION_PORT + self.stations.index(station)

    def start(self, *names: int | str) -> None:
        for name in names:
            if isinstance(name, int):
                stem, words = f"host-{name}", ["host", f"host-{name}.toml"]
            else:
                stem = f"station-{name.replace('/', '-')}"
                words = ["station", f"{stem}.credential", "--listen", "{}:{}".format(*self.address(name))]
                if not (self.directory / f"{stem}.log").exists():
                    self.operate(*words[:2], "--init", "--new-site")
            with open(self.directory / f"{stem}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [STATITE, *words], cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )

    def kill(self, *names: int | str) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def kill_for_good(self, share: float, draw: random.Random) -> None:
        self.dead = set(draw.sample(self.hosts, round(share * len(self.hosts))))
        self.kill(*self.dead)

    def operate(self, *words: object) -> Result:
        began = time.monotonic()
        done = subprocess.run([STATITE, *map(str, words)], cwd=self.directory, capture_output=True, text=True, check=False)
        return Result(done.returncode, done.stdout.strip(), " ".join(done.stderr.split()), time.monotonic() - began)

    def start_console(self) -> Callable[[], Any]:
        """Returns a function that asks the console what its page would."""
        words = [STATITE, "console", "--listen", f"127.{self.net}.0.1:0"]
        process = self.processes["console"] = subprocess.Popen(words, cwd=self.directory, stdout=subprocess.PIPE)
        assert process.stdout
        address = process.stdout.readline().decode().split("/")[2]

        def ask() -> Any:
            connection = http.client.HTTPConnection(address)
            connection.request("GET", "/fleet.json")
            return json.load(connection.getresponse())

        return ask

    def is_up(self) -> bool:
        status = self.operate("status", "--json").json()
        hosts = [row for row in status["hosts"] if row["host"] not in self.dead] if status else []
        return bool(status) and all(row["state"] in ("up", "away") for row in hosts + status["stations"])

    def app(self, version: int) -> Path:
        app = self.directory / f"counter-{version}"
        app.mkdir(exist_ok=True)
        (app / "statite.toml").write_text('name = "counter"\nmodule = "app.wasm"\n[capabilities]\noutput = true\n')
        (app / "app.wat").write_text((HERE / "counter.wat").read_text().replace("VERSION", f"{version:02x}"))
        subprocess.run(["wat2wasm", app / "app.wat", "-o", app / "app.wasm"], check=True)
        return app

    def fault_in(self, session: Session, version: int = 1, seconds: float = 30) -> str | None:
        """Sends one input as a new client. The answer must count every input that was acknowledged before."""
        token = self.operate("token", session.name, "--client", session.inputs)
        if token.status:
            return f"{session.name}: {token.errors}"
        client = Client(session.inputs, token.output, self.address(f"{session.site}/1"), NoRecord())
        client.offer(b"count", time.time())
        wait(lambda: client.step() or client.last_output or client.ending, seconds, 0.01)
        client.disconnect("done", 0)
        session.inputs += 1
        if client.last_output == struct.pack("<II", session.inputs, version):
            return None
        return f"{session.name} answered {client.last_output!r} to input {session.inputs}: {client.ending or client.refusal}"

    def usage(self) -> tuple[float, float, float]:
        """The hosts' processor seconds in all, and each one's mean threads and MiB of private memory."""
        seconds = threads = kib = 0.0
        pids = [process.pid for name, process in self.processes.items() if isinstance(name, int)]
        for pid in pids:
            # The clock that `clock_getcpuclockid` returns. /proc counts in ticks, of which an idle host has none.
            seconds += time.clock_gettime(~pid << 3 | 2)
            fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
            threads, kib = threads + int(fields["Threads"]), kib + int(fields["RssAnon"].split()[0])
        return seconds, threads / len(pids), kib / 1024 / len(pids)


def claim_addresses() -> tuple[int, socket.socket]:
    """The second byte of loopback addresses that no other constellation is using, and the socket that keeps it so."""
    claim = socket.socket(socket.AF_UNIX)
    for net in range(100, 120):
        try:
            claim.bind(f"\0statite-constellation-{net}")
            return net, claim
        except OSError:
            continue
    sys.exit("twenty other constellations are running")
