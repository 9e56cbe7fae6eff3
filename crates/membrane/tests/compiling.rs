//! A module that is too much for a compiler is refused, and its host lives on.

mod common;

use std::{
    fs::{self, File},
    time::{Duration, SystemTime},
};

use common::*;
use statite_membrane::{Budget, Bundle, Engine, Program, Reason, Rejection, Verdicts, admit, check};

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
        let rejection =
            Verdicts::kept_in(directory.path(), [0; 32]).load(&app, Engine::Cranelift).err().unwrap();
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

#[test]
fn only_a_hosts_own_whole_code_is_taken_from_its_disk() {
    let directory = tempfile::tempdir().unwrap();
    let large = |fill: &str| module(&format!(r#"(data "{}")"#, fill.repeat(128 << 10)), "");
    let (app, other_app) = (large("a"), large("b"));
    let path = |app: &Bundle| directory.path().join(format!("{}.code", blake3::Hash::from(app.hash())));
    // Returns whether the file was written.
    let compile = |app: &Bundle, engine, secret| {
        let _ = File::open(path(app)).and_then(|file| file.set_modified(SystemTime::UNIX_EPOCH));
        Verdicts::kept_in(directory.path(), [secret; 32]).compile_ahead(app, engine).unwrap();
        fs::metadata(path(app)).unwrap().modified().unwrap() != SystemTime::UNIX_EPOCH
    };
    assert!(compile(&app, Engine::Winch, 1) && !compile(&app, Engine::Winch, 1));
    let own = fs::read(path(&app)).unwrap();

    let foreign = [(&app, Engine::Winch, 2), (&app, Engine::Pulley, 1), (&other_app, Engine::Winch, 1)];
    let foreign = foreign.map(|(app, engine, secret)| {
        assert!(compile(app, engine, secret));
        fs::read(path(app)).unwrap()
    });
    let mut rotten = own.clone();
    rotten[own.len() / 2] ^= 1;
    for bytes in foreign.into_iter().chain([rotten, own[..own.len() - 1].to_vec(), Vec::new()]) {
        fs::write(path(&app), bytes).unwrap();
        assert!(compile(&app, Engine::Winch, 1));
    }

    assert!(!compile(&app, Engine::Winch, 1));
    Verdicts::kept_in(directory.path(), [1; 32]).load(&app, Engine::Winch).unwrap();
    assert_eq!(fs::metadata(path(&app)).unwrap().modified().unwrap(), SystemTime::UNIX_EPOCH);
}

#[test]
fn code_is_not_kept_on_a_disk_that_cannot_spare_it() {
    let directory = tempfile::tempdir().unwrap();
    let app = module(&format!(r#"(data "{}")"#, "c".repeat(128 << 10)), "");
    let verdicts = Verdicts::kept_in(directory.path(), [0; 32]).within_room(|_| false);
    assert!(verdicts.compile_ahead(&app, Engine::Winch).unwrap_err().contains("cannot store"));
    verdicts.load(&app, Engine::Winch).unwrap();
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
