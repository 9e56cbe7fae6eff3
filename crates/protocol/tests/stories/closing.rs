//! An operator's close, which deletes nothing until all that is owed has been delivered.

use statite_protocol::wire::{Reason, Refusal, Request, Response, Resume, State, Trace};
use statite_protocol::{ClientId, Ending, Event, Index, Saving, Seq, Start};

use crate::stage::{Pid, Stage};

const CLOSED: Reason = Reason::Ended(Ending::Closed);

fn with_twenty_effects_owed() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.sink_away = true;
    stage.send_many(pid, "effect", 20);
    stage.settle(pid);
    (stage, pid)
}

fn is_closing(state: &State) -> bool {
    matches!(state, State::Closing { .. })
}

fn expect_deletion(stage: &mut Stage) {
    stage.run_until("every host has deleted the session", |stage| stage.is_deleted());
}

#[test]
fn a_close_waits_for_the_sink_through_a_handover_and_a_kill() {
    let (mut stage, pid) = with_twenty_effects_owed();
    stage.close(false);
    assert_eq!(stage.final_refusal(pid), Refusal { reason: CLOSED, saved_through: Seq(20) });
    stage.move_to(1);
    stage.run(1000);
    stage.restart_source();
    stage.run(12_000);
    assert_eq!(stage.state(), Some(State::Closing { clients: vec![], unconfirmed: false }));
    assert!(matches!(stage.resume(Resume::default()), Response::Refused(_)));

    stage.sink_away = false;
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.applied, stage.processes[pid].inputs);
    let answers = stage.history().into_iter().filter(|(event, _)| matches!(event, Event::Answer { .. }));
    assert!(answers.map(|(_, has_run)| has_run).eq([false; 20]));
    expect_deletion(&mut stage);
}

#[test]
fn a_suspended_session_delivers_its_effects_before_it_closes() {
    let (mut stage, pid) = with_twenty_effects_owed();
    stage.send_many(pid, "trap", 3);
    stage.await_state(|state| matches!(state, State::Suspended { .. }));
    stage.close(false);
    assert_eq!(stage.final_refusal(pid), Refusal { reason: CLOSED, saved_through: Seq(23) });
    let newcomer = stage.open(2, Start::Fresh);
    assert_eq!(stage.final_refusal(newcomer).reason, CLOSED);
    stage.sink_away = false;
    expect_deletion(&mut stage);
    assert_eq!(stage.applied.len(), 20);
}

#[test]
fn a_forced_close_abandons_what_is_owed() {
    let (mut stage, _) = with_twenty_effects_owed();
    stage.close(false);
    stage.await_state(is_closing);
    stage.close(true);
    stage.await_state(|state| *state == State::Closed);
    stage.sink_away = false;
    expect_deletion(&mut stage);
    assert_eq!(stage.applied.len(), 1);
}

#[test]
fn a_closed_session_is_deleted_even_if_no_source_stays_for_long() {
    let mut stage = Stage::serving();
    stage.close(true);
    stage.await_state(|state| *state == State::Closed);
    for next in [1, 2, 0] {
        stage.run(5000);
        stage.wanted_source = Some(next);
    }
    stage.run(1000);
    assert!(stage.is_deleted());
}

#[test]
fn a_close_runs_no_more_inputs_and_tells_the_client_exactly_how_far_it_got() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    while stage.processes[pid].refusal().is_none() && stage.now < 2000 {
        stage.send_many(pid, "effect", 1);
        stage.run(1);
        if stage.processes[pid].inputs.len() == 50 {
            stage.close(false);
        }
    }
    expect_deletion(&mut stage);
    let process = &stage.processes[pid];
    let saved = process.refusal().unwrap().saved_through.0 as usize;
    assert!((40..=50).contains(&saved), "{saved}");
    assert_eq!((&stage.applied[..], process.outputs.len()), (&process.inputs[..saved], saved));
}

