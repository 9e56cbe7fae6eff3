//! A command acts on the session that was named and on the hosts' configuration, and says what is true.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use statite_admin::{Call, Operator};
use statite_client::{CellId, Credential};
use statite_cluster::{ClusterFile, Signed, read_secret};
use statite_net::HostId;

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::service::Service;

#[test]
fn a_name_that_no_session_has_is_never_taken_for_the_start_of_an_id() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    for name in [&id[..1], &id[..8], &id[..31]] {
        for command in [
            format!("session close {name}"),
            format!("session close {name} --force"),
            format!("session upgrade {name} --app probe"),
            format!("session save {name} --out saved"),
            format!("session move {name}"),
            format!("session resume {name}"),
            format!("token {name}"),
            format!("cluster revoke client {name} 0"),
        ] {
            fleet.failure(2, &command);
        }
    }
    fleet.failure(2, &format!("session show {}", &id[..1]));
    assert!(fleet.failure(2, &format!("session create {id} --app probe")).contains("taken for an id"));
    assert_eq!(fleet.client(&id, 0).ask(".").count, 1);
}

#[test]
fn a_host_is_not_drained_while_a_recovery_needs_its_log() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    let client = fleet.client(&id, 0);
    client.ask("...");
    let [first, second, third] = fleet.crew("job");
    [first, second, third].into_iter().for_each(|host| fleet.kill(host));
    [first, second].into_iter().for_each(|host| fleet.restart(host));
    eventually("both are up", || fleet.output("status").1.contains("3 of 4 hosts answer"));
    assert_eq!(fleet.failed_json(&format!("host drain {first} --wait 0s"))["remaining"][0], id);

    fleet.restart(third);
    fleet.json(&format!("host drain {first}"));
    assert_eq!(client.ask(".").count, 4);
}

#[test]
fn a_restore_with_an_older_cluster_file_lands_over_the_originals_site() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    fleet.edit_cluster("cluster.toml", |file| file.sky.sites.insert(0, "east".into()));
    fleet.json("cluster apply");
    fleet.json("session close job --save saved --wait 60s");
    assert_eq!(fleet.json("session restore job --from saved --cluster installed.toml")["site"], "farm");
    assert_eq!(fleet.show("job")["site"], "farm");
}

#[test]
fn commands_with_an_older_cluster_file_cover_a_cell_that_has_been_added() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    let added: Vec<_> = (0..HOSTS).map(|host| HostId(host).in_cell(CellId(1))).collect();
    fleet.edit_cluster("cluster.toml", |file| {
        file.book.hosts.extend(added.iter().map(|&it| fleet.spare_address(it)))
    });
    fleet.json("cluster apply");
    added.iter().for_each(|&process| fleet.add_process(process));
    eventually("the new cell is up", || fleet.output("status").1.contains("8 of 8"));
    let id = fleet.json("session create apart --app probe --cell 1")["id"].as_str().unwrap().to_owned();

    let [source, ..] = fleet.crew("apart");
    fleet.json(&format!("host drain {source} --cluster installed.toml"));
    assert_ne!(fleet.show("apart")["source"], source);
    assert!(fleet.text("deploy probe --cluster installed.toml").contains("8 of 8 processes"));
    let token: Credential = fleet.text(&format!("token {id} --cluster installed.toml")).parse().unwrap();
    assert_eq!(token.grant().unwrap().cell, CellId(1));
}

#[test]
fn a_file_whose_version_is_ahead_is_compared_with_what_the_hosts_have() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    fleet.edit_cluster("ahead.toml", |file| (file.version, file.sky.sites) = (2, vec!["annex".into()]));
    // The same change, signed while no host answered.
    let mut file = ClusterFile::load(&fleet.path("ahead.toml")).unwrap();
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    Signed::new(&file, &key).save(&fleet.path("signed.toml"), &file).unwrap();

    for name in ["ahead.toml", "signed.toml"] {
        assert!(
            fleet.failure(1, &format!("cluster diff --cluster {name}")).contains("\"farm\" would be removed")
        );
        assert!(fleet.failure(2, &format!("cluster apply --cluster {name}")).contains("nothing was changed"));
    }
    // A revocation is no reason to sign the file's edits.
    let edited = fs::read(fleet.path("ahead.toml")).unwrap();
    fleet.json("cluster revoke client job 9 --cluster ahead.toml");
    assert_eq!(fleet.json("cluster show")["sites"][0], "farm");
    assert_eq!(fs::read(fleet.path("ahead.toml")).unwrap(), edited);
    // Nor is it a reason to put a version in force that has never been checked.
    file.version = 3;
    Signed::new(&file, &key).save(&fleet.path("signed.toml"), &file).unwrap();
    fleet.json("cluster revoke client job 8 --cluster signed.toml");
    let shown = fleet.json("cluster show");
    assert_eq!(shown["sites"][0], "farm");
    assert_eq!(shown["revoked"]["clients"].as_array().unwrap().len(), 2, "{shown}");
    assert_eq!(client.ask(".").count, 1);
}

