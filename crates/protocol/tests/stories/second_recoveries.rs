//! Recoveries that must not settle for a shorter log than some host has shown.

use raft::eraftpb::MessageType;
use statite_protocol::wire::{FormerLog, MemberMessage, PeerBody, State};
use statite_protocol::{DiskReport, HostId, Notice, Position};

use crate::stage::{Disk, Fate, Pid, Stage, is_raft};

struct Story {
    stage: Stage,
    /// Has been cut off since before the last inputs, so it would confirm a log without them.
    away: Pid,
    /// From before those inputs.
    old: [Disk; 3],
}

/// Host 2 is down, and hosts 0 and 1 have acknowledged the inputs of a client that has since left.
fn acknowledged_on_two_disks() -> Story {
    let mut stage = Stage::without_clients();
    let (away, writer) = (stage.join(1), stage.join(2));
    stage.run(600);
    stage.processes[away].cut_off = true;
    let old = stage.disks();
    stage.intercept(|from, to, _| if from < 3 && to < 3 { Fate::Deliver } else { Fate::Lose });
    stage.kill(2);
    for _ in 0..5 {
        stage.send(writer, "acknowledged");
        stage.settle(writer);
    }
    stage.quit(writer);
    stage.run(100);
    stage.heal();
    Story { stage, away, old }
}

impl Story {
    fn last_entry(&self) -> Position {
        self.stage.hosts[0].disk.entries.last().unwrap().position
    }

    /// Lets the hosts join the crew that host 0 re-forms, and sends them none of its log.
    fn re_form_without_copying(&mut self) {
        self.stage.intercept(|_, _, body| {
            if is_raft(body, raft::eraftpb::MessageType::MsgAppend) { Fate::Lose } else { Fate::Deliver }
        });
        self.stage.run_until("host 0 has re-formed the crew and leads it", |stage| {
            stage.noticed(0, |notice| matches!(notice, Notice::Reformed { .. })) && stage.source() == Some(0)
        });
        self.stage.run(20);
    }

    #[track_caller]
    fn expect_it_lost(mut self) {
        self.stage.heal();
        self.stage.processes[self.away].cut_off = false;
        self.stage.send(self.away, "after");
        self.stage.run(10_000);
        assert!(!self.stage.processes[self.away].is_saved(), "it carries on without acknowledged inputs");
        assert_eq!(self.stage.status(2).unwrap().state, Some(State::Lost));
    }
}

#[test]
fn an_emptied_disk_does_not_count_just_because_it_has_joined_a_recovery() {
    let mut story = acknowledged_on_two_disks();
    let [first, _, last] = story.stage.disks();
    story.stage.restart_with_disks([first, Disk::default(), last]);
    story.re_form_without_copying();
    story.stage.restart_with(0, Disk::default());
    story.expect_it_lost();
}

#[test]
fn nor_does_it_let_a_damaged_log_be_passed_over() {
    let mut story = acknowledged_on_two_disks();
    let (rotten, [first, _, last]) = (story.last_entry(), story.stage.disks());
    story.stage.restart_with_disks([first, Disk::default(), last]);
    story.re_form_without_copying();
    story.stage.rot(0, rotten);
    story.expect_it_lost();
}

#[test]
fn a_damaged_log_is_not_passed_over_if_its_host_knows_of_a_later_commit() {
    for (restarts, is_found_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut story = acknowledged_on_two_disks();
        let rotten = story.last_entry();
        if restarts {
            story.stage.run(600);
            story.stage.restart_with(0, story.stage.hosts[0].disk.clone());
        }
        story.stage.restart_with(1, story.old[1].clone());
        story.stage.start(2);
        if is_found_late {
            story.re_form_without_copying();
        }
        story.stage.rot(0, rotten);
        story.expect_it_lost();
    }
}

