//! What lanes and datagrams promise.

mod common;

use std::time::Duration;

use common::*;
use statite_net::*;

#[test]
fn lanes_keep_their_order_under_loss() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    pair.path.lose(5);
    let sizes = [0, 1, 80, 1200, 20_000, 300_000];
    let sent: Vec<_> = (0..120).map(|n| numbered(n, sizes[n % sizes.len()])).collect();
    for message in &sent {
        pair.caller.endpoint.send(B, Lane(0), message.clone()).unwrap();
        pair.caller.endpoint.send(B, Lane(31), message.clone()).unwrap();
    }
    run(pair.both(), |[_, host]| host.events.len() > 2 * sent.len());
    assert!(pair.host.messages(Lane(0)) == sent && pair.host.messages(Lane(31)) == sent);
    assert!(pair.path.dropped() > 100);
}

#[test]
fn a_base_crosses_a_long_lossy_path_on_one_connection_with_its_window_open() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::from_millis(30), |c| c.plane = Plane::Bulk);
    pair.connect();
    pair.path.lose(1);
    let (chunk, mut sent, mut widest) = (numbered(0, 256 << 10), 0, 0);
    run(pair.both(), |[caller, host]| {
        while sent < 256 && caller.endpoint.send(B, Lane(0), chunk.clone()).is_ok() {
            sent += 1;
        }
        if let Some(path) = caller.endpoint.path(B).filter(|path| path.lost_packets > 100) {
            widest = widest.max(path.window);
        }
        host.events.len() > 256
    });
    assert!(!pair.caller.was_disconnected() && !pair.host.was_disconnected());
    assert!(widest > 1 << 20, "the window collapsed to {widest}");
}

#[test]
fn a_full_lane_says_so_and_has_room_again_once_it_has_drained() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, |config| config.queue_bytes = 10_000);
    let endpoint = &mut pair.caller.endpoint;
    endpoint.send(B, Lane(0), numbered(0, 50_000)).unwrap();
    assert_eq!(endpoint.room(B, Lane(0)), 0);
    assert_eq!(endpoint.send(B, Lane(0), numbered(1, 1)), Err(SendError::Full));
    assert_eq!(endpoint.send(B, Lane(1), numbered(2, 1)), Ok(()));
    assert_eq!(endpoint.send(B, Lane(32), numbered(3, 1)), Err(SendError::NoSuchLane(Lane(32))));
    assert_eq!(
        endpoint.send(HostId(9), Lane(0), numbered(4, 1)),
        Err(SendError::UnknownHost(HostId(9).into()))
    );
    run(pair.both(), |[caller, host]| caller.endpoint.is_settled(B) && !host.messages(Lane(0)).is_empty());
    assert_eq!(pair.caller.endpoint.room(B, Lane(0)), 10_000);
    assert_eq!(pair.host.messages(Lane(0)), [numbered(0, 50_000)]);
}

#[test]
fn a_paced_lane_stays_under_its_rate() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    let began = std::time::Instant::now();
    pair.caller.endpoint.set_rate(B, 1_000_000);
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 540_000)).unwrap();
    run(pair.both(), |[_, host]| !host.messages(Lane(0)).is_empty());
    assert!(began.elapsed() >= Duration::from_millis(500));
}

#[test]
fn hosts_that_dial_each_other_at_once_lose_nothing() {
    let (key, at_a, at_b) = (ClusterKey::generate(), own_address(), own_address());
    let mut a = Party::new(config(&key, key.host(A), at_a, &[(B, at_b)]));
    let mut b = Party::new(config(&key, key.host(B), at_b, &[(A, at_a)]));
    let sent: Vec<_> = (0..50).map(|n| numbered(n, 100)).collect();
    let mut unsent = sent.iter();
    run([&mut a, &mut b], |[a, b]| {
        if let Some(message) = unsent.next() {
            a.endpoint.send(B, Lane(0), message.clone()).unwrap();
            b.endpoint.send(A, Lane(0), message.clone()).unwrap();
        }
        a.messages(Lane(0)).len() == sent.len() && b.messages(Lane(0)).len() == sent.len()
    });
    assert!(a.messages(Lane(0)) == sent && b.messages(Lane(0)) == sent);
    assert!(!a.was_disconnected() && !b.was_disconnected());
}

