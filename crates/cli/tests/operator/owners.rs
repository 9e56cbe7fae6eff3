//! Of a session and its restored copies, only one ever serves.

use std::process::Stdio;

use serde_json::Value;
use statite_admin::{Call, OperatorError, Reply};
use statite_host::archive::Archive;
use statite_protocol::wire::{Request, Response, Trace};
use statite_protocol::{HostId, Owner, SiteId};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::service::Service;

/// Starts the commands together, and returns how many succeeded.
fn race(fleet: &Fleet, lines: &[String]) -> usize {
    let start = |line: &String| fleet.command(line).stdout(Stdio::null()).spawn().unwrap();
    let rivals: Vec<_> = lines.iter().map(start).collect();
    rivals.into_iter().filter_map(|mut rival| rival.wait().unwrap().success().then_some(())).count()
}

fn names_in_state(fleet: &Fleet, state: &str) -> Vec<String> {
    let Value::Array(all) = fleet.json("session list") else { panic!("a list") };
    all.iter().filter(|it| it["state"] == state).map(|it| it["name"].as_str().unwrap().into()).collect()
}

#[test]
fn of_restores_that_race_one_serves_and_the_next_round_takes_over_from_it() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask(".");
    client.suspend();
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    // The first round is decided by a log, and the others by tombstones.
    for round in 0..3 {
        let restores = ["a", "b", "c"].map(|name| format!("session restore {name}{round} --from saved"));
        assert_eq!(race(&fleet, &restores), 1);
        let [winner] = &names_in_state(&fleet, "serving")[..] else {
            panic!("{}", fleet.text("session list"))
        };
        eventually("the others are deleted", || names_in_state(&fleet, "restoring").is_empty());
        fleet.json(&format!("session close {winner}"));
    }
    assert_eq!(fleet.json("session resume job")["state"], "serving");
}

/// A copy that tries the kept timer suspends itself at once, and so can lose the state to the next rival.
#[test]
fn of_restores_and_resumptions_that_race_with_a_kept_event_one_serves() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.client(&fleet.create_probe("job", &service), 0).ask(".A");
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    let restores = ["a", "b"].map(|name| format!("session restore {name} --from saved --wait 5s"));
    race(&fleet, &[&restores[..], &["session resume job --wait 5s".into()]].concat());
    let resumptions = ["a", "b", "job"].map(|name| format!("session resume {name} --drop-event --wait 5s"));
    race(&fleet, &resumptions);
    assert!(names_in_state(&fleet, "serving").len() <= 1, "{}", fleet.text("session list"));
    eventually("one of them serves", || resumptions.iter().any(|it| fleet.output(it).0 == Some(0)));
    assert_eq!(names_in_state(&fleet, "serving").len(), 1, "{}", fleet.text("session list"));
}

#[test]
fn a_restore_gives_the_true_reason_once_every_tombstone_is_a_copy() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service).parse().unwrap();
    let crew = fleet.crew("job");
    fleet.json("session close job --save saved");
    let has_tombstone = |fleet: &Fleet, host| matches!(fleet.operator().inspect(HostId(host), id), Ok(Trace::Retired(it)) if it.ending.is_some());
    eventually("it is deleted", || crew.iter().all(|&host| has_tombstone(&fleet, host)));
    for host in crew {
        fleet.wipe(host);
        fleet.restart(host);
        eventually("the tombstone is replaced", || has_tombstone(&fleet, host));
    }
    fleet.cut_power_and_empty_stations(2);
    let refusal = fleet.failure(2, "session restore job --from saved");
    assert!(refusal.contains("is closed, but"), "{refusal}");
    fleet.json("session restore job --from saved --original-will-never-run");
}

#[test]
fn finishing_a_restore_says_that_the_original_has_run_on() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask(".");
    client.suspend();
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    let state = Archive::at(&fleet.path("saved")).final_state("cranelift".parse().unwrap()).unwrap();
    state.restore(&mut fleet.operator(), "copy", SiteId(0)).unwrap();
    fleet.await_state("copy", "restoring");
    fleet.json("session resume job");
    client.ask("...");
    fleet.json("session close job --discard-unsaved");
    let said = fleet.text("session resume copy");
    assert!(said.contains("has acknowledged 7 inputs in all"), "{said}");
}

