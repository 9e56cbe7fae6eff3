//! What a source does about a station that lacks something which the other has.

use super::*;
use crate::Crew;
use crate::member::tests::winner_before_a_lease_ends;

#[test]
fn a_commit_after_a_close_is_not_noted_until_both_stations_have_the_close() {
    let mut site = Site::new();
    site.stations.committed = Some(rank(5));
    let is_noted = [(1, End::Closed), (2, End::Open), (2, End::Closed)].map(|(number, end)| {
        let (facts, stations) = (Facts { end, ..Facts::default() }, [1, 2].into());
        let report =
            StationReport { record: StationRecord { facts, stations, ..noted(5) }, ..<_>::default() };
        let heard = Facts { end: End::Closed, ..Facts::default() };
        site.stations.on_answer(&site.host.at(ms(0), spec().id()), id(number), report, None, &heard);
        site.stations.count_notes(ms(0));
        site.stations.is_noted(rank(5))
    });
    assert_eq!(is_noted, [false, false, true]);
}

fn emptied_after_the_other_answered() -> Site {
    let mut site = Site::new();
    (site.stations.committed, site.stations.last_rejected) = (Some(rank(5)), Some(Seq(0)));
    site.hear(id(1), noted(5));
    hear_at(&mut site, 10, 2, StationRecord::default());
    site
}

fn hear_at(site: &mut Site, now: u64, number: u32, record: StationRecord) {
    let (ctx, report) = (
        &site.host.at(ms(now), spec().id()),
        StationReport { is_in_doubt: !record.is_whole(), record, ..<_>::default() },
    );
    site.stations.on_answer(ctx, id(number), report, None, &Facts::default());
}

#[test]
fn a_refill_waits_for_a_new_answer_from_a_whole_record_and_has_its_facts() {
    let mut site = emptied_after_the_other_answered();
    let refill = |site: &Site| site.stations.refill_for(&site.stations.links[&2]);
    assert_eq!(refill(&site), None);
    let facts = Facts { is_saved: true, ..Facts::default() };
    hear_at(&mut site, 20, 1, StationRecord { facts, ..noted(5) });
    assert!(refill(&site).unwrap().facts.is_saved);
}

#[test]
fn a_source_without_its_lease_refills_nothing() {
    let refills = [100, 0].map(|earlier| {
        let (_, consensus, now) = winner_before_a_lease_ends(&Crew::founding(&spec()));
        let mut site = emptied_after_the_other_answered();
        hear_at(&mut site, 20, 1, noted(5));
        site.stations.send_notes(&mut site.host.at(ms(now - earlier), spec().id()), &consensus, false);
        site.actions().iter().any(|it| {
            matches!(it, Action::SendToStation { message, .. } if matches!(message.request, HostRequest::Refill(_)))
        })
    });
    assert_eq!(refills, [true, false]);
}

#[test]
fn a_station_whose_mark_shows_a_loss_is_neither_passed_over_nor_asked_for_a_grant() {
    let crew = Crew { confirmed: RECOVERY, ..recovered_crew(at(1, 5), RECOVERY.0) };
    let (mut site, own) = (Site::new(), Rank { generation: RECOVERY, end: crew.since });
    site.hear(id(2), noted(6));
    let ctx = &mut site.host.at(ms(0), spec().id());
    let member = member_with(ctx, spec(), crew, Ledger::default());
    site.stations.observe(ctx, &member);
    site.stations.committed = Some(own);
    site.stations.await_note(own);
    site.hear(id(1), StationRecord { mark: Some(own), ..granted(RECOVERY) });
    site.stations.count_notes(ms(1000));
    assert!(!site.stations.is_noted(own));
    assert_eq!(site.stations.late_grant(&site.stations.links[&2]), None);
}

#[test]
fn a_new_station_is_not_listed_until_its_record_is_whole() {
    let mut site = Site::new();
    site.hear(id(1), StationRecord { stations: [1].into(), ..noted(5) });
    assert_eq!(site.stations.list_for(1), [1].into());
    site.hear(id(2), StationRecord { stations: [1, 2].into(), ..StationRecord::default() });
    assert_eq!(site.stations.list_for(1), [1, 2].into());
    assert!(!site.stations.relied_on.contains(&2), "its own record made it relied on");
}
