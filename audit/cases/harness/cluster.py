"""Hosts and terminals, each a process of its own, and the operator's commands."""

import itertools
import json
import os
import re
import shutil
import signal
import struct
import time
import urllib.error
import urllib.request
from pathlib import Path

from forwarder import FIRST_HOST, OPERATOR, Forwarder

from . import machine
from .clients import Client
from .outcomes import need, wait_for
from .stations import Stations

HOST_PORT, METRICS_PORT, TERMINAL_PORT = 7600, 9400, 7300
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))

clusters = []


def sky_of(windows, sites=("farm",), more=""):
    """`windows` has each host's rise and set, in seconds."""
    passes = ", ".join(f"{{ host = {host}, rise_s = {rise}, set_s = {end} }}" for host, (rise, end) in enumerate(windows))
    return f"[sky]\nsites = {json.dumps(list(sites))}\n{more}\npasses = [{passes}]\n"


def still_sky(hosts, **rest):
    """Every host is in range for over a day, and host 0 the longest."""
    return sky_of([(-10, 100_000 + 1000 * (hosts - host)) for host in range(hosts)], **rest)


def moving_sky(hosts):
    """A host rises every 7 s, and two or three are always overhead."""
    rises = [(host - 1) * 70 for host in range(hosts)]
    return sky_of([(rise, rise + 185) for rise in rises], more=f"speedup = 10\nperiod_s = {70 * hosts}")


