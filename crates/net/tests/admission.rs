//! Which peers are admitted, and under which identity.

mod common;

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, Instant};

use common::*;
use quinn_proto::crypto::rustls::QuicClientConfig;
use statite_net::*;

fn rejected(party: &Party) -> bool {
    party.events.iter().any(|event| matches!(event, Event::Rejected { .. }))
}

/// Sends `B` messages and datagrams, and checks that the host received none of them.
fn assert_gets_nothing(mut intruder: Party, host: &mut Party) {
    run([&mut intruder, host], |[intruder, _]| {
        let _ = intruder.endpoint.send(B, Lane(0), numbered(0, 10));
        let _ = intruder.endpoint.send_datagram(B, b"let me in");
        rejected(intruder)
    });
    drop(intruder);
    run([host], |[host]| host.endpoint.connections() == 0);
    assert_eq!(host.events, []);
}

#[test]
fn every_message_names_its_sender() {
    let cases = [
        (Identity::Host(A.into()), Peer::Host(A)),
        (Identity::Operator, Peer::Operator(1)),
        (Identity::Client(grant()), Peer::Client(grant())),
    ];
    for (identity, from) in cases {
        let mut pair = Pair::connected(identity);
        pair.caller.endpoint.send_datagram(B, b"hello").unwrap();
        run(pair.both(), |[_, host]| !host.datagrams().is_empty());
        let Some(&Event::Datagram { stamp, .. }) = pair.host.events.last() else { panic!("no datagram") };
        assert!(stamp.is_some());
        assert_eq!(
            pair.host.events,
            [Event::Connected(from), Event::Datagram { from, bytes: "hello".into(), stamp }]
        );
    }
}

#[test]
fn another_clusters_credentials_get_nothing() {
    let (key, other, address) = (ClusterKey::generate(), ClusterKey::generate(), own_address());
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    for forged in [other.host(A), other.operator(), other.token(grant())] {
        assert_gets_nothing(Party::new(config(&key, forged, any_port(), &[(B, address)])), &mut host);
    }
}

#[test]
fn a_token_edited_to_name_another_session_gets_nothing() {
    use base64::Engine;
    let base64 = base64::engine::general_purpose::URL_SAFE_NO_PAD;
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut bytes = base64.decode(key.token(grant()).to_string().split_once('.').unwrap().1).unwrap();
    let at = bytes.windows(5).position(|window| window == b"x0707").unwrap();
    bytes[at + 1] = b'f';
    let edited: Credential = format!("statite1.{}", base64.encode(bytes)).parse().unwrap();
    assert_ne!(edited.grant(), Some(grant()));
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    assert_gets_nothing(Party::new(config(&key, edited, any_port(), &[(B, address)])), &mut host);
}

#[test]
fn a_host_cannot_answer_for_another_or_for_another_cluster() {
    let (key, other) = (ClusterKey::generate(), ClusterKey::generate());
    for impostor in [key.host(HostId(9)), other.host(B), key.host(B.in_cell(CellId(1)))] {
        let address = own_address();
        let mut impostor = Party::new(config(&key, impostor, address, &[]));
        assert_gets_nothing(
            Party::new(config(&key, key.host(A), any_port(), &[(B, address)])),
            &mut impostor,
        );
    }
}

#[test]
fn another_cell_admits_only_operators_and_its_own_host() {
    let (key, address, called) = (ClusterKey::generate(), own_address(), B.in_cell(CellId(1)));
    let book =
        AddressBook::listing([HostAddress { host: B, cell: called.cell, live: address, bulk: address }]);
    for (credential, heard_as) in [
        (key.host(A.in_cell(called.cell)), Some(Peer::Host(A))),
        (key.host(B), Some(Peer::OtherCell(B.into()))),
        (key.operator(), Some(Peer::Operator(1))),
        (key.host(A), None),
        (key.token(grant()), None),
    ] {
        let mut host = Party::new(config(&key, key.host(called), address, &[]));
        let mut caller =
            Party::new(Config::new(any_port(), Plane::Live, book.clone(), key.authority(), credential));
        let to = caller.endpoint.peer_for(called);
        caller.endpoint.send(to, Lane(0), numbered(0, 10)).unwrap();
        let gave_up = |caller: &Party| caller.events.contains(&Event::Disconnected(to));
        run([&mut caller, &mut host], |[caller, host]| gave_up(caller) || !host.events.is_empty());
        assert_eq!(host.events.first(), heard_as.map(Event::Connected).as_ref());
    }
}

#[test]
fn a_peer_without_a_certificate_gets_nothing() {
    use base64::Engine;
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    let authority = key.authority().to_string();
    let authority =
        base64::engine::general_purpose::URL_SAFE_NO_PAD.decode(authority.split_once('.').unwrap().1);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(authority.unwrap().into()).unwrap();
    #[allow(deprecated, reason = "there is only one provider")]
    let mut tls = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    tls.alpn_protocols = vec![format!("statite/{}", Versions::SPOKEN.newest).into_bytes()];
    let config = quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let mut quic = quinn_proto::Endpoint::new(Arc::default(), None, false, None);
    let (_, mut connection) = quic.connect(Instant::now(), config, address, "h2.host.statite").unwrap();

    let socket = UdpSocket::bind(any_port()).unwrap();
    socket.set_nonblocking(true).unwrap();
    let mut ending = None;
    run([&mut host], |_| {
        let (now, mut packet, mut out) = (Instant::now(), [0; 2048], Vec::new());
        while let Ok(size) = socket.recv(&mut packet) {
            let event = quic.handle(now, address, None, None, packet[..size].into(), &mut Vec::new());
            if let Some(quinn_proto::DatagramEvent::ConnectionEvent(_, event)) = event {
                connection.handle_event(event);
            }
        }
        let _ = connection.datagrams().send("\x01let me in".into(), true);
        while connection.poll_transmit(now, 1, &mut out).is_some() {
            socket.send_to(&std::mem::take(&mut out), address).unwrap();
        }
        ending = std::iter::from_fn(|| connection.poll()).find_map(|event| match event {
            quinn_proto::Event::ConnectionLost { reason } => Some(reason.to_string()),
            _ => None,
        });
        ending.is_some()
    });
    assert!(ending.as_ref().unwrap().contains("no certificates"), "{ending:?}");
    assert_eq!(host.events, []);
}

