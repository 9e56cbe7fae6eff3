//! Apps that hand their inputs to long-lived work. Whatever makes that fail, each input is answered, or fails with
//! its handler or its turn, or is known to the host as unfinished, which then reports it as pending.

use std::collections::{BTreeSet, VecDeque};

use super::*;

/// The session's arguments define `submit`, which has `work` done for a job and promises the result.
const MAIN: &str = "let submit, wake, open, pause, isBusy, tail = Promise.resolve();
    const queue = [], gate = new Promise((it) => (open = it));
    const sleep = (ms) => new Promise((done) => setTimeout(done, ms));
    const down = () => down() + 1;
    const enqueue = (code) => new Promise((done) => (queue.push({ code, done }), wake?.()));
    const next = async () => { while (!queue.length) await new Promise((it) => (wake = it)); return queue.shift() };
    const work = async (job) => (await pause(), job.done(eval(job.code)));
    async function loop() { for (;;) await work(await next()) }
    async function again() { await work(await next()); return again() }
    async function drain() { isBusy = true; while (queue.length) await work(queue.shift()); isBusy = false }
    async function* jobs() { for (;;) yield next() }
    export const start = (args) => ((submit = enqueue), eval(statite.text(args)));
    export async function input(client, payload) {
        const [number, code] = statite.text(payload).split(':');
        if (code.startsWith('open')) open();
        try {
            await (code == 'slow' ? sleep(600e3) : code == 'gate' ? gate : submit(code));
        } catch (error) {
            throw (statite.broadcast(number), error);
        }
        statite.send(client, number);
    }";

/// Loops that an input wakes, and that no handler awaits.
const WOKEN: [&str; 10] = [
    "loop()",
    "void again()",
    "const turn = () => next().then(work).then(turn); void turn()",
    "void (async () => { for await (const job of jobs()) await work(job) })()",
    "void (async function* () { for (;;) await work(await next()) })().next()",
    "void Promise.race([loop(), new Promise(() => {})])",
    "void Promise.allSettled([loop()]).then(([it]) => Promise.reject(it.reason))",
    "void Promise.any([loop()])",
    "void Promise.resolve({ then: (done, fail) => loop().then(done, fail) })",
    "void import('main.js').then(loop)",
];

const OTHERS: [&str; 6] = [
    "void (async () => { for (;;) await (queue.length ? work(queue.shift()) : sleep(900)) })()",
    "const poll = async () => (await drain(), setTimeout(poll, 900)); poll()",
    "setInterval(() => isBusy || drain(), 900)",
    "submit = (code) => { const result = enqueue(code); isBusy || drain(); return result }",
    "submit = (code) => Promise.all([enqueue(code), isBusy || drain()])",
    "submit = (code) => new Promise((done) => (tail = tail.then(() => work({ code, done }))))",
];

const PAUSES: [&str; 3] = ["0", "sleep(5)", "statite.effect('/a')"];
const VICES: [&str; 3] = ["null.x", "new Uint8Array(1 << 30)", "down()"];

static PROGRAM: LazyLock<Arc<Program>> =
    LazyLock::new(|| Program::load(&with_main(&BUILT, 16, MAIN), Engine::Winch).unwrap());

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Waiting,
    Answered,
    Failed,
}

/// Runs an app as a session does that is resumed whenever it is suspended, and notes what its client hears.
struct Session {
    app: Wasm,
    inputs: Vec<Fate>,
    /// The input that has each ticket. One that is undone uses none.
    tickets: Vec<usize>,
    /// The inputs that the host knows to be unfinished, and those whose handlers have said that they threw.
    unfinished: BTreeSet<usize>,
    threw: BTreeSet<usize>,
    effects: u64,
    unanswered: VecDeque<Seq>,
    /// Of every answer.
    body: Vec<u8>,
    suspensions: usize,
}

impl Session {
    fn start(shape: &str, pause: &str) -> Self {
        Self::of(Moving::start_on(&PROGRAM, format!("pause = () => {pause}; {shape}")))
    }

    fn of(Moving { unmoved: app, .. }: Moving) -> Self {
        let (inputs, tickets, unfinished, threw, unanswered, body) = Default::default();
        Self { app, inputs, tickets, unfinished, threw, effects: 0, unanswered, body, suspensions: 0 }
    }

