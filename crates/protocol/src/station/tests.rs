mod records;
mod vouching;

use super::*;
use crate::fixtures::{at, ms};
use crate::wire::{self, HostRequest, PeerStationMessage};
use crate::{Rank, Seq, Term};

const SESSION: SessionId = SessionId([7; 16]);

fn rank(generation: Term, index: u64) -> Rank {
    Rank { generation, end: at(generation.0 + 1, index) }
}

fn note(rank: Rank) -> HostRequest {
    HostRequest::Note {
        rank,
        last_effect: Seq(0),
        known: [].into(),
        stations: [1].into(),
        is_relied_on: true,
    }
}

fn send(station: &mut Station<()>, now: Time, request: HostRequest) -> Vec<StationAction<()>> {
    station.handle(now, StationInput::Host { from: (), message: ToStation { session: SESSION, request } });
    poll(station, now)
}

fn poll(station: &mut Station<()>, now: Time) -> Vec<StationAction<()>> {
    let mut actions = Vec::new();
    station.poll(now, &mut actions);
    actions
}

fn sync(station: &mut Station<()>) -> Vec<StationAction<()>> {
    station.handle(ms(0), StationInput::Synced(Ticket(station.ticket.0 - 1)));
    poll(station, ms(0))
}

fn site(listed: &[u32]) -> StationInput<()> {
    StationInput::Site { own: 1, listed: listed.iter().copied().collect(), revoked: [].into() }
}

fn announced() -> Station<()> {
    Station::new(StartId(1), [(SESSION, StationRecord { stations: [1].into(), ..StationRecord::default() })])
}

fn marked_at(index: u64) -> Station<()> {
    let mut station = announced();
    send(&mut station, ms(0), note(rank(Term(0), index)));
    sync(&mut station);
    station
}

/// Whether the answer to a note would let its source show `rank`.
fn notes(station: &mut Station<()>, rank: Rank) -> bool {
    let covers = |it: &StationAction<()>| matches!(it, StationAction::Send { message: FromStation::Record { report, .. }, .. } if report.record.covers(rank));
    send(station, ms(0), note(rank)).iter().chain(&sync(station)).any(covers)
}

#[test]
fn after_a_start_only_a_new_session_is_noted_before_the_other_station_is_heard() {
    for (mut station, is_new) in [(announced(), false), (Station::new(StartId(1), []), true)] {
        station.handle(ms(0), site(&[1, 2]));
        let request = StationRequest::Announce(SESSION, Box::default());
        station.handle(ms(0), StationInput::Operator { from: (), request });
        send(&mut station, ms(0), note(rank(Term(0), 5)));
        sync(&mut station);
        assert_eq!(notes(&mut station, rank(Term(0), 6)), is_new);
    }
}

#[test]
fn every_mark_and_grant_is_synced_before_the_answer() {
    let (mut station, first) = (announced(), rank(Term(0), 5));
    let grant = HostRequest::Grant { generation: Term::FIRST_GENERATION, rank: first, accepts_loss: false };
    let [second, third] = [8, 9].map(|index| note(rank(Term::FIRST_GENERATION, index)));
    for request in [note(first), grant, second, third] {
        assert!(matches!(send(&mut station, ms(0), request)[..], [StationAction::Write { .. }]));
        assert_eq!(send(&mut station, ms(0), HostRequest::Read), []);
        assert!(matches!(sync(&mut station)[..], [StationAction::Send { .. }, StationAction::Send { .. }]));
    }
}

#[test]
fn a_station_that_has_not_caught_up_still_answers_a_note_that_it_refuses() {
    let record = StationRecord { generation: Term::FIRST_GENERATION, ..StationRecord::default() };
    let mut station = Station::new(StartId(1), [(SESSION, record)]);
    station.handle(ms(0), site(&[1, 2]));
    let answer = send(&mut station, ms(0), note(rank(Term(0), 5))).pop();
    assert!(matches!(answer, Some(StationAction::Send { message: FromStation::Record { .. }, .. })));
}

#[test]
fn a_grant_needs_a_new_generation_and_the_mark_unless_its_loss_is_accepted() {
    let grants = |generation, index, accepts_loss| {
        let mut station = marked_at(5);
        send(
            &mut station,
            ms(0),
            HostRequest::Grant { generation, rank: rank(Term(0), index), accepts_loss },
        );
        sync(&mut station);
        !notes(&mut station, rank(Term(0), 6))
    };
    let first = Term::FIRST_GENERATION;
    assert!(grants(first, 5, false) && grants(first, 4, true));
    assert!(!grants(first, 4, false) && !grants(first - 1, 5, false));
}

