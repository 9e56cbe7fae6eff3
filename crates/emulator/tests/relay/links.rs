use std::net::UdpSocket;
use std::time::Instant;

use statite_emulator::{Emulator, Lane, LinkId, Settings};
use statite_sky::{HostId, SkyConfig, Topology};

use crate::world::*;

#[test]
fn a_packet_takes_its_light_time_and_can_be_answered() {
    let emulator = start(&sky(), settings());
    let (terminal, a, b) =
        (Socket::terminal(&emulator, 0), Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    let began = Instant::now();
    a.send(1, [1]);
    assert_eq!(b.next(), (1, b.address_of(0)));
    assert!(began.elapsed() >= ms(20));

    let began = Instant::now();
    terminal.send(0, [2]);
    a.udp.send_to(&[3], a.next().1).unwrap();
    assert_eq!(terminal.next(), (3, terminal.address_of(0)));
    assert!(began.elapsed() >= ms(20));
}

#[test]
fn only_the_labs_wire_reaches_a_host_outside_its_window() {
    let emulator = start(&sky(), settings());
    let (rising, far) = (Socket::live(&emulator, 3), Socket::live(&emulator, 4));
    let senders =
        [Socket::terminal(&emulator, 0), Socket::live(&emulator, 0), Socket::terminal(&emulator, 1)];
    for (number, sender) in (0..).zip(&senders) {
        sender.send(3, [number]);
        sender.send(4, [number]);
    }
    assert_eq!(rising.take(2).iter().sum::<u8>(), 1 + 2);
    assert_eq!(far.take(1), [2]);
    assert_eq!((rising.rest(), far.rest()), (vec![], vec![]));
    assert_eq!(emulator.finish().drops.no_path, 3);
}

#[test]
fn a_window_closes_on_a_flow_that_is_using_it() {
    let mut sky = sky();
    sky.passes[0].set_s = 2.0;
    let settings = settings();
    let sets = settings.epoch + ms(2_000);
    let emulator = start(&sky, settings);
    let (terminal, host) = (Socket::terminal(&emulator, 0), Socket::live(&emulator, 0));
    terminal.send(0, [1]);
    assert_eq!(host.take(1), [1]);
    std::thread::sleep(sets.saturating_duration_since(Instant::now()) + ms(10));
    terminal.send(0, [2]);
    assert_eq!(host.rest(), [0u8; 0]);
}

#[test]
fn a_host_that_comes_within_reach_is_found_by_a_flow_that_was_trying() {
    let mut sky = sky();
    sky.passes[4].rise_s = sky.reach_before_s + 1.0;
    let settings = settings();
    let epoch = settings.epoch;
    let emulator = start(&sky, settings);
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 4));
    while b.rest().is_empty() {
        assert!(epoch.elapsed() < ms(20_000), "it was never found");
        a.send(4, [1]);
    }
    assert!(epoch.elapsed() >= ms(1_000));
}

#[test]
fn jitter_keeps_order() {
    let mut settings = settings();
    settings.laser.jitter = ms(30);
    let emulator = start(&sky(), settings);
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    a.send(1, 0..100);
    assert_eq!(b.take(100), Vec::from_iter(0..100));
}

#[test]
fn threads_that_poll_and_share_sockets_keep_every_flow_whole_and_in_order() {
    // Both have the same core, so each often finds the other's sockets neglected.
    let live_cores = vec![rustix::thread::sched_getcpu(); 2];
    let emulator = start(&sky(), Settings { live_cores, ..settings() });
    let hosts = [0, 1, 2, 3].map(|host| Socket::live(&emulator, host));
    for number in 0..100 {
        (0..).zip(&hosts).for_each(|(host, socket)| socket.send((host + 1) % 4, [number]));
        std::thread::sleep(ms(1));
    }
    for host in &hosts {
        assert_eq!(host.take(100), Vec::from_iter(0..100));
    }
    assert_eq!(emulator.finish().packets_delivered, 400);
}

