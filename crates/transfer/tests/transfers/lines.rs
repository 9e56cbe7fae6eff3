//! Catching up from a cut that the donor has kept.

use super::*;

#[test]
fn each_round_carries_only_the_lines_that_changed_and_a_cut_serves_once() {
    let (world, donor, receiver, _) = pair(2500.0, 0.0, 16);
    let fetch = receiver.fetch_as(BaseKind::KeptCut, session(0), 0, NOW);
    let first = fetch.end().0.unwrap().cut;
    let mut copy = Base::load(session(0), POSITION, &receiver.store.bases).unwrap().image;
    // Another base must not take the kept cut's memory.
    donor.run(session(1), memory(1, 1));
    receiver.fetch(session(1), 0, NOW).end().0.unwrap();

    let (mut state, mut cut) = (memory(0, 16).to_vec(), first);
    let manager = &receiver.transfer_manager;
    let round = |since, copy: &mut _| {
        manager.delta_sync_unless(session(0), HostId(0), Some(since), copy, || false, |_| true)
    };
    for mib in [17, 12, 16] {
        state.resize(mib << 20, 0);
        state.iter_mut().step_by(PAGE).for_each(|byte| *byte = byte.wrapping_add(1));
        donor.run(session(0), Arc::new(state.clone()));
        let before = bytes_sent(&world);
        cut = round(cut, &mut copy).unwrap().2;
        assert_eq!(copy.hash(), image(b"header", &state).hash());
        assert!(bytes_sent(&world) - before < 1 << 20, "every page has changed, but little of each");
    }
    assert!(!round(first, &mut copy).unwrap_err().spoiled);
    assert_eq!(copy.hash(), image(b"header", &state).hash());
}

/// A request that is repeated can be cut twice, so its id does not prove which of the cuts the receiver has.
#[test]
fn lines_are_refused_by_a_copy_that_is_not_the_kept_cut() {
    let (_world, donor, receiver, _) = pair(2500.0, 0.0, 1);
    // Room for the cut is enough to keep it, even while its last pieces leave.
    *donor.apps.spare_memory.lock() = 1 << 20;
    std::thread::sleep(std::time::Duration::from_millis(100));
    let cut = receiver.fetch_as(BaseKind::KeptCut, session(0), 0, NOW).end().0.unwrap().cut;
    let mut copy = Base::load(session(0), POSITION, &receiver.store.bases).unwrap().image;
    copy.memory_mut()[77] ^= 1;
    let manager = &receiver.transfer_manager;
    let error = manager
        .delta_sync_unless(session(0), HostId(0), Some(cut), &mut copy, || false, |_| true)
        .unwrap_err();
    assert!(!error.spoiled && error.to_string().contains("not this copy's state"), "{error}");
}

#[test]
fn lines_that_miss_a_change_spoil_the_copy() {
    let (_world, donor, receiver, _) = pair(2500.0, 0.0, 1);
    let cut = receiver.fetch_as(BaseKind::KeptCut, session(0), 0, NOW).end().0.unwrap().cut;
    let mut copy = Base::load(session(0), POSITION, &receiver.store.bases).unwrap().image;
    donor.run(
        session(0),
        Arc::new(memory(0, 1).iter().enumerate().map(|(at, byte)| byte ^ u8::from(at % PAGE == 0)).collect()),
    );
    *donor.apps.blind_spot.lock() = Some(7 * PAGE);
    let manager = &receiver.transfer_manager;
    let error = manager
        .delta_sync_unless(session(0), HostId(0), Some(cut), &mut copy, || false, |_| true)
        .unwrap_err();
    assert!(error.spoiled && error.to_string().contains("differs from the donor's"), "{error}");
}

#[test]
fn a_donor_keeps_no_cut_that_its_copies_leave_no_memory_for() {
    let (_world, donor, receiver, _) = pair(2500.0, 0.0, 1);
    let cut = receiver.fetch_as(BaseKind::KeptCut, session(0), 0, NOW).end().0.unwrap().cut;
    let mut copy = Base::load(session(0), POSITION, &receiver.store.bases).unwrap().image;
    *donor.apps.spare_memory.lock() = 1 << 19;
    std::thread::sleep(std::time::Duration::from_millis(200));
    // Once the donor has answered this, it has looked at its memory again.
    receiver.fetch(session(9), 0, NOW).end().0.unwrap_err();
    let manager = &receiver.transfer_manager;
    let error = manager
        .delta_sync_unless(session(0), HostId(0), Some(cut), &mut copy, || false, |_| true)
        .unwrap_err();
    assert!(error.to_string().contains("no longer has that cut"), "{error}");
}
