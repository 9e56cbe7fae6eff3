//! What the source does with one message, at each of its thresholds. The test stands in for the log and the
//! clients.

mod calls;

use bytes::Bytes;

use super::connections::Connections;
use super::effects::Effects;
use crate::back_pressure::HOLD_CLIENT_BYTES;
use crate::context::Host;
use crate::fixtures::ms;
use crate::member::{LocalClient, LocalClients};
use crate::wire::{Emit, Hello, Inputs, Received, Shown};
use crate::*;

const CLIENT: ClientId = ClientId(1);
const HOLDER: Holder = Holder { nonce: 7, generation: 1 };

struct Harness {
    now: u64,
    reformed: Term,
    host: Host,
    ledger: Ledger,
    connections: Connections,
    local_clients: LocalClients,
}

fn hello() -> Hello {
    Hello { holder: HOLDER, ..Hello::default() }
}

impl Harness {
    fn new() -> Self {
        let (ledger, connections, local_clients) = Default::default();
        let host = Host::new(HostId(0), Settings::default(), 0);
        Self { now: 0, reformed: Term(0), host, ledger, connections, local_clients }
    }

    fn connected() -> Self {
        let mut this = Self::new();
        this.on_hello(hello());
        this.ledger.then(Step::Joined(CLIENT));
        this.connections.pop();
        this.commit();
        assert_eq!(this.serve().len(), 1);
        this
    }

    fn beside_one_that_keeps_up() -> Self {
        let (mut this, keeps_up) = (Self::connected(), ClientId(2));
        let local_client = LocalClient {
            hello: hello(),
            at: ms(0),
            answered: false,
            warned: false,
            complaint: None,
            calm_since: ms(0),
        };
        this.local_clients.insert(keeps_up, local_client);
        this.serve();
        this.ledger.then(Step::Joined(keeps_up));
        this.connections.pop();
        this.commit();
        assert_eq!(this.serve().len(), 1);
        this
    }

    fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.host.drain(&mut actions);
        actions
    }

    fn serve(&mut self) -> Vec<Emit> {
        let ctx = &mut self.host.at(ms(self.now), SessionId::default());
        self.connections.serve(
            ctx,
            (Term(5), self.reformed, ms(0)),
            &self.ledger,
            &mut self.local_clients,
            false,
        );
        let emit = |(_, shown)| match shown {
            Shown::Emit(emit) => emit,
            other => panic!("{other:?}"),
        };
        ctx.shown.drain(..).map(emit).collect()
    }

    fn on_hello(&mut self, hello: Hello) -> Vec<Emit> {
        self.local_clients.insert(
            CLIENT,
            LocalClient {
                hello,
                at: ms(self.now),
                answered: false,
                warned: false,
                complaint: None,
                calm_since: ms(0),
            },
        );
        self.serve()
    }

    /// Applies the notes that are waiting, and returns them.
    fn commit(&mut self) -> Vec<Note> {
        let mut notes = Vec::new();
        self.connections.take_notes(&self.ledger.clients, &mut notes);
        notes.iter().for_each(|note| self.ledger.noting(note.clone()));
        notes
    }

    fn receive(&mut self, first: u64, payloads: Vec<Bytes>, (received, confirmed): (u64, u64)) {
        let outputs = Received { through: Seq(received), ..Received::default() };
        let inputs = Inputs {
            holder: HOLDER,
            first: Seq(first),
            payloads,
            probe: 0,
            outputs,
            confirmed: Seq(confirmed),
        };
        self.connections.on_inputs(ms(self.now), &self.ledger.clients, CLIENT, inputs);
    }

    /// Whether the next input is taken, if it is this long.
    fn takes(&mut self, length: usize) -> bool {
        let (before, next) = (self.connections.waiting(), self.on_hello(hello())[0].inputs.through.next());
        self.receive(next.0, vec![vec![0; length].into()], (0, 0));
        self.connections.waiting() > before
    }

    fn is_congested(&mut self) -> bool {
        self.on_hello(hello())[0].congested
    }

    fn has_notes(&self) -> Option<bool> {
        self.connections.has_notes(&self.ledger.clients)
    }

    fn may_run_turns(&mut self, uncommitted: usize) -> bool {
        self.connections.apply_back_pressure(ms(self.now), &self.ledger.clients, uncommitted)
    }
}

