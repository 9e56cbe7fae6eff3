//! A commit needs only one follower, so a short stall of either should cost nothing.

use std::cell::RefCell;
use std::rc::Rc;

use statite_protocol::wire::{MemberMessage, PeerBody};

use crate::stage::{Fate, Stage};

#[test]
fn a_short_stall_of_either_followers_disk_delays_no_input() {
    let mut stage = Stage::serving();
    stage.run(500);
    let usual = stage.worst_wait;
    for follower in [1, 2] {
        stage.hosts[follower].disk_stalled = true;
        stage.run(8);
        stage.hosts[follower].disk_stalled = false;
        stage.run(200);
    }
    assert_eq!(stage.worst_wait, usual);
}

#[test]
fn both_followers_are_told_to_sync_at_once_if_they_are_equally_near() {
    let (mut stage, told) = (Stage::serving(), Rc::new(RefCell::new([false; 3])));
    let directives = told.clone();
    stage.intercept(move |_, to, body| {
        if let PeerBody::Member { message: MemberMessage::Directive(directive), .. } = body {
            directives.borrow_mut()[to] = directive.paces_commit;
        }
        Fate::Deliver
    });
    stage.run(200);
    assert_eq!(told.borrow()[1..], [true, true]);
}
