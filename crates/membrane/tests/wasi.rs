//! WASI reaches what the manifest grants, through the membrane, and nothing else.

mod common;

use common::*;
use statite_membrane::{Bundle, Engine};

const NOTCAPABLE: i64 = 76;

/// Each input says the `errno` of `calls[argument]`, and then the eight bytes at address 512.
fn caller(manifest: &str, calls: &[&str]) -> Bundle {
    let arms = calls.iter().enumerate().map(|(number, call)| {
        format!("(if (i32.eq (i32.load (i32.const 8)) (i32.const {number})) (then (i32.store (i32.const 0) {call})))")
    });
    let arms: String = arms.collect();
    let module = format!(
        r#"(module
        (import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
        (import "statite_v1" "broadcast" (func $broadcast (param i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "clock_time_get" (func $time (param i32 i64 i32) (result i32)))
        (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_seek" (func $seek (param i32 i64 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "sock_accept" (func $accept (param i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "path_open" (func $path_open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "path_filestat_get" (func $stat (param i32 i32 i32 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_filestat_get" (func $fstat (param i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_close" (func $close (param i32) (result i32)))
        (memory 1) (data (i32.const 160) "notes/a.txt/../a.txt") (data (i32.const 192) "no/../notes")
        (data (i32.const 64) "notes/a.txt") (data (i32.const 80) "../secret") (data (i32.const 96) "one\ntwo\1b")
        (data (i32.const 128) "\00\02\00\00\04\00\00\00") (data (i32.const 136) "\60\00\00\00\08\00\00\00")
        (func $open (param i32 i32 i32) (result i32)
            (call $path_open (i32.const 3) (i32.const 0) (local.get 0) (local.get 1) (local.get 2)
                (i64.const 2) (i64.const 0) (i32.const 0) (i32.const 512)))
        (func (export "statite_input") (param i32 i32)
            (drop (call $payload (i32.const 8) (i32.const 8))) {arms}
            (drop (call $broadcast (i32.const 0) (i32.const 8)))
            (drop (call $broadcast (i32.const 512) (i32.const 8)))))"#
    );
    bundle(manifest, &module)
}

const NONDETERMINISTIC: [&str; 3] = [
    "(call $time (i32.const 0) (i64.const 0) (i32.const 512))",
    "(call $time (i32.const 1) (i64.const 0) (i32.const 512))",
    "(call $random (i32.const 512) (i32.const 8))",
];
const OPEN: &str = "(call $open (i32.const 64) (i32.const 11) (i32.const 0))";
const PRINT: &str = "(call $write (i32.const 1) (i32.const 136) (i32.const 1) (i32.const 512))";

#[test]
fn clocks_and_randomness_are_recorded() {
    let app = caller(EVERYTHING, &NONDETERMINISTIC);
    let (mut source, mut projection) = (started(&app, Engine::Cranelift), started(&app, Engine::Pulley));
    for call in 0..3 {
        let turn = record(&mut source, &input(call)).unwrap();
        assert!(matches!(turn.said()[..], [0, value] if value != 0));
        assert_eq!(replay(&mut projection, &input(call), &turn.tape).unwrap(), turn.emitted);
    }
}

#[test]
fn nothing_is_reached_without_its_grant() {
    let accept = "(call $accept (i32.const 3) (i32.const 0) (i32.const 512))";
    let calls = [&NONDETERMINISTIC[..], &[OPEN, accept, PRINT]].concat();
    let (mut wasm, spy) = spied_on(&caller("[capabilities]\noutput = true", &calls));
    let errnos: Vec<_> = (0..6).map(|call| said(&mut wasm, call)[0]).collect();
    assert_eq!(errnos, [NOTCAPABLE, NOTCAPABLE, NOTCAPABLE, 8, 52, 0]);
    assert!(spy.0.lock().is_empty());
}

#[test]
fn standard_output_becomes_log_lines() {
    let (mut wasm, spy) = spied_on(&caller(EVERYTHING, &[PRINT]));
    assert_eq!(said(&mut wasm, 0), [0, 8]);
    assert_eq!(*spy.0.lock(), ["Info one", "Info two "]);
}

#[test]
fn an_open_asset_keeps_its_place_across_a_move() {
    let read = "(call $read (i32.const 4) (i32.const 128) (i32.const 1) (i32.const 516))";
    let app = caller(
        EVERYTHING,
        &[OPEN, read, "(call $seek (i32.const 4) (i64.const -2) (i32.const 2) (i32.const 512))"],
    );
    let mut wasm = started(&app, Engine::Cranelift);
    let mut learner = Learner::of(&wasm);
    assert_eq!(said(&mut wasm, 0), [0, 4]);
    assert_eq!(said(&mut wasm, 1), [0, i64::from_le_bytes(*b"0123\x04\0\0\0")]);

    learner.catch_up(&mut wasm);
    let mut wasm = restored(&app, Engine::Winch, &learner.image);
    assert_eq!(said(&mut wasm, 1), [0, i64::from_le_bytes(*b"4567\x04\0\0\0")]);
    assert_eq!(said(&mut wasm, 2), [0, 14]);
    assert_eq!(said(&mut wasm, 1), [0, i64::from_le_bytes(*b"ef\0\0\x02\0\0\0")]);
}

#[test]
fn assets_cannot_be_written_or_left() {
    let calls = [
        "(call $open (i32.const 80) (i32.const 9) (i32.const 0))",
        "(call $open (i32.const 64) (i32.const 11) (i32.const 8))",
        "(call $open (i32.const 64) (i32.const 10) (i32.const 0))",
    ];
    let mut wasm = started(&caller(EVERYTHING, &calls), Engine::Winch);
    assert_eq!([0, 1, 2].map(|call| said(&mut wasm, call)[0]), [NOTCAPABLE, 69, 44]);
}

#[test]
fn assets_have_inodes_of_their_own_except_in_turns_that_were_recorded_without() {
    let stat = |len| {
        format!("(call $stat (i32.const 3) (i32.const 0) (i32.const 64) (i32.const {len}) (i32.const 504))")
    };
    let twice = format!("(i32.or {} (i32.or {} {}))", stat(5), NONDETERMINISTIC[0], stat(11));
    let app = caller(
        EVERYTHING,
        &[&stat(11), &stat(5), OPEN, "(call $fstat (i32.const 4) (i32.const 504))", &twice],
    );
    let (mut source, mut projection) = (started(&app, Engine::Cranelift), started(&app, Engine::Winch));
    let [file, directory, _, opened, again] = [0, 1, 2, 3, 4].map(|call| {
        let turn = record(&mut source, &input(call)).unwrap();
        assert_eq!(replay(&mut projection, &input(call), &turn.tape).unwrap(), turn.emitted);
        turn.said()
    });
    assert_ne!(file, directory);
    assert_eq!([&opened, &again], [&file; 2]);

    let emitted = replay(&mut projection, &input(0), &[]).unwrap();
    assert_eq!(Turn { tape: Vec::new(), emitted }.said(), [0, 0]);
}

fn errno_as_recorded_before(app: &Bundle, call: u64) -> i64 {
    let emitted = replay(&mut started(app, Engine::Winch), &input(call), &[]).unwrap();
    Turn { tape: Vec::new(), emitted }.said()[0]
}

#[test]
fn a_standard_stream_can_be_closed_and_stays_closed_across_a_move() {
    let app = caller(EVERYTHING, &["(call $close (i32.const 1))", PRINT]);
    let mut wasm = started(&app, Engine::Winch);
    assert_eq!(said(&mut wasm, 0)[0], 0);
    let mut wasm = restored(&app, Engine::Winch, &wasm.image().unwrap());
    assert_eq!([0, 1].map(|call| said(&mut wasm, call)[0]), [8, 8]);
    assert_eq!(errno_as_recorded_before(&app, 0), 8);
}

#[test]
fn a_path_leads_only_through_directories() {
    let calls = [(160, 12), (160, 13), (160, 20), (192, 11), (160, 6)]
        .map(|(at, len)| format!("(call $open (i32.const {at}) (i32.const {len}) (i32.const 0))"));
    let app = caller(EVERYTHING, &calls.each_ref().map(String::as_str));
    let mut wasm = started(&app, Engine::Winch);
    assert_eq!([0, 1, 2, 3, 4].map(|call| said(&mut wasm, call)[0]), [54, 54, 54, 44, 0]);
    assert_eq!(errno_as_recorded_before(&app, 0), 0);
}
