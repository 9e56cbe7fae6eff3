//! Sends one route's parcels at its pace and within its window, and repeats the parts that were lost.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_sky::RouteNumber;

use super::packet::{Keys, PART_OVERHEAD, Part, Parts, Report, all_parts};
use super::receiver::REPORT_WITHIN;
use super::{Exhausted, MAX_PARCEL, MOST_IN_FLIGHT, Wire};
use crate::config::LEAST_PACKET_SIZE;
use crate::congestion::Window;
use crate::lanes::Pacer;

/// All routes together stay within what AES-GCM may safely seal with one key. That is about 100 GB on each.
const MOST_PACKETS: u32 = 1 << 26;
/// A route may be this much slower than the connection's, before its silence is taken for loss.
const PROBE_AFTER: Duration = Duration::from_millis(40);
/// After so many probes in vain, the route may be dropping large packets.
const PROBES_BEFORE_SMALL_PACKETS: u32 = 6;
/// Loss or a partition can look like a small MTU, so large packets are tried again after this long.
const SMALL_PACKETS_FOR: Duration = Duration::from_secs(5);
/// Every transfer that the parcels belong to has long been given up, or has sent them another way.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// The parcels for one route to a peer that no connection has taken yet, and that route's pace.
pub(crate) struct Outbox {
    pub waiting: VecDeque<Bytes>,
    pub pacer: Pacer,
}

struct Parcel {
    number: u32,
    bytes: Bytes,
    stride: u16,
    /// As of the last report.
    lacking: Parts,
    unsent: Parts,
    /// The packet that last carried a part of it.
    last_packet: u32,
}

pub(super) struct Sender {
    route: RouteNumber,
    /// Those that are not known to have arrived, in order.
    parcels: VecDeque<Parcel>,
    next_parcel: u32,
    /// The newest packet that has been sent, and the newest that is known to have arrived.
    sent: u32,
    arrived: u32,
    window: Window,
    round_ends_with: u32,
    /// When a new part last arrived, a probe left, or nothing was in flight.
    waiting_since: Instant,
    /// How many probes have gone unanswered, and since when.
    probes: Option<(u32, Instant)>,
    small_packets_until: Instant,
}

impl Sender {
    pub fn new(route: RouteNumber, now: Instant) -> Self {
        Self {
            route,
            parcels: VecDeque::new(),
            next_parcel: 0,
            sent: 0,
            arrived: 0,
            window: Window::new(u64::from(MOST_IN_FLIGHT) * MAX_PARCEL as u64, LEAST_PACKET_SIZE),
            round_ends_with: 0,
            waiting_since: now,
            probes: None,
            small_packets_until: now,
        }
    }

    pub fn on_report(&mut self, report: &Report, now: Instant) {
        let is_current = (self.arrived..=self.sent).contains(&report.newest_packet);
        let Some(&Parcel { stride, .. }) = self.parcels.front().filter(|_| is_current) else { return };
        let (mut lost, mut has_advanced) = (0, false);
        for parcel in &mut self.parcels {
            if parcel.number < report.parcels {
                let listed = report.lacking.iter().find(|it| it.parcel == parcel.number);
                // A report from before the parcel was cut into smaller parts says nothing of those.
                let lacking =
                    listed.map_or(0, |it| if it.stride == parcel.stride { it.parts } else { Parts::MAX });
                // The last part is short, so it may cross a route that drops all the others.
                let full_parts = all_parts(parcel.bytes.len(), parcel.stride) >> 1;
                has_advanced |= lacking == 0 || parcel.lacking & !lacking & full_parts != 0;
                parcel.lacking &= lacking;
                parcel.unsent &= parcel.lacking;
            } else if report.is_cut_short {
                break;
            }
            if parcel.last_packet <= report.newest_packet {
                lost += (parcel.lacking & !parcel.unsent).count_ones();
                parcel.unsent = parcel.lacking;
            }
        }
        self.parcels.retain(|parcel| parcel.lacking != 0);
        let bytes = |packets: u32| u64::from(packets) * u64::from(stride);
        self.window.count(bytes(report.newest_packet - self.arrived), bytes(lost));
        self.arrived = report.newest_packet;
        if has_advanced {
            (self.waiting_since, self.probes) = (now, None);
        }
        if self.parcels.is_empty() {
            self.arrived = self.sent;
        }
        if self.arrived > self.round_ends_with {
            self.window.end_round();
            self.round_ends_with = self.sent;
        }
    }

