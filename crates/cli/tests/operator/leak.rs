//! Replacing a key that has leaked, as docs/changing-a-cluster.md says, while hosts are down and its holder interferes.

use std::fs;
use std::process::Command;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use nix::sys::signal::Signal;
use nix::unistd::Pid;
use serde_json::Value;
use statite_client::{ClusterKey, Credential, ProcessId};
use statite_cluster::{ClusterFile, read_secret};
use statite_net::{Config, Endpoint, Event, Identity, Plane, Trust};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::load::Load;
use crate::service::Service;
use crate::terminal::headset::Connection;

/// What a host comes back with.
#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Own,
    Old,
    Empty,
}

impl Fleet {
    fn copy(&self, from: &str, to: &str) {
        let line = format!("cp -a {from} {to}");
        assert!(
            Command::new("sh").args(["-c", &line]).current_dir(self.path("")).status().unwrap().success()
        );
    }

    /// Copies the operator's files as they are now.
    pub fn copy_keys(&self, to: &str) {
        fs::create_dir(self.path(to)).unwrap();
        self.copy("cluster.toml cluster.key *.credential", to);
    }

    fn log_of(&self, process: u32) -> String {
        fs::read_to_string(self.path(&format!("host-{process}.log"))).unwrap()
    }

    /// Renews every credential under `new.key`, and waits until `running` have taken theirs.
    pub fn renew_under_new_key(&self, running: impl IntoIterator<Item = u32>) {
        let of_hosts =
            (0..self.hosts.len()).map(|at| format!("host-{}", ProcessId::at_index(at, HOSTS).number()));
        let files: Vec<_> = of_hosts.chain(["operator".into()]).map(|it| it + ".credential").collect();
        self.text(&format!("keys renew --key new.key {}", files.join(" ")));
        self.renew_stations("--key new.key");
        for process in running {
            self.signal(process, Signal::SIGHUP);
            eventually("the host has its new credential", || self.log_of(process).contains("renewed"));
        }
    }

    fn await_everybody(&self) {
        eventually("every process answers, and has the newest version", || {
            let shown: Value =
                serde_json::from_str(&self.output("cluster show --json").1).unwrap_or_default();
            let is_current = |all: &Vec<Value>| all.iter().all(|it| it["configuration"] == "current");
            shown["hosts"].as_array().is_some_and(is_current) && self.output("status").0 == Some(0)
        });
    }

    /// Calls a port with a credential, trusting whatever key the host has, and returns the host's refusal.
    #[track_caller]
    fn refusal_of(&self, process: ProcessId, plane: Plane, credential: &Credential) -> String {
        let file = ClusterFile::load(&self.path("cluster.toml")).unwrap();
        let old = ClusterFile::load(&self.path("installed.toml")).unwrap().authority;
        let trust = Trust { authorities: vec![file.newest_authority().clone(), old.clone()], ..old.into() };
        let config = file.endpoint(([127, 0, 0, 1], 0).into(), plane, credential.clone());
        let (mut endpoint, mut events) =
            (Endpoint::bind(Config { trust: trust.into(), ..config }).unwrap(), Vec::new());
        let mut refusal = None;
        eventually(&format!("{process} refuses {credential:?}"), || {
            let _ = endpoint.send_datagram(endpoint.peer_for(process), &[]);
            endpoint.flush();
            endpoint.receive(&mut events);
            for event in events.drain(..) {
                assert!(!matches!(event, Event::Message { .. }), "{process} has accepted {credential:?}");
                if let Event::Rejected { reason, .. } = event {
                    refusal = Some(reason.to_string());
                }
            }
            refusal.is_some()
        });
        refusal.unwrap()
    }
}

