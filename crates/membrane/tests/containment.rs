//! An app that misbehaves ends only itself, with a reason, and in the same way on every engine.

mod common;

use std::{cell::Cell, thread, time::Duration};

use common::*;
use statite_membrane::{Bindings, Engine, Image, LogLevel, Program, Reading, Wasm, limits};

#[test]
fn each_way_to_fail_has_its_reason() {
    let fields = r#"(memory 1) (data (i32.const 64) "boom") (func $deep (call $deep))"#;
    let exhaust = "(loop (br_if 0 (i32.ne (memory.grow (i32.const 1)) (i32.const -1)))) unreachable";
    for (on_input, reason) in [
        ("(call $say (i64.const 1)) unreachable", "unreachable"),
        ("(drop (i32.div_u (i32.const 1) (local.get $client)))", "divide by zero"),
        ("(i32.store (i32.const 65533) (i32.const 0))", "out of bounds"),
        ("(i32.store offset=0xffffffff (i32.const -1) (i32.const 0))", "out of bounds"),
        ("(memory.fill (i32.const -5) (i32.const 0) (i32.const -1))", "out of bounds"),
        ("(loop (br 0))", "ran for over 200ms"),
        ("(call $deep)", "overflowed its call stack (in deep < deep"),
        (exhaust, "out of memory at its limit of 2 MiB"),
        ("(call $abort (i32.const 64) (i32.const 4))", "aborted: boom"),
        ("(call $random (i32.const -4) (i32.const 8))", "outside its memory"),
        ("(drop (call $broadcast (i32.const 65530) (i32.const 8)))", "outside its memory"),
        ("(loop (drop (call $probe)) (br 0))", "bytes of clocks, probes and randomness"),
    ] {
        let app = app("memory_mib = 2\nturn_time = '200ms'", fields, on_input);
        for (engine, cutting) in Engine::ALL.into_iter().flat_map(|engine| [(engine, false), (engine, true)])
        {
            let mut wasm = started(&app, engine);
            let _cut = cutting.then(|| wasm.begin_cut());
            let mut emitted = Vec::new();
            let trap = statite_protocol::App::record(&mut wasm, &input(0), &mut Vec::new(), &mut emitted)
                .unwrap_err();
            assert!(trap.why.contains(reason), "{engine}, {on_input}: {trap}");
            assert_eq!(trap.depends_on_host, reason.starts_with("ran for"), "{engine}: {trap}");
            assert_eq!(emitted, [], "a failed turn emits nothing");
            assert!(record(&mut wasm, &input(0)).unwrap_err().why.contains("an earlier turn failed"));
        }
    }
}

/// A turn that fitted the source's stack must fit its successor's, whose frames are another size.
#[test]
fn the_stack_overflows_at_one_depth_on_every_engine() {
    let vectors = 40;
    let load: String =
        (1..=vectors).map(|n| format!("(local.set {n} (v128.load (i32.const {})))", n * 16)).collect();
    let store: String =
        (1..=vectors).map(|n| format!("(v128.store (i32.const {}) (local.get {n}))", n * 16)).collect();
    for (locals, before, after) in [(0, "", ""), (vectors, load.as_str(), store.as_str())] {
        let fields = format!(
            "(memory 1) (table funcref (elem $down))
            (func $down (param i64) (local {}) {before}
                (if (i64.ne (local.get 0) (i64.const 0))
                    (then (call_indirect (param i64) (i64.sub (local.get 0) (i64.const 1)) (i32.const 0))))
                {after})",
            "v128 ".repeat(locals)
        );
        let app = app("", &fields, "(call $down (call $argument)) (call $down (call $argument))");
        let deepest = move |engine| {
            let depths: Vec<u64> = (0..100_000).collect();
            depths.partition_point(|&depth| record(&mut started(&app, engine), &input(depth)).is_ok())
        };
        let depths = Engine::ALL.map(deepest);
        assert!(depths[0] > 1000 && depths.iter().all(|&depth| depth == depths[0]), "{depths:?}");
    }
}

