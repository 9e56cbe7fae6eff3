//! A close says that it keeps the outputs of a headset which left without confirming them. Only the terminal's memory once
//! knew that, so they were deleted soon after its station had restarted (O1984).

use statite_protocol::wire::{Reason, State};
use statite_protocol::{ClientId, Ending, Seq, time_to_drain};

use crate::stage::{Pid, Stage};

const OUTPUTS: usize = 1000;

/// The terminal has died since. Also returns the least time for which the outputs are kept, in milliseconds.
fn closed_with_outputs_kept() -> (Stage, Pid, u64) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    stage.processes[pid].hoards = true;
    stage.processes[pid].client.set_forwarded(Seq(0));
    stage.send_many(pid, "plain", OUTPUTS);
    stage.expect_exact_service(pid);
    stage.processes[pid].client.set_seems_forwarded(Seq(OUTPUTS as u64));
    stage.close(false);
    stage.final_refusal(pid);
    stage.processes[pid].client.set_recipient_left();
    stage.await_state(|state| *state == State::Closed);
    assert_eq!(stage.status(0).unwrap().unconfirmed_clients, [ClientId(1)]);
    stage.quit(pid);
    let kept_for = time_to_drain(stage.processes[pid].client.unconfirmed_bytes()).as_millis() as u64;
    assert!(kept_for > 15_000, "any closed session stays for nearly {kept_for} ms");
    (stage, pid, kept_for)
}

#[test]
fn kept_outputs_outlast_their_terminal_and_any_restart_of_hosts() {
    for fault in [|_: &mut Stage| (), Stage::restart_source, Stage::cut_power] {
        let (mut stage, pid, kept_for) = closed_with_outputs_kept();
        stage.run(1500);
        fault(&mut stage);
        stage.run(kept_for);
        let returned = stage.reopen(pid, OUTPUTS, 0);
        assert_eq!(stage.final_refusal(returned).reason, Reason::Ended(Ending::Closed));
        assert_eq!(stage.processes[returned].outputs, stage.processes[pid].outputs);
    }
}

#[test]
fn kept_outputs_are_deleted_after_their_time_even_if_no_source_stays_for_long() {
    let (mut stage, _, kept_for) = closed_with_outputs_kept();
    for next in [1, 2, 0].into_iter().cycle().take(kept_for as usize / 4000 + 1) {
        stage.run(5000);
        stage.wanted_source = Some(next);
    }
    stage.run_until("every host has deleted the session", |stage| stage.is_deleted());
}