#[test]
fn a_claim_is_logged_once_after_its_client_has_joined_and_is_served_only_when_committed() {
    let mut it = Harness::new();
    assert_eq!(it.on_hello(hello()), []);
    assert_eq!((it.has_notes(), it.commit()), (None, vec![]));
    assert_eq!(it.connections.pop(), Some(Event::Joined { client: CLIENT }));
    it.ledger.then(Step::Joined(CLIENT));
    assert_eq!(it.has_notes(), Some(true));
    let mut notes = Vec::new();
    for _ in 0..2 {
        it.connections.take_notes(&it.ledger.clients, &mut notes);
        assert_eq!((it.on_hello(hello()), it.has_notes()), (vec![], None));
    }
    assert_eq!(notes, [Note::Claimed(CLIENT, Box::new(HOLDER))]);
    it.ledger.noting(notes.remove(0));
    assert_eq!(it.serve().len(), 1);
}

#[test]
fn the_app_hears_of_a_client_once_even_if_another_process_comes_while_it_is_away() {
    let mut it = Harness::connected();
    it.connections.disconnect(CLIENT);
    it.on_hello(Hello { holder: Holder { nonce: 8, generation: 2 }, ..hello() });
    assert_eq!(it.connections.pop(), None);
}

/// The first client has seen a later source. The second may still accept an output from before the recovery.
#[test]
fn a_hello_from_a_later_term_or_from_before_a_recovery_is_not_answered() {
    for (term, recovery, is_answered) in
        [(6, 0, false), (2, 2, false), (2, 3, true), (3, 0, false), (5, 4, false), (5, 3, true)]
    {
        let mut it = Harness::connected();
        it.reformed = Term(3);
        let answers = it.on_hello(Hello { term: Term(term), recovery: Term(recovery), ..hello() });
        assert_eq!(answers.len(), usize::from(is_answered));
    }
}

#[test]
fn a_silent_client_is_away_after_two_seconds_once_all_of_its_inputs_that_ran_are_committed() {
    for is_running in [false, true] {
        let mut it = Harness::connected();
        it.ledger.output(Some(CLIENT), b"output");
        it.serve();
        it.receive(1, vec![Bytes::new(); 2], (1, 1));
        it.local_clients.clear();
        it.now = 2000;
        it.serve();
        assert_eq!(it.connections.waiting(), 2);
        it.now = 2001;
        if is_running {
            it.connections.pop();
            it.serve();
            assert_eq!(it.connections.waiting(), 1);
            it.ledger.then(Step::Took(CLIENT, [0; 4]));
        }
        it.serve();
        assert_eq!((it.connections.waiting(), it.has_notes()), (0, Some(false)));
        assert_eq!(it.commit(), [Note::Confirmed(CLIENT, Seq(1)), Note::Left(CLIENT)]);
    }
}

#[test]
fn a_client_is_held_back_just_past_its_limit_and_its_confirmation_is_then_urgent() {
    let mut it = Harness::connected();
    it.ledger.weigh_down(Some(CLIENT.0), HOLD_CLIENT_BYTES);
    assert!(!it.is_congested() && it.takes(1));
    it.receive(2, Vec::new(), (1, 1));
    assert!(it.may_run_turns(0));
    assert_eq!((it.connections.waiting(), it.has_notes()), (1, Some(false)));
    assert!(it.may_run_turns(1));
    assert_eq!((it.connections.waiting(), it.has_notes()), (0, Some(true)));

    assert!(
        it.may_run_turns(HOLD_CLIENT_BYTES)
            && !it.may_run_turns(HOLD_CLIENT_BYTES + 1)
            && it.may_run_turns(0)
    );
    it.ledger.output(Some(CLIENT), b"");
    assert!(it.is_congested() && !it.takes(1));
    assert_eq!(it.has_notes(), Some(true));
}

#[test]
fn every_turn_waits_for_a_client_that_is_far_behind_only_while_it_is_prompt() {
    let mut it = Harness::beside_one_that_keeps_up();
    it.ledger.weigh_down(Some(CLIENT.0), 16 << 20);
    assert!(it.may_run_turns(0));
    it.ledger.output(Some(CLIENT), b"");
    it.serve();
    it.now = 999;
    it.on_hello(hello());
    assert!(!it.may_run_turns(0));
    it.now = 1000;
    assert!(it.may_run_turns(0), "it has left the first output unconfirmed for a second");

    it.receive(1, Vec::new(), (1, 1));
    it.serve();
    it.receive(1, Vec::new(), (2, 2));
    it.serve();
    it.now = 2500;
    assert!(it.may_run_turns(0), "it has fallen silent");
    it.on_hello(Hello { outputs: Seq(2), ..hello() });
    assert!(!it.may_run_turns(0), "it has confirmed all that was sent");
}

