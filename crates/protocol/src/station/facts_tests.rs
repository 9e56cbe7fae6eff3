use statite_sky::CellId;

use super::*;
use crate::fixtures::{at, ms, spec};
use crate::wire::{Coverage, Holdings, Poll, Remains, Wanted};
use crate::{End, Facts, HostId, LastCrew, Owner, Rank, Term};

const SESSION: SessionId = SessionId([7; 16]);
const OTHER: SessionId = SessionId([8; 16]);
const HOST: ProcessId = ProcessId { host: HostId(0), cell: CellId::FIRST };

fn answers(station: &mut Station<()>, input: StationInput<()>) -> Option<StationAnswer> {
    let mut actions = Vec::new();
    station.handle(ms(0), input);
    station.poll(ms(0), &mut actions);
    actions
        .into_iter()
        .find_map(|it| if let StationAction::Answer { answer, .. } = it { Some(answer) } else { None })
}

fn coverage(station: &mut Station<()>) -> Coverage {
    let read = StationInput::Operator { from: (), request: StationRequest::Read(Wanted::Open) };
    answers(station, read)
        .or_else(|| answers(station, StationInput::Synced(station.ticket)))
        .unwrap()
        .coverage
}

fn list(station: &mut Station<()>, holdings: Holdings) {
    let message =
        ToStation { session: SessionId::default(), request: HostRequest::Holdings(holdings.into()) };
    station.handle(ms(0), StationInput::Host { from: (), message });
}

fn nothing() -> Holdings {
    Holdings {
        from: HOST,
        sessions: Vec::new(),
        listed_from: Some(SessionId::default()),
        next: None,
        sample: None,
    }
}

#[test]
fn a_name_is_synced_before_the_answer_and_the_second_to_announce_it_sees_the_first() {
    let mut station = Station::new(StartId(1), []);
    for (session, namesakes) in [(SESSION, 1), (OTHER, 2)] {
        let request = StationRequest::Announce(session, Facts::of_spec(&spec()).into());
        assert_eq!(answers(&mut station, StationInput::Operator { from: (), request }), None);
        let synced = StationInput::Synced(Ticket(station.ticket.0 - 1));
        assert_eq!(answers(&mut station, synced).unwrap().records.len(), namesakes);
    }
}

#[test]
fn a_first_note_can_be_refused_only_until_it_has_come() {
    let rank = |index| Rank { generation: Term(0), end: at(1, index) };
    for mark in [None, Some(rank(1))] {
        let mut station =
            Station::new(StartId(1), [(SESSION, StationRecord { mark, ..StationRecord::default() })]);
        let request = StationRequest::RefuseFirstNote(SESSION);
        let answer = answers(&mut station, StationInput::Operator { from: (), request });
        assert_eq!(answer.is_some(), mark.is_some(), "a refusal must be synced before it is answered");
        assert_eq!(station.records[&SESSION].clone().note(SESSION, rank(2)), mark.is_some());
    }
}

#[test]
fn a_station_vouches_only_for_the_hosts_that_have_refilled_it() {
    let facts = Facts::of_spec(&spec());
    let stored = Some((SESSION, StationRecord { facts: facts.clone(), ..StationRecord::default() }));
    for (disk, holdings) in [
        (None, nothing()),
        (stored, nothing()),
        (None, Holdings { sample: Some(SESSION), ..nothing() }),
        (None, Holdings { sessions: vec![(SESSION, Remains::Log(facts, None))], ..nothing() }),
    ] {
        let mut station = Station::new(StartId(1), disk);
        assert_eq!(coverage(&mut station), Coverage::Of([].into()));
        list(&mut station, Holdings { next: Some(OTHER), ..holdings });
        assert_eq!(coverage(&mut station), Coverage::Of([].into()));
        list(&mut station, Holdings { listed_from: Some(OTHER), ..nothing() });
        assert_eq!(coverage(&mut station), Coverage::Of([HOST].into()));
    }
}

