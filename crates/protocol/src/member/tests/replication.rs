use raft::eraftpb::MessageType::{MsgAppend, MsgAppendResponse, MsgHeartbeat, MsgRequestVote};
use raft::eraftpb::{self as pb};

use super::{EVERYONE, Group, message};
use crate::fixtures::{at, entry, joint_crew, member, ms};
use crate::member::ReplicaMetadata;
use crate::wire::{self, RaftMessage};
use crate::{Index, Ticket, Time, Write};

/// Gives host 1 one more entry, as if from host 0. Returns whether it took it.
fn appends(group: &mut Group, bytes: usize) -> bool {
    let end = group.of(1).end();
    let entries = vec![entry(at(1, end.index.0 + 1), bytes)];
    group.tell(0, 1, RaftMessage { log: end, entries, ..message(MsgAppend, 1) });
    group.of(1).end() > end
}

fn acknowledged(group: &mut Group) -> Vec<u64> {
    group.take(1, 0).iter().map(|it| it.log.index.0).collect()
}

fn entries_sent(group: &mut Group, to: u32) -> Vec<usize> {
    group.take(0, to).iter().map(|it| it.entries.len()).collect()
}

#[test]
fn an_entry_is_acknowledged_once_its_own_write_is_synced() {
    let mut group = Group::led();
    let tickets = [(); 3].map(|()| {
        assert!(appends(&mut group, 1));
        group.replicas[1].ticket
    });
    let mut after = |ticket| (group.on(1, |it, ctx| it.on_synced(ctx, ticket)), acknowledged(&mut group));
    assert_eq!(after(Ticket(tickets[0].0 - 1)), (false, vec![]));
    assert_eq!(after(tickets[0]), (true, vec![2]));
    assert_eq!(after(Ticket(tickets[2].0 + 1)), (true, vec![4]));
}

#[test]
fn only_an_acknowledgement_that_says_no_more_than_the_next_is_left_out() {
    let accept = |index| pb::Message {
        msg_type: MsgAppendResponse,
        to: member(0).0,
        term: 1,
        index,
        ..Default::default()
    };
    let sent = |pair: [pb::Message; 2]| {
        let mut group = Group::led();
        group.on(1, |it, _| it.raft.msgs.extend(pair));
        group.sent.len()
    };
    assert_eq!([sent([accept(5), accept(5)]), sent([accept(5), accept(6)])], [1, 1]);
    assert_eq!(sent([accept(6), accept(5)]), 2);
    for other in [
        pb::Message { reject: true, ..accept(5) },
        pb::Message { term: 2, ..accept(5) },
        pb::Message { to: member(2).0, ..accept(5) },
        pb::Message { msg_type: MsgRequestVote, ..accept(5) },
    ] {
        assert_eq!([sent([accept(5), other.clone()]), sent([other, accept(5)])], [2, 2]);
    }
}

#[test]
fn a_follower_whose_disk_is_16_mib_behind_drops_entries_and_still_answers_heartbeats() {
    let mut group = Group::led();
    assert_eq!([16 << 20, 2, 1].map(|bytes| appends(&mut group, bytes)), [true, true, false]);
    group.tell(0, 1, message(MsgHeartbeat, 1));
    assert_eq!(group.take(1, 0).len(), 1);
    group.sync(1);
    assert!(appends(&mut group, 1));
}

#[test]
fn a_follower_holds_back_only_so_many_acknowledgements() {
    let mut group = Group::led();
    assert_eq!((0..20_000).take_while(|_| appends(&mut group, 0)).count(), 16_385);
}

#[test]
fn a_leader_is_backed_up_once_16_mib_beyond_its_cache_cannot_leave_memory() {
    let mut group = Group::led();
    // Each entry is charged 64 bytes beside its data, and the term began with an empty one.
    group.propose(0, (18 << 20) - 2 * 64);
    assert!(!group.on(0, |it, ctx| it.is_backed_up(ctx)));
    group.propose(0, 0);
    assert!(group.on(0, |it, ctx| it.is_backed_up(ctx)));
}

#[test]
fn entries_gather_only_for_followers_that_no_client_waits_on() {
    let mut group = Group::led();
    (group.deferred, group.now) = (vec![member(2)], 1001);
    (0..2).for_each(|_| group.propose(0, 1));
    assert_eq!([1, 2].map(|to| entries_sent(&mut group, to)), [vec![1, 1], vec![]]);
    group.now = 1005;
    group.on(0, |_, _| {});
    assert_eq!(entries_sent(&mut group, 2), [2]);
}

