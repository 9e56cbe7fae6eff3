//! Two processes with one host's credential, and one process that calls from another address than its own.

mod common;

use std::net::SocketAddr;
use std::time::Duration;

use common::*;
use statite_net::*;

/// Host `B` is listed at `listed`, and calls `A` at `target`.
struct World {
    key: ClusterKey,
    credential: Credential,
    listed: SocketAddr,
    target: SocketAddr,
}

impl World {
    fn new() -> Self {
        let key = ClusterKey::generate();
        Self { credential: key.host(B), key, listed: own_address(), target: own_address() }
    }

    fn a(&self) -> Party {
        Party::new(config(&self.key, self.key.host(A), self.target, &[(B, self.listed)]))
    }

    fn b(&self, bind: SocketAddr, a: SocketAddr) -> Party {
        Party::new(config(&self.key, self.credential.clone(), bind, &[(A, a)]))
    }
}

fn is_refused(party: &Party) -> bool {
    party.events.iter().any(|it| matches!(it, Event::Rejected { reason: Rejection::Duplicate, .. }))
}

/// Returns whether `a` has had it.
fn say(caller: &mut Party, a: &Party, word: &'static [u8]) -> bool {
    let _ = caller.endpoint.send_datagram(A, word);
    a.datagrams().iter().any(|it| it == word)
}

#[test]
fn a_second_process_is_refused_and_the_listed_one_keeps_its_connection() {
    let world = World::new();
    let (mut a, mut listed) = (world.a(), world.b(world.listed, world.target));
    run([&mut a, &mut listed], |[a, listed]| say(listed, a, b"listed"));
    let mut clone = world.b(own_address(), world.target);
    run([&mut a, &mut listed, &mut clone], |[a, _, clone]| say(clone, a, b"clone") || is_refused(clone));
    assert!(is_refused(&clone) && !say(&mut clone, &a, b"clone"));
    assert!(!listed.was_disconnected() && !is_refused(&listed));
}

#[test]
fn a_second_process_that_came_first_is_refused_before_and_after_the_listed_one_runs() {
    let world = World::new();
    let (mut a, mut clone) = (world.a(), world.b(own_address(), world.target));
    run([&mut a, &mut clone], |[a, clone]| say(clone, a, b"alone") || is_refused(clone));
    assert!(is_refused(&clone) && a.datagrams().is_empty());
    clone.events.clear();
    let mut listed = world.b(world.listed, world.target);
    run([&mut a, &mut listed, &mut clone], |[a, _, clone]| say(clone, a, b"beside") || is_refused(clone));
    assert!(is_refused(&clone) && a.datagrams().is_empty());
    run([&mut a, &mut listed, &mut clone], |[a, listed, _]| {
        let _ = a.endpoint.send_datagram(B, b"entry");
        !listed.datagrams().is_empty()
    });
    assert!(clone.datagrams().is_empty());
}

#[test]
fn a_host_behind_address_translation_is_admitted_each_time_it_starts() {
    let world = World::new();
    let (mut a, translation) = (world.a(), Path::to(world.target, Duration::from_millis(1)));
    for word in [&b"first"[..], b"second", b"third"] {
        let mut host = world.b(world.listed, translation.address);
        run([&mut a, &mut host], |[a, host]| say(host, a, word));
        run_for([&mut a, &mut host], Duration::from_millis(300));
        assert!(!is_refused(&host) && !host.was_disconnected());
    }
}
