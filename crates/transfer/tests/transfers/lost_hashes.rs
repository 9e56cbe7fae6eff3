//! H11. Host 2 stands in for the connection between donor 0 and receiver 1, so that it can lose one chosen message.

use std::time::{Duration, Instant};

use statite_net::{Endpoint, Event, Lane, Peer};
use statite_protocol::HostId;

use crate::pair;
use crate::world::{image, memory, session};

const HASHES: Lane = Lane(1);

#[test]
fn page_hashes_that_are_lost_with_a_connection_are_sent_again() {
    let (world, _donor, receiver, _) = pair(2500.0, 0.0, 1);
    let mut between = Endpoint::bind(world.net(2)).unwrap();
    let sync = std::thread::spawn(move || {
        let mut copy = image(b"older", &memory(1, 1));
        receiver.transfer_manager.delta_sync(session(0), HostId(2), &mut copy).map(|_| copy)
    });

    let (began, mut is_lost, mut events) = (Instant::now(), false, Vec::new());
    while !sync.is_finished() {
        assert!(began.elapsed() < Duration::from_secs(30), "the delta sync neither finished nor failed");
        between.receive(&mut events);
        for event in events.drain(..) {
            match event {
                Event::Message { from, lane: HASHES, .. } if !is_lost => {
                    is_lost = true;
                    between.disconnect(from);
                }
                Event::Message { lane: Lane::PARCELS, bytes, .. } => {
                    between.send_parcel(HostId(1), <_>::default(), bytes).unwrap()
                }
                Event::Message { from: Peer::Host(from), lane, bytes } => {
                    between.send(HostId(1 - from.0), lane, bytes).unwrap()
                }
                Event::Datagram { from: Peer::Host(from), bytes, .. } => {
                    _ = between.send_datagram(HostId(1 - from.0), &bytes)
                }
                _ => {}
            }
        }
        between.flush();
        between.wait(Some(Instant::now() + Duration::from_millis(10)));
    }
    assert!(is_lost);
    assert!(sync.join().unwrap().unwrap().memory() == &memory(0, 1)[..]);
}
