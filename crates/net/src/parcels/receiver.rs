//! Puts one route's parcels together, and reports what they lack.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_sky::RouteNumber;

use super::packet::{Keys, Lacking, Part, Parts, Report, all_parts};
use super::{MOST_IN_FLIGHT, Wire};
use crate::config::LEAST_PACKET_SIZE;

/// Each report wakes the sender. So one goes once a packet has waited this long, if the receiver is awake anyway.
const REPORT_AFTER: Duration = Duration::from_millis(6);
pub(super) const REPORT_WITHIN: Duration = Duration::from_millis(12);
/// So many fit in the smallest packet, at 27 bytes each.
const MOST_LACKING: usize = 42;

enum Slot {
    Unseen,
    Partial { bytes: Vec<u8>, length: usize, stride: u16, lacking: Parts },
    Delivered,
}

impl Slot {
    fn lacking(&self, parcel: u32) -> Option<Lacking> {
        match *self {
            Self::Unseen => Some(Lacking { parcel, stride: 0, parts: 0 }),
            Self::Partial { stride, lacking, .. } => Some(Lacking { parcel, stride, parts: lacking }),
            Self::Delivered => None,
        }
    }

    /// A sender that suspects a small MTU cuts its parcels again, into smaller parts.
    fn starts_afresh_with(&self, part: Part) -> bool {
        match *self {
            Self::Unseen => true,
            Self::Partial { stride, .. } => part.stride < stride,
            Self::Delivered => false,
        }
    }
}

pub(super) struct Receiver {
    route: RouteNumber,
    /// The number of the first slot's parcel. All earlier ones have been delivered.
    first: u32,
    slots: VecDeque<Slot>,
    newest_packet: u32,
    unreported_since: Option<Instant>,
    reports: u32,
}

impl Receiver {
    pub fn new(route: RouteNumber) -> Self {
        Self { route, first: 0, slots: VecDeque::new(), newest_packet: 0, unreported_since: None, reports: 0 }
    }

    /// Returns the parcel that this part completes.
    pub fn on_part(&mut self, part: Part, contents: &[u8], now: Instant) -> Option<Bytes> {
        self.newest_packet = self.newest_packet.max(part.packet);
        self.unreported_since.get_or_insert(now);
        let place = part.parcel.checked_sub(self.first).filter(|&place| place < MOST_IN_FLIGHT)? as usize;
        self.slots.resize_with(self.slots.len().max(place + 1), || Slot::Unseen);
        let slot = &mut self.slots[place];
        if slot.starts_afresh_with(part) {
            let Part { length, stride, .. } = part;
            let (bytes, lacking) = (Vec::with_capacity(length), all_parts(length, stride));
            *slot = Slot::Partial { bytes, length, stride, lacking };
        }
        let Slot::Partial { bytes, length, stride, lacking } = slot else { return None };
        if (*length, *stride) != (part.length, part.stride) {
            return None;
        }
        if part.range().start >= bytes.len() {
            bytes.resize(part.range().start, 0);
            bytes.extend_from_slice(contents);
        } else {
            bytes[part.range()].copy_from_slice(contents);
        }
        *lacking &= !(1 << part.index);
        let whole = (*lacking == 0).then(|| std::mem::take(bytes))?;
        *slot = Slot::Delivered;
        while self.slots.pop_front_if(|slot| matches!(slot, Slot::Delivered)).is_some() {
            self.first += 1;
        }
        Some(whole.into())
    }

    /// Returns when to call again.
    pub fn report_if_due(&mut self, keys: &Keys, wire: &mut impl Wire, now: Instant) -> Option<Instant> {
        let since = self.unreported_since?;
        if now < since + REPORT_AFTER {
            return Some(since + REPORT_WITHIN);
        }
        self.unreported_since = None;
        // A nonce is never used twice. Without reports, the sender ends the connection.
        self.reports = self.reports.checked_add(1)?;
        keys.seal_report(self.route, self.reports, &self.report(), wire.buffer());
        wire.send(LEAST_PACKET_SIZE, 0);
        None
    }

    fn report(&self) -> Report {
        let mut all = self.slots.iter().zip(self.first..).filter_map(|(slot, parcel)| slot.lacking(parcel));
        let lacking = all.by_ref().take(MOST_LACKING).collect();
        let left_out = all.next().map(|it| it.parcel);
        let parcels = left_out.unwrap_or(self.first + self.slots.len() as u32);
        Report { newest_packet: self.newest_packet, parcels, lacking, is_cut_short: left_out.is_some() }
    }
}
