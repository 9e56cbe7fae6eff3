use raft::eraftpb::EntryType::{EntryConfChangeV2, EntryNormal};
use raft::{GetEntriesContext, Storage, StorageError};

use crate::context::{Context, Host};
use crate::fixtures::{at, crew, crew_entry, entry, joint_crew, ms, outline};
use crate::member::log::Log;
use crate::member::outline::Verdict;
use crate::{Action, Entry, HostId, Index, Position, SessionId, Settings, StoredLog};

/// With what an entry is charged beside its data, each of these takes 100 bytes.
fn entries(term: u64, indexes: impl IntoIterator<Item = u64>) -> Vec<Entry> {
    indexes.into_iter().map(|index| entry(at(term, index), 36)).collect()
}

fn on_disk(outline: StoredLog) -> Log {
    Log::new(outline, crew(Position::GENESIS, &[0, 1, 2]))
}

/// Entries 1 to 3 in term 1, and 4 to 6 in term 2, all in memory.
fn two_terms() -> Log {
    let mut log = on_disk(StoredLog::default());
    log.append(&[entries(1, 1..=3), entries(2, 4..=6)].concat());
    log
}

/// Entries 1 to 20 in term 1, of which only these runs have been read.
fn with_read(runs: &[(u64, u64)]) -> Log {
    let mut log = on_disk(outline(Position::GENESIS, at(1, 20)));
    runs.iter().for_each(|&(first, last)| log.on_read(ms(0), Index(first), entries(1, first..=last)));
    log
}

fn cached(log: &Log, from: u64, max_bytes: usize) -> Vec<u64> {
    log.cached(Index(from), max_bytes).map(|entry| entry.position.index.0).collect()
}

/// Where each read that `action` asks for begins, and how many KiB it wants.
fn reads(now: u64, action: impl FnOnce(&mut Context)) -> Vec<(u64, usize)> {
    let (mut host, mut actions) = (Host::new(HostId(0), Settings::default(), 0), Vec::new());
    action(&mut host.at(ms(now), SessionId::default()));
    host.drain(&mut actions);
    let read = |action| match action {
        Action::ReadLog { from, max_bytes, .. } => (from.0, max_bytes >> 10),
        other => panic!("{other:?}"),
    };
    actions.into_iter().map(read).collect()
}

#[test]
fn a_position_is_held_or_may_yet_be_or_belongs_to_another_history() {
    let outline = outline(at(1, 3), at(2, 6));
    for (verdict, positions) in [
        (Verdict::Holds, vec![at(1, 3), at(2, 4), at(2, 6)]),
        (Verdict::NotYet, vec![at(2, 7), at(3, 7)]),
        (Verdict::Never, vec![at(1, 2), at(1, 4), at(3, 5), at(3, 6), at(1, 7)]),
    ] {
        positions.into_iter().for_each(|it| assert_eq!(outline.judge(it), verdict, "{it}"));
    }
}

#[test]
fn an_append_replaces_every_entry_term_and_crew_from_its_first_index_on() {
    let mut log = two_terms();
    log.on_read(ms(0), Index(4), entries(2, 4..=6));
    log.append(&entries(3, [4]));
    assert_eq!(log.outline.term_starts, [at(1, 1), at(3, 4)]);
    assert_eq!((log.outline.end(), log.recent_bytes, log.appended_bytes), (at(3, 4), 400, 700));
    assert_eq!((cached(&log, 3, usize::MAX), cached(&log, 5, usize::MAX)), (vec![3, 4], vec![]));

    log.append(&[5, 6, 7].map(|index| crew_entry(&crew(at(3, index), &[0, 1, 2]))));
    log.append(&entries(4, [6]));
    assert_eq!(log.proposed, [crew(at(3, 5), &[0, 1, 2])]);
}

#[test]
fn a_crew_no_newer_than_the_one_in_force_is_not_proposed_again() {
    let mut log = Log::new(StoredLog::default(), crew(at(1, 2), &[0, 1, 2]));
    log.append(&[1, 2].map(|index| crew_entry(&crew(at(1, index), &[0, 1, 2]))));
    assert_eq!(log.proposed, []);
}

#[test]
fn a_recovery_asks_a_joint_crew_until_its_end_is_committed() {
    let mut log = Log::new(outline(Position::GENESIS, at(1, 1)), joint_crew(at(1, 1)));
    log.append(&[crew_entry(&crew(at(1, 2), &[0, 1, 3]))]);
    assert_eq!(log.newest_crew(), &joint_crew(at(1, 1)));
}

#[test]
fn trimming_leaves_the_outline_that_a_restart_would_find() {
    let trimmed = |through| {
        let mut log = two_terms();
        log.trim(through);
        assert_eq!((log.outline.start, log.outline.end()), (through, at(2, 6)));
        log.outline.term_starts
    };
    assert_eq!(trimmed(at(1, 1)), [at(1, 2), at(2, 4)]);
    assert_eq!(trimmed(at(1, 3)), [at(2, 4)]);
    assert_eq!(trimmed(at(2, 6)), []);
}

/// A base from before the damage would otherwise be counted as one that the log continues from.
#[test]
fn damage_is_not_forgotten_for_a_report_of_earlier_damage_or_of_another_history() {
    let mut log = two_terms();
    [at(2, 4), at(1, 2), at(1, 5)].into_iter().for_each(|through| log.damage.note(&log.outline, through));
    assert_eq!(log.readable_after(), Index(4));
}