#[test]
fn memory_stops_growing_exactly_at_the_limit_and_arrives_zeroed() {
    let on_input = "(call $say (i64.extend_i32_s (memory.grow (i32.wrap_i64 (call $argument)))))
        (call $say (i64.load (i32.sub (i32.shl (memory.size) (i32.const 16)) (i32.const 8))))
        (memory.fill (i32.const 0) (i32.const 0xff) (i32.shl (memory.size) (i32.const 16)))";
    let app = app("memory_mib = 1", "(memory 1)", on_input);
    for engine in Engine::ALL {
        let mut wasm = started(&app, engine);
        assert_eq!(said(&mut wasm, 16), [-1, 0], "{engine}");
        assert_eq!(said(&mut wasm, 15), [1, 0], "{engine}");
        assert_eq!(said(&mut restored(&app, engine, &wasm.image().unwrap()), 1), [-1, -1], "{engine}");
    }
}

#[test]
fn a_turn_that_is_kept_waiting_is_not_an_endless_loop() {
    struct Frozen;

    impl Bindings for Frozen {
        fn probe(&mut self) -> u64 {
            thread::sleep(Duration::from_millis(600));
            1
        }

        fn log(&mut self, _: LogLevel, _: &str) {}
    }

    let app = app("turn_time = '100ms'", "(memory 1)", "(call $say (call $probe))");
    let mut wasm = Wasm::new(&Program::load(&app, Engine::Cranelift).unwrap(), Box::new(Frozen)).unwrap();
    record(&mut wasm, &start()).unwrap();
    assert_eq!(said(&mut wasm, 0), [1]);
}

/// On an overloaded host, every tick finds the turn under way, though it has hardly run since the last.
#[test]
fn a_turn_that_gets_little_of_a_core_is_charged_only_for_that() {
    struct Crowded;

    impl Bindings for Crowded {
        fn probe(&mut self) -> u64 {
            thread::sleep(Duration::from_millis(30));
            1
        }

        fn log(&mut self, _: LogLevel, _: &str) {}
    }

    let on_input = "(loop (drop (call $probe))
        (br_if 0 (local.tee $len (i32.sub (local.get $len) (i32.const 1)))))";
    let app = app("turn_time = '50ms'", "(memory 1)", on_input);
    for engine in Engine::ALL {
        let mut wasm = Wasm::new(&Program::load(&app, engine).unwrap(), Box::new(Crowded)).unwrap();
        record(&mut wasm, &start()).unwrap();
        record(&mut wasm, &input(0)).unwrap();
    }
}

/// The loop stands for a turn on an engine that is any number of times slower than the source's.
#[test]
fn replay_goes_on_until_the_copy_is_discarded() {
    struct DiscardedAfter(Cell<u32>);

    impl Bindings for DiscardedAfter {
        fn probe(&mut self) -> u64 {
            0
        }

        fn log(&mut self, _: LogLevel, _: &str) {}

        fn is_discarded(&self) -> bool {
            self.0.replace(self.0.get().saturating_sub(1)) == 0
        }
    }

    let app = app("turn_time = '1ms'", "(memory 1)", "(loop (br 0))");
    let ticks = DiscardedAfter(Cell::new(100));
    let mut wasm = Wasm::new(&Program::load(&app, Engine::Pulley).unwrap(), Box::new(ticks)).unwrap();
    replay(&mut wasm, &start(), &[]).unwrap();
    let trap = replay(&mut wasm, &input(0), &[]).unwrap_err();
    assert!(trap.why.contains("discarded this copy") && trap.depends_on_host, "{trap:?}");
}

#[test]
fn a_failed_turn_fails_again_for_the_same_reason() {
    let mut full_tape = Vec::new();
    (0..limits::TURN_TAPE_BYTES / 9).for_each(|_| Reading::Probe(7).append_to(&mut full_tape));
    for (on_input, tape) in [("(loop (br 0))", Vec::new()), ("(loop (drop (call $probe)) (br 0))", full_tape)]
    {
        let app = app("turn_time = '200ms'", "(memory 1)", on_input);
        let first = record(&mut started(&app, Engine::Cranelift), &input(0)).unwrap_err();
        assert_eq!(started(&app, Engine::Winch).replay_failed(&input(0), &tape), Err(first));
    }
}

