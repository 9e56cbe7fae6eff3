//! Hosts that a session has left, and that old and empty disks bring together again.

use statite_protocol::wire::{self, PeerBody, Reason, Request, Response, Resume, State, Tombstone};
use statite_protocol::{Ending, HostId, Input, Notice, Stored, Term};

use crate::stage::{Disk, Fate, Pid, Stage};

pub const REAL: [usize; 3] = [3, 4, 5];

pub struct Story {
    pub stage: Stage,
    /// Has been cut off since before the session moved.
    pub away: Pid,
    /// Joined after that.
    pub present: Pid,
    pub old: [Disk; 3],
}

/// Host 0 is down with its own disk, and the session has moved from hosts 0, 1 and 2 to the others.
pub fn moved_on() -> Story {
    moved_on_from(Stage::without_clients())
}

pub fn moved_on_from(mut stage: Stage) -> Story {
    let away = stage.join(1);
    stage.send_many(away, "input", 5);
    stage.run(600);
    stage.processes[away].cut_off = true;
    let old = stage.disks();
    stage.kill(0);
    stage.wanted = REAL.into();
    stage.move_to(3);
    stage.run_until("two founders have retired", |stage| stage.disks()[1..].iter().all(Disk::is_retired));
    let present = stage.join(2);
    stage.send_many(present, "effect", 5);
    stage.expect_exact_service(present);
    Story { stage, away, present, old }
}

impl Story {
    pub fn bring_back_the_founders(&mut self, last: Disk) {
        self.stage.restart_with(2, last);
        self.stage.restart_with(1, self.old[1].clone());
        self.stage.start(0);
    }

    pub fn return_and_send(&mut self) {
        self.stage.processes[self.away].cut_off = false;
        self.stage.send(self.away, "after");
    }

    fn confirm_the_founders_alone(&mut self) {
        REAL.into_iter().for_each(|host| self.stage.restart_with(host, Disk::default()));
        self.stage.wanted = vec![0, 1, 2];
        self.stage.applied.clear();
        self.bring_back_the_founders(self.old[2].clone());
        self.stage.put_stations_back();
        self.return_and_send();
        self.stage.settle(self.away);
    }

    pub fn founders_state(&mut self) -> Option<State> {
        let source = self.stage.source().filter(|&host| host < 3)?;
        self.stage.status(source)?.state
    }

    fn expect_one_history(&mut self) {
        self.stage.send(self.present, "effect");
        self.stage.expect_exact_service(self.away);
        self.stage.expect_exact_service(self.present);
        self.stage.run_until("the effect is applied", |stage| stage.applied.len() == 6);
    }
}

pub fn hosts(numbers: &[usize]) -> Vec<HostId> {
    numbers.iter().map(|&host| HostId(host as u32)).collect()
}

#[test]
fn a_former_crew_finds_the_later_one_and_is_released() {
    let mut story = moved_on();
    story.bring_back_the_founders(Disk::default());
    story.stage.run(3000);
    story.return_and_send();
    story.expect_one_history();
    assert!(!story.stage.notices.iter().any(|(_, notice)| matches!(notice, Notice::Reformed { .. })));
    assert!(story.stage.disks()[..2].iter().all(Disk::is_retired));
}

/// The client that was away has seen nothing that the former crew lacks.
#[test]
fn a_former_crew_serves_nobody_and_leaves_the_service_alone_while_the_later_one_is_silent() {
    for (fault, is_last_disk_old) in
        ["down", "frozen", "cut off"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut story = moved_on();
        let Story { stage, away, present, .. } = &mut story;
        let (away, present) = (*away, *present);
        stage.processes[present].cut_off = true;
        match fault {
            "down" => REAL.into_iter().for_each(|host| stage.kill(host)),
            "frozen" => REAL.into_iter().for_each(|host| stage.hosts[host].frozen = true),
            _ => {
                stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose })
            }
        }
        (stage.wanted, stage.sink_term) = (vec![0, 1, 2], Term(0));
        story.bring_back_the_founders(if is_last_disk_old { story.old[2].clone() } else { Disk::default() });
        story.stage.run(1500);
        story.return_and_send();
        story.stage.run(5000);
        // If the client can reach the real crew, it is served there, and then contradicts the former one.
        let state = story.founders_state().unwrap();
        assert_eq!(story.stage.processes[away].is_saved(), fault == "cut off");
        assert!(fault == "cut off" || matches!(state, State::BehindStations(_)), "{state:?}");
        assert!(story.stage.emissions.iter().all(|&(.., term)| term < Term(1000)), "{fault}");
        assert!(story.stage.sink_term < Term(1000), "{fault}: the real crew is shut out of the service");
        assert!(story.stage.processes[away].refusals.iter().all(|refusal| refusal.can_reopen()));

        story.stage.heal();
        (story.stage.wanted, story.stage.processes[present].cut_off) = (REAL.into(), false);
        for host in REAL {
            story.stage.hosts[host].frozen = false;
            if fault == "down" {
                story.stage.start(host);
            }
        }
        story.stage.settle(away);
        story.stage.send(present, "effect");
        story.stage.run_until("the effect is applied", |stage| stage.applied.len() == 6);
    }
}

