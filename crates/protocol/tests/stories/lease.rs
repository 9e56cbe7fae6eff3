//! The rules that keep a new source silent while an old one may still emit.
//!
//! An election normally begins only after every lease has run out, which hides these rules. So most of these
//! stories first give host 1 a later term, unknown to the others, with which it can win at once. The client is kept
//! from hearing the new source, and so goes on sending hellos to the old one. The stage fails the story if the old
//! source answers after the new one has emitted.

use raft::eraftpb::MessageType::{MsgRequestPreVote, MsgRequestVote};
use statite_protocol::wire::Request;
use statite_protocol::{HostId, Notice, Term};
use statite_sky::Crossing;

use crate::stage::{Fate, Stage, is_raft};

/// Host 0 is frozen for long enough for both followers to ask for pre-votes, and then carries on with
/// host 2. Host 1 got as far as term 2, is cut off from the source, and keeps asking. The pre-vote
/// that host 2 asked of it is still on its way.
fn with_host_1_a_term_ahead(mut stage: Stage) -> Stage {
    stage.client_idle = true;
    stage.run(300);
    stage.intercept(|from, to, body| match (from, to) {
        (1, 2) if is_raft(body, MsgRequestVote) => Fate::Lose,
        (0, 1) | (1, 0) => Fate::Lose,
        (2, 1) if is_raft(body, MsgRequestPreVote) => Fate::Hold,
        _ => Fate::Deliver,
    });
    stage.hosts[0].frozen = true;
    stage.run(620);
    stage.hosts[0].frozen = false;
    stage.run(1000);
    assert_eq!(terms(&mut stage), [1, 2, 1].map(Term));
    stage
}

fn terms(stage: &mut Stage) -> [Term; 3] {
    [0, 1, 2].map(|host| stage.status(host).unwrap().term)
}

/// Host 2's old pre-vote is refused in term 2, so it forgets its leader, and votes for host 1.
fn with_host_1_elected_during_host_0s_lease(stage: Stage) -> Stage {
    let mut stage = with_host_1_a_term_ahead(stage);
    stage.isolate(0);
    stage.release();
    stage.run_until("host 1 leads", |stage| stage.source() == Some(1));
    stage
}

/// `old` goes on emitting from now, and `new` begins only afterwards.
#[track_caller]
fn expect_to_emit_in_turn(stage: &mut Stage, old: usize, new: usize) {
    let emitted = stage.emissions.len();
    stage.mute = Some(new);
    // A source that was frozen with a heartbeat on its way has measured a long round trip, and has a longer lease.
    stage.run(1000);
    let mut hosts: Vec<_> = stage.emissions[emitted..].iter().map(|&(_, host, _)| host).collect();
    hosts.dedup();
    assert_eq!(hosts, [old, new]);
}

fn has_fenced(stage: &Stage, host: usize) -> bool {
    stage.noticed(host, |notice| matches!(notice, Notice::Fencing { .. }))
}

/// The winner has promised nothing itself. Only the vote tells it of the old source's lease.
#[test]
fn a_winner_waits_out_the_promise_that_came_with_a_vote() {
    let mut stage = with_host_1_elected_during_host_0s_lease(Stage::serving_with_long_timeouts());
    expect_to_emit_in_turn(&mut stage, 0, 1);
}

/// The winner hands over before its wait is up. A fence ends only its sender's lease.
#[test]
fn a_fence_passes_on_its_senders_wait_for_an_earlier_lease() {
    let mut stage = with_host_1_elected_during_host_0s_lease(Stage::serving_with_long_timeouts());
    stage.operate(1, Request::Move { session: stage.spec.id(), to: Some(HostId(2)) });
    stage.run_until("host 1 has fenced", |stage| has_fenced(stage, 1));
    expect_to_emit_in_turn(&mut stage, 0, 2);
}

/// A new member has promised nothing to anyone, so its vote could let a third leader skip the wait.
#[test]
fn a_winner_does_not_change_the_crew_while_an_earlier_lease_may_run() {
    let mut stage = Stage::serving_with_long_timeouts();
    (stage.wanted, stage.hosts[3].transfers_stalled) = (vec![0, 1, 3], true);
    stage.run_until("host 3 is a learner", |stage| stage.status(3).is_some());
    stage.wanted = vec![0, 1, 2];
    let mut stage = with_host_1_elected_during_host_0s_lease(stage);
    // A learner that has restarted is otherwise removed at once.
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.run_until("host 1 proposes a crew", |stage| {
        stage.noticed(1, |notice| matches!(notice, Notice::CrewProposed(_)))
    });
    assert!(stage.leases.iter().all(|&(host, until)| host != 0 || until <= stage.now));
}

/// The successor's first lease rests on the fence alone, and its sender is at once asked for a vote.
#[test]
fn a_source_that_has_fenced_holds_up_any_leader_after_its_successor() {
    let mut stage = with_host_1_a_term_ahead(Stage::serving_with_long_timeouts());
    stage.wanted_source = Some(2);
    stage.run_until("host 0 has fenced", |stage| has_fenced(stage, 0));
    stage.wanted_source = None;
    stage.isolate(2);
    stage.run_until("host 1 leads", |stage| stage.status(1).unwrap().term == Term(3));
    expect_to_emit_in_turn(&mut stage, 2, 1);
}

/// Nobody answers the successor, so it has the lease in the fence and no other. That runs from the last
/// report that it sent, and not from the fence's arrival: its sender's promise is running already.
#[test]
fn a_fence_gives_a_lease_that_runs_from_before_it_was_sent() {
    let mut stage = Stage::serving();
    stage.wanted_source = Some(1);
    stage.run_until("host 0 has fenced", |stage| has_fenced(stage, 0));
    let fenced_at = stage.now;
    stage.isolate(1);
    stage.run(340);
    let leases: Vec<_> = stage.leases.iter().filter(|&&(host, _)| host == 1).collect();
    assert!(!leases.is_empty(), "the successor had no lease");
    assert!(leases.iter().all(|&&(_, until)| until < fenced_at + 350), "{leases:?} after {fenced_at}");
}

/// The swap of the third voter at a far fence is a change of crew too.
#[test]
fn a_winner_does_not_swap_a_voter_at_a_fence_while_an_earlier_lease_may_run() {
    let mut stage = Stage::serving_with_long_timeouts();
    stage.upcoming = vec![4];
    stage.run(2000);
    let mut stage = with_host_1_elected_during_host_0s_lease(stage);
    assert!(stage.leases.iter().any(|&(host, until)| host == 0 && until > stage.now + 100));
    stage.crossing = Some(Crossing { voter: Some(HostId(4)), via_site: false });
    stage.wanted_source = Some(2);
    stage.run_until("host 1 proposes a crew", |stage| {
        stage.noticed(1, |notice| matches!(notice, Notice::CrewProposed(_)))
    });
    assert!(stage.leases.iter().all(|&(host, until)| host != 0 || until <= stage.now));
}

/// A host that was paused with its clock has its lease in the same way, so a save cannot take that for proof.
#[test]
fn a_source_shows_that_it_still_leads_only_by_an_echo_from_after_it_was_asked() {
    for is_cut_off in [false, true] {
        let mut stage = Stage::serving_with_long_timeouts();
        if is_cut_off {
            stage.isolate(0);
        }
        let asked = stage.status(0).unwrap();
        assert!(asked.has_lease && !asked.has_led_since(&asked));
        stage.run(100);
        let later = stage.status(0).unwrap();
        assert_eq!((later.has_lease, later.has_led_since(&asked)), (true, !is_cut_off));
    }
}