#[test]
fn what_one_turn_emits_is_bounded() {
    let on_input =
        "(loop (br_if 0 (i32.eqz (call $broadcast (i32.const 0) (i32.wrap_i64 (call $argument))))))";
    let mut wasm = started(&app("", "(memory 2)", on_input), Engine::Cranelift);
    let mut outputs = |len: usize| record(&mut wasm, &input(len as u64)).unwrap().emitted.len();
    assert_eq!(outputs(1), limits::TURN_EMISSIONS);
    assert_eq!(outputs(limits::MESSAGE_BYTES), limits::TURN_EMITTED_BYTES / limits::MESSAGE_BYTES);
    assert_eq!(outputs(limits::MESSAGE_BYTES + 1), 0);
}

/// Whether or not mappings are kept for reuse, no way of getting memory may show what was there before.
#[test]
fn no_app_or_image_starts_with_an_earlier_apps_bytes() {
    let grow = "(drop (memory.grow (i32.const 48)))";
    let fill = format!("{grow} (memory.fill (i32.const 0) (i32.const 0xa5) (i32.const 0x400000))");
    let (earlier, later) = (app("", "(memory 16)", &fill), app("", "(memory 16)", grow));
    let is_blank = |image: &Image| image.memory().iter().all(|&byte| byte == 0);
    for engine in Engine::ALL {
        let mut secret = started(&earlier, engine);
        record(&mut secret, &input(0)).unwrap();
        let copy = secret.image().unwrap();
        let (header, len) = (copy.header().to_vec(), copy.memory().len());
        assert!(!is_blank(&copy));
        drop((secret, copy));

        let mut newcomer = started(&later, engine);
        let blank = Image::blank(header, len).unwrap();
        record(&mut newcomer, &input(0)).unwrap();
        assert!(is_blank(&blank) && is_blank(&newcomer.image().unwrap()), "{engine}");
    }
}

/// Each of these turns would take seconds, and has neither a loop nor a call of its own.
#[test]
fn host_calls_and_bulk_instructions_do_not_escape_the_time_limit() {
    let arguments = "(i32.const 0) (i32.const 0x4000000) (i32.const 0) (i32.const 0) (i32.const 0)";
    let fields = "(memory 1024) (table funcref (elem $asset_read))";
    for step in [
        format!("(drop (call $asset_read {arguments}))"),
        format!("(drop (call_indirect (param i32 i32 i32 i32 i32) (result i32) {arguments} (i32.const 0)))"),
        "(memory.fill (i32.const 0) (i32.const 1) (i32.const 0x4000000))".into(),
        "(memory.copy (i32.const 1) (i32.const 0) (i32.const 0x3ffffff))".into(),
    ] {
        let app = app("turn_time = '20ms'", fields, &step.repeat(2000));
        for engine in Engine::ALL {
            let outcome = record(&mut started(&app, engine), &input(0));
            assert!(outcome.is_err_and(|trap| trap.why.contains("ran for over 20ms")), "{engine}: {step}");
        }
    }
}

/// Only a copy that has diverged can loop in a turn that ended on the source.
#[test]
fn replay_ends_at_the_limit_that_its_host_chooses() {
    struct Limiting;

    impl Bindings for Limiting {
        fn probe(&mut self) -> u64 {
            0
        }

        fn log(&mut self, _: LogLevel, _: &str) {}

        fn replay_time_factor(&self) -> Option<u32> {
            Some(2)
        }
    }

    let app = app("turn_time = '10ms'", "(memory 1)", "(loop (br 0))");
    let mut wasm = Wasm::new(&Program::load(&app, Engine::Winch).unwrap(), Box::new(Limiting)).unwrap();
    replay(&mut wasm, &start(), &[]).unwrap();
    assert!(replay(&mut wasm, &input(0), &[]).unwrap_err().why.contains("ran for over 220ms"));
}
