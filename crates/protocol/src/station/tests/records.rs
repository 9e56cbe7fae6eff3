//! What may make a record whole, and what a station takes from another.

use super::*;
use crate::{End, Facts, Owner};

fn relied_on(index: u64, effect: u64) -> StationRecord {
    StationRecord { last_effect: Seq(effect), ..marked_at(index).records[&SESSION].clone() }
}

fn closed() -> Facts {
    Facts { end: End::Closed, ..Facts::default() }
}

fn refill(rank: Rank, facts: Facts) -> HostRequest {
    let (stations, revoked) = ([1].into(), [2].into());
    let refill = wire::Refill { rank, stations, revoked, facts, is_relied_on: true, ..<_>::default() };
    HostRequest::Refill(wire::Refill { start: StartId(1), ..refill }.into())
}

/// Station 1 asks station 2, which has these records, until it has no more to ask. Returns the number of pages.
fn copy_all(station: &mut Station<()>, records: Vec<(SessionId, StationRecord)>) -> usize {
    let mut other = Station::new(StartId(2), records);
    other.handle(ms(0), StationInput::Site { own: 2, listed: [1, 2].into(), revoked: [].into() });
    let answer = |to: &mut Station<()>, from, message| {
        send(to, ms(0), HostRequest::FromStation(from, message)).into_iter().rev().find_map(|it| match it {
            StationAction::Send { message: FromStation::ForStation(_, message), .. } => Some(message),
            _ => None,
        })
    };
    let first = Box::new(PeerStationMessage::Ask(SessionId::default(), StartId(1)));
    std::iter::successors(Some(first), |ask| answer(station, 2, answer(&mut other, 1, ask.clone())?)).count()
}

#[test]
fn a_station_copies_every_mark_effect_and_close_and_says_so_only_once_they_are_synced() {
    let record = StationRecord { facts: closed(), ..relied_on(9, 4) };
    let records = Vec::from_iter((1..100).map(|it| (SessionId([it; 16]), record.clone())));
    let mut station = marked_at(5);
    station.handle(ms(0), site(&[1, 2]));
    assert!(copy_all(&mut station, records.clone()) > 1);
    for (session, _) in records {
        let copied = &station.records[&session];
        assert_eq!((copied.mark, copied.last_effect, copied.facts.end), (record.mark, Seq(4), End::Closed));
        assert_eq!(copied.is_whole(), session == SESSION);
    }
    assert!(!station.has_copied(2));
    sync(&mut station);
    assert!(station.has_copied(2));
}

/// It is told of no close until it is listed.
#[test]
fn what_a_station_copied_before_it_was_listed_does_not_make_it_current() {
    let mut station = marked_at(5);
    station.handle(ms(0), site(&[2]));
    copy_all(&mut station, Vec::new());
    station.handle(ms(0), site(&[1, 2]));
    assert!(!notes(&mut station, rank(Term(0), 6)));
}

#[test]
fn a_new_session_is_not_current_beside_a_station_that_was_listed_later() {
    let mut station = Station::new(StartId(1), []);
    station.handle(ms(0), site(&[1, 2]));
    let request = StationRequest::Announce(SESSION, Box::default());
    station.handle(ms(0), StationInput::Operator { from: (), request });
    station.handle(ms(0), site(&[1, 2, 3]));
    assert!(!notes(&mut station, rank(Term(0), 6)));
}

#[test]
fn a_damaged_record_is_made_whole_by_a_refill_and_not_by_a_note() {
    let (mut record, rank) = (relied_on(5, 0), rank(Term(0), 6));
    record.apply(SESSION, refill(rank, Facts::default()));
    record.require_refill();
    record.apply(SESSION, note(rank));
    assert!(!record.is_whole() && !record.covers(rank) && !record.makes_up_for(2));
    record.apply(SESSION, refill(rank, closed()));
    assert!(record.covers(rank) && record.makes_up_for(2));
    assert_eq!(record.facts.end, End::Closed);
}

#[test]
fn a_crew_that_is_shut_out_neither_refills_a_record_nor_has_an_effect_noted() {
    let before = StationRecord { generation: Term::FIRST_GENERATION, ..StationRecord::default() };
    let (mut record, mut request) = (before.clone(), note(rank(Term(0), 6)));
    if let HostRequest::Note { last_effect, .. } = &mut request {
        *last_effect = Seq(3);
    }
    record.apply(SESSION, refill(rank(Term(0), 6), Facts::default()));
    record.apply(SESSION, request);
    assert_eq!(record, before);
}

/// That source may have had it note more.
#[test]
fn a_revoked_station_is_missed_again_once_a_source_lists_it() {
    let record = StationRecord { stations: [1, 2].into(), revoked: [2].into(), ..relied_on(5, 0) };
    assert!(!record.makes_up_for(2));
}

#[test]
fn a_close_is_refused_if_its_log_may_have_missed_a_save() {
    let saved = StationRecord { facts: Facts { is_saved: true, ..Facts::default() }, ..relied_on(5, 0) };
    let ends = [relied_on(5, 0), saved, StationRecord::default()].map(|mut record| {
        record.apply(SESSION, HostRequest::Facts { generation: Term(0), facts: closed().into() });
        record.facts.end
    });
    assert_eq!(ends, [End::Closed, End::Open, End::Open]);
}

#[test]
fn a_grant_is_written_with_its_whole_record() {
    let actions = send(&mut marked_at(5), ms(0), grant(Term::FIRST_GENERATION));
    let [StationAction::Write { records, .. }] = &actions[..] else { panic!("{actions:?}") };
    assert!(matches!(&records[..], [(_, record)] if record.generation == Term::FIRST_GENERATION));
}

#[test]
fn a_station_on_a_mount_point_answers_for_no_owner_or_save() {
    let owner = Some(Owner { epoch: 1, session: SESSION });
    let all =
        [Facts::default(), Facts { owner, ..<_>::default() }, Facts { is_saved: true, ..<_>::default() }];
    let is_answered = all.map(|facts| {
        let (mut bare, request) =
            (Station::new(StartId(1), []), StationRequest::Record(vec![(SESSION, facts)]));
        bare.handle(ms(0), StationInput::Initialization(Initialization::None));
        bare.handle(ms(0), StationInput::Operator { from: (), request });
        let actions = [poll(&mut bare, ms(0)), sync(&mut bare)];
        actions.iter().flatten().any(|it| matches!(it, StationAction::Answer { .. }))
    });
    assert_eq!(is_answered, [true, false, false]);
}

/// Its source would take silence for a failure, and go on with the other station.
#[test]
fn a_station_that_has_not_caught_up_still_tells_of_a_forced_close() {
    let record = StationRecord { facts: Facts { end: End::Discarded, ..<_>::default() }, ..relied_on(5, 0) };
    let mut station = Station::new(StartId(1), [(SESSION, record)]);
    station.handle(ms(0), site(&[1, 2]));
    let answer = send(&mut station, ms(0), note(rank(Term(0), 6))).pop();
    assert!(matches!(answer, Some(StationAction::Send { message: FromStation::Record { .. }, .. })));
}
