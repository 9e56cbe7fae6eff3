"""Operators save, close, restore and resume one state, by a seed. Their commands race, and are paused, killed and repeated,
while hosts fall silent and a station is restarted, emptied, put back or replaced. Every copy's client sends notes throughout.

COMMANDS_SEED names another seed.
"""

import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, apps, case, demand, machine, one_line, say, wait

ROUNDS, NOTES_A_SECOND = 6, 20
WARNINGS = ("after the save cannot be known", "This session lacks them", "It lacks any inputs that were acknowledged after")
FAILS_ON_T = "(if (i32.eq (i32.load8_u (i32.const 1024)) (i32.const 84)) (then unreachable))"


def notes_that_can_fail():
    text = (machine.FILES / "notes.wat").read_text().replace("PAGES", "32")
    return apps.from_text(text.replace("(local.set $length (i32.const 4))", FAILS_ON_T + "(local.set $length (i32.const 4))"))


class Copy:
    """A session with this state. Each of its notes is its id."""

    def __init__(self, cluster, session):
        self.id, self.closed_after, self.may_be_closed = session, None, False
        self.client = cluster.client(session, token=cluster.token(session, 0, "--site", "farm", "--cell", 0))
        self.client.stream(NOTES_A_SECOND, apps.note(session))

    def last_note(self):
        """The place of the last note that its client was answered for."""
        counts = [apps.note_count(it) for it in self.client.outputs() if len(it) == 4]
        return max(counts, default=0)