/// Every voter's disk is put back, and the learner has restarted too.
#[test]
fn a_learner_remembers_across_a_restart_that_more_was_committed() {
    let mut stage = Stage::without_clients();
    let (away, writer) = (stage.join(1), stage.join(2));
    stage.add_lasting_learner(3);
    stage.processes[away].cut_off = true;
    let old = stage.disks();
    stage.send_many(writer, "acknowledged", 5);
    stage.settle(writer);
    stage.quit(writer);
    stage.run(1500);
    stage.restart_with(3, stage.hosts[3].disk.clone());
    stage.restart_with_disks(old);
    stage.processes[away].cut_off = false;
    stage.send(away, "after");
    stage.run(10_000);
    assert!(!stage.processes[away].is_saved(), "it carries on without acknowledged inputs");
    assert_eq!(stage.state(), Some(State::AwaitsHosts { silent: Vec::new(), ahead: vec![HostId(3)] }));
}

/// Host 2 joins with an old disk, whose log the crew's cannot continue. Only host 0 has a base, and can send none.
/// Returns that old disk too.
fn join_with_an_old_log() -> (Stage, Disk) {
    let mut stage = Stage::serving();
    stage.run_until("host 2 needs its base", |stage| {
        let disk = &stage.hosts[2].disk;
        disk.start != Position::GENESIS && disk.entries.len() > 3
    });
    let [.., old] = stage.disks();
    let old_end = old.entries.last().unwrap().position;
    stage.run_until("the log is trimmed", |stage| stage.disks().iter().all(|disk| disk.start > old_end));
    stage.client_away = true;
    stage.run(200);
    let [first, mut second, _] = stage.disks();
    second.bases.clear();
    stage.restart_with_disks([first, second, old.clone()]);
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = true);
    stage.run_until("the crew is re-formed", |stage| stage.source().is_some());
    (stage, old)
}

fn expect_old_state_on_offer(stage: &mut Stage, old: &Disk) {
    let (disk, base) = (&stage.hosts[2].disk, old.bases.keys().last().copied());
    assert!(disk.bases.contains_key(&base.unwrap()), "no disk is left from which anything can be rebuilt");
    assert!(disk.former.starts_with(&old.entries), "the old entries are gone");
    let former = FormerLog { start: old.start, end: old.entries.last().unwrap().position, base };
    assert_eq!(stage.status(2).unwrap().former_logs.first(), Some(&former));
}

#[test]
fn a_host_keeps_its_old_state_until_it_has_been_sent_the_new() {
    let (mut stage, old) = join_with_an_old_log();
    stage.restart_with(0, Disk::default());
    stage.run(3000);
    expect_old_state_on_offer(&mut stage, &old);
}

#[test]
fn on_a_full_disk_it_keeps_the_old_state_until_the_new_base_has_arrived() {
    for has_donor in [false, true] {
        let (mut stage, old) = join_with_an_old_log();
        if !has_donor {
            stage.restart_with(0, Disk::default());
        }
        stage.run(3000);
        stage.report_disk(2, DiskReport::LogFailing(true));
        stage.run(3000);
        expect_old_state_on_offer(&mut stage, &old);
    }
}

#[test]
fn a_host_whose_disk_was_full_takes_the_new_state_once_it_has_room() {
    let (mut stage, old) = join_with_an_old_log();
    stage.report_disk(2, DiskReport::LogFailing(true));
    (stage.client_away, stage.hosts[1].transfers_stalled) = (false, false);
    stage.expect_service();
    expect_old_state_on_offer(&mut stage, &old);
    stage.report_disk(2, DiskReport::LogFailing(false));
    stage.hosts[2].transfers_stalled = false;
    stage.run_until("the old state goes", |stage| stage.hosts[2].disk.former.is_empty());
    stage.kill(1);
    stage.expect_service();
}

#[test]
fn on_a_full_disk_it_then_makes_room_for_the_entries_that_lead_to_that_base() {
    let (mut stage, old) = join_with_an_old_log();
    (stage.client_away, stage.hosts[1].transfers_stalled) = (false, false);
    stage.expect_service();
    stage.report_disk(2, DiskReport::LogFailing(true));
    stage.intercept(|_, to, body| match body {
        PeerBody::Member { message: MemberMessage::Relay(_), .. } if to == 2 => Fate::Lose,
        _ if to == 2 && is_raft(body, MessageType::MsgAppend) => Fate::Lose,
        _ => Fate::Deliver,
    });
    stage.run(100);
    stage.hosts[2].transfers_stalled = false;
    stage.run_until("the old state goes", |stage| stage.hosts[2].disk.former.is_empty());
    let base = *stage.hosts[2].disk.bases.keys().last().unwrap();
    assert!(!old.bases.contains_key(&base));
    let alone = FormerLog { start: base, end: base, base: Some(base) };
    assert!(stage.status(2).unwrap().former_logs.contains(&alone), "a save would not find the new base");
}

