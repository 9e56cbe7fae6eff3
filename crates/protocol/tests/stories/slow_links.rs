//! When a client on a slow link is refused, and when it is not.

use statite_protocol::MAX_PAYLOAD;
use statite_protocol::wire::Reason;

use crate::stage::{Pid, Stage};

fn behind_a_radio(up_kbit: Option<u64>, down_kbit: Option<u64>) -> (Stage, Pid) {
    let mut stage = Stage::without_clients();
    let pid = stage.join(1);
    (stage.processes[pid].uplink.kbit, stage.processes[pid].downlink.kbit) = (up_kbit, down_kbit);
    stage.run(500);
    (stage, pid)
}

/// Offers so many bytes at once, in inputs of these sizes in turn. The app sends each back.
fn offer_a_backlog(stage: &mut Stage, pid: Pid, sizes: &[usize], bytes: usize) {
    for size in sizes.repeat(bytes.div_ceil(sizes.iter().sum())) {
        stage.send(pid, format!("broadcast {}", "x".repeat(size - 10)));
    }
}

#[track_caller]
fn expect_no_refusal(up_kbit: Option<u64>, down_kbit: Option<u64>, sizes: &[usize]) {
    let (mut stage, pid) = behind_a_radio(up_kbit, down_kbit);
    offer_a_backlog(&mut stage, pid, sizes, 700 * up_kbit.or(down_kbit).unwrap() as usize);
    stage.expect_exact_service(pid);
    let (refusals, largest) = (&stage.processes[pid].refusals, sizes.iter().max());
    assert_eq!(
        refusals,
        &[],
        "refused with no fault on {up_kbit:?} and {down_kbit:?}, with {largest:?} bytes"
    );
}

#[test]
fn a_backlog_that_fills_either_way_is_no_fault() {
    for kbit in [1000, 4000].map(Some) {
        expect_no_refusal(kbit, None, &[1000]);
        expect_no_refusal(None, kbit, &[1000]);
    }
}

/// Known issue T12: the two least windows delay a hello as a fault would.
#[test]
#[should_panic(expected = "refused with no fault")]
fn nor_is_one_that_fills_a_narrow_link_both_ways() {
    expect_no_refusal(Some(500), Some(500), &[8000]);
}

/// Known issue T12: it has no neighbour of its size to be compared with.
#[test]
#[should_panic(expected = "refused with no fault")]
fn nor_is_a_large_payload_among_small_ones() {
    expect_no_refusal(Some(1000), None, &[vec![1000; 100], vec![MAX_PAYLOAD], vec![1000; 550]].concat());
}

/// T1500. The hellos wait behind each input, so the client counts as away when it arrives.
#[test]
fn an_input_that_takes_seconds_is_run() {
    let (mut stage, pid) = behind_a_radio(Some(200), None);
    offer_a_backlog(&mut stage, pid, &[MAX_PAYLOAD], MAX_PAYLOAD);
    stage.expect_exact_service(pid);
}

/// Known issue T1500.
#[test]
#[should_panic(expected = "the link could have carried them")]
fn inputs_that_take_seconds_each_get_most_of_their_link() {
    let (mut stage, pid) = behind_a_radio(Some(200), None);
    offer_a_backlog(&mut stage, pid, &[MAX_PAYLOAD], 3 * MAX_PAYLOAD);
    stage.run(16_000);
    let moves =
        stage.notices.iter().filter(|(_, it)| matches!(it, statite_protocol::Notice::Fencing { .. })).count();
    let saved = stage.processes[pid].acknowledged;
    assert_eq!(saved, 3, "the link could have carried them twice, and the session made {moves} moves");
}

/// T23. The outputs of its next input wait behind those that it has missed.
#[test]
fn a_client_that_returns_to_many_outputs_is_served_or_refused_within_2_s() {
    for mib in [3, 8] {
        let (mut stage, pid) = behind_a_radio(None, Some(8000));
        let colleague = stage.join(2);
        stage.processes[pid].cut_off = true;
        stage.run(3000);
        stage.send_many(colleague, "shout", mib);
        stage.expect_exact_service(colleague);
        stage.processes[pid].cut_off = false;
        stage.send(pid, "it is back");
        stage.run(2000);
        assert_eq!(stage.processes[pid].reason(), Some(&Reason::Behind), "{mib} MiB");
        stage.expect_exact_service(pid);
        stage.run(300);
        assert_eq!((stage.processes[pid].reason(), stage.processes[pid].refusals.len()), (None, 2));
    }
}
