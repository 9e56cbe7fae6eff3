//! Changing the configuration of a cluster that is serving.

use std::cmp::Ordering;
use std::fs;

use nix::sys::signal::Signal;
use serde_json::json;
use statite_admin::{OperatorError, Removal, Reservation};
use statite_client::{Cluster, Options, Session};
use statite_cluster::{ClusterFile, Configuration, Signed, read_secret};
use statite_net::{CellId, HostAddress, HostId, ProcessId, Versions};
use statite_sky::WrittenPass;

use crate::fleet::{Fleet, HOSTS, Process, eventually};
use crate::load::Load;
use crate::probe::Client;
use crate::service::Service;

impl Fleet {
    pub fn edit_cluster(&self, name: &str, change: impl FnOnce(&mut ClusterFile)) {
        let mut file = ClusterFile::load(&self.path("cluster.toml")).unwrap();
        change(&mut file);
        file.save(&self.path(name)).unwrap();
    }

    pub fn version_of(&self, host: u32) -> u64 {
        let metrics = self.metrics(host);
        let value = metrics.lines().find_map(|line| line.strip_prefix("statite_configuration_version "));
        value.map_or(0, |value| value.parse::<f64>().unwrap() as u64)
    }

    /// Starts a process that the cluster file has just gained, with that file.
    pub fn add_process(&mut self, process: ProcessId) {
        let (number, name) = (self.hosts.len() as u32, process.number());
        let HostAddress { live, bulk, .. } = self.spare_address(process);
        self.text(&format!("keys host {name} --out host-{name}.credential"));
        fs::copy(self.path("cluster.toml"), self.path(&format!("installed-{number}.toml"))).unwrap();
        let config = format!(
            "id = {}\ncell = {}\ncluster = 'installed-{number}.toml'\ncredentials = 'host-{name}.credential'
             log_directory = 'data-{number}/log'\nbase_directory = 'data-{number}/bases'
             bind = {{ live = '{live}', bulk = '{bulk}', metrics = '{live}' }}",
            process.host.0, process.cell
        );
        fs::write(self.path(&format!("host-{number}.toml")), config).unwrap();
        self.hosts.push(self.spawn(number));
    }

    /// On host 0's machine.
    pub fn spare_address(&self, ProcessId { host, cell }: ProcessId) -> HostAddress {
        let ip = ClusterFile::load(&self.path("installed.toml")).unwrap().book.hosts[0].live.ip();
        let port = 7500 + 100 * cell.0 + 2 * host.0 as u16;
        HostAddress { host, cell, live: (ip, port).into(), bulk: (ip, port + 1).into() }
    }

    /// A client whose cluster file is the first version.
    fn client_that_was_away(&self, session: &str) -> Client {
        let token = self.text(&format!("token {session}")).parse().unwrap();
        Client(
            Session::open(&Cluster::load(&self.path("installed.toml")).unwrap(), token, Options::default())
                .unwrap(),
        )
    }
}

fn add_site(file: &mut ClusterFile) {
    file.sky.sites.push("north".into());
}

