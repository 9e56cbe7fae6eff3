//! What a new source of a recovered crew may log, and when. Stories do not reach these moments.

use super::*;
use crate::Crew;
use crate::fixtures::evidence;
use crate::member::tests::winner_before_a_lease_ends;
use crate::source::Source;
use crate::source::life_cycle::LifeCycle;
use crate::wire::{CensusAnswer, PeerBody, PeerMessage};

fn recovered(confirmed: Term) -> Crew {
    Crew { reformed: Term(1), confirmed, ..Crew::founding(&spec()) }
}

/// Whether `act` proposes a crew just before an earlier source's lease ends, and whether it does at the end.
fn proposes(crew: Crew, act: impl Fn(&mut Context, &mut Source, &mut Member)) -> [bool; 2] {
    [1, 0].map(|early| {
        let (mut host, consensus, lease_ends) = winner_before_a_lease_ends(&crew);
        let (ctx, end) = (&mut host.at(ms(lease_ends - early), spec().id()), consensus.end());
        let mut member = Member::new(consensus, <_>::default(), None, <_>::default());
        let mut source = Source::new(ctx, &member, None);
        act(ctx, &mut source, &mut member);
        member.consensus.end() > end
    })
}

#[test]
fn a_confirmation_waits_for_an_earlier_lease_and_is_never_logged_after_a_close() {
    for (end, expected) in [(End::Open, [false, true]), (End::Closed, [false, false])] {
        let is_logged = proposes(recovered(Term(0)), |ctx, _, member| {
            let mut site = Site::unopposed([RECOVERY; 2].map(granted));
            assert!(site.is_confirmed_at(5000, false));
            let mut life_cycle = LifeCycle::of(&Ledger::default(), &member.consensus);
            life_cycle.confirmation = Some(site.confirmation);
            life_cycle.heed(spec().id(), Some(&Facts { end, ..Facts::default() }));
            life_cycle.log_confirmation(ctx, member);
        });
        assert_eq!(is_logged, expected);
    }
}

#[test]
fn an_accepted_loss_waits_for_an_earlier_lease_and_for_the_confirmation() {
    for (confirmed, expected) in [(Term(1), [false, true]), (Term(0), [false, false])] {
        let is_logged = proposes(recovered(confirmed), |ctx, source, member| {
            source.accepts_loss = true;
            source.end_other_histories(ctx, member);
        });
        assert_eq!(is_logged, expected);
    }
}

#[test]
fn a_host_that_is_ahead_is_logged_only_after_an_earlier_lease() {
    let is_logged = proposes(recovered(Term(0)), |ctx, source, member| {
        source.census.as_mut().unwrap().proven_ahead.insert(HostId(5));
        source.log_findings(ctx, member);
    });
    assert_eq!(is_logged, [false, true]);
}

#[test]
fn a_recovery_goes_above_a_generation_that_only_a_host_remembers() {
    let (mut site, crew) = (Site::new(), recovered_crew(at(1, 5), RECOVERY.0));
    let ctx = &mut site.host.at(ms(0), spec().id());
    let member = member_with(ctx, spec(), crew.clone(), Ledger::default());
    let mut source = Source::new(ctx, &member, None);
    assert_eq!(source.least_generation(&member), RECOVERY);

    let census = source.census.as_mut().unwrap();
    census.on_hosts(ms(0), vec![HostId(5)], CensusAnswer::default());
    census.poll(ctx, &crew);
    let round = site.actions().into_iter().find_map(|action| match action {
        Action::Send { message: PeerMessage { body: PeerBody::Census { round }, .. }, .. } => Some(round),
        _ => None,
    });
    let later = Crew { confirmed: RECOVERY + 900, ..recovered_crew(at(1, 5), RECOVERY.0 + 900) };
    let answer = CensusAnswer { evidence: Some(evidence(&later, later.since)), ..<_>::default() };
    census.on_reply(ms(0), HostId(5), round.unwrap(), answer);
    assert_eq!(source.least_generation(&member), later.confirmed);
}