/// With two cells, the copy's crew can be out of reach while all of the original's answers.
#[test]
fn a_copy_that_is_out_of_reach_stops_a_resumption_and_another_restore() {
    let (mut fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.json("host drain 0.1");
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask(".");
    client.suspend();
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    let crew = fleet.crew("job");
    let outsider = (0..HOSTS).find(|host| !crew.contains(host)).unwrap();
    fleet.json("host drain 0.1 --undo");
    // Nor does a restore need any host but the original's.
    fleet.kill(outsider);
    let copy = fleet.json("session restore copy --from saved");
    assert_eq!((&fleet.show("job")["cell"], &copy["cell"]), (&0.into(), &1.into()));

    (HOSTS..2 * HOSTS).for_each(|process| fleet.kill(process));
    let doubt = format!("{}, could still run", copy["id"].as_str().unwrap());
    for line in ["session resume job", "session restore twin --from saved"] {
        let refusal = fleet.failure(2, line);
        assert!(refusal.contains(&doubt), "{refusal}");
    }
    assert_eq!(fleet.json("session resume job --copy-will-never-run")["state"], "serving");
}

#[test]
fn a_closed_original_remembers_its_copy_through_a_power_cut_and_a_wiped_disk() {
    let (mut fleet, service) = (Fleet::with_cells(2), Service::start());
    fleet.json("host drain 0.1");
    fleet.client(&fleet.create_probe("job", &service), 0).ask("..");
    fleet.json("session save job --out saved");
    let crew = fleet.crew("job");
    fleet.json("session close job");
    fleet.json("host drain 0.1 --undo");
    fleet.kill((0..HOSTS).find(|host| !crew.contains(host)).unwrap());
    let copy = fleet.json("session restore copy --from saved");
    assert_eq!(copy["cell"], 1);

    (HOSTS..2 * HOSTS).for_each(|process| fleet.kill(process));
    fleet.wipe(crew.into_iter().min().unwrap());
    fleet.cut_power();
    eventually("the first cell is up", || fleet.output("status").1.contains("4 of 8 processes answer"));
    let refusal = fleet.failure(2, "session restore twin --from saved");
    assert!(refusal.contains(&format!("{}, could still run", copy["id"].as_str().unwrap())), "{refusal}");
}

#[test]
fn a_restore_that_was_cut_short_runs_nothing_and_can_be_repeated_or_finished() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let original = fleet.create_probe("job", &service);
    service.fail_with(Some(503));
    fleet.client(&original, 0).ask("EE");
    fleet.json("session save job --out saved");
    let crew = fleet.crew("job");
    fleet.json("session close job --force");
    let delivered = service.applied(&original);
    service.fail_with(None);

    // Each is created, and its command stops there. One tombstone already names the first.
    let mut operator = fleet.operator();
    let state = Archive::at(&fleet.path("saved")).final_state("cranelift".parse().unwrap()).unwrap();
    let [named, ..] = ["named", "abandoned", "finished"].map(|name| {
        let spec = state.restore(&mut operator, name, SiteId(0)).unwrap();
        fleet.await_state(name, "restoring");
        spec.id()
    });
    let (session, owner) = (state.saved.spec.id(), Owner { epoch: 1, session: named });
    let first_voter = HostId(crew.into_iter().min().unwrap());
    eventually("the tombstone takes it", || {
        operator.call(first_voter, &Call::Node(Request::StoreOwner { session, owner })).is_ok()
    });
    fleet.json("session close abandoned");
    assert_eq!(service.applied(&original), delivered);

    fleet.json("session restore again --from saved");
    eventually("it sends what it inherited", || service.applied(&original) == [1, 2]);
    assert!(fleet.failure(2, "session resume named").contains("another session with this state"));
    fleet.json("session close again");
    assert_eq!(fleet.json("session resume finished")["state"], "serving");
    assert_eq!(names_in_state(&fleet, "restoring"), ["named"]);
}

#[test]
fn a_restore_that_was_cut_short_can_be_repeated_under_its_name() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.client(&fleet.create_probe("job", &service), 0).ask("..");
    fleet.json("session close job --save saved --wait 60s");
    let state = Archive::at(&fleet.path("saved")).final_state("cranelift".parse().unwrap()).unwrap();
    state.restore(&mut fleet.operator(), "job", SiteId(0)).unwrap();

    let restored = fleet.json("session restore job --from saved");
    eventually("the name means the second", || fleet.show("job")["id"] == restored["id"]);
    assert_eq!(fleet.client("job", 0).ask("?").count, 2);
}

