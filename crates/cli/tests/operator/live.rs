//! Live data and joining afresh, through the Rust client.

use std::fs;
use std::time::Duration;

use statite_client::{ClientEvent, ClientSettings, LiveInput, Options, Seq, Session, Start, Tracks};

use crate::fleet::Fleet;

/// Broadcasts each input as a transient output on track 2.
const MIRROR: &str = r#"(module
  (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
  (import "statite_v1" "broadcast_transient" (func $broadcast (param i32 i32 i32 i32) (result i32)))
  (memory (export "memory") 1)
  (func (export "statite_input") (param i32 i32)
    (drop (call $broadcast (i32.const 2) (i32.const 0) (i32.const 0) (call $payload (i32.const 0) (i32.const 64))))))"#;
const PATIENCE: Duration = Duration::from_secs(60);

#[track_caller]
fn next<T>(session: &Session, wanted: impl FnMut(ClientEvent) -> Option<T>) -> T {
    std::iter::from_fn(|| session.next_event_within(PATIENCE)).find_map(wanted).unwrap()
}

#[test]
fn live_inputs_are_sent_or_dropped_and_a_process_without_a_record_carries_on() {
    let fleet = Fleet::undisturbed();
    fs::write(fleet.path("mirror.wasm"), wat::parse_str(MIRROR).unwrap()).unwrap();
    let manifest = "name = 'mirror'\nmodule = 'mirror.wasm'\n[capabilities]\noutput = true";
    fs::write(fleet.path("mirror.toml"), manifest).unwrap();
    let id = fleet.json("session create job --app mirror.toml")["id"].as_str().unwrap().to_owned();
    let settings = || ClientSettings { tracks: Tracks::ALL, ..<_>::default() };
    let open = || {
        fleet.client_with(&id, 0, Options { start: Start::Afresh, settings: settings(), ..<_>::default() }).0
    };
    let input = |text: &'static str, lifetime| LiveInput {
        parts: vec![text.into()],
        lifetime,
        track: <_>::default(),
        is_dependent: false,
    };

    let first = open();
    let stale = first.send_live(input("stale", Duration::ZERO)).unwrap();
    let fresh = first.send_live(input("fresh", PATIENCE)).unwrap();
    let is_about_live = |it: &_| matches!(it, ClientEvent::LiveSent { .. } | ClientEvent::LiveDropped { .. });
    let told = [(); 2].map(|()| next(&first, |event| Some(event).filter(is_about_live)));
    let sent = ClientEvent::LiveSent { ticket: fresh, input: Seq(1), is_last: true };
    assert_eq!(told, [ClientEvent::LiveDropped { ticket: stale }, sent]);
    first.wait_until_saved(Seq(1)).unwrap();
    drop(first);

    let second = open();
    assert_eq!(second.send("again"), Ok(Seq(2)));
    // Any one transient output may be missed.
    let output = std::iter::repeat_with(|| second.next_event_within(Duration::from_millis(100)))
        .take(600)
        .find_map(|event| match event {
            Some(ClientEvent::Transient(output)) => Some(output),
            Some(_) => None,
            None => second.send("again").ok().and(None),
        });
    assert_eq!(output.map(|it| (it.track.number(), it.payload)), Some((2, "again".into())));
}