#[test]
fn loss_thins_a_train_packet_by_packet_and_spares_the_other_medium() {
    let mut settings = settings();
    settings.laser.loss = 0.5;
    let emulator = start(&sky(), settings);
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    Socket::terminal(&emulator, 0).send(1, 0..50);
    assert_eq!(b.take(50).len(), 50);
    send_train(&a, 1, 0..60);
    let survivors = [b.take(1), b.rest()].concat();
    assert!(survivors.is_sorted() && (10..50).contains(&survivors.len()), "{survivors:?}");
    assert_eq!(emulator.finish().drops.lost, 60 - survivors.len() as u64);
}

/// A packet of 1,000 bytes takes 10 ms of each link, and host 0 reaches host 2 through host 1.
fn narrow_ring() -> SkyConfig {
    SkyConfig { link_mbit: 0.8, topology: Topology::Ring, ..sky() }
}

#[test]
fn live_traffic_queues_behind_bulk_that_only_passes_through() {
    let emulator = start(&narrow_ring(), Settings { queue: ms(5_000), ..settings() });
    let (bulk_from, bulk_to) =
        (Socket::host(&emulator, 0, Lane::Bulk), Socket::host(&emulator, 2, Lane::Bulk));
    let (live_from, live_to) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    let began = Instant::now();
    bulk_from.send_sized(2, 0..50, 1000);
    bulk_to.next();
    live_from.send(1, [1]);
    live_to.next();
    assert!(began.elapsed() >= ms(400));
    assert_eq!(bulk_to.take(49), Vec::from_iter(1..50));

    let record = emulator.finish();
    let carried =
        |from, to| record.links.iter().find(|it| it.link == LinkId::Laser(HostId(from), HostId(to)));
    assert_eq!(carried(0, 1).map(|it| (it.carried.live, it.carried.bulk)), Some((100, 50_000)));
    assert_eq!(carried(1, 2).map(|it| (it.carried.live, it.carried.bulk)), Some((0, 50_000)));
    assert_eq!(record.between_hosts.iter().map(|bytes| bytes.bulk).sum::<u64>(), 50_000);
    assert!(record.peak_use() >= 0.25);
}

#[test]
fn a_full_queue_drops_its_tail() {
    let emulator = start(&narrow_ring(), Settings { queue: ms(100), ..settings() });
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    a.send_sized(1, 0..100, 1000);
    assert_eq!(b.take(10), Vec::from_iter(0..10));
    let delivered = 10 + b.rest().len() as u64;
    assert!(delivered < 100);
    assert_eq!(emulator.finish().drops.queue_full, 100 - delivered);
}

#[test]
fn giants_and_strangers_are_dropped_and_relays_do_not_mix() {
    let (emulator, other) = (start(&sky(), settings()), start(&sky(), settings()));
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    a.send_sized(1, [1], 1501);
    a.send(999, [2]);
    UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&[3], a.address_of(1)).unwrap();
    Socket::live(&other, 0).udp.send_to(&[4], a.address_of(1)).unwrap();
    a.send_sized(1, [5], 1500);
    assert_eq!([b.take(1), b.rest()].concat(), [5]);
    let drops = emulator.finish().drops;
    assert_eq!((drops.too_big, drops.stray), (1, 3));
}

#[test]
fn a_wrong_setting_is_named() {
    let mut settings = settings();
    settings.ground.loss = 2.0;
    let error = Emulator::start(sky().build().unwrap().into(), settings).err().unwrap();
    assert!(error.to_string().contains("ground loss is 2"), "{error}");
}

#[test]
fn sockets_behind_one_gateway_each_get_their_own_answers_however_many_come_and_go() {
    let emulator = start(&sky(), Settings { gateways: vec![None], ..settings() });
    let (host, regular) = (Socket::live(&emulator, 0), Socket::behind_gateway(&emulator, 0));
    for number in 1..=200 {
        let visitor = Socket::behind_gateway(&emulator, 0);
        regular.send(0, [0]);
        visitor.send(0, [number]);
        for (number, from) in [host.next(), host.next()] {
            host.udp.send_to(&[number], from).unwrap();
        }
        assert_eq!((regular.next().0, visitor.next().0), (0, number));
    }
}
