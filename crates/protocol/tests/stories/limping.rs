//! A host that is alive and much slower than the others should be replaced. Hosts that are all slow should stay.

use statite_protocol::Notice;

use crate::stage::Stage;

/// The source runs for 20 ms in every 300, which is enough to keep its lease.
#[test]
fn a_source_that_limps_is_replaced_within_2_s() {
    let mut stage = Stage::serving();
    for elapsed in 0..2000 {
        stage.hosts[0].frozen = elapsed % 300 >= 20;
        stage.run(1);
    }
    assert!(
        stage.source() != Some(0),
        "the limping source kept the session: waits of {} ms",
        stage.worst_wait
    );
}

#[test]
fn a_source_stays_if_every_host_limps() {
    let mut stage = Stage::serving();
    for elapsed in 0..4000 {
        stage.hosts.iter_mut().for_each(|host| host.frozen = elapsed % 300 >= 20);
        stage.run(1);
    }
    assert!(!stage.noticed(0, |notice| matches!(notice, Notice::Fencing { .. })));
}

/// T22. On a saturated machine every host is late, and each replacement costs a base that makes them later.
#[test]
fn a_silent_voter_is_waited_for_longer_while_every_host_is_late() {
    let mut stage = Stage::serving();
    stage.wanted = vec![0, 1, 2, 3];
    let is_replacing = |stage: &Stage| stage.noticed(0, |notice| matches!(notice, Notice::CrewProposed(_)));
    for lag in 0..60 {
        stage.mesh.lag = 2 * lag;
        stage.run(150);
    }
    assert!(stage.source() == Some(0) && !is_replacing(&stage));
    stage.isolate(2);
    stage.run(2000);
    stage.heal();
    stage.run(3000);
    assert!(!is_replacing(&stage), "a voter was replaced while every host was late");
    stage.isolate(2);
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
}

/// Known issue T22: the lease does not stretch, so a crew that is this late serves nothing.
#[test]
#[should_panic(expected = "nothing was served while every host was late")]
fn a_crew_serves_while_its_round_trips_outlast_the_lease() {
    let mut stage = Stage::serving();
    for lag in 0..100 {
        stage.mesh.lag = 2 * lag;
        stage.run(100);
    }
    stage.run(1000);
    let before = stage.acknowledged;
    stage.run(5000);
    assert!(stage.acknowledged > before, "nothing was served while every host was late");
}
