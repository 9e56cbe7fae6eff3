//! Hosts that are given the wrong directories.

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use common::{Fleet, eventually, metric, still_sky};
use statite_host::{Host, HostConfig, RealEnvironment};
use statite_protocol::{HostId, SessionId, Ticket, Write, wire};
use statite_store::{LogEvent, RealDisk, Store};

const HOST: HostId = HostId(0);

/// Three hosts that have held a session, and have stopped.
fn stopped_fleet() -> Fleet {
    let mut fleet = Fleet::start(still_sky(3));
    let mut technician = fleet.open_session();
    technician.served_by(|_| true);
    (0..3).for_each(|host| drop(fleet.take(HostId(host))));
    fleet
}

/// What the stopped host's threads may still be deleting is left out.
fn contents(config: &HostConfig) -> BTreeMap<PathBuf, Vec<u8>> {
    let directories = [&config.log_directory, &config.base_directory].map(fs::read_dir);
    let paths = directories.into_iter().flatten().flatten().map(|entry| entry.unwrap().path());
    let is_lasting = |path: &PathBuf| path.extension().is_some_and(|it| it == "owner" || it == "bundle");
    paths.filter(is_lasting).map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn expect_refusal(config: &HostConfig, complaint: &str) {
    let before = contents(config);
    // A host that was dropped closes its sockets when its last thread has ended.
    eventually(complaint, || match Host::start(config, Arc::new(RealEnvironment)) {
        Ok(_) => panic!("the host started, and should have said: {complaint}"),
        Err(error) => error.to_string().contains(complaint).then_some(()),
    });
    assert_eq!(contents(config), before);
}

fn with(config: &HostConfig, log: &Path, bases: &Path) -> HostConfig {
    HostConfig { log_directory: log.to_owned(), base_directory: bases.to_owned(), ..config.clone() }
}

#[test]
fn a_host_refuses_directories_that_are_swapped_or_somebody_elses() {
    let (fleet, strangers) = (stopped_fleet(), stopped_fleet());
    let (own, neighbour, stranger) = (&fleet.configs[0], &fleet.configs[1], &strangers.configs[0]);
    let (log, bases) = (&own.log_directory, &own.base_directory);
    expect_refusal(&with(own, bases, log), "is given for the log, but was used for the bases");
    expect_refusal(&with(own, &neighbour.log_directory, &neighbour.base_directory), "files of host 1");
    expect_refusal(&with(own, log, &neighbour.base_directory), "files of host 1");
    expect_refusal(&with(own, &stranger.log_directory, &stranger.base_directory), "files of a cluster whose");
    expect_refusal(&with(own, log, &stranger.base_directory), "were not used together");

    // Without its mark, the records themselves say whose a log is.
    contents(neighbour).into_keys().for_each(|path| fs::remove_file(path).unwrap());
    expect_refusal(&with(own, &neighbour.log_directory, &neighbour.base_directory), "that host 1 wrote");
}

#[test]
fn a_host_refuses_a_record_that_it_cannot_read() {
    let unreadable = || wire::encode(&"not what this build writes");
    for write in [Write::Metadata(unreadable()), Write::Retire(unreadable())] {
        let mut fleet = Fleet::start(still_sky(3));
        drop(fleet.take(HOST));
        let (config, (report, events)) = (&fleet.configs[0], crossbeam_channel::unbounded());
        let (log, bases, report) =
            (&config.log_directory, &config.base_directory, move |it| drop(report.send(it)));
        let (store, _) = Store::open(Arc::new(RealDisk), log, bases, Default::default(), report).unwrap();
        store.log.submit(Ticket(1), vec![(SessionId([1; 16]), write)], Duration::ZERO).unwrap();
        assert!(events.iter().any(|event| matches!(event, LogEvent::Synced(_))));
        drop(store);
        expect_refusal(config, "that this build cannot read");
    }
}

#[test]
fn a_host_with_one_empty_directory_catches_up() {
    for is_the_log in [true, false] {
        let mut fleet = Fleet::start(still_sky(3));
        let mut technician = fleet.open_session();
        technician.served_by(|_| true);
        fleet.settled();
        drop(fleet.take(HOST));
        let config = fleet.configs[0].clone();
        let lost = if is_the_log { &config.log_directory } else { &config.base_directory };
        fs::rename(lost, fleet.directory.path().join("aside")).unwrap();
        if is_the_log {
            let marks =
                contents(&config).into_keys().filter(|it| it.extension().is_some_and(|it| it == "owner"));
            marks.for_each(|mark| fs::remove_file(mark).unwrap());
        }
        fleet.boot(HOST);
        fleet.settled();
        drop(fleet.take(HostId(1)));
        technician.finish();
    }
}

#[test]
fn a_host_that_was_killed_between_its_first_two_marks_starts() {
    let mut fleet = Fleet::start(still_sky(3));
    drop(fleet.take(HOST));
    let config = fleet.configs[0].clone();
    let mark = contents(&config).into_keys().find(|it| it.starts_with(&config.base_directory)).unwrap();
    fleet.wipe(HOST);
    fs::create_dir_all(&config.base_directory).and_then(|()| fs::write(mark, "")).unwrap();
    fleet.boot(HOST);
}

#[test]
fn a_log_that_an_operator_has_given_up_is_not_taken_back() {
    let mut fleet = stopped_fleet();
    let (config, aside) = (fleet.configs[0].clone(), fleet.directory.path().join("aside"));
    fs::rename(&config.log_directory, &aside).and_then(|()| fs::create_dir(&config.log_directory)).unwrap();
    expect_refusal(&config, "is missing or new");

    let (marks, bundles): (Vec<_>, Vec<_>) =
        contents(&config).into_keys().partition(|it| it.extension().unwrap() == "owner");
    fs::remove_file(&marks[0]).unwrap();
    fleet.boot(HOST);
    assert!(metric(&fleet.get(HOST, "/metrics"), "statite_unexplained_data") > 0.0);
    assert!(bundles[0].exists());
    drop(fleet.take(HOST));
    expect_refusal(&with(&config, &aside, &config.base_directory), "were not used together");
}
