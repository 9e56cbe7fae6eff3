//! Everything that `docs/javascript.md` promises, on one build of QuickJS.

use std::{
    fs,
    path::Path,
    process::Command,
    sync::{Arc, LazyLock},
    time::Duration,
};

use statite_membrane::{Assets, Bindings, Bundle, Engine, LogLevel, Program, Wasm};
use statite_protocol::{
    App, BaseMetadata, Batch, BundleHash, ClientId, Emission, Event, Handling, HostId, Machine, Note,
    Position, Seq,
};

mod live;
mod loops;
mod memory;
mod outcomes;
mod upgrades;

/// Each input is the body of an async function, whose result is the reply.
const EVALUATOR: &str = r#"
    import { double } from "./lib/double.js";
    let kept = [];
    export const start = (args) => kept.push(statite.text(args));
    export const joined = (client) => kept.push(client);
    export async function input(client, payload) {
        statite.send(client, String(await eval(`(async () => { ${statite.text(payload)} })()`)));
    }
    export const exportData = () => globalThis.stall ?? JSON.stringify(kept);
    export const importData = (data) => (kept = ["imported", ...JSON.parse(statite.text(data))]);"#;

struct Host(Bundle);

impl Bindings for Host {
    fn probe(&mut self) -> u64 {
        u64::MAX
    }

