//! One copy, given its batches and entries directly.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::*;

use crate::stage::{Defect, Tally};

pub fn input(client: u32, payload: &'static str) -> Event {
    Event::Input { client: ClientId(client), payload: payload.into() }
}

fn fresh() -> Machine<Tally> {
    Machine::new(Tally::default(), BaseMetadata::default())
}

pub fn batch<A>(machine: &Machine<A>, events: Vec<Event>) -> Batch {
    let position = Position { term: Term(1), index: machine.base_metadata.position.index.next() };
    Batch {
        position,
        log_end: LogEnd::default(),
        host: HostId(0),
        events,
        notes: Vec::new(),
        most_bytes: usize::MAX,
        sent_ahead: false,
        is_backlog: false,
        holds_timers: false,
        sky_time: Default::default(),
        version: statite_protocol::ProtocolVersion::SEVEN,
        upgrade: None,
    }
}

fn entry(ran: &Ran) -> Entry {
    Entry { position: ran.outcome.position, kind: EntryKind::Turns, data: ran.data.clone() }
}

/// Records ten bytes and emits this on every turn. With `is_restless`, a timer is always due.
#[derive(Clone, Default)]
struct Fixed {
    emits: Option<Emission>,
    state: u64,
    is_restless: bool,
}

impl App for Fixed {
    fn record(&mut self, event: &Event, tape: &mut Vec<u8>, emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        tape.extend_from_slice(&[0; 10]);
        self.replay(event, &[0; 10], emitted)
    }

    fn replay(&mut self, _: &Event, tape: &[u8], emitted: &mut Vec<Emission>) -> Result<(), Trap> {
        emitted.extend(self.emits.clone());
        if tape.len() == 10 { Ok(()) } else { Err(Trap::new("the tape is not this turn's")) }
    }

    fn next_timer(&self) -> Option<(u64, Duration)> {
        self.is_restless.then_some((1, Duration::ZERO))
    }

    fn digest_slice(&self, number: u64) -> u64 {
        // The states differ only in their second slice.
        if number == 2 { self.state } else { 0 }
    }
}

fn emitting(emission: Emission) -> Machine<Fixed> {
    Machine::new(Fixed { emits: Some(emission), ..Fixed::default() }, BaseMetadata::default())
}

#[test]
fn a_copy_that_emits_anything_else_diverges_and_names_the_turn() {
    let output =
        |to: Option<u32>, payload| Emission::Output { to: to.map(ClientId), payload: Bytes::from(payload) };
    let effect = |path: &str, body| Emission::Effect(Effect { path: path.into(), body: Bytes::from(body) });
    let emissions = [
        output(None, "a"),
        output(Some(1), "a"),
        output(Some(2), "a"),
        effect("/", "a"),
        effect("/", "b"),
        effect("/b", "a"),
    ];
    for (ours, theirs) in emissions.iter().flat_map(|ours| emissions.iter().map(move |theirs| (ours, theirs)))
    {
        let mut source = emitting(theirs.clone());
        let ran = source.run(batch(&source, vec![input(1, ""); 3]));
        match emitting(ours.clone()).replay(&entry(&ran)) {
            Ok(outcome) => assert!(ours == theirs && outcome == ran.outcome),
            Err(divergence) => assert!(ours != theirs && divergence.why.starts_with("turn 1 ")),
        }
    }
}

#[test]
fn a_copy_whose_state_differs_diverges_when_the_sweep_reaches_that_slice() {
    let [mut source, mut copy] =
        [1, 2].map(|state| Machine::new(Fixed { state, ..Fixed::default() }, BaseMetadata::default()));
    let ran = source.run(batch(&source, vec![input(1, ""); 600]));
    assert!(copy.replay(&entry(&ran)).unwrap_err().why.starts_with("turn 512 "));
}

#[test]
fn an_entry_is_refused_if_it_is_out_of_order_or_its_digest_differs() {
    let mut source = fresh();
    let [first, second] = [(); 2].map(|()| entry(&source.run(batch(&source, vec![input(1, "")]))));
    assert!(fresh().replay(&second).is_err());
    let recording = Recording { digest: Digest(1), ..wire::decode(&first.data).unwrap() };
    assert!(fresh().replay(&Entry { data: wire::encode(&recording), ..first }).is_err());
}

#[test]
fn a_batch_that_is_out_of_time_still_runs_one_turn_and_leaves_the_rest() {
    for (mut checks_passed, turns) in [(0, 1), (2, 3), (9, 5)] {
        let mut machine = emitting(Emission::Output { to: None, payload: "8 bytes.".into() });
        let ran = machine.run_while(batch(&machine, vec![input(1, ""); 5]), || {
            checks_passed -= 1;
            checks_passed >= 0
        });
        assert_eq!((ran.outcome.turns, ran.left_over.len() as u32), (turns, 5 - turns));
        let ran = machine.run(Batch { sent_ahead: true, ..batch(&machine, vec![input(1, "")]) });
        assert_eq!(ran.outcome.turns, u32::from(turns == 5));
    }
}

#[test]
fn a_batch_stops_at_its_size_and_the_one_sent_behind_it_runs_nothing() {
    // Each turn takes ten bytes of tape, eight of output, and the overhead of one output.
    for (most_bytes, turns) in [(0, 0), (100, 2), (101, 3), (250, 5)] {
        let mut machine = emitting(Emission::Output { to: None, payload: "8 bytes.".into() });
        let ran = machine.run(Batch { most_bytes, ..batch(&machine, vec![input(1, ""); 5]) });
        assert_eq!((ran.outcome.turns, ran.left_over.len() as u32), (turns, 5 - turns));
        for events in [1, 0, 1] {
            let ran = machine.run(Batch { sent_ahead: true, ..batch(&machine, vec![input(1, ""); events]) });
            assert_eq!(ran.left_over.len(), if turns < 5 { events } else { 0 });
        }
        assert_eq!(machine.run(batch(&machine, vec![input(1, "")])).outcome.turns, 1);
    }
}