#[test]
fn a_close_waits_for_a_connected_client_to_have_its_outputs_but_not_for_an_absent_one() {
    let mut stage = Stage::without_clients();
    let [connected, absent] = [1, 2].map(|client| stage.join(client));
    stage.quit(absent);
    stage.send_many(connected, "shout", 3);
    stage.settle(connected);
    stage.close(false);
    let waiting = State::Closing { clients: vec![ClientId(1)], unconfirmed: false };
    stage.await_state(|state| *state == waiting);
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.processes[connected].outputs.len(), 3 * 17);
    assert_eq!(stage.final_refusal(connected).reason, CLOSED);
}

/// Its effects may be from another history than the service has seen.
fn expect_closing_without_a_mark(stage: &mut Stage) {
    assert_eq!(stage.state(), Some(State::Unmarked { has_stations: true }));
    let source = stage.source().unwrap();
    assert!(stage.status(source).unwrap().is_closing);
}

#[test]
fn a_recovered_session_does_not_close_by_itself_until_its_log_is_confirmed() {
    for force in [false, true] {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        stage.processes[pid].cut_off = true;
        stage.cut_power();
        stage.run(10);
        stage.restart_stations_with(vec![Default::default(); 2]);
        stage.await_state(|state| matches!(state, State::Unmarked { .. }));
        stage.close(false);
        stage.run(12_000);
        expect_closing_without_a_mark(&mut stage);
        if force {
            stage.close(true);
            stage.await_state(|state| *state == State::Closed);
        } else {
            assert_eq!(stage.seed_mark(), Response::Done);
        }
        stage.processes[pid].cut_off = false;
        assert_eq!(stage.final_refusal(pid).reason, CLOSED);
        assert!(!stage.is_deleted());
        expect_deletion(&mut stage);
    }
}

/// A client that is told of the close leaves for good, whatever is still owed.
#[test]
fn a_recovered_session_whose_clients_were_told_of_the_close_delivers_its_effects_without_them() {
    let (mut stage, pid) = with_twenty_effects_owed();
    stage.close(false);
    stage.run_until("the client is told", |stage| stage.processes[pid].refusal().is_some());
    stage.quit(pid);
    stage.cut_power();
    stage.await_state(|state| *state == State::Closing { clients: vec![], unconfirmed: true });
    stage.sink_away = false;
    expect_deletion(&mut stage);
    assert_eq!(stage.applied, stage.processes[pid].inputs);
}

/// Otherwise a recovery just then would have neither that note nor a client to confirm it.
#[test]
fn a_client_is_not_told_of_a_close_until_the_log_notes_that_it_is_committed() {
    let (mut stage, pid) = with_twenty_effects_owed();
    stage.run(1000);
    stage.close(false);
    stage.await_state(is_closing);
    stage.stall_followers(true);
    stage.run(200);
    assert_eq!(stage.processes[pid].refusal(), None);
    stage.stall_followers(false);
    assert_eq!(stage.final_refusal(pid).reason, CLOSED);
}

/// The close was never committed, so for all that these disks show, the session went on without it.
#[test]
fn a_close_that_old_disks_hold_proves_nothing_by_itself() {
    let (mut stage, pid) = with_twenty_effects_owed();
    stage.run(1000);
    stage.stall_followers(true);
    stage.close(false);
    stage.run(50);
    let old = stage.disks();
    stage.quit(pid);
    stage.restart_with_disks(old);
    stage.run(10);
    stage.restart_stations_with(vec![Default::default(); 2]);
    stage.stall_followers(false);
    stage.sink_away = false;
    let applied = stage.applied.len();
    stage.run(12_000);
    expect_closing_without_a_mark(&mut stage);
    assert_eq!(stage.applied.len(), applied);

    assert_eq!(stage.resume(Resume { accept_loss: true, ..Resume::default() }), Response::Done);
    expect_deletion(&mut stage);
    assert_eq!(stage.applied.len(), 20);
}

/// The refusal would otherwise call the input saved, without saying that it changed nothing.
#[test]
fn a_client_hears_of_its_failed_input_before_it_hears_of_the_close() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.send(pid, "trap");
    stage.run(2);
    stage.processes[pid].cut_off = true;
    stage.run(200);
    stage.close(false);
    stage.run(200);
    stage.processes[pid].cut_off = false;
    assert_eq!(stage.final_refusal(pid), Refusal { reason: CLOSED, saved_through: Seq(1) });
    assert_eq!(stage.processes[pid].failed, [1]);
}

