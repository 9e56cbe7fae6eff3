use std::time::Duration;

use raft::eraftpb::MessageType::{MsgHeartbeatResponse, MsgRequestVoteResponse};

use super::{EVERYONE, Group, message};
use crate::fixtures::{at, crew, joint_crew, member, ms};
use crate::member::lease::Lease;
use crate::wire::{RaftMessage, Timeout};
use crate::{Term, Time};

#[test]
fn a_lease_runs_from_the_sending_of_a_message_however_late_it_is_answered() {
    let mut group = Group::led();
    group.now = 2000;
    group.heartbeat(0);
    assert_eq!(group.lease(0, 2100), None);
    group.settle(&[0, 1]);
    assert_eq!([2349, 2350].map(|now| group.lease(0, now)), [Some(ms(2350)), None]);
    assert_eq!(group.lease(1, 2100), None);
}

#[test]
fn a_learners_answer_gives_no_lease() {
    let mut group = Group::led();
    group.now = 2000;
    group.heartbeat(0);
    group.settle(&[0, 3]);
    assert_eq!(group.lease(0, 2000), None);
}

#[test]
fn a_lease_outlasts_other_messages_from_the_followers() {
    let mut group = Group::led();
    group.tell(1, 0, message(MsgHeartbeatResponse, 1));
    assert_eq!(group.lease(0, 1100), Some(ms(1350)));
}

#[test]
fn a_joint_crews_lease_needs_an_answer_from_each_half() {
    let (mut lease, joint) = (Lease::default(), joint_crew(at(1, 1)));
    lease.echoed(ms(30), member(3), ms(20), Timeout::default());
    assert_eq!(lease.expiry(member(0), &joint), Time::ZERO);
    lease.echoed(ms(30), member(2), ms(10), Timeout::default());
    assert_eq!(lease.expiry(member(0), &joint), ms(360));
}

#[test]
fn an_echo_is_forgotten_with_its_sender_or_its_term() {
    let (me, before, after) = (member(0), crew(at(1, 1), &[0, 1, 2]), crew(at(1, 2), &[0, 1, 3]));
    let mut lease = Lease::default();
    lease.echoed(ms(30), member(1), ms(10), Timeout::default());
    lease.echoed(ms(30), member(2), ms(20), Timeout::default());
    lease.keep_only(&after);
    assert_eq!(lease.expiry(me, &before), ms(360));
    lease.began_leading();
    assert_eq!(lease.expiry(me, &before), Time::ZERO);
}

/// The voter's promise ran out long ago, so only the winner knows of the lease.
#[test]
fn a_winner_waits_out_its_own_promise() {
    let mut group = Group::led();
    group.now = 2000;
    group.heartbeat(0);
    group.settle(&[0, 1]);
    group.now = 2100;
    group.elect(1, &[1, 2]);
    assert!(!group.of(1).can_change_crew(ms(2374)) && group.of(1).can_change_crew(ms(2375)));
    assert_eq!([2374, 2375].map(|now| group.lease(1, now)), [None, Some(ms(2450))]);
}

/// A member that has promised nothing must not renew a lease.
#[test]
fn only_an_answer_to_the_leader_in_its_own_term_renews_its_lease() {
    let mut group = Group::led();
    group.elect(0, EVERYONE);
    group.now = 2000;
    let stamped = |kind, term| RaftMessage { stamp: Some(ms(2000)), ..message(kind, term) };
    group.tell(1, 0, stamped(MsgRequestVoteResponse, 2));
    group.tell(1, 0, stamped(MsgHeartbeatResponse, 1));
    assert_eq!(group.lease(0, 2000), None);
    group.tell(1, 0, stamped(MsgHeartbeatResponse, 2));
    assert_eq!(group.lease(0, 2000), Some(ms(2350)));
}

/// The stamp in an answer is a reading of the receiver's clock, and means nothing to its sender.
#[test]
fn a_follower_echoes_only_the_stamps_of_appends_and_heartbeats() {
    let mut group = Group::led();
    group.now = 2000;
    group.tell(0, 1, RaftMessage { stamp: Some(ms(9000)), ..message(MsgHeartbeatResponse, 1) });
    assert_eq!(group.of(1).lease.echo(Term(1)), Some(ms(1000)));
    assert_eq!(group.of(1).lease.promise_left(ms(2000)), Duration::ZERO);
}

#[test]
fn a_short_promise_does_not_cut_a_long_one_short_and_a_vote_carries_the_voters_wait() {
    let (mut lease, span) = (Lease::default(), Duration::from_millis);
    lease.heard_leader(ms(0), Term(1), ms(0), Timeout::default());
    lease.heard_leader(ms(10), Term(2), ms(10), Timeout(40));
    assert_eq!(lease.promise_left(ms(100)), span(275));
    lease.release_promise();
    lease.must_wait(ms(100), span(200));
    assert_eq!(lease.promise_left(ms(100)), span(200));
}

#[test]
fn a_lease_has_the_length_that_the_follower_promised_whatever_the_leader_asks_for_now() {
    for (timeout, promised, lease) in [(Timeout(53), 75, Some(ms(2070))), (Timeout::NONE, 0, None)] {
        let mut group = Group::led();
        group.now = 2000;
        group.heartbeat(0);
        let heartbeat = group.take(0, 1).remove(0);
        group.tell(0, 1, RaftMessage { timeout, ..heartbeat });
        group.deliver(1, 0);
        assert_eq!(group.of(1).lease.promise_left(ms(2000)), Duration::from_millis(promised));
        assert_eq!(group.lease(0, 2000), lease);
    }
}

#[test]
fn a_winner_waits_for_all_of_the_longest_promise_that_a_voter_can_make() {
    let (mut voter, mut winner) = (Lease::default(), Lease::default());
    voter.heard_leader(ms(0), Term(1), ms(0), Timeout(u16::MAX));
    winner.must_wait(ms(0), voter.promise_left(ms(0)));
    assert_eq!([Time::ZERO + voter.promise_left(ms(0)), winner.wait_until()], [ms(975); 2]);
}
