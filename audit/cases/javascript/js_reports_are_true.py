"""A JavaScript input is handled, or reported as failed or as pending, and each report is true, also after a failure elsewhere in the app."""

import time

from harness import Cluster, Service, apps, case, demand, wait, wait_for

# Each input is its handler's code. `store` is the work, and answers with all that has been stored.
MAIN = """let notes = [], open, wake, exporting = () => notes.join();
const queue = [], gate = new Promise((it) => (open = it));
const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
const store = (note) => (notes.push(note), statite.broadcast(`stored ${notes}`));
const storeAfter = async (promise, note) => (await promise, store(note));
const submit = (note) => new Promise((done) => (queue.push([note, done]), wake?.()));
const flush = (most) => queue.splice(0, most).forEach(([note, done]) => done(store(note)));
export const input = (client, payload) => eval(statite.text(payload));
export const exportData = () => exporting();
export const importData = (data) => statite.broadcast(`imported ${statite.text(data)}`);
"""


class SlowService(Service):
    def apply(self, headers, body):
        time.sleep(0.2)
        return super().apply(headers, body)


class Session:
    def __init__(self, timers=True):
        self.cluster = Cluster(engines=["winch"])
        self.app = apps.javascript(timers, SlowService(self.cluster).url)
        (self.app / "src/main.js").write_text(MAIN)
        self.id, self.client = self.cluster.serve("job", self.app)

    def send(self, *codes):
        """Returns the number of the last."""
        self.client.must_be_served(*map(str.encode, codes))
        return self.client.offered

    def resume(self, reason="Error"):
        demand(wait(lambda: self.cluster.state(self.id) == "suspended", 30, every=0.2), f"no suspension: {self}")
        shown = self.cluster.show(self.id)["waits_for"]
        demand(reason in shown, f"the operator is told only that it waits for {shown}")
        self.cluster.operate("session", "resume", self.id)

    def fail_late(self):
        self.send("sleep(1).then(() => null.x)")
        self.resume()

    def upgrade_command(self):
        (self.app / "src/main.js").write_text(MAIN + "// The next version.\n")
        return ["session", "upgrade", self.id, "--app", self.app]

    def upgrade(self, *flags):
        """Returns the data that the new version got."""
        self.cluster.operate(*self.upgrade_command(), *flags)
        self.send("statite.broadcast('end')")
        wait_for(lambda: self.client.last_output == b"end", "the new version's answer")
        return self.client.outputs()[-2].removeprefix(b"imported ")

    def demand_handled(self, number, note):
        is_stored = lambda: any(note in each for each in self.client.outputs())
        wait(lambda: is_stored() or number in self.client.failed, 40)
        if number in self.client.failed:
            wait(is_stored, 15)
        demand(is_stored() and number not in self.client.failed, f"input {number}: {self}")

    def demand_pending(self, number):
        is_told = wait(lambda: number in self.client.pending | self.client.failed, 25)
        demand(is_told and number not in self.client.failed, f"input {number} was not reported as pending: {self}")

    def demand_settled(self, number, note):
        self.demand_handled(number, note)
        demand(wait(lambda: number not in self.client.pending, 10), f"input {number} is still said to be pending")
        demand(number not in self.client.failed, f"input {number}: {self}")

    def __str__(self):
        return f"the outputs were {self.client.outputs()}, and {sorted(self.client.failed)} were reported as failed"


def queue_beside(timer):
    session = Session()
    last = session.send("setInterval(() => globalThis.isReady && flush(1), 100); 0", "submit('A')", "submit('B')")
    session.send(f"setTimeout(() => {timer}); 0")
    session.resume()
    session.send("globalThis.isReady = true")
    session.demand_handled(last, b"B")


@case("O71", seconds=60, online=True)
def a_timer_throws_beside_a_live_queue():
    queue_beside("submit(null.x)")


@case("O71", seconds=60, online=True)
def control_the_timer_cannot_reach_the_queue():
    queue_beside("null.x")


@case("O72", seconds=60, online=True)
def the_export_wakes_a_handler():
    session = Session()
    number = session.send("exporting = async () => (await open(), notes.join())", "storeAfter(gate, 'A')")
    data = session.upgrade()
    demand((data == b"A") != (number in session.client.failed), f"the new version got {data}: {session}")


@case("O72", seconds=70, online=True)
def the_export_wakes_a_handler_whose_input_is_pending():
    session = Session()
    session.fail_late()
    number = session.send("exporting = async () => (await open(), notes.join())", "storeAfter(gate, 'A')")
    session.demand_pending(number)
    demand(session.upgrade() == b"A", str(session))
    session.demand_settled(number, b"A")


@case("O73", seconds=80, online=True)
def its_effect_is_behind_others():
    session = Session()
    session.fail_late()
    session.send("for (let i = 0; i < 80; i++) void statite.effect('/log')")
    session.demand_handled(session.send("storeAfter(statite.effect('/order'), 'A')"), b"A")


@case("O73", seconds=80, online=True)
def it_sets_a_timer_after_waking_another():
    session = Session()
    session.fail_late()
    session.send("gate")
    session.demand_handled(session.send("open(), (async () => storeAfter(sleep(await 15e3), 'A'))()"), b"A")


@case("O74", seconds=80, online=True)
def without_timers_an_effect_is_always_unanswered():
    session = Session(timers=False)
    session.send("void (async () => { for (;;) await statite.effect('/poll') })()")
    session.send("void statite.effect('/work').then(() => flush(null.x))")
    session.resume()
    number = session.send("submit('A')")
    session.demand_pending(number)


@case("O75", seconds=60, online=True)
def a_late_failure_while_no_input_waits():
    session = Session()
    session.send("globalThis.open = open")
    session.fail_late()
    session.demand_handled(session.send("open(), storeAfter(gate, 'A')"), b"A")


@case("O76", seconds=80, online=True)
def its_work_is_passed_to_a_handler_whose_input_is_pending():
    session = Session()
    session.fail_late()
    poll = session.send("gate")
    session.demand_pending(poll)
    session.demand_handled(session.send("open(storeAfter(sleep(10), 'A'))"), b"A")


@case("O77", seconds=60, online=True)
def without_timers_its_work_throws_after_waking_another():
    session = Session(timers=False)
    session.send("gate")
    number = session.send("open(), (async () => store(await 0, null.x))(), storeAfter(statite.effect('/order'), 'A')")
    session.resume("TypeError")
    session.demand_handled(number, b"A")
    session.demand_handled(session.send("storeAfter(statite.effect('/order'), 'B')"), b"B")
    demand(session.client.outputs() == [b"stored A", b"stored A,B"] and not session.client.failed, str(session))