/// The new process does not repeat the earlier inputs, and so never learns of the failure.
#[test]
fn a_close_does_not_wait_to_tell_one_process_of_anothers_failed_input() {
    for delay in [0, 200] {
        let mut stage = Stage::without_clients();
        let first = stage.join(1);
        stage.send(first, "trap");
        stage.settle(first);
        stage.quit(first);
        let second = stage.reopen(first, 0, 0);
        stage.run(delay);
        stage.close(false);
        assert_eq!(stage.final_refusal(second), Refusal { reason: CLOSED, saved_through: Seq(0) });
    }
}

fn with_outputs_for_a_faded_client() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let [sender, faded] = [1, 2].map(|client| stage.join(client));
    stage.processes[faded].cut_off = true;
    stage.send_many(sender, "shout", 3);
    stage.settle(sender);
    (stage, faded)
}

#[test]
fn a_close_waits_for_a_client_that_is_silent_for_a_moment() {
    let (mut stage, faded) = with_outputs_for_a_faded_client();
    stage.run(700);
    stage.close(false);
    stage.run(500);
    assert!(stage.state().as_ref().is_some_and(is_closing));
    stage.processes[faded].cut_off = false;
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
}

fn log_saving(stage: &mut Stage, saving: Saving) {
    let request = Request::LogSaving { session: stage.spec.id(), saving };
    stage.run_until("the save is logged", |stage| {
        stage.source().is_some_and(|source| stage.operate(source, request.clone()) == Response::Done)
    });
}

fn save(stage: &mut Stage) {
    let source = stage.source().unwrap();
    let through = stage.status(source).unwrap().committed;
    log_saving(stage, Saving::Through(through));
}

#[test]
fn a_close_keeps_what_the_last_save_lacks_through_a_handover_and_a_power_cut() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    save(&mut stage);
    stage.send(pid, "after the save");
    stage.settle(pid);
    stage.close(false);
    assert_eq!(stage.final_refusal(pid), Refusal { reason: CLOSED, saved_through: Seq(1) });
    stage.move_to(1);
    stage.cut_power();
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Unsaved));
    save(&mut stage);
    expect_deletion(&mut stage);
}

#[test]
fn a_close_waits_for_a_save_that_is_announced_but_not_for_one_that_holds_everything() {
    for is_announced in [false, true] {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        stage.send(pid, "before the save");
        stage.settle(pid);
        save(&mut stage);
        if is_announced {
            log_saving(&mut stage, Saving::Awaited);
        }
        stage.close(false);
        stage.run(15_000);
        assert_eq!(stage.is_deleted(), !is_announced);
    }
}

/// Each command asks again and again until what it asks for is committed.
#[test]
fn commands_that_log_their_saves_at_once_do_not_undo_each_other() {
    let [early, late] = [2, 3].map(|index| Saving::Through(Index(index)));
    for (stronger, weaker) in [(late, early), (Saving::Awaited, late)] {
        let mut stage = Stage::without_clients();
        let (session, mut answers) = (stage.spec.id(), Vec::new());
        for saving in [weaker, stronger].repeat(3) {
            answers.push(stage.operate(0, Request::LogSaving { session, saving }));
            stage.run(50);
        }
        assert_eq!(answers[4..], [Response::Done, Response::Done]);
        log_saving(&mut stage, weaker);
        assert_eq!(stage.ledger().saving, stronger);
    }
}

#[test]
fn a_close_does_not_take_a_pause_of_its_hosts_for_a_clients_silence() {
    let (mut stage, faded) = with_outputs_for_a_faded_client();
    stage.close(false);
    stage.run(200);
    stage.hosts.iter_mut().for_each(|host| host.frozen = true);
    stage.run(5000);
    stage.hosts.iter_mut().for_each(|host| host.frozen = false);
    stage.run(200);
    stage.processes[faded].cut_off = false;
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
}

