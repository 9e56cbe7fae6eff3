"""The faults of a one-machine audit, and the plans that deal them out from a seed."""

import contextlib
import random
import resource
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import in_range
from forwarder import FIRST_HOST, GROUND

# After a fault ends, the crew gets this long to be whole again before the next, so each is a single one.
REST_S = 3
# A large state takes longer to copy, so a run can have the next fault wait for the repair, which is late after this.
LARGE_MIB, REPAIR_S = 32, 10 + REST_S
LONGEST_START_S = 30


class Faults:
    def __init__(self, ground, hosts, forwarder, data, seed):
        self.ground, self.hosts, self.forwarder, self.data = ground, hosts, forwarder, data
        self.draw = random.Random(f"faults {seed}")
        self.everyone = list(range(len(hosts)))

    def source(self):
        return self.draw.choice(self.ground.sources[:])

    def victim(self):
        """Usually a source, and otherwise the host before or after one, which will be in its crew."""
        return self.neighbour(self.source(), self.draw.choice([0, 0, 0, 1, -1]))

    def neighbour(self, host, step):
        return (host + step) % len(self.hosts)

    def note(self, severity, what):
        self.ground.faults.add("fault", severity, what)

    def lasting(self, *seconds):
        time.sleep(self.draw.choice(seconds))

    def keep_old_disks(self):
        for host in self.everyone:
            if not self.await_directories(host):
                continue
            shutil.rmtree(self.data / f"{host}.old", ignore_errors=True)
            # Files come and go meanwhile, as under any backup of a running system.
            subprocess.run(["cp", "-r", self.data / str(host), self.data / f"{host}.old"], capture_output=True)

    def await_directories(self, host):
        """A host that has just started on an emptied disk has nothing to copy yet. If it never has, the last copy stays."""
        give_up = time.time() + LONGEST_START_S
        while not any((self.data / str(host)).glob("log/*")):
            if self.hosts[host].process.poll() is not None or time.time() > give_up:
                return False
            time.sleep(0.01)
        return True

    def spoil(self, host, disk):
        directory = self.data / str(host)
        if disk in ("emptied", "rolled back"):
            shutil.rmtree(directory)
        if disk == "rolled back":
            shutil.copytree(self.data / f"{host}.old", directory)
        for path in sorted(directory.glob("*/*")) if disk in ("corrupted", "truncated") else []:
            size = path.stat().st_size
            if size == 0 or self.draw.random() < 0.3:
                continue
            with open(path, "r+b") as file:
                if disk == "truncated":
                    file.truncate(self.draw.randrange(size))
                    continue
                for _ in range(4):
                    file.seek(self.draw.randrange(size))
                    file.write(self.draw.randbytes(8))

    def restart(self, severity, disks, seconds=(0, 0.3, 1, 2.5)):
        self.note(severity, "kill " + ", ".join(f"{host} ({disk})" for host, disk in disks.items()))
        # They stop in one instant, however long each kill takes.
        for host in disks:
            self.hosts[host].process.send_signal(signal.SIGSTOP)
        for host in disks:
            self.hosts[host].kill()
        for host, disk in disks.items():
            self.spoil(host, disk)
        self.lasting(*seconds)
        for host in disks:
            self.hosts[host].start()

    def kill(self, disk):
        self.restart("single", {self.victim(): disk})

    def kill_two(self):
        first = self.source()
        second = self.neighbour(first, self.draw.choice([1, -1]))
        self.restart("multiple", {first: self.draw.choice(["kept", "emptied", "rolled back"]), second: "kept"})

    def kill_all(self, one_disk):
        self.restart("multiple", dict.fromkeys(self.everyone, "kept") | {self.victim(): one_disk})

    def destroy(self, disk):
        self.restart("fatal", dict.fromkeys(self.everyone, disk))

    def freeze(self, *seconds, hosts=None, severity="multiple"):
        self.note(severity if hosts else "single", f"freeze {(hosts := hosts or [self.victim()])}")
        for host in hosts:
            self.hosts[host].process.send_signal(signal.SIGSTOP)
        self.lasting(*seconds)
        for host in hosts:
            self.hosts[host].process.send_signal(signal.SIGCONT)

    def disturb(self, severity, what, links, **rule):
        self.note(severity, what)
        self.forwarder.impose(links, **rule)
        self.lasting(1.2, 2.5)
        self.forwarder.impose(links)

    def cut(self, among, ways="both ways", **rule):
        host = self.victim()
        peers = [FIRST_HOST + other for other in self.everyone]
        others = {"hosts": peers, "the ground": GROUND, "terminals": GROUND[:2], "one terminal": GROUND[:1]}
        others |= {"stations": GROUND[2:], "all": peers + GROUND}
        outward = [(FIRST_HOST + host, other) for other in others[among]]
        inward = [link[::-1] for link in outward]
        links = {"outward": outward, "inward": inward, "both ways": outward + inward}[ways]
        self.disturb("single", f"{rule or 'cut'} {host} and {among}, {ways}", links, **(rule or {"loss": 1}))

    def all_links(self, what, **rule):
        parties = [FIRST_HOST + host for host in self.everyone] + GROUND
        self.disturb("multiple", what, [(one, other) for one in parties for other in parties], **rule)

    def gamble(self):
        """Half of all disks go bad at once. The session may survive that or end, but must not lie."""
        bad = self.draw.sample(self.everyone, len(self.everyone) // 2)
        disks = {host: self.draw.choice(["rolled back", "rolled back", "emptied", "corrupted"]) for host in bad}
        self.restart("perilous", dict.fromkeys(self.everyone, "kept") | disks)

    def drain(self):
        self.note("single", f"stop {(host := self.source())} politely")
        self.hosts[host].process.terminate()
        if self.hosts[host].process.wait():
            self.ground.faults.add("crashed", f"host {host}", self.hosts[host].process.returncode)
        self.hosts[host].start()

    def wait_out_the_empty_sky(self):
        windows = self.ground.deployment.windows()
        while in_range(windows, time.time()):
            time.sleep(0.01)
        self.note("multiple", "no host in range")
        while not in_range(windows, time.time()):
            time.sleep(0.01)

    def kill_terminal(self, *seconds):
        index = self.draw.randrange(2)
        self.note("single", f"kill terminal {index}")
        self.ground.terminals[index].kill()
        self.lasting(*seconds)
        self.ground.terminals[index].start()

    def roam(self, frozen):
        """One client of each session changes terminal. The old one is not told, and may be frozen meanwhile."""
        client = self.draw.randrange(2)
        old = self.ground.terminal_of[client]
        self.note("single", f"client {client} leaves terminal {old}" + ", which freezes" * frozen)
        if frozen:
            self.ground.terminals[old].process.send_signal(signal.SIGSTOP)
            self.ground.terminal_of[1 - client] = 1 - old
        self.ground.terminal_of[client] = 1 - old
        self.lasting(1, 3)
        self.ground.terminals[old].process.send_signal(signal.SIGCONT)
        # A terminal gives up on a silent client after 10 s.
        time.sleep(8)

    def black_out(self, disk):
        """So long that the crews have set by the time they are back."""
        self.restart("multiple", dict.fromkeys(self.everyone, "kept") | {self.victim(): disk}, (8, 14, 21))

    def stall_sink(self):
        self.note("single", "stall the sink")
        self.ground.sink.reachable.clear()
        self.lasting(3, 6)
        self.ground.sink.reachable.set()

    def storm(self):
        """Kills, with disks kept, that come faster than crews are repaired."""
        for _ in range(5):
            self.restart("multiple", {self.victim(): "kept"})
            self.lasting(0.05, 0.2, 0.5)

    def rebound(self, severity, hosts):
        """Killed in one instant, with writes under way, and each started again as soon as it is gone."""
        self.note(severity, f"kill {hosts} and start at once")
        for host in hosts:
            self.hosts[host].kill(wait=False)
        for host in hosts:
            self.hosts[host].process.wait()
            self.hosts[host].start()

    def keep_rebounding(self, hosts):
        """Later kills strike while the log is being read, repaired or written for the first time."""
        for _ in range(4):
            self.rebound("multiple", hosts)
            self.lasting(0.02, 0.1, 0.4, 1.5)

    def fail_writes(self, hosts=None):
        self.note("multiple" if hosts else "single", f"fail the writes of {(hosts := hosts or [self.victim()])}")
        for limit in (self.draw.choice([0, 100_000]), resource.RLIM_INFINITY):
            for host in hosts:
                resource.prlimit(self.hosts[host].process.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            if limit != resource.RLIM_INFINITY:
                self.lasting(1, 3)

    def bedlam(self):
        """Kills and freezes with no rest between, on bad links. Only the first kill spoils a disk."""
        self.note("multiple", "bedlam")
        parties = [FIRST_HOST + host for host in self.everyone] + GROUND
        links = [(one, other) for one in parties for other in parties]
        disks, until = [self.draw.choice(["emptied", "rolled back", "corrupted", "truncated"])], time.time() + 6
        while time.time() < until:
            rule = self.draw.choice([{"loss": 1}, {"hold_s": 0.7}, {"loss": 0.1, "repeat": 0.2, "jitter_s": 0.05}])
            self.forwarder.impose(self.draw.sample(links, len(links) // 6), **rule)
            host = self.victim()
            if self.draw.random() < 0.5:
                self.hosts[host].kill()
                self.spoil(host, disks.pop() if disks else "kept")
                self.hosts[host].start()
            else:
                self.hosts[host].process.send_signal(signal.SIGSTOP)
                self.lasting(0.05, 0.35, 0.5)
                self.hosts[host].process.send_signal(signal.SIGCONT)
            self.lasting(0.02, 0.1, 0.3, 0.6)
            self.forwarder.impose(links)

    def keep_moving(self, until):
        """Not a fault: an operator asks for one planned handover after another."""

        def move(session):
            while time.time() + 3 < until:
                with contextlib.suppress(RuntimeError):
                    self.ground.deployment.operate("session", "move", session, "--wait", "2s")

        with ThreadPoolExecutor(len(self.ground.sessions) or 1) as pool:
            list(pool.map(move, self.ground.sessions.values()))

    def await_repair(self, until):
        """Hosts' word is taken for this. If it is false, the next fault loses the session."""

        def is_whole(session):
            holders = self.ground.deployment.ask("session", "show", session)[1].get("holders", [])
            return sum(each["base"] is not None and each["role"] != "recovered" for each in holders) >= 3

        began = time.time()
        while not all(map(is_whole, self.ground.sessions.values())) and time.time() < until:
            time.sleep(0.3)
        if (took := time.time() - began) > REPAIR_S:
            self.ground.faults.add("late", f"repair: fewer than three members had a base for {took:.1f} s")

    def plans(self):
        disks = ["kept", "emptied", "rolled back", "corrupted", "truncated"]
        return {
            "calm": [],
            "strays": [],
            "overload": [lambda: self.kill("kept"), lambda: self.kill("emptied"), lambda: self.freeze(1, 3)],
            "disks": [lambda disk=disk: self.kill(disk) for disk in disks]
            + [lambda: self.freeze(0.2, 0.38, 0.45), lambda: self.freeze(1, 3), lambda: self.kill_terminal(0, 1, 3)],
            "links": [
                lambda: self.cut("all"),
                lambda: self.cut("hosts"),
                lambda: self.cut("terminals"),
                lambda: self.cut("one terminal"),
                lambda: self.cut("stations"),
                lambda: self.cut("the ground"),
                lambda: self.cut("all", "inward"),
                lambda: self.cut("all", "outward"),
                lambda: self.cut("all", hold_s=2),
                self.stall_sink,
            ],
            "crews": [lambda disk=disk: self.kill_all(disk) for disk in disks[:4]]
            + [
                self.kill_two,
                self.storm,
                lambda: self.freeze(1, 3, hosts=self.everyone),
                lambda: self.all_links("cut every link", loss=1),
                lambda: self.all_links("mangle every link", loss=0.05, repeat=0.2, jitter_s=0.03),
            ],
            "absences": [lambda: self.kill_terminal(15), self.drain, lambda: self.freeze(12)],
            "roaming": [lambda: self.roam(False), lambda: self.roam(True)],
            "blackouts": [lambda disk=disk: self.black_out(disk) for disk in disks[:3]],
            "writes": [self.fail_writes, self.fail_writes, lambda: self.fail_writes(self.everyone)],
            "rebounds": [
                lambda: self.rebound("single", [self.source()]),
                lambda: self.rebound("multiple", self.everyone),
                lambda: self.keep_rebounding([self.victim()]),
                lambda: self.keep_rebounding(self.everyone),
            ],
            "bedlam": [self.bedlam],
            "empty-sky": [self.wait_out_the_empty_sky],
            "gamble": [self.gamble],
            "all-old": [lambda: self.destroy("rolled back")],
            "all-empty": [lambda: self.destroy("emptied")],
        }

    def inflict(self, plan, until):
        """Deals the plan's faults in a seeded order, again and again while there is time."""
        if plan == "moves":
            return self.keep_moving(until)
        if plan == "restless":
            with ThreadPoolExecutor(1) as pool:
                moving = pool.submit(self.keep_moving, until)
                self.inflict(self.draw.choice(["disks", "links", "crews"]), until)
                return moving.result()
        faults = self.plans()[plan]
        while faults:
            for fault in self.draw.sample(faults, len(faults)):
                if self.ground.options.await_repair:
                    self.await_repair(until)
                if time.time() + REST_S + 2 > until or not any(each.is_alive() for each in self.ground.drivers):
                    return
                self.keep_old_disks()
                time.sleep(REST_S + self.draw.random())
                fault()
                self.ground.faults.add("healed")
            if plan in ("empty-sky", "all-old", "all-empty"):
                return
