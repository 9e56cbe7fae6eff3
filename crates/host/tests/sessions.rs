//! A session on real hosts, whose engines differ, gives the answers of one that never moved.

mod common;

use std::time::{Duration, Instant};

use common::{Fleet, eventually, still_sky};
use statite_host::config::{CatchUp, Engine};
use statite_protocol::{HostId, MoveCause, Notice};
use statite_sky::{SkyConfig, Train};

#[test]
fn a_session_follows_the_sky_and_leaves_nothing_behind() {
    let train = Train { hosts: 8, window_s: [120.0, 120.0], ..Train::default() };
    let sky =
        SkyConfig { speedup: 20.0, sites: vec!["farm".into()], train: Some(train), ..SkyConfig::default() };
    let mut fleet = Fleet::start(sky);
    let mut technician = fleet.open_session();
    technician.work_until("it has moved three times", |me| me.hosts.len() > 3);
    technician.finish();

    assert!(fleet.has_noticed(|notice| matches!(notice, Notice::Fencing { why: MoveCause::Planned, .. })));
    eventually("a host that was seeded has retired, and deleted its bases", || {
        let notices = fleet.watcher.notices.lock().clone();
        let was_seeded =
            |host| notices.iter().any(|(h, n)| *h == host && matches!(n, Notice::Seeding { .. }));
        let retired = notices.iter().filter(|(host, notice)| *notice == Notice::Retired && was_seeded(*host));
        let holds_no_base = |(host, _): &&(HostId, Notice)| {
            let mut files =
                std::fs::read_dir(&fleet.configs[host.0 as usize].base_directory).unwrap().flatten();
            files.all(|file| {
                file.file_name() == "known-peers"
                    || file.file_name() == "disk-ids"
                    || file
                        .path()
                        .extension()
                        .is_some_and(|kind| kind == "bundle" || kind == "scrap" || kind == "owner")
            })
        };
        retired.into_iter().find(holds_no_base).map(drop)
    });
}

#[test]
fn a_session_survives_a_move_and_then_the_loss_of_its_source_and_that_disk() {
    let mut fleet = Fleet::start(still_sky(5));
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);

    let crew = fleet.settled().status().crew.hosts();
    let outsider = (0..5).map(HostId).find(|host| !crew.contains(host)).unwrap();
    fleet.move_to(&mut technician, outsider);

    fleet.settled();
    drop(fleet.take(outsider));
    fleet.wipe(outsider);
    technician.served_by(|host| host != outsider);
    assert!(!fleet.settled().status().crew.hosts().contains(&outsider));
    technician.finish();
}

#[test]
fn a_session_reopens_from_a_saved_base_after_every_host_has_crashed() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.protocol.least_log_mib = 0);
    let mut technician = fleet.open_session_with(|settings| settings.state_mib = 1);
    technician.served_by(|_| true);
    technician.work_until("every log has been trimmed", |_| {
        fleet
            .operator
            .survey()
            .unwrap()
            .find("job")
            .unwrap()
            .holders
            .iter()
            .all(|(_, held)| held.log_start.0 > 0)
    });

    (0..3).for_each(|id| drop(fleet.take(HostId(id))));
    technician.work_until("the client is told", |me| me.session.refusal().is_some());
    (0..3).for_each(|id| fleet.boot(HostId(id)));
    technician.work_until("it reopens", |me| me.session.refusal().is_none());
    technician.served_by(|_| true);
    technician.finish();
}

#[test]
fn a_draining_host_stops_once_no_crew_needs_it() {
    let mut fleet = Fleet::start_with(still_sky(4), |config| config.drain_time *= 10);
    let mut technician = fleet.open_session();
    let first = fleet.serving_source(&mut technician);

    let host = fleet.take(first);
    host.stopper().drain();
    let stopped = std::thread::spawn(|| host.wait());
    technician.served_by(|host| host != first);
    technician.work_until("the host stops", |_| stopped.is_finished());
    stopped.join().unwrap().unwrap();
    assert!(fleet.has_noticed(|notice| matches!(notice, Notice::Fencing { why: MoveCause::Draining, .. })));
    assert!(!fleet.operator.source_of(technician.id).unwrap().1.crew.hosts().contains(&first));
    technician.finish();
}

#[test]
fn a_projection_that_is_far_behind_delta_syncs_to_the_right_state() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.protocol.catch_up = CatchUp::Pages);
    let laggard = HostId(fleet.configs.iter().find(|config| config.engine == Engine::Pulley).unwrap().id);
    let mut technician = fleet.open_session_with(|settings| settings.compute_us = 1.0);
    fleet.settled();

    drop(fleet.take(laggard));
    technician.work_until("there is a backlog", |me| me.outputs.len() > 3000);
    fleet.watcher.notices.lock().retain(|(_, notice)| matches!(notice, Notice::TookOver { .. }));
    // A quick processor would replay the whole backlog before the copy had been measured, and rightly make no delta sync.
    fleet.watcher.least_turn_times.lock().push((laggard, Duration::from_micros(400)));
    fleet.boot(laggard);
    technician.work_until("it delta-syncs", |_| {
        fleet.has_noticed(|notice| matches!(notice, Notice::DeltaSyncing { .. }))
    });
    fleet.watcher.least_turn_times.lock().clear();

    fleet.settled();
    fleet.move_to(&mut technician, laggard);
    assert!(!fleet.has_noticed(|notice| matches!(notice, Notice::CopyFailed(_))));
    technician.finish();
}

#[test]
fn a_source_that_slows_down_is_left() {
    let mut fleet = Fleet::start_with(still_sky(4), |config| config.engine = Engine::Cranelift);
    let mut technician = fleet.open_session();
    fleet.settled();
    // After a slow start the client is still complaining, which can move the session once by itself.
    technician.served_by(|_| true);
    let complaints_end = Instant::now() + Duration::from_secs(1);
    technician.work_until("the start is over", |_| Instant::now() > complaints_end);
    let first = fleet.operator.source_of(technician.id).unwrap().0;
    technician.served_by(|host| host == first);
    fleet.watcher.notices.lock().retain(|(_, notice)| matches!(notice, Notice::TookOver { .. }));

    fleet.watcher.speeds.lock().push((first, 0.002));
    technician.served_by(|host| host != first);
    assert!(fleet.has_noticed(|notice| matches!(notice, Notice::Fencing { why: MoveCause::TooSlow, .. })));
    technician.finish();
}