/// Host `n` is down, in both cells, during step `n`.
fn replace_a_leaked_key(disk: Disk) {
    let (mut fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.create_probe("first", &service);
    let other_cell = 1 - fleet.show("first")["cell"].as_u64().unwrap();
    fleet.create_probe(&format!("second --cell {other_cell}"), &service);
    let sessions = ["first", "second"];
    let loads = sessions.map(|name| Load::start(fleet.client(name, 0)));
    let tokens = sessions.map(|name| fleet.token(&format!("{name} --client 1")));
    let (_forgotten, forgotten) = fleet.terminal("installed.toml");
    let (terminal, address) = fleet.terminal("cluster.toml");
    fleet.copy_keys("leaked");
    for process in (0..2 * HOSTS).filter(|_| disk == Disk::Old) {
        fleet.signal(process, Signal::SIGSTOP);
        fleet.copy(&format!("data-{process}"), &format!("old-{process}"));
        fleet.signal(process, Signal::SIGCONT);
    }

    let add = |fleet: &Fleet| {
        // The key's holder is first, with a key of their own.
        fleet.json("cluster authority add leaked/thief.key --cluster leaked/cluster.toml");
        fleet.json("cluster authority add new.key");
    };
    let renew = |fleet: &Fleet| {
        // These clients learn of the new key from hosts that they still trust.
        loads.iter().for_each(Load::await_progress);
        fleet.renew_under_new_key((0..2 * HOSTS).filter(|it| it % HOSTS != 1));
        for (load, name) in loads.iter().zip(sessions) {
            load.session.renew(fleet.token(&format!("{name} --key new.key"))).unwrap();
        }
    };
    let revoke = |fleet: &Fleet| {
        fleet.json("cluster revoke credential leaked/operator.credential --key new.key");
        fleet.text("keys operator --key new.key --out operator.credential");
    };
    let retire = |fleet: &Fleet| _ = fleet.json("cluster authority retire --force --key new.key");
    for (host, step) in (0..).zip([&add as &dyn Fn(&Fleet), &renew, &revoke, &retire]) {
        _ = sessions.map(|name| fleet.crew(name));
        let processes = [host, HOSTS + host];
        processes.into_iter().for_each(|it| if disk == Disk::Own { fleet.kill(it) } else { fleet.wipe(it) });
        step(&fleet);
        for process in processes {
            if disk == Disk::Old {
                fleet.copy(&format!("old-{process}"), &format!("data-{process}"));
            }
            fleet.hosts[process as usize] = fleet.spawn(process);
        }
        fleet.await_everybody();
        loads.iter().for_each(Load::await_progress);
    }

    // The old key signs a later version than the one that retired it.
    for fingerprint in 1..=4 {
        fleet.output(&format!("cluster revoke credential {fingerprint:032} --cluster leaked/cluster.toml"));
    }
    _ = sessions.map(|name| fleet.crew(name));
    (0..2 * HOSTS).for_each(|process| fleet.kill(process));
    (0..2 * HOSTS).for_each(|process| fleet.hosts[process as usize] = fleet.spawn(process));
    loads.iter().for_each(Load::await_progress);
    fleet.await_everybody();
    assert_eq!(fleet.json("cluster show")["version"], 5);

    let keys = ["leaked/cluster.key", "leaked/thief.key"]
        .map(|it| read_secret::<ClusterKey>(&fleet.path(it)).unwrap());
    for process in (0..2 * HOSTS as usize).map(|at| ProcessId::at_index(at, HOSTS)) {
        let neighbour = ProcessId { host: statite_net::HostId((process.host.0 + 1) % HOSTS), ..process };
        let host =
            read_secret(&fleet.path(&format!("leaked/host-{}.credential", neighbour.number()))).unwrap();
        let token = tokens.iter().find(|it| it.identity().cell() == Some(process.cell)).unwrap();
        assert!(fleet.refusal_of(process, Plane::Bulk, &host).contains("retired"));
        for credential in
            [host, token.clone(), keys[0].operator(), keys[1].issue(Identity::Host(neighbour), None)]
        {
            assert!(fleet.refusal_of(process, Plane::Live, &credential).contains("retired"));
        }
    }
    nix::sys::signal::kill(Pid::from_raw(terminal.0.id() as i32), Signal::SIGHUP).unwrap();
    eventually("it has reloaded", || {
        fs::read_to_string(fleet.path("terminal.log")).unwrap().contains("reloaded")
    });
    for token in tokens.iter().cloned().chain(keys.iter().map(|key| key.token(tokens[0].grant().unwrap()))) {
        let error = Connection::open(address, &token.to_string(), Value::Null).expect("error");
        assert_eq!(error["code"], "bad_token");
    }
    // This terminal has had the first cluster file all along, and no headset.
    let mut headset = Connection::open(forgotten, &tokens[0].to_string(), Value::Null);
    headset.input(1, b".");
    assert_eq!(headset.expect("refused")["reason"], "unreachable");
    loads.into_iter().for_each(|load| _ = load.finish());
}

#[test]
fn a_leaked_key_is_replaced_while_hosts_come_back_with_their_own_disks() {
    replace_a_leaked_key(Disk::Own);
}

#[test]
fn a_leaked_key_is_replaced_while_hosts_come_back_with_old_disks() {
    replace_a_leaked_key(Disk::Old);
}

#[test]
fn a_leaked_key_is_replaced_while_hosts_come_back_with_empty_disks() {
    replace_a_leaked_key(Disk::Empty);
}

#[test]
fn a_host_with_a_new_credential_and_the_first_file_refuses_the_old_key_even_when_it_is_alone() {
    let mut fleet = Fleet::start();
    fleet.copy_keys("leaked");
    fleet.json("cluster authority add new.key");
    fleet.renew_under_new_key(0..HOSTS);
    fleet.json("cluster authority retire --key new.key");
    (0..HOSTS).for_each(|host| fleet.kill(host));
    fleet.wipe(3);
    fleet.restart(3);
    eventually("it says what it needs", || fleet.log_of(3).contains("give it the current cluster file"));
    let old = read_secret(&fleet.path("leaked/host-2.credential")).unwrap();
    fleet.refusal_of(statite_net::HostId(3).into(), Plane::Live, &old);

    fleet.restart(0);
    eventually("it has rejoined", || fleet.output("status").1.contains("2 of 4"));
    assert_eq!(fleet.version_of(3), 3);
}

#[test]
fn a_host_that_missed_every_step_serves_nobody_and_says_what_it_needs() {
    let mut fleet = Fleet::start();
    fleet.copy_keys("leaked");
    fleet.kill(3);
    fleet.replace_key_without_host_3();
    fleet.restart(3);
    fleet.await_need_of_credential(3);
    assert!(fleet.metrics(3).contains("statite_healthy 0"));
    let mut thief = fleet.thief();
    thief.timeout = Duration::from_secs(4);
    assert!(thief.status_of(&[statite_net::HostId(3)])[0].is_err());
    assert!((0..3).all(|host| fleet.metrics(host).contains("statite_healthy 1")));

    fleet.text("keys host 3 --key new.key --out host-3.credential");
    fleet.copy("cluster.toml", "installed.toml");
    fleet.signal(3, Signal::SIGHUP);
    eventually("it has rejoined", || fleet.output("status").1.contains("4 of 4"));
}

impl Fleet {
    /// Replaces the key on every host but 3, which keeps its first credential.
    fn replace_key_without_host_3(&self) {
        self.json("cluster authority add new.key");
        self.renew_under_new_key(0..3);
        self.json("cluster authority retire --force --key new.key");
        self.copy("leaked/host-3.credential", ".");
    }

    fn await_need_of_credential(&self, host: u32) {
        eventually("it says what it needs", || {
            self.log_of(host).contains("give it a credential of the current key")
        });
    }

    /// The holder of the copy in `leaked`.
    fn thief(&self) -> statite_admin::Operator {
        let file = statite_client::Cluster::load(&self.path("leaked/cluster.toml")).unwrap();
        let credential = read_secret(&self.path("leaked/operator.credential")).unwrap();
        statite_admin::Operator::new(&file, credential, None).unwrap()
    }
}

#[test]
fn a_session_reopens_when_every_host_restarts_at_once_with_any_number_of_them_renewed() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    fleet.json("cluster authority add new.key");
    let load = Load::start(fleet.client("job", 0));
    for host in 0..HOSTS {
        load.await_progress();
        fleet.crew("job");
        fleet.text(&format!("keys renew --key new.key host-{host}.credential"));
        fleet.cut_power();
        load.await_progress();
        fleet.await_everybody();
    }
    load.finish();
}