#[test]
fn every_turn_waits_for_the_only_client_until_it_stops_confirming() {
    let mut it = Harness::connected();
    it.ledger.weigh_down(Some(CLIENT.0), 16 << 20);
    it.ledger.output(Some(CLIENT), b"");
    it.serve();
    it.now = 9999;
    assert!(!it.may_run_turns(0));
    it.now = 10_000;
    assert!(it.may_run_turns(0));
}

/// O135.
#[test]
fn every_turn_waits_for_the_only_client_while_it_connects_again() {
    for (mut it, waits) in [(Harness::connected(), true), (Harness::beside_one_that_keeps_up(), false)] {
        it.ledger.weigh_down(Some(CLIENT.0), 17 << 20);
        it.on_hello(Hello { holder: Holder { nonce: 8, generation: 2 }, ..hello() });
        assert_eq!((it.may_run_turns(0), it.has_notes()), (!waits, Some(true)));
        it.commit();
        it.serve();
        assert_eq!(it.may_run_turns(0), !waits, "a backlog that it came with holds up nobody else (T19)");
        it.ledger.weigh_down(Some(CLIENT.0), 4 << 20);
        assert!(!it.may_run_turns(0), "one that grows does");
        it.now = 10_000;
        assert!(it.may_run_turns(0), "it has confirmed nothing");
    }
}

/// One that confirmed nothing and connected again every few seconds would otherwise stop every turn for good.
#[test]
fn a_nearly_full_session_does_not_wait_for_a_claim_while_another_client_keeps_up() {
    let mut it = Harness::beside_one_that_keeps_up();
    for away in 10..14 {
        it.ledger.then(Step::Joined(ClientId(away)));
        it.ledger.weigh_down(Some(away), 28 << 20);
    }
    it.ledger.weigh_down(Some(CLIENT.0), 2 << 20);
    it.serve();
    assert!(!it.may_run_turns(0));
    it.on_hello(Hello { holder: Holder { nonce: 8, generation: 2 }, ..hello() });
    assert!(it.may_run_turns(0));
}

/// O121.
#[test]
fn timers_wait_until_a_client_that_they_have_outrun_has_had_its_input_run() {
    for mut it in [Harness::connected(), Harness::beside_one_that_keeps_up()] {
        (0..3).for_each(|_| it.ledger.weigh_down(Some(CLIENT.0), 6 << 20));
        it.on_hello(Hello { waiting: 1, ..hello() });
        for confirmed in 1..=3 {
            assert!(!it.may_run_turns(0), "before output {confirmed} is confirmed");
            it.receive(1, Vec::new(), (confirmed, confirmed));
            it.commit();
            it.serve();
        }
        assert!(!it.may_run_turns(0), "its input is on the way");
        it.receive(1, vec![Bytes::new()], (3, 3));
        assert!(it.may_run_turns(0) && it.connections.pop().is_some() && it.may_run_turns(0));
    }
}

#[test]
fn timers_wait_for_an_input_only_for_a_while_and_hold_up_nothing_else() {
    for (mut it, longest) in [(Harness::connected(), 10_000), (Harness::beside_one_that_keeps_up(), 1000)] {
        it.ledger.weigh_down(Some(CLIENT.0), 17 << 20);
        it.on_hello(Hello { waiting: 1, ..hello() });
        assert!(!it.may_run_turns(0));
        it.receive(1, Vec::new(), (1, 1));
        it.commit();
        it.connections.push(Event::Joined { client: ClientId(3) });
        assert!(it.may_run_turns(0) && it.connections.pop().is_some());
        it.connections.app_holds_inputs = true;
        assert!(it.may_run_turns(0));
        it.connections.app_holds_inputs = false;
        it.now = longest - 1;
        assert!(!it.may_run_turns(0));
        it.now = longest;
        assert!(it.may_run_turns(0));
    }
}

#[test]
fn waiting_inputs_first_congest_their_client_and_then_are_dropped() {
    // With its overhead, each of these counts as 64 KiB.
    const LENGTH: usize = MAX_PAYLOAD - 64;
    let mut it = Harness::connected();
    for _ in 0..2 {
        assert!((0..16).all(|_| it.takes(LENGTH)));
        let event = it.connections.pop().unwrap();
        it.connections.put_back(event);
        assert!(!it.is_congested() && it.takes(LENGTH) && it.is_congested());
        assert!((0..31).all(|_| it.takes(LENGTH)) && !it.takes(0));
        while it.connections.pop().is_some() {}
    }
    assert!(it.takes(MAX_PAYLOAD) && !it.takes(MAX_PAYLOAD + 1));
}

