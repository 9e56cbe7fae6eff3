//! Outputs go to the client's station together with their note, and wait there until every awaited station has vouched.

use statite_protocol::{End, Facts};

use crate::stage::{HOP, NOTING, Pid, Stage};

/// The first station holds the client's connection.
pub fn at_a_station() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.processes[pid].station = Some(0);
    stage.run(1000);
    (stage, pid)
}

/// In milliseconds, from an input to its output.
fn latency(stage: &mut Stage, pid: Pid) -> u64 {
    let (start, outputs) = (stage.now, stage.processes[pid].outputs.len());
    stage.send(pid, "input");
    stage.run_until("the output has come", |stage| stage.processes[pid].outputs.len() > outputs);
    let latency = stage.now - start;
    stage.run(100);
    latency
}

fn is_shown_within(stage: &mut Stage, pid: Pid, milliseconds: u64) -> bool {
    stage.send(pid, "input");
    stage.run(milliseconds);
    stage.processes[pid].is_saved()
}

#[test]
fn a_station_saves_its_client_the_notes_round_trip_and_a_cut_link_costs_no_more_than_that() {
    let (mut stage, pid) = at_a_station();
    let direct = stage.join(2);
    let usual = latency(&mut stage, direct);
    // The vouch and the release each take one of the stage's steps.
    assert_eq!(latency(&mut stage, pid), usual - NOTING + 2);
    stage.is_site_link_cut = true;
    assert!(latency(&mut stage, pid) <= usual + NOTING);
    assert_eq!(latency(&mut stage, pid), usual);
    stage.is_site_link_cut = false;
    stage.run(3000);
    stage.send_many(pid, "input", 5);
    stage.run(3000);
    assert!((0..30).map(|_| latency(&mut stage, pid)).any(|it| it < usual));
    stage.expect_exact_service(pid);
}

#[test]
fn nothing_is_released_while_either_station_has_not_synced_and_is_not_yet_late() {
    for stalled in [0, 1] {
        let (mut stage, pid) = at_a_station();
        stage.stations[stalled].process.is_disk_stalled = true;
        assert!(!is_shown_within(&mut stage, pid, 150));
        stage.run(500);
        stage.expect_exact_service(pid);
    }
}

#[test]
fn the_other_stations_loss_costs_time_only_until_it_is_late() {
    let (mut stage, pid) = at_a_station();
    let usual = latency(&mut stage, pid);
    stage.kill_station(1);
    assert!((usual + 48..usual + 80).contains(&latency(&mut stage, pid)), "it is given four pings");
    stage.run(3000);
    assert!((0..30).map(|_| latency(&mut stage, pid)).any(|it| it <= usual));
}

#[test]
fn a_station_that_has_recorded_a_forced_close_releases_nothing_although_it_is_not_awaited() {
    let (mut stage, pid) = at_a_station();
    stage.stations[0].cut_off_from = (0..6).collect();
    latency(&mut stage, pid);
    stage.record_at(0, &Facts { end: End::Discarded, ..Facts::default() });
    let released = stage.released;
    is_shown_within(&mut stage, pid, 100);
    assert_eq!(stage.released, released);
}

#[test]
fn the_client_is_served_exactly_whenever_a_fault_or_a_handover_meets_a_held_message() {
    let faults: [fn(&mut Stage); 5] = [
        |stage| stage.wanted_source = Some(1),
        |stage| stage.kill(0),
        |stage| stage.is_site_link_cut = true,
        |stage| {
            stage.kill_station(0);
            stage.start_station(0);
        },
        |stage| {
            stage.cut_power();
            stage.restart_stations_with(stage.station_disks());
        },
    ];
    for fault in faults {
        for delay in 0..6 * HOP {
            let (mut stage, pid) = at_a_station();
            stage.send(pid, "before");
            stage.run(delay);
            fault(&mut stage);
            stage.send(pid, "after");
            stage.expect_exact_service(pid);
        }
    }
}

/// One station's disk is put back along with the crew's, so only the other can tell.
#[test]
fn what_a_station_has_released_is_on_the_disk_of_each() {
    for forgetful in [0, 1] {
        let (mut stage, pid) = at_a_station();
        let (disks, records) = (stage.disks(), stage.station_disks());
        stage.stations[1 - forgetful].process.sync_time = std::time::Duration::from_millis(20);
        stage.send(pid, "input");
        stage.run_until("it is acknowledged", |stage| stage.processes[pid].is_saved());
        assert!(stage.released > 0);
        stage.quit(pid);
        stage.kill_station(1 - forgetful);
        stage.restart_with_disks(disks);
        stage.start_station(1 - forgetful);
        stage.restart_station_with(forgetful, records[forgetful].clone());
        stage.await_being_behind_the_stations();
    }
}

/// How long each input of three seconds waited for its acknowledgement and its output, in milliseconds.
pub fn waits(stage: &mut Stage, pid: Pid, interval: u64) -> Vec<u64> {
    let (mut sent_at, mut waits) = (Vec::new(), Vec::new());
    for now in 0..3100 {
        if now < 3000 && now % interval == 0 {
            stage.send(pid, "input");
            sent_at.push(stage.now);
        }
        stage.run(1);
        let process = &stage.processes[pid];
        let served = process.outputs.len().min(process.acknowledged);
        waits.extend(sent_at[waits.len()..served].iter().map(|at| stage.now - at));
    }
    assert_eq!(waits.len(), sent_at.len());
    waits
}

/// T1403. The floor is a round trip to the source and one to a follower. On the stage, whatever passes between threads
/// takes a step of 1 ms, however little it does: the client's sending and reading, the turn and the follower's sync, and
/// the stations' sync and their link. There is no slack beyond those steps.
#[test]
fn at_a_station_no_input_waits_for_more_than_two_round_trips() {
    let (floor, client, hosts, stations) = (4 * HOP, 2, 2, 2);
    for interval in [1, 3, 20, 700] {
        let (mut stage, pid) = at_a_station();
        let longest = waits(&mut stage, pid, interval).into_iter().max();
        assert!(
            longest <= Some(floor + client + hosts + stations),
            "{longest:?} ms, at one input in {interval} ms"
        );
    }
}