    /// Sends what is due, given the connection's packet size and round trip. Returns when to call again.
    pub fn transmit(
        &mut self,
        outbox: &mut Outbox,
        takes_new: bool,
        (packet_size, round_trip): (u16, Duration),
        keys: &Keys,
        wire: &mut impl Wire,
        now: Instant,
    ) -> Result<Option<Instant>, Exhausted> {
        if self.sent > MOST_PACKETS || self.probes.is_some_and(|(_, since)| now > since + LONGEST_SILENCE) {
            return Err(Exhausted);
        }
        let patience = round_trip + REPORT_WITHIN + PROBE_AFTER;
        if self.parcels.is_empty() {
            self.waiting_since = now;
        } else if now >= self.waiting_since + patience {
            self.waiting_since = now;
            self.probe(keys, wire, now);
        }
        let packet_size = if now < self.small_packets_until { LEAST_PACKET_SIZE } else { packet_size };
        let mut paced = None;
        while let Some(place) = self.next_to_send(outbox, takes_new, packet_size) {
            let size = usize::from(self.parcels[place].stride + PART_OVERHEAD);
            let room =
                (self.window.bytes() as usize / size).saturating_sub((self.sent - self.arrived) as usize);
            let allowed = outbox.pacer.allowance(now) / usize::from(self.parcels[place].stride);
            if room == 0 || allowed == 0 {
                paced = (room > 0).then(|| outbox.pacer.next_step());
                break;
            }
            outbox.pacer.spend(self.send(place, room.min(allowed), keys, wire));
        }
        Ok(paced.into_iter().chain((!self.parcels.is_empty()).then(|| self.waiting_since + patience)).min())
    }

    /// The place of the oldest parcel that has parts to send, which may be a new one.
    fn next_to_send(&mut self, outbox: &mut Outbox, takes_new: bool, packet_size: u16) -> Option<usize> {
        self.parcels.iter().position(|parcel| parcel.unsent != 0).or_else(|| {
            let number = self.next_parcel;
            let has_room = self.parcels.front().is_none_or(|oldest| number < oldest.number + MOST_IN_FLIGHT);
            let (bytes, stride) =
                (outbox.waiting.pop_front_if(|_| takes_new && has_room)?, packet_size - PART_OVERHEAD);
            let lacking = all_parts(bytes.len(), stride);
            self.parcels.push_back(Parcel {
                number,
                bytes,
                stride,
                lacking,
                unsent: lacking,
                last_packet: 0,
            });
            self.next_parcel += 1;
            Some(self.parcels.len() - 1)
        })
    }

    /// Sends one batch of at most so many parts, and returns their bytes.
    fn send(&mut self, place: usize, most: usize, keys: &Keys, wire: &mut impl Wire) -> usize {
        let Parcel { number, ref bytes, stride, ref mut unsent, ref mut last_packet, .. } =
            self.parcels[place];
        let mut total = 0;
        for _ in 0..most.min(wire.batch(stride + PART_OVERHEAD)).min(unsent.count_ones() as usize) {
            let (route, index) = (self.route, unsent.trailing_zeros() as u8);
            *unsent &= !(1 << index);
            self.sent += 1;
            let part = Part { route, packet: self.sent, parcel: number, length: bytes.len(), index, stride };
            keys.seal_part(part, bytes, wire.buffer());
            total += part.range().len();
        }
        *last_packet = self.sent;
        wire.send(stride + PART_OVERHEAD, self.route.dscp());
        total
    }

    /// The last packets may all have been lost. One more, whatever the window says, draws a report.
    fn probe(&mut self, keys: &Keys, wire: &mut impl Wire, now: Instant) {
        let (probes, _) = self.probes.get_or_insert((0, now));
        *probes += 1;
        if *probes > PROBES_BEFORE_SMALL_PACKETS {
            self.small_packets_until = now + SMALL_PACKETS_FOR;
            let stride = LEAST_PACKET_SIZE - PART_OVERHEAD;
            for parcel in self.parcels.iter_mut().filter(|parcel| parcel.stride != stride) {
                let all = all_parts(parcel.bytes.len(), stride);
                (parcel.stride, parcel.lacking, parcel.unsent) = (stride, all, all);
            }
        }
        if let Some(oldest) = self.parcels.front_mut() {
            oldest.unsent |= 1 << oldest.lacking.trailing_zeros();
            self.send(0, 1, keys, wire);
        }
    }
}