#[test]
fn a_timer_that_is_always_due_still_lets_inputs_in() {
    let mut machine = Machine::new(Fixed { is_restless: true, ..Fixed::default() }, BaseMetadata::default());
    let ran = machine.run(Batch { most_bytes: 10_000, ..batch(&machine, vec![input(1, "")]) });
    assert_eq!((ran.outcome.turns, ran.left_over.len(), ran.next_timer), (65, 0, Some(Duration::ZERO)));
}

/// O121.
#[test]
fn a_timer_that_is_held_does_not_run_beside_other_events() {
    let mut machine = Machine::new(Fixed { is_restless: true, ..Fixed::default() }, BaseMetadata::default());
    let ran = machine.run(Batch { holds_timers: true, ..batch(&machine, vec![input(1, "")]) });
    assert_eq!((ran.outcome.turns, ran.left_over.len(), ran.next_timer), (1, 0, Some(Duration::ZERO)));
}

/// A session's log, in which each batch runs on a copy that has replayed all of the earlier ones.
#[derive(Default)]
struct Log(Vec<Entry>);

impl Log {
    fn run(&mut self, host: u32, event: Event, defect: Option<Defect>) -> Outcome {
        let mut machine = fresh();
        self.0.iter().for_each(|entry| _ = machine.replay(entry).unwrap());
        machine.app.defect = defect;
        let ran = machine.run(Batch { host: HostId(host), ..batch(&machine, vec![event]) });
        self.0.push(entry(&ran));
        ran.outcome
    }

    fn is_blamed_on(&mut self, host: u32, event: Event) -> bool {
        let outcome = self.run(host, event, Some(Defect { on: |_| true, depends_on_host: true }));
        matches!(outcome.unfinished_turn(), Some(Note::Failed { .. }))
    }
}

#[test]
fn an_attempt_counts_only_against_the_same_event_on_another_host() {
    let mut log = Log::default();
    assert!(!log.is_blamed_on(0, input(1, "")) && !log.is_blamed_on(0, input(1, "")));
    assert!(!log.is_blamed_on(1, input(2, "")));
    log.run(1, input(2, ""), None);
    assert!(!log.is_blamed_on(0, input(2, "the next")));
    assert!(log.is_blamed_on(1, input(1, "")));
    assert!(!log.is_blamed_on(2, input(1, "the next")));

    let start = || Event::Start { args: Bytes::new() };
    assert_eq!([0, 1, 2].map(|host| log.is_blamed_on(host, start())), [false, true, false]);
}

#[test]
fn only_the_latest_attempts_are_remembered() {
    let mut log = Log::default();
    (1..=65).for_each(|client| assert!(!log.is_blamed_on(0, input(client, ""))));
    assert!(log.is_blamed_on(1, input(2, "")) && !log.is_blamed_on(1, input(1, "")));
}

/// A tick that has fallen behind uses up a batch's time, or its bytes, long before its share of turns.
#[test]
fn a_timer_that_fills_every_batch_takes_turns_with_the_inputs() {
    for (most_bytes, has_time) in [(usize::MAX, false), (10, true)] {
        let mut machine =
            Machine::new(Fixed { is_restless: true, ..Fixed::default() }, BaseMetadata::default());
        let (mut waiting, mut order) = (vec![input(1, ""); 3], String::new());
        for _ in 0..8 {
            let ran = machine.run_while(Batch { most_bytes, ..batch(&machine, waiting) }, || has_time);
            let turns = wire::decode::<Recording>(&ran.data).unwrap().turns;
            order.extend(turns.iter().map(|(event, _)| if *event == input(1, "") { 'i' } else { 't' }));
            waiting = ran.left_over;
            // A batch that runs no turn takes nobody's.
            machine.run(Batch { most_bytes: 0, ..batch(&machine, Vec::new()) });
        }
        assert_eq!(order, "titititt");
    }
}

/// A base could otherwise be cut from a state that is of no position in the log.
#[test]
fn a_runner_has_no_instance_after_a_failed_turn_a_divergence_or_a_failed_delta_sync() {
    let has_instance = |job: fn(&mut Runner<Tally>)| {
        let mut runner = Runner::new(SessionId::default(), CopyId::default(), 0);
        runner.install(0, Ok(fresh()));
        job(&mut runner);
        runner.machine().is_some()
    };
    fn run(runner: &mut Runner<Tally>, payload: &'static str) {
        runner.run(1, batch(&fresh(), vec![input(1, payload)]), || true, |_, _| Usage::default());
    }
    assert!(has_instance(|runner| run(runner, "input")));
    assert!(!has_instance(|runner| run(runner, "trap")));
    assert!(!has_instance(|runner| drop(runner.install(1, Err("its donor is gone".into())))));
    assert!(!has_instance(|runner| assert!(runner.take_machine().is_some())));
    assert!(!has_instance(|runner| {
        let damaged = Entry { data: "x".into(), ..entry(&fresh().run(batch(&fresh(), Vec::new()))) };
        runner.replay(1, Default::default(), [damaged].iter(), |_, _| Usage::default());
    }));
}