/// The first words that would stop it are lost.
#[test]
fn a_crew_that_an_operator_gave_up_while_it_was_cut_off_stops_once_it_can_be_reached() {
    let mut story = moved_on();
    story.stage.quit(story.present);
    // The stations' answers would stop it too.
    story.stage.stations.iter_mut().for_each(|it| it.cut_off_from = REAL.into());
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.stage.wanted.clear();
    story.bring_back_the_founders(story.old[2].clone());
    let Story { mut stage, .. } = story;
    let leads = |stage: &mut Stage, host| stage.status(host).is_some_and(|it| it.has_lease);
    stage.run(3000);
    let founder = (0..3).find(|&host| leads(&mut stage, host)).unwrap();
    let resume = Resume { accept_loss: true, without_service: true, ..Resume::default() };
    assert_eq!(stage.operate(founder, Request::Resume { session: stage.spec.id(), resume }), Response::Done);
    stage.run(1000);

    let is_lost = |body: &PeerBody| matches!(body, PeerBody::Contradiction { .. } | PeerBody::ToStation(..));
    stage.intercept(move |_, _, body| if is_lost(body) { Fate::Lose } else { Fate::Deliver });
    stage.run(6000);
    assert!(REAL.into_iter().any(|host| leads(&mut stage, host)));
    stage.heal();
    stage.run(8000);
    assert!(!REAL.into_iter().any(|host| leads(&mut stage, host)), "both crews serve");
    assert!((0..3).any(|host| leads(&mut stage, host)));
}

#[test]
fn it_shows_nothing_more_although_it_is_never_reached() {
    let mut story = moved_on();
    story.stage.processes[story.present].cut_off = true;
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.stage.wanted.clear();
    story.bring_back_the_founders(story.old[2].clone());
    let Story { mut stage, present, .. } = story;
    stage.run(3000);
    // No loss can be accepted while the other crew's marks are rising.
    stage.stations.iter_mut().for_each(|it| it.cut_off_from = REAL.into());
    stage.run(1200);
    let up_to = stage.mark(0).max(stage.mark(1));
    let resume = Resume { accept_loss: true, without_service: true, up_to, ..Resume::default() };
    assert_eq!(stage.resume(resume), Response::Done);
    stage.await_state(|state| *state == State::Serving);
    stage.stations.iter_mut().for_each(|it| it.cut_off_from.clear());
    stage.processes[present].cut_off = false;
    stage.send(present, "after");
    stage.run(8000);
    assert!(!stage.processes[present].is_saved(), "both crews serve");
}

#[test]
fn one_host_of_the_later_crew_is_enough_to_stop_a_former_one_even_if_it_then_falls_silent() {
    let mut story = moved_on();
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    story.stage.wanted = vec![0, 1, 2];
    story.bring_back_the_founders(story.old[2].clone());
    story.stage.run(2000);
    story.stage.start(3);
    story.stage.run(1500);
    story.stage.kill(3);
    [4, 5].into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
    story.return_and_send();
    story.stage.run(8000);
    assert_eq!(story.founders_state(), Some(State::AwaitsHosts { silent: hosts(&[3]), ahead: hosts(&[3]) }));
    assert!(!story.stage.processes[story.away].is_saved());
}

/// It would otherwise follow the site for ever, and take the hosts that the real one needs.
#[test]
fn a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_later_one_is_running() {
    let mut story = moved_on();
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.bring_back_the_founders(Disk::default());
    story.stage.run(2000);
    assert!(story.founders_state().is_some_and(|state| state.is_unconfirmed()));
    story.stage.heal();
    story.stage.run_until("it is gone", |stage| stage.disks().iter().all(Disk::is_retired));
    story.return_and_send();
    story.expect_one_history();
}

