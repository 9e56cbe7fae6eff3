#!/usr/bin/env python3
"""The audit with the disasters of episodes/, in which hosts, disks, clients and an operator act together.

It takes audit.py's arguments, with `--plan disasters`. A session goes through one disaster after another, in an order drawn from
the seed, until one ends it. What it leaves on the disks stays there for the next session.
"""

import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time
import traceback

import audit
import disks
import episodes
import history
from episodes.common import HONEST, KEPT, SERVES
from faults import LARGE_MIB, REPAIR_S
from forwarder import FIRST_HOST, FIRST_TERMINAL
from load import Ground
from machines import MachineFaults
from scene import Scene

CLIENTS, RATE, SETTLE_S, BACK_WITHIN_S, MAY_REFUSE_S, EACH_SESSION = 3, 40, 240, 45, 12, 3


class Unattended(Scene):
    def keep_watch(self):
        """Nobody accepts a loss here, so a session that has all its data must come back by itself."""


class Stage(Ground):
    def start(self):
        self.began = time.time()
        self.deadline = self.began + self.options.duration + SETTLE_S


class Disasters(MachineFaults):
    """What an episode acts with: one session, its clients, and all the hosts."""

    def inflict(self, plan, until):
        self.down, self.frozen, self.drained, self.mismatched, self.scenes = set(), set(), set(), set(), []
        names, queue = self.ground.options.stories or episodes.NAMES, []
        while time.time() < until:
            self.scene = Unattended(self.ground, len(self.scenes), f"session-{len(self.scenes)}")
            self.scenes.append(self.scene.name)
            try:
                self.begin()
                for _ in range(EACH_SESSION):
                    queue = queue or self.draw.sample(names, len(names))
                    if not self.suffer(queue.pop()) or time.time() > until:
                        break
                self.end()
            except Exception:
                self.scene.expect("record", False, traceback.format_exc())
                self.heal()
            self.scene.record.close()
            for save in self.scene.out.glob("save-*"):
                shutil.rmtree(save, ignore_errors=True)
        (self.ground.out / "run.json").write_text(json.dumps({"seed": self.ground.options.seed, "stories": self.scenes}))

    def begin(self):
        mib = self.ground.options.state_mib
        self.scene.engines, self.scene.rate, self.scene.arguments = "cranelift", RATE, ["--args", mib] * (mib > LARGE_MIB)
        self.take_on(self.scene.create(turn_time="120s", start_time="60s", memory_mib=mib + 64))

    def take_on(self, witness):
        self.session, self.clients = witness.session, [witness]
        for _ in range(CLIENTS - 1):
            self.newcomer()
        self.fill_log()
        self.scene.settle(*self.clients)
        self.await_whole()

    def end(self):
        if self.session:
            self.scene.finish(self.clients[0])
            self.discard()

    def discard(self):
        self.scene.wait(lambda: self.scene.run("session", "close", self.session, "--force", "--wait", "5s")[0] == 0 or time.sleep(0.5))
        for actor in self.clients:
            self.scene.leave(actor)
        self.session = None

    def suffer(self, name):
        """Whether the session is fit for another."""
        self.scene.record.add("disaster", name)
        self.note("multiple", f"{self.scene.name}: {name}")
        demand = getattr(episodes, name)(self)
        self.heal()
        outcome = self.judge(demand) if self.session else "closed"
        self.scene.record.add("outcome", f"{name}, {outcome}")
        self.ground.faults.add("healed")
        return outcome == "served"

    def judge(self, demand):
        if self.is_served(BACK_WITHIN_S if demand == SERVES else MAY_REFUSE_S):
            self.scene.record.add("will lose", self.session, False)
            self.await_whole()
            return "served"
        self.scene.record.add("unserved", self.session)
        shown, told = self.show(), [actor.ending or actor.refusal for actor in self.clients]
        state = f"it is {shown.get('state')}, waits for {shown.get('waits_for')}, and its clients were told {told}"
        self.scene.expect("reopens", demand != SERVES, f"every host and client is back, but {state}")
        saved = self.scene.wait(lambda: self.scene.save(self.session) or time.sleep(1), 10)
        self.scene.expect("kept", saved or demand == HONEST, f"a whole copy survived, but it cannot be saved: {state}")
        if not saved:
            self.scene.record.add("closing", self.session, True)
            self.discard()
            return "gone"
        self.restore(saved[0], time.time() if saved[1] or demand in (SERVES, KEPT) else 0)
        return f"restored when {shown.get('state')}"

    def restore(self, save, whole_until):
        """The restored session must have every input that was acknowledged before that time."""
        original = self.session
        self.scene.record.add("closing", original, True)
        self.discard()
        name = self.scene.unique(f"restored-{self.scene.index}")
        self.adopt(self.scene.wait(lambda: self.scene.restore(name, save).get("id") or time.sleep(1)), original, whole_until)

    def adopt(self, restored, original, whole_until):
        self.scene.expect("only an operator discards", restored, f"the save of {original} could not be restored")
        if restored:
            self.take_on(self.scene.adopt(restored, {}, original, whole_until))

    def allow_loss(self):
        """From here on, clients may be told that data is gone."""
        self.scene.record.add("will lose", self.session)

    def log(self, what):
        self.ground.faults.add("step", what)

    # Clients

    def newcomer(self):
        self.clients.append(self.scene.join(self.session, len(self.clients), rate=RATE))
        return self.clients[-1]

    def leave(self, *actors):
        self.log(f"clients {[actor.client for actor in actors]} leave")
        for actor in actors:
            self.scene.leave(actor)

    def come_back(self, *actors):
        self.log(f"clients {[actor.client for actor in actors]} are back")
        for actor in (actor for actor in actors if not actor.is_present and not actor.ending):
            actor.terminal, actor.due, actor.is_present = self.draw.choice(self.ground.addresses), time.time(), True

    def write(self, actor, size=64):
        """Offers an input, and returns bytes by which it can be found on a disk."""
        filler = self.draw.randbytes(size)
        with self.scene.lock:
            actor.send(history.PLAIN, 0, filler)
        return filler[:32]

    def fill_log(self, inputs=90):
        """Enough for a small state's log to be trimmed, and to span several segments."""
        for _ in range(inputs):
            self.write(self.clients[0], 60_000)

    def is_served(self, seconds):
        present = [actor for actor in self.clients if actor.is_present or actor.ending]
        for actor in present:
            self.scene.send(actor)
        return self.scene.settle(*present, seconds=seconds) and not any(actor.ending for actor in present)

    # Hosts

    def show(self):
        return self.scene.run("session", "show", self.session, "--handovers", 0)[1]

    def members(self):
        """The hosts that hold the session and have a base, its source first."""
        holders = [each for each in self.show().get("holders", []) if each["role"] != "recovered" and each["base"] is not None]
        holders.sort(key=lambda each: (each["role"] != "source", each["role"] == "follower", each["host"]))
        return [each["host"] for each in holders]

    def await_whole(self, without=()):
        """The crew, once three members have a base. In a moving sky the crew may change at any time after that."""
        began, crew = time.time(), []

        def is_whole():
            crew[:] = self.members()
            return len(crew) == 3 and not set(crew) & set(without) or time.sleep(0.2)

        if not self.scene.wait(is_whole, 40) or time.time() - began > REPAIR_S:
            self.ground.faults.add("late", f"repair: after {time.time() - began:.1f} s, the members with a base are {crew}")
        return (crew + [host for host in self.everyone if host not in crew])[:3]

    def stop(self, *hosts):
        self.log(f"kill {hosts}")
        for host in set(hosts) - self.down:
            self.hosts[host].kill(wait=False, may_refuse=host in self.mismatched)
        for host in hosts:
            self.hosts[host].process.wait()
        self.down |= set(hosts)
        self.frozen -= set(hosts)

    def start(self, *hosts):
        self.log(f"start {hosts}")
        for host in set(hosts) & self.down:
            self.hosts[host].start()
        self.down -= set(hosts)

    def pause(self, *hosts):
        self.log(f"freeze {hosts}")
        self.frozen |= set(hosts)
        for host in hosts:
            self.hosts[host].process.send_signal(signal.SIGSTOP)

    def wake(self, *hosts):
        self.log(f"wake {hosts}")
        self.frozen -= set(hosts)
        for host in hosts:
            self.hosts[host].process.send_signal(signal.SIGCONT)

    def back_up(self, *hosts):
        """Each disk as it is at one instant."""
        for host in hosts:
            self.pause(host)
            shutil.rmtree(self.data / f"{host}.old", ignore_errors=True)
            subprocess.run(["cp", "-r", "--sparse=always", self.disk(host), self.data / f"{host}.old"], capture_output=True)
            self.wake(host)

    def spoil(self, host, disk):
        self.log(f"the disk of {host} is {disk}")
        super().spoil(host, disk)
        self.disk(host).mkdir(exist_ok=True)

    def spoil_half(self, host, directory, disk):
        self.log(f"the {directory} directory of {host} is {disk}")
        disks.replace(self.disk(host), directory, disk == "rolled back" and self.data / f"{host}.old")
        self.mismatched.add(host)

    def replace_refused_disks(self):
        """A host may refuse two directories that do not belong together. Its operator then gives it empty ones."""
        time.sleep(2 * bool(self.mismatched))
        for host in (host for host in self.mismatched if self.hosts[host].has_refused()):
            self.ground.faults.add("reached", "a refusal of mismatched directories")
            self.reboot(host, "emptied")
        self.mismatched.clear()

    def reboot(self, host, disk):
        self.stop(host)
        self.spoil(host, disk)
        self.start(host)

    def part(self, hosts, others, **rule):
        """`others` are hosts by number, or "terminals"."""
        self.log(f"part {hosts} from {others} {rule}")
        parties = [FIRST_TERMINAL, FIRST_TERMINAL + 1] if others == "terminals" else [FIRST_HOST + host for host in others]
        links = [(FIRST_HOST + host, other) for host in hosts for other in parties]
        self.forwarder.impose(links + [link[::-1] for link in links], loss=1, **rule)

    def mend_links(self):
        self.log("mend the links")
        parties = [FIRST_HOST + host for host in self.everyone] + [FIRST_TERMINAL, FIRST_TERMINAL + 1]
        self.forwarder.impose([(one, other) for one in parties for other in parties])

    def move_to(self, host):
        def has_moved():
            self.scene.run("session", "move", self.session, "--to", host, "--wait", "3s")
            return self.show().get("source") == host or time.sleep(1)

        return self.scene.wait(has_moved)

    def ask_to_drain(self, host, wait):
        self.drained.add(host)
        return self.scene.run("host", "drain", host, "--wait", wait)[0] == 0

    def heal(self):
        self.mend_links()
        self.wake(*self.frozen)
        self.start(*self.down)
        self.replace_refused_disks()
        for host in list(self.drained):
            self.scene.wait(lambda: self.scene.run("host", "drain", host, "--undo")[0] == 0 or time.sleep(0.3), 5)
        self.drained.clear()
        self.scene.service.is_down = False
        if self.session:
            self.come_back(*self.clients)

    @contextlib.contextmanager
    def meddling(self):
        """Half of the time, an operator meanwhile gives commands that are said to lose nothing."""
        is_over, session, draw = threading.Event(), self.session, self.scene.draw

        def meddle():
            while not is_over.wait(draw.uniform(0.3, 2)):
                command = draw.choice(["save", "resume", "show", "list"])
                if command == "save":
                    saved = self.scene.save(session)
                    saved and shutil.rmtree(saved[0])
                else:
                    self.scene.run("session", command, *[session] * (command != "list"), *["--wait", "1s"] * (command == "resume"))

        thread = threading.Thread(target=meddle if self.draw.random() < 0.5 else None)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


if __name__ == "__main__":
    audit.Ground, audit.checker, audit.faults_for = Stage, history, lambda options: Disasters
    audit.main()
