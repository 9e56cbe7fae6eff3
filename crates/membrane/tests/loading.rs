//! A module that could not be moved safely is rejected when it is loaded, with the reason.

mod common;

use std::sync::Arc;

use common::*;
use proptest::prelude::*;
use statite_membrane::{Bundle, Engine, Program};

const HANDLER: &str = r#"(func (export "statite_input") (param i32 i32))"#;

fn rejection(module: &str) -> String {
    Program::load(&bundle("", module), Engine::Cranelift).err().expect(module).to_string()
}

#[test]
fn each_obstacle_is_named() {
    for (fields, reason) in [
        ("(memory 1 1 shared)", "threads"),
        ("(memory 1) (func (drop (i32.atomic.load (i32.const 0))))", "threads"),
        ("(memory 1) (memory 1)", "several memories"),
        ("(memory i64 1)", "64-bit memory"),
        ("(memory 1) (type (struct (field i32)))", "garbage-collected"),
        ("(memory 1) (table 1 externref)", "externref"),
        ("(memory 1) (func $f (return_call $f))", "tail calls"),
        ("(memory 1) (tag $t) (func (throw $t))", "exception handling"),
        ("(memory 1) (func (param v128) (drop (i32x4.relaxed_trunc_f32x4_s (local.get 0))))", "relaxed SIMD"),
        ("(memory 1) (table 1 funcref) (func (table.set (i32.const 0) (ref.null func)))", "table.set"),
        (
            "(memory 1) (table 1 funcref) (func (drop (table.grow (ref.null func) (i32.const 1))))",
            "table.grow",
        ),
        (r#"(memory 1) (data $d "x") (func (data.drop $d))"#, "data.drop"),
        ("(memory 1) (global (mut funcref) (ref.null func))", "holds a reference"),
        ("(memory 1) (table 2000000 funcref)", "table elements"),
        (r#"(memory 1) (data (i32.const 65536) "x")"#, "data segment"),
        ("(memory 2000)", "limits.memory_mib"),
        ("", "defines no memory"),
        (r#"(import "env" "memory" (memory 1))"#, "defines no memory"),
        (r#"(import "env" "system" (func)) (memory 1)"#, "env.system"),
        (r#"(import "statite_v2" "clock" (func (result i64))) (memory 1)"#, "statite_v2.clock"),
        (r#"(import "statite_v1" "clock" (func (result i64))) (memory 1)"#, "add `clock = true`"),
        (r#"(import "statite_v1" "payload" (func)) (memory 1)"#, "(i32, i32) -> (i32)"),
        (r#"(memory 1) (func (export "statite_timer") (param i32))"#, "(i64) -> ()"),
        (r#"(memory 1) (func (export "statite_imput"))"#, "statite_imput"),
        (r#"(memory 1) (func (export "_start"))"#, "reactor"),
    ] {
        let rejection = rejection(&format!("(module {fields} {HANDLER})"));
        assert!(rejection.contains(reason), "{fields}: {rejection}");
    }
    assert!(rejection("(module (memory 1))").contains("no handler"));
    assert!(rejection("(component)").contains("component"));
}

#[test]
fn all_obstacles_are_reported_at_once() {
    let rejection = rejection(r#"(module (import "env" "system" (func)))"#);
    assert_eq!(rejection.lines().count(), 4, "{rejection}");
}

#[test]
fn a_feature_that_hosts_lack_does_not_hide_the_other_obstacles() {
    let rejection = rejection(
        r#"(module (import "env" "system" (func)) (import "statite_v1" "clock" (func (result i64)))
            (memory i64 0x1_0000_0000_0000) (data (i64.const 0) "x") (table 1 funcref) (tag $t)
            (func $f (table.set (i32.const 0) (ref.null func)) (throw $t) (return_call $f)))"#,
    );
    let reasons = [
        "exception",
        "tail calls",
        "64-bit",
        "env.system",
        "clock = true",
        "table.set",
        "memory_mib",
        "no handler",
    ];
    assert_eq!(rejection.lines().count(), 1 + reasons.len(), "{rejection}");
    assert!(
        rejection.lines().skip(1).zip(reasons).all(|(line, reason)| line.contains(reason)),
        "{rejection}"
    );
}

#[test]
fn a_process_compiles_a_bundle_once_for_each_engine() {
    let load =
        |engine| Program::load(&bundle("", &format!("(module (memory 1) {HANDLER})")), engine).unwrap();
    assert!(Arc::ptr_eq(&load(Engine::Winch), &load(Engine::Winch)));
    assert_eq!(load(Engine::Pulley).engine(), Engine::Pulley);
}

#[test]
fn data_and_start_functions_apply_at_birth_and_never_again() {
    let fields = r#"(memory 1) (data (i32.const 64) "\05") (data $late "\09")
        (func $init (i64.store (i32.const 64) (i64.mul (i64.load (i32.const 64)) (i64.const 2)))) (start $init)
        (func (export "_initialize") (i64.store (i32.const 64) (i64.add (i64.load (i32.const 64)) (i64.const 1))))"#;
    let on_input = "(call $say (i64.load (i32.const 64)))
        (memory.init $late (i32.const 72) (i32.const 0) (i32.const 1)) (call $say (i64.load (i32.const 72)))";
    let app = app("", fields, on_input);
    for engine in Engine::ALL {
        let image = started(&app, engine).image().unwrap();
        assert_eq!(said(&mut restored(&app, engine, &image), 0), [11, 9], "{engine}");
    }
}

proptest! {
    #[test]
    fn a_damaged_module_is_rejected_or_runs(damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..3)) {
        let whole = app("turn_time = '50ms'", r#"(memory 1) (data (i32.const 9) "x")"#, "(call $say (call $clock))");
        let mut module = whole.module().to_vec();
        for (at, byte) in damage {
            *at.get_mut(&mut module) = byte;
        }
        let damaged = Bundle::new(whole.manifest(), &module, whole.assets()).unwrap();
        if Program::load(&damaged, Engine::Winch).is_ok() {
            let mut wasm = born(&damaged, Engine::Winch);
            let _ = record(&mut wasm, &start()).and_then(|_| record(&mut wasm, &input(0)));
        }
    }
}
