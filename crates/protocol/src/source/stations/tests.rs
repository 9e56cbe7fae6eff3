//! What a source makes of answers that are missing or disagree. In a story, later rules hide a break of these.

mod confirming;
mod refilling;

use super::*;
use crate::context::Host;
use crate::fixtures::{at, member_with, ms, recovered_crew, spec};
use crate::source::confirmation::Confirmation;
use crate::source::release::Unnoted;
use crate::source::rivals::Rivals;
use crate::wire::{Request, StartId};
use crate::{Action, ClientId, Ledger};

const RECOVERY: Term = Term::FIRST_GENERATION;

fn id(number: u32) -> StationId {
    StationId { site: spec().site, number }
}

fn rank(index: u64) -> Rank {
    Rank { generation: Term(0), end: at(1, index) }
}

fn noted(index: u64) -> StationRecord {
    StationRecord { mark: Some(rank(index)), is_relied_on: true, ..StationRecord::default() }
}

fn granted(generation: Term) -> StationRecord {
    StationRecord { generation, ..noted(5) }
}

/// A source at a site with stations 1 and 2. Its log was recovered as far as 5@1.
struct Site {
    host: Host,
    stations: Stations,
    confirmation: Confirmation,
}

impl Site {
    fn new() -> Self {
        let (mut host, crew) =
            (Host::new(HostId(0), <_>::default(), 0), recovered_crew(at(1, 5), RECOVERY.0));
        host.stations.listed = [id(1), id(2)].into();
        let confirmation = Confirmation::of(&Ledger::default(), &crew, ms(0)).unwrap();
        let ctx = &mut host.at(ms(0), spec().id());
        let member = member_with(ctx, spec(), crew, Ledger::default());
        Self { stations: Stations::new(ctx, &member.consensus), host, confirmation }
    }

    fn hear(&mut self, from: StationId, record: StationRecord) {
        self.hear_report(from, StationReport { record, ..<_>::default() });
    }

    fn hear_report(&mut self, from: StationId, report: StationReport) {
        let heard = report.record.facts.clone();
        self.stations.on_answer(&self.host.at(ms(0), spec().id()), from, report, None, &heard);
        self.stations.count_notes(ms(0));
    }

    /// The stations answer a check at once.
    fn is_confirmed_at(&mut self, now: u64, awaits_service: bool) -> bool {
        self.review(now, awaits_service);
        self.stations.links.values_mut().for_each(|link| link.check = self.stations.check);
        self.review(now, awaits_service)
    }

    fn review(&mut self, now: u64, awaits_service: bool) -> bool {
        let (ctx, (ledger, clients)) = (&mut self.host.at(ms(now), spec().id()), Default::default());
        self.confirmation.read_marks(&self.stations);
        self.confirmation.review(ctx, &ledger, &clients, &mut self.stations, awaits_service);
        self.is_concluded()
    }

    fn is_concluded(&self) -> bool {
        self.confirmation.conclude(&recovered_crew(at(1, 5), RECOVERY.0)).is_some()
    }

    /// Every record has been read, and no other host has objected.
    fn unopposed(records: [StationRecord; 2]) -> Self {
        let mut site = Self::new();
        site.confirmation.set_rivals(Rivals::default());
        assert!(!site.is_confirmed_at(0, false));
        (1..).zip(records).for_each(|(number, record)| site.hear(id(number), record));
        site
    }

    fn actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.host.drain(&mut actions);
        actions
    }
}

#[test]
fn a_mark_counts_only_if_it_is_of_this_site_and_this_generation() {
    let is_noted = |from, record| {
        let mut site = Site::new();
        site.stations.committed = Some(rank(5));
        site.hear(from, record);
        site.stations.is_noted(rank(5))
    };
    assert!(is_noted(id(1), noted(5)));
    assert!(!is_noted(StationId { site: "other".parse().unwrap(), number: 1 }, noted(5)));
    let mark = Some(Rank { generation: RECOVERY, end: at(RECOVERY.0, 3) });
    assert!(!is_noted(id(1), StationRecord { mark, ..granted(RECOVERY) }));
}

#[test]
fn one_stations_note_is_enough_only_once_the_other_is_late_and_never_if_that_refuses() {
    let closed = StationRecord { facts: Facts { end: End::Discarded, ..Facts::default() }, ..noted(4) };
    for (other, expected) in [
        (noted(5), [true; 2]),
        (noted(4), [false, true]),
        (granted(RECOVERY), [false; 2]),
        (closed, [false; 2]),
    ] {
        let mut site = Site::new();
        site.stations.committed = Some(rank(5));
        site.stations.await_note(rank(5));
        site.hear(id(1), StationRecord { stations: [1, 2].into(), ..noted(5) });
        site.hear(id(2), other);
        let is_noted = [199, 200].map(|now| {
            site.stations.count_notes(ms(now));
            site.stations.is_noted(rank(5))
        });
        assert_eq!(is_noted, expected);
    }
}

#[test]
fn each_of_an_operators_requests_waits_for_the_note_of_its_own_outcome() {
    let (mut site, mut unnoted) = (Site::new(), Unnoted::default());
    let mut may_answer = |site: &mut Site, client| {
        let request = Request::Bar { session: spec().id(), client: ClientId(client) };
        unnoted.may_answer(ms(0), &mut site.stations, request)
    };
    for (committed, client) in [(None, 1), (Some(rank(5)), 1), (Some(rank(6)), 2)] {
        site.stations.committed = committed;
        assert!(!may_answer(&mut site, client));
    }
    site.hear(id(1), noted(5));
    assert_eq!([2, 1].map(|client| may_answer(&mut site, client)), [false, true]);
}

