"""What goes wrong with a host's machine: a bit flips, a disk is not mounted, the clock jumps, memory runs out."""

import re
import resource
import signal
import time
from pathlib import Path

import disks
from faults import Faults
from forwarder import FIRST_HOST

HOUR_S, YEAR_S, DYING_S = 3600, 365 * 86400, 3
# One clock may say anything. Clocks that agree are believed, so those stop short of a credential's expiry.
ALONE_S = [3, -3, HOUR_S, -HOUR_S, 40 * YEAR_S, -40 * YEAR_S]
TOGETHER_S = [5, -5, HOUR_S, -HOUR_S, 24 * HOUR_S, -YEAR_S]


class MachineFaults(Faults):
    PLANS = ["rot", "mounts", "jumps", "memory", "tails"]

    def disk(self, host):
        return self.data / str(host)

    def rot(self, stopped):
        """One disk is damaged, while that host or every host is stopped."""
        host, place = self.victim(), self.draw.choice(disks.ROT_PLACES)
        stopped = stopped or [host]
        self.note("single" if len(stopped) == 1 else "multiple", f"kill {stopped}, {host} with damage to {place}")
        for each in stopped:
            self.hosts[each].kill()
        if disks.rot(self.disk(host), place, self.draw):
            self.ground.faults.add("reached", f"damage to {place}")
        for each in stopped:
            self.hosts[each].start()

    def spoil_a_tail(self):
        """Only a source and one other host take the last inputs. Both stop, and the other returns first, with those damaged."""
        source = self.source()
        other = self.neighbour(source, self.draw.choice([1, -1]))
        rest = [host for host in self.everyone if host not in (source, other)]
        self.note("multiple", f"cut off {rest}, kill {source}, and kill {other} with damage to its last writes")
        before = {path: path.read_bytes() for path in disks.segments(self.disk(other))[-1:]}
        links = [(FIRST_HOST + one, FIRST_HOST + host) for one in (source, other) for host in rest]
        self.forwarder.impose(links, loss=1)
        self.lasting(0.03, 0.1, 0.3)
        for host in (source, other):
            self.hosts[host].process.send_signal(signal.SIGSTOP)
        for host in (source, other):
            self.hosts[host].kill()
        if any(disks.damage_last_change(path, old, self.draw) for path, old in before.items()):
            self.ground.faults.add("reached", "damage to the last writes")
        self.hosts[other].start()
        self.forwarder.impose(links)
        self.lasting(1, 4)
        self.hosts[source].start()

    def start_unmounted(self, hosts, directory):
        """They are started once without one of their directories, and then with it. They may refuse the first start."""
        self.note("single" if len(hosts) == 1 else "multiple", f"start {hosts} without their {directory} directory")
        for host in hosts:
            self.hosts[host].kill()
        for host in hosts:
            disks.unmount(self.disk(host), directory, self.draw.random() < 0.75)
            self.hosts[host].start()
        self.lasting(0.3, 1, 3)
        for host in hosts:
            self.hosts[host].kill(may_refuse=True)
            if self.hosts[host].has_refused():
                self.ground.faults.add("reached", "a refusal to start without a directory")
        for host in hosts:
            disks.mount(self.disk(host), directory)
            self.hosts[host].start()

    def jump(self, names, seconds, restarted=()):
        """Wall clocks jump and later come right. Some hosts start while they are wrong."""
        self.note("single" if len(names) == 1 and not restarted else "multiple", f"clocks of {names} jump by {seconds} s, restart {restarted}")
        for name in names:
            self.ground.deployment.set_clock(name, seconds)
        for host in restarted:
            self.hosts[host].kill()
            self.hosts[host].start()
        self.lasting(2, 5)
        for name in names:
            self.ground.deployment.set_clock(name, 0)

    def jump_one(self, is_restarted=False):
        host = self.victim()
        self.jump([f"host-{host}"], self.draw.choice(ALONE_S), [host] * is_restarted)

    def jump_several(self):
        names = [f"host-{host}" for host in self.everyone] + ["terminal-0", "terminal-1", "station-1", "station-2"]
        restarted = self.draw.sample(self.everyone, self.draw.choice([0, 1, 2]))
        self.jump(self.draw.sample(names, self.draw.choice([2, 3, len(names)])), self.draw.choice(TOGETHER_S), restarted)

    def starve(self, hosts):
        """The kernel refuses them more memory. A host may die of that, but no app may notice it."""
        spare_kib = self.draw.choice([0, 0, 512, 4096])
        self.note("single" if len(hosts) == 1 else "multiple", f"{hosts} can have only {spare_kib} KiB more memory")
        for host in hosts:
            if self.hosts[host].process.poll() is not None:
                # Nothing excuses this death, and `kill` counts it as a crash.
                self.hosts[host].kill()
                self.hosts[host].start()
            pid = self.hosts[host].process.pid
            used_kib = int(re.search(r"VmData:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
            resource.prlimit(pid, resource.RLIMIT_DATA, ((used_kib + spare_kib) * 1024, resource.RLIM_INFINITY))
        self.lasting(2, 4)
        for host in hosts:
            if self.hosts[host].process.poll() is None:
                resource.prlimit(self.hosts[host].process.pid, resource.RLIMIT_DATA, (resource.RLIM_INFINITY,) * 2)
        # One that has begun to abort may take seconds to print its stack.
        alive, until = set(hosts), time.time() + DYING_S
        while alive and time.time() < until:
            for host in [host for host in alive if self.hosts[host].process.poll() is not None]:
                self.ground.faults.add("reached", "death for lack of memory")
                self.hosts[host].start()
                alive.remove(host)
            time.sleep(0.05)
        for _ in alive:
            self.ground.faults.add("reached", "life without spare memory")

    def plans(self):
        return {
            "rot": [lambda: self.rot([]), lambda: self.rot(self.everyone)],
            "tails": [self.spoil_a_tail],
            "mounts": [
                lambda some=some, directory=directory: self.start_unmounted(some(), directory)
                for some in (lambda: [self.victim()], lambda: self.everyone)
                for directory in (disks.LOG, disks.BASES)
            ],
            "jumps": [
                self.jump_one,
                lambda: self.jump_one(is_restarted=True),
                lambda: self.jump([f"terminal-{self.draw.randrange(2)}"], self.draw.choice(ALONE_S)),
                lambda: self.jump([f"station-{self.draw.choice([1, 2])}"], self.draw.choice(ALONE_S)),
                self.jump_several,
            ],
            "memory": [lambda: self.starve([self.source()]), lambda: self.starve([self.victim()]), lambda: self.starve(self.everyone)],
        }