class Cluster:
    """Hosts are named by their numbers, those of a second cell "0.1" and so on, and terminals "t0" and so on.

    The operator's files are in `directory`, and terminals read those. Each host has a cluster file of its own, as on
    a real machine. `keys` and `tables` are added to each host's configuration, and `engines` are dealt out in turn.
    `stations` is how many each site has, if not the default. A client may name one in place of a terminal.
    """

    def __init__(
        self, hosts=3, sky=None, *, engines=("cranelift",), keys="", tables="", terminals=1, start=True,
        steppable_clocks=False, has_network=False, stations=None,
    ):
        self.directory, self.net = machine.new_directory("cluster"), machine.claim_net()
        self.file, self.key = self.directory / "cluster.toml", self.directory / "cluster.key"
        self.hosts, self.terminals = list(range(hosts)), [f"t{number}" for number in range(terminals)]
        self.engines, self.keys, self.tables = engines, keys, tables
        self.processes, self.crashes, self.may_crash = {}, [], False
        # Words to put before a host's command, and more for every host's environment.
        self.wrappers, self.environment = {}, {}
        self.steppable_clocks, self.terminal_file = steppable_clocks, self.file
        # What is on the ground: terminals and the outside service.
        self.ground_ip = f"127.{self.net}.0.200"
        always = [(host, 0, 1, 1) for host in self.hosts]
        self.network = Forwarder(self.net, HOST_PORT, always, 1, {}) if has_network else None

        (self.directory / "sky.toml").write_text(sky or still_sky(hosts))
        listed = ",".join(f"127.{self.net}.{int(has_network)}.{FIRST_HOST + host}:{HOST_PORT}" for host in self.hosts)
        flags = ["--sky", self.directory / "sky.toml", *["--stations", stations] * (stations is not None)]
        machine.run("keys", "new", self.directory, "--hosts", listed, *flags)
        self.epoch = time.time()
        self.stations, self.has_started = Stations(self), False
        clusters.append(self)
        for host in self.hosts:
            self.configure(host)
        if start:
            self.start(*self.hosts, *self.terminals)

    def address(self, name, port=HOST_PORT):
        if name in self.stations.names:
            return self.stations.address(name)
        if str(name).startswith("t"):
            return self.ground_ip, TERMINAL_PORT + int(name[1:])
        host, _, cell = str(name).partition(".")
        return f"127.{self.net}.0.{FIRST_HOST + int(host)}", port + 2 * int(cell or 0)

    def metrics_address(self, name):
        return self.address(name, METRICS_PORT)

    def data(self, host):
        return self.directory / "data" / str(host)

    def configure(self, name):
        host, _, cell = str(name).partition(".")
        (ip, port), (_, metrics_port) = self.address(name), self.metrics_address(name)
        (self.directory / f"etc-{name}").mkdir()
        shutil.copy(self.file, self.directory / f"etc-{name}")
        (self.directory / f"host-{name}.toml").write_text(
            f'id = {host}\ncell = {cell or 0}\ncluster = "etc-{name}/cluster.toml"\n'
            f'credentials = "host-{name}.credential"\nengine = "{self.engines[int(host) % len(self.engines)]}"\n'
            f'log_directory = "data/{name}/log"\nbase_directory = "data/{name}/bases"\n{self.keys}\n'
            f'[bind]\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\nmetrics = "{ip}:{metrics_port}"\n{self.tables}\n'
        )

    def start(self, *names, may_refuse=False):
        """Returns once each of them listens."""
        for name in names:
            self.launch(name)
        for name in names:
            address = self.address(name, METRICS_PORT)
            wait_for(lambda: not self.is_running(name) or machine.is_listening(address), f"{name} to start")
            need(may_refuse or self.is_running(name), f"{name} did not start: {self.log(name)[-300:]}")

    def launch(self, name):
        if str(name).startswith("t"):
            words, environment = ["terminal", "--cluster", self.terminal_file, "--listen", "%s:%d" % self.address(name)], {}
        else:
            words, environment = ["host", self.directory / f"host-{name}.toml"], dict(self.environment)
            if self.steppable_clocks:
                if not self.clock_file(name).exists():
                    self.step_clock(name, 0)
                environment |= {"LD_PRELOAD": machine.library("stepped_clock"), "CLOCK_FILE": str(self.clock_file(name))}
        self.spawn(name, *words, environment=environment)

    def spawn(self, name, *words, environment=None):
        if not self.has_started:
            self.has_started = True
            self.stations.start(*(each for each in self.stations.names if each not in self.stations.processes))
        command = [*self.wrappers.get(name, ()), machine.statite(), *words]
        self.processes[name] = machine.spawn(command, self.directory / f"{name}.log", environment)

    def is_running(self, name):
        return self.processes[name].poll() is None

    def has_panicked(self, name):
        """On a thread of its own, and not in a child whose output it has only logged."""
        return bool(re.search(r"(?m)^thread '(?!main')[^']*'.* panicked at", self.log(name)))

    def crashed(self):
        """The status of each process that has died of a signal or a panic, and that nobody killed."""
        return machine.crashed(self.processes)

    def kill(self, *names):
        self.crashes += [each for each in self.crashed().items() if each[0] in names]
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes.pop(name).wait()

    def restart(self, *names, emptied=False):
        self.kill(*names)
        if emptied:
            self.empty(*names)
        self.start(*names)

    def empty(self, *hosts):
        for host in hosts:
            shutil.rmtree(self.data(host))

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def freeze(self, *names):
        self.signal(signal.SIGSTOP, *names)

    def thaw(self, *names):
        self.signal(signal.SIGCONT, *names)

    def reload(self, *names):
        """A host must have a new credential, as it says nothing otherwise."""
        for name in names:
            status = Path(f"/proc/{self.processes[name].pid}/status")
            caught = lambda: int(re.search(r"SigCgt:\s*(\w+)", status.read_text())[1], 16)
            wait_for(lambda: caught() >> signal.SIGHUP - 1 & 1, f"{name} to catch SIGHUP")
            reloads = lambda: len(re.findall("reloaded|has been renewed", self.log(name)))
            before = reloads()
            self.signal(signal.SIGHUP, name)
            wait_for(lambda: reloads() > before, f"{name} to reload")

    def part(self, host):
        """Cuts one host off from the others, but not from terminals or operators."""
        pairs = itertools.permutations(self.hosts, 2)
        self.network.impose([(FIRST_HOST + one, FIRST_HOST + other) for one, other in pairs if host in (one, other)], loss=1)

    def lose(self, share):
        """Drops so much of the packets on every link, the ground's included."""
        parties = [OPERATOR, *(FIRST_HOST + host for host in self.hosts)]
        self.network.impose(list(itertools.permutations(parties, 2)), loss=share)

    def clock_file(self, host):
        return self.directory / f"clock-{host}"

    def step_clock(self, host, seconds):
        """From now on, this host's wall clock is out by so much."""
        # A running host has the file mapped, so it must never be truncated.
        descriptor = os.open(self.clock_file(host), os.O_RDWR | os.O_CREAT)
        os.write(descriptor, struct.pack("q", seconds))
        os.close(descriptor)

    def log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def voters(self, host):
        """The identities that vote, by the last change of crew that a host logged. None while the crew is joint."""
        changes = re.findall(r"CrewChanged.*?voters: \[(.*?)\].*?outgoing: \[(.*?)\]", self.log(host))
        return set(changes[-1][0].split(", ")) if changes and not changes[-1][1] else None

    def page(self, host, path):
        """The status and body of /health or /metrics, or no status if the host does not answer."""
        try:
            with DIRECT.open("http://%s:%d/%s" % (*self.metrics_address(host), path), timeout=5) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as answer:
            return answer.code, answer.read().decode()
        except OSError:
            return None, ""

    def metric(self, host, prefix):
        """The sum of the series that start so."""
        page = wait_for(lambda: (found := self.page(host, "metrics"))[0] == 200 and found[1], f"host {host}'s metrics")
        return sum(float(line.split()[-1]) for line in page.splitlines() if line.startswith(prefix))

    def attempt(self, *words, file=None):
        return machine.attempt(*words, "--cluster", file or self.file)

    def operate(self, *words, file=None):
        result = self.attempt(*words, file=file)
        need(result.status == 0, f"`statite {' '.join(map(str, words[:3]))}` failed: {result.text}")
        return result.output

    def operate_in_background(self, *words, file=None):
        return machine.spawn([machine.statite(), *words, "--cluster", file or self.file], self.directory / "operator.log")

    def create(self, name, app, *flags):
        return json.loads(self.operate("session", "create", name, "--app", app, "--json", *flags))["id"]

    def sessions(self):
        return json.loads(self.operate("session", "list", "--json"))

    def show(self, session):
        """Empty if no host knows the session."""
        return json.loads(self.attempt("session", "show", session, "--handovers", 0, "--json").output or "{}")

    def state(self, session):
        return self.show(session).get("state")

    def members(self, session):
        """By host, without those that only have an old replica on disk."""
        return {each["host"]: each for each in self.show(session).get("holders", []) if each["role"] != "recovered"}

    def with_a_base(self, session):
        return sorted(host for host, member in self.members(session).items() if member["base"] is not None)

    def wait_until_whole(self, session):
        wait_for(lambda: len(self.with_a_base(session)) >= 3, "three members with a base", every=0.2)

    def token(self, session, number=0, *flags):
        return self.operate("token", session, "--client", number, *flags)

    def client(self, session, number=0, *, token=None, terminal="t0", **rest):
        return Client(number, token or self.token(session, number), self.address(terminal), **rest)

    def serve(self, name, app, *flags):
        """A new session that has three whole copies, and its first client, which has joined."""
        session = self.create(name, app, *flags)
        client = self.client(session)
        wait_for(lambda: client.served, f"{name} to be served")
        self.wait_until_whole(session)
        return session, client
