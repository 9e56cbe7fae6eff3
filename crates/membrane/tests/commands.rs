//! A program with a `main` that blocks is the same program on every engine, however often it moves while blocked.

mod common;

use std::time::Duration;

use bytes::Bytes;
use common::*;
use statite_membrane::{Bindings, Bundle, Engine, Finish, LogLevel, Program, Reason, Wasm, check, limits};
use statite_protocol::{App, ClientId, Emission, Event};

/// `$read` and `$write` make one call each, and return how many bytes it moved. `$argument` reads a number.
const LIBRARY: &str = r#"
    (import "wasi_snapshot_preview1" "fd_read" (func $fd_read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $fd_write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "args_get" (func $args_get (param i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "environ_get" (func $environ_get (param i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (memory (export "memory") 40)
    (func $read (param $at i32) (param $len i32) (result i32)
        (i32.store (i32.const 0) (local.get $at)) (i32.store (i32.const 4) (local.get $len))
        (drop (call $fd_read (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 8))) (i32.load (i32.const 8)))
    (func $write (param $fd i32) (param $at i32) (param $len i32) (result i32)
        (i32.store (i32.const 0) (local.get $at)) (i32.store (i32.const 4) (local.get $len))
        (drop (call $fd_write (local.get $fd) (i32.const 0) (i32.const 1) (i32.const 8))) (i32.load (i32.const 8)))
    (func $argument (result i64) (drop (call $read (i32.const 16) (i32.const 8))) (i64.load (i32.const 16)))
    (func $say (param i64)
        (i64.store (i32.const 24) (local.get 0)) (drop (call $write (i32.const 1) (i32.const 24) (i32.const 8))))"#;

const JOINED: Event = Event::Joined { client: ClientId(0) };

fn command(manifest: &str, fields: &str, main: &str) -> Bundle {
    let module = format!(r#"(module {LIBRARY} {fields} (func (export "_start") {main}))"#);
    bundle(manifest, &module).resumable().unwrap()
}

/// Runs each turn on another engine, from a base that was cut during the turn before, beside a copy that only replays.
struct Moving {
    bundle: Bundle,
    source: Wasm,
    unmoved: Wasm,
    turns: usize,
}

impl Moving {
    fn new(bundle: Bundle) -> Self {
        let born = || born(&bundle, Engine::Cranelift);
        let mut moving = Self { source: born(), unmoved: born(), bundle, turns: 0 };
        assert_eq!(moving.turn(&start()), b"", "no client has joined");
        moving
    }

    /// Returns what clients were sent.
    fn turn(&mut self, event: &Event) -> Vec<u8> {
        let mut cut = self.source.begin_cut();
        cut.copy().unwrap();
        let turn = record(&mut self.source, event).unwrap();
        let base = loop {
            match self.source.finish_cut(cut) {
                Finish::Done(image, _) => break image,
                Finish::Again(again) => cut = again,
                Finish::Foreign | Finish::Failed => panic!("the cut was begun here, and no turn failed"),
            }
            cut.copy().unwrap();
        };
        self.turns += 1;
        self.source = restored(&self.bundle, Engine::ALL[self.turns % Engine::ALL.len()], &base);
        assert_eq!(replay(&mut self.unmoved, event, &turn.tape).unwrap(), turn.emitted);
        assert_eq!(state_hash(&self.source), state_hash(&self.unmoved));
        let broadcast = |emission| match emission {
            Emission::Output { to: None, payload } => payload,
            other => panic!("a command only broadcasts, and this one emitted {other:?}"),
        };
        turn.emitted.into_iter().flat_map(broadcast).collect()
    }

    fn said(&mut self, argument: u64) -> u64 {
        u64::from_le_bytes(self.turn(&input(argument)).try_into().unwrap())
    }

    /// Fires the next timer without waiting for it.
    fn wake(&mut self) -> Vec<u8> {
        let (id, _) = self.source.next_timer().unwrap();
        self.turn(&Event::Timer { id })
    }
}

fn text(payload: impl Into<Bytes>) -> Event {
    Event::Input { client: ClientId(0), payload: payload.into() }
}

/// Recurses through a table as deep as its first input says, and reads its second there. Each frame then adds its
/// depth five times, from a local of each type.
fn recursive() -> Bundle {
    let down = "(table funcref (elem $down)) (type $down (func (param i32) (result i64)))
        (func $down (param $n i32) (result i64) (local $wide i64) (local $single f32) (local $double f64) (local $lanes v128)
            (if (i32.eqz (local.get $n)) (then (return (call $argument))))
            (i32.store (i32.const 32) (local.get $n))
            (local.set $wide (i64.load32_u (i32.const 32)))
            (local.set $single (f32.convert_i32_u (i32.load (i32.const 32))))
            (local.set $double (f64.convert_i32_u (i32.load (i32.const 32))))
            (local.set $lanes (v128.load32_splat (i32.const 32)))
            (call_indirect (type $down) (i32.sub (local.get $n) (i32.const 1)) (i32.const 0))
            (i64.add (i64.extend_i32_u (local.get $n))) (i64.add (local.get $wide))
            (i64.add (i64.trunc_f32_u (local.get $single))) (i64.add (i64.trunc_f64_u (local.get $double)))
            (i64.add (i64.extend_i32_u (i32x4.extract_lane 3 (local.get $lanes)))))";
    command(EVERYTHING, down, "(loop (call $say (call $down (i32.wrap_i64 (call $argument)))) (br 0))")
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_locals_of_every_type_survive_moves_deep_in_a_call_stack() {
    let mut moving = Moving::new(recursive());
    for depth in [0, 1, 40, 700, 3] {
        assert_eq!(moving.turn(&input(depth)), b"");
        assert_eq!(moving.turn(&JOINED), b"", "an event that it is not waiting for changes nothing");
        assert_eq!(moving.said(1000), 1000 + 5 * depth * (depth + 1) / 2);
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_stack_too_large_to_save_fails_at_one_depth_on_every_engine_and_during_a_cut() {
    let bundle = recursive();
    let block_at = |engine, is_cutting: bool, depth| {
        let mut wasm = started(&bundle, engine);
        let _cut = is_cutting.then(|| wasm.begin_cut());
        record(&mut wasm, &input(depth))
    };
    let depths: Vec<u64> = (0..4000).collect();
    let limit = depths.partition_point(|&depth| block_at(Engine::Cranelift, false, depth).is_ok()) as u64;
    for (engine, is_cutting) in Engine::ALL.into_iter().flat_map(|engine| [(engine, false), (engine, true)]) {
        block_at(engine, is_cutting, limit - 1).unwrap();
        let trap = block_at(engine, is_cutting, limit).unwrap_err();
        assert!(trap.why.contains("bytes of locals") && !trap.depends_on_host, "{engine}: {trap:?}");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_the_memory_that_unwinding_borrows_is_put_back() {
    let main = "(memory.fill (i32.const 32) (i32.const 7) (i32.const 65504)) (drop (call $argument))
        (drop (call $write (i32.const 1) (i32.const 32) (i32.const 65504))) (drop (call $argument))";
    assert_eq!(Moving::new(command(EVERYTHING, "", main)).turn(&input(0)), [7; 65504]);
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_writing_waits_for_a_client_and_carries_on_past_one_turns_limit() {
    let main = "(local $at i32) (local.set $at (i32.const 65536))
        (loop (i32.store (local.get $at) (local.get $at))
            (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 4))) (i32.const 2621440))))
        (local.set $at (i32.const 65536))
        (loop (local.set $at (i32.add (local.get $at)
                (call $write (i32.const 1) (local.get $at) (i32.sub (i32.const 2621440) (local.get $at)))))
            (br_if 0 (i32.lt_u (local.get $at) (i32.const 2621440))))
        (drop (call $argument))";
    let mut moving = Moving::new(command("[capabilities]\noutput = true", "", main));
    assert_eq!(moving.source.next_timer(), None);
    let parts = [moving.turn(&JOINED), moving.wake(), moving.wake()];
    assert_eq!(parts[0].len(), limits::TURN_EMITTED_BYTES);
    assert!(parts.concat().into_iter().eq((65536..2621440u32).step_by(4).flat_map(u32::to_le_bytes)));
    assert_eq!(moving.source.next_timer(), None);
}

/// Sleeps for an hour, and then copies its input to its output.
fn sleeper() -> Bundle {
    let main = "(i32.store (i32.const 116) (i32.const 1)) (i64.store (i32.const 124) (i64.const 3_600_000_000_000))
        (drop (call $poll (i32.const 100) (i32.const 200) (i32.const 1) (i32.const 8)))
        (loop (drop (call $write (i32.const 1) (i32.const 300) (call $read (i32.const 300) (i32.const 3)))) (br 0))";
    command(EVERYTHING, "", main)
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_sleep_and_the_input_that_came_during_it_move_with_the_program() {
    let mut moving = Moving::new(sleeper());
    for part in ["while ", "it ", "slept"] {
        assert_eq!(moving.turn(&text(part)), b"");
    }
    assert_eq!(moving.turn(&Event::Timer { id: 0 }), b"", "what was left unread gets a turn of its own");
    assert_eq!(moving.wake(), b"while it slept");
    assert!(moving.source.next_timer().is_some_and(|(id, due)| id != 0 && due <= Duration::from_secs(1)));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_unread_input_is_bounded() {
    let mut moving = Moving::new(sleeper());
    moving.turn(&text(vec![0; limits::UNREAD_INPUT_BYTES]));
    let trap = record(&mut moving.source, &text("x")).unwrap_err();
    assert!(trap.why.contains("still to read") && !trap.depends_on_host, "{trap:?}");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_arguments_and_environment_come_from_the_manifest() {
    let manifest = format!("{EVERYTHING}[command]\nargs = ['-v']\nenv.A = 'b'\nstderr = 'output'");
    let main = "(drop (call $args_get (i32.const 100) (i32.const 200)))
        (drop (call $environ_get (i32.const 120) (i32.const 208)))
        (drop (call $write (i32.const 2) (i32.const 200) (i32.const 12)))
        (drop (call $write (i32.const 1) (i32.load (i32.const 104)) (i32.const 2))) (drop (call $argument))";
    assert_eq!(Moving::new(command(&manifest, "", main)).turn(&JOINED), b"test\0-v\0A=b\0-v");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_exiting_fails_the_turn_with_what_was_last_written() {
    let main = "(if (i64.eqz (call $argument)) (then return))
        (drop (call $write (i32.const 2) (i32.const 100) (i32.const 9))) (call $exit (i32.const 3))";
    let bundle = command(EVERYTHING, r#"(data (i32.const 100) "bad line\n")"#, main);
    for (argument, reason) in
        [(0, "exited with status 0"), (1, "exited with status 3 after writing: bad line")]
    {
        let trap = record(&mut started(&bundle, Engine::Winch), &input(argument)).unwrap_err();
        assert!(trap.why.contains(reason) && !trap.depends_on_host, "{trap:?}");
    }
}

/// Reads into a buffer of its own, as C libraries do. It answers `a`, prints 1.5 MiB for `d`, and exits on `q`.
fn shell() -> Moving {
    let main = "(local $at i32) (local $end i32) (local $byte i32) (local $left i32)
        (loop $next
            (if (i32.eq (local.get $at) (local.get $end)) (then
                (local.set $at (i32.const 100))
                (local.set $end (i32.add (local.get $at) (call $read (local.get $at) (i32.const 1024))))))
            (local.set $byte (i32.load8_u (local.get $at)))
            (local.set $at (i32.add (local.get $at) (i32.const 1)))
            (if (i32.eq (local.get $byte) (i32.const 97)) (then (call $say (i64.const 7))))
            (if (i32.eq (local.get $byte) (i32.const 100)) (then
                (local.set $left (i32.const 0x180000))
                (loop (br_if 0 (local.tee $left
                    (i32.sub (local.get $left) (call $write (i32.const 1) (i32.const 0x10000) (local.get $left))))))))
            (br_if $next (i32.ne (local.get $byte) (i32.const 113))))";
    Moving::new(command("[capabilities]\noutput = true", "", main))
}

impl Moving {
    /// Fires timers, and drops those whose turns fail, as a session does. Returns what was sent, and how many failed.
    fn run_until_idle(&mut self) -> (Vec<u8>, usize) {
        let (mut sent, mut failures) = (Vec::new(), 0);
        while let Some((id, _)) = self.source.next_timer() {
            let event = Event::Timer { id };
            let mut trial = restored(&self.bundle, Engine::Winch, &self.source.image().unwrap());
            if record(&mut trial, &event).is_ok() {
                sent.extend(self.turn(&event));
            } else {
                failures += 1;
                [&mut self.source, &mut self.unmoved].into_iter().for_each(|copy| copy.discard(&event));
            }
        }
        (sent, failures)
    }

    /// Runs an input, or drops it and says why it fails, as a session does.
    fn offer(&mut self, event: &Event) -> Option<String> {
        let mut trial = restored(&self.bundle, Engine::Winch, &self.source.image().unwrap());
        let failure = record(&mut trial, event).err();
        match failure {
            None => drop(self.turn(event)),
            Some(_) => [&mut self.source, &mut self.unmoved].into_iter().for_each(|copy| copy.discard(event)),
        }
        failure.map(|trap| trap.why)
    }

    fn expect_an_answer(&mut self) {
        let turn = record(&mut self.source, &text("a\n"));
        assert!(turn.is_ok_and(|turn| turn.said() == [7]), "the command is wedged");
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_line_that_fails_in_a_later_turn_is_dropped_and_no_other_is() {
    let mut moving = shell();
    assert_eq!(moving.turn(&text("d\nq\nq\na\n")).len(), limits::TURN_EMITTED_BYTES);
    assert_eq!(moving.turn(&text("a\n")).len(), 1 << 19, "this input is not blamed for the earlier one");
    assert!(moving.source.holds_inputs());
    assert_eq!(moving.run_until_idle(), (7u64.to_le_bytes().repeat(2), 2));
    moving.expect_an_answer();
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_one_line_that_prints_for_two_turns_and_then_exits_is_survived() {
    let mut moving = shell();
    let failure = moving.offer(&text("dq\n"));
    moving.run_until_idle();
    moving.expect_an_answer();
    assert!(failure.is_some_and(|why| why.contains("in a later turn") && why.contains("exited")));
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_line_that_is_left_over_and_fails_in_its_second_turn_is_survived() {
    let mut moving = shell();
    assert_eq!(moving.offer(&text("d\ndq\na\n")), None);
    assert_eq!(moving.run_until_idle().1, 1);
    moving.expect_an_answer();
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_binary_input_that_waits_fails_with_no_other_input() {
    for (inputs, answers, failures) in
        [(["a\n", "q\n", "a\n", "a\0\n"], 3, 1), (["\0a", "\0\nq", "a\nq\na", "\0a"], 4, 2)]
    {
        let mut moving = shell();
        moving.turn(&text("dddd\n"));
        inputs.into_iter().for_each(|input| _ = moving.turn(&text(input)));
        let (sent, failed) = moving.run_until_idle();
        assert_eq!(
            (sent.iter().filter(|&&byte| byte == 7).count(), failed),
            (answers, failures),
            "{inputs:?}"
        );
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_binary_input_that_was_recorded_as_part_of_one_stream_is_replayed_so() {
    let mut wasm = started(&sleeper(), Engine::Winch);
    let mut earlier = restored(&sleeper(), Engine::Winch, &wasm.image().unwrap());
    let tape = record(&mut wasm, &text("\0")).unwrap().tape;
    replay(&mut earlier, &text("\0"), &tape[..tape.len() - 1]).unwrap();
    let [new, old] = [wasm, earlier].map(|copy| copy.image().unwrap());
    // They differ only in the list of parts, which has one of one byte, or is empty.
    let same = new.header().iter().zip(old.header()).take_while(|(new, old)| new == old).count();
    let after = old.header()[same..].strip_prefix(&[0]).unwrap();
    assert_eq!(new.header()[same..], [&[1, 1], after].concat());
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_sleep_whose_last_turn_has_failed_begins_again() {
    let main =
        "(i32.store (i32.const 216) (i32.const 1)) (i64.store (i32.const 224) (i64.const 3600_000_000_000))
        (loop (drop (call $poll (i32.const 200) (i32.const 300) (i32.const 1) (i32.const 8)))
            (call $say (i64.const 7)) (br 0))";
    let wake = Event::Timer { id: 0 };
    let mut moving = Moving::new(command("[capabilities]\nclock = true\noutput = true", "", main));
    moving.turn(&JOINED);
    [&mut moving.source, &mut moving.unmoved].into_iter().for_each(|copy| copy.discard(&wake));
    let moved = restored(&moving.bundle, Engine::Winch, &moving.source.image().unwrap());
    for copy in [&moving.unmoved, &moved] {
        assert_eq!(copy.next_timer(), Some((0, Duration::ZERO)), "nothing would wake the program");
        assert!(copy.has_steps(), "an operator would be told that the timer is dropped");
    }
    assert_eq!([moving.turn(&wake), moving.turn(&wake)], [&[][..], &7u64.to_le_bytes()]);
}

/// Sleeps for an hour as many times as its input says, and then exits.
fn sleeps_and_exits(times: u64) -> Result<(), String> {
    let main = "(local $left i64) (local.set $left (call $argument))
        (i32.store (i32.const 216) (i32.const 1)) (i64.store (i32.const 224) (i64.const 3600_000_000_000))
        (loop (drop (call $poll (i32.const 200) (i32.const 300) (i32.const 1) (i32.const 8)))
            (br_if 0 (i64.ne (local.tee $left (i64.sub (local.get $left) (i64.const 1))) (i64.const 0))))";
    let manifest = "[capabilities]\nclock = true\n[limits]\nturn_time = '1m'";
    record(&mut started(&command(manifest, "", main), Engine::Winch), &input(times))
        .map(drop)
        .map_err(|it| it.why)
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_line_that_sleeps_and_then_exits_fails_at_once() {
    assert!(sleeps_and_exits(100).is_err_and(|why| why.contains("exited")), "the command will be wedged");
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_line_that_sleeps_and_then_takes_much_memory_fails_at_once_if_it_ever_will() {
    let main = "(local $pages i32) (loop (local.set $pages (i32.wrap_i64 (call $argument)))
        (i32.store (i32.const 216) (i32.const 1)) (i64.store (i32.const 224) (i64.const 3600_000_000_000))
        (drop (call $poll (i32.const 200) (i32.const 300) (i32.const 1) (i32.const 8)))
        (loop (if (i32.lt_s (memory.grow (i32.const 16)) (i32.const 0)) (then (call $exit (i32.const 1))))
            (br_if 0 (i32.lt_u (memory.size) (local.get $pages))))
        (br 0))";
    let bundle =
        command("[capabilities]\nclock = true\n[limits]\nturn_time = '1m'\nmemory_mib = 128", "", main);
    let grow_to = |mib: u64| record(&mut started(&bundle, Engine::Winch), &input(16 * mib)).map(drop);
    grow_to(100).unwrap();
    assert!(grow_to(200).is_err_and(|trap| trap.why.contains("exited")), "the command will be wedged");
}

/// Stands still for longer than a turn may take, when it is asked for room for a second duplicate.
struct Freezing;

impl Bindings for Freezing {
    fn probe(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: LogLevel, _: &str) {}

    fn reserve_memory(&mut self, bytes: u64, _: bool) -> bool {
        if bytes > 64 << 20 {
            std::thread::sleep(Duration::from_millis(2100));
        }
        true
    }
}

#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
fn wasm_toolchain_a_line_that_will_exit_fails_at_once_although_its_host_freezes() {
    let sleep = "(drop (call $poll (i32.const 200) (i32.const 300) (i32.const 1) (i32.const 8)))";
    let main = format!(
        "(drop (call $argument))
        (i32.store (i32.const 216) (i32.const 1)) (i64.store (i32.const 224) (i64.const 3600_000_000_000))
        {sleep} (drop (memory.grow (i32.const 320))) {sleep}"
    );
    let bundle =
        command("[capabilities]\nclock = true\n[limits]\nturn_time = '2s'\nmemory_mib = 128", "", &main);
    let mut wasm = Wasm::new(&Program::load(&bundle, Engine::Winch).unwrap(), Box::new(Freezing)).unwrap();
    record(&mut wasm, &start()).unwrap();
    let outcome = record(&mut wasm, &input(0));
    assert!(outcome.is_err_and(|trap| trap.why.contains("exited")), "the command will be wedged");
}

/// Known issue H7: the turns of a line are tried in advance only so far.
#[test]
#[ignore = "needs a WebAssembly toolchain: run `cargo xtask test-apps`"]
#[should_panic(expected = "the command will be wedged")]
fn wasm_toolchain_a_line_that_exits_after_thousands_of_turns_fails_at_once() {
    assert!(sleeps_and_exits(5000).is_err(), "the command will be wedged");
}

/// Hosts do not trust whoever bundled the app, so these modules only claim to have been transformed.
fn forged(start_unwind: &str, main: &str) -> Bundle {
    let module = format!(
        r#"(module {LIBRARY} (@custom "statite:resumable" "") (func (export "_start") {main})
            (func (export "asyncify_start_unwind") (param i32) {start_unwind}) (func (export "asyncify_stop_unwind"))
            (func (export "asyncify_start_rewind") (param i32)) (func (export "asyncify_stop_rewind")))"#
    );
    bundle(EVERYTHING, &module)
}

#[test]
fn a_module_cannot_recurse_through_the_host_while_it_unwinds() {
    let rejection = check(&forged("(drop (call $argument))", "")).unwrap_err();
    assert_eq!(rejection.0, [Reason::OwnAsyncify]);
}

#[test]
fn a_module_that_unwinds_wrongly_fails_its_own_turn_on_every_engine() {
    let block = "(drop (call $argument))";
    for (main, reason) in [
        (format!("{block} {block}"), "cannot be resumed"),
        (format!("{block} (i32.store (i32.const 0) (i32.const -1))"), "bytes of locals"),
        (format!("{block} (i32.store (i32.const 0) (i32.const 0))"), "bytes of locals"),
    ] {
        for engine in Engine::ALL {
            let trap = record(&mut born(&forged("", &main), engine), &start()).unwrap_err();
            assert!(trap.why.contains(reason) && !trap.depends_on_host, "{main}: {trap:?}");
        }
    }
}

#[test]
fn a_poll_of_a_descriptor_that_is_not_open_fails() {
    let main = "(i32.store8 (i32.const 108) (i32.const 1)) (i32.store (i32.const 116) (i32.const 9))
        (call $say (i64.extend_i32_u (call $poll (i32.const 100) (i32.const 200) (i32.const 1) (i32.const 8))))
        (drop (call $argument))";
    assert_eq!(Moving::new(command(EVERYTHING, "", main)).turn(&JOINED), 8u64.to_le_bytes());
}