#[test]
fn hosts_sites_and_cells_come_and_go_while_a_session_is_served() {
    let (mut fleet, service) = (Fleet::undisturbed(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));

    let new = ProcessId::from(HostId(HOSTS));
    fleet.edit_cluster("cluster.toml", |file| {
        add_site(file);
        file.book.hosts.push(fleet.spare_address(new));
        file.sky.passes.push(WrittenPass { host: HOSTS, ..file.sky.passes[0].clone() });
    });
    let difference = fleet.text("cluster diff");
    assert!(
        difference.contains("+ sky.sites: \"north\"") && difference.contains("+ book.hosts"),
        "{difference}"
    );
    let refusal = fleet.failure(2, "session create early --app probe --site north");
    assert!(refusal.contains("version 1 of the configuration has no site \"north\""), "{refusal}");
    let applied = fleet.json("cluster apply");
    assert_eq!(
        (&applied["version"], &applied["confirmed"], &applied["silent"]),
        (&json!(2), &json!(4), &json!(["h4"]))
    );

    // The client that was open before follows the session to a host that it had never heard of.
    fleet.add_process(new);
    eventually("the new host is up", || fleet.output("status").1.contains("5 of 5"));
    fleet.json("session move job --to 4");
    load.await_progress();
    fleet.add_stations("north");
    fleet.json("session create late --app probe --site north --cluster installed.toml");
    assert_eq!(fleet.client_that_was_away("late").ask("..").count, 2);

    let [_, leaving, _] = fleet.crew("job");
    fleet.edit_cluster("cluster.toml", |file| file.book.hosts.retain(|it| it.host.0 != leaving));
    assert!(fleet.failure(2, "cluster apply").contains(&format!("session job: h{leaving} is in its crew")));
    fleet.json(&format!("host drain {leaving} --cluster installed-4.toml"));
    assert_eq!(fleet.json("cluster apply")["version"], 4);
    fleet.kill(leaving);

    let second_cell: Vec<_> =
        (0..=HOSTS).filter(|&it| it != leaving).map(|it| HostId(it).in_cell(CellId(1))).collect();
    fleet.edit_cluster("cluster.toml", |file| {
        file.book.hosts.extend(second_cell.iter().map(|&it| fleet.spare_address(it)))
    });
    fleet.json("cluster apply");
    second_cell.iter().for_each(|&process| fleet.add_process(process));
    eventually("the new cell is up", || fleet.output("status").1.contains("8 of 8"));
    fleet.json("session create apart --app probe --site farm --cell 1");
    assert_eq!(fleet.client("apart", 0).ask("...").count, 3);
    fleet.edit_cluster("draft.toml", |file| file.book.hosts.retain(|it| it.cell.is_first()));
    assert!(
        fleet.failure(2, "cluster apply draft.toml").contains("session apart: its cell 1 would be removed")
    );
    assert_eq!(load.finish().refusals, 0);
}

#[test]
fn a_forwarder_with_an_old_file_calls_a_host_that_has_been_added() {
    let mut fleet = Fleet::start();
    fleet.text("keys forwarder farm --out farm.credential");
    assert!(fleet.failure(2, "forwarder operator.credential").contains("`statite keys forwarder`"));
    let (log, mut command) =
        (fleet.path("forwarder.log"), fleet.command("forwarder farm.credential --cluster installed.toml"));
    let _forwarder = Process(command.stderr(fs::File::create(&log).unwrap()).spawn().unwrap());

    let new = ProcessId::from(HostId(HOSTS));
    fleet.edit_cluster("cluster.toml", |file| {
        file.book.hosts.push(fleet.spare_address(new));
        file.sky.passes.push(WrittenPass { host: HOSTS, ..file.sky.passes[0].clone() });
    });
    fleet.json("cluster apply");
    fleet.add_process(new);
    eventually("it has called the new host", || {
        fs::read_to_string(&log).unwrap().contains("connected host=h4")
    });
}

/// O96: a restore could no longer tell that a crew may be serving there.
#[test]
fn a_silent_host_leaves_the_sky_only_once_it_is_revoked() {
    let (mut fleet, last) = (Fleet::start(), HOSTS - 1);
    fleet.edit_cluster("draft.toml", |file| {
        file.book.hosts.retain(|it| it.host.0 != last);
        file.sky.passes.retain(|it| it.host != last);
    });
    fleet.json("cluster diff draft.toml");
    fleet.kill(last);
    assert!(fleet.failure(2, "cluster apply --force draft.toml").contains("h3 would leave the sky"));

    fleet.edit_cluster("cluster.toml", |file| file.book.hosts.retain(|it| it.host.0 != last));
    fleet.json("cluster apply");
    fleet.edit_cluster("cluster.toml", |file| file.sky.passes.retain(|it| it.host != last));
    assert!(fleet.failure(2, "cluster apply --force").contains("h3 would leave the sky"));
    fleet.edit_cluster("cluster.toml", |file| _ = file.revoked.hosts.insert(HostId(last)));
    fleet.json("cluster apply");
}