/// It has no session, so nothing else makes it dial anybody, and it cannot believe those who dial it.
#[test]
fn a_host_that_was_frozen_through_every_step_finds_out_without_a_restart() {
    let fleet = Fleet::start();
    fleet.copy_keys("leaked");
    fleet.signal(3, Signal::SIGSTOP);
    fleet.replace_key_without_host_3();
    fleet.signal(3, Signal::SIGCONT);
    fleet.await_need_of_credential(3);
}

#[test]
fn the_old_key_cannot_rid_a_host_of_the_peers_that_have_shown_it_to_be_out_of_date() {
    let mut fleet = Fleet::start();
    fleet.copy_keys("leaked");
    fleet.kill(3);
    fleet.replace_key_without_host_3();
    fleet.restart(3);
    fleet.await_need_of_credential(3);

    // At other addresses, the key's holder could answer in those hosts' names.
    let first = ClusterFile::load(&fleet.path("leaked/cluster.toml")).unwrap();
    let (mut moved, mut revoked) = (first.clone(), first.clone());
    moved.book.hosts[..3].iter_mut().for_each(|it| it.live.set_port(7500));
    revoked.revoked.hosts.extend((0..3).map(statite_net::HostId));
    let key = read_secret(&fleet.path("leaked/cluster.key")).unwrap();
    for file in [moved, revoked] {
        let signed = statite_cluster::Signed::new(&ClusterFile { version: 9, ..file }, &key);
        let configuration = statite_cluster::Configuration::unsigned(first.clone()).merge(&[signed]).unwrap();
        let answer = fleet.thief().publish(&[statite_net::HostId(3).into()], &configuration).remove(0);
        assert!(answer.expect_err("it took the version").to_string().contains("SIGHUP"));
    }
}

