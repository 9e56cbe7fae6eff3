//! What a source does about a station that lacks something which the other has.

use super::*;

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