/// O96: the refusal advised a drain, which needs an address.
#[test]
fn a_host_without_an_address_leaves_the_sky_as_the_refusal_advises() {
    let (fleet, last) = (Fleet::start(), HOSTS - 1);
    let (mut book, mut passes) = (Vec::new(), Vec::new());
    fleet.edit_cluster("cluster.toml", |file| {
        (book, passes) = (file.book.hosts.clone(), file.sky.passes.clone());
        file.book.hosts.retain(|it| it.host.0 != last);
    });
    fleet.json("cluster apply");
    fleet.edit_cluster("cluster.toml", |file| file.sky.passes.retain(|it| it.host != last));
    assert!(fleet.failure(2, "cluster apply").contains("`book.hosts`"));

    fleet.edit_cluster("cluster.toml", |file| (file.book.hosts, file.sky.passes) = (book, passes));
    fleet.json("cluster apply");
    fleet.json(&format!("host drain {last}"));
    fleet.edit_cluster("cluster.toml", |file| {
        file.book.hosts.retain(|it| it.host.0 != last);
        file.sky.passes.retain(|it| it.host != last);
    });
    fleet.json("cluster apply");
}

#[test]
fn a_change_that_would_strand_a_session_or_undo_another_is_refused_and_a_new_sky_moves_it() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    let refusal = |change: fn(&mut ClusterFile)| {
        fleet.edit_cluster("draft.toml", change);
        fleet.failure(1, "cluster diff draft.toml");
        fleet.failure(2, "cluster apply draft.toml")
    };
    assert!(
        refusal(|file| file.sky.sites = vec!["north".into()]).contains("its site \"farm\" would be removed")
    );
    assert!(
        refusal(|file| file.sky.passes.iter_mut().for_each(|it| it.rise_s = 8e4))
            .contains("no host would be in range")
    );
    assert!(refusal(|file| file.epoch = std::time::UNIX_EPOCH).contains("`epoch`"));
    assert!(refusal(|file| (file.version, file.sky.hop_ms) = (0, 1.0)).contains("may undo other changes"));

    let [source, ..] = fleet.crew("job");
    fleet.edit_cluster("cluster.toml", |file| file.sky.passes[source as usize].rise_s = 8e4);
    assert_eq!(fleet.json("cluster apply")["version"], 2);
    eventually("the session has left the host that set", || {
        fleet.show("job")["source"].as_u64().is_some_and(|host| host != u64::from(source))
    });
    load.finish();
}

#[test]
fn a_version_spreads_from_any_host_to_those_that_are_idle_away_or_wiped() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    let crew = fleet.crew("job");
    let idle = (0..HOSTS).find(|host| !crew.contains(host)).unwrap();
    fleet.wipe(crew[2]);

    // No command tells any host. One that holds nothing is given the file, and a signal.
    let mut file = ClusterFile { version: 2, ..ClusterFile::load(&fleet.path("cluster.toml")).unwrap() };
    add_site(&mut file);
    let first = fs::read(fleet.path("installed.toml")).unwrap();
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    Signed::new(&file, &key).save(&fleet.path("installed.toml"), &file).unwrap();
    fleet.signal(idle, Signal::SIGHUP);
    eventually("it has spread", || [idle, crew[0], crew[1]].map(|host| fleet.version_of(host)) == [2; 3]);
    fs::write(fleet.path("installed.toml"), first).unwrap();

    fleet.hosts[crew[2] as usize] = fleet.spawn(crew[2]);
    eventually("every host is current", || {
        let shown = fleet.json("cluster show");
        shown["version"] == 2
            && shown["hosts"].as_array().unwrap().iter().all(|it| it["configuration"] == "current")
    });
    assert_eq!(fleet.json("cluster pull")["version"], 2);
    assert_eq!(ClusterFile::load(&fleet.path("cluster.toml")).unwrap(), file);
    load.finish();

    // A host remembers the version even when no peer is reachable, and answers once it has been sent SIGHUP.
    (0..HOSTS).for_each(|host| fleet.kill(host));
    fleet.hosts[idle as usize] = fleet.spawn(idle);
    fleet.vouch_for(idle);
    eventually("it answers", || fleet.output("status").1.contains("1 of 4"));
    assert_eq!(fleet.version_of(idle), 2);
}

