"""Keys, a sky and hosts' configurations, made as docs/operating.md says, and the commands that use them."""

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from datetime import datetime
from pathlib import Path

ENGINES = ["cranelift", "winch"]


class Deployment:
    """A directory that holds all that a machine needs besides the binary."""

    def __init__(self, statite, directory):
        self.statite, self.directory = str(Path(statite).resolve()), Path(directory).resolve()
        self.cluster = self.operators_cluster = self.directory / "cluster.toml"
        self.installed = self.directory / "installed.toml"

    def prepare(self, addresses, sky, data, binds=None, cells=1, keys=""):
        """Processes are called at `addresses`, listen at `binds`, and keep their disks under `data`.

        They are numbered cell by cell, so in the first cell a process has its host's number.
        """
        hosts = range(len(addresses) // cells)
        self.directory.mkdir(parents=True)
        (self.directory / "sky.toml").write_text(sky.text)
        sky = self.directory / "sky.toml"
        listed = ",".join("+".join(f"{ip}:{port}" for ip, port in addresses[host :: len(hosts)]) for host in hosts)
        self.run("keys", "new", self.directory, "--hosts", listed, "--sky", sky, *["--cells", cells] * (cells > 1))
        self.install()
        for process, (ip, port) in enumerate(binds or addresses):
            cell, host = divmod(process, len(hosts))
            name, identity = (f"{host}.{cell}", f"id = {host}\ncell = {cell}") if cell else (host, f"id = {host}")
            (self.directory / f"host-{process}.toml").write_text(
                f'{keys}{identity}\ncluster = "installed.toml"\ncredentials = "host-{name}.credential"\n'
                f'log_directory = "{data}/{process}/log"\nbase_directory = "{data}/{process}/bases"\n'
                f'engine = "{ENGINES[host % 2]}"\n[bind]\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n'
            )

    def install(self):
        """Hosts and terminals have their own copy of the cluster file, and do not see the operator's edits."""
        shutil.copy(self.cluster, self.directory / "installing.toml")
        (self.directory / "installing.toml").rename(self.installed)

    def start_station(self, number, listen, bind, out, directory, environment, cache=None):
        """One of the two that `keys new` has made. Its log goes in `out`."""
        command = [self.statite, "station", self.directory / f"station-farm-{number}.credential", "--cluster", self.installed]
        command += ["--directory", directory, "--listen", "%s:%d" % listen, *["--bind", bind] * bool(bind)]
        return Program(command, out / f"station-{number}.log", environment, cache)

    def use_large_packets(self):
        """The audit's network cannot carry full-size bases in small ones. A file of version 0 needs no signature."""
        text = re.sub(r"(?m)^signature = .*\n", "", self.cluster.read_text())
        self.cluster.write_text(text.replace("version = 1", "version = 0").replace("mtu = 1500", "mtu = 16000"))
        self.install()

    def let_operators_bypass(self, public_prefix, real_prefix):
        self.operators_cluster = self.directory / "direct.toml"
        self.operators_cluster.write_text(self.cluster.read_text().replace(public_prefix, real_prefix))

    def run(self, *arguments):
        done = subprocess.run([self.statite, *map(str, arguments)], capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"statite {' '.join(map(str, arguments))}: {done.stdout}{done.stderr}")
        return done.stdout.strip()

    def operate(self, *arguments):
        return self.run(*arguments, "--cluster", self.operators_cluster)

    def write_app(self, directory, service):
        directory.mkdir()
        shutil.copy(Path(__file__).parent / "app/witness.wasm", directory)
        grants = "".join(f"{name} = true\n" for name in "output clock timers wall_clock random probe".split())
        (directory / "statite.toml").write_text(
            f'name = "witness"\nmodule = "witness.wasm"\n[capabilities]\n{grants}service = "{service}"\n'
        )
        return directory

    def create_session(self, name, app, *flags):
        created = self.operate("session", "create", name, "--app", app, "--args", name, "--json", *flags)
        return json.loads(created)["id"]

    def token(self, session, client, *flags):
        return self.operate("token", session, "--client", client, *flags)

    def ask(self, *arguments):
        """The exit status and the JSON of a command that may well fail."""
        words = [self.statite, *map(str, arguments), "--json", "--cluster", self.operators_cluster]
        done = subprocess.run(words, capture_output=True, text=True)
        return done.returncode, json.loads(done.stdout or "{}") | {"errors": done.stderr[-400:]}

    def await_request_for_word(self, seconds: float) -> str:
        """What `status` says once a session asks for the word that disks are current. Empty if all serve first, or none asks."""
        give_up = time.time() + seconds
        while time.time() < give_up:
            sessions = (status := self.ask("status")[1]).get("not_serving", [])
            if asking := [told for each in sessions if "--disks-are-current" in (told := each.get("waits_for") or "")]:
                return "\n".join(asking)
            if status.get("open_sessions") and not sessions:
                break
            time.sleep(0.1)
        return ""

    def wrong_clock(self, seconds):
        """The environment in which a program's wall clock is out by so much."""
        library = self.directory / "wrong_clock.so"
        if not library.exists():
            source = Path(__file__).parent / "app/wrong_clock.c"
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        return {"LD_PRELOAD": str(library), "WRONG_BY_S": str(seconds)}

    def jumping_clock(self, name):
        """The environment in which a program's wall clock follows `set_clock`."""
        self.set_clock(name, 0)
        return self.wrong_clock(0) | {"WRONG_BY_FILE": str(self.directory / f"{name}.clock")}

    def set_clock(self, name, seconds):
        with open(os.open(self.directory / f"{name}.clock", os.O_RDWR | os.O_CREAT), "r+b") as file:
            file.write(struct.pack("q", seconds))

    def windows(self):
        """(host, first rise, length, period) for each pass, in seconds of the wall clock."""
        epoch = datetime.fromisoformat(tomllib.loads(self.cluster.read_text())["epoch"]).timestamp()
        sky = tomllib.loads((self.directory / "sky.toml").read_text())["sky"]
        speedup, period = sky["speedup"], sky["period_s"] / sky["speedup"]
        return [
            (each["host"], epoch + each["rise_s"] / speedup, (each["set_s"] - each["rise_s"]) / speedup, period)
            for each in sky["passes"]
        ]


def in_range(windows, at, slack=0):
    return [host for host, rise, length, period in windows if (at - rise + slack) % period <= length + 2 * slack]


class Program:
    """A host or a terminal, which can be killed and started again."""

    def __init__(self, command, log, environment=None, cache=None):
        self.environment, self.cache = os.environ | (environment or {}) | (cache.environment if cache else {}), cache
        self.command, self.log, self.crashes = [str(word) for word in command], open(log, "a"), []
        self.start()

    def start(self):
        # Python ignores SIGXFSZ. So must the program, for a limit on files to be a failed write and not a death.
        self.process = subprocess.Popen(
            self.command, stdout=self.log, stderr=self.log, env=self.environment, restore_signals=False
        )

    def reload(self):
        """A program that is only just starting would die of the signal, and reads its files anyway."""
        process = self.process
        with contextlib.suppress(OSError):
            caught = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{process.pid}/status").read_text())[1]
            if int(caught, 16) >> signal.SIGHUP - 1 & 1:
                process.send_signal(signal.SIGHUP)

    def has_refused(self):
        """Whether it would not run, which is a clear error and no crash."""
        return self.process.poll() == 2

    def kill(self, wait=True, may_refuse=False):
        if self.process.poll() is not None and not (may_refuse and self.has_refused()):
            self.crashes.append(self.process.returncode)
        self.process.kill()
        if wait or self.cache:
            self.process.wait()
        if self.cache:
            self.cache.lose()