#[test]
fn a_close_does_not_take_a_gap_in_coverage_for_a_clients_silence() {
    let (mut stage, faded) = with_outputs_for_a_faded_client();
    stage.out_of_range = (0..6).collect();
    stage.await_state(|state| *state == State::OutOfRange);
    stage.close(false);
    stage.run(5000);
    assert!(stage.state().as_ref().is_some_and(is_closing), "{:?}", stage.state());
    (stage.out_of_range, stage.processes[faded].cut_off) = (Vec::new(), false);
    stage.await_state(|state| *state == State::Closed);
    stage.run(500);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
}

/// It has every acknowledgement and output, so its hello cannot show what it lacks.
#[test]
fn a_client_hears_of_an_input_that_failed_after_its_turn_before_it_hears_of_the_close() {
    let mut stage = Stage::without_clients();
    let [waiting, other] = [1, 2].map(|client| stage.join(client));
    stage.send(waiting, "begin");
    stage.expect_exact_service(waiting);
    stage.run(1000);
    stage.processes[waiting].cut_off = true;
    stage.send(other, "abandon");
    stage.settle(other);
    stage.close(false);
    stage.run(1000);
    stage.processes[waiting].cut_off = false;
    assert_eq!(stage.final_refusal(waiting), Refusal { reason: CLOSED, saved_through: Seq(1) });
    assert_eq!(stage.processes[waiting].failed, [1]);
}

/// The first process only says hello, as a terminal does for a headset whose link has faded.
#[test]
fn a_process_that_takes_over_during_a_close_is_not_told_closed_without_a_late_failure() {
    for pause in [0, 200, 500, 1000] {
        let mut stage = Stage::without_clients();
        let [first, other] = [1, 2].map(|client| stage.join(client));
        stage.send(first, "begin");
        stage.expect_exact_service(first);
        stage.send(other, "abandon");
        stage.settle(other);
        let outputs = stage.processes[first].outputs.len();
        stage.close(false);
        stage.run(pause);
        let second = stage.reopen(first, 1, outputs);
        let is_closed = stage.final_refusal(second).reason == CLOSED;
        assert!(!is_closed || stage.processes[second].failed == [1], "only `closed`, after {pause} ms");
    }
}

#[test]
fn a_process_that_takes_over_during_a_close_has_its_repeats_acknowledged_first() {
    for delay in [0, 1000] {
        let mut stage = Stage::without_clients();
        let first = stage.join(1);
        stage.processes[first].hoards = true;
        stage.send_many(first, "input", 10);
        stage.settle(first);
        stage.processes[first].cut_off = true;
        stage.send(first, "never run");
        let other = stage.join(2);
        stage.processes[other].starves = true;
        stage.send(other, "input");
        stage.run(200);
        stage.close(false);
        stage.run(200);
        let second = stage.reopen(first, 0, 0);
        stage.run(delay);
        stage.processes[first].inputs.clone().into_iter().for_each(|payload| stage.send(second, payload));
        assert_eq!(stage.final_refusal(second), Refusal { reason: CLOSED, saved_through: Seq(10) });
    }
}

#[test]
fn a_client_that_has_gone_for_good_holds_up_no_close_through_any_fault() {
    let faults: [fn(&mut Stage); 4] =
        [|_| {}, |stage| stage.kill(0), Stage::restart_source, Stage::cut_power];
    for (fault, last) in faults.into_iter().flat_map(|fault| [(fault, "abandon"), (fault, "trap")]) {
        let mut stage = Stage::without_clients();
        let [gone, other] = [1, 2].map(|client| stage.join(client));
        stage.send(gone, "begin");
        stage.settle(gone);
        stage.processes[gone].cut_off = true;
        // Three traps suspend the session.
        ["broadcast", last, last, last].into_iter().for_each(|payload| stage.send(other, payload));
        stage.settle(other);
        stage.close(false);
        stage.run(500);
        fault(&mut stage);
        assert_eq!(stage.final_refusal(other).reason, CLOSED);
    }
}

fn remember_save(stage: &mut Stage, host: usize) {
    let request = Request::RememberSave(stage.spec.id());
    stage.run_until("the save is remembered", |stage| stage.operate(host, request.clone()) == Response::Done);
}