#[test]
fn a_peer_that_has_been_revoked_does_not_count_among_those_that_shut_a_host_out() {
    let mut fleet = Fleet::start();
    let give_foreign_credential = |fleet: &mut Fleet, host| {
        let credential = ClusterKey::generate().host(statite_net::HostId(host));
        statite_cluster::write_secret(&fleet.path(&format!("foreign-{host}")), &credential).unwrap();
        fleet.copy(&format!("foreign-{host}"), &format!("host-{host}.credential"));
        fleet.restart(host);
    };
    let has_met =
        |fleet: &Fleet, host| fleet.log_of(0).contains(&format!("host {host} has a credential that"));
    give_foreign_credential(&mut fleet, 1);
    fleet.restart(0);
    eventually("host 0 has met host 1", || has_met(&fleet, 1));
    fleet.output("cluster revoke host 1");
    eventually("host 0 has the revocation", || fleet.version_of(0) == 2);

    give_foreign_credential(&mut fleet, 2);
    eventually("host 0 has met host 2", || {
        // A new version makes it dial its neighbours.
        fleet.output(&format!("cluster revoke credential {:032x}", rand::random::<u128>()));
        has_met(&fleet, 2)
    });
    assert!(fleet.operator().status_of(&[statite_net::HostId(0)])[0].is_ok(), "one peer has shut it out");
}

#[test]
fn a_host_that_missed_the_retirement_and_reaches_nobody_refuses_the_old_key() {
    let mut fleet = Fleet::start();
    fleet.copy_keys("leaked");
    fleet.kill(3);
    fleet.replace_key_without_host_3();
    (0..3).for_each(|host| fleet.kill(host));
    fleet.restart(3);
    let mut thief = fleet.thief();
    eventually("it refuses", || {
        let answer = thief.status_of(&[statite_net::HostId(3)]).remove(0);
        assert!(answer.is_err(), "the retired key was served");
        answer.is_err_and(|it| it.to_string().contains("retired"))
    });
}

