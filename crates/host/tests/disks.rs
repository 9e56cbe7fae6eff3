//! Hosts whose disks fill up or rot, with no operator to help.

mod common;

use common::{Fleet, eventually, metric, still_sky};
use statite_admin::Call;
use statite_protocol::wire::Request;
use statite_protocol::{HostId, Index, Needs, Notice};
use statite_store::{Disk, MemoryDisk};

/// Restarts a host on a disk in memory.
fn boot_on(fleet: &mut Fleet, host: HostId, disk: &MemoryDisk) {
    drop(fleet.take(host));
    fleet.watcher.disks.lock().push((host, disk.clone()));
    fleet.boot(host);
}

fn is_healthy(fleet: &Fleet, host: HostId) -> bool {
    fleet.get(host, "/health").starts_with("HTTP/1.1 200")
}

#[test]
fn a_host_whose_log_rots_says_so_and_heals() {
    let (mut fleet, disk, host) = (Fleet::start(still_sky(3)), MemoryDisk::default(), HostId(1));
    boot_on(&mut fleet, host, &disk);
    let mut technician = fleet.open_session();
    fleet.settled();
    technician.served_by(|_| true);
    // This much of the input lies within one sector, between two stamps.
    let input = 8_u64.to_le_bytes().repeat(60);
    eventually("an input rots", || (disk.corrupt_marker(&input) > 0).then_some(()));

    // Until a base can be saved, the damage stays.
    disk.crowd(true);
    let _ = fleet.operator.call(host, &Call::ReadLog { session: technician.id, from: Index(1) });
    let metrics = fleet.get(host, "/metrics");
    assert_eq!(metric(&metrics, "statite_log_damaged_sessions"), 1.0);
    assert_eq!(metric(&metrics, "statite_log_damage_total"), 1.0);
    assert!(!is_healthy(&fleet, host));

    disk.crowd(false);
    technician.work_until("the host heals", |_| is_healthy(&fleet, host));
    assert_eq!(metric(&fleet.get(host, "/metrics"), "statite_log_damaged_sessions"), 0.0);
    drop(fleet.take(HostId(0)));
    technician.served_by(|host| host != HostId(0));
    technician.finish();
}

#[test]
fn a_host_whose_disk_is_full_lets_its_session_go_and_takes_it_again_when_there_is_room() {
    let mut fleet = Fleet::start(still_sky(4));
    let disks: Vec<_> = (0..4).map(|_| MemoryDisk::default()).collect();
    (0..).zip(&disks).for_each(|(host, disk)| boot_on(&mut fleet, HostId(host), disk));
    let mut technician = fleet.open_session();
    let crew = fleet.settled().status().crew.hosts();
    technician.served_by(|_| true);

    // The host restarts with nothing but its reserve to write to.
    let full = crew[1];
    let disk = disks[full.0 as usize].after_power_loss(0);
    disk.crowd(true);
    boot_on(&mut fleet, full, &disk);
    let has_retired = |fleet: &Fleet| fleet.watcher.notices.lock().contains(&(full, Notice::Retired));
    technician.work_until("the full host is released", |_| has_retired(&fleet));
    let log_bytes = |fleet: &Fleet| metric(&fleet.get(full, "/metrics"), "statite_log_bytes");
    technician.work_until("its log is freed", |_| log_bytes(&fleet) == f64::from(4 << 20));
    assert!(!is_healthy(&fleet, full));

    disk.crowd(false);
    technician.work_until("it has room", |_| is_healthy(&fleet, full));
    drop(fleet.take(crew[0]));
    assert!(fleet.settled().status().crew.hosts().contains(&full));
    technician.finish();
}

