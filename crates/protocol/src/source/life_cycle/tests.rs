//! The moments between a decision, its commit and a station's record of it, which a story passes too quickly.

mod requests;

use super::*;
use crate::context::Host;
use crate::fixtures::{at, member_with, ms, recovered_crew, spec};
use crate::{Crew, HostId};

fn life_cycle(ledger: &Ledger, crew: Crew) -> LifeCycle {
    let mut host = Host::new(HostId(0), <_>::default(), 0);
    LifeCycle::of(
        ledger,
        &member_with(&mut host.at(ms(0), spec().id()), spec(), crew, ledger.clone()).consensus,
    )
}

fn open() -> LifeCycle {
    life_cycle(&Ledger::default(), Crew::founding(&spec()))
}

fn closing() -> Ledger {
    let mut ledger = Ledger::default();
    ledger.noting(Note::Closure(Closure::Closing));
    ledger
}

fn wind_down(life_cycle: &mut LifeCycle, committed: &Ledger) {
    [0, 60_000].into_iter().for_each(|now| life_cycle.wind_down(ms(now), committed, &<_>::default(), true));
}

#[test]
fn no_turn_or_upgrade_runs_once_a_station_shows_a_close_or_another_owner() {
    let owner = Some(Owner { epoch: 1, session: SessionId([9; 16]) });
    for facts in [Facts { end: End::Closed, ..Facts::default() }, Facts { owner, ..Facts::default() }] {
        let mut it = open();
        assert!(it.is_open_for_turns() && it.may_upgrade() == Ok(true));
        it.heed(spec().id(), Some(&facts));
        assert!(!it.is_open_for_turns() && it.may_upgrade().is_err());
    }
}

/// O1426.
#[test]
fn a_session_stays_suspended_if_the_event_to_be_dropped_would_run_all_the_same() {
    for (awaits_memory, has_steps) in [(true, false), (false, true)] {
        let mut it = open();
        it.suspend(at(1, 5), awaits_memory);
        assert!(it.resume_without_event(false, has_steps).is_err());
        assert!(it.is_suspended() && it.notes.is_empty());
        it.resume_without_event(true, has_steps).unwrap();
        assert_eq!(it.notes, [Note::Resumed, Note::GivenUp(at(1, 5).into())]);
    }
}

#[test]
fn calls_stop_before_a_change_of_owner_is_committed() {
    let (mut it, committed) = (open(), Ledger::default());
    assert!(it.may_call(&committed));
    it.give_way_to(Owner { epoch: 1, session: SessionId([9; 16]) });
    assert!(!it.may_call(&committed));
}

/// Otherwise a power cut could leave a log from before the stations' close, which would never finish closing.
#[test]
fn stations_are_told_of_a_close_only_once_it_is_committed_that_no_turn_follows() {
    let mut committed = closing();
    let mut it = life_cycle(&committed, Crew::founding(&spec()));
    it.heed(spec().id(), Some(&Facts::default()));
    wind_down(&mut it, &committed);
    assert!(!it.is_ready_to_close());
    it.notes.drain(..).for_each(|note| committed.noting(note));
    wind_down(&mut it, &committed);
    assert!(it.is_ready_to_close());
}

/// T3341.
#[test]
fn a_discard_is_taken_back_by_a_new_save_but_not_by_word_that_there_has_been_one() {
    let mut committed = closing();
    committed.noting(Note::Saving(Saving::Unwanted));
    for new_save in [Saving::Awaited, Saving::Through(Index(7))] {
        let mut it = life_cycle(&committed, Crew::founding(&spec()));
        assert!(it.log_saving(Saving::Through(Index(0)), &committed));
        assert!(!it.log_saving(new_save, &committed));
        assert_eq!(it.notes, [Note::Saving(new_save)]);
    }
}

#[test]
fn a_close_waits_for_a_confirmation_and_for_a_save_that_is_not_committed_yet() {
    let closes = |crew, saving: Option<Saving>| {
        let mut it = life_cycle(&closing(), crew);
        saving.into_iter().for_each(|saving| assert!(!it.log_saving(saving, &closing())));
        wind_down(&mut it, &closing());
        it.closure() == Closure::Closed
    };
    assert!(closes(Crew::founding(&spec()), None));
    assert!(!closes(Crew::founding(&spec()), Some(Saving::Awaited)));
    assert!(!closes(recovered_crew(at(1, 5), 9), None));
}