#[test]
fn the_last_of_a_former_crew_is_deleted_although_another_has_joined_the_real_one() {
    let mut story = moved_on();
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.bring_back_the_founders(Disk::default());
    story.stage.run(2000);
    story.stage.heal();
    story.stage.intercept(|from, to, _| if from == 0 || to == 0 { Fate::Lose } else { Fate::Deliver });
    story.stage.run(3000);
    for host in [1, 2] {
        story.stage.kill(host);
        story.stage.start(host);
    }
    story.stage.run_until("two are gone", |stage| stage.disks()[1..].iter().all(Disk::is_retired));
    story.stage.wanted = [2, 3, 4].into();
    story.stage.move_to(2);
    story.stage.move_to(3);
    story.stage.heal();
    story.stage.run(10_000);
    assert!(story.stage.hosts[0].disk.is_retired(), "the former crew keeps its last host");
}

/// A host of the former crew has come back empty, and is sent a base that is cut in that crew's own, higher term.
#[test]
fn a_former_crew_of_a_recovered_session_is_deleted_although_it_has_made_a_base() {
    let mut stage = Stage::serving();
    stage.run_until("the log is trimmed", |stage| stage.disks().iter().all(|disk| disk.start.index.0 > 0));
    stage.cut_power();
    stage.expect_service();
    stage.run(1000);
    let [first, second, _] = stage.disks();
    stage.wanted = REAL.into();
    stage.move_to(3);
    stage.run_until("the founders have retired", |stage| stage.disks().iter().all(Disk::is_retired));

    stage.client_away = true;
    stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    stage.restart_with_disks([first, second, Disk::default()]);
    stage.run_until("the former crew has made a base", |stage| {
        let reformed = stage.status(2).map(|status| status.crew.reformed);
        stage.hosts[2].disk.bases.keys().any(|base| Some(base.term) >= reformed)
    });
    stage.heal();
    stage.run(10_000);
    assert!(stage.disks().iter().all(Disk::is_retired), "the former crew keeps its hosts");
}

#[test]
fn a_closed_session_is_not_brought_back_by_a_former_crew() {
    let mut story = moved_on();
    story.stage.close(true);
    story.stage.run_until("it is deleted", |stage| REAL.iter().all(|&it| stage.hosts[it].disk.is_retired()));
    story.bring_back_the_founders(Disk::default());
    story.stage.run(1000);
    story.return_and_send();
    assert_eq!(story.stage.final_refusal(story.away).reason, Reason::Ended(Ending::Closed));
    assert!(story.stage.is_deleted());
}

/// The hosts that answer have forgotten the session, and the one that is down has all that is left of it.
#[test]
fn a_former_crew_does_not_serve_although_no_host_that_is_up_knows_better() {
    let mut story = moved_on();
    story.stage.quit(story.present);
    story.stage.kill(3);
    [4, 5].into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
    story.stage.wanted = vec![0, 1, 2];
    story.bring_back_the_founders(story.old[2].clone());
    story.return_and_send();
    story.stage.run(5000);
    assert!(matches!(story.founders_state(), Some(State::BehindStations(_))));
    assert!(!story.stage.processes[story.away].is_saved());
}

#[test]
fn a_recovery_gives_hosts_that_are_gone_two_seconds_and_needs_no_operator() {
    for gone in [&REAL[2..], &REAL] {
        let mut stage = Stage::serving();
        gone.iter().for_each(|&host| stage.kill(host));
        stage.cut_power();
        stage.expect_no_service_for(2000);
        stage.run(1000);
        assert_eq!(stage.state(), Some(State::Serving));
        stage.expect_service();
    }
}

/// Host 0 finds the two hosts with which it last shared a crew empty.
#[test]
fn a_host_that_the_session_has_left_does_not_call_it_lost() {
    for hears_the_crew_first in [true, false] {
        let Story { mut stage, present, .. } = moved_on();
        [1, 2].into_iter().for_each(|host| stage.restart_with(host, Disk::default()));
        stage.start(0);
        if hears_the_crew_first {
            stage.run(2000);
        }
        REAL.into_iter().for_each(|host| stage.hosts[host].frozen = true);
        stage.send(present, "after");
        stage.run(5000);
        let told = &stage.processes[present].refusals;
        assert!(
            !told.is_empty() && told.iter().all(|it| it.reason != Reason::Ended(Ending::Lost)),
            "{told:?}"
        );
        assert_ne!(stage.status(0).and_then(|status| status.state), Some(State::Lost));
        REAL.into_iter().for_each(|host| stage.hosts[host].frozen = false);
        stage.expect_exact_service(present);
    }
}

