use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use statite_emulator::{Emulator, Fleet, Harm, Lane, Party, Rule, Settings, TerminalId};
use statite_sky::{HostId, SkyConfig, Topology};

use crate::faults::from_host;
use crate::world::*;

const KEY: [u8; 32] = [7; 32];

/// Tests take addresses in turn, since two that drew them could draw the same. Each process has its own.
fn three_addresses() -> [SocketAddr; 3] {
    static TAKEN: AtomicU8 = AtomicU8::new(1);
    let [.., x, y] = std::process::id().to_be_bytes();
    [(); 3].map(|()| (Ipv4Addr::new(127, 248 + x % 7, y, TAKEN.fetch_add(1, Relaxed)), 7410).into())
}

/// Three machines on loopback, started apart so that their clocks differ. The terminals are on
/// machine 0, host 0 on machine 1, and the other hosts on machine 2. The second cell is all on machine 0.
fn fleet(sky: &SkyConfig, queue_ms: u64) -> ([Emulator; 3], Vec<SocketAddr>) {
    fleet_with_pairs_of(u64::MAX, sky, queue_ms)
}

fn fleet_with_pairs_of(
    pair_bytes_per_second: u64,
    sky: &SkyConfig,
    queue_ms: u64,
) -> ([Emulator; 3], Vec<SocketAddr>) {
    let machines = three_addresses().to_vec();
    let base = Settings { queue: ms(queue_ms), cells: 2, ..settings() };
    let emulators = [0, 1, 2].map(|this| {
        std::thread::sleep(ms(70));
        let fleet = Fleet {
            datagram_bytes: 9_000,
            pair_bytes_per_second,
            ..Fleet::new(machines.clone(), this, [[1, 2, 2, 2, 2], [0; 5]].concat(), KEY)
        };
        start(sky, Settings { fleet: Some(fleet), ..base.clone() })
    });
    let strangers = |a: usize| (0..3).any(|b| a != b && emulators[a].silence(b).is_none());
    while (0..3).any(strangers) {
        assert!(base.epoch.elapsed() < ms(20_000), "the machines never met");
        std::thread::sleep(ms(20));
    }
    (emulators, machines)
}

#[test]
fn packets_cross_machines_in_order_and_no_sooner_than_light() {
    let ([ground, first, second], machines) = fleet(&sky(), 20);
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[0xff; 100], machines[1]).unwrap();
    let (terminal, a, b) = (Socket::terminal(&ground, 0), Socket::live(&first, 0), Socket::live(&second, 1));
    // An error in the clocks' offset would shorten one way and lengthen the other, so time both together.
    let began = Instant::now();
    terminal.send(0, [1]);
    a.udp.send_to(&[2], a.next().1).unwrap();
    assert_eq!(terminal.next(), (2, terminal.address_of(0)));
    assert!(began.elapsed() >= ms(19));

    send_train(&a, 1, 0..60);
    assert_eq!(b.take(60), Vec::from_iter(0..60));
    let mut record = ground.finish();
    record.merge(first.finish());
    record.merge(second.finish());
    assert_eq!((record.packets_delivered, record.drops.stray), (62, 1));
    assert_eq!(record.trunk.round_trips_ms.len(), 3);
}

#[test]
fn a_relay_with_another_key_is_not_heard() {
    let ([ground, first, second], machines) = fleet(&sky(), 20);
    drop((ground, second));
    let fleet = Fleet::new(machines, 2, [[1, 2, 2, 2, 2], [0; 5]].concat(), [8; 32]);
    let impostor = start(&sky(), Settings { fleet: Some(fleet), cells: 2, ..settings() });
    let (a, b) = (Socket::live(&first, 0), Socket::live(&impostor, 1));
    b.send(0, [1]);
    let began = Instant::now();
    while first.record().drops.stray == 0 {
        assert!(began.elapsed() < ms(20_000), "nothing was dropped");
        std::thread::sleep(ms(20));
    }
    assert!(a.rest().is_empty());
}