#[test]
fn logs_and_bases_are_limited_separately() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| match config.id {
        0 => config.limits.log_disk_mib = Some(100),
        1 => config.limits.base_disk_mib = Some(100),
        _ => {}
    });
    let mut reserve = |host, mib: u64| {
        let request = Request::Reserve(Needs { state_bytes: mib << 20, ..Needs::default() });
        format!("{:?}", fleet.operator.call(HostId(host), &Call::Node(request)))
    };
    // A small session needs hardly any base, but as much log as one of 16 MiB.
    let answers = [0, 1].map(|host| [1; 4].map(|mib| reserve(host, mib)));
    assert_eq!(
        answers.each_ref().map(|host| host.iter().filter(|it| it.contains("Reserved")).count()),
        [3, 4]
    );
    assert!(answers[0][3].contains("no disk to spare for logs"), "{answers:?}");
    assert!(reserve(1, 60).contains("no disk to spare for bases"));
    assert!(reserve(2, 60).contains("Reserved"));
}

#[test]
fn a_base_that_rots_is_replaced_although_nothing_loads_it() {
    let mut fleet = Fleet::start_with(still_sky(3), |config| config.protocol.least_log_mib = 0);
    let (disk, host, directory) = (MemoryDisk::default(), HostId(1), fleet.configs[1].base_directory.clone());
    boot_on(&mut fleet, host, &disk);
    let mut technician = fleet.open_session_with(|settings| settings.state_mib = 1);
    let bases = || {
        let paths = disk.list(&directory.canonicalize().unwrap()).unwrap().into_iter();
        paths.filter(|path| path.extension().is_some_and(|it| it == "base")).collect::<Vec<_>>()
    };
    technician.work_until("an effect is applied", |me| !me.sink.applied.lock().is_empty());
    // A log that goes back to the first turn needs no base.
    technician.work_until("every log has been trimmed", |_| {
        let survey = fleet.operator.survey().unwrap();
        survey
            .find("job")
            .is_ok_and(|job| job.holders.iter().filter(|(_, held)| held.log_start.0 > 0).count() == 3)
    });
    technician.finish();
    fleet.settled();

    assert!(disk.corrupt_marker(b"STATBASE") > 0);
    let is_sound = |path: &_| {
        let mut start = [0; 8];
        disk.open(path).and_then(|file| file.read_at(0, &mut start)).is_ok() && start == *b"STATBASE"
    };
    eventually("a sound base is there", || bases().iter().any(|path| is_sound(path.as_path())).then_some(()));
}

#[test]
fn so_is_a_bundle_that_rots_or_vanishes() {
    let (mut fleet, disk, host) = (Fleet::start(still_sky(3)), MemoryDisk::default(), HostId(1));
    boot_on(&mut fleet, host, &disk);
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);
    technician.finish();
    fleet.settled();
    let paths = disk.list(&fleet.configs[1].base_directory.canonicalize().unwrap()).unwrap();
    let path = paths.iter().find(|path| path.extension().is_some_and(|it| it == "bundle")).unwrap();
    let start = || {
        let mut start = [0; 512];
        disk.open(path).and_then(|file| file.read_at(0, &mut start)).ok().map(|_| start)
    };
    let sound = start();

    disk.open(path).and_then(|file| file.write_at(0, &[0; 512]).and_then(|()| file.sync())).unwrap();
    eventually("the damaged bundle is replaced", || (start() == sound).then_some(()));
    disk.remove(path).unwrap();
    eventually("the missing bundle is replaced", || (start() == sound).then_some(()));
}

#[test]
fn a_host_whose_base_disk_is_full_says_so_and_declines_sessions_until_there_is_room() {
    let (mut fleet, disk, host) = (Fleet::start(still_sky(3)), MemoryDisk::default(), HostId(1));
    boot_on(&mut fleet, host, &disk);
    // The log is empty, so only the bases' watcher looks at the disk.
    disk.crowd(true);
    eventually("it says so", || fleet.get(host, "/health").contains("the bases' disk is full").then_some(()));
    let reserve = Call::Node(Request::Reserve(Needs::default()));
    assert!(format!("{:?}", fleet.operator.call(host, &reserve)).contains("its disk is failing or full"));

    disk.crowd(false);
    eventually("it has room", || is_healthy(&fleet, host).then_some(()));
    assert!(format!("{:?}", fleet.operator.call(host, &reserve)).contains("Reserved"));
}