#[test]
fn a_suspension_and_its_end_are_each_told_at_once_and_no_input_is_taken_between_them() {
    let mut it = Harness::connected();
    for (now, is_suspended) in [(10, true), (20, false)] {
        match is_suspended {
            true => it.ledger.fail(Event::Timer { id: 1 }, "why", true),
            false => it.ledger.noting(Note::Resumed),
        }
        it.now = now;
        assert!(
            matches!(&it.serve()[..], [emit] if emit.since == ms(now) && emit.halt.is_some() == is_suspended)
        );
        it.now += 1;
        assert_eq!((it.serve(), it.takes(1)), (vec![], !is_suspended));
    }
}

#[test]
fn a_failure_is_repeated_until_the_client_shows_that_it_knows() {
    let mut it = Harness::connected();
    it.ledger.then(Step::Took(CLIENT, [0; 4]));
    it.ledger.fail(Event::Input { client: CLIENT, payload: Bytes::new() }, "why", false);
    let told = [0, 0, 1, 0].map(|saved| {
        let emits = it.on_hello(Hello { acknowledged: Seq(saved), ..hello() });
        Vec::from_iter(emits[0].failed.iter().map(|failed| failed.number))
    });
    let undone = [Seq(1), crate::wire::END_OF_UNDONE];
    assert_eq!(told, [&undone[..], &undone, &[], &[]]);
}

#[test]
fn a_hello_has_outputs_sent_again_only_if_it_lacks_some_that_were_reported() {
    let mut it = Harness::connected();
    (0..4).for_each(|_| it.ledger.output(Some(CLIENT), b"output"));
    it.serve();
    it.receive(1, Vec::new(), (3, 1));
    let resent =
        [4, 3, 2].map(|outputs| it.on_hello(Hello { outputs: Seq(outputs), ..hello() })[0].outputs.len());
    assert_eq!(resent, [0, 0, 2]);
}

#[test]
fn a_hello_that_a_report_has_overtaken_causes_no_repeats_unless_the_next_agrees() {
    let mut it = Harness::connected();
    (0..4).for_each(|_| it.ledger.output(Some(CLIENT), b"output"));
    it.serve();
    it.receive(1, Vec::new(), (3, 1));
    let resent =
        [2, 2].map(|outputs| it.on_hello(Hello { outputs: Seq(outputs), ..hello() })[0].outputs.len());
    assert_eq!(resent, [0, 2]);
}

#[test]
fn a_new_source_sends_as_much_at_once_as_the_last_one_did() {
    let burst = |window| {
        let mut it = Harness::new();
        it.ledger.then(Step::Joined(CLIENT));
        it.on_hello(Hello { window, ..hello() });
        it.commit();
        (0..300).for_each(|_| it.ledger.output(Some(CLIENT), &[0; 1022]));
        it.serve().iter().map(|emit| emit.outputs.len()).sum::<usize>()
    };
    assert_eq!([0, 99, 255].map(burst), [12, 100, 256]);
}

#[test]
fn a_hello_keeps_the_inputs_that_wait_behind_a_hole() {
    let mut it = Harness::connected();
    it.receive(2, vec![Bytes::new()], (0, 0));
    assert!(it.takes(1));
    assert_eq!(it.connections.waiting(), 2);
}

#[test]
fn only_on_a_lossy_link_does_an_output_go_again_with_the_next() {
    for lossy in [false, true] {
        let mut it = Harness::connected();
        it.on_hello(Hello { lossy, ..hello() });
        let sent = [true, false, true].map(|has_output| {
            if has_output {
                it.ledger.output(Some(CLIENT), b"output");
            }
            it.serve().iter().map(|emit| emit.outputs.len()).sum::<usize>()
        });
        assert_eq!(sent, [1, 0, 1 + usize::from(lossy)]);
    }
}

#[test]
fn inputs_that_were_not_run_are_handed_on_under_their_own_numbers() {
    let mut it = Harness::connected();
    it.receive(1, ["a", "b", "c"].map(Bytes::from).into(), (0, 0));
    it.connections.pop();
    let [(CLIENT, inputs)] = &it.connections.into_unrun_inputs()[..] else { panic!("none was handed on") };
    assert_eq!(
        (inputs.holder, inputs.first, &inputs.payloads[..]),
        (HOLDER, Seq(2), &["b", "c"].map(Bytes::from)[..])
    );
}