#[test]
fn a_follower_that_is_behind_gets_old_entries_as_soon_as_they_are_read() {
    let mut group = Group::led();
    (0..3).for_each(|_| group.propose(0, 1));
    group.settle(&[0, 1, 3]);
    group.on(0, |it, _| it.log_mut().evict(Time::ZERO, Index(4), 0));
    group.heartbeat(0);
    group.settle(EVERYONE);
    assert_eq!(group.replicas[0].reads, [Index(2)]);

    let read = |from| (from..=4).map(|index| entry(at(1, index), 1)).collect();
    group.on(0, |it, _| it.on_log_read(ms(1000), Index(4), read(4)));
    assert_eq!(group.sent, [], "nobody was waiting for that one");
    group.on(0, |it, _| it.on_log_read(ms(1000), Index(2), read(2)));
    assert_eq!(entries_sent(&mut group, 2), [3]);
}

#[test]
fn a_follower_that_needs_trimmed_entries_restarts_its_log() {
    let mut group = Group::led();
    (0..3).for_each(|_| group.propose(0, 1));
    group.settle(&[0, 1, 3]);
    group.on(0, |it, ctx| it.trim(ctx, Index(3)));
    for _ in 0..2 {
        group.heartbeat(0);
        group.settle(EVERYONE);
    }
    assert!(group.replicas[2].writes.contains(&Write::Skip(at(1, 3))));
    assert_eq!(group.of(2).end(), at(1, 4));
}

#[test]
fn only_committed_entries_are_trimmed_and_only_once() {
    let mut group = Group::led();
    group.propose(0, 1);
    group.settle(&[0]);
    group.replicas[0].writes.clear();
    (0..2).for_each(|_| group.on(0, |it, ctx| it.trim(ctx, Index(2))));
    assert_eq!(group.replicas[0].writes, [Write::Trim(at(1, 1))]);
}

/// A recovery asks the hosts of the crew on disk, so that must never be older than the log's.
#[test]
fn a_crew_is_written_before_its_entry_and_again_once_it_is_committed() {
    let mut group = Group::led();
    group.replicas[0].writes.clear();
    group.propose(0, 1);
    assert!(!group.of(0).raft.has_pending_conf());
    group.on(0, |it, ctx| it.propose_crew(ctx, joint_crew(at(0, 0))));
    assert!(group.of(0).raft.has_pending_conf());
    group.settle(EVERYONE);

    let crews = |write: &Write| {
        let Write::Metadata(bytes) = write else { return None };
        let metadata: ReplicaMetadata = wire::decode(bytes).unwrap();
        Some((metadata.newest_crew.since, metadata.committed_crew))
    };
    let written: Vec<_> = group.replicas[0].writes.iter().map(crews).collect();
    assert_eq!(written, [None, Some((at(1, 3), at(0, 0))), None, Some((at(1, 3), at(1, 3)))]);
    assert_eq!(group.of(0).committed_position(), at(1, 3));
}

#[test]
fn a_rejection_that_comes_late_does_not_hold_a_follower_up() {
    let mut group = Group::led();
    // Host 1 misses one entry, and so rejects the next.
    let rejection = |group: &mut Group| {
        group.propose(0, 1);
        group.take(0, 1);
        group.propose(0, 1);
        group.deliver(0, 1);
        group.take(1, 0).remove(0)
    };
    let first = rejection(&mut group);
    group.tell(1, 0, first.clone());
    group.settle(EVERYONE);
    let (matched, second) = (group.of(1).end(), rejection(&mut group));
    group.tell(1, 0, second);

    // This is what host 1 would have said at first to an empty append at the end of the log.
    group.tell(1, 0, RaftMessage { log: matched, ..first });
    let sent_after: Vec<_> = group.take(0, 1).iter().map(|it| it.log).collect();
    assert_eq!(sent_after, [matched]);
}

/// `raft` 0.7.0 never shrinks this buffer (tikv/raft-rs#589), so it must not be where a slow disk's entries wait.
#[test]
fn raft_buffers_no_more_than_one_append_however_far_the_disk_is_behind() {
    let mut group = Group::led();
    (0..1000).for_each(|_| group.propose(0, 1));
    group.deliver(0, 1);
    for host in [0, 1] {
        assert_eq!((group.of(host).end(), group.of(host).is_synced()), (at(1, 1001), false));
        assert!(group.of(host).raft.raft_log.unstable.entries.capacity() <= 8);
    }
}

#[test]
fn a_member_does_not_carry_on_past_a_committed_crew_that_raft_rejects() {
    let mut group = Group::led();
    group.on(0, |leader, ctx| {
        let strangers = super::crew(leader.next_position(), &[0, 4, 5]);
        assert!(!leader.crew().can_become(&strangers));
        leader.propose(ctx, crate::EntryKind::Crew, crate::wire::encode(&strangers));
    });
    group.settle(EVERYONE);
    assert!(group.of(0).has_lost_its_crew);
}
