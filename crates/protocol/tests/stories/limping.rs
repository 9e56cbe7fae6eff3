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

/// T22: on a saturated machine every host is late, and each replacement costs a base that makes them later.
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