#[test]
fn a_restore_that_was_cut_short_can_be_repeated_after_a_power_cut() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.client(&fleet.create_probe("job", &service), 0).ask("..");
    fleet.json("session close job --save saved --wait 60s");
    let state = Archive::at(&fleet.path("saved")).final_state("cranelift".parse().unwrap()).unwrap();
    let attempt = state.restore(&mut fleet.operator(), "job", SiteId(0)).unwrap().id().to_string();
    fleet.await_state(&attempt, "restoring");
    eventually("every founder has committed", || {
        let holders = fleet.operator().find(&attempt).unwrap().holders;
        holders.len() == 3
            && holders.iter().all(|(_, it)| it.committed > statite_protocol::Position::RESTORED.index)
    });
    fleet.cut_power();
    fleet.await_state(&attempt, "restoring");

    let restored = fleet.json("session restore job --from saved");
    eventually("the name means the second", || fleet.show("job")["id"] == restored["id"]);
    assert_eq!(fleet.client("job", 0).ask("?").count, 2);
}

fn restore_without_a_last_voter(remove: fn(&Fleet, u32)) {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    fleet.client(&fleet.create_probe("job", &service), 0).ask("..");
    let [removed, ..] = fleet.crew("job");
    fleet.json("session close job --save saved --wait 60s");
    eventually("it is deleted", || fleet.operator().survey().is_ok_and(|it| it.sessions().is_empty()));
    remove(&fleet, removed);
    fleet.kill(removed);

    fleet.json("session restore job --from saved");
    assert_eq!(fleet.client("job", 0).ask("?").count, 2);
}

#[test]
fn a_save_can_be_restored_after_a_last_voter_has_been_removed_from_the_cluster() {
    restore_without_a_last_voter(|fleet, host| {
        fleet.edit_cluster("cluster.toml", |file| file.book.hosts.retain(|it| it.host != HostId(host)));
        fleet.json("cluster apply");
    });
}

#[test]
fn a_save_can_be_restored_after_a_last_voter_has_been_revoked() {
    restore_without_a_last_voter(|fleet, host| {
        // The host itself may be cut off before it has confirmed this.
        fleet.output(&format!("cluster revoke host {host}"));
    });
}

#[test]
fn a_stalled_restore_cannot_start_its_copy_after_a_forced_close_has_lost_its_record() {
    let (fleet, service) = (Fleet::start(), Service::start());
    fleet.client(&fleet.create_probe("job", &service), 0).ask(".A");
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    // The hosts are left as by a restore that stalls before its last step, and a close that cannot read the original's log.
    let mut operator = fleet.operator();
    let state = Archive::at(&fleet.path("saved")).final_state("cranelift".parse().unwrap()).unwrap();
    let session = state.restore(&mut operator, "stalled", SiteId(0)).unwrap().id();
    fleet.await_state("stalled", "restoring");
    let original = operator.find("job").unwrap();
    operator.discard(&original).unwrap();
    fleet.json("session restore second --from saved");

    let last_step = Call::Node(Request::LogOwner { session, owner: Owner { epoch: 1, session } });
    eventually("the stalled copy answers", || {
        let Ok((source, _)) = operator.source_of(session) else { return false };
        let reply = operator.call(source, &last_step);
        assert!(!matches!(reply, Ok(Reply::Node(Response::Done))), "both copies own the state");
        matches!(reply, Err(OperatorError::Refused { reason, .. }) if reason.contains("taken the state over"))
    });
}

/// Both would then call the service, and one could skip an effect that the other calls later.
#[test]
fn a_close_that_stalls_is_waited_for_by_a_restore_and_cannot_begin_after_it() {
    let (fleet, service) = (Fleet::start(), Service::start());
    service.fail_with(Some(503));
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("EE");
    client.suspend();
    fleet.await_state("job", "suspended");
    fleet.json("session save job --out saved");
    let mut operator = fleet.operator();
    let session = operator.find("job").unwrap().id();
    let mut ask_source = |request: Request| {
        let (source, _) = operator.source_of(session)?;
        operator.call(source, &Call::Node(request))
    };
    eventually("the close is announced", || ask_source(Request::AnnounceClose(session)).is_ok());

    if fleet.output("session restore copy --from saved").0 != Some(0) {
        eventually("the copy starts", || fleet.output("session resume copy").0 == Some(0));
    }
    assert!(ask_source(Request::CloseAsAnnounced(session)).is_err(), "both may call the service");
}
