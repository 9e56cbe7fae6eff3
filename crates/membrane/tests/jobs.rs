//! Jobs, transient outputs and presence, as an app sees them.

mod common;

use common::*;
use statite_membrane::{Bundle, Engine, Program, SystemBindings, Wasm, Worker};
use statite_protocol::{
    App, ClientId, Emission, Event, JobResult, JobRun, JobStatus, MAX_TRANSIENT, Presence, PreviousJob,
    Removal, Seq,
};

/// An input's number is the length of a job's arguments, and the app says what each submission and result was. A job
/// returns what the calls that a worker may not make have returned.
fn with_jobs(workers: &str) -> Bundle {
    let fields = r#"
        (import "statite_v1" "job_submit" (func $submit (param i32 i32 i32 i32 i32) (result i64)))
        (import "statite_v1" "job_return" (func $return (param i32 i32) (result i32)))
        (memory 32) (data (i32.const 100) "w/")
        (func $job (param i32) (result i64)
          (call $submit (i32.const 100) (i32.const 1) (i32.const 0) (local.get 0) (i32.const 0)))
        (func (export "statite_job_done") (param i64 i32 i32) (call $say (local.get 0)))
        (func (export "statite_job_run") (param i32 i32)
          (i64.store8 (i32.const 200) (call $job (i32.const 0)))
          (i32.store8 (i32.const 201) (call $broadcast (i32.const 0) (i32.const 1)))
          (i32.store8 (i32.const 202) (call $timer_set (i64.const 1) (i64.const 1)))
          (i64.store8 (i32.const 203) (call $effect (i32.const 101) (i32.const 1) (i32.const 0) (i32.const 0)))
          (drop (call $return (i32.const 200) (i32.const 4))))"#;
    app(workers, fields, "(call $say (call $job (i32.wrap_i64 (call $argument))))")
}

#[test]
fn jobs_are_declined_beyond_their_limits_on_any_copy_and_each_is_answered_once() {
    let bundle = with_jobs("[workers.w]\nunanswered_jobs = 17");
    // The turn needs eight bytes to say the number.
    let (mut wasm, most) = (started(&bundle, Engine::Cranelift), (1 << 20) - 8);
    assert_eq!(said(&mut wasm, most + 9), [-1]);
    (1..=16).for_each(|job| assert_eq!(said(&mut wasm, most), [job]));
    let mut wasm = restored(&bundle, Engine::Winch, &wasm.image().unwrap());
    assert_eq!([16 * 8 + 1, 0, 0].map(|len| said(&mut wasm, len)), [[-2], [17], [-2]]);

    let done = Event::JobDone(JobResult::new(Seq(1), JobStatus::Done, ""));
    assert_eq!([(); 2].map(|()| record(&mut wasm, &done).unwrap().said()), [vec![1], vec![]]);
    assert_eq!(said(&mut wasm, most), [18]);
    assert_eq!(said(&mut started(&with_jobs("[workers.other]"), Engine::Cranelift), 0), [-4]);
}

#[test]
fn a_worker_can_cause_nothing() {
    for engine in Engine::ALL {
        let program = Program::load(&with_jobs("[workers.w]"), engine).unwrap();
        let mut worker = Worker::new(&program, 0, Box::new(SystemBindings::default())).unwrap();
        worker.start().unwrap();
        let job =
            JobRun { job: Seq(1), args: "".into(), previous: PreviousJob::NotNeeded, is_warm_up: false };
        assert_eq!(worker.run(&job).unwrap()[..], [-3_i8 as u8; 4]);
    }
}

#[test]
fn a_module_whose_jobs_could_never_run_is_rejected() {
    for (workers, advice) in [("", "[workers.NAME]"), ("[workers.w]\nmemory_mib = 1", "workers.w.memory_mib")]
    {
        let rejection = statite_membrane::check(&with_jobs(workers)).unwrap_err().to_string();
        assert!(rejection.contains(advice), "{rejection}");
    }
}

/// Input 0 submits a job, and any other mends the fault. Until then, each result and each leaving traps. Afterwards it says
/// their numbers, and the first byte of a result.
fn faulty(extra: &str) -> Bundle {
    let fields = format!(
        r#"(import "statite_v1" "job_submit" (func $submit (param i32 i32 i32 i32 i32) (result i64)))
        (memory 1) (data (i32.const 100) "w") {extra}
        (func $mend (i32.store (i32.const 64) (i32.const 1)))
        (func $check (if (i32.eqz (i32.load (i32.const 64))) (then unreachable)))
        (func (export "statite_export")) (func (export "statite_import") (param i32) (call $mend))
        (func (export "statite_job_run") (param i32 i32))
        (func (export "statite_job_done") (param i64 i32 i32) (call $check)
          (call $say (local.get 0)) (call $say (i64.extend_i32_u (local.get 1)))
          (call $say (i64.and (call $argument) (i64.const 255))))
        (func (export "statite_left") (param i32 i32) (call $check)
          (call $say (i64.extend_i32_u (local.get 0))) (call $say (i64.extend_i32_u (local.get 1))))"#
    );
    let on_input = "(if (i64.eqz (call $argument)) (then (call $say
        (call $submit (i32.const 100) (i32.const 1) (i32.const 0) (i32.const 0) (i32.const 0)))) (else (call $mend)))";
    app("[workers.w]\nunanswered_jobs = 1", &fields, on_input)
}