#[test]
fn it_keeps_that_state_through_restarts_and_gives_it_up_for_a_new_base() {
    let (mut stage, old) = join_with_an_old_log();
    for _ in 0..2 {
        stage.run(1000);
        stage.restart_with(2, stage.hosts[2].disk.clone());
        stage.hosts[2].transfers_stalled = true;
        stage.run(1000);
        expect_old_state_on_offer(&mut stage, &old);
    }
    stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = false);
    stage.client_away = false;
    stage.run_until("only the new state is left", |stage| {
        let disk = &stage.hosts[2].disk;
        disk.former.is_empty() && disk.bases.keys().next().is_some_and(|&base| base >= disk.start)
    });
    assert_eq!(stage.status(2).unwrap().former_logs, []);
}

/// A base can get to the disk ahead of the log, and then belongs to no former log.
#[test]
fn it_keeps_a_base_that_its_old_log_never_reached_until_it_has_a_newer_one() {
    for is_full in [false, true] {
        let mut stage = Stage::serving();
        let [.., mut old] = stage.disks();
        let end = old.entries.last().unwrap().position;
        stage.run_until("host 2 has only a later base", |stage| {
            stage.hosts[2].disk.bases.keys().next().is_some_and(|&base| base > end)
        });
        old.bases = stage.hosts[2].disk.bases.clone();
        let base = *old.bases.keys().last().unwrap();
        stage.run_until("the log is trimmed", |stage| stage.disks().iter().all(|disk| disk.start > base));
        stage.restart_with(2, old);
        stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = true);
        stage.run_until("its log begins anew", |stage| stage.hosts[2].disk.start > base);
        stage.run(1000);
        assert!(stage.hosts[2].disk.bases.contains_key(&base), "it has deleted its only state");
        let alone = FormerLog { start: base, end: base, base: Some(base) };
        assert!(stage.status(2).unwrap().former_logs.contains(&alone), "a save would not find it");

        if is_full {
            // Nothing is deleted during a fetch. A full disk would end this one, and so does its donor's death.
            stage.report_disk(2, DiskReport::LogFailing(true));
            stage.run(200);
            stage.kill(1);
        }
        stage.hosts.iter_mut().for_each(|host| host.transfers_stalled = false);
        stage.run_until("the old base goes", |stage| !stage.hosts[2].disk.bases.contains_key(&base));
        assert!(!stage.hosts[2].disk.bases.is_empty(), "it went before the new one came");
    }
}

#[test]
fn an_emptied_disk_counts_in_none_of_several_recoveries_that_are_cut_short() {
    for (first_cut, second_cut) in (0..900).step_by(75).flat_map(|it| [(it, 0), (it, 350), (it, 800)]) {
        let mut story = acknowledged_on_two_disks();
        let [first, _, last] = story.stage.disks();
        story.stage.restart_with_disks([first, Disk::default(), last]);
        story.re_form_without_copying();
        for wait in [first_cut, second_cut] {
            story.stage.cut_power();
            story.stage.run(wait);
        }
        story.stage.restart_with(0, Disk::default());
        story.expect_it_lost();
    }
}

/// A recorded commit must never be one that the sound disks lack.
#[test]
fn power_cuts_and_one_emptied_disk_never_make_a_session_lost() {
    for (wait, emptied) in (0..1200).step_by(110).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut stage = Stage::serving();
        stage.run(wait);
        stage.cut_power();
        stage.restart_with(emptied, Disk::default());
        for _ in 0..2 {
            stage.run(wait);
            stage.cut_power();
        }
        stage.expect_service();
    }
}
