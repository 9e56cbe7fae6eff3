//! A save holds all that it claims to, and closing and restoring lose nothing.

use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use statite_client::Seq;
use statite_host::archive::Archive;
use statite_protocol::{Progress, Saving};

use crate::fleet::{Fleet, HOSTS, eventually, repository};
use crate::service::Service;

impl Fleet {
    /// A count of turns would not do, since the app's clock is advanced by a turn now and then.
    pub fn inputs_in(&self, save: &str) -> u64 {
        let state = Archive::at(&self.path(save)).final_state("cranelift".parse().unwrap()).unwrap();
        Progress::of(&state.ledger).inputs
    }
}

/// Runs `commands` while a client sends without a break. Returns how many of its inputs were acknowledged when the session
/// ended, and how many the session that is then called `turbine-7` has.
fn under_load(commands: impl FnOnce(&Fleet, &dyn Fn())) -> (u64, u64) {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("turbine-7", &service), 0);
    let session = std::sync::Arc::new(client.0);
    let sender = thread::spawn({
        let session = session.clone();
        move || {
            while session.send(".").is_ok() {
                thread::sleep(Duration::from_millis(1));
                while session.next_event_within(Duration::ZERO).is_some() {}
            }
        }
    });
    let await_progress = || {
        let Ok(number) = session.send(".") else { return };
        let has_ended = || session.refusal().is_some_and(|it| !it.can_reopen());
        eventually("it is saved", || session.wait_until_saved(number).is_ok() || has_ended());
    };
    await_progress();
    commands(&fleet, &await_progress);
    eventually("the client is told of the close", || sender.is_finished());
    let Seq(acknowledged) = session.refusal().unwrap().saved_through;
    (acknowledged, fleet.client("turbine-7", 0).ask("?").count)
}

#[test]
fn the_documented_way_to_restore_loses_nothing_under_load() {
    let page = fs::read_to_string(repository().join("docs/saving.md")).unwrap();
    let section = page.split_once("## Restoring\n\n").unwrap().1;
    let (acknowledged, held) = under_load(|fleet, await_progress| {
        for command in section.lines().map_while(|line| line.strip_prefix("    statite ")) {
            fleet.text(command);
            await_progress();
        }
    });
    assert_eq!(held, acknowledged);
}

#[test]
fn a_close_keeps_a_session_that_has_taken_inputs_since_its_save() {
    let (acknowledged, held) = under_load(|fleet, await_progress| {
        fleet.json("session save turbine-7 --out early");
        await_progress();
        assert!(fleet.failure(1, "session close turbine-7 --wait 60s").contains("that no save holds"));
        assert!(fleet.failure(2, "session restore turbine-7 --from early").contains("--save DIRECTORY"));
        assert!(fleet.failure(2, "session close turbine-7 --save early").contains("not empty"));
        assert_eq!(fleet.show("turbine-7")["state"], "unsaved");

        // As a command leaves it that is killed while it copies.
        fs::create_dir(fleet.path("last")).unwrap();
        ["last/unfinished", "last/state.base"]
            .into_iter()
            .for_each(|it| fs::write(fleet.path(it), "").unwrap());
        let id =
            fleet.json("session close turbine-7 --save last --wait 60s")["id"].as_str().unwrap().to_owned();
        fleet.json(&format!("session close {id} --save last"));
        fleet.json("session restore turbine-7 --from last");
    });
    assert_eq!(held, acknowledged);
}

#[test]
fn a_flipped_bit_in_any_file_of_a_save_is_refused_with_that_files_name() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.0.send("crack 10 mm").unwrap();
    client.ask("..");
    fleet.json("session save job --out saved");
    fleet.json("session close job --force");
    for name in ["turns.log", "state.base", "app.bundle", "session.summary"] {
        let path = fleet.path(&format!("saved/{name}"));
        let sound = fs::read(&path).unwrap();
        let mut damaged = if sound.is_empty() { vec![0] } else { sound.clone() };
        let digit = damaged.windows(5).position(|it| it == b"10 mm").unwrap_or(damaged.len() / 2);
        damaged[digit] ^= 1;
        fs::write(&path, damaged).unwrap();
        for command in ["replay saved", "session restore copy --from saved"] {
            assert!(fleet.failure(2, command).contains(&format!("{name} is damaged")), "{command}");
        }
        fs::write(&path, sound).unwrap();
    }
    fleet.json("session restore copy --from saved");
}

/// A source that was deposed while it was frozen still calls itself the source, with all of its log committed.
#[test]
fn a_save_is_not_confirmed_on_the_word_of_a_source_without_its_lease() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("..");
    let mut operator = fleet.operator();
    let mut stale = operator.find("job").unwrap();
    eventually("its log is committed", || {
        stale = operator.find("job").unwrap();
        stale.source().is_some() && stale.status().committed == stale.status().log_end.index
    });
    stale.holders[0].1.has_lease = false;
    client.ask("...");

    Archive::at(&fleet.path("saved")).save(&mut operator, &stale).unwrap();
    assert_eq!(fleet.inputs_in("saved"), 5);
}