#[test]
fn a_wait_is_not_prolonged_by_a_host_that_does_not_answer() {
    let mut fleet = Fleet::start();
    fleet.kill(0);
    // Each of these calls takes over half a second to fail.
    let look = |operator: &mut Operator| (0..100).find(|_| operator.call(HostId(0), &Call::HostInfo).is_ok());
    let began = Instant::now();
    assert_eq!(fleet.operator().within(Duration::ZERO, look), None);
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[test]
fn a_token_waits_for_hosts_that_are_slow_to_say_that_its_cluster_file_is_old() {
    let (fleet, service) = (Fleet::with_cells(2), Service::start());
    let id = fleet.create_probe("job --cell 1", &service);
    fleet.edit_cluster("old.toml", |file| file.book.hosts.retain(|it| it.cell.is_first()));
    fleet.json(&format!("cluster revoke credential {:032}", 1));
    (0..HOSTS).for_each(|host| fleet.signal(host, Signal::SIGSTOP));
    let token = std::thread::scope(|scope| {
        let token = scope.spawn(|| fleet.token(&format!("{id} --cluster old.toml")));
        // The delay is the fault. If the command starts late, it only meets less of it.
        std::thread::sleep(Duration::from_secs(1));
        (0..HOSTS).for_each(|host| fleet.signal(host, Signal::SIGCONT));
        token.join().unwrap()
    });
    assert_eq!(token.grant().unwrap().cell, CellId(1));
}

/// As an operator with an old file and an earlier build leaves it who revokes twice while no host answers.
fn sign_without_the_second_cell(fleet: &Fleet) {
    let mut file = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    file.version = 3;
    file.book.hosts.retain(|it| it.cell.is_first());
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    Signed::new(&file, &key).save(&fleet.path("signed.toml"), &file).unwrap();
}

#[test]
fn a_file_that_is_ahead_and_lacks_a_cell_does_not_remove_it() {
    let (fleet, service) = (Fleet::with_cells(2), Service::start());
    let client = fleet.client(&fleet.create_probe("job --cell 1", &service), 0);
    sign_without_the_second_cell(&fleet);

    assert!(fleet.failure(2, "cluster apply --cluster signed.toml").contains("cell 1 would be removed"));
    fleet.json(&format!("cluster revoke credential {:032} --cluster signed.toml", 1));
    assert_eq!(ClusterFile::load(&fleet.path("signed.toml")).unwrap().book.cells(), 2);
    assert_eq!(client.ask(".").count, 1);
}

#[test]
fn a_revocation_strands_no_session_although_a_silent_host_could_have_its_files_version() {
    let (mut fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.create_probe("job --cell 1", &service);
    sign_without_the_second_cell(&fleet);
    fleet.kill(0);
    fleet.json(&format!("cluster revoke credential {:032} --cluster signed.toml", 1));
    assert_eq!(ClusterFile::load(&fleet.path("signed.toml")).unwrap().book.cells(), 2);
}

#[test]
fn commands_with_a_file_that_is_ahead_cover_a_cell_that_it_lacks() {
    let (fleet, service) = (Fleet::with_cells(2), Service::start());
    let id = fleet.create_probe("job --cell 1", &service);
    sign_without_the_second_cell(&fleet);
    assert_eq!(fleet.json("session list --cluster signed.toml")[0]["id"], *id);
    let source = fleet.show("job")["source"].clone();
    fleet.json(&format!("host drain {source} --cluster signed.toml"));
    assert_ne!(fleet.show("job")["source"], source);
}

#[test]
fn a_session_is_committed_when_the_library_has_created_it() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("first", &service);
    let mut operator = fleet.operator();
    let first = operator.find("first").unwrap();
    let Ok(statite_admin::Reply::Bytes(bundle)) =
        operator.call(first.holders[0].0, &Call::GetBundle(first.status().bundle))
    else {
        panic!("its hosts have its bundle")
    };
    for name in ["a", "b", "c", "d"] {
        let new = statite_admin::NewSession::new(name, statite_protocol::SiteId(0), bundle.clone());
        operator.create(&new).unwrap();
        let holders = operator.find(name).unwrap().holders;
        assert!(holders.iter().any(|(_, held)| held.committed.0 > 0), "nothing is committed");
    }
}