/// The logs are put back and the bases are not, so the bases alone hold the later inputs.
#[test]
fn a_recovery_keeps_bases_that_are_newer_than_its_log_until_an_operator_accepts_the_loss() {
    let mut stage = Stage::serving();
    let mut disks = stage.disks();
    let old_end = disks.iter().map(|disk| disk.entries.last().unwrap().position).max().unwrap();
    let has_newer_base =
        |disk: &Disk| disk.bases.keys().any(|base| *base > old_end && base.term == old_end.term);
    stage.run_until("every voter has a newer base", |stage| stage.disks().iter().all(has_newer_base));
    disks.iter_mut().zip(stage.disks()).for_each(|(old, current)| old.bases.extend(current.bases));
    stage.restart_with_disks(disks);
    stage.await_state(|state| matches!(state, State::Disputed(_)));
    stage.wanted = REAL.into();
    stage.move_to(3);
    stage.run(10_000);
    assert!(stage.disks().iter().all(has_newer_base));

    let bar = vec![statite_protocol::ClientId(0)];
    assert_eq!(
        stage.resume(Resume { accept_loss: true, bar, without_service: false, up_to: None }),
        Response::Done
    );
    stage.run_until("they are released", |stage| stage.disks().iter().all(Disk::is_retired));
}

/// No later crew is running, so only the tombstones can end it.
#[test]
fn a_former_crew_that_has_re_formed_is_deleted_once_it_hears_that_the_session_is_closed() {
    let mut story = moved_on();
    story.stage.close(true);
    story.stage.run_until("it is deleted", |stage| REAL.iter().all(|&it| stage.hosts[it].disk.is_retired()));
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.stage.wanted = vec![0, 1, 2];
    story.bring_back_the_founders(Disk::default());
    story.stage.run(2000);
    assert_eq!(story.founders_state(), Some(State::ClosedSince));
    story.stage.heal();
    story.stage.run(10_000);
    assert!(story.stage.is_deleted(), "{:?}", story.founders_state());

    // The last voters decide who may restore it, and a stale crew must not pass for them.
    for stored in story.stage.disks().iter().flat_map(|disk| disk.stored(story.stage.spec.id())) {
        let Stored::Retired { tombstone, .. } = stored else { panic!("a founder keeps the session") };
        assert_eq!(wire::decode::<Tombstone>(&tombstone).unwrap().crew.hosts(), hosts(&REAL));
    }
}

#[test]
fn a_learners_tombstone_keeps_a_closed_session_from_coming_back() {
    let mut stage = Stage::without_clients();
    let away = stage.join(1);
    stage.add_lasting_learner(3);
    stage.processes[away].cut_off = true;
    let old = stage.disks();
    stage.close(true);
    stage.run_until("it is deleted", |stage| stage.is_deleted());
    stage.restart_with_disks(old);
    stage.deaf = Some(3);
    stage.isolate(3);
    stage.run_until("the crew is re-formed", |stage| stage.source().is_some());
    stage.heal();
    stage.processes[away].cut_off = false;
    stage.send(away, "after");
    stage.run(5000);
    assert!(!stage.processes[away].is_saved(), "the closed session serves again");
    assert!(stage.is_deleted());
}

/// The later crew's hosts run for a while without their disks, and the stations' go back, so nobody knows better.
/// Returns what those disks held, once they have been back for some time.
fn confirmed_while_the_later_disks_were_away() -> (Story, [Disk; 3]) {
    let mut story = moved_on();
    story.stage.quit(story.present);
    let real = REAL.map(|host| story.stage.hosts[host].disk.clone());
    story.confirm_the_founders_alone();

    story.stage.wanted = REAL.into();
    REAL.into_iter().zip(real.clone()).for_each(|(host, disk)| story.stage.restart_with(host, disk));
    story.stage.run(15_000);
    (story, real)
}

#[test]
fn a_former_crew_stops_when_the_later_ones_disks_return() {
    let (mut story, _) = confirmed_while_the_later_disks_were_away();
    story.stage.send(story.away, "after their return");
    story.stage.run(2000);
    assert!(!story.stage.processes[story.away].is_saved(), "the former crew goes on serving");
}

/// R26: a disk from before its host held the session is that of a host which never did.
#[test]
fn a_former_crew_does_not_serve_while_every_disk_of_the_later_one_is_put_back() {
    let mut story = moved_on();
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.restart_with(host, Disk::default()));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story.return_and_send();
    story.stage.run(15_000);
    assert!(!story.stage.processes[story.away].is_saved(), "the former crew serves");
    story.stage.accept_what_the_stations_miss();
    story.stage.settle(story.away);
}