#[test]
fn status_names_a_host_that_is_behind_and_a_file_that_was_never_signed_still_works() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    for name in ["installed.toml", "cluster.toml"] {
        fleet.edit_cluster(name, |file| file.version = 0);
    }
    // A station that met a host from before the cut would learn version 1, and spread it.
    fleet.stations.clear();
    fleet.cut_power();
    fleet.start_stations();
    eventually("every host is up", || fleet.output("status").1.contains("4 of 4"));
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    fleet.edit_cluster("cluster.toml", add_site);
    assert_eq!(fleet.json("cluster apply")["changes"], json!(["+ sky.sites: \"north\""]));
    assert_eq!((0..HOSTS).map(|host| fleet.version_of(host)).collect::<Vec<_>>(), [1; 4]);
    load.finish();

    (0..HOSTS).for_each(|host| fleet.kill(host));
    // They would bring it up to date.
    fleet.stations.clear();
    fleet.wipe(0);
    fleet.hosts[0] = fleet.spawn(0);
    eventually("it is named", || {
        fleet.output("status").1.contains("Behind version 1 of the configuration: h0")
    });
    fleet.hosts[1] = fleet.spawn(1);
    eventually("it has caught up", || fleet.version_of(0) == 1);
}

#[test]
fn hosts_are_restarted_one_at_a_time_and_a_caller_of_another_version_is_told_which_they_speak() {
    let (mut fleet, service) = (Fleet::undisturbed(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    for host in 0..HOSTS {
        fleet.crew("job");
        fleet.signal(host, Signal::SIGTERM);
        assert!(fleet.hosts[host as usize].0.wait().unwrap().success());
        fleet.hosts[host as usize] = fleet.spawn(host);
        eventually("every host is up", || fleet.output("status").1.contains("4 of 4"));
    }
    assert_eq!(load.finish().refusals, 0);
    assert_eq!(fleet.json("cluster show")["hosts"][0]["protocol"], Versions::SPOKEN.to_string());

    let (cluster, next) = (Cluster::load(&fleet.path("cluster.toml")).unwrap(), Versions::SPOKEN.newest + 1);
    let config = cluster.caller(None, read_secret(&fleet.path("operator.credential")).unwrap());
    let versions = Versions { oldest: next, newest: next };
    let mut endpoint = statite_net::Endpoint::bind(statite_net::Config { versions, ..config }).unwrap();
    let mut events = Vec::new();
    eventually("the host has answered", || {
        endpoint.connect(HostId(0)).unwrap();
        endpoint.receive(&mut events);
        endpoint.flush();
        !events.is_empty()
    });
    let statite_net::Event::Rejected { reason, .. } = &events[0] else { panic!("{events:?}") };
    assert!(
        reason.to_string().contains(&format!("version {}, and this build speaks {next}", Versions::SPOKEN))
    );
}

/// Returns a fleet whose `cluster.toml` is a version 2 that has lost to one with another site, and the winner.
fn after_losing_to_a_rival(revokes: bool) -> (Fleet, ClusterFile) {
    after_a_rival(revokes, Ordering::Greater)
}

/// The same if the hash of the version that the hosts have compares so with that of `cluster.toml`.
fn after_a_rival(revokes: bool, hashes: Ordering) -> (Fleet, ClusterFile) {
    let fleet = Fleet::start();
    fleet.copy_keys("other");
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    let mut start = ClusterFile { version: 2, ..ClusterFile::load(&fleet.path("cluster.toml")).unwrap() };
    let mut winner = start.clone();
    start.revoked.hosts.extend(revokes.then_some(HostId(9)));
    let save = |file: &ClusterFile, name| {
        Signed::new(file, &key).save(&fleet.path(name), file).unwrap();
        Configuration::load(&fleet.path(name)).unwrap().stamp
    };
    for attempt in 0.. {
        let mut loser = start.clone();
        loser.sky.sites.push(format!("east{attempt}").as_str().into());
        winner.sky.sites = vec!["farm".into(), format!("north{attempt}").as_str().into()];
        if save(&winner, "other/cluster.toml").cmp(&save(&loser, "cluster.toml")) == hashes {
            break;
        }
    }
    fleet.json("cluster apply --cluster other/cluster.toml");
    (fleet, winner)
}

#[test]
fn applying_the_version_that_lost_keeps_the_winners_sky_and_adds_its_own_revocations() {
    let (fleet, winner) = after_losing_to_a_rival(true);
    assert!(fleet.failure(2, "cluster pull").contains("rival versions"));
    fleet.json("cluster apply");
    fleet.json("cluster pull");
    let file = ClusterFile::load(&fleet.path("cluster.toml")).unwrap();
    assert_eq!((file.sky, file.revoked.hosts.len()), (winner.sky, 1));
}

#[test]
fn a_version_that_reached_no_host_does_not_replace_another_with_its_number() {
    for line in ["cluster apply", "cluster apply draft.toml"] {
        let (fleet, confirmed) = after_a_rival(false, Ordering::Less);
        fleet.edit_cluster("draft.toml", |file| file.version = 1);
        let (_, said) = fleet.output(line);
        fleet.json("cluster pull");
        assert_eq!(ClusterFile::load(&fleet.path("cluster.toml")).unwrap().sky, confirmed.sky, "{said}");
    }
}

#[test]
fn a_file_from_the_version_that_lost_is_refused_with_or_without_edits() {
    let (fleet, _) = after_losing_to_a_rival(false);
    assert!(fleet.failure(2, "cluster apply").contains("lost"));
    let text = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("cluster.toml"), text.replacen("\"farm\"", "\"farm\", \"south\"", 1)).unwrap();
    assert!(fleet.failure(2, "cluster apply").contains("lost"));
}

#[test]
fn two_silent_hosts_that_hold_all_that_is_left_of_a_session_keep_its_site() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    let [first, second, third] = fleet.crew("job");
    (0..HOSTS).for_each(|host| fleet.kill(host));
    for host in (0..HOSTS).filter(|&host| host != first && host != second) {
        fs::remove_dir_all(fleet.path(&format!("data-{host}"))).unwrap();
        fleet.hosts[host as usize] = fleet.spawn(host);
    }
    eventually("it answers", || fleet.operator().info_of(&[HostId(third).into()])[0].is_ok());
    let text = fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    fs::write(fleet.path("cluster.toml"), text.replace("\"farm\"", "\"north\"")).unwrap();
    assert!(fleet.failure(2, "cluster apply").contains("2 hosts of cell"));
}

