//! Presence, transient outputs and parts of assets.

use statite_protocol::{Presence, Removal};

use super::*;

const MAIN: &str = "export const left = (client, why) => statite.broadcastTransient(`${client} ${why}`);
    export const returned = (client, afresh) => statite.sendTransient(client, 'back', { track: 15, dependent: afresh });
    export const input = (client, payload) => statite.send(client, String(eval(statite.text(payload))));";

fn start(main: &'static str) -> Moving {
    Moving::start_on(&Program::load(&with_main(&BUILT, 16, main), Engine::Winch).unwrap(), String::new())
}

fn presence(change: Presence) -> Event {
    Event::Presence { client: ClientId(2), change }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_app_hears_who_leaves_and_sends_transient_outputs() {
    let mut app = start(MAIN);
    for (change, sent) in [
        (Presence::Away, r#"None 0 false b"2 away""#),
        (Presence::Returned, r#"Some(2) 15 false b"back""#),
        (Presence::Afresh, r#"Some(2) 15 true b"back""#),
        (Presence::Removed(Removal::FellBehind), r#"None 0 false b"2 fell_behind""#),
    ] {
        assert_eq!(app.turn(presence(change)).unwrap(), sent);
    }
    for (code, why) in [
        ("statite.broadcastTransient('', { track: 16 })", "expected a track"),
        ("statite.broadcastTransient(new Uint8Array((1 << 20) + 1))", "over 1 MiB"),
        ("statite.job('words')", "name a worker in statite.toml"),
    ] {
        assert!(app.run(code).unwrap_err().contains(why), "{code}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_an_app_without_handlers_for_presence_is_left_alone() {
    let mut app = start("export const left = 7, input = () => {};");
    for change in [Presence::Away, Presence::Returned] {
        assert_eq!(app.turn(presence(change)).unwrap(), "");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_version_that_has_not_loaded_passes_on_who_has_left() {
    let mut app = start(
        "await statite.effect('/settings');
        export const joined = (client) => statite.broadcast(`${client} joined`);
        export const left = (client, why) => statite.broadcast(`${client} ${why}`);
        export const input = () => {};",
    );
    let (joined, expired) =
        (Event::Joined { client: ClientId(2) }, presence(Presence::Removed(Removal::Expired)));
    for event in [joined.clone(), expired, joined, Event::Upgrade { bundle: app.bundle.hash() }] {
        app.turn(event).unwrap();
    }
    let answer = |effect| Event::Answer { effect: Seq(effect), status: 200, body: "".into() };
    assert_eq!([1, 2].map(|effect| app.turn(answer(effect)).unwrap()), ["", "2 joined, 2 expired, 2 joined"]);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_part_of_an_asset_is_read() {
    let mut app = start(MAIN);
    assert_eq!(app.run("statite.text(statite.asset('main.js', { offset: 7, length: 5 }))").unwrap(), "const");
    assert_eq!(app.run("statite.asset('main.js', { offset: 7 }).length"), Ok((MAIN.len() - 7).to_string()));
    assert_eq!(app.run("statite.asset('main.js', { offset: 2 ** 32 }).length").unwrap(), "0");
    assert!(app.run("statite.asset('main.js', { offset: -1 })").unwrap_err().contains("whole bytes"));
}