#[test]
fn a_close_is_declined_from_a_source_that_is_shut_out_or_does_not_know_of_a_save() {
    for (generation, is_saved, end) in [(4, true, End::Open), (5, false, End::Open), (5, true, End::Closed)] {
        let facts = Facts { is_saved: true, ..Facts::default() };
        let mut record = StationRecord { generation: Term(5), facts, ..StationRecord::default() };
        let facts = Facts { end: End::Closed, is_saved, ..Facts::default() }.into();
        record.apply(SESSION, HostRequest::Facts { generation: Term(generation), facts });
        assert_eq!(record.facts.end, end);
    }
}

#[test]
fn the_first_owner_of_an_epoch_stays_and_the_former_one_is_not_noted_until_it_has_logged_that() {
    let (mut record, rank) = (StationRecord::default(), Rank { generation: Term(0), end: at(1, 5) });
    for session in [OTHER, SESSION] {
        record.facts.merge(Facts { owner: Some(Owner { epoch: 1, session }), ..Facts::default() });
    }
    assert!(!record.note(SESSION, rank));
    record.facts.merge(Facts { logged_epoch: 1, ..Facts::default() });
    assert!(record.note(SESSION, rank));
}

fn record(session: SessionId, facts: Facts) -> StationInput<()> {
    StationInput::Operator { from: (), request: StationRequest::Record(vec![(session, facts)]) }
}

#[test]
fn an_operators_answer_waits_for_the_last_write_that_it_shows() {
    let mut station = Station::new(StartId(1), []);
    let tickets = [SESSION, OTHER].map(|session| {
        let ticket = station.ticket;
        assert_eq!(answers(&mut station, record(session, Facts::of_spec(&spec()))), None);
        ticket
    });
    let shown = tickets.map(|it| answers(&mut station, StationInput::Synced(it)).map(|it| it.records[0].0));
    assert_eq!(shown, [Some(SESSION), Some(OTHER)]);
}

#[test]
fn a_site_is_new_only_once_every_host_in_reach_has_listed_its_sessions_from_the_start() {
    let (mut station, second) = (Station::new(StartId(1), []), ProcessId { host: HostId(1), ..HOST });
    station.handle(ms(0), StationInput::Initialization(Initialization::None));
    station.handle(ms(0), StationInput::Site { own: 1, listed: [1].into(), revoked: [].into() });
    station.handle(ms(0), StationInput::InReach(vec![(HOST, ()), (second, ())]));
    announce(&mut station);
    list(&mut station, nothing());
    // It answers a poll from before the station restarted.
    list(&mut station, Holdings { from: second, listed_from: Some(OTHER), ..nothing() });
    assert_eq!(coverage(&mut station), Coverage::Of([HOST].into()));
    assert_eq!(station.initialization(), Initialization::None);
    list(&mut station, Holdings { from: second, ..nothing() });
    assert_eq!(station.initialization(), Initialization::Done);
    assert_eq!(coverage(&mut station), Coverage::Of([HOST, second].into()));
}

fn announce(station: &mut Station<()>) {
    let request = StationRequest::Announce(SESSION, Facts::of_spec(&spec()).into());
    answers(station, StationInput::Operator { from: (), request });
    answers(station, StationInput::Synced(station.ticket));
}

#[test]
fn a_site_is_not_new_before_an_announcement_beside_a_silent_station_or_after_any_sign_of_an_earlier_session()
{
    let log = vec![(OTHER, Remains::Log(Facts::of_spec(&spec()), None))];
    for (is_announced, stations, holdings, is_new) in [
        (true, 1, nothing(), true),
        (false, 1, nothing(), false),
        (true, 2, nothing(), false),
        (true, 1, Holdings { sample: Some(OTHER), ..nothing() }, false),
        (true, 1, Holdings { sessions: log, ..nothing() }, false),
    ] {
        let mut station = Station::new(StartId(1), []);
        station.handle(ms(0), StationInput::Initialization(Initialization::None));
        station.handle(
            ms(0),
            StationInput::Site { own: 1, listed: (1..=stations).collect(), revoked: [].into() },
        );
        station.handle(ms(0), StationInput::InReach(vec![(HOST, ())]));
        list(&mut station, holdings);
        if is_announced {
            announce(&mut station);
        }
        assert_eq!(station.initialization() == Initialization::Done, is_new);
        station.handle(ms(0), StationInput::Initialization(Initialization::OfNewSite));
        assert_eq!(coverage(&mut station) == Coverage::Whole, is_new || !is_announced);
    }
}