#[track_caller]
fn expect_close_to_keep_a_later_input(stage: &mut Stage, pid: Pid) {
    stage.send(pid, "after the save");
    stage.settle(pid);
    stage.close(false);
    stage.run(15_000);
    assert_eq!(stage.state(), Some(State::Unsaved), "inputs were deleted");
}

#[test]
fn a_save_without_a_source_is_logged_by_the_next_one_and_outlives_the_host_that_gave_it() {
    for giver in 0..3 {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        (0..3).for_each(|host| stage.kill(host));
        stage.start(giver);
        remember_save(&mut stage, giver);
        stage.kill(giver);
        (0..3).for_each(|host| stage.start(host));
        stage.await_state(|state| *state == State::Serving);
        stage.run_until("it is logged", |stage| stage.status(giver).is_some_and(|it| !it.has_unlogged_save));
        stage.kill(giver);
        expect_close_to_keep_a_later_input(&mut stage, pid);
    }
}

/// Host 2 gives a save while it is cut off, and is replaced.
fn saved_from_a_host_that_is_cut_off() -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.isolate(2);
    remember_save(&mut stage, 2);
    stage.wanted = vec![0, 1, 3];
    stage.run_until("it is replaced", |stage| stage.voters(0).is_some_and(|it| !it.contains(&2)));
    (stage, pid)
}

#[test]
fn a_host_that_was_replaced_is_not_released_before_its_save_is_logged() {
    let (mut stage, pid) = saved_from_a_host_that_is_cut_off();
    stage.heal();
    stage.run_until("it is released", |stage| stage.status(2).is_none());
    stage.kill(2);
    expect_close_to_keep_a_later_input(&mut stage, pid);
}

#[test]
fn a_crew_that_is_not_confirmed_takes_a_save_over_from_a_host_that_it_leaves() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.processes[pid].cut_off = true;
    stage.cut_power();
    stage.await_state(State::is_unconfirmed);
    remember_save(&mut stage, 2);
    stage.wanted = vec![3, 4, 5];
    stage.move_to(3);
    stage.run_until("it may be stopped", |stage| stage.status(2).is_none_or(|it| !it.needs_host()));
    (0..3).for_each(|host| stage.restart_with(host, Default::default()));
    stage.processes[pid].cut_off = false;
    expect_close_to_keep_a_later_input(&mut stage, pid);
}

#[test]
fn a_close_names_the_silent_client_that_it_waits_for() {
    let (mut stage, _) = with_outputs_for_a_faded_client();
    stage.run(700);
    stage.close(false);
    stage.run(1500);
    assert_eq!(stage.state(), Some(State::Closing { clients: vec![ClientId(2)], unconfirmed: false }));
}

#[test]
fn a_client_that_returns_after_the_deletion_is_told_closed_only_if_it_has_all_its_outputs() {
    let mut stage = Stage::without_clients();
    let [sender, lacking, hoarder] = [1, 2, 3].map(|client| stage.join(client));
    (stage.processes[lacking].cut_off, stage.processes[hoarder].hoards) = (true, true);
    stage.send(sender, "broadcast");
    stage.run(500);
    stage.processes[hoarder].cut_off = true;
    stage.close(false);
    expect_deletion(&mut stage);
    stage.cut_power();
    (stage.processes[lacking].cut_off, stage.processes[hoarder].cut_off) = (false, false);
    assert_eq!(stage.final_refusal(hoarder).reason, CLOSED);
    assert_eq!(stage.final_refusal(lacking).reason, Reason::Ended(Ending::Discarded));
}

#[test]
fn a_closed_session_stays_through_handovers_for_a_client_that_has_returned_for_its_outputs() {
    let mut stage = Stage::without_clients();
    let [sender, faded] = [1, 2].map(|client| stage.join(client));
    stage.processes[faded].cut_off = true;
    stage.send_many(sender, "shout", 3);
    stage.settle(sender);
    stage.close(false);
    stage.await_state(|state| *state == State::Closed);
    (stage.processes[faded].cut_off, stage.processes[faded].starves) = (false, true);
    for next in [1, 2, 0] {
        stage.wanted_source = Some(next);
        stage.run(12_000);
    }
    stage.processes[faded].starves = false;
    assert_eq!(stage.final_refusal(faded).reason, CLOSED);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
    expect_deletion(&mut stage);
}