#[test]
fn packets_that_the_network_holds_and_then_delivers_together_each_keep_their_own_departure() {
    let [at_ground, at_hosts, between] = three_addresses();
    let (network, base) = (UdpSocket::bind(between).unwrap(), settings());
    // The hosts' machine sends to the ground by way of this test.
    let [ground, hosts] = [(0, at_ground), (1, between)].map(|(this, ground)| {
        let fleet = Fleet::new(vec![ground, at_hosts], this, vec![1; 5], KEY);
        start(&sky(), Settings { fleet: Some(fleet), ..base.clone() })
    });
    let carry_until = |done: &dyn Fn() -> bool| {
        let mut datagram = [0; 2000];
        while !done() {
            assert!(base.epoch.elapsed() < ms(20_000), "the machines never met");
            let length = network.recv(&mut datagram).unwrap();
            network.send_to(&datagram[..length], at_ground).unwrap();
        }
    };
    carry_until(&|| ground.silence(1).is_some());
    let (terminal, host) = (Socket::terminal(&ground, 0), Socket::live(&hosts, 0));
    let stamps = quinn_udp::UdpSocketState::new((&terminal.udp).into()).unwrap();
    terminal.send(0, [0]);
    let back = host.next().1;

    let sent = [1, 2].map(|number| {
        let before = base.epoch.elapsed();
        host.udp.send_to(&[number], back).unwrap();
        let after = base.epoch.elapsed();
        std::thread::sleep(ms(700));
        (before, after)
    });
    carry_until(&|| ground.record().packets_delivered == 2);
    for (number, (before, after)) in (1..).zip(sent) {
        let (packet, stamp) = next_stamped(&terminal, &stamps);
        let (earliest, latest) = ground.departure(HostId(0).into(), TerminalId(0), stamp).unwrap();
        assert_eq!(packet, number);
        assert!(
            before <= latest && earliest < after + ms(300) && latest < after + ms(600),
            "{earliest:?} {latest:?}"
        );
    }
}

#[test]
fn bulk_is_held_to_what_a_pair_of_machines_carries_and_live_packets_are_not() {
    // The pair takes 0.2 s for twenty packets.
    let ([_ground, first, second], _) = fleet_with_pairs_of(100_000, &sky(), 20);
    let delivered = |lane| {
        let (from, to) = (Socket::host(&first, 0, lane), Socket::host(&second, 1, lane));
        (0..5).for_each(|train| send_train(&from, 1, 20 * train..20 * (train + 1)));
        [to.take(20), to.rest()].concat().len()
    };
    assert!(delivered(Lane::Bulk) < 100);
    assert_eq!(delivered(Lane::Live), 100);
    assert!(first.take_traffic()[2].bytes_sent > 120_000 && first.take_traffic()[2].bytes_sent < 20_000);
}

#[test]
fn a_rule_acts_from_either_machine_but_only_once() {
    let ([_ground, first, second], _) = fleet(&sky(), 20);
    let (a, b) = (Socket::live(&first, 0), Socket::live(&second, 1));
    let cut = second.impose(Rule::isolate([Party::Host(HostId(1).into())]));
    a.send(1, [1]);
    b.send(0, [2]);
    assert_eq!((a.rest(), b.rest()), (vec![], vec![]));
    assert_eq!(second.lift(cut), 2);

    for emulator in [&first, &second] {
        emulator.impose(from_host(0, Harm::Duplicate { chance: 1.0, within: ms(1) }));
    }
    a.send(1, [3]);
    assert_eq!([b.take(2), b.rest()].concat(), [3, 3]);
}

#[test]
fn a_queue_on_one_machine_delays_another_that_shares_the_link() {
    // Host 0 reaches host 2 through host 1, and a packet of 1,000 bytes takes 10 ms of each link.
    let ([_ground, first, second], _) =
        fleet(&SkyConfig { link_mbit: 0.8, topology: Topology::Ring, ..sky() }, 60_000);
    let (a, bulk, c) =
        (Socket::live(&first, 0), Socket::host(&second, 1, Lane::Bulk), Socket::live(&second, 2));
    for _ in 0..20 {
        a.send(2, [0]);
        bulk.send_sized(2, 0..10, 1000);
        std::thread::sleep(ms(50));
    }
    let began = Instant::now();
    a.send(2, [1]);
    while c.next().0 == 0 {}
    assert!(began.elapsed() >= ms(300), "{:?}", began.elapsed());
}

#[test]
fn cells_on_different_machines_share_their_hosts_links_and_windows() {
    // A packet of 1,000 bytes takes 10 ms of the link, so the second cell sends twice what it can carry.
    let ([ground, first, second], _) = fleet(&SkyConfig { link_mbit: 0.8, ..sky() }, 60_000);
    let (a, b, busy) = (Socket::live(&first, 0), Socket::live(&second, 1), Socket::in_cell(&ground, 0, 1));
    for _ in 0..20 {
        a.send(1, [0]);
        busy.send_sized(1, [9; 10], 1000);
        std::thread::sleep(ms(50));
    }
    let began = Instant::now();
    a.send(1, [1]);
    assert_eq!(b.take(21), [[0; 20].as_slice(), &[1]].concat());
    assert!(began.elapsed() >= ms(300), "{:?}", began.elapsed());

    let terminal = Socket::terminal(&ground, 0);
    for host in [2, 3] {
        let process = Socket::in_cell(&ground, host, 1);
        terminal.udp.send_to(&[7], process.address_of(host)).unwrap();
        assert_eq!(if host == 2 { process.take(1) } else { process.rest() }, vec![7; (host == 2).into()]);
    }
}

#[test]
fn a_machine_that_stops_falls_silent() {
    let ([ground, first, _second], _) = fleet(&sky(), 20);
    drop(first);
    std::thread::sleep(ms(1_200));
    assert!(ground.silence(1) > Some(ms(1_000)));
}
