//! Handing an app's data to its next version.

mod common;

use common::*;
use statite_membrane::{Bundle, Engine, Wasm};
use statite_protocol::{App, Emission, Event};

/// Gives the total that is kept at 64, and spoils it.
const EXPORT: &str = r#"(func (export "statite_export")
    (call $say (call $clock))
    (drop (call $export_data (i32.const 64) (i32.const 8)))
    (i64.store (i32.const 64) (i64.const -1)))"#;
const TAKE: &str =
    "(call $random (i32.const 256) (i32.const 8)) (drop (call $payload (i32.const 64) (i32.const 8)))";

/// Adds each input to a total and says it, then sets timer 5 and says the number of an effect.
fn version(limits: &str, handlers: &str) -> Bundle {
    let fields = format!(
        r#"(import "statite_v1" "export_data" (func $export_data (param i32 i32) (result i32)))
        (memory (export "memory") 1) (data (i32.const 32) "/") {handlers}"#
    );
    let on_input = "(i64.store (i32.const 64) (i64.add (i64.load (i32.const 64)) (call $argument)))
        (call $say (i64.load (i32.const 64)))
        (drop (call $timer_set (i64.const 5) (i64.const 0)))
        (call $say (call $effect (i32.const 32) (i32.const 1) (i32.const 0) (i32.const 0)))";
    app(limits, &fields, on_input)
}