/// An entry that is not on disk yet has no other copy on this host.
#[test]
fn only_entries_that_are_applied_and_beyond_the_budget_leave_memory() {
    let left = |applied, budget| {
        let mut log = two_terms();
        log.evict(ms(0), Index(applied), budget);
        ((1..=6).filter(|&index| !cached(&log, index, 0).is_empty()).count(), log.recent_bytes)
    };
    assert_eq!([left(6, 400), left(6, 350), left(2, 0)], [(4, 400), (3, 300), (4, 400)]);
}

#[test]
fn cached_entries_come_from_one_run_until_they_reach_the_size_asked_for() {
    assert_eq!([0, 200, 201].map(|bytes| cached(&two_terms(), 2, bytes).len()), [1, 2, 3]);
    let log = with_read(&[(3, 4), (1, 2)]);
    assert_eq!([2, 3, 5].map(|from| cached(&log, from, usize::MAX)), [vec![2], vec![3, 4], vec![]]);
}

#[test]
fn four_runs_of_old_entries_are_kept_for_two_seconds() {
    let mut log = with_read(&[(1, 1), (2, 2), (3, 3), (4, 4), (5, 5)]);
    let kept = |now| {
        log.evict(ms(now), Index(0), 0);
        (1..=5).flat_map(|from| cached(&log, from, 0)).collect::<Vec<_>>()
    };
    assert_eq!([1999, 2000].map(kept), [vec![2, 3, 4, 5], vec![]]);
}

#[test]
fn entries_that_were_replaced_while_they_were_being_read_are_dropped() {
    let mut log = on_disk(two_terms().outline);
    log.on_read(ms(0), Index(2), entries(1, 2..=5));
    assert_eq!(cached(&log, 2, usize::MAX), [2, 3]);
}

#[test]
fn four_reads_may_be_in_progress_and_one_that_failed_is_repeated_after_a_while() {
    let mut log = with_read(&[]);
    let first = reads(0, |ctx| [1, 1, 2, 3, 4, 5].into_iter().for_each(|from| log.read(ctx, Index(from))));
    assert_eq!(first, [1, 2, 3, 4].map(|from| (from, 1024)));
    log.on_read(ms(100), Index(1), Vec::new());
    let again = |now| reads(now, |ctx| [2, 1].into_iter().for_each(|from| log.read(ctx, Index(from))));
    assert_eq!([349, 350].map(again), [vec![], vec![(1, 1024)]]);
}

#[test]
fn the_run_after_the_one_in_use_is_read_ahead_if_there_is_one() {
    let ahead = |runs: &[_]| reads(0, |ctx| with_read(runs).read_ahead(ctx, Index(2)));
    assert_eq!(ahead(&[(1, 5)]), [(6, 1024)]);
    assert_eq!([ahead(&[(1, 20)]), ahead(&[(1, 5), (6, 9)]), ahead(&[(3, 5)])], [[], [], []]);
}

#[test]
fn raft_is_told_to_wait_for_entries_that_must_be_read() {
    let indexes = |log: &Log, low, high| {
        let entries = log.entries(low, high, None, GetEntriesContext::empty(true))?;
        raft::Result::Ok(entries.iter().map(|entry| entry.index).collect::<Vec<_>>())
    };
    assert_eq!(indexes(&two_terms(), 3, 5), Ok(vec![3, 4]));
    let mut log = on_disk(outline(at(1, 3), at(1, 9)));
    assert_eq!(indexes(&log, 3, 5), Err(StorageError::Compacted.into()));
    assert_eq!(indexes(&log, 5, 5), Ok(vec![]));
    assert_eq!(indexes(&log, 4, 5), Err(StorageError::LogTemporarilyUnavailable.into()));
    assert_eq!(reads(0, |ctx| (0..2).for_each(|_| log.read_for_followers(ctx))), [(4, 256)]);
}

/// Raft counts them before it campaigns, and cannot wait for a disk.
#[test]
fn raft_is_told_of_changes_of_crew_without_a_read() {
    let mut log = with_read(&[]);
    log.append(&[crew_entry(&joint_crew(at(1, 21)))]);
    let outline = log.entries(20, 22, None, GetEntriesContext::empty(false)).unwrap();
    let kinds: Vec<_> = outline.iter().map(|entry| (entry.index, entry.entry_type)).collect();
    assert_eq!(kinds, [(20, EntryNormal), (21, EntryConfChangeV2)]);
}

#[test]
fn raft_is_told_where_the_log_begins_and_ends() {
    let log = on_disk(outline(at(1, 3), at(2, 6)));
    assert_eq!((log.first_index(), log.last_index()), (Ok(4), Ok(6)));
    let (compacted, unavailable) = (StorageError::Compacted.into(), StorageError::Unavailable.into());
    assert_eq!([2, 3, 6, 7].map(|index| log.term(index)), [Err(compacted), Ok(1), Ok(2), Err(unavailable)]);
    assert_eq!(log.snapshot(0, 0).map(|it| it.get_metadata().index), Ok(3));
    assert!(two_terms().snapshot(0, 0).is_err());
    assert_eq!(log.readable_after(), Index(3));
}

/// A recovered crew's first election is then for the term in which it was recovered.
#[test]
fn raft_starts_in_the_logs_last_term_or_the_one_before_its_crews() {
    let starts = |since| {
        let state = Log::new(outline(at(1, 3), at(2, 6)), crew(since, &[0, 1, 2])).initial_state().unwrap();
        (state.hard_state.term, state.hard_state.commit)
    };
    assert_eq!([at(1, 1), at(9, 7)].map(starts), [(2, 3), (8, 3)]);
}