class Run:
    def __init__(self, seed):
        self.draw, self.cluster = random.Random(seed), Cluster(5)
        self.stations, self.live = self.cluster.stations, ["farm/1", "farm/2"]
        self.app, self.saves, self.commands, self.told = notes_that_can_fail(), [], 0, ""
        first = self.cluster.create("job", self.app)
        self.copies = {first: Copy(self.cluster, first)}
        self.owner, self.unfinished = self.copies[first], []
        self.owner.client.must_be_served()

    def new_save(self):
        self.saves.append(self.cluster.directory / f"save-{len(self.saves)}")
        return self.saves[-1]

    def whole_saves(self):
        return [it for it in self.saves if (it / "session.summary").exists()]

    def choose_commands(self, is_serving):
        draw, owner = self.draw, self.owner.id
        anybody = lambda: draw.choice([owner, *self.copies])
        restore = lambda: ["restore", draw.choice(["job", "other"]), "--from", draw.choice(self.whole_saves()[-2:])]
        stopping = [lambda: ["close", owner, "--save", self.new_save()], lambda: ["save", owner, "--out", self.new_save()]]
        starting = [lambda: ["resume", anybody()], *[restore] * 2 * bool(self.whole_saves())]
        rare = [lambda: ["close", anybody(), *["--force"] * draw.randrange(2)]] * bool(self.whole_saves())
        first = draw.choice(stopping if is_serving or not self.whole_saves() else starting)
        repeated, self.unfinished = self.unfinished[:1], []
        return [*repeated, first(), *(draw.choice(stopping + 2 * starting + rare)() for _ in range(draw.randrange(3)))]

    def operate(self, words, fate="runs", after=0.0, pause=0.0):
        self.commands += 1
        log = machine.new_directory("command") / "log"
        command = machine.spawn([machine.statite(), "session", *words, "--cluster", self.cluster.file], log)
        time.sleep(after)
        if fate != "runs":
            command.send_signal(signal.SIGKILL if fate == "is killed" else signal.SIGSTOP)
            time.sleep(pause)
            command.send_signal(signal.SIGCONT)
        status, text = command.wait(), one_line(log.read_text(), 4000)
        say(*words, fate, f"after {after:.3f} s:", status, text)
        demand(status in (0, 1, 2, -signal.SIGKILL), f"{words} crashed: {text}")
        self.told += text
        if status in (1, -signal.SIGKILL):
            self.unfinished.append(words)
        if words[0] == "close" and status != 2:
            copy = self.copies[words[1]]
            copy.may_be_closed = True
            if status == 0 and copy.closed_after is None:
                copy.closed_after = copy.client.offered
        return status

    def harm_a_station(self, name, how):
        stations = self.stations
        say(name, how)
        if how == "is replaced":
            new = f"farm/{len(stations.names) + 1}"
            self.cluster.attempt("cluster", "add-stations", "--stations", 3, "--wait", "0s")
            if stations.file(new, "credential").exists():
                stations.install(new)
                stations.start(new)
                self.live.append(new)
            return
        stations.kill(name)
        if how != "restarts":
            shutil.rmtree(stations.data(name))
        if how == "is put back":
            shutil.copytree(stations.file(name, "backup"), stations.data(name))
        stations.start(name)

    def finish_replacing(self, old):
        attempt = self.cluster.attempt
        demand(wait(lambda: not attempt("cluster", "add-stations", "--stations", 3).status, 30), "no station can be added")
        demand(wait(lambda: not attempt("cluster", "revoke", "station", old).status, 30, 0.5), f"{old} cannot be revoked")
        self.stations.kill(old)
        self.live.remove(old)

    def back_up_new_stations(self):
        for name in self.live:
            if not self.stations.file(name, "backup").exists():
                self.stations.signal(signal.SIGSTOP, name)
                shutil.copytree(self.stations.data(name), self.stations.file(name, "backup"))
                self.stations.signal(signal.SIGCONT, name)

    def play_a_round(self, is_serving):
        draw, cluster = self.draw, self.cluster
        moment = lambda: 10 ** draw.uniform(-2, 0)
        self.back_up_new_stations()
        if is_serving and draw.random() < 0.5:
            self.owner.client.send(b"T", b"T", b"T")
        silent, are_killed = draw.sample(cluster.hosts, draw.choice([0, 0, 1, 2, 3])), draw.random() < 0.5
        station, harm = draw.choice(self.live), draw.choice([None, "restarts", "is emptied", "is put back", "is replaced"])
        with ThreadPoolExecutor() as pool:
            fates = ["runs", "runs", "is killed", "is paused"]
            commands = [
                pool.submit(self.operate, words, draw.choice(fates), moment(), draw.uniform(0, 3))
                for words in self.choose_commands(is_serving)
            ]
            time.sleep(moment())
            say(silent, "are killed" if are_killed else "are frozen")
            (cluster.kill if are_killed else cluster.freeze)(*silent)
            if harm:
                self.harm_a_station(station, harm)
            time.sleep(draw.uniform(0, 6) * bool(silent))
            (cluster.start if are_killed else cluster.thaw)(*silent)
        for command in commands:
            command.result()
        if len(self.live) > 2:
            self.finish_replacing(station)
        self.settle()

    def settle(self):
        """Waits for every recovery, and gives the word on disks where a station's loss calls for it."""

        def is_settled():
            states = {it["id"]: it["state"] for it in self.cluster.sessions()}
            self.copies |= {it: Copy(self.cluster, it) for it in states if it not in self.copies}
            if "unconfirmed" in states.values():
                self.cluster.attempt("cluster", "add-stations", "--disks-are-current", "--wait", "3s")
            return not {"unconfirmed", "recovering", "silent", "loading", "sourceless"} & {*states.values()}

        is_listed = lambda: not self.cluster.attempt("session", "list").status
        demand(wait(lambda: is_listed() and is_settled(), 60, 0.3), f"with all up: {self.cluster.attempt('status').text}")

    def check(self):
        """Returns whether a copy serves."""
        sent = {it: it.client.offered for it in self.copies.values()}
        serving = lambda: [it for it in sent if it.client.acknowledged > sent[it]]
        wait(serving, 10 if any(it["state"] == "serving" for it in self.cluster.sessions()) else 0)
        time.sleep(0.5)
        demand(len(serving()) <= 1, f"two copies acknowledge inputs: {[it.id for it in serving()]}")
        for it in sent:
            demand(it.closed_after is None or it.client.acknowledged <= it.closed_after, f"{it.id} serves after its close")
            has_run = it.client.acknowledged
            demand(it.may_be_closed or not (has_run and it.client.ending), f"nobody closed {it.id}, but: {it.client}")
        if serving() and serving() != [self.owner]:
            self.check_new_owner(*serving())
        return bool(serving())

    def check_new_owner(self, new):
        old, place = self.owner, self.owner.last_note()
        reader = self.cluster.client(new.id, self.commands)
        is_kept = apps.note_text(reader.must_be_answered(apps.read_note(place))) == old.id
        reader.leave()
        warnings = (f"Session {old.id} has had this state since", *WARNINGS)
        say(f"{new.id} follows {old.id}, and", "has" if is_kept else "lacks", f"its note {place}")
        demand(is_kept or any(it in self.told for it in warnings), f"{new.id} lacks note {place} of {old.id}, and nobody said so")
        self.owner, self.told = new, ""

    def recover_the_state(self):
        """With everything up, plain commands must get the state running."""
        for it in self.cluster.sessions():
            if it["state"] in ("unsaved", "closing", "suspended") and it["id"] == self.owner.id:
                self.operate(["close", it["id"], "--save", self.new_save()])
        self.operate(["restore", "last", "--from", self.whole_saves()[-1]])
        self.settle()
        demand(self.check(), f"the state cannot be started again: {self.cluster.attempt('session', 'list').text}")


@case("P15", seconds=70, cores=2)
def by_a_seed():
    run, is_serving = Run(int(os.environ.get("COMMANDS_SEED", "1"))), True
    for _ in range(ROUNDS):
        run.play_a_round(is_serving)
        is_serving = run.check()
    if not is_serving:
        run.recover_the_state()
