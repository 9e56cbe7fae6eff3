//! The call stack overflows at a depth that depends on the module alone.
//!
//! Each function here recurses, and is built so that some engine, or the variant that runs during a cut, gives
//! it a real frame far larger than its locals and operands would suggest.

mod common;

use std::thread;

use common::*;
use statite_membrane::{Bundle, Engine, Program, Reason};

const OVERFLOW: &str = "the app overflowed its call stack";

/// Makes `$down` call itself `$depth` more times.
const RECURSE: &str = "(if (local.get $depth) (then
    (call $down (i32.sub (local.get $depth) (i32.const 1)) (global.get $address) (global.get $vector))))";

fn repeat(times: usize, text: impl Fn(usize) -> String) -> String {
    (0..times).map(text).collect()
}

/// An app that calls `$down` with its input as `$depth`.
fn recursive(fields: &str, body: &str) -> Bundle {
    let fields = format!(
        "(memory 4) (table funcref (elem $down))
        (global $address (mut i32) (i32.const 64)) (global $vector (mut v128) (v128.const i64x2 3 5))
        (func $down (param $depth i32) (param $address i32) (param $vector v128) {body}) {fields}"
    );
    let on_input = "(call $down (i32.wrap_i64 (call $argument)) (global.get $address) (global.get $vector))";
    app("turn_time = '300s'", &fields, on_input)
}

/// An optimiser computes what `work` needs once, and keeps it in the frame across the call.
fn twice(work: &str) -> Bundle {
    recursive("", &format!("{work} {RECURSE} {work}"))
}

/// An optimiser computes what `work` needs before the loop, and keeps it in the frame. The loop runs once.
fn in_a_loop(before: &str, work: &str) -> Bundle {
    recursive("", &format!("{before} (loop {work} {RECURSE} (br_if 0 (i32.eqz (global.get $address))))"))
}

/// Finds the deepest call that one engine allows, and requires the same of all, with and without a cut.
fn overflows_at_one_depth(app: &Bundle) {
    let run = |engine, cutting: bool, depth: u64| {
        let mut wasm = started(app, engine);
        let _cut = cutting.then(|| wasm.begin_cut());
        record(&mut wasm, &input(depth)).map(drop).map_err(|trap| trap.to_string())
    };
    let depths: Vec<u64> = (0..10_000).collect();
    let too_deep = depths.partition_point(|&depth| run(Engine::Winch, false, depth).is_ok()) as u64;
    assert!((2..10_000).contains(&too_deep), "it overflows at {too_deep}");
    for (engine, cutting) in Engine::ALL.into_iter().flat_map(|engine| [(engine, false), (engine, true)]) {
        assert_eq!(run(engine, cutting, too_deep - 1), Ok(()), "{engine}, cutting: {cutting}");
        let why = run(engine, cutting, too_deep).unwrap_err();
        assert!(why.starts_with(OVERFLOW), "{engine}, cutting: {cutting}: {why}");
    }
}

#[test]
fn with_results_that_are_kept_for_after_the_call() {
    let product = |n| {
        format!("(i32.store (i32.const 32) (i32.mul (local.get $address) (i32.const {})))", 1_000_003 * n + 7)
    };
    overflows_at_one_depth(&twice(&repeat(400, product)));
}

/// These operations take several machine instructions each, and so have more results to keep.
#[test]
fn with_vectors_that_are_kept_for_after_the_call() {
    for operation in ["i8x16.popcnt", "f32x4.sqrt", "i32x4.trunc_sat_f32x4_u", "f64x2.convert_low_i32x4_u"] {
        let chain =
            repeat(500, |_| format!("{operation} local.tee $next global.set $vector local.get $next "));
        let work = format!("local.get $vector {chain} drop");
        overflows_at_one_depth(&recursive("", &format!("(local $next v128) {work} {RECURSE} {work}")));
    }
}

#[test]
fn with_addresses_that_only_a_cut_or_a_bounds_check_computes() {
    let store = |n| format!("(i32.store offset={} (local.get $address) (local.get $depth))", 4096 + 4 * n);
    overflows_at_one_depth(&twice(&repeat(400, store)));
    let fill = |n| format!("(memory.fill (i32.const {}) (local.get $depth) (local.get $address))", 64 + n);
    overflows_at_one_depth(&twice(&repeat(100, fill)));
}

