//! Measures the transport on loopback: `cargo run --release -p statite-net --example transport`.
//! An argument picks one part: `keys`, `live`, `crowd`, `bulk` or `recovery`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::net::UdpSocket;
use std::thread;
use std::time::{Duration, Instant};

use common::*;
use nix::time::{ClockId, clock_gettime};
use statite_net::*;

const HOP: Duration = Duration::from_micros(3600);

fn main() {
    let wanted = |part: &str| std::env::args().nth(1).is_none_or(|only| only == part);
    if wanted("keys") {
        let (key, began) = (ClusterKey::generate(), Instant::now());
        (0..1600).for_each(|host| drop(key.host(HostId(host))));
        println!("1,600 credentials: {:.0?}", began.elapsed());
    }
    if wanted("live") {
        warm();
        for clients in [1, 12] {
            plain(clients);
            live(clients);
        }
    }
    if wanted("crowd") {
        crowd();
    }
    if wanted("bulk") {
        for (delay, loss) in [(HOP, 0), (HOP, 1), (8 * HOP, 0), (8 * HOP, 1)] {
            bulk(delay, loss);
        }
    }
    if wanted("recovery") {
        recoveries();
    }
}

fn recoveries() {
    for fault in [Fault::Partition, Fault::QuietPartition, Fault::Restart, Fault::Rise] {
        let mut times: Vec<_> = thread::scope(|scope| {
            // The step is out of phase with the intervals of probing and dialling.
            let outages = (0..16).map(|n| Duration::from_millis(500 + 143 * n));
            let runs: Vec<_> = outages.map(|outage| scope.spawn(move || recovery(fault, outage))).collect();
            runs.into_iter().map(|run| run.join().unwrap()).collect()
        });
        times.sort();
        println!(
            "{fault:?} of 0.5 to 2.6 s: talking again after {:.0?}, at worst {:.0?}",
            times[8], times[15]
        );
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap().into()
}

/// One base at the default rate of 2.5 Gbit/s, or as much of it as arrives in three seconds.
fn bulk(delay: Duration, loss: u32) {
    const CHUNKS: usize = 1024;
    let mut pair = Pair::new(Identity::Host(A.into()), delay, |config| config.plane = Plane::Bulk);
    pair.connect();
    pair.path.lose(loss);
    let Pair { caller: Party { endpoint: sender, .. }, host: Party { endpoint: receiver, .. }, .. } =
        &mut pair;
    let (chunk, began, used) = (numbered(0, 256 << 10), Instant::now(), thread_time());
    let (received, took, receiving) = thread::scope(|scope| {
        let receiving = scope.spawn(|| {
            let (mut events, mut received) = (Vec::new(), 0);
            while received < CHUNKS && (received == 0 || began.elapsed() < Duration::from_secs(3)) {
                receiver.wait(None);
                receiver.receive(&mut events);
                receiver.flush();
                received += events.drain(..).filter(|event| matches!(event, Event::Message { .. })).count();
            }
            (received, began.elapsed(), thread_time())
        });
        let mut sent = 0;
        while !receiving.is_finished() {
            while sent < CHUNKS && sender.send(B, Lane(0), chunk.clone()).is_ok() {
                sent += 1;
            }
            sender.flush();
            sender.wait(Some(Instant::now() + Duration::from_millis(5)));
            sender.receive(&mut Vec::new());
        }
        receiving.join().unwrap()
    });
    let gbit = (received * chunk.len() * 8) as f64 / took.as_secs_f64() / 1e9;
    let sending = thread_time() - used;
    println!(
        "{delay:?} one way, {loss}% loss: {gbit:.3} Gbit/s; processor {sending:.0?} to send, {receiving:.0?} to receive"
    );
}

/// Each client sends 900 bytes every millisecond, and the host answers each with 200.
fn live(count: u32) {
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Endpoint::bind(config(&key, key.host(B), address, &[])).unwrap();
    let bind = |client| config(&key, key.token(Grant { client, ..grant() }), any_port(), &[(B, address)]);
    let mut clients: Vec<_> = (0..count).map(|client| Endpoint::bind(bind(client)).unwrap()).collect();
    let end = Instant::now() + Duration::from_secs(3);
    let load = thread::spawn(move || {
        while Instant::now() < end {
            for client in &mut clients {
                client.receive(&mut Vec::new());
                let _ = client.send_datagram(B, &[0; 900]);
                client.flush();
            }
            thread::sleep(Duration::from_millis(1));
        }
    });
    let (mut events, mut exchanges, mut turns, used) = (Vec::new(), 0, 0, thread_time());
    while Instant::now() < end {
        host.wait(Some(end));
        host.receive(&mut events);
        for event in events.drain(..) {
            if let Event::Datagram { from, .. } = event {
                exchanges += u32::from(host.send_datagram(from, &[0; 200]).is_ok());
            }
        }
        host.flush();
        turns += 1;
    }
    load.join().unwrap();
    let cost = (thread_time() - used) / exchanges;
    println!("{count} clients: {cost:.1?} of the host per datagram and answer; {exchanges} in {turns} turns");
}

/// The control for `live`: the same exchanges over bare UDP sockets.
fn plain(count: u32) {
    let bind = || UdpSocket::bind(any_port()).unwrap();
    let (host, clients) = (bind(), (0..count).map(|_| bind()).collect::<Vec<_>>());
    let (address, end) = (host.local_addr().unwrap(), Instant::now() + Duration::from_secs(3));
    thread::spawn(move || {
        while Instant::now() < end {
            for client in &clients {
                client.send_to(&[0; 900], address).unwrap();
                client.set_nonblocking(true).unwrap();
                let _ = client.recv(&mut [0; 1500]);
            }
            thread::sleep(Duration::from_millis(1));
        }
        clients[0].send_to(&[], address).unwrap();
    });
    let (mut exchanges, used) = (0, thread_time());
    while let Ok((1.., from)) = host.recv_from(&mut [0; 1500]) {
        exchanges += u32::from(host.send_to(&[0; 200], from).is_ok());
    }
    println!("{count} clients, bare UDP: {:.1?} per datagram and answer", (thread_time() - used) / exchanges);
}

/// The same exchange with both ends on one thread that never sleeps.
fn warm() {
    const EXCHANGES: u32 = 100_000;
    let (key, address) = (ClusterKey::generate(), own_address());
    let mut host = Party::new(config(&key, key.host(B), address, &[]));
    let mut client = Party::new(config(&key, key.token(grant()), any_port(), &[(B, address)]));
    client.endpoint.connect(B).unwrap();
    run([&mut client, &mut host], |[_, host]| !host.events.is_empty());
    let (mut events, used) = (Vec::new(), thread_time());
    let mut ends = [(client.endpoint, Peer::Host(B), 900), (host.endpoint, Peer::Client(grant()), 200)];
    for _ in 0..EXCHANGES {
        for (endpoint, peer, size) in &mut ends {
            endpoint.receive(&mut events);
            events.clear();
            endpoint.send_datagram(*peer, &[0; 900][..*size]).unwrap();
            endpoint.flush();
        }
    }
    println!(
        "never asleep: {:.1?} of each end per datagram and answer",
        (thread_time() - used) / EXCHANGES / 2
    );
}

/// A host rises, and every client at its sites dials it in the same instant.
fn crowd() {
    const CLIENTS: u32 = 27;
    let rise = |_| {
        let (key, address) = (ClusterKey::generate(), own_address());
        let mut host = Party::new(config(&key, key.host(B), address, &[]));
        let bind = |client| config(&key, key.token(Grant { client, ..grant() }), any_port(), &[(B, address)]);
        let mut clients: Vec<_> = (0..CLIENTS).map(|client| Endpoint::bind(bind(client)).unwrap()).collect();
        let mut longest = Duration::ZERO;
        while host.events.len() < CLIENTS as usize {
            for client in &mut clients {
                client.connect(B).unwrap();
                client.receive(&mut Vec::new());
                client.flush();
            }
            let used = thread_time();
            host.endpoint.receive(&mut host.events);
            host.endpoint.flush();
            longest = longest.max(thread_time() - used);
        }
        longest
    };
    let mut turns: Vec<_> = (0..9).map(rise).collect();
    turns.sort();
    println!(
        "{CLIENTS} clients dial at once: the host's longest turn takes {:.1?}, at worst {:.1?}",
        turns[4], turns[8]
    );
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Partition,
    /// Only one message is sent, at the start, so the transport has to find the peer by itself.
    QuietPartition,
    Restart,
    Rise,
}

/// The time from the end of an outage until a message arrives, with one sent every 20 ms.
fn recovery(fault: Fault, outage: Duration) -> Duration {
    let mut pair = Pair::new(Identity::Host(A.into()), HOP, |_| ());
    if fault != Fault::Rise {
        pair.connect();
    }
    if fault == Fault::Restart {
        pair.restart_host();
    }
    pair.path.lose(100);
    let Pair { caller, host, path, .. } = &mut pair;
    let (mut next, healed) = (Instant::now(), Instant::now() + outage);
    run([caller, host], |[caller, host]| {
        if Instant::now() >= next {
            next += if fault == Fault::QuietPartition { 100 * outage } else { Duration::from_millis(20) };
            let _ = caller.endpoint.send(B, Lane(0), numbered(0, 100));
        }
        path.lose(if Instant::now() < healed { 100 } else { 0 });
        !host.messages(Lane(0)).is_empty()
    });
    healed.elapsed()
}
