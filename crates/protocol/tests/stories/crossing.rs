//! Handovers from host 0 to host 3, which is far away. The way through the site is two hops long.

use std::time::Duration;

use statite_protocol::{HostId, Notice};
use statite_sky::Crossing;

use crate::stage::{HOP, Stage};

const FAR: u64 = 60;
const THROUGH_THE_SITE: Crossing = Crossing { voter: Some(HostId(4)), via_site: true };

/// The fence is some way off, and whoever the plan needs is hot.
fn approaching(crossing: Option<Crossing>) -> Stage {
    let mut stage = Stage::serving();
    (stage.mesh.far, stage.mesh.has_forwarder, stage.crossing) = (Some(FAR), true, crossing);
    (stage.wanted_source, stage.notice_period) = (Some(3), Duration::from_secs(3));
    stage.wanted = vec![0, 1, 3];
    stage.run(3000);
    stage
}

/// Lets the fence fall due, and returns by how much the longest wait of an input grew. `meanwhile` is told the
/// milliseconds since.
fn cross(stage: &mut Stage, mut meanwhile: impl FnMut(&mut Stage, u64)) -> u64 {
    stage.worst_wait = 0;
    stage.run(500);
    let (usual, began) = (stage.worst_wait, stage.now);
    stage.run_until("host 3 has taken the fence", |stage| {
        stage.notice_period = Duration::from_millis((began + 1000).saturating_sub(stage.now));
        meanwhile(stage, stage.now - began);
        stage.noticed(3, |notice| matches!(notice, Notice::TookOver { fenced_from: Some(_), .. }))
    });
    stage.wanted = stage.voters(3).unwrap();
    stage.run(1000);
    stage.expect_service();
    assert!(stage.refusals.is_empty());
    stage.worst_wait - usual
}

#[test]
fn the_pause_is_three_far_hops_unprepared_one_prepared_and_two_near_ones_through_the_site() {
    let prepared = Crossing { via_site: false, ..THROUGH_THE_SITE };
    let pauses =
        [None, Some(prepared), Some(THROUGH_THE_SITE)].map(|it| cross(&mut approaching(it), |_, _| ()));
    // A far voter's early note hides all of the stations' round trip, and a near one's only half.
    for (pause, light) in pauses.into_iter().zip([3 * FAR - 3 * HOP, FAR, 2 * HOP]) {
        assert!(pause.abs_diff(light) < HOP, "{pauses:?}");
    }
}

#[test]
fn the_route_is_open_for_about_a_second() {
    let mut stage = approaching(Some(THROUGH_THE_SITE));
    cross(&mut stage, |_, _| ());
    stage.run(2000);
    let copies = &stage.mesh.copies;
    assert!(
        copies[copies.len() - 1] - copies[0] < 1000,
        "from {} to {}",
        copies[0],
        copies[copies.len() - 1]
    );
    assert_eq!(stage.voters(3), Some(vec![0, 3, 4]));
}

#[test]
fn a_forwarder_that_dies_at_any_time_costs_no_more_than_an_unprepared_handover() {
    for dies_at in (500..1100).step_by(20) {
        let mut stage = approaching(Some(THROUGH_THE_SITE));
        let term = stage.status(0).unwrap().term;
        let pause = cross(&mut stage, |stage, since| stage.mesh.has_forwarder = since < dies_at);
        assert!(pause < 3 * FAR, "{pause} ms when it died after {dies_at}");
        assert_eq!(stage.status(3).unwrap().term, term.next());
    }
}

#[test]
fn a_successor_without_a_near_voter_keeps_the_route_but_not_for_ever() {
    let mut stage = approaching(Some(Crossing { voter: None, ..THROUGH_THE_SITE }));
    assert!(cross(&mut stage, |_, _| ()) < 5 * HOP);
    stage.run(6000);
    assert!(stage.mesh.copies.last().is_some_and(|&last| last + 1000 < stage.now));
}

/// A recovery asks only the voters' hosts, so a swap that left them one base could lose the session.
#[test]
fn the_third_voter_is_not_swapped_at_the_fence_while_it_has_one_of_only_two_bases() {
    expect_no_swap_without_the_bases_of([3, 4]);
}

#[test]
fn nor_if_the_other_is_its_replacements() {
    expect_no_swap_without_the_bases_of([0, 3]);
}

fn expect_no_swap_without_the_bases_of(hosts: [usize; 2]) {
    let mut stage = approaching(Some(THROUGH_THE_SITE));
    for host in hosts {
        stage.hosts[host].transfers_stalled = true;
        let end = stage.hosts[host].disk.entries.last().unwrap().position;
        stage.rot(host, end);
    }
    stage.run(300);
    stage.notice_period = Duration::ZERO;
    for _ in 0..3000 {
        stage.run(1);
        let crew = stage.status(0).unwrap().crew;
        assert!(crew.voters.iter().any(|voter| voter.host() == HostId(1)), "{crew:?}");
    }
}