#[test]
fn a_mark_that_rises_is_written_without_its_record() {
    let actions = send(&mut marked_at(5), ms(0), note(rank(Term(0), 9)));
    let [StationAction::Write { records, marks, .. }] = &actions[..] else { panic!() };
    assert_eq!((records.len(), &marks[..]), (0, &[(SESSION, rank(Term(0), 9))][..]));
}

#[test]
fn a_station_covers_nothing_until_it_is_relied_on() {
    let (mut station, rank) = (announced(), rank(Term(0), 5));
    for is_relied_on in [false, true] {
        send(
            &mut station,
            ms(0),
            HostRequest::Note {
                rank,
                last_effect: Seq(0),
                known: [].into(),
                stations: [1, 2].into(),
                is_relied_on,
            },
        );
        assert_eq!(station.records[&SESSION].covers(rank), is_relied_on);
    }
}

#[test]
fn a_station_whose_sync_is_a_second_late_takes_no_request_until_it_comes() {
    let mut station = marked_at(5);
    let is_taken = [(0, 6), (1000, 7), (1001, 8)]
        .map(|(now, index)| !send(&mut station, ms(now), note(rank(Term(0), index))).is_empty());
    assert_eq!(is_taken, [true, true, false]);
    sync(&mut station);
    assert!(notes(&mut station, rank(Term(0), 8)));
}

#[test]
fn a_late_note_or_grant_lowers_nothing() {
    let noting = |index, effect| {
        let (rank, last_effect) = (rank(Term(0), index), Seq(effect));
        HostRequest::Note { rank, last_effect, known: [].into(), stations: [1].into(), is_relied_on: true }
    };
    let (first, mut record) = (Term::FIRST_GENERATION, StationRecord::default());
    for request in [noting(9, 4), noting(7, 3), grant(first.next()), grant(first)] {
        record.apply(SESSION, request);
    }
    assert_eq!(
        (record.mark, record.last_effect, record.generation),
        (Some(rank(Term(0), 9)), Seq(4), first.next())
    );
}

fn grant(generation: Term) -> HostRequest {
    HostRequest::Grant { generation, rank: rank(Term(0), 1), accepts_loss: true }
}

#[test]
fn nothing_of_an_earlier_generation_is_noted_after_a_grant_even_below_the_mark() {
    let mut station = marked_at(5);
    send(&mut station, ms(0), grant(Term::FIRST_GENERATION));
    sync(&mut station);
    assert!(!notes(&mut station, rank(Term(0), 4)));
}

#[test]
fn a_longer_list_of_stations_and_being_relied_on_are_each_synced_before_the_answer() {
    let (mut station, rank, last_effect) = (announced(), rank(Term(0), 5), Seq(0));
    for (count, is_relied_on) in [(1, false), (2, false), (2, true)] {
        let note = HostRequest::Note {
            rank,
            last_effect,
            known: [].into(),
            stations: (1..=count).collect(),
            is_relied_on,
        };
        assert!(matches!(send(&mut station, ms(0), note)[..], [StationAction::Write { .. }]));
        assert!(matches!(sync(&mut station)[..], [StationAction::Send { .. }]));
    }
}

#[test]
fn the_sync_of_one_write_does_not_count_for_the_next() {
    let (mut station, generation) = (marked_at(5), Term::FIRST_GENERATION);
    let earlier = station.ticket;
    send(&mut station, ms(0), note(rank(Term(0), 6)));
    send(&mut station, ms(0), grant(generation));
    station.handle(ms(0), StationInput::Synced(earlier));
    assert_eq!(poll(&mut station, ms(0)).len(), 1);
    assert_eq!(send(&mut station, ms(0), HostRequest::Read), []);
    assert!(station.is_disk_stalled(ms(1001)));
    assert_eq!(sync(&mut station).len(), 2);
    assert!(notes(&mut station, rank(generation, 7)));
}

/// Otherwise every recovery after an accepted loss would seem to lack effects.
#[test]
fn a_new_generation_counts_its_own_effects() {
    let mark = Some(rank(Term(0), 9));
    let mut record = StationRecord { mark, last_effect: Seq(4), ..StationRecord::default() };
    record.apply(SESSION, note(rank(Term::FIRST_GENERATION, 5)));
    assert_eq!(record.last_effect, Seq(0));
}

