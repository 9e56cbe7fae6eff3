use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::MessageType::*;

use super::message;
use crate::fixtures::{at, crew, crew_entry, entry, joint_crew, member, members};
use crate::member::translate::{SANE, conf_change, conf_state, crew_in, from_raft, to_raft};
use crate::wire::RaftMessage;
use crate::{Crew, Entry, EntryKind, Index, MemberId, Position};

/// The receiver's log ends here.
const LAST: Index = Index(10);

fn is_taken(message: &RaftMessage) -> bool {
    to_raft(member(0), member(1), message.clone(), LAST).is_some()
}

fn append(log: Position, positions: &[Position]) -> RaftMessage {
    RaftMessage { log, entries: positions.iter().map(|&it| entry(it, 1)).collect(), ..message(MsgAppend, 3) }
}

fn snapshot(log: Position, voters: &[u32]) -> RaftMessage {
    RaftMessage { log, crew: Some(Box::new(crew(at(1, 1), voters))), ..message(MsgSnapshot, 3) }
}

fn answer(index: u64, hint: Option<u64>) -> RaftMessage {
    RaftMessage { log: at(0, index), rejected: hint.map(Index), ..message(MsgAppendResponse, 3) }
}

#[test]
fn what_a_correct_member_sends_reaches_raft_unchanged() {
    for sent in [
        append(at(1, 4), &[at(1, 5), at(3, 6)]),
        RaftMessage { entries: vec![crew_entry(&joint_crew(at(1, 1)))], ..append(at(0, 0), &[]) },
        snapshot(at(2, 20), &[0, 1, 2]),
        answer(10, None),
        answer(SANE - 1, Some(SANE - 1)),
        RaftMessage { commit: at(0, 10), ..message(MsgHeartbeat, 3) },
        RaftMessage { log: at(2, 5), commit: at(2, 4), ..message(MsgRequestVote, SANE - 1) },
        message(MsgRequestPreVote, 1),
        message(MsgHeartbeatResponse, 3),
        message(MsgRequestVoteResponse, 3),
        message(MsgRequestPreVoteResponse, 3),
    ] {
        let taken = to_raft(member(0), member(1), sent.clone(), LAST).unwrap_or_else(|| panic!("{sent:?}"));
        assert_eq!((taken.from, taken.to, from_raft(&taken)), (member(0).0, member(1).0, sent));
    }
}

#[test]
fn what_no_correct_member_sends_does_not_reach_raft() {
    for (why, sent) in [
        ("it follows an entry of a later term", append(at(4, 4), &[])),
        ("it follows an entry without a term", append(at(0, 4), &[])),
        ("it holds an entry of a later term", append(at(1, 4), &[at(4, 5)])),
        ("its terms go back", append(at(2, 4), &[at(1, 5)])),
        ("it skips an entry", append(at(1, 4), &[at(1, 5), at(1, 7)])),
        ("it acknowledges more than was sent", answer(11, None)),
        ("its hint is absurd", answer(5, Some(SANE))),
        ("its index is absurd", answer(SANE, Some(5))),
        ("it commits beyond the log", RaftMessage { commit: at(0, 11), ..message(MsgHeartbeat, 3) }),
        ("it is a snapshot of nothing", snapshot(at(0, 0), &[0, 1, 2])),
        ("it is a snapshot of a later term", snapshot(at(4, 20), &[0, 1, 2])),
        ("its crew is malformed", snapshot(at(2, 20), &[])),
        ("it has no crew", RaftMessage { crew: None, ..snapshot(at(2, 20), &[]) }),
        ("it is a rejected request", RaftMessage { rejected: Some(LAST), ..message(MsgRequestVote, 3) }),
        ("it has no term, and so would pass for a local message", message(MsgRequestVoteResponse, 0)),
        ("its term is absurd", message(MsgHeartbeat, SANE)),
        ("members never send this kind", message(MsgTimeoutNow, 3)),
        ("there is no such kind", RaftMessage { kind: 200, ..message(MsgHeartbeat, 3) }),
    ] {
        assert!(!is_taken(&sent), "{why}");
    }
    for from in [member(1), MemberId(0)] {
        assert_eq!(to_raft(from, member(1), message(MsgHeartbeat, 3), LAST), None);
    }
}

#[test]
fn a_position_is_sane_if_some_log_could_hold_it() {
    assert!([at(0, 0), at(1, 1), at(SANE - 1, SANE - 1)].into_iter().all(Position::is_sane));
    assert!(![at(0, 1), at(1, 0), at(SANE, 1), at(1, SANE)].into_iter().any(Position::is_sane));
}

#[test]
fn an_entry_changes_the_crew_only_if_it_holds_a_well_formed_one_that_begins_there() {
    let good = crew_entry(&joint_crew(at(1, 5)));
    assert_eq!(crew_in(&good), Some(joint_crew(at(1, 5))));
    assert_eq!(crew_in(&Entry { position: at(1, 6), ..good.clone() }), None);
    assert_eq!(crew_in(&Entry { kind: EntryKind::Turns, ..good }), None);
    assert_eq!(crew_in(&crew_entry(&crew(at(1, 5), &[]))), None);
}

/// A member that joined or was recovered during a swap would otherwise count votes by one half.
#[test]
fn raft_starts_with_both_halves_of_a_joint_crew_and_its_learners() {
    let state = conf_state(&Crew { learners: members(&[4]), ..joint_crew(at(1, 5)) });
    let ids = |hosts: &[u32]| members(hosts).iter().map(|it| it.0).collect::<Vec<_>>();
    let expected = [ids(&[0, 1, 3]), ids(&[0, 1, 2]), ids(&[4])];
    assert_eq!([state.voters, state.voters_outgoing, state.learners], expected);
}

#[test]
fn raft_is_told_exactly_who_joins_and_who_leaves() {
    let old = Crew { learners: members(&[3, 4]), ..crew(at(1, 1), &[0, 1, 2]) };
    let new = Crew { learners: members(&[4, 5]), ..joint_crew(at(1, 2)) };
    let changes = conf_change(&old, &new).changes;
    let changes: Vec<_> = changes.iter().map(|it| (it.change_type, MemberId(it.node_id))).collect();
    assert_eq!(changes, [(AddNode, member(3)), (AddLearnerNode, member(5)), (RemoveNode, member(2))]);
}