#[test]
fn datagrams_of_every_size_arrive_whole_at_any_mtu() {
    for mtu in [1280, 1500, 60_000] {
        let mut pair = Pair::new(Identity::Client(grant()), Duration::ZERO, |config| config.mtu = mtu);
        pair.connect();
        let single = pair.caller.endpoint.unfragmented_size();
        let sent = [0, 1, single, single + 1, 70_000, MAX_DATAGRAM].map(|size| numbered(size, size));
        for message in &sent {
            pair.host.endpoint.send_datagram(Peer::Client(grant()), message).unwrap();
        }
        run(pair.both(), |[caller, _]| caller.datagrams().len() == sent.len());
        assert!(pair.caller.datagrams() == sent);
        let refused = pair.caller.endpoint.send_datagram(B, &numbered(0, MAX_DATAGRAM + 1));
        assert!(matches!(refused, Err(SendError::TooLarge { .. })));
    }
}

#[test]
fn large_datagrams_get_through_a_path_that_loses_a_tenth() {
    let mut pair = Pair::connected(Identity::Client(grant()));
    pair.path.lose(10);
    for number in 0..40 {
        pair.caller.endpoint.send_datagram(B, &numbered(number, 64 << 10)).unwrap();
        run(pair.both(), |[caller, _]| caller.endpoint.is_settled(B));
    }
    let arrived = std::collections::BTreeSet::from_iter(pair.host.datagrams()).len();
    assert!(arrived >= 10, "{arrived} of 40 arrived");
}

#[test]
fn a_lost_datagram_is_never_sent_again() {
    let mut pair = Pair::connected(Identity::Client(grant()));
    pair.path.lose(100);
    for _ in 0..5 {
        pair.host.endpoint.send_datagram(Peer::Client(grant()), &numbered(0, 70_000)).unwrap();
    }
    let Pair { caller, host, path, .. } = &mut pair;
    run([caller, host], |_| path.dropped() > 5 * 70_000 / 1400);
    pair.path.lose(0);
    run(pair.both(), |[_, host]| host.endpoint.is_settled(Peer::Client(grant())));
    pair.host.endpoint.send_datagram(Peer::Client(grant()), b"fresh").unwrap();
    run(pair.both(), |[caller, _]| !caller.datagrams().is_empty());
    assert_eq!(pair.caller.datagrams(), [&b"fresh"[..]]);
}

/// A client and a host with no path between them, which would hide the client's address.
fn directly_connected() -> (Party, Party) {
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    let mut client = Party::new(config(&key, key.token(grant()), any_port(), &[(B, address)]));
    client.endpoint.connect(B).unwrap();
    run([&mut client, &mut host], |[_, host]| host.endpoint.is_connected(Peer::Client(grant())));
    run_for([&mut client, &mut host], Duration::from_millis(100));
    (client, host)
}

#[test]
fn a_client_changes_address_while_the_host_is_overdue_to_probe_the_old_one() {
    let (mut client, mut host) = directly_connected();
    client.endpoint.rebind(own_address()).unwrap();
    host.endpoint.send_datagram(Peer::Client(grant()), b"lost").unwrap();
    host.endpoint.flush();
    client.endpoint.send_datagram(B, b"moved").unwrap();
    client.endpoint.flush();
    std::thread::sleep(Duration::from_millis(500));
    host.endpoint.receive(&mut host.events);

    run([&mut client, &mut host], |[client, host]| {
        let _ = host.endpoint.send_datagram(Peer::Client(grant()), b"fresh");
        !client.datagrams().is_empty()
    });
    assert!(!client.was_disconnected() && !host.was_disconnected());
}

