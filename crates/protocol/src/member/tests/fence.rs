use raft::eraftpb::MessageType::{MsgAppend, MsgAppendResponse};

use super::{EVERYONE, Group};
use crate::fixtures::{at, crew, joint_crew, member, members, ms};
use crate::wire::Fence;
use crate::{Crew, Index, Position, Term};

fn cast(group: &mut Group) -> Option<Fence> {
    group.on(0, |it, ctx| it.cast_fence(ctx, member(1), ctx.now, Default::default()))
}

/// Host 0 has synced entries of these sizes, and nobody else has them.
fn with_a_tail(sizes: &[usize]) -> Group {
    let mut group = Group::led();
    sizes.iter().for_each(|&bytes| group.propose(0, bytes));
    group.settle(&[0]);
    group
}

#[test]
fn only_two_of_three_voters_can_fence_and_only_while_no_change_is_under_way() {
    let mut group = Group::led();
    assert!(group.of(0).can_fence_with(member(1)));
    assert!(!group.of(0).can_fence_with(member(3)) && !group.of(3).can_fence_with(member(0)));
    assert!(!Group::new(&crew(Position::GENESIS, EVERYONE)).of(0).can_fence_with(member(1)));
    assert!(!Group::new(&joint_crew(Position::GENESIS)).of(0).can_fence_with(member(1)));

    let next = Crew { learners: members(&[]), ..group.of(0).crew().clone() };
    group.on(0, |it, ctx| it.propose_crew(ctx, next));
    assert!(!group.of(0).can_fence_with(member(1)));
}

/// Host 0 has committed the joint crew with host 2, and synced the entry that ends it. Hosts 1 and 3 have neither.
fn ending_a_swap_of(leaving: u32) -> Group {
    let (mut group, other) = (Group::led(), 3 - leaving);
    let joint = group.of(0).crew().swapping(member(leaving), member(3));
    group.on(0, |it, ctx| it.propose_crew(ctx, joint));
    group.settle(&[0, 2]);
    assert!(group.of(0).crew().is_joint() && !group.of(0).can_fence_with(member(other)));
    let next = Crew { outgoing: Vec::new(), ..group.of(0).crew().clone() };
    group.on(0, |it, ctx| it.propose_crew(ctx, next));
    group.settle(&[0]);
    group
}

#[test]
fn a_fence_can_end_a_swap_of_the_third_voter_and_of_no_other() {
    let group = ending_a_swap_of(1);
    assert!(!group.of(0).can_fence_with(member(1)) && !group.of(0).can_fence_with(member(3)));

    let mut group = ending_a_swap_of(2);
    let fence = cast(&mut group).unwrap();
    group.tell(0, 1, fence.tail.clone());
    // Were it to stand in the old crew now, it and host 2 could win while hosts 0 and 3 did in the new one.
    assert!(group.of(1).crew().is_joint());
    group.sync(1);
    group.on(1, |it, ctx| it.take_fence(ctx, member(0), &fence));
    assert!(!group.of(1).crew().is_joint());
    group.settle(&[1, 3]);
    assert!(group.of(1).has_committed_own_term());
}

#[test]
fn a_tail_fills_the_log_of_a_successor_that_has_committed_more_than_the_source_has_heard() {
    let mut group = Group::led();
    group.propose(0, 1);
    [0, 2].into_iter().for_each(|host| group.sync(host));
    group.deliver(0, 2);
    group.sync(2);
    group.deliver(2, 0);
    group.propose(0, 1);
    group.deliver(0, 1);
    assert_eq!((group.of(1).committed(), group.of(0).progress(member(1)).0), (Index(2), Index(1)));
    group.propose(0, 1);
    group.settle(&[0]);

    let fence = cast(&mut group).unwrap();
    group.tell(0, 1, fence.tail.clone());
    assert!(!group.of(1).fence_is_current(member(0), &fence), "Raft has changed, and takes it whole");
    group.on(1, |it, ctx| it.append_tail(ctx, member(0), fence.tail.clone()));
    assert!(group.of(1).fence_is_current(member(0), &fence));
}

/// The successor releases the tail once it has synced it, so its disk must be the second.
#[test]
fn a_fence_needs_every_entry_on_the_sources_disk_or_committed() {
    assert!(with_a_tail(&[1]).of(0).is_ready_to_fence());
    let mut group = Group::led();
    group.propose(0, 1);
    for follower in [1, 2] {
        assert!(!group.of(0).is_ready_to_fence());
        group.deliver(0, follower);
        group.sync(follower);
        group.deliver(follower, 0);
    }
    assert!(group.of(0).is_ready_to_fence() && !group.of(0).is_synced());
}

#[test]
fn a_fence_is_a_vote_and_brings_the_entries_that_the_successor_lacks() {
    let mut group = with_a_tail(&[1, 1]);
    let fence = cast(&mut group).unwrap();
    assert_eq!((group.of(0).term(), group.of(0).raft.vote), (Term(2), member(1).0));
    assert!(group.sent.is_empty() && group.lease(0, 1000).is_none());

    group.tell(0, 1, fence.tail.clone());
    assert!(group.of(1).fence_is_current(member(0), &fence) && !group.of(1).is_log_synced());
    group.sync(1);
    group.on(1, |it, ctx| it.take_fence(ctx, member(0), &fence));
    assert_eq!((group.of(1).committed(), group.lease(1, 1000)), (Index(3), Some(ms(1350))));
    assert!(!group.of(1).has_committed_own_term());
    // It has acknowledged the tail as a follower. As leader it sends one append to each, and asks for no vote.
    let mut sent: Vec<_> = group.sent.iter().map(|(from, to, it)| (*from, *to, it.term, it.kind)).collect();
    sent.sort();
    let append = |to| (1, to, Term(2), MsgAppend as u8);
    assert_eq!(sent, [(1, 0, Term(1), MsgAppendResponse as u8), append(0), append(2), append(3)]);
    assert!(
        [0, 2].into_iter().all(|host| group.of(1).progress(member(host)).1),
        "it streams without probing"
    );
}

#[test]
fn a_successor_that_lacks_too_much_gets_no_fence() {
    let mut group = with_a_tail(&[4 << 20, 1]);
    assert!(cast(&mut group).is_none() && group.of(0).is_leader());
}

#[test]
fn a_fence_can_be_taken_only_in_its_term_at_its_position_and_from_a_voter() {
    let mut group = Group::led();
    let fence = Fence { at: at(1, 1), ..cast(&mut Group::led()).unwrap() };
    assert!(group.of(1).fence_is_current(member(0), &fence));
    assert!(!group.of(1).fence_is_current(member(3), &fence));
    assert!(!group.of(0).fence_is_current(member(1), &fence));
    assert!(!group.of(1).fence_is_current(member(0), &Fence { at: at(1, 2), ..fence.clone() }));
    group.on(1, |it, _| it.raft.become_follower(2, raft::INVALID_ID));
    assert!(!group.of(1).fence_is_current(member(0), &fence));
}

/// A slow disk once kept a successor waiting for its other writes until the source had timed out.
#[test]
fn a_fence_waits_for_no_write_but_the_logs() {
    let mut group = Group::led();
    group.on(1, |it, ctx| it.write(ctx, crate::Write::Metadata(Default::default()), 0));
    assert!(group.of(1).is_log_synced() && !group.of(1).is_synced());
}
