//! What the source records is all that a projection needs, and all that it gets.

mod common;

use std::{thread, time::Duration};

use bytes::Bytes;
use common::*;
use statite_membrane::{Bundle, Engine, Reading, limits};
use statite_protocol::{App, Effect, Emission, Event, Seq};

fn curious() -> Bundle {
    let on_input = "(call $say (call $clock)) (call $say (call $wall_clock)) (call $say (call $probe))
        (call $random (i32.const 100) (i32.const 24)) (call $say (i64.load (i32.const 116)))
        (call $log (i32.const 2) (i32.const 200) (i32.const 5))";
    app("", r#"(memory 1) (data (i32.const 200) "hello")"#, on_input)
}

#[test]
fn replay_repeats_every_result_and_touches_no_binding() {
    let mut source = started(&curious(), Engine::Winch);
    let (mut projection, spy) = spied_on(&curious());
    let turn = record(&mut source, &input(0)).unwrap();
    assert_eq!(replay(&mut projection, &input(0), &turn.tape).unwrap(), turn.emitted);
    assert_eq!(state_hash(&projection), state_hash(&source));
    assert!(spy.0.lock().is_empty());

    record(&mut projection, &input(0)).unwrap();
    assert_eq!(*spy.0.lock(), ["wall clock", "probe", "random", "Info hello"]);
}

#[test]
fn a_tape_that_does_not_fit_is_a_divergence() {
    use Reading::*;
    let right = [Clock(5), WallClock(1), Probe(1), Random(&[0; 24])];
    let wrong: [&[Reading]; 5] = [
        &right[..3],
        &[right[0], right[1], right[2], right[3], Probe(1)],
        &[right[0], right[2], right[1], right[3]],
        &[right[0], right[1], right[2], Random(&[0; 23])],
        &[Clock(4), right[1], right[2], right[3]],
    ];
    let tape = |readings: &[Reading]| {
        let mut tape = Vec::new();
        readings.iter().for_each(|reading| reading.append_to(&mut tape));
        tape
    };
    for readings in wrong {
        let mut projection = started(&curious(), Engine::Winch);
        replay(&mut projection, &input(0), &tape(&right)).unwrap();
        let trap = replay(&mut projection, &input(0), &tape(readings)).unwrap_err();
        assert!(trap.why.contains("diverged"), "{readings:?}: {trap}");
    }
}

#[test]
fn every_engine_makes_the_same_nans() {
    let on_input = "(local $nan f64) (local.set $nan (f64.reinterpret_i64 (call $argument)))
        (call $say (i64.reinterpret_f64 (f64.add (local.get $nan) (f64.const 1))))
        (call $say (i64.reinterpret_f64 (f64.div (f64.const 0) (f64.convert_i32_u (local.get $client)))))
        (call $say (i64.reinterpret_f64 (f64.sqrt (f64.sub (f64.const 0) (f64.convert_i32_u (local.get $len))))))
        (call $say (i64.reinterpret_f64 (f64.min (local.get $nan) (f64.const 1))))
        (call $say (i64.reinterpret_f64 (f64.nearest (local.get $nan))))
        (call $say (i64.reinterpret_f64 (f64.promote_f32 (f32.demote_f64 (local.get $nan)))))
        (call $say (i64x2.extract_lane 1 (f64x2.mul (f64x2.splat (local.get $nan)) (v128.const f64x2 1 1))))
        (call $say (i64x2.extract_lane 1 (f64x2.max (f64x2.splat (local.get $nan)) (v128.const f64x2 1 1))))
        (call $say (i64x2.extract_lane 1 (f64x2.ceil (f64x2.splat (local.get $nan)))))
        (call $say (i64x2.extract_lane 1 (f64x2.promote_low_f32x4 (f32x4.demote_f64x2_zero (f64x2.splat (local.get $nan))))))";
    for engine in Engine::ALL {
        let results = said(&mut started(&app("", "(memory 1)", on_input), engine), 0xfff4_5678_9abc_def0);
        assert_eq!(results, [0x7ff8 << 48; 10], "{engine}: {results:x?}");
    }
}

#[test]
fn the_clock_keeps_pace_on_a_host_that_has_only_replayed() {
    const WAIT: Duration = Duration::from_millis(30);
    let app = app("", "(memory 1)", "(call $say (call $clock))");
    let mut source = started(&app, Engine::Cranelift);
    let base = source.image().unwrap();
    thread::sleep(WAIT);
    let turn = record(&mut source, &input(0)).unwrap();

    let mut successor = restored(&app, Engine::Winch, &base);
    replay(&mut successor, &input(0), &turn.tape).unwrap();
    thread::sleep(WAIT);
    assert!(said(&mut successor, 0)[0] >= turn.said()[0] + WAIT.as_nanos() as i64);
}

/// Sets timer `argument` for that many seconds, or cancels it if the number is negative.
fn alarm() -> Bundle {
    let on_input = "(if (i64.lt_s (call $argument) (i64.const 0))
        (then (call $timer_cancel (i64.sub (i64.const 0) (call $argument))))
        (else (call $say (i64.extend_i32_s
            (call $timer_set (call $argument) (i64.mul (call $argument) (i64.const 1000000000)))))))";
    app("", r#"(memory 1) (func (export "statite_timer") (param i64) (call $say (local.get 0)))"#, on_input)
}

/// Replays the membrane's own timer as if the source's clock had said `seconds`.
fn pulse(wasm: &mut statite_membrane::Wasm, seconds: u64) {
    let (id, _) = wasm.next_timer().unwrap();
    let mut tape = Vec::new();
    Reading::Clock(seconds * 1_000_000_000).append_to(&mut tape);
    assert_eq!(replay(wasm, &Event::Timer { id }, &tape).unwrap(), []);
}

#[test]
fn timers_longer_than_a_stay_fire_in_order_for_an_idle_app() {
    let mut wasm = started(&alarm(), Engine::Cranelift);
    for argument in [3000, 1000, 2000, -2000i64 as u64] {
        said(&mut wasm, argument);
    }
    let mut successor = restored(&alarm(), Engine::Pulley, &wasm.image().unwrap());
    pulse(&mut successor, 3000);
    for id in [1000, 3000] {
        assert_eq!(successor.next_timer(), Some((id, Duration::ZERO)));
        assert_eq!(record(&mut successor, &Event::Timer { id }).unwrap().said(), [id as i64]);
    }
    assert_eq!(record(&mut successor, &Event::Timer { id: 2000 }).unwrap().emitted, []);
}

#[test]
fn timers_are_bounded() {
    let mut wasm = started(&alarm(), Engine::Cranelift);
    for id in 0..limits::TIMERS as u64 {
        assert_eq!(said(&mut wasm, id), [0]);
    }
    assert_eq!(said(&mut wasm, 5000), [-2]);
    assert_eq!(said(&mut wasm, 5), [0], "moving a timer needs no more room");
}

#[test]
fn effects_are_numbered_across_a_move_and_bounded_until_answered() {
    let on_input = "(call $say (call $effect (i32.const 64) (i32.const 2) (i32.const 66) (i32.const 4)))";
    let app = app("", r#"(memory 1) (data (i32.const 64) "/pbody")"#, on_input);
    let mut wasm = started(&app, Engine::Cranelift);
    let first = record(&mut wasm, &input(0)).unwrap();
    assert_eq!(first.emitted[0], Emission::Effect(Effect { path: "/p".into(), body: "body".into() }));

    let mut wasm = restored(&app, Engine::Winch, &wasm.image().unwrap());
    let most = limits::UNANSWERED_EFFECTS as i64;
    for number in 2..=most {
        assert_eq!(said(&mut wasm, 0), [number]);
    }
    assert_eq!(said(&mut wasm, 0), [-2]);
    record(&mut wasm, &Event::Answer { effect: Seq(1), status: 200, body: Bytes::new() }).unwrap();
    assert_eq!(said(&mut wasm, 0), [most + 1]);
}

#[test]
fn assets_are_read_by_name() {
    let on_input = "(call $say (i64.extend_i32_s (call $asset_read
            (i32.const 64) (i32.wrap_i64 (call $argument)) (i32.const 10) (i32.const 128) (i32.const 8))))
        (call $say (i64.load (i32.const 128)))";
    let mut wasm =
        started(&app("", r#"(memory 1) (data (i32.const 64) "notes/a.txt")"#, on_input), Engine::Winch);
    assert_eq!(said(&mut wasm, 5), [-4, 0]);
    assert_eq!(said(&mut wasm, 11), [16, i64::from_le_bytes(*b"abcdef\0\0")]);
}

#[test]
fn a_sweep_of_slices_sees_one_wrong_bit_anywhere() {
    let fields = "(memory 4) (global $g (mut i64) (i64.const 0))";
    let on_input = "(if (i64.eqz (call $argument))
        (then (global.set $g (i64.const 1)))
        (else (i32.store8 (i32.wrap_i64 (call $argument)) (i32.const 1))))
        (i64.store (i32.const 8) (i64.const 0))";
    let app = app("", fields, on_input);
    let sweep =
        |wasm: &statite_membrane::Wasm| (100..105).map(|slice| wasm.digest_slice(slice)).collect::<Vec<_>>();
    let clean = sweep(&started(&app, Engine::Pulley));
    assert_eq!(sweep(&started(&app, Engine::Winch)), clean);
    for address in [0, 16, 70_000, 4 * 65536 - 1] {
        let mut wasm = started(&app, Engine::Winch);
        said(&mut wasm, address);
        assert_ne!(sweep(&wasm), clean, "{address}");
    }
}

#[test]
fn a_send_to_nobody_says_so_except_in_turns_that_were_recorded_without() {
    let import = r#"(import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32))) (memory 1)"#;
    let sends = [4, 5, 4, 5].map(|to| {
        format!("(call $say (i64.extend_i32_s (call $send (i32.const {to}) (i32.const 0) (i32.const 8))))")
    });
    let app = app("", import, &sends.concat());
    let results = |turn: &Turn| turn.said().into_iter().skip(1).step_by(2).collect::<Vec<_>>();
    let (mut source, mut projection) = (started(&app, Engine::Winch), started(&app, Engine::Winch));
    source.set_clients(&mut [statite_protocol::ClientId(4)].into_iter());
    let turn = record(&mut source, &input(0)).unwrap();
    assert_eq!(results(&turn), [0, 1, 0, 1]);
    assert_eq!(replay(&mut projection, &input(0), &turn.tape).unwrap(), turn.emitted);
    let emitted = replay(&mut source, &input(0), &[]).unwrap();
    assert_eq!(results(&Turn { tape: Vec::new(), emitted }), [0; 4]);
}