fn importing(body: &str) -> String {
    format!(r#"(func (export "statite_import") (param i32) {body})"#)
}

/// The old version with a total of 40, and the event that would upgrade it.
fn running(old: &Bundle, new: &Bundle, engine: Engine) -> (Wasm, Event) {
    let (mut wasm, upgrade) = unstarted(old, new, engine);
    record(&mut wasm, &start()).unwrap();
    assert_eq!(said(&mut wasm, 40), [40, 1]);
    (wasm, upgrade)
}

#[test]
fn the_data_the_timers_and_the_count_of_effects_pass_to_the_new_version_on_every_engine() {
    let (old, new) = (version("", EXPORT), version("", &importing(TAKE)));
    let (mut source, upgrade) = running(&old, &new, Engine::Cranelift);
    let mut learner = Learner::of(&source);
    let turn = record(&mut source, &upgrade).unwrap();
    learner.catch_up(&mut source);
    assert_eq!(said(&mut restored(&new, Engine::Winch, &learner.image), 2), [42, 2]);
    assert!(matches!(turn.emitted[..], [Emission::Output { .. }]));
    for engine in Engine::ALL {
        let (mut follower, _) = running(&old, &new, engine);
        assert_eq!(replay(&mut follower, &upgrade, &turn.tape).unwrap(), turn.emitted);
        assert_eq!(state_hash(&follower), state_hash(&source));
    }
    assert_eq!(source.next_timer().unwrap().0, 5);
    assert_eq!(said(&mut restored(&new, Engine::Cranelift, &source.image().unwrap()), 2), [42, 2]);
}

#[test]
fn an_upgrade_that_fails_in_any_way_changes_nothing() {
    let exporting = |body: &str| version("", &format!(r#"(func (export "statite_export") {body})"#));
    let twice = "(drop (call $export_data (i32.const 0) (i32.const 40000)))".repeat(2);
    let (old, new) = (version("", EXPORT), version("", &importing(TAKE)));
    let small = bundle(EVERYTHING, &format!(r#"(module (memory (export "memory") 1 1) {})"#, importing("")));
    let serviceless = bundle("", &format!(r#"(module (memory (export "memory") 1) {})"#, importing("")));
    let cases = [
        (version("", ""), new.clone(), "running version does not export `statite_export`"),
        (old.clone(), version("", ""), "new version does not export `statite_import`"),
        (exporting("(i64.store (i32.const 64) (i64.const 0)) unreachable"), new.clone(), "while exporting"),
        (old.clone(), version("", &importing("(call $say (i64.const 1)) unreachable")), "while importing"),
        (old.clone(), version("start_time = '20ms'", &importing("(loop (br 0))")), "while importing"),
        (exporting(&twice), small, "more than the new version's 65536 bytes"),
        (old.clone(), serviceless, "the same service"),
    ];
    for (old, new, why) in cases {
        let (mut wasm, upgrade) = running(&old, &new, Engine::Cranelift);
        let (before, mut emitted) = (state_hash(&wasm), Vec::new());
        let trap = wasm.record(&upgrade, &mut Vec::new(), &mut emitted).unwrap_err();
        assert!(trap.why.contains(why), "{}", trap.why);
        assert_eq!((state_hash(&wasm), emitted), (before, Vec::new()), "{why}");
        assert_eq!(said(&mut wasm, 2), [42, 2]);
        assert_eq!(record(&mut wasm, &upgrade).unwrap_err().why, trap.why, "it still has its bindings");
    }
}

/// O89. The new version might have the work of an input that the upgrade would report as failed.
#[test]
fn an_upgrade_fails_and_changes_nothing_if_an_input_is_unfinished_after_the_export() {
    let begin = r#"(import "statite_v1" "input_continues" (func $continues (param i32 i64) (result i32)))
        (import "statite_v1" "input_ended" (func $ended (param i32 i64 i32 i32)))
        (memory (export "memory") 1)
        (func (export "statite_export") (call $ended (i32.const 0) (i64.const 1) (i32.const 0) (i32.const 0)))"#;
    let old = app("", begin, "(drop (call $continues (i32.const 0) (call $argument)))");
    let new = version("", &importing(TAKE));
    let with_unfinished = |tickets: &[u64]| {
        let (mut wasm, upgrade) = unstarted(&old, &new, Engine::Winch);
        record(&mut wasm, &start()).unwrap();
        tickets.iter().for_each(|&ticket| _ = record(&mut wasm, &input(ticket)).unwrap());
        (wasm, upgrade)
    };

    let (mut wasm, upgrade) = with_unfinished(&[1, 2]);
    let (before, mut emitted) = (state_hash(&wasm), Vec::new());
    let trap = wasm.record_upgrade_if_finished(new.hash(), &mut Vec::new(), &mut emitted).unwrap_err();
    assert!(trap.why.contains("not finished with 1 of its inputs"), "{}", trap.why);
    assert_eq!((state_hash(&wasm), emitted), (before, Vec::new()));
    record(&mut wasm, &upgrade).unwrap();

    let ((mut source, _), (mut follower, _), mut tape) =
        (with_unfinished(&[1]), with_unfinished(&[1]), Vec::new());
    source.record_upgrade_if_finished(new.hash(), &mut tape, &mut Vec::new()).unwrap();
    replay(&mut follower, &upgrade, &tape).unwrap();
    assert_eq!(state_hash(&follower), state_hash(&source));
}

#[test]
fn a_missing_bundle_is_the_hosts_fault_and_a_tape_that_differs_is_not() {
    let (old, new) = (version("", EXPORT), version("", &importing(TAKE)));
    let (mut source, upgrade) = running(&old, &new, Engine::Cranelift);
    let tape = record(&mut source, &upgrade).unwrap().tape;
    let (mut lacking, _) = running(&old, &old, Engine::Cranelift);
    assert!(replay(&mut lacking, &upgrade, &tape).unwrap_err().depends_on_host);
    let (mut follower, _) = running(&old, &new, Engine::Cranelift);
    assert!(!replay(&mut follower, &upgrade, &tape.repeat(2)).unwrap_err().depends_on_host);
}

#[test]
fn an_app_that_never_started_needs_neither_handler_and_the_new_version_gets_the_start() {
    let new = version("", r#"(func (export "statite_start") (param i32) (call $say (i64.const 7)))"#);
    let (mut wasm, upgrade) = unstarted(&version("", ""), &new, Engine::Cranelift);
    record(&mut wasm, &upgrade).unwrap();
    assert_eq!(record(&mut wasm, &start()).unwrap().said(), [7]);
}

#[test]
fn an_event_whose_turn_failed_reaches_the_next_version_unless_the_log_has_it_as_dropped() {
    let on_timer = |body| format!(r#"(func (export "statite_timer") (param i64) {body})"#);
    let old = version("", &(on_timer("(drop (call $clock)) unreachable") + EXPORT));
    let new = version("", &(on_timer("(call $say (local.get 0))") + &importing(TAKE)));
    let timer = Event::Timer { id: 5 };
    let ((mut source, upgrade), mut tape) = (running(&old, &new, Engine::Winch), Vec::new());
    let trap = source.record(&timer, &mut tape, &mut Vec::new()).unwrap_err();
    assert_eq!(running(&old, &new, Engine::Winch).0.replay_failed(&timer, &tape), Err(trap));

    for (tape, handled) in [(&tape[..], vec![5]), (&tape[1..], vec![])] {
        let (mut follower, _) = running(&old, &new, Engine::Winch);
        follower.on_failure(&timer, tape, true);
        record(&mut follower, &upgrade).unwrap();
        let mut moved = restored(&new, Engine::Cranelift, &follower.image().unwrap());
        let next = Event::Timer { id: moved.next_timer().unwrap().0 };
        assert_eq!(record(&mut moved, &next).unwrap().said(), handled);
        assert!(!moved.holds_inputs());
    }

    let [mut source, mut follower] = [(); 2].map(|()| running(&old, &new, Engine::Winch).0);
    [&mut source, &mut follower].into_iter().for_each(|copy| copy.on_failure(&timer, &tape, true));
    let mut earlier = Vec::new();
    statite_membrane::readings(&record(&mut source, &upgrade).unwrap().tape)
        .for_each(|it| it.append_to(&mut earlier));
    replay(&mut follower, &upgrade, &earlier).unwrap();
    assert!(
        source.holds_inputs() && !follower.holds_inputs(),
        "an earlier release's upgrade dropped the event"
    );
}

/// O1170.
#[test]
fn a_kept_timer_that_is_set_again_does_not_fire_early_unless_the_log_says_that_it_did() {
    let old = version("", &format!(r#"(func (export "statite_timer") (param i64) unreachable) {EXPORT}"#));
    let timer = Event::Timer { id: 5 };
    for (id, is_kept) in [(5, false), (6, true)] {
        let new =
            version("", &importing(&format!("(drop (call $timer_set (i64.const {id}) (i64.const -2)))")));
        let mut tape = Vec::new();
        running(&old, &new, Engine::Winch).0.record(&timer, &mut tape, &mut Vec::new()).unwrap_err();
        let [(mut source, upgrade), (mut follower, _), (mut earlier, _)] =
            [(); 3].map(|()| running(&old, &new, Engine::Winch));
        [&mut source, &mut follower, &mut earlier]
            .into_iter()
            .for_each(|copy| copy.on_failure(&timer, &tape, true));

        let tape = record(&mut source, &upgrade).unwrap().tape;
        replay(&mut follower, &upgrade, &tape).unwrap();
        // The revision is the tape's last byte.
        replay(&mut earlier, &upgrade, &tape[..tape.len() - usize::from(!is_kept)]).unwrap();
        assert_eq!([source, follower, earlier].map(|copy| copy.holds_inputs()), [is_kept, is_kept, true]);
    }
}

#[test]
fn a_kept_timer_does_not_fire_if_either_version_cancels_it() {
    let cancelling = |handlers: &str| {
        let fields = format!(
            r#"(import "statite_v1" "timer_cancel" (func $cancel (param i64))) (memory (export "memory") 1) {handlers}"#
        );
        app(
            "",
            &fields,
            "(call $say (i64.const 40)) (call $say (i64.const 1)) (drop (call $timer_set (i64.const 5) (i64.const 0)))",
        )
    };
    let (cancel, timer) = ("(call $cancel (i64.const 5))", Event::Timer { id: 5 });
    for (export, import, fired) in [(cancel, "", false), ("", cancel, false), ("", "", true)] {
        let old = cancelling(&format!(
            r#"(func (export "statite_timer") (param i64) unreachable) (func (export "statite_export") {export})"#
        ));
        let (new, mut tape) = (cancelling(&importing(import)), Vec::new());
        running(&old, &new, Engine::Winch).0.record(&timer, &mut tape, &mut Vec::new()).unwrap_err();
        let (mut wasm, upgrade) = running(&old, &new, Engine::Winch);
        wasm.on_failure(&timer, &tape, true);
        record(&mut wasm, &upgrade).unwrap();
        assert_eq!(wasm.holds_inputs(), fired);
    }
}
