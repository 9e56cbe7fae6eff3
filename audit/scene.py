"""What a story of stories.py acts with: sessions of app/target.c, their clients, a service and an operator.

Like client.py, this records everything and judges none of it. Only `expect` states what a command had to do.
"""

import copy
import json
import random
import select
import shutil
import struct
import subprocess
import threading
import time
import zlib
from pathlib import Path

from client import Client
from history import EFFECT, FINAL, INPUT, PLAIN, REPORT, reports_in
from record import Record
from sink import Sink

RATE, TIMEOUT_S, LOOK_EVERY_S, UNCONFIRMED_FOR_S = 100, 30, 1, 10


class Actor(Client):
    """One process that holds a token. Several may hold the same."""

    def __init__(self, name, session, client, token, terminal, record):
        super().__init__(name, token, terminal, record)
        self.session, self.client, self.rate, self.due = session, client, 0, 0
        self.is_present, self.confirms, self.report, self.receipt = True, True, None, None

    def send(self, verb, argument, filler):
        payload = struct.pack("<IIIII", verb, self.offered + 1, argument, self.client, 20 + len(filler)) + filler
        self.offered += 1
        self.inputs[self.offered] = payload
        self.record.add("offered", self.number, self.offered, verb, argument, zlib.crc32(payload))
        return self.offered

    def transmit(self, now):
        if not self.confirms:
            self.confirm_at = now + 1
        super().transmit(now)

    def on_output(self, frame):
        self.latest, body = (int.from_bytes(frame[:8], "big"), frame[8:16].hex()), frame[16:]
        is_padding, self.output_at = len(body) % REPORT.size, time.time()
        self.record.add("output", self.number, *self.latest, zlib.crc32(body), "" if is_padding else body.hex())
        for self.report in () if is_padding else reports_in(body):
            if (self.report.kind, self.report.who) == (INPUT, self.client):
                self.receipt = self.report.number


class Service(Sink):
    """Its answers begin with the effect's body, by which the app knows those that it is to fail on."""

    def answer_to(self, body):
        return body + self.random.randbytes(8)