    fn turn(&mut self, event: Event) -> bool {
        let (mut emitted, is_retry) = (Vec::new(), self.app.is_retry(&event));
        assert!(self.app.checkpoint());
        if self.app.record(&event, &mut Vec::new(), &mut emitted).is_err() {
            self.suspensions += usize::from(self.app.asked_for_suspension());
            assert!(self.app.roll_back());
            self.app.discard(&event);
            self.suspensions += usize::from(!is_retry && !matches!(event, Event::Input { .. }));
            return false;
        }
        for emission in emitted {
            match emission {
                Emission::Call(_) | Emission::GiveUp(_) => panic!("the app makes no calls"),
                Emission::Output { to, payload } => {
                    let input = str::from_utf8(&payload).unwrap().parse().unwrap();
                    match to {
                        Some(_) => self.settle(input, Fate::Answered),
                        None => assert!(self.threw.insert(input)),
                    }
                }
                Emission::Handling(Handling::Continues { ticket, .. }) => {
                    assert!(self.unfinished.insert(self.tickets[ticket as usize - 1]))
                }
                Emission::Handling(Handling::Ended { ticket, failure, .. }) => {
                    let input = self.tickets[ticket as usize - 1];
                    assert!(self.unfinished.remove(&input));
                    assert_eq!(failure.is_some(), self.threw.contains(&input), "input {input}: {failure:?}");
                    if failure.is_some() {
                        self.settle(input, Fate::Failed)
                    }
                }
                Emission::Transient(_) | Emission::Job(_) => panic!("the app emits no such thing"),
                Emission::Effect(_) => {
                    self.effects += 1;
                    self.unanswered.push_back(Seq(self.effects));
                }
            }
        }
        true
    }

    fn settle(&mut self, input: usize, fate: Fate) {
        let earlier = std::mem::replace(&mut self.inputs[input], fate);
        assert_eq!(earlier, Fate::Waiting, "input {input} was also {fate:?}");
    }

    fn finish_retry(&mut self) {
        while self.app.holds_inputs() {
            self.fire();
        }
    }

    fn send(&mut self, code: &str) -> usize {
        self.finish_retry();
        let number = self.inputs.len();
        self.inputs.push(Fate::Waiting);
        self.tickets.push(number);
        if !self.turn(Event::Input { client: ClientId(2), payload: format!("{number}:{code}").into() }) {
            self.tickets.pop();
            self.settle(number, Fate::Failed);
        }
        self.finish_retry();
        number
    }

    /// A timer that is over a second away is never reached, since the membrane's own comes first.
    fn fire(&mut self) {
        self.turn(Event::Timer { id: self.app.next_timer().unwrap().0 });
    }

    fn run_until_settled(&mut self, input: usize) -> Fate {
        for _ in 0..200 {
            if self.app.holds_inputs() {
                self.fire();
            } else if self.inputs[input] != Fate::Waiting {
                break;
            } else if let Some(effect) = self.unanswered.pop_front() {
                self.turn(Event::Answer { effect, status: 200, body: self.body.clone().into() });
            } else {
                self.fire();
            }
        }
        assert_eq!(self.unfinished.contains(&input), self.inputs[input] == Fate::Waiting, "input {input}");
        self.inputs[input]
    }

    fn ask(&mut self, code: &str) -> Fate {
        let input = self.send(code);
        self.run_until_settled(input)
    }

    /// Has an input fail in a later turn, which touches nothing that the others need.
    fn fail_late(&mut self) {
        assert_eq!(self.ask("sleep(1).then(() => null.x)"), Fate::Failed);
    }
}

