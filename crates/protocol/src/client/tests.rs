//! When a client reports a refusal, and what it delivers after a recovery.

use super::*;
use crate::wire::{Received, Refusal};

/// Offers an input every 10 ms. After a first answer at zero, the client hears only `answers`: their
/// time, term and acknowledgement, and how many outputs there are, none of which arrives.
fn is_refused_in_time(answers: &[(u64, u64, u64, u64)]) -> bool {
    let [unsent, lost] = [false, true].map(|were_sent| {
        let answer = |&(ms, term, saved, produced): &_| {
            let first = if were_sent { Seq(produced).next() } else { Seq(1) };
            (ms, Emit { first, ..emit(term, saved, produced) })
        };
        is_refused(answers.iter().map(answer))
    });
    assert_eq!(unsent, lost, "outputs that were lost count as much as outputs that were never sent");
    lost
}

fn emit(term: u64, saved: u64, produced: u64) -> Emit {
    Emit {
        term: Term(term),
        since: Time::ZERO,
        holder: Holder { nonce: 0, generation: 1 },
        round: 0,
        seal: 0,
        echo: Time::NEVER,
        lost_member: None,
        also_failed: Vec::new(),
        pending: None,
        failed: vec![],
        halt: None,
        acknowledged: Seq(saved),
        inputs: Received::default(),
        confirmed: Seq(0),
        produced: Seq(produced),
        congested: false,
        first: Seq(1),
        outputs: vec![],
        probe: 0,
        window: 0,
    }
}

fn is_refused(answers: impl Iterator<Item = (u64, Emit)>) -> bool {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let mut answers = [(0, emit(1, 0, 0))].into_iter().chain(answers).peekable();
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
    let mut refused = false;
    for ms in (0..=1900).step_by(10) {
        client.offer(Bytes::new()).unwrap();
        if let Some((_, emit)) = answers.next_if(|&(due, _)| due == ms) {
            client.handle(at(ms), HostId(0), HostMessage::Emit(emit));
        }
        client.poll(at(ms), &mut Vec::new());
        let was_refused = std::mem::replace(&mut refused, client.refusal().is_some_and(Refusal::can_reopen));
        assert!(ms > 1000 || !refused);
        assert!(refused || !was_refused, "a refusal was taken back at {ms} ms");
    }
    refused
}

/// One old input and its output at each of these times, out of a backlog.
fn trickle(times: impl Iterator<Item = u64>) -> impl Iterator<Item = (u64, Emit)> {
    let answer = |n| Emit { first: Seq(n), outputs: vec![Bytes::new()], ..emit(2, n, 1000) };
    times.zip((1..).map(answer))
}

/// The simulator met this after a recovery from old disks: outputs of the lost history came, or were let
/// through a hole, after the client had confirmed the recovered log.
#[test]
fn a_client_that_has_heard_of_a_recovery_delivers_nothing_more_from_before_it() {
    let output = |term, number, payload: &'static str| {
        let (round, outputs) = (u32::from(payload == "kept"), vec![payload.into()]);
        let emit = Emit { round, first: Seq(number), outputs, ..emit(term, 0, number) };
        HostMessage::Emit(emit)
    };
    let recovery = HostMessage::Crew { term: Term(9), hosts: Vec::new(), recovery: Term(9) };
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, Time::ZERO);
    client.handle(Time::ZERO, HostId(0), output(1, 2, "lost"));
    for message in [recovery, output(1, 1, "lost"), output(20, 1, "lost"), output(9, 1, "kept")] {
        client.handle(Time::at(SEARCH_AFTER), HostId(0), message);
    }
    let events = std::iter::from_fn(|| client.next_event());
    let outputs: Vec<_> = events.filter(|event| matches!(event, ClientEvent::Output { .. })).collect();
    assert_eq!(outputs, [ClientEvent::Output { number: Seq(1), payload: "kept".into() }]);
}

/// T1524.
#[test]
fn a_client_that_has_been_admitted_is_not_told_that_the_session_is_full() {
    let is_called_full = [false, true].map(|is_admitted| {
        let at = crate::fixtures::ms;
        let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
        client.set_hosts_in_range(&[HostId(0)]);
        client.offer(Bytes::new()).unwrap();
        client.poll(at(0), &mut Vec::new());
        let (emit, refusal) =
            (emit(1, 0, 0), Refusal { reason: Reason::TooManyClients, saved_through: Seq(0) });
        client.handle(
            at(1750),
            HostId(0),
            HostMessage::Refused { term: Term(1), holder: emit.holder, refusal },
        );
        if is_admitted {
            client.handle(at(1790), HostId(0), HostMessage::Emit(emit));
        }
        client.poll(at(1800), &mut Vec::new());
        client.refusal().unwrap().reason == Reason::TooManyClients
    });
    assert_eq!(is_called_full, [true, false]);
}

