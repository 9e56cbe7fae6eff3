//! Lanes and datagrams keep their promises as they pass between QUIC and our own packets.

mod common;

use std::time::{Duration, Instant};

use common::*;
use statite_net::*;

fn own_packets(party: &Party) -> u64 {
    party.endpoint.path(B).map_or(0, |path| path.own_packets)
}

/// Sends on lane 9 until a message has left in our own packets, and has arrived.
fn open(pair: &mut Pair) {
    let mut before = None;
    run(pair.both(), |[caller, _]| {
        if before.is_some_and(|before| own_packets(caller) >= before + 3) {
            return true;
        }
        before = Some(own_packets(caller));
        caller.endpoint.send(B, Lane(9), numbered(0, 4000)).unwrap();
        false
    });
    run(pair.both(), |[caller, _]| caller.endpoint.is_settled(B));
}

#[test]
fn lanes_keep_their_order_when_loss_a_cut_or_a_large_message_ends_our_own_packets() {
    let (mut pair, mut sent) = (Pair::connected(Identity::Host(A.into())), Vec::new());
    for (loss, largest) in [(0, 20_000), (0, 300_000), (10, 20_000), (100, 20_000)] {
        open(&mut pair);
        pair.path.lose(loss);
        let end = sent.len() + 30;
        run(pair.both(), |[caller, _]| {
            let message = numbered(sent.len(), [0, 1, 80, 1400, largest][sent.len() % 5]);
            caller.endpoint.send(B, Lane(0), message.clone()).unwrap();
            caller.endpoint.send(B, Lane(31), message.clone()).unwrap();
            sent.push(message);
            sent.len() == end
        });
        run_for(pair.both(), Duration::from_millis(5));
        pair.path.lose(0);
        run(pair.both(), |[_, host]| [0, 31].iter().all(|&lane| host.messages(Lane(lane)).len() >= end));
    }
    pair.settle();
    assert!(pair.host.messages(Lane(0)) == sent && pair.host.messages(Lane(31)) == sent);
    assert!(pair.path.dropped() > 0 && !pair.caller.was_disconnected() && !pair.host.was_disconnected());
}

#[test]
fn a_last_message_that_is_lost_is_sent_again() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    open(&mut pair);
    pair.path.lose(100);
    pair.caller.endpoint.send(B, Lane(0), "last").unwrap();
    let path = &pair.path;
    run([&mut pair.caller], |_| path.dropped() > 0);
    pair.path.lose(0);
    run(pair.both(), |[_, host]| host.messages(Lane(0)) == ["last"]);
}

#[test]
fn datagrams_of_any_size_arrive_whole() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    open(&mut pair);
    let sent = Vec::from_iter((1415..1435).chain([0, 1, 30_000]).map(|size| numbered(size, size)));
    sent.iter().for_each(|datagram| pair.caller.endpoint.send_datagram(B, datagram).unwrap());
    run(pair.both(), |[_, host]| host.datagrams() == sent);
}

#[test]
fn a_connection_that_carries_only_our_own_packets_is_not_idle() {
    let idle = Duration::from_secs(2);
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, |config| config.idle_timeout = idle);
    pair.connect();
    open(&mut pair);
    let end = Instant::now() + 2 * idle;
    run(pair.both(), |[caller, _]| {
        caller.endpoint.send_datagram(B, b"here").unwrap();
        Instant::now() > end
    });
    assert!(!pair.caller.was_disconnected() && !pair.host.was_disconnected());
}

#[test]
fn a_sender_of_datagrams_learns_that_its_peer_has_restarted() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    open(&mut pair);
    pair.restart_host();
    pair.path.lose(0);
    run(pair.both(), |[caller, host]| {
        let _ = caller.endpoint.send_datagram(B, b"again");
        caller.was_disconnected() && !host.datagrams().is_empty()
    });
}

#[test]
fn messages_arrive_after_the_mtu_has_fallen() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    open(&mut pair);
    pair.path.set_mtu(1280);
    run(pair.both(), |[caller, host]| {
        caller.endpoint.send(B, Lane(0), numbered(1, 5000)).unwrap();
        !host.messages(Lane(0)).is_empty()
    });
}

#[test]
fn a_client_with_a_connection_of_its_own_keeps_to_quic() {
    let mut pair = Pair::connected(Identity::Client(grant()));
    let end = Instant::now() + Duration::from_millis(600);
    run(pair.both(), |[caller, _]| {
        caller.endpoint.send_datagram(B, b"input").unwrap();
        Instant::now() > end
    });
    assert!(own_packets(&pair.caller) == 0 && !pair.host.datagrams().is_empty());
}
