//! What comes between a collection of garbage and the second try for which it is made.

mod common;

use common::*;
use statite_membrane::{Engine, Wasm};
use statite_protocol::{
    BaseMetadata, Batch, Entry, EntryKind, Event, HostId, LogEnd, Machine, Note, Position, Ran, Term, wire,
};

const SWEEP: &str = "(global.set $is_full (i32.const 0))";
const RUN_OUT: &str = "(drop (memory.grow (i32.const 1000))) unreachable";

/// A source, and a copy that replays its entries.
struct Pair([Machine<Wasm>; 2]);

impl Pair {
    /// An input says its number, and fills the memory with garbage. Input 8 sets timer 1 instead, and 9 never ends.
    fn with(handlers: &str) -> Self {
        let fields = format!(
            r#"(import "statite_v1" "turn_continues" (func $continues))
            (import "statite_v1" "hold_inputs" (func $hold (param i32)))
            (memory (export "memory") 1) (global $is_full (mut i32) (i32.const 1)) {handlers}"#
        );
        let on_input = format!(
            "(if (i64.eq (call $argument) (i64.const 8))
                (then (drop (call $timer_set (i64.const 1) (i64.const 0))) return))
            (loop (br_if 0 (i64.eq (call $argument) (i64.const 9))))
            (if (global.get $is_full) (then {RUN_OUT}))
            (global.set $is_full (i32.const 1)) (call $say (call $argument))"
        );
        let bundle = app("memory_mib = 1\nturn_time = '100ms'", &fields, &on_input);
        let mut pair =
            Self([(); 2].map(|()| Machine::new(born(&bundle, Engine::Winch), BaseMetadata::default())));
        pair.run(vec![start()], Vec::new());
        pair
    }

    /// The batch has time for one turn. The copies change places if the source's is spoiled.
    fn run(&mut self, events: Vec<Event>, notes: Vec<Note>) -> Ran {
        let [source, follower] = &mut self.0;
        let position = Position { term: Term(1), index: source.base_metadata.position.index.next() };
        let batch = Batch {
            position,
            log_end: LogEnd::default(),
            host: HostId(0),
            upgrade: None,
            events,
            most_bytes: if notes.is_empty() { usize::MAX } else { 0 },
            notes,
            sent_ahead: false,
            is_backlog: false,
            holds_timers: false,
            sky_time: Default::default(),
            version: statite_protocol::ProtocolVersion::SEVEN,
        };
        let ran = source.run_while(batch, || false);
        follower.replay(&Entry { position, kind: EntryKind::Turns, data: ran.data.clone() }).unwrap();
        if ran.is_spoiled {
            let app =
                restored(follower.app.program().bundle(), Engine::Winch, &follower.app.image().unwrap());
            *source = Machine::new(app, follower.base_metadata.clone());
            self.0.reverse();
        }
        ran
    }

    /// What the app says in ten batches, whose events `reorder` may change after the first.
    fn said(&mut self, mut events: Vec<Event>, reorder: impl Fn(&mut [Event])) -> Vec<i64> {
        let mut said = Vec::new();
        for _ in 0..10 {
            let ran = self.run(events, Vec::new());
            said.extend(
                ran.outcome.steps().filter_map(|(_, output)| output.try_into().ok().map(i64::from_le_bytes)),
            );
            events = ran.left_over;
            reorder(&mut events);
            if self.is_suspended() {
                break;
            }
        }
        said
    }

    /// The source becomes a copy that has nothing but a base.
    fn move_by_base(&mut self) {
        let Machine { app, base_metadata, .. } = &self.0[1];
        let app = restored(app.program().bundle(), Engine::Winch, &app.image().unwrap());
        self.0[0] = Machine::new(app, wire::decode(&wire::encode(base_metadata)).unwrap());
    }

    fn fail_once(&mut self, event: Event) {
        assert!(self.run(vec![event], Vec::new()).outcome.unfinished_turn().is_some());
    }

    fn is_suspended(&self) -> bool {
        self.0[0].base_metadata.ledger.suspension.is_some()
    }
}

