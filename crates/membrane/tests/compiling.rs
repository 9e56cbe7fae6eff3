//! A module that is too much for a compiler is refused, and its host lives on.

mod common;

use std::{
    fs::{self, File},
    time::{Duration, SystemTime},
};

use common::*;
use statite_membrane::{Budget, Bundle, Engine, Program, Reason, Refusals, Rejection, admit, check};

fn module(fields: &str, on_input: &str) -> Bundle {
    bundle(
        "",
        &format!(
            r#"(module (memory 1) {fields} (func $f (export "statite_input") (param i32 i32) {on_input}))"#
        ),
    )
}

/// Cranelift runs out of numbers for the globals' memory regions.
fn panics() -> Bundle {
    module(&"(global funcref (ref.func $f))".repeat(70_000), "")
}

/// Cranelift needs room for each local in each block.
fn swells() -> Bundle {
    let uses: String = (2..10_000).map(|local| format!("(drop (local.get {local}))")).collect();
    module(
        "",
        &format!(
            "(local {}) {} {uses}",
            "i32 ".repeat(10_000),
            "(block (br_if 0 (local.get 0)))".repeat(45_000)
        ),
    )
}

#[track_caller]
fn refusal<T>(outcome: Result<T, Rejection>) -> String {
    outcome.err().expect("it is refused").to_string()
}

#[test]
fn a_module_on_which_the_compiler_panics_is_refused() {
    let why = refusal(Program::load(&panics(), Engine::Cranelift));
    assert!(why.contains("cranelift cannot compile it: that crashes"), "{why}");
    assert!(refusal(admit(&panics())).contains("cannot compile it"));
}

#[test]
fn a_module_that_takes_too_much_memory_or_time_to_compile_is_refused() {
    let (ample, app) = (Budget { memory_mib: 1024, time: Duration::from_secs(600) }, swells());
    let why = refusal(Program::load_within(&app, Engine::Cranelift, Budget { memory_mib: 128, ..ample }));
    assert!(why.contains("takes over 128 MiB"), "{why}");
    let why = refusal(Program::load_within(
        &app,
        Engine::Pulley,
        Budget { time: Duration::from_millis(20), ..ample },
    ));
    assert!(why.contains("takes over 20ms of processor time"), "{why}");
}

/// Each call leaves a thousand operands for the validator to remember.
#[test]
fn a_module_that_takes_too_much_memory_to_validate_is_refused() {
    let many = format!("(func $many (result {}) unreachable)", "i32 ".repeat(1000));
    let rejection =
        check(&module(&many, &format!("{} unreachable", "call $many ".repeat(120_000)))).unwrap_err();
    assert!(matches!(rejection.0[..], [Reason::Uninspectable(_)]), "{rejection}");
}

#[test]
fn a_host_remembers_a_refusal_across_restarts_and_waits_longer_each_time() {
    let (directory, app) = (tempfile::tempdir().unwrap(), panics());
    let is_tried = || {
        let rejection = Refusals::kept_in(directory.path()).load(&app, Engine::Cranelift).err().unwrap();
        assert!(rejection.to_string().contains("cannot compile it"), "{rejection}");
        !matches!(rejection.0[..], [Reason::FailedLately(_)])
    };
    let wait_minutes = |minutes: u64| {
        let record = File::open(fs::read_dir(directory.path()).unwrap().next().unwrap().unwrap().path());
        record.unwrap().set_modified(SystemTime::now() - Duration::from_secs(60 * minutes)).unwrap();
    };
    assert!(is_tried() && !is_tried());
    wait_minutes(11);
    assert!(is_tried());
    wait_minutes(11);
    assert!(!is_tried());
}
