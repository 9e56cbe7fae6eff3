use std::time::{Duration, Instant};

use statite_emulator::{Bursts, LinkId, LinkOutage};
use statite_sky::{HostId, Topology};

use crate::world::*;

#[test]
fn a_link_that_always_reorders_and_duplicates_does_so_with_no_rule() {
    let mut settings = settings();
    settings.impairments.laser.duplicate = Some((1.0, ms(0)));
    settings.impairments.laser.reorder = Some((0.5, ms(200)));
    let emulator = start(&sky(), settings);
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    a.send(1, 0..30);
    let mut arrived = b.take(60);
    assert!(!arrived.is_sorted());
    arrived.sort_unstable();
    assert_eq!(arrived, Vec::from_iter((0..60).map(|n| n / 2)));

    Socket::terminal(&emulator, 0).send(1, 0..30);
    assert_eq!([b.take(30), b.rest()].concat(), Vec::from_iter(0..30), "the ground is not affected");
}

#[test]
fn a_burst_loses_some_packets_and_spares_others() {
    let mut settings = settings();
    settings.impairments.laser.bursts = Some(Bursts { every: ms(20), lasts: ms(10), loss: 1.0 });
    let emulator = start(&sky(), settings);
    let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
    for number in 0..200 {
        a.send(1, [number]);
        std::thread::sleep(ms(1));
    }
    let arrived = [b.take(1), b.rest()].concat().len() as u64;
    let lost = emulator.finish().drops.lost;
    assert!(lost > 0 && lost + arrived == 200, "{lost} were lost, and {arrived} arrived");
}

#[test]
fn a_trace_adds_its_delay() {
    let mut settings = settings();
    settings.impairments.laser.trace = vec![(ms(0), ms(400)), (ms(1000), ms(400))];
    let emulator = start(&sky(), settings);
    let (a, b, began) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1), Instant::now());
    a.send(1, [1]);
    b.next();
    assert!(began.elapsed() >= ms(420));
}

#[test]
fn traffic_goes_round_a_link_that_is_down() {
    for (topology, hops) in [(Topology::Mesh, 2), (Topology::Ring, 4)] {
        let mut settings = settings();
        let (between, during) = ([HostId(1), HostId(0)], Duration::ZERO..Duration::MAX);
        settings.impairments.outages.push(LinkOutage { between, during });
        let emulator = start(&statite_sky::SkyConfig { topology, ..sky() }, settings);
        let (a, b) = (Socket::live(&emulator, 0), Socket::live(&emulator, 1));
        a.send(1, [1]);
        assert_eq!(b.take(1), [1]);
        let used: Vec<_> = emulator.finish().links.iter().map(|it| it.link).collect();
        assert!(used.len() == hops && !used.contains(&LinkId::Laser(HostId(0), HostId(1))), "{used:?}");
    }
}