#[test]
fn a_client_that_never_heard_of_a_late_failure_is_not_told_closed_after_the_deletion() {
    let mut stage = Stage::without_clients();
    let [waiting, other] = [1, 2].map(|client| stage.join(client));
    stage.send(waiting, "begin");
    stage.expect_exact_service(waiting);
    stage.run(1000);
    stage.processes[waiting].cut_off = true;
    stage.send(other, "abandon");
    stage.settle(other);
    stage.close(false);
    expect_deletion(&mut stage);
    stage.processes[waiting].cut_off = false;
    assert_eq!(stage.final_refusal(waiting).reason, Reason::Ended(Ending::Discarded));
}

#[test]
fn a_client_whose_input_is_unfinished_is_not_told_closed() {
    for returns_after_the_deletion in [false, true] {
        let mut stage = Stage::without_clients();
        let [waiting, other] = [1, 2].map(|client| stage.join(client));
        stage.send(waiting, "begin");
        stage.expect_exact_service(waiting);
        stage.run(3000);
        stage.processes[waiting].cut_off = returns_after_the_deletion;
        stage.close(false);
        assert_eq!(crate::owed::kept_for(&mut stage).inputs, Some(1));
        log_saving(&mut stage, Saving::Unwanted);
        expect_deletion(&mut stage);
        stage.processes[waiting].cut_off = false;
        assert_eq!(stage.final_refusal(waiting).reason, Reason::Ended(Ending::Discarded));
        assert_eq!(stage.final_refusal(other).reason, Reason::Ended(Ending::Closed));
    }
}

#[test]
fn a_client_that_never_heard_that_its_input_failed_is_not_told_closed_after_the_deletion() {
    let mut stage = Stage::without_clients();
    let [informed, uninformed] = [1, 2].map(|client| stage.join(client));
    stage.send(informed, "trap");
    stage.settle(informed);
    stage.run(3000);
    stage.processes[informed].cut_off = true;
    stage.send(uninformed, "trap");
    stage.run_until("the input is sent", |stage| stage.history().len() > 4);
    stage.processes[uninformed].cut_off = true;
    stage.run(3000);
    assert_eq!(stage.ledger().clients.saved_through(ClientId(2)), Seq(1));
    assert!(!stage.processes[uninformed].is_saved());
    stage.close(false);
    expect_deletion(&mut stage);
    (stage.processes[informed].cut_off, stage.processes[uninformed].cut_off) = (false, false);
    assert_eq!(stage.final_refusal(informed).reason, CLOSED);
    assert_eq!(stage.final_refusal(uninformed).reason, Reason::Ended(Ending::Discarded));
}

#[test]
fn a_client_whose_input_a_recovery_lost_is_not_told_closed() {
    for (force, is_late) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut stage = Stage::without_clients();
        let pid = stage.join(1);
        stage.run(2000);
        let disks = stage.disks();
        stage.send(pid, "lost");
        stage.settle(pid);
        stage.processes[pid].cut_off = true;
        stage.restart_with_disks(disks);
        stage.await_being_behind_the_stations();
        if !force {
            stage.resume(Resume { accept_loss: true, ..Resume::default() });
            stage.await_state(|state| *state == State::Serving);
        }
        stage.close(force);
        stage.await_state(|state| *state == State::Closed);
        if is_late {
            expect_deletion(&mut stage);
        }
        stage.processes[pid].cut_off = false;
        let ending = if force || is_late { Ending::Discarded } else { Ending::Lost };
        assert_eq!(stage.final_refusal(pid).reason, Reason::Ended(ending));
    }
}

/// The first client has all its outputs, and the second was given up without any.
fn closed_with_outputs_owed() -> (Stage, [Pid; 2]) {
    let mut stage = Stage::without_clients();
    let [sender, faded] = [1, 2].map(|client| stage.join(client));
    stage.processes[faded].cut_off = true;
    stage.send_many(sender, "shout", 3);
    stage.settle(sender);
    stage.close(false);
    stage.await_state(|state| *state == State::Closed);
    stage.run(1000);
    (stage, [sender, faded])
}

