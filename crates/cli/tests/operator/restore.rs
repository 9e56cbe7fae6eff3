//! Saving a session in any state, and restoring it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::service::Service;

fn id_in(restored: &Value) -> String {
    restored["id"].as_str().unwrap().into()
}

#[test]
fn a_restored_session_keeps_its_state_and_its_effects_keys_through_moves_wipes_and_a_power_cut() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let original = fleet.create_probe("job", &service);
    let client = fleet.client(&original, 0);
    client.ask("FE");
    eventually("the first effect is answered", || client.ask("?").last_answer == 1);
    service.fail_with(Some(503));
    let saved = client.ask("EE?");
    assert_eq!(fleet.json("session save job --out saved")["confirmed"], true);

    for flags in ["", " --original-will-never-run"] {
        let refusal = fleet.failure(2, &format!("session restore copy --from saved{flags}"));
        assert!(refusal.contains("is serving and can still emit"), "{refusal}");
    }
    // The original goes on in a later term, and the service hears from it there.
    fleet.json("session move job");
    service.fail_with(None);
    client.ask("E..");
    eventually("the original's effects are applied", || service.applied(&original) == [2, 3, 4, 5]);
    fleet.json("session close job --discard-unsaved");
    // As after many recoveries, so that the restored session's own terms stay below the original's.
    service.raise_term(&original, 1 << 40);

    let restored = fleet.json("session restore job --from saved");
    let (id, after) = (id_in(&restored), &restored["after_the_save"]);
    assert_eq!((&after["inputs"], &after["effects"]), (&json!(3), &json!(1)), "{restored}");
    assert_eq!(restored["unanswered_effects"], 2);
    // Success means that the state is durable, so this is the earliest moment at which it must survive.
    fleet.cut_power();
    let client = fleet.client(&id, 0);
    let state = client.ask("?");
    assert_eq!((state.count, state.sum), (saved.count, saved.sum));
    let refusal = fleet.failure(2, "session restore twin --from saved");
    assert!(refusal.contains("another session with this state"), "{refusal}");

    client.ask("..EE");
    eventually("the app has every answer", || client.ask("?").last_answer == 5);
    assert_eq!((service.applied(&original), service.applied(&id)), (vec![2, 3, 4, 5], vec![7, 8]));

    let crew = fleet.crew("job");
    let outsider = (0..HOSTS).find(|host| !crew.contains(host)).unwrap();
    fleet.json(&format!("session move job --to {outsider}"));
    for founder in crew {
        fleet.crew("job");
        fleet.wipe(founder);
        fleet.restart(founder);
        client.ask(".");
    }
    fleet.crew("job");
    // The service's position counts two effects, and the app has made five.
    fleet.cut_power();
    let state = client.ask("E?");
    assert_eq!((state.count, state.sum), (12, saved.sum));
    eventually("effects go on", || service.applied(&id) == [7, 8, 12]);

    // Four is fewer than the app has made, and still more than this session has.
    service.apply_unlogged(&id);
    fleet.cut_power();
    assert!(fleet.await_state("job", "disputed").contains("the outside service has applied"));
    assert!(fleet.failure(2, "session resume job --accept-loss").contains("would reuse numbers"));
}

#[test]
fn a_save_is_private_whole_and_never_replaces_another() {
    let (fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.ask("...");
    fleet.json("session save job --out saved");
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&fleet.path("saved")), 0o700);
    let files = fs::read_dir(fleet.path("saved")).unwrap().map(|file| mode(&file.unwrap().path()));
    assert_eq!(files.collect::<Vec<_>>(), [0o600; 4]);
    // The start, the client's joining, every input that it had seen answered, and any turns that advanced the clock.
    assert!(fleet.json("replay saved")["turns"].as_u64().unwrap() >= 5);
    assert_eq!(fleet.inputs_in("saved"), 3);

    assert!(fleet.failure(2, "session save job --out saved").contains("not empty"));
    fleet.json("session close job");
    fs::write(fleet.path("saved/turns.log"), "").unwrap();
    assert!(fleet.failure(2, "session restore job --from saved").contains("damaged"));
}

#[test]
fn one_restarted_host_is_enough_for_a_save_and_an_unreachable_original_needs_the_operators_word() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    let saved = client.ask("F..?");
    let crew = fleet.crew("job");
    fleet.kill(crew[1]);
    // Now both of the others must have had everything on disk.
    client.ask("?");
    crew.into_iter().for_each(|host| fleet.kill(host));
    fleet.restart(crew[2]);
    eventually("the replica is found", || !fleet.show("job").is_null());

    assert!(fleet.text("session save job --out saved").contains("may be old"));
    let refusal = fleet.failure(2, "session restore copy --from saved --original-will-never-run");
    assert!(refusal.contains("close --force"), "{refusal}");

    for host in [crew[1], crew[2]] {
        fleet.wipe(host);
        fleet.restart(host);
    }
    eventually("three hosts are up", || fleet.output("status").1.contains("3 of 4 hosts answer"));
    let refusal = fleet.failure(2, "session restore job --from saved");
    assert!(refusal.contains(&format!("do not answer (h{})", crew[0])), "{refusal}");
    let restored = fleet.json("session restore job --from saved --original-will-never-run");
    assert_eq!((&restored["confirmed"], &restored["after_the_save"]), (&json!(false), &Value::Null));
    assert_eq!(fleet.client(&id_in(&restored), 0).ask("?"), saved);
}
