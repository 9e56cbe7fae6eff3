//! More output than a client may hold. One that confirms promptly is never removed for it.

use statite_protocol::wire::Reason;
use statite_protocol::{ClientId, Event, Removal};

use crate::stage::{Disk, HOP, Stage};

fn inputs_run(stage: &mut Stage) -> usize {
    stage.history().iter().filter(|(event, _)| matches!(event, Event::Input { .. })).count()
}

#[test]
fn a_burst_while_the_followers_stall_waits_for_its_sender() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.stall_followers(true);
    stage.send_many(pid, "flood", 40);
    stage.run(300);
    assert!((4..=6).contains(&inputs_run(&mut stage)));
    stage.stall_followers(false);
    stage.expect_exact_service(pid);
    assert_eq!(stage.processes[pid].refusals, []);
}

/// Each datagram carries the whole acknowledgement, and only as many outputs as fit. So whoever stops listening
/// during a backlog may have acknowledgements without outputs. Those outputs are as safe as any.
#[test]
fn outputs_that_an_acknowledgement_has_overtaken_survive_the_source_and_its_disk() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    let earlier = stage.processes[pid].outputs.len();
    stage.send_many(pid, "input", 2000);
    stage.run_until("an acknowledgement is far ahead", |stage| {
        stage.lose_after_first_datagram();
        let process = &stage.processes[pid];
        process.acknowledged >= process.outputs.len() - earlier + 100
    });
    assert_eq!(stage.processes[pid].refusal(), None);
    stage.restart_with(0, Disk::default());
    stage.run_until("another host serves", |stage| stage.source().is_some());
    stage.expect_exact_service(pid);
}

/// Each sender keeps within its own limit, and the listener's link is no faster than one of theirs.
#[test]
fn a_burst_of_broadcasts_waits_for_another_client_that_is_prompt() {
    let mut stage = Stage::without_clients();
    let [sender, listener] = [1, 2].map(|client| stage.join(client));
    stage.stall_followers(true);
    stage.send_many(sender, "shout", 50);
    stage.run(300);
    stage.stall_followers(false);
    while !stage.processes[sender].is_saved() {
        for (cut_off, milliseconds) in [(true, 400), (false, 40)] {
            stage.processes[listener].cut_off = cut_off;
            stage.run(milliseconds);
        }
        assert!(stage.now < 120_000 && stage.processes[listener].refusals.is_empty());
    }
    stage.expect_exact_service(listener);
}

#[test]
fn a_client_that_stops_confirming_holds_up_only_its_own_inputs() {
    let mut stage = Stage::without_clients();
    let [hoarder, other] = [1, 2].map(|client| stage.join(client));
    stage.processes[hoarder].hoards = true;
    stage.send_many(hoarder, "flood", 10);
    stage.run(3000);
    assert!(stage.processes[hoarder].congested && inputs_run(&mut stage) <= 6);
    stage.send_many(other, "input", 10);
    stage.expect_exact_service(other);
    stage.processes[hoarder].hoards = false;
    stage.expect_exact_service(hoarder);
    stage.run(500);
    assert!(!stage.processes[hoarder].congested);
}

#[test]
fn a_client_that_takes_no_broadcasts_is_removed_so_that_the_others_can_go_on() {
    for is_cut_off in [false, true] {
        let mut stage = Stage::without_clients();
        let [sender, slow] = [1, 2].map(|client| stage.join(client));
        (stage.processes[slow].hoards, stage.processes[slow].cut_off) = (true, is_cut_off);
        stage.send_many(sender, "shout", 34);
        stage.settle(sender);
        stage.processes[slow].cut_off = false;
        assert_eq!(stage.final_refusal(slow).reason, Reason::Removed(Removal::FellBehind));
    }
}

/// Its last inputs and its removal are in the log, and the committed ledger shows neither.
#[test]
fn a_source_that_rebuilds_its_copy_does_not_run_a_removed_clients_inputs_again() {
    let mut stage = Stage::without_clients();
    let [sender, slow] = [1, 2].map(|client| stage.join(client));
    stage.hosts[1..].iter_mut().for_each(|host| host.copy_stalled = true);
    stage.processes[slow].cut_off = true;
    stage.send_many(sender, "shout", 31);
    stage.expect_exact_service(sender);
    stage.run(600);
    stage.stall_followers(true);
    stage.send(sender, "shout");
    stage.send(sender, "trap");
    stage.run_until("the client is removed", |stage| stage.ledger().clients.departed(ClientId(2)).is_some());
    let emitted = stage.emissions.len();
    (stage.processes[slow].cut_off, stage.processes[slow].hoards) = (false, true);
    stage.run(300);
    assert_eq!(stage.emissions.len(), emitted, "a client was served from a ledger that is out of date");
    stage.stall_followers(false);
    assert_eq!(stage.final_refusal(slow).reason, Reason::Removed(Removal::FellBehind));
}

#[test]
fn inputs_that_cannot_be_run_yet_are_pushed_back_and_none_is_lost() {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.hosts[0].copy_stalled = true;
    (0..60).for_each(|byte| stage.send(pid, vec![byte; 60_000]));
    stage.run(200);
    assert!(stage.processes[pid].congested);
    stage.hosts[0].copy_stalled = false;
    stage.expect_exact_service(pid);
    assert!(!stage.processes[pid].congested);
}

/// Each new source treated the client that was behind as prompt for a second, and held up every turn for it. The
/// others complained within that second, so the session moved again, without end.
#[test]
fn a_client_that_is_far_behind_does_not_hold_up_every_new_source() {
    for (is_cut_off, longest_wait) in [(true, 200), (false, 200)] {
        let mut stage = Stage::without_clients();
        let [sender, slow] = [1, 2].map(|client| stage.join(client));
        stage.processes[slow].hoards = true;
        stage.send_many(sender, "shout", 20);
        stage.expect_exact_service(sender);
        stage.run(600);
        stage.processes[slow].cut_off = is_cut_off;
        stage.run(700);
        stage.move_to(1);
        let (moved_at, term) = (stage.now, stage.status(1).unwrap().term);
        stage.send(sender, "after");
        stage.settle(sender);
        assert!(stage.now - moved_at < longest_wait, "the sender waited {} ms", stage.now - moved_at);
        assert_eq!(stage.status(1).unwrap().term, term);
    }
}

/// A confirmation is usually sent with the next input or hello, and logged with the next entry. Here none is
/// coming, and the simulator once found a client unserved for the 300 ms that those waits can add.
#[test]
fn a_confirmation_that_ends_back_pressure_is_sent_and_logged_at_once() {
    // One of these falls just after a hello.
    for delay in [1000, 1050] {
        let mut stage = Stage::without_clients();
        let [hoarder, other] = [1, 2].map(|client| stage.join(client));
        stage.processes[hoarder].hoards = true;
        stage.send_many(hoarder, "flood", 10);
        stage.run(delay);
        stage.send(other, "input");
        stage.settle(other);
        let before = inputs_run(&mut stage);
        stage.processes[hoarder].hoards = false;
        stage.run(8 * HOP);
        assert!(inputs_run(&mut stage) > before);
    }
}