fn delete_bases(directory: &Path) {
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            delete_bases(&path);
        } else if path.extension().is_some_and(|it| it == "base") {
            fs::remove_file(path).unwrap();
        }
    }
}

#[test]
fn a_save_joins_one_hosts_base_and_log_to_the_longer_log_of_a_newcomer() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("...");
    let founders @ [_, founder, leaving] = fleet.crew("job");
    let newcomer = (0..HOSTS).find(|host| !founders.contains(host)).unwrap();
    fleet.json(&format!("host drain {leaving}"));
    fleet.crew("job");
    eventually("the logs are level", || {
        let shown = fleet.show("job");
        shown["holders"].as_array().is_some_and(|all| all.iter().all(|it| it["log_end"] == all[0]["log_end"]))
    });
    [leaving, founder].into_iter().for_each(|host| fleet.kill(host));
    // The newcomer is one of the two that are left, so it has these on its disk.
    client.ask("..");
    (0..HOSTS).for_each(|host| fleet.kill(host));
    delete_bases(&fleet.path(&format!("data-{newcomer}")));
    [founder, newcomer].into_iter().for_each(|host| fleet.restart(host));
    eventually("both are up", || fleet.show("job")["holders"].as_array().is_some_and(|it| it.len() == 2));
    let holders = fleet.show("job")["holders"].clone();
    assert!(holders[0]["host"] == newcomer && holders[0]["base"].is_null(), "{holders}");

    let saved = fleet.json("session save job --out saved");
    assert_eq!(saved["through"], holders[0]["log_end"]["index"]);
    assert_eq!(fleet.json("replay saved")["through"], holders[0]["log_end"]);
}

#[test]
fn a_restored_session_does_not_shut_its_original_out_of_the_service() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let original = fleet.create_probe("job", &service);
    let client = fleet.client(&original, 0);
    service.fail_with(Some(503));
    client.ask("E");
    fleet.json("session save job --out saved");
    client.ask("EA");
    fleet.await_state("job", "suspended");
    let copy = fleet.json("session restore copy --from saved");
    // The original's term rises after the restore has noted it.
    fleet.json("session move job");
    service.fail_with(None);
    let copy = fleet.client(copy["id"].as_str().unwrap(), 0);
    eventually("the copy has its answer", || copy.ask("?").last_answer == 1);
    assert!(service.term(&original) <= fleet.show("job")["term"].as_u64().unwrap());

    fleet.json("session close copy");
    fleet.json("session resume job --drop-event");
    client.ask("E");
    eventually("the original's effects are applied", || service.applied(&original) == [1, 2, 4]);
}

#[test]
fn a_restored_app_is_given_the_answers_that_came_during_the_close() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let original = fleet.create_probe("job", &service);
    fleet.json("session save job --out early");
    service.fail_with(Some(503));
    fleet.client(&original, 0).ask("EEE");
    fleet.failure(1, "session close job --wait 60s");
    fleet.await_state("job", "unsaved");
    service.fail_with(None);
    eventually("the answers are logged", || {
        let shown = fleet.show("job");
        shown["state"] == "unsaved" && shown["unanswered_effects"] == 0
    });
    fleet.json("session close job --save saved --wait 60s");

    service.fail_with(Some(503));
    let restored = fleet.json("session restore job --from saved");
    let counts =
        ["unanswered_effects", "succeeded_effects", "rejected_effects"].map(|it| restored[it].as_u64());
    assert_eq!(counts, [0, 3, 0].map(Some));
    let client = fleet.client("job", 0);
    eventually("the app has them", || client.ask("?").last_answer == 3);
    assert_eq!(service.applied(&original), [1, 2, 3]);
}

#[test]
fn effects_that_may_never_have_been_committed_are_not_restored_unless_that_is_accepted() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    service.fail_with(Some(503));
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    let [first, second, survivor] = fleet.crew("job");
    let outsider = (0..HOSTS).find(|host| ![first, second, survivor].contains(host)).unwrap();
    [outsider, second].into_iter().for_each(|host| fleet.kill(host));
    client.ask("EE");
    [first, survivor].into_iter().for_each(|host| fleet.kill(host));
    fleet.restart(survivor);
    fleet.vouch_for(survivor);
    fleet.await_state("job", "recovering");
    fleet.json("session save job --out saved");
    fleet.failed_json("session close job --force --wait 0s");
    [first, second, outsider].into_iter().for_each(|host| fleet.restart(host));
    eventually("no host holds it", || {
        let status = fleet.output("status").1;
        status.contains("4 of 4 hosts answer") && status.contains("0 of 0 open")
    });

    let refusal = fleet.failure(2, "session restore job --from saved");
    assert!(refusal.contains("2 unanswered effects that may never have been committed"), "{refusal}");
    fleet.json("session restore job --from saved --accept-doubtful-effects");
}