    fn log(&mut self, level: LogLevel, line: &str) {
        match level {
            LogLevel::Error => assert!(line.starts_with("nothing caught "), "{line}"),
            _ => assert_eq!((level, line), (LogLevel::Warn, r#"a {"b":1}"#)),
        }
    }

    fn bundle(&mut self, _: BundleHash) -> Result<Bundle, String> {
        Ok(self.0.clone())
    }
}

/// Runs each turn on another engine, beside a copy that only replays.
struct Moving {
    bundle: Bundle,
    unmoved: Wasm,
    turns: usize,
    /// Compiling takes seconds, so a test with many cases keeps one engine.
    keeps_engine: bool,
    /// The reason for each suspension that the app has asked for.
    suspensions: Vec<String>,
}

impl Moving {
    fn start(bundle: Bundle) -> Self {
        let program = Program::load(&bundle, Engine::Cranelift).unwrap();
        let unmoved = Wasm::new(&program, Box::new(Host(bundle.clone()))).unwrap();
        let mut moving = Self { bundle, unmoved, turns: 0, keeps_engine: false, suspensions: Vec::new() };
        moving.turn(Event::Start { args: "args".into() }).unwrap();
        moving
    }

    fn start_on(program: &Arc<Program>, args: String) -> Self {
        let bundle = program.bundle().clone();
        let unmoved = Wasm::new(program, Box::new(Host(bundle.clone()))).unwrap();
        let mut moving = Self { bundle, unmoved, turns: 0, keeps_engine: true, suspensions: Vec::new() };
        moving.turn(Event::Start { args: args.into() }).unwrap();
        moving
    }

    /// Returns the turn's emissions as text, or why it failed.
    fn turn(&mut self, event: Event) -> Result<String, String> {
        self.turns += 1;
        let program = match self.keeps_engine {
            true => self.unmoved.program().clone(),
            false => Program::load(&self.bundle, Engine::ALL[self.turns % Engine::ALL.len()]).unwrap(),
        };
        let (image, host) = (self.unmoved.image().unwrap(), Box::new(Host(self.bundle.clone())));
        let mut source = Wasm::restore(&program, image, host).unwrap();
        let (mut tape, mut emitted, mut replayed) = (Vec::new(), Vec::new(), Vec::new());
        if let Err(trap) = source.record(&event, &mut tape, &mut emitted) {
            self.suspensions.extend(source.asked_for_suspension().then(|| trap.why.clone()));
            return Err(trap.why);
        }
        self.unmoved.replay(&event, &tape, &mut replayed).unwrap();
        assert_eq!(emitted, replayed);
        assert_eq!(source.image().unwrap().hash(), self.unmoved.image().unwrap().hash());
        let text = |emission| match emission {
            Emission::Output { payload, .. } => Some(String::from_utf8(payload.into()).unwrap()),
            Emission::Call(_) | Emission::GiveUp(_) => panic!("the app makes no calls"),
            Emission::Effect(effect) => Some(format!("POST {} {:?}", effect.path, effect.body)),
            Emission::Handling(Handling::Ended { ticket, failure: Some(_), .. }) => {
                Some(format!("{ticket} failed"))
            }
            Emission::Transient(it) => {
                Some(format!("{:?} {} {} {:?}", it.to.map(|to| to.0), it.track, it.is_dependent, it.payload))
            }
            Emission::Handling(_) | Emission::Job(_) => None,
        };
        Ok(emitted.into_iter().filter_map(text).collect::<Vec<_>>().join(", "))
    }

    fn run(&mut self, code: &'static str) -> Result<String, String> {
        self.turn(Event::Input { client: ClientId(2), payload: code.into() })
    }

    fn fire(&mut self, id: u64) -> String {
        self.turn(Event::Timer { id }).unwrap()
    }

    /// Fails on `event`, and then runs what a resumed session would before its next input. Returns the emissions.
    fn fail_and_resume(&mut self, event: Event, reason: &str) -> String {
        let why = self.turn(event.clone()).unwrap_err();
        assert!(why.contains(reason), "{why}");
        self.unmoved.discard(&event);
        self.run_steps()
    }

    #[track_caller]
    fn expect_suspension(&mut self, reason: &str) {
        let reasons = std::mem::take(&mut self.suspensions);
        assert!(matches!(&reasons[..], [only] if only.contains(reason)), "{reasons:?}");
    }

    fn run_steps(&mut self) -> String {
        let mut emitted = Vec::new();
        while self.unmoved.holds_inputs() {
            let step = Event::Timer { id: self.unmoved.next_timer().unwrap().0 };
            assert!(self.unmoved.is_retry(&step));
            match self.turn(step.clone()) {
                Ok(text) => emitted.extend(Some(text).filter(|text| !text.is_empty())),
                Err(_) => self.unmoved.discard(&step),
            }
        }
        emitted.join(", ")
    }
}

static BUILT: LazyLock<Bundle> = LazyLock::new(|| build(tempfile::tempdir().unwrap().path()));

fn build(root: &Path) -> Bundle {
    let statite = |args: &[&str]| {
        let output =
            Command::new(env!("CARGO_BIN_EXE_statite")).args(args).current_dir(root).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    statite(&["new", "app", "--language", "js"]);
    let project = root.join("app");
    let manifest = fs::read_to_string(project.join("statite.toml")).unwrap();
    let manifest = manifest
        .replace("[limits]", "service = 'http://localhost'\n# probe = true\n[limits]\nturn_time = '1m'");
    fs::write(project.join("statite.toml"), manifest).unwrap();
    fs::write(project.join("src/main.js"), EVALUATOR).unwrap();
    fs::create_dir(project.join("src/lib")).unwrap();
    fs::write(project.join("src/lib/double.js"), "export const double = (n) => 2 * n;").unwrap();
    let built = Command::new("sh").args(["sdk/js/build.sh", "app"]).current_dir(&project).status();
    assert!(built.unwrap().success());
    Bundle::read_project(&project).unwrap()
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_javascript_moves_between_engines_after_every_turn() {
    let mut app = Moving::start(BUILT.clone());
    app.turn(Event::Joined { client: ClientId(2) }).unwrap();
    globals_work(&mut app);
    awaiting_spans_turns(&mut app);
    exceptions_fail_only_their_turn(&mut app);
    data_passes_to_the_next_version(&mut app);
    inputs_wait_for_a_top_level_await(&app.bundle);
    inputs_fail_if_loading_does(&app.bundle);
    no_input_vanishes_at_the_memory_limit(&app.bundle);
}

fn globals_work(app: &mut Moving) {
    for (code, reply) in [
        ("return kept", "args,2"),
        ("return statite.send('2', 'by key')", "by key, true"),
        ("return double(21)", "42"),
        ("statite.broadcast(statite.bytes('é✓')); return statite.bytes('é✓').length", "é✓, 5"),
        ("return statite.text(statite.bytes(''))", ""),
        ("return statite.text(statite.asset('lib/double.js')).slice(0, 6)", "export"),
        ("return new Date().getFullYear() > 2020 && statite.clock() > 0", "true"),
        ("return statite.random(16).some((byte) => byte) && Math.random() != Math.random()", "true"),
        ("return console.warn('a', { b: 1 })", "undefined"),
        ("const down = (n) => (n ? down(n - 1) + 1 : 0); return down(150)", "150"),
        ("return Promise.reject(7).catch((error) => error)", "7"),
    ] {
        assert_eq!(app.run(code).as_deref(), Ok(reply), "{code}");
    }
}

fn awaiting_spans_turns(app: &mut Moving) {
    let asked = app.run(
        "await new Promise((wake) => setTimeout(wake, 500));
        const { status, body } = await statite.effect('/orders', 'bolt');
        return status + statite.text(body)",
    );
    assert_eq!(asked.unwrap(), "");
    assert!(app.unmoved.next_timer().is_some_and(|(_, due)| due <= Duration::from_millis(500)));
    assert_eq!(app.fire(1), r#"POST /orders b"bolt""#);
    let answer = Event::Answer { effect: Seq(1), status: 201, body: " made".into() };
    assert_eq!(app.turn(answer).unwrap(), "201 made");
    (0..2).for_each(|_| _ = app.run("return (await statite.effect('/a')).cut").unwrap());
    let whole = Event::Answer { effect: Seq(2), status: 200, body: "".into() };
    let cut = Event::CutAnswer { effect: Seq(3), status: 200, body: "".into() };
    assert_eq!([whole, cut].map(|answer| app.turn(answer).unwrap()), ["false", "true"]);

    let twice = "let n = 0; const id = setInterval(() => { statite.broadcast(`${++n}`); if (n == 2) clearInterval(id) })";
    app.run(twice).unwrap();
    assert_eq!([app.fire(2), app.fire(2), app.fire(2)], ["1", "2", ""]);
}

fn exceptions_fail_only_their_turn(app: &mut Moving) {
    for (code, reason) in [
        ("kept = []; null.x", "TypeError: cannot read property 'x' of null at"),
        ("Promise.reject(new Error('nobody waits'))", "nobody waits"),
        ("statite.send(undefined, 'secret')", "expected a client's number"),
        ("statite.send(2 ** 32, 'secret')", "expected a client's number"),
        ("statite.probe()", "grant `probe`"),
        ("statite.asset('missing')", "no such asset"),
        ("statite.broadcast(new Uint8Array(70000))", "over 64 KiB"),
        ("const down = () => down() + 1; down()", "overflowed its call stack"),
        ("for (const all = []; ; ) all.push(new Uint8Array(1 << 24))", "out of memory"),
    ] {
        let why = app.run(code).unwrap_err();
        assert!(why.contains(reason), "{code}: {why}");
    }
    assert_eq!(app.run("return kept").unwrap(), "args,2");
}

fn data_passes_to_the_next_version(app: &mut Moving) {
    let upgrade = Event::Upgrade { bundle: app.bundle.hash() };
    app.run("globalThis.stall = new Promise(() => {})").unwrap();
    assert!(app.turn(upgrade.clone()).unwrap_err().contains("cannot wait for a later turn"));
    app.run("delete globalThis.stall").unwrap();
    app.turn(upgrade).unwrap();
    assert_eq!(app.run("return kept").unwrap(), "imported,args,2");
}

/// The same build of QuickJS, with another `main.js`.
fn with_main(built: &Bundle, memory_mib: u32, main: &'static str) -> Bundle {
    let mut manifest = built.manifest().clone();
    manifest.limits.memory_mib = memory_mib;
    Bundle::new(&manifest, built.module(), &Assets::from([("main.js".into(), main.into())])).unwrap()
}

fn next_batch(machine: &Machine<Wasm>, events: Vec<Event>) -> Batch {
    Batch {
        position: Position { index: machine.base_metadata.position.index.next(), ..Position::GENESIS },
        log_end: Default::default(),
        host: HostId(0),
        upgrade: None,
        events,
        notes: Vec::new(),
        most_bytes: usize::MAX,
        sent_ahead: false,
        is_backlog: false,
        holds_timers: false,
        sky_time: Default::default(),
        version: statite_protocol::ProtocolVersion::SEVEN,
    }
}

fn answer() -> Event {
    Event::Answer { effect: Seq(1), status: 200, body: "not JSON".into() }
}

fn inputs_wait_for_a_top_level_await(built: &Bundle) {
    let main = "await new Promise((wake) => setTimeout(wake, 10));
        await statite.effect('/settings');
        export const input = (client, payload) => statite.send(client, `${JSON.parse(statite.text(payload))}`);";
    let mut app = Moving::start(with_main(built, 16, main));
    assert!(app.unmoved.holds_inputs(), "an input would be acknowledged before main.js has loaded");
    app.fire(1);
    assert!(app.unmoved.holds_inputs());
    app.turn(answer()).unwrap();
    assert!(!app.unmoved.holds_inputs());
    assert!(app.run("not JSON").unwrap_err().contains("SyntaxError"));
    assert_eq!(app.run("7").unwrap(), "7");
}

fn inputs_fail_if_loading_does(built: &Bundle) {
    let main = "setInterval(() => {}, 1000);
        JSON.parse(statite.text((await statite.effect('/settings')).body));
        export function input() {}";
    let mut throws = Moving::start(with_main(built, 16, main));
    assert!(throws.turn(answer()).unwrap_err().contains("SyntaxError"));
    throws.unmoved.discard(&answer());
    let stalls =
        Moving::start(with_main(built, 16, "await new Promise(() => {}); export function input() {}"));
    let main = "setInterval(() => {}, 40e3); await new Promise(() => {}); export function input() {}";
    let mut ticks = Moving::start(with_main(built, 16, main));
    ticks.fire(1);
    for mut app in [throws, stalls, ticks] {
        assert!(!app.unmoved.holds_inputs());
        assert!(app.run("7").unwrap_err().contains("has not finished loading"));
    }
}

/// QuickJS drops a promise's job if it cannot allocate it. Here the reply needs a thousand jobs, when memory is full.
fn no_input_vanishes_at_the_memory_limit(built: &Bundle) {
    let main = "export function input(client) {
            let wake, junk;
            const woken = new Promise((resolve) => (wake = resolve));
            Promise.all(Array.from({ length: 1000 }, () => woken)).then(() => statite.send(client, 'done'));
            try { for (;;) junk = { junk } } catch {}
            wake();
            junk = null;
        }";
    let outcome = Moving::start(with_main(built, 4, main)).run("");
    assert!(outcome.as_ref().is_err_and(|why| why.contains("out of memory")), "{outcome:?}");
}

/// It has 16 MiB of memory. `litter` makes garbage that only a collection frees.
static LITTERER: LazyLock<Arc<Program>> = LazyLock::new(|| {
    let main = "let kept = [];
        const litter = (size) => { const cycle = { bytes: new Uint8Array(size) }; cycle.self = cycle };
        export const input = (client, payload) => void eval(statite.text(payload));";
    Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap()
});

/// Each must do so at the first try.
fn all_succeed(inputs: impl IntoIterator<Item = &'static str>) {
    let mut app = Moving::start_on(&LITTERER, String::new()).unmoved;
    for code in inputs {
        let input = Event::Input { client: ClientId(2), payload: code.into() };
        let outcome = app.record(&input, &mut Vec::new(), &mut Vec::new());
        assert!(outcome.is_ok(), "{code}: {outcome:?}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_does_not_fill_memory_however_much_has_been_live() {
    for fill in [
        "for (let n = 0; n < 200; n++) kept.push(new Uint8Array(1 << 16))",
        "for (let n = 0; n < 200; n++) kept.push(new Uint8Array(1 << 16)); kept = []",
        "for (let n = 0; n < 120e3; n++) kept = { kept }",
        "for (let n = 0; n < 3400; n++) kept.push(new Uint8Array(3900)); kept = kept.filter((_, n) => n % 2)",
    ] {
        let in_one_turn = "for (let n = 0; n < 2e5; n++) litter(8)";
        all_succeed([fill].into_iter().chain(["litter(4000)"; 5000]).chain([in_one_turn]));
    }
}

const KEEPS_MOST: &str = "kept = new Uint8Array(11 << 20)";

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_of_one_large_block_makes_way_for_the_next() {
    all_succeed([KEEPS_MOST].into_iter().chain(["litter(3 << 20)"; 10]));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_that_is_collected_in_time_is_not_blamed_for_an_exception() {
    let main = "export function input() {
            for (let n = 0, kept = new Uint8Array(14 << 20); n < 999; n++) { const it = [new Uint8Array(4000)]; it.push(it) }
            null.x;
        }";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    let why = Moving::start_on(&program, String::new()).run("").unwrap_err();
    assert!(why.contains("TypeError") && !why.contains("memory"), "{why}");
}

/// With a large heap, a needless collection can outlast every turn that it opens.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_is_not_collected_for_large_blocks_that_were_freed() {
    all_succeed([
        "kept = new Uint8Array(9 << 20)",
        "",
        "{ const it = []; it.push(it); globalThis.weak = new WeakRef(it) }",
        "for (let n = 0; n < 9; n++) new Uint8Array(1 << 20)",
        "if (!weak.deref()) throw 'collected'",
    ]);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_garbage_of_a_large_block_that_outlives_its_turn_makes_way_for_the_next() {
    let twice = ["globalThis.it = [new Uint8Array(3 << 20)]; it.push(it)", "it = null"].repeat(2);
    all_succeed([KEEPS_MOST].into_iter().chain(twice));
}

/// O124. An object's key is a string.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_timer_is_cancelled_by_its_id_as_a_string() {
    let mut app = Moving::start_on(&Program::load(&BUILT, Engine::Winch).unwrap(), String::new());
    app.run(
        "const say = () => statite.broadcast('fired');
        clearTimeout(`${setTimeout(say)}`), clearInterval(`${setInterval(say)}`), setTimeout(say);
        ['', 'x', undefined, null].forEach(clearTimeout)",
    )
    .unwrap();
    assert_eq!([1, 2, 3].map(|id| app.fire(id)), ["", "", "fired"]);
}

/// O128.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_timer_fails_for_a_rejection_that_it_returns_only_if_nothing_handles_that() {
    let mut app = Moving::start_on(&Program::load(&BUILT, Engine::Winch).unwrap(), String::new());
    app.run(
        "const handled = (job) => (job.catch(() => statite.broadcast('caught')), job);
        setTimeout(() => handled(Promise.resolve().then(() => null.x)));
        setInterval(() => handled(Promise.reject()));
        setTimeout(async () => (await 0, null.x))",
    )
    .unwrap();
    assert_eq!([1, 2, 2, 2, 2, 2].map(|id| app.fire(id)), ["caught"; 6]);
    assert!(app.turn(Event::Timer { id: 3 }).is_err_and(|why| why.contains("TypeError")));
}

/// O129. A search of the whole chain for each of its links would take minutes.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_long_chain_of_promises_fits_in_a_turn_while_a_handler_waits() {
    let main = "let done = 0, tail = new Promise((wake) => setTimeout(wake));
        for (let n = 0; n < 100e3; n++) tail = tail.then(() => ++done);
        export const input = async (client) => statite.send(client, `${await tail}`);";
    let bundle = with_main(&BUILT, 128, main);
    let mut manifest = bundle.manifest().clone();
    (manifest.limits.turn_time, manifest.limits.start_time) =
        (Duration::from_secs(20), Duration::from_secs(20));
    let bundle = Bundle::new(&manifest, bundle.module(), &Assets::from([("main.js".into(), main.into())]));
    let mut app = Moving::start_on(&Program::load(&bundle.unwrap(), Engine::Winch).unwrap(), String::new());
    app.run("").unwrap();
    assert_eq!(app.fire(1), "100000");
}

/// Every input waits for the same timer.
const WAITS_IN_ITS_HANDLER: &str = "const ready = new Promise((wake) => setTimeout(wake, 10));
    export async function input(client, payload) {
        await ready;
        statite.send(client, `${eval(statite.text(payload))}`);
    }";

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_handler_that_throws_after_waiting_takes_no_other_input_with_it() {
    let mut app = Moving::start(with_main(&BUILT, 16, WAITS_IN_ITS_HANDLER));
    ["1", "null.x", "3"].into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
    assert_eq!(app.fire(1), "1, 3, 2 failed");
    assert_eq!(app.run_steps(), "");
    app.expect_suspension("an input from client 2 failed after waiting: TypeError");
    assert_eq!(app.run("4").unwrap(), "4");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_handler_that_runs_out_of_memory_after_waiting_takes_no_other_input_with_it() {
    let by_answer = "const ready = statite.effect('/settings');
        export const input = (client, payload) =>
            ready.then(({ body }) => statite.send(client, `${eval(statite.text(payload)) + body.length - 8}`));";
    for (main, event) in [(WAITS_IN_ITS_HANDLER, Event::Timer { id: 1 }), (by_answer, answer())] {
        for (code, reason) in [
            ("new Uint8Array(1 << 30)", "out of memory"),
            ("const down = () => down() + 1; down()", "overflowed its call stack"),
        ] {
            let mut app = Moving::start(with_main(&BUILT, 16, main));
            ["1", code, "3"].into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
            assert_eq!(app.fail_and_resume(event.clone(), reason), "1, 3, 2 failed");
            assert_eq!(app.run("4").unwrap(), "4");
        }
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_is_not_blamed_if_the_callback_that_it_waits_for_fails() {
    let main = "export async function input(client, payload) {
            const result = await new Promise((wake) => setTimeout(() => wake(eval(statite.text(payload)))));
            statite.send(client, `${result}`);
        }";
    for (code, reason) in [("new Uint8Array(1 << 30)", "out of memory"), ("null.x", "TypeError")] {
        let mut app = Moving::start(with_main(&BUILT, 16, main));
        [code, "2"].into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
        assert_eq!(app.fail_and_resume(Event::Timer { id: 1 }, reason), "");
        assert_eq!(app.fire(2), "2");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_that_runs_out_fails_alone_in_any_kind_of_promise_job() {
    let main = "const ready = new Promise((wake) => setTimeout(wake));
        const vice = () => new Uint8Array(1 << 30);
        async function* generate() { await ready; yield vice(); }
        export const input = async (client, payload) => statite.send(client, `${await eval(statite.text(payload))}`);";
    for code in [
        "generate().next()",
        "ready.finally(vice)",
        "ready.then(() => ({ then: vice }))",
        "Promise.all([ready.then(vice), ready.then(vice)])",
        "ready.then(vice).catch(vice)",
        "(async () => { try { await ready; vice() } finally { vice() } })()",
        "ready.then(() => { const all = []; for (;;) all.push(new Uint8Array(1 << 16)) })",
    ] {
        let mut app = Moving::start(with_main(&BUILT, 16, main));
        let inputs = ["ready.then(() => 1)", code, "ready.then(() => 3)"];
        inputs.into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
        let emitted = app.fail_and_resume(Event::Timer { id: 1 }, "out of memory");
        assert_eq!(emitted, "1, 3, 2 failed", "{code}");
        assert_eq!(app.run("4").unwrap(), "4");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_failed_timer_has_run_once_and_spares_the_inputs_that_wait_for_something_else() {
    let mut app = Moving::start_on(&Program::load(&BUILT, Engine::Winch).unwrap(), "args".into());
    app.run("setInterval(() => { kept.push('once'); null.x })").unwrap();
    (0..3).for_each(|_| assert_eq!(app.fail_and_resume(Event::Timer { id: 1 }, "TypeError"), ""));
    assert_eq!([app.fire(1), app.run("return kept").unwrap()], ["", "args,once,once,once"]);

    app.run("setTimeout(() => null.x)").unwrap();
    app.run("return new Promise((wake) => setTimeout(wake, 0, 'woken'))").unwrap();
    app.run("return (await statite.effect('/a')).status").unwrap();
    assert_eq!(app.fail_and_resume(Event::Timer { id: 2 }, "TypeError"), "");
    assert_eq!([app.fire(3), app.turn(answer()).unwrap()], ["woken", "200"]);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_fails_if_too_many_are_unfinished_to_keep_track_of_it() {
    let main = "const never = new Promise(() => {}); export const input = () => never;";
    let mut app = Moving::start(with_main(&BUILT, 64, main));
    let input = Event::Input { client: ClientId(2), payload: "".into() };
    let mut turn = || app.unmoved.record(&input, &mut Vec::new(), &mut Vec::new());
    (0..16_384).for_each(|_| turn().unwrap());
    assert!(turn().is_err_and(|trap| trap.why.contains("too many inputs")), "it was taken and not tracked");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_that_wakes_the_most_that_can_wait_leaves_room_for_the_next() {
    let main = "const wakers = [], never = new Promise((it) => wakers.push(it));
        const watch = async () => { for (;;) await new Promise((it) => wakers.push(it)) };
        export const input = (client, payload) => eval(statite.text(payload));";
    let program = Program::load(&with_main(&BUILT, 128, main), Engine::Winch).unwrap();
    let mut app = Moving::start_on(&program, String::new());
    app.run("watch()").unwrap();
    app.run("new Promise((it) => (globalThis.open = it)).then(() => new Uint8Array(1 << 30))").unwrap();
    let input = Event::Input { client: ClientId(2), payload: "never".into() };
    (2..16_384).for_each(|_| app.unmoved.record(&input, &mut Vec::new(), &mut Vec::new()).unwrap());
    for (code, emitted) in [("wakers.pop()()", ""), ("open(), never", "2 failed")] {
        assert_eq!([app.run(code).unwrap(), app.run_steps()], ["", emitted], "{code}");
    }
    assert!(app.run("never").is_err_and(|why| why.contains("too many inputs")));

    // This one keeps the spare place. The next that would wait is undone, and one that ends the waits still can.
    assert_eq!([app.run("wakers.pop()(), never").unwrap(), app.run_steps()], ["", ""]);
    assert!(app.run("wakers.pop()(), never").is_err_and(|why| why.contains("too many inputs")));
    assert_eq!([app.run("wakers.shift()(), watch()").unwrap(), app.run_steps()], ["", ""]);
    app.run("watch()").unwrap();
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_client_that_joins_during_a_retry_has_a_turn_that_can_fail() {
    let main = "const ready = new Promise((wake) => setTimeout(wake));
        ready.then(async () => { for (let i = 0; i < 3000; i++) await i; null.x });
        export const input = () => ready;
        export const joined = () => undefined.y;";
    let mut moving = Moving::start(with_main(&BUILT, 16, main));
    moving.run("").unwrap();
    moving.unmoved.discard(&Event::Timer { id: 1 });
    let mut machine = Machine::new(moving.unmoved, BaseMetadata::default());
    let (mut events, mut failures) = (vec![Event::Joined { client: ClientId(3) }], Vec::new());
    while failures.is_empty() && (machine.app.holds_inputs() || !events.is_empty()) {
        let ran = machine.run(next_batch(&machine, events));
        failures.extend(ran.outcome.unfinished_turn().cloned());
        events = ran.left_over;
    }
    let is_of_joining = |it: &Note| matches!(it, Note::Failed { failure, .. } if failure.why.contains("'y'"));
    assert!(failures.iter().any(is_of_joining), "its exception was swallowed");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_work_that_a_client_wakes_fails_alone_however_its_handler_awaits_it() {
    let main = "let open;
        const ready = new Promise((wake) => (open = wake));
        const work = async () => (await ready, new Uint8Array(1 << 30));
        export const joined = (client) => client == 1 && open();
        export const input = async (client, payload) => (await eval(statite.text(payload)), statite.send(client, 'ok'));";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    for code in [
        "work()",
        "work().then(() => {}).finally(() => {})",
        "(async () => work())()",
        "Promise.all([work()])",
        "Promise.race([work()])",
        "Promise.allSettled([work()]).then(([it]) => Promise.reject(it.reason))",
        "new Promise((done, fail) => work().then(done, fail))",
    ] {
        let mut app = Moving::start_on(&program, String::new());
        [code, "ready"].into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
        app.turn(Event::Joined { client: ClientId(1) }).expect(code);
        assert_eq!(app.run_steps(), "ok, 1 failed", "{code}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_loop_is_undone_with_the_input_that_fails_it_however_it_was_started() {
    let main = "let wake;
        async function loop() {
            for (;;) statite.send(2, `${JSON.parse(await new Promise((resolve) => (wake = resolve)))}`);
        }
        export const start = (args) => eval(statite.text(args));
        export const input = (client, payload) =>
            payload.length ? wake(statite.text(payload)) : new Promise((done) => setTimeout(done, 1e6));";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    for start in ["void loop()", "loop()", "void Promise.all([loop()])", "void loop().finally(() => {})"] {
        let mut app = Moving::start_on(&program, start.into());
        app.run("").unwrap();
        assert!(app.run("{").is_err(), "{start}: the loop was left to a later turn");
        assert_eq!(app.run("7").unwrap(), "7", "{start}");
    }
}

const WOKEN_BY_A_CLIENT: &str = "let open;
    const ready = new Promise((wake) => (open = wake));
    export const joined = (client) => (client == 1 ? open() : client == 3 && open(null.x));
    export async function input(client, payload) {
        const code = statite.text(payload);
        if (!code.startsWith('open')) await ready;
        statite.send(client, `${eval(code)}`);
    }";

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_that_a_client_wakes_fails_alone() {
    let program = Program::load(&with_main(&BUILT, 16, WOKEN_BY_A_CLIENT), Engine::Winch).unwrap();
    let waiting = |second| {
        let mut app = Moving::start_on(&program, String::new());
        ["1", second, "3"].into_iter().for_each(|code| assert_eq!(app.run(code).unwrap(), ""));
        app
    };
    let by_input = Event::Input { client: ClientId(2), payload: "open()".into() };
    for waker in [Event::Joined { client: ClientId(1) }, by_input] {
        for (second, emitted) in [
            ("2", "1, 2, 3"),
            ("null.x", "1, 3, 2 failed"),
            ("new Uint8Array(1 << 30)", "1, 3, 2 failed"),
            ("const down = () => down() + 1; down()", "1, 3, 2 failed"),
        ] {
            let mut app = waiting(second);
            app.turn(waker.clone()).expect("the waking event is not at fault");
            assert_eq!(app.run_steps(), emitted);
            assert_eq!(app.run("4").unwrap(), "4");
        }
    }

    let mut app = waiting("2");
    assert!(app.run("open(); null.x").is_err(), "an input that is at fault is still undone");
    assert!(!app.unmoved.holds_inputs());
    let emitted = app.fail_and_resume(Event::Joined { client: ClientId(3) }, "TypeError");
    assert_eq!([emitted, app.run("open()").unwrap(), app.run_steps()], ["", "undefined", "1, 2, 3"]);
}