#[test]
fn a_closed_session_keeps_its_outputs_through_power_cuts_however_late_a_host_returns() {
    let (mut stage, [_, faded]) = closed_with_outputs_owed();
    // A restored copy may be calling the service by now, so the recovery must not depend on it.
    stage.sink_away = true;
    (stage.processes[faded].cut_off, stage.processes[faded].starves) = (false, true);
    stage.cut_power();
    stage.wanted_source = Some(1);
    stage.run(12_000);
    stage.cut_power();
    stage.kill(2);
    stage.run(60_000);
    assert_eq!(stage.status(0).unwrap().state, Some(State::Closed));
    stage.start(2);
    stage.processes[faded].starves = false;
    assert_eq!(stage.final_refusal(faded).reason, CLOSED);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
    expect_deletion(&mut stage);
    for host in 0..3 {
        let trace = stage.operate(host, Request::Inspect(stage.spec.id()));
        assert!(matches!(trace, Response::Trace(Trace::Retired(it)) if it.progress.is_some()));
    }
}

fn expect_outputs_on_return(stage: &mut Stage, faded: Pid) {
    stage.processes[faded].cut_off = false;
    assert_eq!(stage.final_refusal(faded).reason, CLOSED);
    assert_eq!(stage.processes[faded].outputs.len(), 3 * 16);
    expect_deletion(stage);
}

#[test]
fn a_closed_session_does_not_count_an_outage_against_an_absent_client() {
    let outages: [fn(&mut Stage, bool); 3] = [
        |stage, is_on| stage.stations.iter_mut().for_each(|station| station.frozen = is_on),
        |stage, is_on| stage.hosts.iter_mut().for_each(|host| host.frozen = is_on),
        |stage, is_on| stage.out_of_range = (0..stage.hosts.len()).filter(|_| is_on).collect(),
    ];
    for outage in outages {
        let (mut stage, [_, faded]) = closed_with_outputs_owed();
        outage(&mut stage, true);
        stage.run(20_000);
        outage(&mut stage, false);
        stage.run(5000);
        expect_outputs_on_return(&mut stage, faded);
    }
}

#[test]
fn moves_neither_shorten_nor_lengthen_a_closed_sessions_wait_for_an_absent_client() {
    for (moves, is_kept) in [(4, true), (6, false)] {
        let (mut stage, [_, faded]) = closed_with_outputs_owed();
        for next in 1..=moves {
            stage.wanted_source = Some(next % 3);
            stage.run(2000);
        }
        assert_eq!(stage.is_deleted(), !is_kept);
        if is_kept {
            expect_outputs_on_return(&mut stage, faded);
        }
    }
}

#[test]
fn a_closed_session_that_cannot_be_recovered_is_deleted() {
    let (mut stage, [_, faded]) = closed_with_outputs_owed();
    let [kept, ..] = stage.disks();
    stage.restart_with_disks([kept, Default::default(), Default::default()]);
    stage.run_until("the deletion", |stage| stage.hosts[0].disk.is_retired());
    stage.processes[faded].cut_off = false;
    assert_eq!(stage.final_refusal(faded).reason, Reason::Ended(Ending::Discarded));
}

#[test]
fn discarding_a_closed_session_that_awaits_a_host_keeps_what_its_close_recorded() {
    let (mut stage, _) = closed_with_outputs_owed();
    stage.cut_power();
    stage.kill(2);
    stage.operate(0, Request::Discard(stage.spec.id()));
    let trace = stage.operate(0, Request::Inspect(stage.spec.id()));
    assert!(matches!(trace, Response::Trace(Trace::Retired(it)) if it.progress.is_some()));
}

#[test]
fn a_closed_session_that_awaits_a_host_tells_a_restore_what_its_tombstone_would() {
    let (mut stage, _) = closed_with_outputs_owed();
    stage.cut_power();
    stage.kill(2);
    let id = stage.spec.id();
    let before = stage.operate(0, Request::Callers(id));
    stage.operate(0, Request::Discard(id));
    assert_eq!(before, stage.operate(0, Request::Callers(id)));
}
