use std::collections::BTreeSet;

use raft::eraftpb::MessageType::{MsgRequestPreVote, MsgRequestVote};

use super::{EVERYONE, Group};
use crate::fixtures::{at, crew, joint_crew};
use crate::member::Consensus;
use crate::member::translate::SANE;
use crate::wire::Duty;
use crate::{Crew, Term};

/// The ticks, of the next 40, on which `host` asks for pre-votes.
fn stands_at(group: &mut Group, host: u32, duty: Duty) -> Vec<usize> {
    let stands = |_: &usize| {
        group.sent.clear();
        group.tick(host, duty);
        group.sent.iter().any(|(.., message)| message.kind == MsgRequestPreVote as u8)
    };
    (1..=40).filter(stands).collect()
}

#[test]
fn the_standby_stands_first_and_the_others_in_the_crews_order() {
    assert_eq!(stands_at(&mut Group::led(), 2, Duty::Standby)[..3], [17, 19, 21]);
    assert_eq!([1, 2].map(|host| stands_at(&mut Group::led(), host, Duty::Follower)[0]), [21, 22]);
}

#[test]
fn a_heartbeat_that_was_overtaken_does_not_put_off_an_election() {
    let mut group = Group::led();
    group.heartbeat(0);
    let late = group.take(0, 2).remove(0);
    group.now += 50;
    group.heartbeat(0);
    group.deliver(0, 2);
    (0..10).for_each(|_| group.tick(2, Duty::Standby));
    group.tell(0, 2, late);
    assert_eq!(stands_at(&mut group, 2, Duty::Standby)[0], 7);
}

#[test]
fn nor_does_it_end_a_pre_vote() {
    let mut group = Group::led();
    group.heartbeat(0);
    let late = group.take(0, 2).remove(0);
    group.now += 50;
    group.heartbeat(0);
    group.deliver(0, 2);
    for _ in 0..17 {
        group.tick(1, Duty::Follower);
        group.tick(2, Duty::Standby);
    }
    group.tell(0, 2, late);
    group.settle(&[1, 2]);
    assert!(group.of(2).is_leader());
}

#[test]
fn a_member_on_its_way_out_stands_last() {
    let mut group = Group::led();
    group.on(0, |it, ctx| it.propose_crew(ctx, joint_crew(at(0, 0))));
    group.settle(&[0, 2]);
    assert_eq!(stands_at(&mut group, 2, Duty::Standby)[0], 27);
}

/// The `raft` crate would let it go on leading, and later panic.
#[test]
fn a_leader_that_commits_its_own_removal_steps_down() {
    let mut group = Group::led();
    let next = crew(at(0, 0), &[1, 2, 3]);
    for crew in [Crew { outgoing: group.of(0).crew().voters.clone(), ..next.clone() }, next] {
        assert!(group.of(0).is_leader());
        group.on(0, |it, ctx| it.propose_crew(ctx, crew));
        group.settle(EVERYONE);
    }
    assert!(!group.of(0).is_leader());
}

#[test]
fn a_learner_never_stands_nor_a_member_whose_log_is_unsynced_or_behind_its_crew() {
    assert!(stands_at(&mut Group::led(), 3, Duty::Standby).is_empty());
    assert!(stands_at(&mut Group::new(&crew(at(1, 5), &[0, 1, 2])), 1, Duty::Standby).is_empty());
    let mut group = Group::led();
    group.propose(0, 1);
    group.deliver(0, 1);
    assert!(stands_at(&mut group, 1, Duty::Standby).is_empty());
}

#[test]
fn a_candidate_stands_again_after_a_time_that_varies_from_term_to_term() {
    let mut group = Group::leaderless();
    let mut waits = BTreeSet::new();
    group.on(0, Consensus::stand);
    for _ in 0..20 {
        assert!(!group.of(0).is_campaigning());
        group.on(0, Consensus::stand);
        group.deliver(0, 1);
        group.deliver(1, 0);
        assert!(group.of(0).is_campaigning());
        assert_eq!(group.take(0, 1).last().map(|it| it.kind), Some(MsgRequestVote as u8));
        waits.insert(stands_at(&mut group, 0, Duty::Standby)[0]);
    }
    assert!(waits.len() > 4 && waits.iter().all(|wait| (10..20).contains(wait)), "{waits:?}");
}

/// Whether `voter` answers a pre-vote from `rival`, when it has been without a leader for `ticks`.
fn answers(mut group: Group, voter: u32, ticks: usize, rival: u32) -> bool {
    (0..ticks).for_each(|_| group.tick(voter, Duty::Standby));
    group.sent.clear();
    group.on(rival, Consensus::stand);
    group.deliver(rival, voter);
    !group.take(voter, rival).is_empty()
}

/// Each would otherwise grant the other's pre-vote, and the real vote would be split.
#[test]
fn of_two_crossing_pre_votes_with_equal_logs_the_lower_identitys_wins() {
    assert!(!answers(Group::led(), 1, 17, 2) && answers(Group::led(), 2, 17, 1));
    assert!(answers(Group::led(), 1, 16, 2), "it is not standing itself");
    assert!(!answers(Group::led(), 1, 31, 2) && answers(Group::led(), 1, 32, 2), "it may be unable to win");

    let mut group = Group::led();
    group.propose(0, 1);
    group.settle(&[0, 2]);
    assert!(answers(group, 1, 17, 2), "the rival has the longer log");
}

#[test]
fn a_follower_hears_its_leader_until_it_has_missed_two_heartbeats() {
    assert!(!Group::leaderless().of(1).hears_leader());
    let mut group = Group::led();
    let after_a_tick = |_| {
        [0, 1].map(|host| {
            group.tick(host, Duty::Follower);
            group.of(host).hears_leader()
        })
    };
    assert_eq!([1, 2, 3, 4].map(after_a_tick), [[true, true], [true, true], [true, true], [true, false]]);
}

/// The terms just after one that a client has seen may have been used by a history that was lost.
#[test]
fn a_leader_steps_down_far_beyond_any_term_that_is_not_behind_its_own() {
    let after_seeing = |seen| {
        let mut group = Group::led();
        group.on(0, |it, _| it.step_down_beyond(Term(seen)));
        (!group.of(0).is_leader()).then(|| group.of(0).term().beyond(Term(seen)))
    };
    for seen in [1, 2, SANE / 2 - 1] {
        assert!(after_seeing(seen).is_some_and(|margin| margin >= 1_000_000), "term {seen}");
    }
    assert_eq!([0, SANE / 2, u64::MAX].map(after_seeing), [None; 3]);
}

#[test]
fn only_the_founders_first_election_is_for_the_first_term() {
    let mut group = Group::led();
    assert!(group.of(1).is_first_term());
    group.elect(1, EVERYONE);
    assert!(!group.of(1).is_first_term());
}