/// The audit met each of these between faults that came in quick succession.
#[test]
fn only_service_of_a_new_input_puts_off_a_refusal() {
    assert!(is_refused_in_time(&[(1000, 2, 3, 0)]), "a new source inherited a few inputs");
    assert!(is_refused_in_time(&[(1000, 1, 1, 0)]), "an old acknowledgement came late");
    assert!(is_refused_in_time(&[(1000, 2, 90, 50)]), "the outputs did not come");
    assert!(is_refused(trickle((400..=1000).step_by(100))), "old outputs came for a while, and then no more");
    assert!(is_refused(trickle((100..=300).step_by(100))), "old outputs trailed the fault");
    assert!(!is_refused_in_time(&[(1000, 2, 90, 0)]));
}

/// The audit met this in hosts that were killed one after another.
#[test]
fn a_source_that_outlives_its_crew_for_a_moment_does_not_put_off_a_refusal() {
    let old_inputs = (1..=3).map(|n| (100 * n, emit(1, n, 0)));
    assert!(is_refused(old_inputs), "it acknowledged inputs from before the fault");
}

/// The simulator met this in outputs that were held up after every host had lost power.
#[test]
fn outputs_that_come_late_do_not_put_off_a_refusal() {
    let late = Emit { outputs: vec![Bytes::new()], ..emit(1, 5, 1) };
    assert!(is_refused([(50, emit(1, 5, 1)), (240, late)].into_iter()));
}

/// The audit met this on links that lost most large packets.
#[test]
fn steady_acknowledgements_without_their_outputs_are_not_service() {
    let answers: Vec<_> = (1..19).map(|tenth| (100 * tenth, 1, 10 * tenth - 1, tenth)).collect();
    assert!(is_refused_in_time(&answers));
}

/// The simulator found this after a client with a false record was barred. The client reported inputs as lost that
/// had been acknowledged since.
#[test]
fn a_dispute_is_not_reported_once_its_term_has_served() {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let refusal = Refusal { reason: Reason::Disputed { held: Seq(0) }, saved_through: Seq(0) };
    let disputed = HostMessage::Refused { term: Term(2), holder: emit(2, 0, 0).holder, refusal };
    let served = HostMessage::Emit(emit(2, 1, 1));
    for messages in [[disputed.clone(), served.clone()], [served, disputed]] {
        let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
        client.set_hosts_in_range(&[HostId(0)]);
        client.offer(Bytes::new()).unwrap();
        messages.into_iter().for_each(|message| client.handle(at(1700), HostId(0), message));
        client.poll(at(1800), &mut Vec::new());
        assert_eq!(client.refusal(), Some(&Refusal { reason: Reason::Unreachable, saved_through: Seq(1) }));
    }
}

#[test]
fn a_client_takes_both_windows_to_the_next_source() {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
    client.set_hosts_in_range(&[HostId(0)]);
    (0..300).for_each(|_| _ = client.offer(vec![0; 1022].into()).unwrap());
    let mut answer = |ms, emit| {
        let mut sent = Vec::new();
        client.handle(at(ms), HostId(0), HostMessage::Emit(Emit { window: 99, ..emit }));
        client.poll(at(ms), &mut sent);
        assert!(sent.iter().all(|(_, it)| !matches!(it, ClientMessage::Hello(hello) if hello.window != 99)));
        sent.iter().filter(|(_, it)| matches!(it, ClientMessage::Inputs(_))).count()
    };
    assert_eq!(
        [answer(0, emit(1, 0, 0)), answer(10, emit(1, 12, 0)), answer(20, emit(2, 12, 0))],
        [12, 132, 132]
    );
}

/// The simulator met this at a source that ran no turns, and was congested by the inputs that waited.
#[test]
fn congestion_excuses_silence_only_to_a_client_that_leaves_much_unconfirmed() {
    let is_refused_with = |count: u64| {
        let outputs = vec![Bytes::from(vec![0; MAX_PAYLOAD]); count as usize];
        let congested = Emit { congested: true, outputs, ..emit(1, 0, count) };
        is_refused((1..19).map(|tenth| (100 * tenth, congested.clone())))
    };
    assert!(is_refused_with(1) && !is_refused_with(64));
}

/// The simulator met this in a client that came back with half a minute of inputs.
#[test]
fn a_source_that_holds_inputs_until_its_outputs_have_crossed_the_link_is_no_outage() {
    let held = |congested| {
        let unacknowledged = move |(ms, emit)| (ms, Emit { acknowledged: Seq(0), congested, ..emit });
        is_refused(trickle((1..19).map(|tenth| 100 * tenth)).map(unacknowledged))
    };
    assert!(held(false) && !held(true));
}

/// T1951. A closing session says that it is congested, so that the client stops repeating its inputs.
#[test]
fn congestion_excuses_no_silence_with_the_last_output() {
    let is_refused_with = |produced| {
        let outputs = |tenth| Vec::from_iter((tenth == 15).then(Bytes::new));
        let congested = |tenth| Emit { congested: true, outputs: outputs(tenth), ..emit(1, 0, produced) };
        is_refused((1..19).map(|tenth| (100 * tenth, congested(tenth))))
    };
    assert!(is_refused_with(1) && !is_refused_with(2));
}

#[test]
fn steady_progress_through_a_backlog_is_service() {
    assert!(!is_refused(trickle((200..=1800).step_by(200))));
    let silent: Vec<_> = (1..10).map(|fifth| (200 * fifth, 2, fifth, 0)).collect();
    assert!(!is_refused_in_time(&silent), "the app has no outputs");
}