/// Somebody else with the old key revokes host 3 and moves it. The operator then takes every step but the last, and
/// revokes a credential of their own with each command that can.
fn changed_by_another_holder() -> (Fleet, ClusterFile) {
    let fleet = Fleet::start();
    fleet.copy_keys("leaked");
    let first = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    fleet.json("cluster revoke host 3 --cluster leaked/cluster.toml");
    fleet.edit_cluster("leaked/cluster.toml", |file| {
        file.version = 2;
        file.book.hosts[3].live.set_port(7500);
    });
    fleet.json("cluster apply --cluster leaked/cluster.toml");
    fleet.json("cluster authority add new.key");
    fleet.renew_under_new_key(0..3);
    fleet.json(&format!("cluster revoke credential {:032} --key new.key", 1));
    (fleet, first)
}

#[test]
fn retiring_a_key_undoes_what_its_holder_had_changed() {
    let (fleet, first) = changed_by_another_holder();
    let retire = "cluster authority retire --force --key new.key";
    let (status, said) = fleet.output(retire);
    assert!(status == Some(2), "the holder's revocation stands: {said}");
    assert!(said.contains("+ revoked.hosts: 3") && said.contains("7500"), "{said}");

    fleet.output(&format!("{retire} --other-changes undo"));
    let file = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    assert!(file.revoked.hosts.is_empty() && file.book == first.book && file.authority != first.authority);
    let in_force = fleet.json("cluster show")["revoked"].clone();
    assert!(
        in_force["hosts"] == serde_json::json!([]) && in_force["credentials"][0].is_string(),
        "{in_force}"
    );
}

#[test]
fn retiring_a_key_can_keep_what_another_operator_had_changed() {
    let (fleet, first) = changed_by_another_holder();
    fleet.json("cluster authority retire --force --key new.key --other-changes keep");
    let file = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    assert_eq!((file.revoked.hosts.len(), file.revoked.credentials.len()), (1, 1));
    assert!(file.book != first.book && file.authority != first.authority);
}

/// Connects to host 3 in the name of each other host, and stays connected until it is dropped.
struct Impostors(std::sync::mpsc::Sender<()>);

impl Impostors {
    fn start(fleet: &Fleet) -> Self {
        let file = ClusterFile::load(&fleet.path("leaked/cluster.toml")).unwrap();
        let bind = |host| {
            let credential = read_secret(&fleet.path(&format!("leaked/host-{host}.credential"))).unwrap();
            Endpoint::bind(file.endpoint(([127, 0, 0, 1], 0).into(), Plane::Live, credential)).unwrap()
        };
        let mut endpoints = [0, 1, 2].map(bind);
        let mut call = move || {
            let is_connected = |endpoint: &mut Endpoint| {
                let _ = endpoint.send_datagram(statite_net::HostId(3), &[]);
                endpoint.flush();
                endpoint.receive(&mut Vec::new());
                endpoint.is_connected(statite_net::HostId(3))
            };
            endpoints.each_mut().map(is_connected) == [true; 3]
        };
        eventually("the key's holder is connected", &mut call);
        let (stop, stopped) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            while stopped.recv_timeout(Duration::from_millis(10)) == Err(RecvTimeoutError::Timeout) {
                call();
            }
        });
        Self(stop)
    }
}

#[test]
fn the_old_key_cannot_keep_a_host_from_asking_by_calling_in_its_neighbours_names() {
    for has_the_new_key in [false, true] {
        let mut fleet = Fleet::start();
        fleet.copy_keys("leaked");
        if has_the_new_key {
            fleet.json("cluster authority add new.key");
        }
        fleet.kill(3);
        fleet.replace_key_without_host_3();
        (0..3).for_each(|host| fleet.kill(host));
        fleet.restart(3);
        let Impostors(_connected) = Impostors::start(&fleet);
        (0..3).for_each(|host| fleet.restart(host));
        fleet.await_need_of_credential(3);
    }
}