/// One disk is enough, whether it holds a log or a tombstone, and whether or not the sky wants its host.
#[test]
fn a_former_crew_that_one_returning_disk_has_stopped_waits_for_an_operator_even_after_a_power_cut() {
    for is_tombstone in [false, true] {
        let mut story = moved_on();
        story.stage.quit(story.present);
        let host = if is_tombstone { 1 } else { 3 };
        let disk = story.stage.hosts[host].disk.clone();
        story.confirm_the_founders_alone();
        let Story { mut stage, away, .. } = story;
        stage.restart_with(3, disk);
        stage.wanted = if is_tombstone { vec![0, 3, 1] } else { vec![0, 1, 2] };

        let waiting = State::AwaitsHosts { silent: Vec::new(), ahead: hosts(&[3]) };
        stage.await_state(|state| *state == waiting);
        stage.send(away, "after its return");
        stage.cut_power();
        stage.run(5000);
        assert_eq!((stage.state(), stage.processes[away].is_saved()), (Some(waiting), false));

        assert_eq!(stage.resume(Resume { accept_loss: true, ..Resume::default() }), Response::Done);
        stage.expect_exact_service(away);
        stage.notices.clear();
        stage.run(5000);
        assert!(stage.notices.iter().all(|(_, notice)| *notice != Notice::Sealed), "it is stopped again");
    }
}

#[test]
fn a_former_crew_that_has_been_confirmed_leaves_the_later_ones_disks_alone() {
    let (story, real) = confirmed_while_the_later_disks_were_away();
    for (host, before) in REAL.into_iter().zip(real) {
        let (disk, last) = (&story.stage.hosts[host].disk, before.entries.last().unwrap());
        assert!(disk.entries.contains(last) || disk.bases.keys().any(|&base| base >= last.position));
        assert!(!disk.is_retired() && story.stage.emissions.last().unwrap().1 != host);
    }
}

/// A close by force reached one follower and failed. The others replaced it, and went on serving.
#[test]
fn a_power_cut_does_not_delete_a_session_that_outlived_a_failed_close() {
    let mut stage = Stage::without_clients();
    stage.run(600);
    assert_eq!(stage.operate(2, Request::Discard(stage.spec.id())), Response::Done);
    stage.run(100);
    stage.kill(2);
    stage.wanted = vec![0, 1, 3];
    stage.run_until("it is replaced", |stage| stage.voters(0) == Some(vec![0, 1, 3]));
    let client = stage.join(1);
    stage.send_many(client, "input", 5);
    stage.expect_exact_service(client);
    stage.quit(client);

    (0..4).for_each(|host| stage.restart_with(host, stage.hosts[host].disk.clone()));
    stage.run(5000);
    assert!(!stage.is_deleted(), "acknowledged inputs are deleted");
    assert!(stage.source().is_some());
}

/// O906. No host is free to replace that follower.
#[test]
fn one_voters_tombstone_does_not_delete_what_the_others_acknowledged() {
    let mut stage = Stage::without_clients();
    stage.run(600);
    assert_eq!(stage.operate(2, Request::Discard(stage.spec.id())), Response::Done);
    stage.run(100);
    stage.kill(2);
    let client = stage.join(1);
    stage.send_many(client, "input", 5);
    stage.expect_exact_service(client);

    stage.restart_with_disks(stage.disks());
    stage.send(client, "after");
    stage.expect_exact_service(client);
}

/// O907.
#[test]
fn a_crew_whose_work_is_given_up_saves_it() {
    give_up_a_crew(|_| ());
}

/// O1240.
#[test]
fn a_crew_whose_work_is_given_up_saves_it_although_the_session_has_closed_since() {
    give_up_a_crew(|stage| {
        stage.close(false);
        stage.run(15_000);
        assert!(stage.disks().iter().all(Disk::is_retired));
    });
}

