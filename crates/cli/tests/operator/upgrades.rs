//! Changing the app of a session that is being used.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, iter};

use statite_client::{ClientEvent, Session};

use crate::fleet::{Fleet, HOSTS, Process, eventually};
use crate::service::Service;

/// A version whose import traps.
pub const BROKEN: u64 = 40;

impl Fleet {
    /// Writes the project `vN`, and returns its hash. Only version 1 traps on an input that starts with `T`.
    pub fn write_version(&self, version: u64, service: &Service) -> String {
        let module = include_str!("versions.wat")
            .replace("$VERSION", &version.to_string())
            .replace("$PAGES", &(1 + version % 3 * 20).to_string())
            .replace("$POISON", if version == 1 { "84" } else { "256" })
            .replace("$IMPORT", if version == BROKEN { "unreachable" } else { "" });
        let (directory, address) = (self.path(&format!("v{version}")), &service.address);
        fs::create_dir_all(&directory).unwrap();
        fs::write(directory.join("app.wasm"), wat::parse_str(module).unwrap()).unwrap();
        let grants = format!("output = true\nrandom = true\nservice = '{address}'");
        let manifest = format!("name = 'versions'\nmodule = 'app.wasm'\n[capabilities]\n{grants}");
        fs::write(directory.join("statite.toml"), manifest).unwrap();
        blake3::Hash::from(statite_membrane::Bundle::read_project(&directory).unwrap().hash()).to_string()
    }

    fn create_first_version(&self, service: &Service) -> String {
        self.write_version(1, service);
        self.json("session create job --app v1")["id"].as_str().unwrap().into()
    }

    fn bundles_on(&self, host: u32) -> BTreeSet<String> {
        let names =
            fs::read_dir(self.path(&format!("data-{host}/bases"))).unwrap().map(|it| it.unwrap().file_name());
        names.filter_map(|name| Some(name.to_str()?.strip_suffix(".bundle")?.into())).collect()
    }
}

/// A client that offers an input every millisecond, of which one in fifty makes an effect.
struct Load {
    stop: Sender<()>,
    thread: JoinHandle<(Session, Vec<[u8; 8]>)>,
}

impl Load {
    fn start(session: Session) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut sent = Vec::new();
            while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
                let letter = if sent.len() % 50 == 0 { b'E' } else { b'.' };
                sent.push(((sent.len() as u64) << 8 | u64::from(letter)).to_le_bytes());
                session.send(sent[sent.len() - 1].to_vec()).unwrap();
            }
            (session, sent)
        });
        Self { stop, thread }
    }

    /// Checks that each input was run once and in order, and each effect applied so. Returns the versions that answered.
    fn finish(self, service: &Service, id: &str) -> Vec<u64> {
        drop(self.stop);
        let (session, sent) = self.thread.join().unwrap();
        let events = iter::from_fn(|| session.next_event_within(Duration::from_secs(60)));
        let mut outputs = events
            .filter_map(|it| if let ClientEvent::Output { payload, .. } = it { Some(payload) } else { None });
        let (mut chain, mut versions) = (0u64, Vec::new());
        for (count, input) in (1..).zip(&sent) {
            let output = outputs.next().expect("every input is answered");
            let word = |at: usize| u64::from_le_bytes(output[at..at + 8].try_into().unwrap());
            chain = chain.wrapping_mul(31).wrapping_add(u64::from_le_bytes(*input));
            assert_eq!((word(0), word(16)), (count, chain));
            versions.push(word(8));
        }
        let effects: Vec<_> = (1..=sent.len() as u64).step_by(50).collect();
        eventually("every effect is applied", || service.applied(id) == effects);
        versions.dedup();
        versions
    }
}

#[test]
fn upgrades_under_load_lose_nothing_through_kills_moves_and_a_power_cut() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_first_version(&service);
    let load = Load::start(fleet.client(&id, 0).0);
    eventually("the client is served", || !service.applied(&id).is_empty());

    fleet.write_version(BROKEN, &service);
    let failure = fleet.failure(1, &format!("session upgrade job --app v{BROKEN}"));
    assert!(failure.contains("the old version carries on: while importing the data"), "{failure}");

    type Fault = fn(&mut Fleet, [u32; 3]);
    let faults: [Fault; 6] = [
        |_, _| {},
        |fleet, [source, ..]| fleet.restart(source),
        |fleet, [source, ..]| {
            fleet.wipe(source);
            fleet.restart(source)
        },
        |fleet, [_, follower, _]| fleet.restart(follower),
        |fleet, _| _ = fleet.output("session move job"),
        |fleet, _| fleet.cut_power(),
    ];
    for (version, fault) in (2..).zip(faults) {
        let (hash, crew) = (fleet.write_version(version, &service), fleet.crew("job"));
        let mut upgrade = fleet.command(&format!("session upgrade job --app v{version}"));
        let mut upgrade = Process(upgrade.stdout(Stdio::null()).spawn().unwrap());
        // The upgrade is run within a round trip or two of this.
        while !crew[1..].iter().any(|&host| fleet.bundles_on(host).contains(&hash)) {
            assert!(upgrade.0.try_wait().unwrap().is_none_or(|status| status.success()));
            thread::yield_now();
        }
        fault(&mut fleet, crew);
        assert!(upgrade.0.wait().unwrap().success(), "version {version}");
        let before = service.applied(&id).len();
        eventually("the new version has run inputs", || service.applied(&id).len() > before + 10);
        assert_eq!(fleet.show("job")["app"], hash);
    }
    assert!(fleet.text("session upgrade job --app v7").contains("already"));
    let versions = load.finish(&service, &id);
    assert!(
        versions.is_sorted() && versions.starts_with(&[1, 2]) && versions.ends_with(&[7]),
        "{versions:?}"
    );
}