/// QUIC sends little to an address that it has not validated, and would send the rest later.
#[test]
fn a_client_changes_address_and_nothing_held_back_meanwhile_leaves_late() {
    let (mut client, mut host) = directly_connected();
    client.endpoint.rebind(own_address()).unwrap();
    client.endpoint.send_datagram(B, b"moved").unwrap();
    client.endpoint.flush();
    run([&mut host], |[host]| !host.datagrams().is_empty());
    for number in 0..40 {
        host.endpoint.send_datagram(Peer::Client(grant()), &numbered(number, 1000)).unwrap();
    }
    host.endpoint.flush();
    client.endpoint.receive(&mut client.events);
    let in_time = client.datagrams().len();
    assert!(in_time < 40, "nothing was held back, so this shows nothing");

    run([&mut client, &mut host], |[client, host]| {
        let _ = host.endpoint.send_datagram(Peer::Client(grant()), b"fresh");
        client.datagrams().len() > in_time + 10
    });
    assert!(client.datagrams()[in_time..].iter().all(|datagram| datagram == &b"fresh"[..]));
    assert!(!client.was_disconnected() && !host.was_disconnected());
}

#[test]
fn a_waker_ends_the_current_wait_or_the_next() {
    let key = ClusterKey::generate();
    let mut endpoint = Endpoint::bind(config(&key, key.host(A), any_port(), &[])).unwrap();
    let (waker, (acknowledge, acknowledged)) = (endpoint.waker(), std::sync::mpsc::channel());
    let (post, posted) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        while post.send(()).is_ok() {
            waker.wake();
            let _ = acknowledged.recv();
        }
    });
    // A wake that went missing would leave this waiting for ever.
    for _ in 0..5_000 {
        while posted.try_recv().is_err() {
            endpoint.wait(None);
        }
        acknowledge.send(()).unwrap();
    }
}

fn await_packet_size(pair: &mut Pair, size: u16) {
    run(pair.both(), |parties| {
        let has_size = |party: &mut &mut Party| {
            let peer = party.endpoint.peers().next().unwrap();
            party.endpoint.send_datagram(peer, &[]).unwrap();
            party.endpoint.path(peer).unwrap().packet_size == size
        };
        parties.each_mut().map(has_size) == [true; 2]
    });
}

/// Calls `deliver` on a path that is narrow from the start, and again after it has been wide and has narrowed.
fn on_narrow_paths(caller: Identity, plane: Plane, deliver: impl Fn(&mut Pair)) {
    for (configured, narrow) in [(1500, 1492), (1500, 1280), (9000, 1500)] {
        let adjust = |config: &mut Config| (config.mtu, config.plane) = (configured, plane);
        let mut pair = Pair::new(caller, Duration::from_millis(1), adjust);
        pair.path.set_mtu(narrow);
        pair.connect();
        deliver(&mut pair);
        pair.path.set_mtu(configured.into());
        await_packet_size(&mut pair, configured - 28);
        pair.settle();
        pair.path.set_mtu(narrow);
        pair.both().into_iter().for_each(|party| party.events.clear());
        deliver(&mut pair);
        assert!(!pair.caller.was_disconnected() && !pair.host.was_disconnected());
    }
}

#[test]
fn messages_cross_a_path_whose_mtu_is_small_or_drops() {
    for (caller, plane) in [
        (Identity::Host(A.into()), Plane::Live),
        (Identity::Host(A.into()), Plane::Bulk),
        (Identity::Operator, Plane::Live),
    ] {
        on_narrow_paths(caller, plane, |pair| {
            let message = numbered(1, 1 << 20);
            pair.caller.endpoint.send(B, Lane(0), message.clone()).unwrap();
            run(pair.both(), |[_, host]| host.messages(Lane(0)).contains(&message));
        });
    }
}

/// The last fragment is small enough for the path, but is dropped with the others if it is in their batch.
#[test]
fn repeated_datagrams_cross_a_path_whose_mtu_is_small_or_drops() {
    on_narrow_paths(Identity::Client(grant()), Plane::Live, |pair| {
        let message = numbered(1, 9200);
        let has_crossed = (0..20).any(|_| {
            pair.caller.endpoint.send_datagram(B, &message).unwrap();
            pair.host.endpoint.send_datagram(Peer::Client(grant()), &message).unwrap();
            pair.settle();
            pair.both().iter().all(|party| party.datagrams().contains(&message))
        });
        assert!(has_crossed);
    });
}
