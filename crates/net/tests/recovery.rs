//! Peers that go away and come back.

mod common;

use std::time::Duration;

use common::*;
use statite_net::*;

#[test]
fn a_restarted_host_resets_the_old_connection_and_is_dialled_again() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    pair.restart_host();
    pair.path.lose(0);
    let sent_before = pair.caller.endpoint.path(B).unwrap().sent_packets;
    let mut sent_after = sent_before;
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    run(pair.both(), |[caller, _]| {
        sent_after = caller.endpoint.path(B).map_or(sent_after, |path| path.sent_packets);
        caller.was_disconnected()
    });
    assert!(sent_after - sent_before < 50, "the host was given up after probing, not reset");
    pair.caller.endpoint.send(B, Lane(0), numbered(1, 10)).unwrap();
    run(pair.both(), |[_, host]| !host.messages(Lane(0)).is_empty());
    assert_eq!(pair.host.messages(Lane(0)), [numbered(1, 10)]);
}

#[test]
fn a_partition_is_probed_without_backing_off_and_loses_nothing() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    pair.path.lose(100);
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    // QUIC's own probes would take many minutes to number 30.
    let Pair { caller, host, path, .. } = &mut pair;
    run([caller, host], |_| path.dropped() >= 30);
    pair.path.lose(0);
    run(pair.both(), |[_, host]| !host.messages(Lane(0)).is_empty());
    assert!(!pair.caller.was_disconnected());
}

#[test]
fn a_peer_that_stays_silent_is_given_up() {
    let mut pair = Pair::connected(Identity::Host(A.into()));
    pair.path.lose(100);
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    run([&mut pair.caller], |[caller]| caller.was_disconnected());
    assert_eq!(pair.caller.endpoint.connections(), 0);
}

#[test]
fn a_host_that_rises_late_is_called_afresh_until_it_answers() {
    let mut pair = Pair::new(Identity::Client(grant()), Duration::from_millis(1), |_| ());
    pair.path.lose(100);
    let Pair { caller, host, path, .. } = &mut pair;
    run([caller, host], |[caller, _]| {
        assert_eq!(caller.endpoint.send_datagram(B, b"early"), Err(SendError::NotConnected));
        assert!(caller.endpoint.connections() <= 5);
        path.dropped() >= 50
    });
    pair.path.lose(0);
    pair.connect();
    assert_eq!(pair.caller.endpoint.connections(), 1);
    assert!(pair.host.datagrams().is_empty());
}

#[test]
fn a_path_longer_than_the_dialling_interval_still_connects() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::from_millis(170), |_| ());
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    run(pair.both(), |[_, host]| !host.messages(Lane(0)).is_empty());
}

#[test]
fn a_host_that_never_answers_is_reported_and_forgotten() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, |_| ());
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    run([&mut pair.caller], |[caller]| caller.was_disconnected());
    let endpoint = &pair.caller.endpoint;
    assert_eq!((endpoint.connections(), endpoint.queued(B, Lane(0)), endpoint.next_deadline()), (0, 0, None));
}

#[test]
fn a_host_that_returns_is_not_sent_what_waited_for_it_all_along() {
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, |_| ());
    pair.path.lose(100);
    pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
    run(pair.both(), |[caller, _]| caller.endpoint.connect(B).is_ok() && caller.was_disconnected());
    pair.path.lose(0);
    pair.caller.endpoint.send(B, Lane(0), numbered(1, 10)).unwrap();
    run(pair.both(), |[_, host]| !host.messages(Lane(0)).is_empty());
    assert_eq!(pair.host.messages(Lane(0)), [numbered(1, 10)]);
}

#[test]
fn idle_connections_close_and_leave_no_timer() {
    let idle = |config: &mut Config| config.idle_timeout = Duration::from_millis(700);
    let mut pair = Pair::new(Identity::Host(A.into()), Duration::ZERO, idle);
    pair.connect();
    run(pair.both(), |both| {
        both.iter().all(|party| party.endpoint.connections() == 0 && party.endpoint.next_deadline().is_none())
    });
}

#[test]
fn a_token_that_connects_again_gets_the_answers_and_its_past_is_bounded() {
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    let mut lives = Vec::new();
    for life in 1..=7 {
        let mut client = Party::new(config(&key, key.token(grant()), any_port(), &[(B, address)]));
        host.events.clear();
        run([&mut client, &mut host], |[client, host]| {
            let _ = client.endpoint.send_datagram(B, &[life]);
            host.datagrams().last().is_some_and(|last| last[0] == life)
        });
        host.endpoint.send_datagram(Peer::Client(grant()), b"answer").unwrap();
        run([&mut client, &mut host], |[client, _]| !client.datagrams().is_empty());
        assert!(!host.was_disconnected());
        lives.push(client);
    }
    run([&mut host], |[host]| host.endpoint.connections() <= 4);
}
