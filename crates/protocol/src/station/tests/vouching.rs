use super::*;
use crate::wire::{Emit, Received, Shown, Unreleased};
use crate::{End, Facts, Holder};

const LATER: Term = Term::FIRST_GENERATION;

/// Station 1, which has synced a mark at 5 and is not in doubt.
fn serving() -> Station<()> {
    let mut station = marked_at(5);
    station.handle(ms(0), site(&[1, 2]));
    station.site.begin(SESSION);
    station.checked.insert(SESSION);
    station
}

fn known_note(rank: Rank) -> HostRequest {
    let both = BTreeSet::from([1, 2]);
    HostRequest::Note { rank, last_effect: Seq(0), known: both.clone(), stations: both, is_relied_on: true }
}

fn hear(station: &mut Station<()>, from: u32, mark: Rank) {
    station.handle(ms(0), StationInput::Vouches { from, vouches: vec![Vouch { session: SESSION, mark }] });
}

fn message(term: u64, index: u64, awaited: &[u32]) -> Unreleased {
    let emit = Emit {
        term: Term(term),
        since: ms(0),
        holder: Holder::default(),
        round: 0,
        seal: 0,
        echo: ms(0),
        lost_member: None,
        acknowledged: Seq(index),
        failed: Vec::new(),
        also_failed: Vec::new(),
        pending: None,
        inputs: Received::default(),
        confirmed: Seq(0),
        produced: Seq(0),
        congested: false,
        halt: None,
        first: Seq(1),
        outputs: Vec::new(),
        probe: 0,
        window: 0,
    };
    Unreleased {
        number: index,
        rank: rank(Term(0), index),
        awaited: awaited.into(),
        shown: Shown::Emit(emit),
    }
}

fn releases(station: &Station<()>, index: u64, awaited: &[u32]) -> bool {
    station.may_release(SESSION, &message(1, index, awaited))
}

fn released(held: &mut HeldMessages<(), ()>, now: Time, station: &Station<()>) -> Vec<u64> {
    let mut numbers = Vec::new();
    held.release(now, station, |_, _, _, word| numbers.push(word.number));
    numbers
}

#[test]
fn a_message_needs_this_stations_sync_and_the_others_vouch() {
    let (mut station, mark) = (serving(), rank(Term(0), 6));
    send(&mut station, ms(0), known_note(mark));
    assert!(station.take_vouches().is_empty() && !releases(&station, 6, &[1]));
    sync(&mut station);
    assert_eq!(station.take_vouches(), [Vouch { session: SESSION, mark }]);
    assert!(releases(&station, 6, &[1]) && !releases(&station, 6, &[1, 2]) && !releases(&station, 6, &[]));
    hear(&mut station, 2, rank(Term(0), 7));
    assert!(releases(&station, 6, &[1, 2]) && !releases(&station, 7, &[1, 2]));
}

#[test]
fn a_bare_mark_is_synced_and_vouched_for_only_after_a_note_of_its_generation_and_is_not_answered() {
    let (mut station, mark) = (serving(), rank(Term(0), 7));
    station.vouched_generations.clear();
    assert_eq!(send(&mut station, ms(0), HostRequest::Mark(mark)), []);
    send(&mut station, ms(0), known_note(rank(Term(0), 6)));
    sync(&mut station);
    assert_eq!(send(&mut station, ms(0), HostRequest::Mark(rank(LATER, 7))), []);
    assert!(matches!(send(&mut station, ms(0), HostRequest::Mark(mark))[..], [StationAction::Write { .. }]));
    assert!(!releases(&station, 7, &[1]));
    assert_eq!(sync(&mut station), []);
    assert_eq!(station.take_vouches(), [Vouch { session: SESSION, mark }]);
}

#[test]
fn no_vouch_counts_from_another_generation_a_revoked_station_or_one_with_this_ones_number() {
    let mut station = serving();
    hear(&mut station, 1, rank(Term(0), 9));
    hear(&mut station, 2, rank(LATER, 9));
    hear(&mut station, 3, rank(Term(0), 9));
    assert!(!releases(&station, 9, &[1]) && !releases(&station, 9, &[2]) && releases(&station, 9, &[3]));
    station.handle(ms(0), StationInput::Site { own: 1, listed: [1].into(), revoked: [3].into() });
    assert!(!releases(&station, 9, &[3]));
}

#[test]
fn a_station_that_is_in_doubt_or_has_shut_the_generation_out_neither_vouches_nor_releases() {
    let grant = HostRequest::Grant { generation: LATER, rank: rank(Term(0), 5), accepts_loss: false };
    let discarded = Facts { end: End::Discarded, ..Facts::default() };
    let close = HostRequest::Facts { generation: Term(0), facts: discarded.into() };
    for request in [None, Some(grant), Some(close)] {
        let mut station = serving();
        send(&mut station, ms(0), known_note(rank(Term(0), 5)));
        sync(&mut station);
        hear(&mut station, 2, rank(Term(0), 6));
        assert!(releases(&station, 6, &[2]));
        match request {
            Some(request) => _ = send(&mut station, ms(0), request),
            None => station.checked.clear(),
        }
        sync(&mut station);
        assert_eq!(send(&mut station, ms(0), HostRequest::Mark(rank(Term(0), 7))), []);
        send(&mut station, ms(0), known_note(rank(Term(0), 6)));
        sync(&mut station);
        assert!(station.take_vouches().is_empty() && !releases(&station, 6, &[2]));
    }
}

#[test]
fn a_source_that_does_not_know_of_a_listed_station_gets_no_vouch() {
    let mut station = serving();
    send(&mut station, ms(0), known_note(rank(Term(0), 6)));
    sync(&mut station);
    let (rank, one) = (rank(Term(0), 7), BTreeSet::from([1]));
    let note = HostRequest::Note {
        rank,
        last_effect: Seq(0),
        known: one.clone(),
        stations: one,
        is_relied_on: true,
    };
    send(&mut station, ms(0), note);
    sync(&mut station);
    assert!(station.take_vouches().is_empty() && !releases(&station, 7, &[1]));
}

#[test]
fn messages_leave_in_order_and_are_dropped_after_50_ms() {
    let (mut station, mut held) = (serving(), HeldMessages::default());
    hear(&mut station, 2, rank(Term(0), 9));
    for (at, index, awaited) in [(0, 6, 3), (10, 7, 2), (10, 8, 2)] {
        held.hold(ms(at), (SESSION, ()), message(1, index, &[awaited]), ());
    }
    assert!(released(&mut held, ms(50), &station).is_empty());
    hear(&mut station, 3, rank(Term(0), 9));
    assert_eq!(released(&mut held, ms(51), &station), [7, 8]);
    assert_eq!(held.counts(), HeldCounts { held: 3, released: 2, dropped: 1 });
}

#[test]
fn a_later_term_does_not_wait_for_an_earlier_one_which_is_dropped() {
    let (mut station, mut held) = (serving(), HeldMessages::default());
    hear(&mut station, 2, rank(Term(0), 9));
    for (term, index, awaited) in [(1, 6, 3), (2, 7, 2), (2, 8, 2)] {
        held.hold(ms(0), (SESSION, ()), message(term, index, &[awaited]), ());
    }
    assert_eq!(released(&mut held, ms(0), &station), [7, 8]);
    hear(&mut station, 3, rank(Term(0), 9));
    assert!(released(&mut held, ms(0), &station).is_empty());
}
