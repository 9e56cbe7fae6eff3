//! Calls to named services and the last turn, as an app sees them.

mod common;

use std::time::Duration;

use common::*;
use statite_membrane::{Bundle, Engine, check};
use statite_protocol::{App, CallOutcome, CallResult, Event, MAX_CALL_BODY, MOST_OPEN_CALLS, OpenCalls, Seq};

/// An input's number is the length of a call's body. The app says what each call returned, and each result's status.
fn calling(service: &str, handlers: &str) -> Bundle {
    let manifest = format!("[capabilities]\noutput = true\nservices = ['{service}']");
    let module = format!(
        r#"(module
        (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
        (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
        (import "statite_v1" "hold_inputs" (func $hold (param i32)))
        (import "statite_v1" "call" (func $call (param i32 i32 i32 i32 i32 i32 i32 i32 i32 i32 i64) (result i64)))
        (memory 200) (data (i32.const 100) "sPOST/")
        (func $say (param i64) (i64.store (i32.const 0) (local.get 0)) (drop (call $broadcast (i32.const 0) (i32.const 8))))
        (func (export "statite_input") (param i32 i32)
          (drop (call $payload (i32.const 0) (i32.const 8)))
          (call $hold (i32.const 1))
          (call $say (call $call (i32.const 100) (i32.const 1) (i32.const 101) (i32.const 4) (i32.const 105) (i32.const 1)
            (i32.const 0) (i32.const 0) (i32.const 0) (i32.load (i32.const 0)) (i64.const 0))))
        {handlers})"#
    );
    bundle(&manifest, &module)
}

const CALL_DONE: &str =
    r#"(func (export "statite_call_done") (param i64 i32 i32) (call $say (i64.extend_i32_s (local.get 1))))"#;

#[test]
fn calls_are_numbered_and_declined_alike_on_a_copy_that_knows_nothing_of_the_ledger() {
    let bundle = calling("s", CALL_DONE);
    let [mut source, mut copy] = [Engine::Cranelift, Engine::Winch].map(|engine| started(&bundle, engine));
    source.set_open_calls(OpenCalls { last: Seq(7), count: MOST_OPEN_CALLS - 3, ..OpenCalls::default() });
    let most = MAX_CALL_BODY as u64;
    for (len, returned) in [(most + 1, -1), (most, 8), (most, 9), (most, -2), (0, 10), (0, -2)] {
        let turn = record(&mut source, &input(len)).unwrap();
        assert_eq!(turn.said(), [returned]);
        assert!(replay(&mut copy, &input(len), &turn.tape).unwrap() == turn.emitted);
    }
    assert_eq!(state_hash(&source), state_hash(&copy));
    assert_eq!(said(&mut started(&calling("other", CALL_DONE), Engine::Winch), 0), [-4]);
}

#[test]
fn inputs_are_held_on_any_copy_until_a_call_has_its_result() {
    let bundle = calling("s", CALL_DONE);
    let mut wasm = started(&bundle, Engine::Cranelift);
    said(&mut wasm, 0);
    let mut wasm = restored(&bundle, Engine::Winch, &wasm.image().unwrap());
    assert!(wasm.holds_inputs());
    let done =
        Event::CallDone(CallResult { call: Seq(1), outcome: CallOutcome::Unknown("why".into()) }.into());
    assert_eq!(record(&mut wasm, &done).unwrap().said(), [-2]);
    assert!(!wasm.holds_inputs());
}

#[test]
fn an_app_that_could_not_hear_of_an_unknown_call_is_rejected() {
    let rejection = check(&calling("s", r#"(func (export "statite_joined") (param i32))"#)).unwrap_err();
    assert!(rejection.to_string().contains("statite_call_done"), "{rejection}");
}

/// T2651.
#[test]
fn an_app_can_decline_its_last_turn_in_any_turn() {
    for (address, declines) in [(300, true), (301, false), (-1, false)] {
        let handlers = format!(
            r#"{CALL_DONE} (global (export "declines_statite_closing") i32 (i32.const {address}))
            (func (export "statite_joined") (param i32) (i32.store8 (i32.const 300) (i32.const 1)))"#
        );
        let mut wasm = started(&calling("s", &handlers), Engine::Winch);
        let before = wasm.declines_last_turn();
        record(&mut wasm, &Event::Joined { client: statite_protocol::ClientId(9) }).unwrap();
        assert_eq!((before, wasm.declines_last_turn()), (false, declines));
    }
}

#[test]
fn only_an_app_with_the_handler_has_a_last_turn() {
    assert_eq!(started(&calling("s", CALL_DONE), Engine::Winch).closing_time(), None);
    let closing = r#"(func (export "statite_closing") (param i64) (call $say (local.get 0)))"#;
    let mut wasm = started(&calling("s", &format!("{CALL_DONE} {closing}")), Engine::Winch);
    let within = wasm.closing_time().unwrap();
    assert_eq!(within, Duration::from_secs(30));
    assert_eq!(record(&mut wasm, &Event::Closing { within }).unwrap().said(), [30_000_000_000]);
}