const WITH_STEPS: &str = r#"(func (export "statite_retry") (param i32) (result i32) (i32.const 0))"#;

fn result() -> Event {
    Event::JobDone(JobResult::new(Seq(1), JobStatus::Done, "\x07"))
}

fn removal() -> Event {
    Event::Presence { client: ClientId(4), change: Presence::Removed(Removal::FellBehind) }
}

/// A copy that has suspended for `event`, and the event that would upgrade it.
fn suspended_by(event: &Event, bundle: &Bundle) -> (Wasm, Event) {
    let (mut wasm, upgrade) = unstarted(bundle, &faulty("(func)"), Engine::Cranelift);
    record(&mut wasm, &start()).unwrap();
    assert_eq!(said(&mut wasm, 0), [1]);
    let (mut spoiled, mut tape) = (restored(bundle, Engine::Cranelift, &wasm.image().unwrap()), Vec::new());
    spoiled.record(event, &mut tape, &mut Vec::new()).unwrap_err();
    wasm.on_failure(event, &tape, true);
    assert!(wasm.has_kept_event() && wasm.holds_inputs());
    (wasm, upgrade)
}

fn retry(wasm: &mut Wasm) -> Vec<i64> {
    let (id, _) = wasm.next_timer().unwrap();
    record(wasm, &Event::Timer { id }).unwrap().said()
}

#[test]
fn a_result_or_a_leaving_whose_turn_failed_is_kept_across_a_move_and_given_once() {
    for bundle in [faulty(""), faulty(WITH_STEPS)] {
        for (event, expected) in [(result(), &[1, 0, 7][..]), (removal(), &[4, 2])] {
            let (mut wasm, _) = suspended_by(&event, &bundle);
            said(&mut wasm, 1);
            let mut wasm = restored(&bundle, Engine::Winch, &wasm.image().unwrap());
            assert_eq!((retry(&mut wasm), retry(&mut wasm)), (expected.to_vec(), vec![]));
        }
    }
}

#[test]
fn a_new_version_is_told_that_a_kept_or_late_result_is_cancelled() {
    let cancelled = [1, JobStatus::Cancelled as i64, JobResult::cancelled(Seq(1)).body[0].into()];
    let (mut wasm, upgrade) = suspended_by(&result(), &faulty(""));
    record(&mut wasm, &upgrade).unwrap();
    assert_eq!(retry(&mut wasm), cancelled);

    let (mut wasm, upgrade) = suspended_by(&removal(), &faulty(""));
    record(&mut wasm, &upgrade).unwrap();
    assert_eq!(retry(&mut wasm), [4, 2]);
    assert_eq!(said(&mut wasm, 0), [2], "the old version's job counts against the new one's limit");
    assert_eq!(record(&mut wasm, &result()).unwrap().said(), cancelled);
}

#[test]
fn a_dropped_result_is_never_given_and_leaves_room_for_the_next_job() {
    let (mut wasm, _) = suspended_by(&result(), &faulty(""));
    wasm.drop_kept_event();
    assert!(!wasm.holds_inputs());
    said(&mut wasm, 1);
    assert_eq!(record(&mut wasm, &result()).unwrap().said(), [0; 0]);
    assert_eq!(said(&mut wasm, 0), [2]);
}

#[test]
fn a_transient_output_is_declined_beyond_its_limits() {
    // An input's lower half is the length, and its upper half the track.
    let import =
        r#"(import "statite_v1" "broadcast_transient" (func $emit (param i32 i32 i32 i32) (result i32)))"#;
    let on_input = "(drop (call $argument)) (call $say (i64.extend_i32_s
        (call $emit (i32.load (i32.const 12)) (i32.const 1) (i32.const 0) (i32.load (i32.const 8)))))";
    let mut wasm = started(&app("", &format!("{import} (memory 32)"), on_input), Engine::Cranelift);
    let turn = record(&mut wasm, &input(3 << 32 | 100_000)).unwrap();
    let Emission::Transient(output) = &turn.emitted[0] else { panic!("{turn:?}") };
    assert_eq!(
        (output.to, output.track.number(), output.is_dependent, output.payload.len()),
        (None, 3, true, 100_000)
    );
    assert_eq!([MAX_TRANSIENT as u64 + 1, 256 << 32].map(|it| said(&mut wasm, it)), [[-1], [-3]]);
}
