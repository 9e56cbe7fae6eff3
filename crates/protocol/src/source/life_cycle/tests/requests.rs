//! When a save or a change of owner may be logged, and when it counts.

use super::*;

const COPY: Owner = Owner { epoch: 1, session: SessionId([9; 16]) };

#[test]
fn a_save_counts_only_once_its_own_note_is_committed_and_stations_are_then_told() {
    let (mut it, mut committed, save) = (open(), Ledger::default(), Saving::Through(Index(5)));
    assert!(!it.log_saving(save, &committed) && !it.log_saving(save, &committed));
    it.notes.drain(..).for_each(|note| committed.noting(note));
    assert!(it.log_saving(save, &committed) && Facts::of_log(&spec(), &committed).is_saved);
    it.close(Closure::Closed);
    it.notes.clear();
    assert!(!it.log_saving(Saving::Through(Index(9)), &committed) && it.notes.is_empty());
}

/// It still calls its effects.
#[test]
fn a_suspended_session_gives_up_its_state_unless_it_is_closing() {
    let gives_up = [Closure::Open, Closure::Closing].map(|closure| {
        let mut it = open();
        it.suspend(at(1, 5), false);
        it.close(closure);
        it.log_owner(COPY, false).is_ok()
    });
    assert_eq!(gives_up, [true, false]);
}

#[test]
fn only_a_lack_of_memory_is_retried_and_not_once_a_copy_has_the_state() {
    let stays = [(true, false), (false, false), (true, true)].map(|(awaits_memory, is_taken)| {
        let (mut it, mut host) = (open(), Host::new(HostId(0), <_>::default(), 0));
        it.suspend(at(1, 5), awaits_memory);
        if is_taken {
            it.give_way_to(COPY);
        }
        [0, 60_000].into_iter().for_each(|now| it.retry_if_due(&mut host.at(ms(now), spec().id())));
        it.is_suspended()
    });
    assert_eq!(stays, [false, true, true]);
}

#[test]
fn a_late_objection_stops_turns_before_it_is_committed() {
    let (mut it, dispute) = (open(), Dispute { has_seal: true, ..Dispute::default() });
    assert!(it.dispute(&Ledger::default(), &recovered_crew(at(1, 5), 9), dispute));
    assert!(!it.is_open_for_turns());
}