/// It says -1 when it begins, and -2 in the step that ends it.
fn collector_in_steps() -> String {
    format!(
        r#"(func (export "statite_collect") (call $say (i64.const -1)) (call $continues))
        (func (export "statite_retry") (param i32) (result i32) {SWEEP} (call $say (i64.const -2)) (i32.const 0))"#
    )
}

/// O1428.
#[test]
fn a_collections_steps_come_before_the_second_try_and_no_other_input_does() {
    let mut pair = Pair::with(&collector_in_steps());
    let other = Event::Input { client: statite_protocol::ClientId(1), payload: vec![2; 8].into() };
    pair.fail_once(input(1));
    let said = pair.said(vec![input(1), other.clone()], |events| events.sort_by_key(|it| *it != other));
    assert_eq!(said[..3], [-1, -2, 1]);
}

#[test]
fn an_input_that_its_collection_holds_waits_and_gets_no_second_collection() {
    let mut pair = Pair::with(&format!(
        r#"(func (export "statite_collect") (call $say (i64.const -1))
            (call $hold (i32.const 1)) (drop (call $timer_set (i64.const 2) (i64.const 0))))
        (func (export "statite_timer") (param i64) {SWEEP} (call $hold (i32.const 0)))"#
    ));
    pair.fail_once(input(1));
    assert_eq!(pair.said(vec![input(1)], |_| {}), [-1, 1]);
}

#[test]
fn a_kept_event_that_never_fits_suspends_the_session_again_although_collections_have_steps() {
    let mut pair = Pair::with(&format!(
        r#"{} (func (export "statite_timer") (param i64) {RUN_OUT})"#,
        collector_in_steps()
    ));
    pair.said(vec![input(8)], |_| {});
    assert!(pair.is_suspended());
    pair.run(Vec::new(), vec![Note::Resumed]);
    assert_eq!(pair.said(Vec::new(), |_| {}), [-1, -2]);
    assert!(pair.is_suspended());
}

/// H1626.
#[test]
fn a_new_source_collects_again_only_if_another_event_has_run_since() {
    for (between, expected) in [(vec![], &[1][..]), (vec![input(2)], &[-1, -2, 1])] {
        let mut pair = Pair::with(&format!(
            r#"(func (export "statite_collect") (call $say (i64.const -1)) (call $continues))
            (func (export "statite_retry") (param i32) (result i32)
                (if (global.get $is_full) (then {SWEEP} (return (i32.const 1))))
                (call $say (i64.const -2)) (i32.const 0))"#
        ));
        let payload = 1_i64.to_le_bytes().to_vec().into();
        let failed = Event::Input { client: statite_protocol::ClientId(99), payload };
        pair.fail_once(failed.clone());
        pair.run(vec![failed.clone()], Vec::new());
        pair.move_by_base();
        assert_eq!(pair.said(between, |_| {})[0], -2);
        assert_eq!(pair.said(vec![failed], |_| {}), expected);
    }
}

/// O1670.
#[test]
fn an_input_that_is_overtaken_gets_one_more_collection() {
    let mut pair = Pair::with(&format!(
        r#"(func (export "statite_collect") (call $say (i64.const -1))
            (call $hold (i32.const 1)) (drop (call $timer_set (i64.const 2) (i64.const 0))))
        (func (export "statite_timer") (param i64)
            (if (global.get $is_full)
                (then {SWEEP} (drop (call $timer_set (i64.const 2) (i64.const 0))))
                (else (call $hold (i32.const 0)))))"#
    ));
    let other = Event::Input { client: statite_protocol::ClientId(1), payload: vec![2; 8].into() };
    pair.fail_once(input(1));
    pair.run(vec![input(1)], Vec::new());
    pair.said(vec![other], |_| {});
    assert_eq!(pair.said(vec![input(1)], |_| {}), [-1, 1]);
}

/// H1260.
#[test]
fn a_collection_is_told_whether_the_first_try_ran_out_of_time() {
    for (number, length) in [(1, 0), (9, 8)] {
        let mut pair = Pair::with(
            r#"(func (export "statite_collect") (call $say (i64.extend_i32_u (call $payload (i32.const 0) (i32.const 0)))))"#,
        );
        pair.fail_once(input(number));
        assert_eq!(pair.said(vec![input(number)], |_| {})[0], length);
    }
}
