"""More ways in which a JavaScript input can be reported as failed and done all the same, or be neither."""

from harness import case, demand, wait, wait_for
from js_reports_are_true import Session

MOST_UNFINISHED = 16_384
LOOP = """async () => { for (;;) {
    while (!queue.length) await new Promise((it) => (wake = it));
    JSON.parse(queue[0][0]), flush(1);
} }"""
LOCK = """let last; globalThis.locked = async (work) => {
    let release;
    const earlier = last;
    last = new Promise((it) => (release = it));
    await earlier;
    try { await work() } finally { release() }
}; 0"""


def damaged():
    session = Session()
    session.fail_late()
    return session


def is_stored(session, note):
    return any(note in each for each in session.client.outputs())


def demand_not_undone(session, number):
    """O93. A client can tell these reports from that of a turn which left no trace."""
    demand(number not in session.client.undone, f"input {number} was said to be undone: {session}")


def demand_not_both(session, number, note):
    """Waits for what earlier inputs have set off."""
    session.send("statite.broadcast('end')")
    wait_for(lambda: session.client.last_output == b"end", "the last answer")
    demand_not_undone(session, number)
    is_both = is_stored(session, note) and number in session.client.failed
    demand(not is_both, f"input {number} was reported as failed and done: {session}")


def wakes(count, first="gate"):
    session = Session()
    session.send(first)
    for sent in range(1, count, 1024):
        session.send(*["gate"] * min(1024, count - sent))
    session.demand_handled(session.send("open(), store('A')"), b"A")


@case("O84", seconds=90, online=True)
def an_input_wakes_the_most_that_can_wait():
    wakes(MOST_UNFINISHED)


@case("O84", seconds=90, online=True)
def the_first_of_them_runs_out_of_memory():
    wakes(MOST_UNFINISHED, first="gate.then(() => new Uint8Array(1 << 30))")


@case("O84", seconds=90, online=True)
def control_one_fewer_waits():
    wakes(MOST_UNFINISHED - 1)


def shares_slow_work(session):
    work = "(async () => { for (let i = 0; i < 15; i++) await sleep(1e3); store('A and B') })()"
    session.demand_handled(session.send(f"globalThis.batch = {work}", "batch"), b"B")


@case("O85", seconds=80, online=True)
def two_inputs_await_the_same_work():
    shares_slow_work(damaged())


@case("O85", seconds=60, online=True)
def control_nothing_has_failed():
    shares_slow_work(Session())


@case("O86", seconds=80, online=True)
def its_work_is_passed_to_a_handler_whose_input_fails_later():
    session = damaged()
    session.send("gate")
    session.demand_handled(session.send("open(storeAfter(sleep(15e3), 'A'))"), b"A")


@case("O87", seconds=70, online=True)
def a_later_input_empties_the_queue():
    session = damaged()
    number = session.send("submit('A')")
    session.demand_pending(number)
    demand(session.cluster.show(session.id)["pending_inputs"] == 1, "the operator is not told of it")
    session.send("flush(1)")
    session.demand_settled(number, b"A")
    demand(session.cluster.show(session.id)["pending_inputs"] == 0, "the operator is still told of it")


@case("O87", seconds=60, online=True)
def a_timer_throws_and_a_later_input_empties_the_queue():
    session = Session()
    number = session.send("submit('A')")
    session.send("setTimeout(() => submit(null.x)); 0")
    session.resume()
    session.send("flush(1)")
    demand_not_both(session, number, b"A")
    session.demand_handled(number, b"A")


@case("O88", seconds=60, online=True)
def the_work_of_a_handler_that_it_woke_throws():
    session = Session(timers=False)
    session.send("gate.then(() => void (async () => null.x)())")
    number = session.send("open(), store('A')")
    session.resume("TypeError")
    demand_not_both(session, number, b"A")
    demand(is_stored(session, b"A") and not session.client.failed, str(session))