impl Fleet {
    /// Another operator's change of version 1, which every host has reserved and none has been sent.
    fn reserve_for_a_rival(&self) -> (Configuration, Configuration) {
        let first = Configuration::load(&self.path("cluster.toml")).unwrap();
        let mut file = ClusterFile { version: 2, ..ClusterFile::clone(&first.file) };
        file.sky.sites.push("east".into());
        let key = read_secret(&self.path("cluster.key")).unwrap();
        let rival = first.merge(&[Signed::new(&file, &key)]).unwrap();
        let (from, hosts) = (first.layout_origin().unwrap(), file.book.processes());
        eventually("it is reserved", || {
            self.operator().reserve_change_of(from, &hosts, &rival).iter().all(|it| *it == Reservation::Made)
        });
        (first, rival)
    }
}

#[test]
fn a_change_that_was_held_up_before_it_was_sent_cannot_replace_one_that_was_confirmed_meanwhile() {
    let mut fleet = Fleet::start();
    let (_, rival) = fleet.reserve_for_a_rival();
    fleet.cut_power();
    eventually("every host is up", || fleet.output("status").1.contains("4 of 4"));
    fleet.edit_cluster("cluster.toml", add_site);
    assert_eq!(fleet.json("cluster apply")["version"], 3);
    fleet.operator().publish(&rival.file.book.processes(), &rival);
    assert_eq!(fleet.json("cluster show")["sites"], json!(["farm", "north"]));
}