class Scene:
    def __init__(self, ground, index, name):
        self.ground, self.index, self.name = ground, index, name
        self.out, self.draw = ground.out / name, random.Random(f"{name} {ground.options.seed}")
        self.out.mkdir()
        self.record = Record(self.out / "record.jsonl")
        self.address = (ground.options.sink[0], ground.options.sink[1] + 1 + index)
        self.service = Service(self.address, self.record, ground.options.seed)
        self.service.reachable = ground.sink.reachable
        self.actors, self.lock, self.watched, self.count = [], threading.RLock(), set(), 0
        self.engines, self.cells = "cranelift,winch,pulley", {}
        self.language, self.rate, self.arguments = "c", RATE, []
        for work in (self.pump, self.keep_watch):
            threading.Thread(target=work, daemon=True).start()

    def has_time(self, seconds=0):
        return time.time() + seconds < self.ground.began + self.ground.options.duration

    def pause(self, most):
        time.sleep(self.draw.uniform(0, most))

    def wait(self, is_done, seconds=TIMEOUT_S):
        deadline = min(time.time() + seconds, self.ground.deadline)
        while not (outcome := is_done()) and time.time() < deadline:
            time.sleep(0.02)
        return outcome

    def unique(self, stem):
        with self.lock:
            self.count += 1
            return f"{stem}-{self.count}"

    def expect(self, promise, holds, text):
        self.record.add("expected", promise, bool(holds), text)

    def run(self, *arguments, with_errors=False):
        """The exit status, and what was printed as JSON."""
        deployment, words, began = self.ground.deployment, list(map(str, arguments)), time.time()
        cluster = [] if words[0] == "replay" else ["--cluster", deployment.operators_cluster]
        done = subprocess.run([deployment.statite, *words, "--json", *cluster], capture_output=True, text=True)
        try:
            printed = json.loads(done.stdout.splitlines()[-1] if words[0] == "replay" else done.stdout)
        except (ValueError, IndexError):
            printed = {}
        self.record.add("command", words, began, done.returncode, printed, done.stderr[-600:])
        if words[:2] in (["session", "create"], ["session", "restore"]) and "id" in printed:
            self.cells[printed["id"]] = printed.get("cell")
        return done.returncode, printed | {"errors": done.stderr} if with_errors else printed

    def write_app(self, limits):
        app = self.out / self.unique("app")
        shutil.copytree(self.ground.scripts(), app) if self.language == "js" else app.mkdir()
        module = {"c": "target.wasm", "command": "command.wasm", "js": "script.wasm"}[self.language]
        if self.language != "js":
            shutil.copy(Path(__file__).parent / "app" / module, app)
        grants = "".join(f"{name} = true\n" for name in "output clock timers random".split())
        manifest = f'name = "target"\nmodule = "{module}"\n[capabilities]\n{grants}'
        manifest += 'wall_clock = true\nlog = true\nassets = "src"\n' * (self.language == "js")
        manifest += 'service = "http://%s:%d"\n[limits]\n' % self.address
        # A binary from before a limit existed can then be audited too.
        schema = self.ground.deployment.run("check", "--schema")
        manifest += "".join(f"{key} = {json.dumps(value)}\n" for key, value in limits.items() if key in schema)
        (app / "statite.toml").write_text(manifest)
        return app

    def create(self, **limits):
        """A session's first client, which stays, offers a steady load and witnesses every turn."""
        app = self.write_app({"suspend_after_failures": 16} | limits)
        # Restores go where the system puts them, so many of them cross from one cell to another.
        flags = self.ground.cell_flags((self.index + len(self.cells)) % self.ground.options.cells)
        while time.time() < self.ground.deadline:
            status, printed = self.run("session", "create", self.unique(self.name), "--app", app, *flags, *self.arguments)
            if status == 0:
                return self.adopt(printed["id"], limits)
            time.sleep(0.5)
        raise TimeoutError("no session could be created")

    def adopt(self, session, limits, original=None, saved_at=None):
        self.record.add("session", session, limits, original, saved_at)
        self.service.without_position[session] = self.draw.choice([None, None, 404, 501])
        self.watched.add(session)
        witness = self.join(session, 0, rate=self.rate)
        self.wait(lambda: witness.report or witness.ending)
        return witness

    def join(self, session, client, role="honest", rate=0, terminal=None, like=None, **state):
        """`like` is an actor whose state the new one starts from, and `state` is what it makes up."""
        # Told the cell, the command asks no host, so it works while they are all down.
        flags = self.ground.cell_flags(self.cells[session])
        token = like.token if like else self.ground.deployment.token(session, client, *flags)
        terminal = terminal or self.draw.choice(self.ground.addresses)
        with self.lock:
            actor = Actor(self.unique(f"{role}-{client}"), session, client, token, terminal, self.record)
            for key in ("served", "acknowledged", "offered", "inputs", "confirmed") if like else ():
                setattr(actor, key, copy.copy(getattr(like, key)))
            vars(actor).update(state, rate=rate, due=time.time())
            self.record.add("actor", actor.number, session, client, role, actor.acknowledged, like and like.number)
            self.actors.append(actor)
        return actor

    def other_terminal(self, actor):
        return next(address for address in self.ground.addresses if address != actor.terminal)

    def send(self, actor, verb=PLAIN, argument=0):
        with self.lock:
            size = 20000 if self.draw.random() < 0.005 else self.draw.randint(8, 200)
            # A command that is asleep may have only 64 KiB waiting for it.
            size = size % 32 if self.language == "command" else size
            return actor.send(verb, argument, self.draw.randbytes(size))

    def settle(self, *actors, seconds=TIMEOUT_S):
        """Waits until what they have offered so far is acknowledged, or never will be."""
        marks = [(actor, actor.offered) for actor in actors]
        return self.wait(lambda: all(each.ending or each.acknowledged >= mark for each, mark in marks), seconds)

    def leave(self, actor):
        with self.lock:
            actor.is_present = False
            actor.disconnect("left", 0)

    def pump(self):
        while True:
            with self.lock:
                present = [actor for actor in self.actors if actor.is_present]
                for actor in present:
                    while actor.rate and actor.due < time.time() and not actor.ending:
                        actor.due += self.draw.expovariate(actor.rate)
                        self.send(actor, EFFECT if self.draw.random() < 0.05 else PLAIN)
                    actor.step()
                    if actor.ending:
                        self.leave(actor)
                sockets = [actor.connection.socket.fileno() for actor in present if actor.connection]
            poll = select.poll()
            for socket in sockets:
                poll.register(socket, select.POLLIN)
            poll.poll(10)
            time.sleep(0.002)

    def keep_watch(self):
        """An operator who resumes whatever waits for one, with the flags that the command asks for."""
        unconfirmed_since = {}
        while True:
            time.sleep(LOOK_EVERY_S)
            for session in list(self.watched):
                shown = self.run("session", "show", session, "--handovers", 0)[1]
                state = shown.get("state")
                if shown.get("source") is not None:
                    self.ground.sources[self.index] = self.ground.process(shown["source"], shown.get("cell"))
                if self.ground.options.plan in ("moves", "restless") and self.has_time():
                    self.run("session", "move", session, "--wait", "1s")
                waits_for = shown.get("waits_for") or ""
                if state != "unconfirmed" and not (state == "closing" and "confirm" in waits_for):
                    unconfirmed_since[session] = time.time()
                is_overdue = time.time() - unconfirmed_since.setdefault(session, time.time()) > UNCONFIRMED_FOR_S
                if is_overdue and state == "closing":
                    is_told = "operator" in waits_for or "resume" in waits_for
                    self.expect("reopens", is_told, f"{session} cannot close by itself, and waits for {waits_for}")
                if state == "suspended" and self.draw.random() < 0.2:
                    self.save(session)
                if state == "suspended" and "was tried again" in waits_for:
                    self.run("session", "resume", session, "--wait", "2s", "--drop-event")
                elif state in ("suspended", "disputed") or is_overdue:
                    if flags := self.run("session", "resume", session, "--wait", "2s")[1].get("needs"):
                        self.run("session", "resume", session, "--wait", "2s", *flags.split())

    def save(self, session):
        """A save that has been replayed, and whether it is confirmed. None if it could not be made."""
        directory = self.out / self.unique("save")
        status, printed = self.run("session", "save", session, "--out", directory)
        if status and not printed.get("short_of"):
            return None
        status, replayed = self.run("replay", directory, "--engine", self.engines)
        self.expect("no divergence", status == 0, f"{directory.name} does not replay: {replayed}")
        return directory, printed.get("confirmed")

    def restore(self, name, directory):
        """What the command printed. If it asks for a doubtful effect to be accepted, that is done."""
        printed = self.run("session", "restore", name, "--from", directory, with_errors=True)[1]
        if "doubtful" in printed["errors"]:
            return self.run("session", "restore", name, "--from", directory, "--accept-doubtful-effects")[1]
        return printed

    def close(self, session, *flags):
        self.record.add("closing", session, bool(flags))
        status, printed = self.run("session", "close", session, "--wait", "2s", *flags)
        if printed.get("state") == "unsaved":
            # A save was made only to be replayed, and nobody means to restore it.
            status, printed = self.run("session", "close", session, "--wait", "2s", "--discard-unsaved")
        if status == 0:
            self.record.add("closed", session)
            self.watched.discard(session)
        return status == 0

    def finish(self, witness):
        """Lets everybody finish, has the app sum up its state, and sees that the session is still there."""
        actors = [actor for actor in self.actors if actor.session == witness.session and actor.is_present]
        for actor in actors:
            actor.rate, actor.confirms = 0, True
        self.settle(*actors, seconds=2 * TIMEOUT_S)
        self.send(witness, FINAL)

        def is_quiet():
            last = witness.report
            return last and last.state_crc and time.time() - witness.output_at > 1 and self.owes(witness) == 0

        self.wait(lambda: witness.ending or is_quiet(), 2 * TIMEOUT_S)
        # Silence may be a stall. Outputs come in order, so one more receipt proves that none is still to come.
        number = self.send(witness, FINAL)
        self.wait(lambda: witness.ending or witness.receipt == number, 2 * TIMEOUT_S)
        self.wait(lambda: self.save(witness.session) or time.sleep(1), 5)
        state = self.run("session", "show", witness.session, "--handovers", 0)[1].get("state")
        self.record.add("left as", witness.session, state)
        self.watched.discard(witness.session)
        for actor in actors:
            self.leave(actor)

    def owes(self, witness):
        time.sleep(0.3)
        shown = self.run("session", "show", witness.session, "--handovers", 0)[1]
        return shown.get("unanswered_effects", 0) if shown.get("state") == "serving" else None