/// Saves `job` into `saved` while it has no source, and then lets it recover and acknowledge two more inputs.
fn used_after_a_save_without_a_source() -> (Fleet, Service) {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("...");
    let [survivor, ..] = fleet.crew("job");
    (0..HOSTS).for_each(|host| fleet.kill(host));
    fleet.restart(survivor);
    fleet.vouch_for(survivor);
    fleet.await_state("job", "recovering");
    assert_eq!(fleet.json("session save job --out saved")["confirmed"], false);
    (0..HOSTS).filter(|&host| host != survivor).for_each(|host| fleet.restart(host));
    assert_eq!(client.ask("..").count, 5);
    (fleet, service)
}

#[track_caller]
fn expect_close_to_keep_it(fleet: &Fleet, flags: &str) {
    let (status, said) = fleet.output(&format!("session close job --wait 60s{flags}"));
    assert!(status == Some(1) && said.contains("that no save holds"), "inputs were deleted: {said}");
}

#[test]
fn a_close_keeps_inputs_that_came_after_a_save_which_no_source_logged() {
    let (fleet, _service) = used_after_a_save_without_a_source();
    expect_close_to_keep_it(&fleet, "");
    fleet.json("session close job --save last --wait 60s");
    assert_eq!(fleet.inputs_in("last"), 5);
}

#[test]
fn a_close_from_another_machine_keeps_inputs_that_came_after_a_save_which_no_source_logged() {
    let (fleet, _service) = used_after_a_save_without_a_source();
    fs::create_dir(fleet.path("other")).unwrap();
    for name in ["cluster.toml", "operator.credential"] {
        fs::copy(fleet.path(name), fleet.path("other").join(name)).unwrap();
    }
    expect_close_to_keep_it(&fleet, " --cluster other/cluster.toml");
}

#[test]
fn a_repeated_close_does_not_rely_on_its_save_of_a_history_that_was_lost() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    fleet.client(&id, 0).ask(".");
    fleet.crew("job");
    let copy_disks = |fleet: &mut Fleet, from: &str, to: &str| {
        (0..HOSTS).for_each(|host| fleet.kill(host));
        for host in 0..HOSTS {
            let [from, to] = [from, to].map(|name| fleet.path(&format!("{name}-{host}")));
            let _ = fs::remove_dir_all(&to);
            assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        }
        fleet.cut_power();
        eventually("it is resumed", || {
            fleet.output("session resume job --accept-loss --without-service").0 == Some(0)
        });
    };
    copy_disks(&mut fleet, "data", "old");
    let client = fleet.client(&id, 1);
    (0..100).for_each(|_| _ = client.ask("."));
    drop(client);

    // As a command leaves it that is killed once it has saved.
    let mut operator = fleet.operator();
    let mut session = operator.find("job").unwrap();
    assert!(operator.log_saving(&mut session, Saving::Awaited, Duration::from_secs(60)));
    fleet.failure(1, "session close job --wait 60s");
    let archive = Archive::at(&fleet.path("last"));
    eventually("it is saved", || {
        operator.find("job").is_ok_and(|it| archive.save_last(&mut operator, &it).is_ok())
    });

    copy_disks(&mut fleet, "old", "data");
    assert_eq!(fleet.client(&id, 2).ask("..").count, 3);
    assert!(fleet.failure(2, "session close job --save last --wait 60s").contains("has been recovered"));
    fleet.json("session close job --save later --wait 60s");
    assert_eq!(fleet.inputs_in("later"), 3);
}

#[test]
fn an_inherited_effect_is_answered_after_the_original_has_been_recovered_though_the_service_names_no_term() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    service.hide_positions();
    let original = fleet.create_probe("job", &service);
    let client = fleet.client(&original, 0);
    client.ask("E");
    eventually("the first is answered", || client.ask("?").last_answer == 1);
    service.fail_with(Some(503));
    client.ask("E");
    fleet.json("session save job --out saved");
    client.ask("A");
    fleet.await_state("job", "suspended");
    fleet.json("session restore copy --from saved");
    let copy = fleet.client("copy", 0);
    copy.ask("?");

    fleet.crew("job");
    fleet.crew("copy");
    fleet.cut_power();
    fleet.await_state("job", "suspended");
    let term = |fleet: &Fleet| fleet.show("job")["term"].as_u64().unwrap();
    service.raise_term(&original, term(&fleet));
    service.fail_with(None);
    eventually("the copy has its answer", || copy.ask("?").last_answer == 2);
    assert!(service.term(&original) <= term(&fleet));
}