#[test]
fn but_not_once_no_source_has_answered_for_a_while() {
    assert!(is_refused(trickle((400..=1800).step_by(200))));
}

/// The simulator met this when the host that had just been elected was killed in its turn, before the client heard from it.
#[test]
fn a_fault_that_a_silence_hides_is_answered_too() {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
    for ms in (0..=3000).step_by(10) {
        client.offer(Bytes::new()).unwrap();
        // What was offered in the first half second is served at once, and the rest at a tenth of its rate.
        if ms == 0 || ms >= 1200 {
            let saved = if ms == 0 { 0 } else { 50 + (ms - 1200) / 100 };
            client.handle(at(ms), HostId(0), HostMessage::Emit(emit(1, saved, 0)));
        }
        client.poll(at(ms), &mut Vec::new());
    }
    assert_eq!(client.refusal().map(|it| &it.reason), Some(&Reason::Behind));
}

#[test]
fn a_process_that_takes_over_during_an_outage_does_not_wait_afresh() {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let is_refused = |is_served| {
        let settings = ClientSettings { unserved_for: Duration::from_millis(1000), ..<_>::default() };
        let mut client = Client::new(Start::Fresh, settings, 0, at(0));
        client.offer(Bytes::new()).unwrap();
        for ms in (0..=800).step_by(100) {
            client.poll(at(ms), &mut Vec::new());
            if ms >= 600 {
                client.handle(at(ms), HostId(0), HostMessage::Emit(emit(1, u64::from(is_served), 0)));
            }
        }
        client.refusal().is_some()
    };
    assert_eq!([false, true].map(is_refused), [true, false]);
}

/// Simulator seed 956, in which waiting for its next hello kept a process unserved for too long after an election.
#[test]
fn a_process_that_hears_another_being_served_says_hello_at_once_but_only_once() {
    let at = |ms| Time::at(Duration::from_millis(ms));
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 7, at(0));
    client.set_hosts_in_range(&[HostId(0)]);
    client.poll(at(0), &mut Vec::new());
    let says_hello = |ms| {
        let mut out = Vec::new();
        client.handle(at(ms), HostId(0), HostMessage::Emit(emit(1, 0, 0)));
        client.poll(at(ms), &mut out);
        !out.is_empty()
    };
    assert_eq!([10, 20].map(says_hello), [true, false]);
}

/// O134. The source takes inputs long before it can commit them, and the ledger keeps only so many of their failures.
#[test]
fn no_more_inputs_are_under_way_than_the_ledger_remembers() {
    let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, Time::ZERO);
    (0..70_000).for_each(|_| _ = client.offer(Bytes::new()).unwrap());
    let (mut now, mut received) = (Time::ZERO, Seq(0));
    for (saved, most) in [(0, 65_536), (10, 65_546), (65_546, 70_000)] {
        for _ in 0..200 {
            let (inputs, mut sent) = (Received { through: received, ..Received::default() }, Vec::new());
            client.handle(now, HostId(0), HostMessage::Emit(Emit { inputs, ..emit(1, saved, 0) }));
            client.poll(now, &mut sent);
            for (_, message) in sent {
                let ClientMessage::Inputs(inputs) = message else { continue };
                received = received.max(inputs.first + inputs.payloads.len() as u64 - 1);
            }
            now = now + Duration::from_millis(2);
        }
        assert_eq!(received, Seq(most));
        client.poll(now, &mut Vec::new());
        assert!(client.deadline() > now, "it would spin");
    }
}

#[test]
fn a_backlog_of_payloads_that_take_half_a_second_each_is_refused_only_after_a_fault() {
    let is_ever_refused = |is_upwards: bool, fault_ms: u64| {
        let at = |ms| Time::at(Duration::from_millis(ms));
        let payload = Bytes::from(vec![0; MAX_PAYLOAD]);
        let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
        client.handle(at(0), HostId(0), HostMessage::Emit(emit(1, 0, 0)));
        (0..20)
            .for_each(|_| _ = client.offer(if is_upwards { payload.clone() } else { Bytes::new() }).unwrap());
        let arrival = |number: u64| 500 * number + if number >= 5 { fault_ms } else { 0 };
        (0..8000).step_by(10).any(|ms| {
            if let Some(number) = (1..20).find(|&it| arrival(it) == ms) {
                let output = Emit { first: Seq(number), outputs: vec![payload.clone()], ..emit(1, 20, 20) };
                let emit = if is_upwards { emit(1, number, 0) } else { output };
                client.handle(
                    at(ms),
                    HostId(0),
                    HostMessage::Emit(Emit { echo: at(arrival(number - 1)), ..emit }),
                );
            }
            client.poll(at(ms), &mut Vec::new());
            client.refusal().is_some()
        })
    };
    for is_upwards in [true, false] {
        assert_eq!(
            [0, 400].map(|fault_ms| is_ever_refused(is_upwards, fault_ms)),
            [false, true],
            "{is_upwards}"
        );
    }
}
