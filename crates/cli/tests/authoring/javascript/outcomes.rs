//! An input's outcome is its handler's promise. Any other error suspends the session, and fails no input.

use super::*;

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_input_fails_exactly_if_a_failure_rejects_the_promise_that_it_awaits() {
    let main = "let ready, wake, vice;
        const all = new Set(), load = async () => wake(vice(await statite.effect('/a')));
        export const start = (args) => void eval(statite.text(args));
        export const joined = () => [wake, globalThis.go, ...[...all].map(({ it }) => it)].forEach((it) => it?.());
        export const input = async () => (await ready, statite.broadcast('done'));";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    let timer = || Event::Timer { id: 1 };
    // The last of each is what becomes of a waiting input, once a joining has called every `resolve` that was kept.
    for (setup, event, fate) in [
        ("ready = new Promise((wake) => setTimeout(() => wake(vice())))", timer(), ""),
        ("ready = new Promise((wake) => setTimeout(wake)).then(vice)", timer(), "1 failed"),
        ("ready = new Promise((it) => (wake = it)); setTimeout(() => wake(vice()))", timer(), "done"),
        ("ready = new Promise((it) => (globalThis.go = it)); setTimeout(() => go(vice()))", timer(), "done"),
        (
            "ready = new Promise((it) => all.add({ it })); setInterval(() => all.forEach(vice))",
            timer(),
            "done",
        ),
        ("ready = statite.effect('/a').then(vice)", answer(), "1 failed"),
        ("ready = new Promise((wake) => statite.effect('/a').then(vice).then(wake))", answer(), ""),
        (
            "ready = new Promise((it) => (wake = it)); statite.effect('/a').then(vice).then(wake)",
            answer(),
            "done",
        ),
        ("ready = new Promise((it) => (wake = it)); load()", answer(), "done"),
    ] {
        for (vice, reason) in [("null.x", "TypeError"), ("new Uint8Array(1 << 30)", "out of memory")] {
            let start = || Moving::start_on(&program, format!("vice = () => {vice}; {setup}"));
            let wake = |app: &mut Moving| {
                app.turn(Event::Joined { client: ClientId(1) }).unwrap() + &app.run_steps()
            };

            let mut later = start();
            assert_eq!(later.fail_and_resume(event.clone(), reason), "");
            assert!(later.suspensions.is_empty(), "one failure suspended the session twice: {setup}");
            let emitted = later.run("").unwrap_or_else(|_| "1 failed".into());
            assert_eq!(emitted + &wake(&mut later), fate, "a later input: {setup}");

            let mut waiting = start();
            waiting.run("").unwrap();
            let emitted = match waiting.turn(event.clone()) {
                Ok(emitted) => emitted + &waiting.run_steps(),
                Err(_) => waiting.fail_and_resume(event.clone(), reason),
            };
            assert_eq!(emitted + &wake(&mut waiting), fate, "{setup}");
        }
    }
}

/// O88.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_error_that_no_handler_awaits_suspends_the_session_and_spares_the_waking_input() {
    let program = Program::load(&with_main(&BUILT, 16, WOKEN_BY_A_CLIENT), Engine::Winch).unwrap();
    for (waiting, waking, reason) in [
        ("1", "open(); void (async () => { await 0; await 0; await 0; null.x })()", "TypeError"),
        ("void (async () => null.x)(), 1", "open()", "TypeError"),
        ("void (async () => new Uint8Array(await 1 << 30))(), 1", "open()", "ran out of memory"),
        (
            "Promise.reject(), 1",
            "open(); for (let i = 0; i < 1024; i++) setTimeout(open, 1e6)",
            "caught undefined",
        ),
    ] {
        let mut app = Moving::start_on(&program, String::new());
        app.run(waiting).unwrap();
        app.run(waking).unwrap();
        assert_eq!(app.run_steps(), "1", "{waiting}, {waking}");
        app.expect_suspension(reason);
        assert_eq!(app.run("3").unwrap(), "3");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_error_behind_the_one_that_suspended_the_session_suspends_it_again() {
    let mut app = Moving::start_on(&Program::load(&BUILT, Engine::Winch).unwrap(), String::new());
    app.run(
        "const ready = new Promise((wake) => setTimeout(wake));
        ready.then(() => new Uint8Array(1 << 30)), ready.then(() => null.x), ready.then(() => statite.broadcast('sound'))",
    )
    .unwrap();
    assert_eq!(app.fail_and_resume(Event::Timer { id: 1 }, "out of memory"), "sound");
    app.expect_suspension("TypeError");
}
