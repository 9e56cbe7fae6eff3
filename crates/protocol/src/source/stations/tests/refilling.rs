//! What a source does about a station that lacks something which the other has.

use super::*;
use crate::Crew;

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