/// Answers pile up while the app is in a long turn, or is suspended.
#[test]
fn answers_count_towards_the_size_of_a_batch() {
    let mut connections = Connections::default();
    for effect in (1..=256).map(Seq) {
        connections.push(crate::Event::Answer { effect, status: 200, body: vec![0; 40_000].into() });
    }
    assert_eq!(super::batch::take_events(&mut connections, ms(0), 100, 64 << 10).0.len(), 2);
}

/// A call that an earlier pipeline of this term made can be answered at any time.
#[test]
fn only_the_answer_that_is_awaited_is_logged() {
    let mut effects = Effects::after(Seq(4));
    let answer = |number| ServiceAnswer::Effect { number: Seq(number), status: 200, body: Bytes::new() };
    let logged = [4, 6, 5, 5, 6].map(|number| effects.on_answer(ms(0), answer(number)).is_some());
    assert_eq!(logged, [false, false, true, false, true]);
}

/// Attempts to connect run out after 2, 4, 8 and 16 s. The next has 32, and must not be cut short by a handover. If it
/// connects, its lease has ended and it fails all the same, so nor must the call after it.
#[test]
fn calls_have_been_failing_only_from_the_first_failure_to_the_last() {
    let mut effects = Effects::after(Seq(0));
    for at in [2000, 6000, 14_000, 30_000, 48_000] {
        effects.on_answer(ms(at), ServiceAnswer::Failed);
    }
    assert_eq!(effects.failing_for().as_secs(), 28);
    effects.on_answer(ms(48_200), ServiceAnswer::Effect { number: Seq(1), status: 200, body: Bytes::new() });
    assert!(effects.failing_for().is_zero());
}

#[test]
fn the_service_is_asked_its_position_one_call_at_a_time_until_it_answers() {
    let (mut it, mut effects) = (Harness::new(), Effects::after(Seq(0)));
    let asks = |it: &mut Harness, effects: &mut Effects, now| {
        effects.ask_position(&mut it.host.at(ms(now), SessionId::default()), Term(1), Time::NEVER);
        !it.actions().is_empty()
    };
    let answer = |it: &mut Harness, effects: &mut Effects, now, answer| {
        let answer =
            it.host.at(ms(now), SessionId::default()).attempts().on_answer(ms(now), Term(1), answer).unwrap();
        effects.on_answer(ms(now), answer);
    };
    let (it, effects) = (&mut it, &mut effects);
    assert!(asks(it, effects, 0) && !asks(it, effects, 1000));
    answer(it, effects, 1000, ServiceAnswer::Failed);
    assert!(!asks(it, effects, 1099) && asks(it, effects, 1100));
    answer(it, effects, 1100, ServiceAnswer::Position(None));
    assert!(!asks(it, effects, 2000));
}

#[test]
fn a_process_is_told_only_of_inputs_that_it_sent_and_a_fresh_one_cannot_continue_anothers() {
    let mut it = Harness::connected();
    (0..3).for_each(|_| it.ledger.then(Step::Took(CLIENT, [0; 4])));
    let (clients, own) = (&it.ledger.clients, Hello { acknowledged: Seq(1), ..hello() });
    let other = Hello { holder: Holder { nonce: 8, generation: 2 }, ..own };
    assert_eq!([own, other].map(|hello| hello.saved_through(clients, CLIENT)), [Seq(3), Seq(1)]);
    let continues = |fresh| Hello { fresh, ..hello() }.can_continue(clients, clients.get(CLIENT).unwrap());
    assert!(continues(false) && !continues(true));
}

/// Its outputs are gone, so there is nothing to compare them with. Its inputs are still counted.
#[test]
fn a_client_that_has_expired_contradicts_a_log_only_by_its_inputs() {
    let mut it = Harness::connected();
    [Note::Left(CLIENT), Note::Expired(CLIENT)].into_iter().for_each(|note| it.ledger.noting(note));
    let seen = |inputs| Hello { acknowledged: Seq(inputs), outputs: Seq(9), ..hello() };
    assert_eq!([0, 1].map(|inputs| seen(inputs).is_held_by(&it.ledger.clients, CLIENT)), [true, false]);
}

#[test]
fn a_client_that_a_new_source_serves_is_not_left_in_the_log_as_away() {
    let mut it = Harness::connected();
    let committed = it.ledger.clients.clone();
    it.ledger.then(Step::Took(CLIENT, [0; 4]));
    it.ledger.noting(Note::Left(CLIENT));
    it.connections = Connections::new(ms(0), &committed, &it.ledger.clients, it.connections.seals);
    assert_eq!(it.on_hello(hello()).len(), 1);
    assert_eq!(it.commit(), [Note::Returned(CLIENT)]);
}
