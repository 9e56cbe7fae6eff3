use statite_sky::CellId;

use super::*;
use crate::fixtures::{at, ms, spec};
use crate::wire::{Coverage, Holdings, Remains, Wanted};
use crate::{End, Facts, HostId, Owner, Rank, Term};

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
    let mut station = Station::new([]);
    for (session, namesakes) in [(SESSION, 1), (OTHER, 2)] {
        let request = StationRequest::Announce(session, Facts::of_spec(&spec()).into());
        assert_eq!(answers(&mut station, StationInput::Operator { from: (), request }), None);
        let synced = StationInput::Synced(Ticket(station.ticket.0 - 1));
        assert_eq!(answers(&mut station, synced).unwrap().records.len(), namesakes);
    }
    list(&mut station, nothing());
    assert_eq!(coverage(&mut station), Coverage::Whole);
}

#[test]
fn a_station_vouches_only_for_the_hosts_that_have_refilled_it_once_there_is_any_sign_of_an_earlier_session() {
    let facts = Facts::of_spec(&spec());
    let stored = Some((SESSION, StationRecord { facts: facts.clone(), ..StationRecord::default() }));
    for (disk, holdings) in [
        (stored, nothing()),
        (None, Holdings { sample: Some(SESSION), ..nothing() }),
        (None, Holdings { sessions: vec![(SESSION, Remains::Log(facts))], ..nothing() }),
    ] {
        let mut station = Station::new(disk);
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