fn poll_of(station: &mut Station<()>, now: u64, host: ProcessId) -> Poll {
    let mut actions = Vec::new();
    station.handle(ms(now), StationInput::InReach(vec![(host, ())]));
    station.poll(ms(now), &mut actions);
    let Some(StationAction::Send { message: FromStation::Poll(poll), .. }) = actions.pop() else { panic!() };
    *poll
}

#[test]
fn a_session_is_called_missing_only_after_four_seconds_and_once_every_known_voter_lacks_it() {
    let is_missing = |facts, lacking: u32, now| {
        let mut station =
            Station::new(StartId(1), [(SESSION, StationRecord { facts, ..StationRecord::default() })]);
        poll_of(&mut station, 0, HOST);
        for from in (0..lacking).map(|host| ProcessId { host: HostId(host), ..HOST }) {
            list(&mut station, Holdings { from, sessions: vec![(SESSION, Remains::Nothing)], ..nothing() });
        }
        poll_of(&mut station, now, HOST).missing == [SESSION]
    };
    let new = || Facts::of_new(&spec(), CellId::FIRST);
    assert!(is_missing(new(), 3, 4000));
    assert!(!is_missing(new(), 3, 3999) && !is_missing(new(), 2, 4000));
    assert!(!is_missing(Facts::of_spec(&spec()), 3, 4000), "its crew is not known");
}

#[test]
fn hosts_hear_of_a_forced_close_only_once_it_is_synced() {
    let mut station = Station::new(StartId(1), []);
    station.handle(ms(0), record(SESSION, Facts { end: End::Discarded, ..Facts::of_spec(&spec()) }));
    assert_eq!(poll_of(&mut station, 0, HOST).discarded, []);
    station.handle(ms(0), StationInput::Synced(Ticket(1)));
    assert_eq!(poll_of(&mut station, 0, HOST).discarded, [SESSION]);
}

#[test]
fn the_tombstone_of_an_earlier_generation_does_not_end_a_session() {
    for (generation, end) in [(4, End::Open), (5, End::Closed)] {
        let mark = Some(Rank { generation: Term(5), end: at(5, 9) });
        let mut station =
            Station::new(StartId(1), [(SESSION, StationRecord { mark, ..StationRecord::default() })]);
        let crew = LastCrew { generation: Term(generation), since: at(generation, 3), voters: Vec::new() };
        let facts = Facts { end: End::Closed, ..Facts::default() };
        let sessions = vec![(SESSION, Remains::Closed { facts, crew, is_committed: true })];
        list(&mut station, Holdings { sessions, ..nothing() });
        assert_eq!(station.records()[&SESSION].facts.end, end);
    }
}

/// Another cell of a voter's host would say that it has nothing.
#[test]
fn only_a_sessions_own_cell_is_asked_about_it() {
    let facts = Facts::of_new(&spec(), CellId::FIRST);
    let mut station =
        Station::new(StartId(1), [(SESSION, StationRecord { facts, ..StationRecord::default() })]);
    poll_of(&mut station, 0, HOST);
    let asked =
        CellId::all(2).map(|cell| poll_of(&mut station, 2000, ProcessId { cell, ..HOST }).unheard.len());
    assert_eq!(Vec::from_iter(asked), [1, 0]);
}

#[test]
fn tombstones_of_different_crews_do_not_end_a_session() {
    let mut station = Station::new(StartId(1), [(SESSION, StationRecord::default())]);
    let ends = [(1, 9, [1, 2, 3]), (0, 5, [0, 1, 2]), (2, 9, [1, 2, 3])].map(|(host, since, voters)| {
        let crew = LastCrew { generation: Term(0), since: at(1, since), voters: voters.map(HostId).into() };
        let facts = Facts { end: End::Closed, ..Facts::default() };
        let sessions = vec![(SESSION, Remains::Closed { facts, crew, is_committed: false })];
        list(
            &mut station,
            Holdings { from: ProcessId { host: HostId(host), ..HOST }, sessions, ..nothing() },
        );
        station.records()[&SESSION].facts.end
    });
    assert_eq!(ends, [End::Open, End::Open, End::Closed]);
}