#[test]
fn an_upgrade_mends_a_suspended_session_and_a_save_from_either_side_of_it_replays_and_restores() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_first_version(&service);
    let client = fleet.client(&id, 0);
    client.ask("..E");
    (0..3).for_each(|_| _ = client.0.send("T").unwrap());
    fleet.await_state("job", "suspended");
    let hash = fleet.write_version(2, &service);

    // One follower can store neither the bundle nor a base, so it is left with the old version and the whole log.
    let crew @ [_, other, laggard] = fleet.crew("job");
    (0..HOSTS).filter(|host| !crew.contains(host)).for_each(|outsider| fleet.kill(outsider));
    let [bases, hidden] = ["bases", "hidden"].map(|name| fleet.path(&format!("data-{laggard}/{name}")));
    fs::rename(&bases, &hidden).unwrap();
    assert_eq!(fleet.json("session upgrade job --app v2")["app"], hash);
    assert_eq!(fleet.show("job")["state"], "suspended");
    fleet.json("session resume job");
    assert_eq!(client.ask("TT").count, 5);
    eventually("there is a base of the new version", || {
        let _ = fs::remove_dir_all(fleet.path("after"));
        fleet.json("session save job --out after");
        !fleet.path(&format!("after/{hash}.bundle")).exists()
    });

    // The laggard's disk could not rebuild the session, so the answer waits for the other follower's.
    let last = client.ask(".");
    fleet.kill(other);
    eventually("the laggard has the whole log", || {
        let shown = fleet.show("job");
        let holders = shown["holders"].as_array().unwrap();
        let is_committed = |it: &serde_json::Value| it["committed"] == holders[0]["log_end"]["index"];
        holders.len() == 2 && holders.iter().all(is_committed)
    });
    (0..HOSTS).for_each(|host| fleet.kill(host));
    fs::rename(&hidden, &bases).unwrap();
    fleet.restart(laggard);
    fleet.vouch_for(laggard);
    eventually("the replica is found", || !fleet.show("job").is_null());
    let short = fleet.failure(1, "session save job --out short");
    assert!(short.contains("The rest is left out"), "{short}");
    fleet.json("replay short");
    fleet.output("deploy v2");
    fleet.json("session save job --out across");
    assert!(fleet.path(&format!("across/{hash}.bundle")).exists());
    fleet.json("replay after");
    fleet.json("replay across");

    for host in 0..HOSTS {
        fleet.wipe(host);
        fleet.restart(host);
    }
    eventually("every host is up", || fleet.output("status").1.contains("4 of 4 hosts answer"));
    let restored = fleet.json("session restore job --from across --original-will-never-run");
    let state = fleet.client(restored["id"].as_str().unwrap(), 0).ask("T");
    assert_eq!((state.count, &fleet.show("job")["app"]), (last.count + 1, &hash.into()));
}

#[test]
fn a_bundle_is_deleted_once_no_base_or_log_names_it_and_not_before() {
    let (mut fleet, service) = (Fleet::configured(1, "keep_unused_bundles = '2s'"), Service::start());
    let id = fleet.create_first_version(&service);
    let [first, second, unused] = [1, 2, 3].map(|version| fleet.write_version(version, &service));
    let suspended = fleet.json("session create idle --app v1")["id"].as_str().unwrap().to_owned();
    let idle_client = fleet.client(&suspended, 0);
    (0..3).for_each(|_| _ = idle_client.0.send("T").unwrap());
    fleet.await_state("idle", "suspended");
    let client = fleet.client(&id, 0);
    client.ask("E");
    fleet.json("session upgrade job --app v2");

    let held = |fleet: &Fleet| BTreeSet::from_iter((0..HOSTS).flat_map(|host| fleet.bundles_on(host)));
    fleet.json("deploy v3");
    let crew = fleet.crew("idle");
    crew[1..].iter().for_each(|&host| fleet.kill(host));
    fleet.restart(crew[0]);
    eventually("what was only deployed is gone", || !fleet.bundles_on(crew[0]).contains(&unused));
    assert!(fleet.bundles_on(crew[0]).contains(&first), "a session that waits for its hosts needs it");
    crew[1..].iter().for_each(|&host| fleet.restart(host));

    fleet.await_state("idle", "suspended");
    fleet.json("session close idle");
    eventually("only the version that runs is left", || held(&fleet) == [second.clone()].into());
    fleet.cut_power();
    assert_eq!(client.ask("E").count, 2);
    eventually("the service is still called", || service.applied(&id) == [1, 2]);
}