def demand_that_an_upgrade_is_refused(session, number):
    result = session.cluster.attempt(*session.upgrade_command())
    demand_not_both(session, number, b"A")
    demand(not session.client.failed, f"an input was reported as failed: {session}")
    demand(result.status == 1 and "--fail-unfinished" in result.text, f"it was not refused: {result.text}")


@case("O89", seconds=60, online=True)
def an_upgrade_comes_before_its_handler_returns():
    session = Session()
    number = session.send("store('A'), sleep(600e3)")
    demand_that_an_upgrade_is_refused(session, number)
    demand(session.upgrade("--fail-unfinished") == b"A" and number in session.client.failed, str(session))
    demand_not_undone(session, number)


@case("O89", seconds=60, online=True)
def the_export_wakes_a_handler_that_awaits_its_work():
    session = Session()
    session.send("exporting = async () => (await open(), notes.join())")
    number = session.send("(async () => await (async () => await storeAfter(gate, 'A'))())()")
    demand_that_an_upgrade_is_refused(session, number)
    demand(not is_stored(session, b"A"), f"the export left a trace: {session}")
    session.send("open()")
    session.demand_handled(number, b"A")
    demand(session.upgrade() == b"A" and not session.client.failed, str(session))


@case("O90", seconds=70, online=True)
def a_loop_ends_in_its_own_catch():
    session = Session()
    session.send(f"void ({LOOP})().catch(console.error)", "submit('{')")
    session.demand_pending(session.send("submit('7')"))


@case("O90", seconds=70, online=True)
def its_handler_leaves_the_work_to_a_loop_that_has_died():
    """An input whose handler has returned is handled. The operator has been told why the loop died."""
    session = Session()
    session.send("sleep(600e3)", f"void ({LOOP})()", "setTimeout(submit, 0, '{'); 0")
    session.resume("SyntaxError")
    awaits_its_work = session.send("void submit('7')", "submit('8')")
    session.demand_pending(awaits_its_work)
    demand(session.client.pending == {1, awaits_its_work} and not session.client.failed, str(session))


@case("O90", seconds=70, online=True)
def it_sets_a_long_timer_and_waits_for_a_loop_that_has_died():
    session = Session()
    session.send("sleep(600e3)", f"void ({LOOP})()", "setTimeout(submit, 0, '{'); 0")
    session.resume()
    session.demand_pending(session.send("setTimeout(() => {}, 86400e3), submit('7')"))


@case("O90", seconds=80, online=True)
def its_handler_leaves_the_work_to_one_whose_input_is_pending():
    session = damaged()
    first = session.send("gate.then(() => flush(1))")
    number = session.send("void submit('A')")
    session.demand_pending(first)
    session.send("open()")
    session.demand_handled(number, b"A")
    session.demand_settled(first, b"A")


@case("O91", seconds=90, online=True)
def a_handler_whose_input_has_failed_is_granted_a_lock():
    session = damaged()
    session.send(LOCK, "locked(() => sleep(15e3))", "locked(() => {})", "sleep(16e3).then(() => store('A'))")
    wait_for(lambda: is_stored(session, b"A"), "the end of the first holder's work")
    number = session.send("locked(() => store('B'))")
    wait(lambda: is_stored(session, b"B") or number in session.client.failed, 25)
    demand(is_stored(session, b"B"), f"the lock was never released: {session}")
    demand(session.client.failed == {1}, str(session))


@case("O91", seconds=70, online=True)
def control_the_same_waits_with_no_failure():
    session = Session()
    queued = session.send("gate.then(() => flush(1))", "submit('A')")
    locked = session.send(LOCK, "locked(() => sleep(15e3))", "locked(() => store('B'))")
    session.demand_handled(locked, b"B")
    session.demand_handled(session.send("open(), store('C')"), b"C")
    session.demand_handled(queued, b"A")
    session.send(f"void ({LOOP})().catch(console.error)")
    session.demand_handled(session.send("void submit('7')"), b"7")
    demand(session.upgrade() == b"B,C,A,7" and not session.client.failed, str(session))