fn fail_a_loop(shape: &str, pause: &str, vice: &str, company: Option<&str>) {
    let case = format!("{shape} with {pause}, {vice} and {company:?}");
    let mut session = Session::start(shape, pause);
    assert_eq!(session.ask("1"), Fate::Answered, "{case}");
    let other = company.map(|code| session.send(code));
    let [bad, behind] = [&format!("open, {vice}"), "open"].map(|code| session.send(code));
    let fates = [session.run_until_settled(bad), session.run_until_settled(behind), session.ask("2")];
    assert_ne!(fates[0], Fate::Answered, "the input at fault: {case}");
    let is_told = session.suspensions > 0 || fates[0] == Fate::Failed;
    assert!(is_told, "neither the client nor the operator heard of the failure: {case}");
    let is_undone = !session.tickets.contains(&bad);
    assert!(!is_undone || fates[1..] == [Fate::Answered; 2], "an undone input has harmed others: {case}");
    let expected = company.map(|code| if code == "slow" { Fate::Waiting } else { Fate::Answered });
    assert_eq!(other.map(|input| session.inputs[input]), expected, "the other input: {case}");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_every_input_is_answered_failed_or_unfinished_however_a_loop_fails() {
    for shape in WOKEN.into_iter().chain(OTHERS) {
        for (pause, vice) in PAUSES.into_iter().flat_map(|pause| VICES.map(|vice| (pause, vice))) {
            for company in [None, Some("slow"), Some("gate")] {
                fail_a_loop(shape, pause, vice, company);
            }
        }
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_loop_of_any_shape_or_age_is_undone_with_the_input_that_fails_it() {
    for shape in WOKEN {
        let mut session = Session::start(shape, "0");
        (0..300).for_each(|_| assert_eq!(session.ask("1"), Fate::Answered));
        session.send("slow");
        for vice in VICES {
            assert_eq!([session.ask(vice), session.ask("2")], [Fate::Failed, Fate::Answered], "{shape}");
        }
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_loop_that_ends_behind_a_woken_handler_suspends_the_session() {
    let mut session = Session::start("loop()", "0");
    session.send("gate");
    assert_eq!([session.ask("open, null.x"), session.ask("2")], [Fate::Waiting; 2]);
    assert_eq!(session.suspensions, 1);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_after_a_failure_inputs_that_make_progress_may_take_long() {
    let mut session = Session::start("submit = (code) => eval(code)", "0");
    session.fail_late();
    for code in [
        "(async () => { for (let i = 0; i < 30; i++) await sleep(900) })()",
        "sleep(0).then(() => sleep(900))",
    ] {
        assert_eq!(session.ask(code), Fate::Answered, "{code}");
    }
    let waiting =
        ["statite.effect('/a')", "sleep(1).then(() => sleep(600e3))"].map(|code| session.send(code));
    (0..30).for_each(|_| session.fire());
    assert_eq!(session.run_until_settled(waiting[0]), Fate::Answered);
    assert_eq!(session.run_until_settled(waiting[1]), Fate::Waiting);

    let mut session = Session::start("loop()", "sleep(900)");
    session.fail_late();
    let backlog = [(); 30].map(|()| session.send("1"));
    assert_eq!(backlog.map(|input| session.run_until_settled(input)), [Fate::Answered; 30]);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_handler_goes_on_however_long_it_has_waited_after_a_failure() {
    let mut session = Session::start("tail = gate.then(() => 1); submit = (code) => eval(code)", "0");
    let patient = session.send("gate");
    session.fail_late();
    let codes = [
        "tail",
        "gate.then(() => 1)",
        "(async () => { await gate })()",
        "(async function* () { await gate })().next()",
    ];
    let waiting: Vec<_> = codes.map(|code| session.send(code)).into_iter().chain([patient]).collect();
    assert_eq!(
        session.ask("(async () => { for (let i = 0; i < 30; i++) await sleep(900) })()"),
        Fate::Answered
    );
    waiting.iter().for_each(|&input| assert_eq!(session.run_until_settled(input), Fate::Waiting));
    assert_eq!([session.ask("open"), session.ask("tail")], [Fate::Answered; 2]);
    waiting.iter().for_each(|&input| assert_eq!(session.run_until_settled(input), Fate::Answered));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_inputs_that_wait_are_answered_or_reported_when_memory_is_full() {
    for (size, wait) in
        [(0, "sleep(900)"), (1000, "sleep(900)"), (0, "gate"), (60_000, "statite.effect('/a')")]
    {
        let mut session = Session::start("submit = (code) => eval(code)", "0");
        let leak = format!("tail = [tail, new Uint8Array({size})]");
        let waiting = [(); 100].map(|()| session.send(&format!("{wait}.then(() => {{ {leak} }})")));
        // It goes on leaking after there is no longer room for an input.
        session.send(&format!("setInterval(() => {{ {leak} }}, 1)"));
        for bits in (0..24).rev() {
            while session.ask(&format!("tail = [tail, new Uint8Array(1 << {bits})]; 0")) == Fate::Answered {}
        }
        (0..1000).for_each(|_| session.fire());
        session.body = vec![0; size];
        waiting.into_iter().for_each(|input| _ = session.run_until_settled(input));
        let silent = waiting.iter().filter(|&&input| session.inputs[input] == Fate::Waiting).count();
        assert_eq!(silent, if wait == "gate" { 100 } else { 0 }, "{wait}, with leaks of {size} bytes");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_inputs_stay_unfinished_if_their_loop_failed_while_the_app_was_loading() {
    let main = "const queue = [];
        (async () => { JSON.parse((await statite.effect('/a')).body); setInterval(() => queue.shift()?.()) })();
        await new Promise((wake) => setTimeout(wake, 10));
        export const input = () => new Promise((done) => queue.push(done));";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    let mut session = Session::of(Moving::start_on(&program, String::new()));
    assert!(!session.turn(answer()));
    session.fire();
    let input = session.send("");
    assert_eq!(session.inputs[input], Fate::Waiting, "it has not loaded");
    assert_eq!(session.run_until_settled(input), Fate::Waiting);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_failure_elsewhere_spares_a_loop_that_it_could_have_woken() {
    for shape in WOKEN {
        let mut session = Session::start(&format!("setTimeout(() => submit(null.x)); {shape}"), "0");
        session.fire();
        assert_eq!([session.ask("1"), session.ask("2")], [Fate::Answered; 2], "{shape}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_the_suspension_for_a_late_failure_fails_no_other_input() {
    let mut session = Session::start("globalThis.open = open; loop()", "0");
    let waiting = session.send("gate");
    session.fail_late();
    session.fire();
    assert_eq!((session.suspensions, session.ask("open")), (1, Fate::Answered));
    assert_eq!(session.inputs[waiting], Fate::Answered);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_interval_goes_on_unless_it_fails_three_times_in_a_row() {
    let mut app = Moving::start_on(&Program::load(&BUILT, Engine::Winch).unwrap(), "args".into());
    app.run("setInterval(() => statite.broadcast(kept[0].toString()))").unwrap();
    for (failures, tick) in [(2, "args"), (2, "args"), (3, "")] {
        app.run("kept = []").unwrap();
        (0..failures).for_each(|_| _ = app.fail_and_resume(Event::Timer { id: 1 }, "TypeError"));
        app.run("kept = ['args']").unwrap();
        assert_eq!(app.fire(1), tick, "after {failures} failures");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_in_the_queue_of_a_live_loop_is_not_failed_by_a_timer_that_throws() {
    for pause in ["sleep(5)", "statite.effect('/a')"] {
        let mut session = Session::start("setTimeout(() => submit(null.x)); loop()", pause);
        let queued = ["1", "2"].map(|code| session.send(code));
        assert!(!session.turn(Event::Timer { id: 1 }));
        assert_eq!(queued.map(|input| session.run_until_settled(input)), [Fate::Answered; 2], "{pause}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_interval_that_keeps_failing_ends_although_an_input_is_unfinished() {
    for callback in ["() => null.x", "async () => null.x", "down"] {
        let mut session = Session::start(&format!("setInterval({callback})"), "0");
        session.send("slow");
        for _ in 0..5 {
            session.fire();
            session.finish_retry();
        }
        assert_eq!(session.suspensions, 3, "{callback}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_after_a_failure_every_input_that_awaits_the_same_slow_work_is_answered() {
    let mut session = Session::start("submit = (code) => eval(code)", "0");
    session.fail_late();
    let slow = "tail = (async () => { for (let i = 0; i < 30; i++) await sleep(900) })()";
    let waiting = [slow, "tail", "Promise.all([tail])", "tail = tail.then(() => 1)", "gate"];
    let fates = waiting.map(|code| session.send(code)).map(|input| session.run_until_settled(input));
    assert_eq!(fates, [Fate::Answered, Fate::Answered, Fate::Answered, Fate::Answered, Fate::Waiting]);
}