fn copy(station: &mut Station<()>, other: u32, start: StartId, includes: &[u32]) {
    let (from, includes) = (SessionId::default(), includes.iter().copied().collect());
    let page = PeerStationMessage::Page {
        may_lack_sessions: false,
        start,
        includes,
        is_initialized: true,
        from,
        records: Vec::new(),
        checked: Vec::new(),
        next: None,
        coverage: None,
    };
    send(station, ms(0), HostRequest::FromStation(other, page.into()));
}

/// O1222.
#[test]
fn a_station_is_not_current_once_it_hears_of_another_that_it_has_not_copied() {
    let (mut station, rank) = (marked_at(5), rank(Term(0), 6));
    station.handle(ms(0), site(&[1]));
    let (known, stations) = ([1, 2].into(), [1].into());
    send(
        &mut station,
        ms(0),
        HostRequest::Note { rank, last_effect: Seq(0), known, stations, is_relied_on: true },
    );
    assert!(!station.records[&SESSION].covers(rank) && notes(&mut station, rank));
    station.handle(ms(0), site(&[1, 2]));
    assert!(!notes(&mut station, rank));
    copy(&mut station, 2, StartId(1), &[2]);
    assert!(notes(&mut station, rank));
}

#[test]
fn a_station_stays_current_if_it_has_copied_another_before_that_is_listed() {
    let mut station = marked_at(5);
    station.handle(ms(0), site(&[1]));
    send(
        &mut station,
        ms(0),
        HostRequest::FromStation(2, PeerStationMessage::Ask(SESSION, StartId(7)).into()),
    );
    copy(&mut station, 2, StartId(1), &[2]);
    station.handle(ms(0), site(&[1, 2]));
    assert!(notes(&mut station, rank(Term(0), 6)));
}

#[test]
fn a_page_counts_only_for_this_start_and_for_the_stations_that_its_sender_has_copied() {
    for (start, includes, is_current) in [(0, &[2, 3][..], false), (1, &[3], false), (1, &[2, 3], true)] {
        let mut station = marked_at(5);
        station.handle(ms(0), site(&[1, 2, 3]));
        copy(&mut station, 3, StartId(start), includes);
        assert_eq!((notes(&mut station, rank(Term(0), 6)), station.has_copied(2)), (is_current, is_current));
    }
}

#[test]
fn a_refill_counts_only_for_the_start_that_its_source_has_seen() {
    for start in [0, 1] {
        let mut station = Station::new(StartId(1), []);
        let refill = wire::Refill { start: StartId(start), stations: [1].into(), ..<_>::default() };
        send(&mut station, ms(0), HostRequest::Refill(refill.into()));
        assert_eq!(station.records.get(&SESSION).is_some_and(StationRecord::is_whole), start == 1);
    }
}

#[test]
fn a_grant_that_is_copied_shuts_earlier_generations_out_and_grants_nothing() {
    let (mut record, generation) = (marked_at(5).records[&SESSION].clone(), Term::FIRST_GENERATION + 9);
    record.merge(SESSION, StationRecord { generation, ..record.clone() });
    assert!(!record.note(SESSION, rank(Term(0), 6)) && !record.note(SESSION, rank(generation, 6)));
}

/// R901.
#[test]
fn a_station_on_a_mount_point_makes_no_other_current_and_answers_for_no_close() {
    let (mut bare, mut other) = (Station::new(StartId(2), []), marked_at(5));
    bare.handle(ms(0), StationInput::Initialization(Initialization::None));
    bare.handle(ms(0), StationInput::Site { own: 2, listed: [1, 2].into(), revoked: [].into() });
    other.handle(ms(0), site(&[1, 2]));
    copy(&mut bare, 1, StartId(2), &[1]);
    for is_initialized in [false, true] {
        let ask = PeerStationMessage::Ask(SessionId::default(), StartId(1));
        let answer = send(&mut bare, ms(0), HostRequest::FromStation(1, ask.into())).pop();
        let Some(StationAction::Send { message: FromStation::ForStation(1, page), .. }) = answer else {
            panic!()
        };
        send(&mut other, ms(0), HostRequest::FromStation(2, page));
        let facts = crate::Facts { end: crate::End::Discarded, ..<_>::default() };
        bare.handle(
            ms(0),
            StationInput::Operator {
                from: (),
                request: StationRequest::Record(vec![(SessionId([8; 16]), facts)]),
            },
        );
        let is_answered = poll(&mut bare, ms(0))
            .iter()
            .chain(&sync(&mut bare))
            .any(|it| matches!(it, StationAction::Answer { .. }));
        assert_eq!(
            [notes(&mut other, rank(Term(0), 6)), bare.has_copied(1), is_answered],
            [is_initialized; 3]
        );
        bare.handle(ms(0), StationInput::Initialization(Initialization::Done));
    }
}