/// Every log holds that position, so its note would vouch for nothing.
#[test]
fn the_position_at_which_a_session_starts_is_not_noted() {
    let mut site = Site::new();
    let ctx = &mut site.host.at(ms(0), spec().id());
    let member = member_with(ctx, spec(), Crew::founding(&spec()), Ledger::default());
    site.stations.observe(ctx, &member);
    assert_eq!(site.stations.committed(), None);
}

#[test]
fn a_record_that_came_after_the_marks_were_compared_confirms_nothing() {
    let mut site = Site::unopposed([granted(RECOVERY), StationRecord { generation: RECOVERY, ..noted(6) }]);
    let (ctx, (ledger, clients)) = (&mut site.host.at(ms(5000), spec().id()), Default::default());
    for _ in 0..2 {
        site.confirmation.review(ctx, &ledger, &clients, &mut site.stations, false);
        site.stations.links.values_mut().for_each(|link| link.check = site.stations.check);
    }
    assert!(!site.is_concluded());
}

/// R1520. Each source would begin that wait again, and none may stay for long enough.
#[test]
fn a_source_out_of_range_does_not_wait_for_a_service_that_it_cannot_ask() {
    let mut site = Site::unopposed([RECOVERY; 2].map(granted));
    site.confirmation.set_afar(true);
    assert!(site.is_confirmed_at(5000, true) && site.confirmation.awaits_range());
    site.confirmation.set_afar(false);
    assert_eq!(
        [5000, 5500, 6499, 6500].map(|now| site.is_confirmed_at(now, true)),
        [false, false, false, true]
    );
}

fn restart(site: &mut Site, now: u64, number: u32, start: u64, record: StationRecord) {
    let report = StationReport { record, start: StartId(start), is_in_doubt: true, ..<_>::default() };
    site.stations.on_answer(&site.host.at(ms(now), spec().id()), id(number), report, None, &Facts::default());
}

fn asks_for_a_grant(site: &mut Site, now: u64) -> bool {
    site.review(now, false);
    site.actions().iter().any(|action| {
        matches!(action, Action::SendToStation { message, .. } if matches!(message.request, HostRequest::Grant { .. }))
    })
}

fn with_both_listed() -> StationRecord {
    StationRecord { stations: [1, 2].into(), ..noted(5) }
}

/// R3300.
#[test]
fn an_operators_word_stands_for_a_lost_record_only_until_every_station_has_restarted() {
    type Word = fn(&mut Confirmation) -> Result<(), String>;
    let words: [Word; 2] =
        [Confirmation::seed_mark, |it| it.waive(crate::wire::Resume { accept_loss: true, ..<_>::default() })];
    for word in words {
        let mut site = Site::unopposed([with_both_listed(), StationRecord::default()]);
        assert!(!asks_for_a_grant(&mut site, 1000));
        word(&mut site.confirmation).unwrap();
        site.stations.vouch();
        let asks = [(2000, [0, 0]), (3000, [0, 1]), (4000, [1, 1])].map(|(now, starts)| {
            restart(&mut site, now, 1, starts[0], with_both_listed());
            restart(&mut site, now, 2, starts[1], StationRecord::default());
            asks_for_a_grant(&mut site, now)
        });
        assert_eq!(asks, [true, true, false]);
    }
}

#[test]
fn no_grant_ends_a_stations_doubt_until_the_other_has_answered_since() {
    for (other, expected) in [(with_both_listed(), true), (StationRecord::default(), false)] {
        let mut site = Site::unopposed([with_both_listed(), with_both_listed()]);
        restart(&mut site, 1000, 1, 1, with_both_listed());
        assert!(!asks_for_a_grant(&mut site, 1000));
        restart(&mut site, 2000, 2, 1, other);
        restart(&mut site, 2000, 1, 1, with_both_listed());
        assert_eq!(asks_for_a_grant(&mut site, 2000), expected);
    }
}
