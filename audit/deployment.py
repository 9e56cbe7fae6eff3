"""Keys, a sky and hosts' configurations, made as docs/operating.md says, and the commands that use them."""

import json
import random
import shutil
import subprocess
import tomllib
from datetime import datetime
from pathlib import Path

SPEEDUP, RISE_EVERY_S = 10, 70
ENGINES = ["cranelift", "winch"]


class Deployment:
    """A directory that holds all that a machine needs besides the binary."""

    def __init__(self, statite, directory):
        self.statite, self.directory = str(Path(statite).resolve()), Path(directory).resolve()
        self.cluster = self.operators_cluster = self.directory / "cluster.toml"

    def prepare(self, addresses, seed, data, binds=None, gap_s=0, cells=1):
        """Processes are called at `addresses`, listen at `binds`, and keep their disks under `data`.

        They are numbered cell by cell, so in the first cell a process has its host's number.
        """
        draw, hosts = random.Random(seed), range(len(addresses) // cells)
        # Without a gap two hosts are always overhead, so every single fault leaves a standby.
        passes = ", ".join(
            f"{{ host = {host}, rise_s = {rise}, set_s = {rise + 2 * RISE_EVERY_S + draw.randint(30, 60)} }}"
            for host in hosts
            for rise in [(host - 1) * RISE_EVERY_S]
        )
        self.directory.mkdir(parents=True)
        sky = self.directory / "sky.toml"
        period = len(hosts) * RISE_EVERY_S + gap_s
        sky.write_text(f'[sky]\nspeedup = {SPEEDUP}\nsites = ["farm"]\nperiod_s = {period}\npasses = [{passes}]\n')
        listed = ",".join("+".join(f"{ip}:{port}" for ip, port in addresses[host :: len(hosts)]) for host in hosts)
        self.run("keys", "new", self.directory, "--hosts", listed, "--sky", sky, *["--cells", cells] * (cells > 1))
        for process, (ip, port) in enumerate(binds or addresses):
            cell, host = divmod(process, len(hosts))
            name, identity = (f"{host}.{cell}", f"id = {host}\ncell = {cell}") if cell else (host, f"id = {host}")
            (self.directory / f"host-{process}.toml").write_text(
                f'{identity}\ncluster = "cluster.toml"\ncredentials = "host-{name}.credential"\n'
                f'log_directory = "{data}/{process}/log"\nbase_directory = "{data}/{process}/bases"\n'
                f'engine = "{ENGINES[host % 2]}"\n[bind]\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n'
            )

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

    def windows(self):
        """(host, first rise, length, period) for each pass, in seconds of the wall clock."""
        epoch = datetime.fromisoformat(tomllib.loads(self.cluster.read_text())["epoch"]).timestamp()
        sky = tomllib.loads((self.directory / "sky.toml").read_text())["sky"]
        period = sky["period_s"] / SPEEDUP
        return [
            (each["host"], epoch + each["rise_s"] / SPEEDUP, (each["set_s"] - each["rise_s"]) / SPEEDUP, period)
            for each in sky["passes"]
        ]


def in_range(windows, at, slack=0):
    return [host for host, rise, length, period in windows if (at - rise + slack) % period <= length + 2 * slack]


class Program:
    """A host or a terminal, which can be killed and started again."""

    def __init__(self, command, log):
        self.command, self.log, self.crashes = [str(word) for word in command], open(log, "a"), []
        self.start()

    def start(self):
        # Python ignores SIGXFSZ. So must the program, for a limit on files to be a failed write and not a death.
        self.process = subprocess.Popen(self.command, stdout=self.log, stderr=self.log, restore_signals=False)

    def kill(self, wait=True):
        if self.process.poll() is not None:
            self.crashes.append(self.process.returncode)
        self.process.kill()
        if wait:
            self.process.wait()