#[test]
fn a_token_opens_neither_a_lane_nor_the_bulk_port() {
    for plane in [Plane::Live, Plane::Bulk] {
        let mut pair = Pair::new(Identity::Client(grant()), Duration::ZERO, |config| config.plane = plane);
        pair.caller.endpoint.send(B, Lane(0), numbered(0, 10)).unwrap();
        run(pair.both(), |[caller, _]| caller.was_disconnected());
        assert!(pair.host.messages(Lane(0)).is_empty());
        assert!(plane == Plane::Live || pair.host.events.is_empty());
    }
}

#[test]
fn unfinished_handshakes_and_garbage_are_bounded_and_keep_nobody_out() {
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(Config { max_handshakes: 8, ..config(&key, key.host(B), address, &[]) });
    let caller = || Party::new(config(&key, key.token(grant()), any_port(), &[(B, address)]));
    let mut abandoned: Vec<_> = (0..40).map(|_| caller()).collect();
    for party in &mut abandoned {
        party.endpoint.connect(B).unwrap();
        party.endpoint.flush();
    }
    let noise = UdpSocket::bind(any_port()).unwrap();
    for size in 0..300 {
        noise.send_to(&(0..size * 5).map(|_| rand::random()).collect::<Vec<u8>>(), address).unwrap();
    }
    run([&mut caller(), &mut host], |[honest, host]| {
        assert!(host.endpoint.connections() <= 9);
        let _ = honest.endpoint.send_datagram(B, b"honest");
        !host.datagrams().is_empty()
    });
    assert!(host.endpoint.connections() > 1);
    run([&mut host], |[host]| host.endpoint.connections() == 0);
}

/// Begins handshakes from one address, and answers Retries as any caller can, but finishes none.
struct Stranger {
    callers: Vec<(UdpSocket, quinn_proto::Endpoint, quinn_proto::Connection)>,
    config: quinn_proto::ClientConfig,
    host: std::net::SocketAddr,
}

impl Stranger {
    fn new(host: std::net::SocketAddr) -> Self {
        #[allow(deprecated, reason = "there is only one provider")]
        let tls = rustls::ClientConfig::builder().with_root_certificates(rustls::RootCertStore::empty());
        let mut tls = tls.with_no_client_auth();
        tls.alpn_protocols = vec![b"statite/none".to_vec()];
        let config = quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
        Self { callers: Vec::new(), config, host }
    }

    fn step(&mut self, begins_another: bool) {
        let (now, mut packet, mut out) = (Instant::now(), [0; 2048], Vec::new());
        if begins_another {
            let (socket, mut quic) = (
                UdpSocket::bind("127.0.0.99:0").unwrap(),
                quinn_proto::Endpoint::new(Arc::default(), None, false, None),
            );
            socket.set_nonblocking(true).unwrap();
            let (_, connection) = quic.connect(now, self.config.clone(), self.host, "statite").unwrap();
            self.callers.insert(0, (socket, quic, connection));
            self.callers.truncate(16);
        }
        for (socket, quic, connection) in &mut self.callers {
            while let Ok(size) = socket.recv(&mut packet) {
                let is_retry = packet[0] & 0xb0 == 0xb0;
                let event = quic.handle(now, self.host, None, None, packet[..size].into(), &mut Vec::new());
                if let (true, Some(quinn_proto::DatagramEvent::ConnectionEvent(_, event))) = (is_retry, event)
                {
                    connection.handle_event(event);
                }
            }
            while connection.poll_transmit(now, 1, &mut out).is_some() {
                socket.send_to(&std::mem::take(&mut out), self.host).unwrap();
            }
        }
    }
}

#[test]
fn one_address_that_holds_every_handshake_gives_way_to_another() {
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(Config { max_handshakes: 8, ..config(&key, key.host(B), address, &[]) });
    let mut stranger = Stranger::new(address);
    let mut honest = Party::new(config(&key, key.token(grant()), any_port(), &[(B, address)]));
    // The stranger takes each place that comes free, before the honest caller is heard.
    run([&mut host], |[host]| {
        let is_full = host.endpoint.connections() >= 8;
        stranger.step(!is_full);
        if is_full {
            let _ = honest.endpoint.send_datagram(B, b"honest");
            honest.endpoint.flush();
            // Before the host's next flush can time a handshake out.
            host.endpoint.receive(&mut host.events);
        }
        honest.endpoint.receive(&mut honest.events);
        assert!(host.endpoint.connections() <= 9);
        !host.datagrams().is_empty()
    });
}
