//! Calls to the outside service. The stage's sink checks each one's number and bytes.

use statite_protocol::Seq;
use statite_protocol::wire::{Reason, Request, Response, Resume, State};

use crate::stage::Stage;

/// The sink has applied effect 1, but its answers never came back, and more are waiting behind it.
#[test]
fn unanswered_effects_are_reissued_in_order_after_a_fence() {
    let mut stage = Stage::serving();
    (stage.payload, stage.sink_away) = ("effect", true);
    stage.run(20);
    stage.payload = "input";
    stage.wanted_source = Some(1);
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    assert_eq!(stage.applied.len(), 1);

    stage.sink_away = false;
    stage.run(500);
    let mut reissued: Vec<_> = stage.calls.iter().filter(|&&(host, _)| host == 1).map(|&(_, n)| n).collect();
    reissued.dedup();
    assert_eq!(reissued, (1..=10).map(Seq).collect::<Vec<_>>());
}

/// O1160. Host 0 was released at once, and host 1 took its silence for a loss and called beside its request.
#[test]
fn a_former_source_is_not_released_until_its_request_has_ended() {
    let mut stage = Stage::serving();
    (stage.payload, stage.withheld_answers) = ("effect", Some(Vec::new()));
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
    stage.payload = "input";
    let answers = stage.withheld_answers.take().unwrap();
    stage.move_to(1);
    stage.wanted = vec![1, 2, 3];
    stage.run_until("host 0 is replaced", |stage| stage.voters(1).is_some_and(|it| !it.contains(&0)));
    stage.run(5_000);
    stage.move_to(3);
    stage.run(5_000);
    assert_eq!(stage.calls, [(0, Seq(1))]);
    assert!(stage.status(0).unwrap().needs_host());

    stage.hosts[0].inbox.extend(answers);
    stage.run(500);
    assert!(stage.calls[1..].iter().all(|&(host, effect)| host == 3 && effect > Seq(1)));
    assert_eq!(stage.ledger().unanswered_effects(), 0);
    assert!(stage.hosts[0].disk.is_retired());
}

/// An effect cannot be taken back, so it must never come from a turn that could be.
#[test]
fn an_effect_waits_for_its_entry_to_commit() {
    let mut stage = Stage::serving();
    stage.hosts[1].disk_stalled = true;
    stage.hosts[2].disk_stalled = true;
    stage.payload = "effect";
    stage.run(300);
    assert_eq!(stage.calls, []);
    stage.hosts[1].disk_stalled = false;
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
}

/// The client saw nothing after the disks were copied, but the sink did.
#[test]
fn a_sink_that_saw_more_than_was_recovered_suspends_the_session_for_good() {
    let mut stage = Stage::serving();
    stage.payload = "effect";
    stage.run(2);
    let old = [0, 1, 2].map(|host| stage.hosts[host].disk.clone());
    stage.client_away = true;
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
    old.into_iter().enumerate().for_each(|(host, disk)| stage.restart_with(host, disk));
    stage.put_stations_back();
    stage.client_away = false;
    stage.run_until("the client is told", |stage| {
        stage.refusals.iter().any(|refusal| matches!(refusal.reason, Reason::Disputed { .. }))
    });
    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let resume = Resume { accept_loss: true, bar: Vec::new(), without_service: true, up_to: None };
    assert!(matches!(stage.operate(source, Request::Resume { session, resume }), Response::Refused(_)));
    stage.expect_no_service_for(15_000);
    assert!((0..3).all(|host| !stage.hosts[host].disk.is_retired()));
}

/// The hosts go back to before the session's first effect, which the sink has applied. An operator does without the sink, and
/// the source is lost `delay` ms later.
fn accept_the_loss_of_an_effect(stage: &mut Stage, delay: u64, does_client_return: bool) {
    let old = stage.disks();
    stage.payload = "effect";
    stage.run(2);
    stage.payload = "input";
    stage.client_away = true;
    stage.run_until("the sink is called", |stage| !stage.calls.is_empty());
    stage.restart_with_disks(old);
    (stage.client_away, stage.sink_away) = (!does_client_return, true);
    stage.calls.clear();
    stage.await_being_behind_the_stations();
    stage.run(3000);
    let resume = Resume { accept_loss: true, bar: Vec::new(), without_service: true, up_to: None };
    assert_eq!(stage.resume(resume.clone()), Response::Done);
    stage.run(delay);
    stage.restart_source();
    stage.run(5000);
    if stage.state() != Some(State::Serving) {
        stage.resume(resume);
    }
}

/// R1540. Emptied stations make the next recovery ask the sink, which has one effect more than the log.
#[test]
fn an_accepted_loss_of_an_effect_disputes_no_later_recovery_whenever_the_source_is_lost() {
    for delay in (0..90).chain([1000]) {
        let mut stage = Stage::serving();
        accept_the_loss_of_an_effect(&mut stage, delay, false);
        stage.await_state(|state| *state == State::Serving);
        stage.run(500);
        (stage.sink_away, stage.position_calls) = (false, 0);
        stage.cut_power();
        stage.restart_stations_with(vec![<_>::default(); 2]);
        stage.run(5000);
        stage.resume(Resume { accept_loss: true, ..Resume::default() });
        stage.run(3000);
        assert!(stage.position_calls > 0);
        assert_eq!(stage.state(), Some(State::Serving), "the source was lost after {delay} ms");
    }
}

/// The client sends its input again, so the app makes the same effect again.
#[test]
fn a_lost_effect_keeps_its_key_if_an_operator_does_without_the_sink_whenever_the_source_is_lost() {
    for delay in (0..40).chain([1000]) {
        let mut stage = Stage::serving();
        accept_the_loss_of_an_effect(&mut stage, delay, true);
        stage.run_until("the sink is called again", |stage| !stage.calls.is_empty());
        let keys = Vec::from_iter(stage.keys.iter().map(|&(number, digest)| (number, digest != 0)));
        assert_eq!(keys, [(Seq(1), true)], "the source was lost after {delay} ms");
    }
}

/// Only another host can show whether the service is down, or out of the source's reach.
#[test]
fn a_source_whose_calls_go_unanswered_lets_another_host_try() {
    let mut stage = Stage::serving();
    (stage.payload, stage.sink_away) = ("effect", true);
    stage.run(20);
    stage.payload = "input";
    let callers = |stage: &Stage| {
        let mut callers = Vec::from_iter(stage.calls.iter().map(|&(host, _)| host));
        callers.dedup();
        callers
    };
    stage.run(29_000);
    assert_eq!(callers(&stage), [0]);
    stage.run(29_000);
    assert_eq!(callers(&stage), [0, 1]);
    stage.run(29_000);
    assert_eq!(callers(&stage), [0, 1, 2]);

    stage.sink_away = false;
    stage.run(40_000);
    assert_eq!((callers(&stage).len(), stage.applied.len(), &stage.refusals[..]), (3, 10, &[][..]));
}
