//! A voter has the stations note a commit before its source knows of it.

use std::time::Duration;

use statite_protocol::wire::{HostRequest, MemberMessage, PeerBody, ToStation};
use statite_protocol::{End, Facts, Notice, Rank, StationInput, Term};

use crate::stage::{Fate, HOP, Pid, Stage};
use crate::vouching::{at_a_station, waits};

fn highest_mark(stage: &Stage) -> Rank {
    stage.mark(0).max(stage.mark(1)).unwrap()
}

fn disks_that_reach(stage: &Stage, mark: Rank, hosts: &[usize]) -> usize {
    let reaches = |&&host: &&usize| stage.hosts[host].disk.entries.iter().any(|it| it.position >= mark.end);
    hosts.iter().filter(reaches).count()
}

/// Sends an input in every millisecond, and demands that two of these hosts' disks reach each mark.
#[track_caller]
fn keep_sending(stage: &mut Stage, pid: Pid, milliseconds: u64, voters: &[usize]) {
    for _ in 0..milliseconds {
        stage.send(pid, "input");
        stage.run(1);
        assert!(disks_that_reach(stage, highest_mark(stage), voters) >= 2, "at {} ms", stage.now);
    }
}

/// The source hears no more of its followers' logs, so it commits nothing.
fn lose_acknowledgements(stage: &mut Stage) {
    stage.intercept(|_, to, body| match body {
        PeerBody::Member { message: MemberMessage::Raft(_), .. } if to == 0 => Fate::Lose,
        _ => Fate::Deliver,
    });
}

#[test]
fn a_stations_sync_hides_behind_the_followers_answer() {
    let median_wait = |sync_ms| {
        let (mut stage, pid) = at_a_station();
        stage.stations.iter_mut().for_each(|it| it.process.sync_time = Duration::from_millis(sync_ms));
        let mut waits = waits(&mut stage, pid, 1);
        waits.sort();
        waits[waits.len() / 2]
    };
    let (floor, client, hosts) = (4 * HOP, 2, 2);
    assert_eq!([0, 1].map(median_wait), [floor + client + hosts; 2]);
}

#[test]
fn an_early_mark_shows_nothing_until_the_source_has_committed() {
    let (mut stage, pid) = at_a_station();
    let (before, outputs) = (highest_mark(&stage), stage.processes[pid].outputs.len());
    lose_acknowledgements(&mut stage);
    keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
    assert!(highest_mark(&stage) > before);
    assert_eq!((stage.processes[pid].acknowledged, stage.processes[pid].outputs.len()), (0, outputs));
    stage.heal();
    stage.expect_exact_service(pid);
}

#[test]
fn no_mark_is_ahead_of_the_second_disk() {
    for stalled in [[0, 1], [0, 2], [1, 2]] {
        let (mut stage, pid) = at_a_station();
        keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
        stalled.iter().for_each(|&host| stage.hosts[host].disk_stalled = true);
        keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
    }
}

#[test]
fn a_learners_disk_is_not_the_second() {
    let (mut stage, pid) = at_a_station();
    stage.wanted = vec![0, 1, 3];
    stage.hosts[3].transfers_stalled = true;
    stage.run_until("host 3 has the log", |stage| {
        !stage.hosts[3].disk.entries.is_empty() || {
            stage.send(pid, "input");
            false
        }
    });
    keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
    (stage.hosts[1].disk_stalled, stage.hosts[2].disk_stalled) = (true, true);
    keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
    assert_eq!(stage.voters(0), Some(vec![0, 1, 2]));
}

/// The source and the outgoing voter are no majority of the new crew.
#[test]
fn nothing_is_noted_early_while_the_crew_changes() {
    let (mut stage, pid) = at_a_station();
    stage.wanted = vec![0, 1, 3];
    stage.run_until("the crew is joint", |stage| {
        stage.send(pid, "input");
        stage.noticed(0, |notice| matches!(notice, Notice::CrewChanged(crew) if crew.is_joint()))
    });
    (stage.hosts[1].disk_stalled, stage.hosts[3].disk_stalled) = (true, true);
    keep_sending(&mut stage, pid, 10 * HOP, &[0, 1, 2]);
    let mark = highest_mark(&stage);
    keep_sending(&mut stage, pid, 100, &[0, 1, 2]);
    assert_eq!(highest_mark(&stage), mark);
}

#[test]
fn an_early_note_only_raises_a_mark_that_a_source_has_made_since_the_station_started() {
    let is_taken = |change: fn(&mut Stage, &mut Rank)| {
        let (mut stage, _) = at_a_station();
        let mut rank = highest_mark(&stage);
        rank.end.index.0 += 100;
        change(&mut stage, &mut rank);
        let (now, session) = (stage.time(), stage.spec.id());
        let message = ToStation { session, request: HostRequest::Mark(rank) };
        stage.stations[0].process.handle(now, StationInput::Host { from: 1, message });
        stage.run(5);
        stage.mark(0) == Some(rank)
    };
    assert!(is_taken(|_, _| {}));
    assert!(!is_taken(|_, rank| rank.generation = Term::FIRST_GENERATION));
    assert!(!is_taken(|stage, _| stage.record_at(0, &Facts { end: End::Discarded, ..Facts::default() })));
    assert!(!is_taken(|stage, _| stage.restart_station_with(0, stage.station_disks()[0].clone())));
}

/// Its vouch for the early note is still at the other station, and would release what no station's disk then has.
#[test]
fn an_emptied_station_is_not_relied_on_until_it_has_all_that_it_had_vouched_for() {
    let (mut stage, pid) = at_a_station();
    keep_sending(&mut stage, pid, 10, &[0, 1, 2]);
    stage.run(100);
    // The first station gets no early note, and its slow disk makes the source repeat its notes.
    (stage.stations[0].cut_off_from, stage.stations[0].process.is_disk_stalled) = (vec![1, 2], true);
    stage.send(pid, "committed");
    stage.run(6 * HOP);
    let committed = highest_mark(&stage);
    lose_acknowledgements(&mut stage);
    keep_sending(&mut stage, pid, 10, &[0, 1, 2]);
    stage.run(6 * HOP);
    let vouched = highest_mark(&stage);
    assert!(vouched > committed);

    stage.restart_station_with(1, Default::default());
    let (session, healed_at) = (stage.spec.id(), stage.now + 200);
    stage.run_until("the station is relied on", |stage| {
        if stage.now == healed_at {
            stage.heal();
            stage.stations[0].process.is_disk_stalled = false;
        }
        stage.stations[1].process.disk.get(&session).is_some_and(|it| it.is_relied_on)
    });
    assert!(stage.mark(1) >= Some(vouched));
    stage.expect_exact_service(pid);
}
