//! An input that the old version has answered must have left its mark on the data that the new one gets.

use super::*;

const MAIN: &str = "let notes = [], open, exporting = () => notes.join();
    const gate = new Promise((it) => (open = it));
    const store = async (note, jobs) => {
        await gate;
        while (jobs--) await 0;
        statite.broadcast(`stored ${notes.push(note())}`);
    };
    export const input = (client, payload) => eval(statite.text(payload));
    export const exportData = () => exporting();
    export const importData = (data) => statite.broadcast(`imported ${statite.text(data)}`);";

static PROGRAM: LazyLock<Arc<Program>> =
    LazyLock::new(|| Program::load(&with_main(&BUILT, 16, MAIN), Engine::Winch).unwrap());

fn upgrade_after(inputs: &[&'static str]) -> (Moving, Result<String, String>) {
    let mut app = Moving::start_on(&PROGRAM, String::new());
    inputs.iter().for_each(|code| _ = app.run(code).unwrap());
    let outcome = app.turn(Event::Upgrade { bundle: app.bundle.hash() });
    (app, outcome)
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_no_handler_runs_once_the_data_has_been_exported() {
    for waker in [
        "open()",
        "exporting = () => (open(), notes.join())",
        "exporting = async () => (open(), notes.join())",
    ] {
        let (_, outcome) = upgrade_after(&["store(() => 'a', 1)", waker]);
        assert_eq!(outcome.unwrap(), "imported ", "{waker}");
    }
    let awaits = "exporting = async () => (open(), await store(() => 'b', 3), notes.join())";
    assert_eq!(
        upgrade_after(&["store(() => 'a', 1)", awaits]).1.unwrap(),
        "stored 1, stored 2, imported a,b"
    );
    for fails in ["exporting = () => null.x", "exporting = async () => (await 0, null.x)"] {
        assert!(upgrade_after(&[fails]).1.is_err_and(|why| why.contains("TypeError")), "{fails}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_handler_that_runs_out_does_not_fail_the_upgrade_too() {
    let (_, outcome) = upgrade_after(&["store(() => new Uint8Array(1 << 30), 0)", "open()"]);
    assert_eq!(outcome.unwrap(), "imported ");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_the_old_versions_timers_leave_room_for_the_new_ones() {
    let fill = "for (let i = 0; i < 1024; i++) setTimeout(() => {}, 1e6)";
    let (mut app, _) = upgrade_after(&["for (let i = 0; i < 9; i++) clearTimeout(setTimeout(open))", fill]);
    app.run(fill).unwrap();
}

/// O125.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_app_that_has_not_loaded_is_upgraded_to_a_version_that_starts_afresh() {
    let main = "setInterval(() => {}, 40e3);
        const limit = JSON.parse(statite.text((await statite.effect('/settings')).body));
        export const start = (args) => statite.broadcast(`started with ${statite.text(args)}`);
        export const joined = (client) => statite.broadcast(`${client} joined`);
        export const input = () => statite.broadcast(`${limit}`);";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    let mut app = Moving::start_on(&program, "é".into());
    let upgrade = Event::Upgrade { bundle: app.bundle.hash() };
    app.turn(Event::Joined { client: ClientId(2) }).unwrap();
    app.fire(1);
    assert!(app.turn(answer()).unwrap_err().contains("SyntaxError"));
    app.unmoved.discard(&answer());
    assert!(app.run("").unwrap_err().contains("has not finished loading"));

    // The second upgrade comes while it is still loading.
    for client in [3, 4] {
        assert_eq!(app.turn(upgrade.clone()).unwrap(), r#"POST /settings b"""#);
        app.turn(Event::Joined { client: ClientId(client) }).unwrap();
        assert!(app.unmoved.holds_inputs());
    }
    let answers = [2, 3].map(|effect| {
        app.turn(Event::Answer { effect: Seq(effect), status: 200, body: "7".into() }).unwrap()
    });
    assert_eq!(answers, ["", "started with é, 2 joined, 3 joined, 4 joined"]);
    assert_eq!(app.run("").unwrap(), "7");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_version_that_starts_afresh_has_its_own_time_to_load() {
    let main = "await new Promise(() => setInterval(() => {}, 20e3)); export function input() {}";
    let program = Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap();
    let mut app = Moving::start_on(&program, String::new());
    (0..2).for_each(|_| _ = app.fire(1));
    assert!(!app.unmoved.holds_inputs());
    app.turn(Event::Upgrade { bundle: app.bundle.hash() }).unwrap();
    app.fire(1);
    assert!(app.unmoved.holds_inputs());
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_data_is_imported_even_if_it_looks_like_that_of_an_app_that_has_not_loaded() {
    let (_, outcome) = upgrade_after(&[r"notes.push('\0statite: not loaded\0[[],[]]')"]);
    assert_eq!(outcome.unwrap(), "imported \0statite: not loaded\0[[],[]]");
}