#[test]
fn with_results_that_are_moved_out_of_a_loop() {
    let sum = |n| format!("(global.set $vector (i64x2.add (local.get $vector) (v128.const i64x2 {n} 1)))");
    overflows_at_one_depth(&in_a_loop("", &repeat(400, sum)));
}

/// Each of these is one instruction, from which a cut and the interpreter derive several values. No larger
/// real frame for its counted size is known.
#[test]
fn with_writes_whose_marks_are_moved_out_of_a_loop() {
    let store = |n| format!("(i32.store8 offset={} (local.get $address) (local.get $depth))", 40_000 + 9 * n);
    overflows_at_one_depth(&in_a_loop("", &repeat(400, store)));

    let set = |n| format!("(local.set {} (i32.add (local.get $address) (i32.const {n})))", 3 + n);
    let locals = format!("(local {}) {}", "i32 ".repeat(15), repeat(15, set));
    let copy =
        |n| format!("(memory.copy (local.get {}) (local.get 3) (local.get {}))", 3 + n % 15, 3 + n / 15);
    overflows_at_one_depth(&in_a_loop(&locals, &repeat(225, copy)));
}

#[test]
fn with_many_locals_that_meet_at_many_joins() {
    let locals = 100;
    let load = repeat(locals, |n| format!("(local.set {} (v128.load (i32.const {})))", 3 + n, 16 * n));
    let store = repeat(locals, |n| format!("(v128.store (i32.const {}) (local.get {}))", 16 * n, 3 + n));
    let rotate = repeat(locals, |n| format!("(local.set {} (local.get {}))", 2 + n, 3 + n));
    let joins = repeat(20, |n| format!("(if (i32.load (i32.const {n})) (then {rotate} (call $nothing)))"));
    let body = format!("(local {}) {load} {joins} {RECURSE} {store}", "v128 ".repeat(locals));
    overflows_at_one_depth(&recursive("(func $nothing)", &body));
}

#[test]
fn with_a_deep_operand_stack() {
    let operands = repeat(2000, |n| format!("(v128.load (i32.const {}))", 16 * n));
    let body = format!("{operands} {RECURSE} {}", "global.set $vector ".repeat(2000));
    overflows_at_one_depth(&recursive("", &body));
}

#[test]
fn with_calls_that_pass_and_return_many_vectors() {
    let vectors = "v128 ".repeat(200);
    let fields = format!(
        "(func $make (result {vectors}) {})
        (func $pass (param {vectors}) (result {vectors}) {})
        (func $take (param {vectors}))",
        "(global.get $vector)".repeat(200),
        repeat(200, |n| format!("(local.get {n})")),
    );
    let body = format!("call $make {} {RECURSE} call $take", "call $pass ".repeat(10));
    overflows_at_one_depth(&recursive(&fields, &body));
}

#[test]
fn with_indirect_calls_that_end_in_a_large_frame_which_is_not_counted() {
    let leaf = format!("(func $leaf (local {}) (drop (call $probe)))", "v128 ".repeat(16_000));
    let body = "(if (local.get $depth)
        (then (call_indirect (param i32 i32 v128)
            (i32.sub (local.get $depth) (i32.const 1)) (local.get $address) (local.get $vector) (i32.const 0)))
        (else (call $leaf)))";
    overflows_at_one_depth(&recursive(&leaf, body));
}

#[test]
fn whatever_the_stack_of_the_calling_thread() {
    let app = recursive("", RECURSE);
    let mut wasm = started(&app, Engine::Cranelift);
    let small = thread::Builder::new().stack_size(64 << 10);
    let outcome = small.spawn(move || record(&mut wasm, &input(1 << 30))).unwrap().join().unwrap();
    assert!(outcome.unwrap_err().to_string().starts_with(OVERFLOW));
}

#[test]
fn a_function_that_could_fill_the_stack_by_itself_is_rejected() {
    let app = recursive("", &"(drop (i32.const 0))".repeat(1 << 20));
    let reasons = Program::load(&app, Engine::Winch).err().expect("it is rejected").0;
    assert!(matches!(reasons[..], [Reason::Frame { .. }]), "{reasons:?}");
}
