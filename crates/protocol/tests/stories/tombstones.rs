//! A closed session's last voters replace the tombstones that they lose.

use statite_protocol::Owner;
use statite_protocol::wire::{Request, Response, Trace};
use statite_protocol::{HostId, Input};

use crate::stage::{Disk, Stage};

/// Also returns the disks from before the close.
fn deleted(is_logged: bool) -> (Stage, [Disk; 3]) {
    let mut stage = Stage::without_clients();
    stage.run(1000);
    let old = stage.disks();
    if is_logged {
        stage.close(false);
    } else {
        (0..3).for_each(|host| _ = stage.operate(host, Request::Discard(stage.spec.id())));
    }
    stage.run_until("the deletion", |stage| stage.is_deleted());
    stage.run(200_000);
    (stage, old)
}

#[test]
fn a_closed_session_stays_closed_if_its_voters_lose_their_tombstones_at_different_times() {
    for is_logged in [true, false] {
        let (mut stage, [first, second, _]) = deleted(is_logged);
        stage.restart_with(2, Disk::default());
        (0..2).for_each(|host| stage.hosts[host].inbox.push_back(Input::Connected(HostId(2))));
        stage.run(3000);
        let third = stage.hosts[2].disk.clone();
        stage.restart_with_disks([first, second, third]);
        stage.run(3000);
        assert!(stage.is_deleted() && stage.source().is_none());
    }
}

#[test]
fn a_tombstone_outlasts_every_disk_although_no_new_one_is_announced() {
    let (mut stage, _) = deleted(true);
    for host in 0..3 {
        stage.restart_with(host, Disk::default());
        stage.run(63_000);
        assert!(stage.hosts[host].disk.is_retired());
    }
}

#[test]
fn a_copied_tombstone_records_no_owner() {
    let (mut stage, _) = deleted(true);
    stage.restart_with(2, Disk::default());
    stage.run(63_000);
    stage.cut_power();
    let session = stage.spec.id();
    assert!(matches!(stage.operate(2, Request::Inspect(session)), Response::Trace(Trace::Retired(_))));
    let store = || Request::StoreOwner { session, owner: Owner { epoch: 1, session } };
    assert!(matches!(stage.operate(2, store()), Response::Refused(_)));
    assert!(matches!(stage.operate(1, store()), Response::Pending));
}

#[test]
fn a_forced_close_that_reached_one_voter_is_not_copied() {
    let mut stage = Stage::without_clients();
    stage.run(1000);
    (1..3).for_each(|host| stage.kill(host));
    stage.operate(0, Request::Discard(stage.spec.id()));
    stage.restart_with(2, Disk::default());
    stage.run(63_000);
    assert!(!stage.hosts[2].disk.is_retired());
}