#[test]
fn hosts_decline_a_layout_that_a_reserved_one_could_replace_and_apply_then_signs_it_again() {
    let fleet = Fleet::start();
    let (first, _) = fleet.reserve_for_a_rival();
    let (from, hosts) = (first.layout_origin().unwrap(), first.file.book.processes());
    let answers = fleet.operator().publish_change_of(from, &hosts, &first);
    assert!(answers.iter().all(|it| matches!(it, Err(OperatorError::RivalLayout(_)))), "{answers:?}");
    assert_eq!(fleet.json("cluster apply")["version"], 3);
    assert_eq!(fleet.json("cluster apply")["version"], 3);
}

#[test]
fn half_of_the_hosts_take_a_layout_only_with_a_flag_and_only_a_majority_confirms_it() {
    let mut fleet = Fleet::start();
    (0..2).for_each(|host| fleet.kill(host));
    fleet.edit_cluster("cluster.toml", add_site);
    // A host that has only just started counts once a neighbour has answered it.
    eventually("both others count", || fleet.output("cluster diff").1.contains("only 2 of 4 hosts"));
    let refusal = fleet.failure(2, "cluster apply");
    assert!(refusal.contains("only 2 of 4 hosts"), "{refusal}");
    assert_eq!(fleet.failed_json("cluster apply --without-majority")["version"], 2);
    assert_eq!(fleet.version_of(2), 2);
    assert!(fleet.failure(1, "cluster apply").contains("only 2 of 4 hosts"));
    fleet.restart(0);
    eventually("it answers", || fleet.output("status").1.contains("3 of 4"));
    assert_eq!(fleet.json("cluster apply")["version"], 3);
    assert_eq!(fleet.json("cluster show")["sites"], json!(["farm", "north"]));
}

#[test]
fn a_removed_host_counts_until_its_removal_is_confirmed_and_can_help_to_confirm_it() {
    let mut fleet = Fleet::start();
    let first = Configuration::load(&fleet.path("cluster.toml")).unwrap();
    let mut file = ClusterFile { version: 2, ..ClusterFile::clone(&first.file) };
    file.book.hosts.pop();
    let key = read_secret(&fleet.path("cluster.key")).unwrap();
    let signed = Signed::with_quorum(&file, None, &first.quorum(), &key);
    signed.save(&fleet.path("cluster.toml"), &file).unwrap();
    // This is an `apply` that loses two hosts between its rounds.
    let (from, second) = (first.layout_origin().unwrap(), first.merge(&[signed]).unwrap());
    fleet.operator().reserve_change_of(from, &first.file.book.processes(), &second);
    (2..4).for_each(|host| fleet.kill(host));
    fleet.operator().publish_change_of(from, &file.book.processes()[..2], &second);

    assert!(fleet.failure(1, "cluster apply").contains("only 2 of 4 former hosts"));
    fleet.edit_cluster("draft.toml", add_site);
    assert!(fleet.failure(2, "cluster apply draft.toml").contains("only 2 of 4 former hosts"));
    fleet.restart(3);
    eventually("the removal is confirmed", || fleet.output("cluster apply").0 == Some(0));
    fleet.kill(3);
    fleet.json("cluster apply draft.toml");
}

#[test]
fn no_session_is_founded_at_a_site_whose_removal_was_interrupted_until_apply_is_run_again() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.create_probe("job", &service);
    let (_, rival) = fleet.reserve_for_a_rival();
    let (hosts, sites) = (rival.file.book.processes(), ["farm".parse().unwrap()].into());
    assert_eq!(fleet.operator().announce_removal(&hosts, &rival, Removal { sites, ..<_>::default() }), hosts);
    fleet.cut_power();
    eventually("every host is up", || fleet.output("status").1.contains("4 of 4"));
    assert!(fleet.failure(2, "session create late --app probe").contains("being taken out of service"));
    fleet.json("cluster apply");
    fleet.json("session create late --app probe");
}
