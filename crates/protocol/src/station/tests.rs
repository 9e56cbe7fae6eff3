use super::*;
use crate::fixtures::{at, ms};
use crate::wire::{HostRequest, Reason, Refusal, Shown};
use crate::{Holder, Rank, Seq, Term};

const SESSION: SessionId = SessionId([7; 16]);

fn rank(generation: Term, index: u64) -> Rank {
    Rank { generation, end: at(generation.0 + 1, index) }
}

fn note(rank: Rank) -> HostRequest {
    HostRequest::Note { rank, last_effect: Seq(0), stations: [1].into(), is_relied_on: true }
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

fn announced() -> Station<()> {
    Station::new([(SESSION, StationRecord { stations: [1].into(), ..StationRecord::default() })])
}

fn marked_at(index: u64) -> Station<()> {
    let mut station = announced();
    send(&mut station, ms(0), note(rank(Term(0), index)));
    sync(&mut station);
    station
}

fn passes(station: &mut Station<()>, now: Time, rank: Rank) -> bool {
    let refusal = Refusal { reason: Reason::Overloaded, saved_through: Seq(1) };
    let message = Shown::Refused { term: Term(1), holder: Holder::default(), refusal };
    station.pass(now, SESSION, HostMessage::ToNote { rank, message }).is_some()
}

#[test]
fn after_a_start_only_a_new_session_is_noted_before_the_other_station_is_heard() {
    for (mut station, is_new) in [(announced(), false), (Station::new([]), true)] {
        station.handle(ms(0), StationInput::Site { own: 1, listed: [1, 2].into() });
        let request = StationRequest::Announce(SESSION, Box::default());
        station.handle(ms(0), StationInput::Operator { from: (), request });
        send(&mut station, ms(0), note(rank(Term(0), 5)));
        sync(&mut station);
        assert_eq!(passes(&mut station, ms(0), rank(Term(0), 6)), is_new);
    }
}

#[test]
fn a_first_mark_and_a_grant_are_synced_before_the_answer_and_a_later_mark_is_only_written() {
    let (mut station, first) = (announced(), rank(Term(0), 5));
    let grant = HostRequest::Grant { generation: Term::FIRST_GENERATION, rank: first, accepts_loss: false };
    for request in [note(first), grant] {
        let actions = send(&mut station, ms(0), request);
        assert!(matches!(actions[..], [StationAction::Write { longest_delay: Duration::ZERO, .. }]));
        assert!(
            send(&mut station, ms(0), HostRequest::Read).is_empty() && !passes(&mut station, ms(0), first)
        );
        assert!(matches!(sync(&mut station)[..], [StationAction::Send { .. }, StationAction::Send { .. }]));
    }
    let actions = send(&mut station, ms(0), note(rank(Term::FIRST_GENERATION, 9)));
    assert!(matches!(
        actions[..],
        [StationAction::Write { longest_delay: SYNC_WITHIN, .. }, StationAction::Send { .. }]
    ));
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
        !passes(&mut station, ms(0), rank(Term(0), 6))
    };
    let first = Term::FIRST_GENERATION;
    assert!(grants(first, 5, false) && grants(first, 4, true));
    assert!(!grants(first, 4, false) && !grants(first - 1, 5, false));
}

#[test]
fn what_is_passed_is_written_first_and_a_late_message_lowers_no_mark() {
    let mut station = marked_at(5);
    assert!(passes(&mut station, ms(0), rank(Term(0), 9)) && passes(&mut station, ms(0), rank(Term(0), 7)));
    let [StationAction::Write { records, marks, .. }] = &poll(&mut station, ms(0))[..] else { panic!() };
    assert_eq!((records.len(), &marks[..]), (0, &[(SESSION, rank(Term(0), 9))][..]));
}

#[test]
fn a_station_passes_nothing_until_it_is_relied_on() {
    let (mut station, rank) = (announced(), rank(Term(0), 5));
    assert!(!passes(&mut station, ms(0), rank));
    for is_relied_on in [false, true] {
        send(
            &mut station,
            ms(0),
            HostRequest::Note { rank, last_effect: Seq(0), stations: [1, 2].into(), is_relied_on },
        );
        sync(&mut station);
        assert_eq!(passes(&mut station, ms(0), rank), is_relied_on);
    }
}

#[test]
fn a_station_whose_sync_is_a_second_late_is_silent_until_it_comes() {
    let (mut station, rank) = (marked_at(5), rank(Term(0), 6));
    send(&mut station, ms(0), note(rank));
    assert!(passes(&mut station, ms(1000), rank));
    assert!(!passes(&mut station, ms(1001), rank) && send(&mut station, ms(1001), note(rank)).is_empty());
    sync(&mut station);
    assert!(passes(&mut station, ms(1002), rank));
}

#[test]
fn a_late_note_or_grant_lowers_nothing() {
    let noting = |index, effect| {
        let (rank, last_effect) = (rank(Term(0), index), Seq(effect));
        HostRequest::Note { rank, last_effect, stations: [1].into(), is_relied_on: true }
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
fn nothing_of_an_earlier_generation_is_passed_after_a_grant_even_below_the_mark() {
    let mut station = marked_at(5);
    send(&mut station, ms(0), grant(Term::FIRST_GENERATION));
    sync(&mut station);
    assert!(!passes(&mut station, ms(0), rank(Term(0), 4)));
}

#[test]
fn a_longer_list_of_stations_and_being_relied_on_are_each_synced_before_the_answer() {
    let (mut station, rank, last_effect) = (announced(), rank(Term(0), 5), Seq(0));
    for (count, is_relied_on) in [(1, false), (2, false), (2, true)] {
        let note = HostRequest::Note { rank, last_effect, stations: (1..=count).collect(), is_relied_on };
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
    assert_eq!(send(&mut station, ms(0), HostRequest::Read), []);
    assert!(!passes(&mut station, ms(0), rank(generation, 7)) && station.is_disk_stalled(ms(1001)));
    assert_eq!(sync(&mut station).len(), 2);
    assert!(passes(&mut station, ms(0), rank(generation, 7)));
}

/// Otherwise every recovery after an accepted loss would seem to lack effects.
#[test]
fn a_new_generation_counts_its_own_effects() {
    let mark = Some(rank(Term(0), 9));
    let mut record = StationRecord { mark, last_effect: Seq(4), ..StationRecord::default() };
    record.apply(SESSION, note(rank(Term::FIRST_GENERATION, 5)));
    assert_eq!(record.last_effect, Seq(0));
}