#[test]
fn a_log_holds_the_marks_only_once_all_are_read_and_one_is_relied_on() {
    let mut site = Site::new();
    site.hear(id(1), noted(5));
    assert_eq!(site.stations.marks(rank(5)), Marks::Unread(vec![id(2)]));
    let record = StationRecord { is_relied_on: false, ..noted(3) };
    site.hear(id(2), record.clone());
    assert_eq!(site.stations.marks(rank(5)), Marks::Missing);
    site.hear_report(id(2), StationReport { record, is_on_first_disk: true, ..<_>::default() });
    assert_eq!(site.stations.marks(rank(5)), Marks::Held);
    site.hear(id(1), StationRecord::default());
    assert_eq!(site.stations.marks(rank(5)), Marks::Missing);
}

#[test]
fn a_mark_stands_when_another_process_of_its_station_answers_with_a_lower_one() {
    let mut site = Site::unopposed([noted(6), noted(5)]);
    site.hear(id(1), noted(5));
    assert_eq!(site.stations.marks(rank(5)), Marks::Ahead(vec![id(1)]));
}

#[test]
fn no_station_is_asked_for_a_grant_until_every_record_is_read() {
    let mut site = Site::new();
    site.hear(id(1), noted(5));
    let awaited = site.stations.await_grants(&mut site.host.at(ms(0), spec().id()), RECOVERY, rank(5), false);
    assert_eq!(awaited, [id(2)]);
    assert!(!site.actions().iter().any(|it| matches!(it, Action::SendToStation { .. })));
}

/// An earlier crew can have more noted between the reading of a record and the grant.
#[test]
fn a_recovery_needs_every_stations_grant_of_its_own_generation_and_claims_no_accepted_loss() {
    let mut site = Site::unopposed([granted(RECOVERY), noted(5)]);
    assert!(!site.is_confirmed_at(5000, false));
    let requests = site.actions().into_iter().filter_map(|action| match action {
        Action::SendToStation { to, message } => Some((to, message.request)),
        _ => None,
    });
    let grant = HostRequest::Grant { generation: RECOVERY, rank: rank(5), accepts_loss: false };
    assert_eq!(Vec::from_iter(requests), [(id(2), grant)]);
    for generation in [RECOVERY.next(), RECOVERY] {
        site.hear(id(2), granted(generation));
        assert_eq!(site.is_confirmed_at(5000, false), generation == RECOVERY);
    }
}

#[test]
fn the_service_has_a_second_to_object_however_late_the_grants_come() {
    let mut site = Site::unopposed([RECOVERY; 2].map(granted));
    assert_eq!([5000, 5999, 6000].map(|now| site.is_confirmed_at(now, true)), [false, false, true]);
}

#[test]
fn a_host_can_object_until_the_confirmation_is_logged() {
    let ahead = Rivals { ahead: vec![HostId(5)], ..Rivals::default() };
    for rivals in [ahead, Rivals { irreconcilable: Some((HostId(5), true)), ..Rivals::default() }] {
        let mut site = Site::unopposed([RECOVERY; 2].map(granted));
        assert!(site.is_confirmed_at(5000, false));
        site.confirmation.set_rivals(rivals);
        assert!(!site.is_concluded() && !site.is_confirmed_at(5000, false));
    }
}

/// Released hosts keep their old state only while it is.
#[test]
fn a_log_stays_in_doubt_behind_a_mark_or_beside_a_silent_host_without_one() {
    let is_in_doubt = |record: StationRecord, silent: &[HostId]| {
        let mut site = Site::unopposed([record.clone(), record]);
        site.confirmation.set_rivals(Rivals { silent: silent.into(), ..Rivals::default() });
        site.is_confirmed_at(5000, false);
        site.confirmation.is_in_doubt()
    };
    assert!(!is_in_doubt(noted(5), &[HostId(5)]));
    assert!(is_in_doubt(noted(6), &[]) && is_in_doubt(StationRecord::default(), &[HostId(5)]));
}

#[test]
fn the_last_effect_that_may_have_been_sent_is_the_latest_that_any_station_has() {
    let site = Site::unopposed([3, 7].map(|it| StationRecord { last_effect: Seq(it), ..noted(5) }));
    assert_eq!(site.stations.last_effect(), Seq(7));
}

#[test]
fn a_source_that_takes_over_late_in_a_recovery_still_listens_for_half_a_second() {
    let mut site = Site::new();
    [1, 2].into_iter().for_each(|number| site.hear(id(number), granted(RECOVERY)));
    assert_eq!([5000, 5499, 5500].map(|now| site.is_confirmed_at(now, false)), [false, false, true]);
}

#[test]
fn grants_count_only_once_every_station_has_confirmed_that_none_has_restarted_since() {
    let mut site = Site::unopposed([RECOVERY; 2].map(granted));
    assert!(!site.review(5000, false));
    let is_confirmed = [(1, 0), (2, 1), (2, 1), (1, 0)].map(|(number, start)| {
        let (record, start, check) = (granted(RECOVERY), StartId(start), site.stations.check);
        site.hear_report(id(number), StationReport { record, start, check, ..<_>::default() });
        site.review(5000, false)
    });
    assert_eq!(is_confirmed, [false, false, false, true]);
}