/// O907.
#[test]
fn an_accepted_loss_ends_at_the_mark_that_the_operator_was_shown() {
    let mut story = moved_on();
    let shown = story.stage.mark(0).unwrap();
    story.stage.send(story.present, "after the look");
    story.stage.settle(story.present);
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    let stage = &mut story.stage;
    stage.run(5000);
    stage.await_being_behind_the_stations();
    let accept = |mark| Resume { accept_loss: true, up_to: Some(mark), ..Resume::default() };
    assert_eq!(stage.resume(accept(shown)), Response::Done);
    stage.run(5000);
    assert!(matches!(stage.state(), Some(State::BehindStations(_))));

    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let highest = stage.mark(0).max(stage.mark(1)).unwrap();
    let show = |mark| stage.operate(source, Request::ShowLoss { session, mark }) == Response::Done;
    assert_eq!([shown, highest, highest].map(show), [true, false, true]);
    assert_eq!(stage.resume(accept(highest)), Response::Done);
    stage.await_state(|state| *state == State::Serving);
}

fn give_up_a_crew(before_it_returns: fn(&mut Stage)) {
    let mut story = moved_on();
    story.stage.quit(story.present);
    let acknowledged = story.stage.status(3).unwrap().committed;
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story.stage.accept_what_the_stations_miss();
    story.return_and_send();
    let Story { mut stage, away, .. } = story;
    stage.settle(away);
    before_it_returns(&mut stage);

    REAL.into_iter().for_each(|host| stage.start(host));
    stage.run_until("they retire", |stage| REAL.iter().all(|&host| stage.hosts[host].disk.is_retired()));
    let has_saved = |host: &usize| stage.hosts[*host].set_aside.iter().any(|end| end.index >= acknowledged);
    assert!(REAL.into_iter().filter(has_saved).count() >= 2);
}

/// The later crew deleted the session without a source, so no log records the close.
#[test]
fn a_former_crew_is_deleted_by_the_tombstones_of_a_later_one_that_was_discarded() {
    let mut story = moved_on();
    let discard = Request::Discard(story.stage.spec.id());
    REAL.into_iter().for_each(|host| drop(story.stage.operate(host, discard.clone())));
    story.stage.intercept(|from, to, _| if (from < 3) == (to < 3) { Fate::Deliver } else { Fate::Lose });
    story.stage.wanted = vec![0, 1, 2];
    story.bring_back_the_founders(Disk::default());
    story.stage.run(2000);
    assert!(story.founders_state().is_some_and(|state| state.is_unconfirmed()));
    story.stage.heal();
    story.stage.run(10_000);
    assert!(story.stage.is_deleted(), "{:?}", story.founders_state());
}

#[test]
fn a_close_of_the_crew_that_carried_on_ends_its_client_although_its_term_has_jumped() {
    let mut story = moved_on();
    story.stage.quit(story.present);
    REAL.into_iter().for_each(|host| story.stage.kill(host));
    story.stage.wanted = vec![0, 1, 2];
    story.stage.applied.clear();
    story.bring_back_the_founders(story.old[2].clone());
    story.stage.accept_what_the_stations_miss();
    story.return_and_send();
    let Story { mut stage, away, .. } = story;
    stage.settle(away);

    let (source, session) = (stage.source().unwrap(), stage.spec.id());
    let term = stage.status(source).unwrap().term;
    let message = wire::PeerMessage { session, body: PeerBody::GivenUp(term) };
    stage.hosts[source].inbox.push_back(Input::Peer { from: HostId(3), message });
    stage.run(2000);
    stage.send(away, "after the jump");
    stage.expect_exact_service(away);
    assert!(stage.emissions.last().unwrap().2 > term + 1000);
    stage.processes[away].cut_off = true;
    stage.run(3000);
    stage.close(false);
    stage.run_until("the deletion", |stage| stage.disks().iter().all(Disk::is_retired));
    stage.processes[away].cut_off = false;
    assert_eq!(stage.final_refusal(away).reason, Reason::Ended(Ending::Discarded));
}

/// Known issue O3200: the founders have all answered each other, and the hosts that know better have had no time to.
#[test]
#[should_panic(expected = "said to be recovering")]
fn a_former_crew_tells_no_client_of_a_recovery_before_other_hosts_could_answer() {
    let mut story = moved_on();
    story.stage.intercept(|from, to, _| if from.max(to) < 3 { Fate::Deliver } else { Fate::Lose });
    (0..2).for_each(|station| story.stage.stations[station].frozen = true);
    let guest = story.stage.open(7, statite_protocol::Start::Fresh);
    story.stage.send(guest, "input");
    story.stage.run(4000);
    assert_eq!(story.stage.processes[guest].reason(), Some(&Reason::Unreachable));
    story.bring_back_the_founders(story.old[2].clone());
    for _ in 0..45 {
        story.stage.run(10);
        let reason = story.stage.processes[guest].reason();
        assert!(reason != Some(&Reason::Recovering), "a running session is said to be recovering");
    }
}