#[test]
fn a_station_that_has_not_copied_a_revoked_one_copies_the_others_again() {
    let (mut station, rank) = (marked_at(5), rank(Term(0), 6));
    station.handle(ms(0), site(&[1, 2, 3]));
    copy(&mut station, 3, StartId(1), &[3]);
    station.handle(ms(0), StationInput::Site { own: 1, listed: [1, 3].into(), revoked: [2].into() });
    assert!(!notes(&mut station, rank));
    copy(&mut station, 3, StartId(1), &[3]);
    assert!(notes(&mut station, rank));
}

/// O1542.
#[test]
fn an_emptied_station_may_lack_sessions_for_an_orbit_or_until_it_has_synced_a_copy_of_one_that_lacks_none() {
    let emptied = |own: u32, initialization| {
        let mut station = Station::new(StartId(own.into()), []);
        station.handle(ms(0), StationInput::Initialization(initialization));
        station.handle(ms(0), StationInput::RecordsLost { orbit: Duration::from_secs(6) });
        station.handle(ms(0), StationInput::Site { own, listed: [1, 2].into(), revoked: [].into() });
        station
    };
    let mut station = emptied(2, Initialization::Done);
    assert_eq!([5999, 6000].map(|now| station.may_lack_sessions(ms(now))), [true, false]);
    let mut whole = marked_at(5);
    whole.handle(ms(0), site(&[1, 2]));
    for (mut other, has_lost_none) in [(emptied(1, Initialization::Done), false), (whole, true)] {
        station = emptied(2, Initialization::Done);
        let ask = PeerStationMessage::Ask(SessionId::default(), StartId(2));
        let answer = send(&mut other, ms(0), HostRequest::FromStation(2, ask.into())).pop();
        let Some(StationAction::Send { message: FromStation::ForStation(2, page), .. }) = answer else {
            panic!()
        };
        send(&mut station, ms(0), HostRequest::FromStation(1, page));
        assert!(station.has_lost_records(ms(0)), "the copy is not synced");
        sync(&mut station);
        assert_eq!(station.may_lack_sessions(ms(0)), !has_lost_none);
    }
}

#[test]
fn a_station_whose_site_may_be_new_lacks_no_sessions() {
    let lacks = |initialization, revoked: &[u32], is_session_known: bool| {
        let mut station = Station::<()>::new(StartId(1), []);
        station.handle(ms(0), StationInput::Initialization(initialization));
        station.handle(ms(0), StationInput::RecordsLost { orbit: Duration::from_secs(6) });
        let revoked = revoked.iter().copied().collect();
        station.handle(ms(0), StationInput::Site { own: 3, listed: [3].into(), revoked });
        station.refill.unaccounted.extend(is_session_known.then_some(SESSION));
        station.may_lack_sessions(ms(0))
    };
    assert_eq!([false, true].map(|is_known| lacks(Initialization::None, &[], is_known)), [false, true]);
    assert_eq!(
        [&[][..], &[1, 2]].map(|revoked| lacks(Initialization::FirstDisk, revoked, false)),
        [false, true]
    );
}

/// O1542: two stations are added beside two dead ones, which are then revoked.
#[test]
fn added_stations_do_not_vouch_for_each_other_unless_they_are_the_sites_first() {
    for (first, may_lack) in [(3, true), (1, false)] {
        let [mut other, mut station] = [first, first + 1].map(|own| {
            let (mut station, listed) = (Station::new(StartId(own.into()), []), (1..=first + 1).collect());
            station.handle(ms(0), StationInput::Initialization(Initialization::FirstDisk));
            station.handle(ms(0), StationInput::RecordsLost { orbit: Duration::from_secs(6) });
            station.handle(ms(0), StationInput::Site { own, listed, revoked: [].into() });
            station
        });
        let own = first + 1;
        let ask = PeerStationMessage::Ask(SessionId::default(), StartId(own.into()));
        let answer = send(&mut other, ms(0), HostRequest::FromStation(own, ask.into())).pop();
        let Some(StationAction::Send { message: FromStation::ForStation(_, page), .. }) = answer else {
            panic!("it sent no page")
        };
        send(&mut station, ms(0), HostRequest::FromStation(first, page));
        sync(&mut station);
        station.handle(ms(0), StationInput::Site { own, listed: [own].into(), revoked: (1..own).collect() });
        assert_eq!(station.may_lack_sessions(ms(0)), may_lack);
    }
}
