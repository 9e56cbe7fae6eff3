//! A sender and a receiver in virtual time, with a route between them that misbehaves.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::lanes::Pacer;

#[derive(Default)]
struct Packets {
    buffer: Vec<u8>,
    sent: Vec<Vec<u8>>,
}

impl Wire for Packets {
    fn batch(&self, _: u16) -> usize {
        44
    }

    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.buffer
    }

    fn send(&mut self, packet_size: u16, _: u8) {
        self.sent.extend(std::mem::take(&mut self.buffer).chunks(packet_size.into()).map(<[u8]>::to_vec));
    }
}

/// Checks that each parcel arrives once. `route` changes each millisecond's packets, in both directions.
/// Returns the bytes that were sent for each byte of parcel.
fn carry(mut route: impl FnMut(u64, &mut Vec<Vec<u8>>)) -> f64 {
    let (start, keys, number) = (Instant::now(), Keys::new([7; _]).unwrap(), RouteNumber::QUICKEST);
    let lengths = [0, 1, 1434, 1435].into_iter().chain((0..300).map(|less| MAX_PARCEL - less));
    let noise = Bytes::from_iter(StdRng::seed_from_u64(0).random_iter().take(MAX_PARCEL));
    let mut parcels: Vec<_> = lengths.map(|length| noise.slice(MAX_PARCEL - length..)).collect();
    let mut outbox = Outbox { waiting: parcels.clone().into(), pacer: Pacer::new(100_000_000, start) };
    let (mut sender, mut receiver) = (Sender::new(number, start), Receiver::new(number));
    let (mut arrived, mut sent) = (Vec::new(), 0);
    for ms in 0..50_000 {
        let (now, mut wire) = (start + Duration::from_millis(ms), Packets::default());
        let due = sender.transmit(&mut outbox, true, (1472, Duration::from_millis(2)), &keys, &mut wire, now);
        if due.ok().expect("it gave up").is_none() {
            [&mut parcels, &mut arrived].into_iter().for_each(|it| it.sort_by_key(Bytes::len));
            assert!(arrived == parcels);
            return sent as f64 / parcels.iter().map(Bytes::len).sum::<usize>() as f64;
        }
        sent += wire.sent.iter().map(Vec::len).sum::<usize>();
        receiver.report_if_due(&keys, &mut wire, now);
        route(ms, &mut wire.sent);
        for packet in &mut wire.sent {
            match keys.open(packet) {
                Some(Contents::Part(part, bytes)) => arrived.extend(receiver.on_part(part, bytes, now)),
                Some(Contents::Report(_, report)) => sender.on_report(&report, now),
                None => {}
            }
        }
    }
    panic!("only {} parcels arrived", arrived.len());
}

#[test]
fn nothing_is_repeated_on_a_clean_route() {
    assert!(carry(|_, _| {}) < 1.03);
}

#[test]
fn only_what_is_lost_is_repeated() {
    let mut random = StdRng::seed_from_u64(1);
    assert!(carry(|_, packets| packets.retain(|_| random.random_bool(0.9))) < 1.03 / 0.89);
}

#[test]
fn damaged_repeated_and_reordered_packets_change_no_parcel() {
    let (mut random, mut late) = (StdRng::seed_from_u64(2), Vec::new());
    carry(|ms, packets| {
        late.extend(packets.iter().filter(|_| random.random_bool(0.1)).cloned());
        late.extend(packets.extract_if(.., |_| random.random_bool(0.1)));
        if ms % 30 == 0 {
            packets.append(&mut late);
        }
        packets.shuffle(&mut random);
        for packet in packets.iter_mut().skip(1).step_by(10) {
            let place = random.random_range(..packet.len());
            packet[place] ^= 1;
        }
    });
}

#[test]
fn parcels_outlast_a_partition() {
    carry(|ms, packets| packets.retain(|_| !(50..900).contains(&ms)));
}

#[test]
fn parcels_are_cut_smaller_once_the_route_drops_large_packets() {
    carry(|ms, packets| packets.retain(|packet| ms < 50 || packet.len() <= 1200));
}

#[test]
fn a_sender_slows_to_what_a_full_route_delivers() {
    let mut queue = std::collections::VecDeque::new();
    let sent = carry(|_, packets| {
        queue.extend(packets.extract_if(.., |packet| packet[7] < 0x80));
        queue.truncate(300);
        packets.extend(queue.drain(..queue.len().min(10)));
    });
    assert!(sent < 1.3, "{sent}");
}
