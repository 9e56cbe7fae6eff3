//! Editing the cluster file's sites under a running session.

mod common;

use common::{Fleet, eventually, still_sky};
use statite_cluster::ClusterFile;
use statite_protocol::HostId;
use statite_sky::SkyConfig;

const HOSTS: u32 = 3;

/// Every host stays over `seen`, and none ever passes over the other sites.
fn sky_of(sites: &[&str], seen: &str) -> SkyConfig {
    let mut sky = SkyConfig { sites: sites.iter().map(|&site| site.into()).collect(), ..still_sky(HOSTS) };
    sky.passes.iter_mut().for_each(|pass| pass.sites = vec![seen.into()]);
    sky
}

fn restart_under(fleet: &mut Fleet, sky: SkyConfig) {
    (0..HOSTS).for_each(|host| drop(fleet.take(HostId(host))));
    let path = fleet.configs[0].cluster.clone();
    ClusterFile { sky, ..ClusterFile::load(&path).unwrap() }.save(&path).unwrap();
    (0..HOSTS).for_each(|host| fleet.boot(HostId(host)));
}

#[test]
fn a_session_stays_at_its_site_when_another_is_inserted_before_it() {
    let mut fleet = Fleet::start(sky_of(&["farm"], "farm"));
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);
    restart_under(&mut fleet, sky_of(&["north", "farm"], "farm"));
    technician.finish();
}

#[test]
fn a_session_whose_site_is_removed_is_reported_and_kept_until_the_site_is_back() {
    let mut fleet = Fleet::start(sky_of(&["farm"], "farm"));
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);

    restart_under(&mut fleet, sky_of(&["north"], "north"));
    let source = fleet.settled().source().unwrap();
    let health = fleet.get(source, "/health");
    assert!(health.starts_with("HTTP/1.1 503") && health.contains(r#"site "farm""#), "{health}");

    // The crew is still repaired meanwhile.
    let follower = HostId((source.0 + 1) % HOSTS);
    drop(fleet.take(follower));
    fleet.wipe(follower);
    fleet.boot(follower);
    fleet.settled();

    restart_under(&mut fleet, sky_of(&["north", "farm"], "farm"));
    eventually("the host is healthy", || fleet.get(source, "/health").ends_with("ok\n").then_some(()));
    technician.finish();
}