#[test]
fn a_host_that_missed_a_new_key_takes_the_revocations_that_it_has_signed() {
    let mut fleet = Fleet::start();
    fleet.text("keys operator --out stolen.credential");
    fleet.kill(3);
    fleet.json("cluster authority add new.key");
    fleet.json("cluster revoke credential stolen.credential --key new.key");
    fleet.restart(3);
    eventually("it answers", || fleet.output("status").1.contains("4 of 4"));
    eventually("it has caught up", || fleet.version_of(3) == 3);
    assert!(fleet.failure(2, "status --credential stolen.credential").contains("has been revoked"));
}

#[test]
fn adding_a_key_that_another_operator_has_added_writes_it_into_the_cluster_file() {
    let fleet = Fleet::start();
    fleet.copy_keys("other");
    fleet.json("cluster authority add new.key --cluster other/cluster.toml");
    fleet.json("cluster authority add new.key");
    assert!(ClusterFile::load(&fleet.path("cluster.toml")).unwrap().next_authority.is_some());
}

#[test]
fn a_rival_version_keeps_a_key_that_hosts_have_been_renewed_under() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    fleet.copy_keys("other");
    let mut rival = ClusterFile { version: 3, ..ClusterFile::load(&fleet.path("cluster.toml")).unwrap() };
    rival.revoked.credentials.insert(format!("{:032}", 1).parse().unwrap());
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    statite_cluster::Signed::new(&rival, &key).save(&fleet.path("other/cluster.toml"), &rival).unwrap();

    fleet.json("cluster authority add new.key");
    load.await_progress();
    fleet.renew_under_new_key(0..3);
    assert_eq!(fleet.json("cluster apply --cluster other/cluster.toml")["confirmed"], 4);
    fleet.json("cluster pull");
    let file = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    assert_eq!((file.trust().authorities.len(), file.revoked), (2, rival.revoked));
    fleet.await_everybody();
    load.finish();
}

#[test]
fn a_call_that_ended_in_a_rejection_is_not_answered_in_place_of_the_next() {
    let fleet = Fleet::start();
    let load = || statite_client::Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let (old, credential) =
        (load(), read_secret::<ClusterKey>(&fleet.path("cluster.key")).unwrap().operator());
    fleet.json("cluster authority add new.key");
    fleet.renew_under_new_key(0..1);
    let (new, host) = (load(), old.file.book.processes()[0]);
    let is_rejected = |operator: &mut statite_admin::Operator| {
        matches!(operator.info_of(&[host])[0], Err(statite_admin::OperatorError::Rejected { .. }))
    };
    eventually("the host shows its new credential", || {
        let mut operator = statite_admin::Operator::new(&old, credential.clone(), None).unwrap();
        is_rejected(&mut operator) && {
            operator.use_cluster(new.clone());
            let answer = operator.configuration_of(host);
            assert!(
                !matches!(answer, Err(statite_admin::OperatorError::Garbled(_))),
                "it is the earlier reply"
            );
            answer.is_ok()
        }
    });
}

#[test]
fn once_its_retirement_is_announced_the_old_key_has_no_change_confirmed() {
    let mut fleet = Fleet::start();
    fleet.json("cluster authority add new.key");
    let hosts = ClusterFile::load(&fleet.path("cluster.toml")).unwrap().book.processes();
    eventually("it is announced", || fleet.operator().announce_retirement(&hosts) == hosts);
    fleet.cut_power();
    fleet.await_everybody();
    let revoke = format!("cluster revoke credential {:032}", 1);
    assert!(fleet.failure(1, &revoke).contains("being retired"));
    fleet.json(&format!("{revoke} --key new.key"));
    fleet.edit_cluster("cluster.toml", |file| file.sky.sites.push("north".into()));
    assert!(fleet.failure(1, "cluster apply").contains("being retired"));
}
