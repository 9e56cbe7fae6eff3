//! A numbered stream over datagrams, used for inputs one way and outputs the other.
//!
//! The protocol retransmits these itself, rather than leaving it to the transport, so that a lease
//! gates every retransmission and a stream carries on from one host to the next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::wire::Received;
use crate::{Seq, Time};

/// The most that may be sent and not yet received. It paces the burst after an outage.
const WINDOW_BYTES: usize = 256 << 10;
/// An item of this size travels in many packets, and is lost with any of them. On a thin link a full window of those
/// overflows the queue every time, so each repeat halves the window, down to the least.
const LARGE_BYTES: usize = 16 << 10;
const LEAST_WINDOW_BYTES: usize = 64 << 10;
/// The window then grows by a byte for this many that arrive at the first try.
const BYTES_PER_GROWTH: usize = 16;
const WINDOW_ITEMS: u64 = 4096;
const HOLES_REPORTED: usize = 4;
/// About what the encoding adds to each item.
const ITEM_OVERHEAD: usize = 2;
/// How long a report of progress may wait for another message to carry it.
const REPORT_DELAY: Duration = Duration::from_millis(10);
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(15);

/// The receiving end: puts items in order and drops repeats.
#[derive(Debug)]
pub(crate) struct Inbound {
    through: Seq,
    /// The highest number known to have been sent.
    announced: Seq,
    early: BTreeMap<Seq, Bytes>,
    early_bytes: usize,
    report_by: Time,
}

impl Inbound {
    pub fn after(through: Seq) -> Self {
        Self { through, announced: through, early: BTreeMap::new(), early_bytes: 0, report_by: Time::NEVER }
    }

    pub fn through(&self) -> Seq {
        self.through
    }

    pub fn has_holes(&self) -> bool {
        self.through < self.announced
    }

    /// Whether a message that starts at `first` shows that an earlier one has not come.
    pub fn skips_to(&self, first: Seq) -> bool {
        first > self.announced.next()
    }

    /// Takes items numbered from `first`, and delivers those that are now in order.
    pub fn accept(&mut self, now: Time, first: Seq, items: Vec<Bytes>, mut deliver: impl FnMut(Seq, Bytes)) {
        let horizon = self.through + 2 * WINDOW_ITEMS;
        if self.skips_to(first) {
            self.report_by = now;
        } else if !items.is_empty() {
            self.report_by = self.report_by.min(now + REPORT_DELAY);
        }
        self.announced = self.announced.max((first + items.len() as u64 - 1).min(horizon));

        for (offset, item) in items.into_iter().enumerate() {
            let number = first + offset as u64;
            if number == self.through.next() {
                self.through = number;
                deliver(number, item);
                while let Some(item) = self.early.remove(&self.through.next()) {
                    self.early_bytes -= item.len();
                    self.through = self.through.next();
                    deliver(self.through, item);
                }
            } else if number > self.through && number <= horizon && self.early_bytes < 2 * WINDOW_BYTES {
                self.early_bytes += item.len();
                self.early_bytes -= self.early.insert(number, item).map_or(0, |repeat| repeat.len());
            }
        }
    }

    /// When the sender should next be told what has arrived.
    pub fn report_by(&self) -> Time {
        self.report_by
    }

    pub fn report_now(&mut self, now: Time) {
        self.report_by = now;
    }

    pub fn report(&mut self) -> Received {
        self.report_by = Time::NEVER;
        let mut holes = Vec::new();
        let mut expected = self.through.next();
        for present in self.early.keys().copied().chain([self.announced.next()]) {
            if present > expected {
                holes.push(expected..present);
            }
            if holes.len() == HOLES_REPORTED {
                break;
            }
            expected = present.next();
        }
        Received { through: self.through, holes }
    }
}

#[derive(Debug)]
struct Flight {
    sent: Time,
    bytes: usize,
    repeated: bool,
    /// Its next sending is a spare copy, and no sign that it was lost.
    spare: bool,
}

/// The sending end. It holds no items, only which were sent, received or lost.
#[derive(Debug)]
pub(crate) struct Outbound {
    through: Seq,
    /// One for each item after `through` that has been sent.
    flights: VecDeque<Flight>,
    bytes: usize,
    window: usize,
    lost: BTreeSet<Seq>,
    /// Items up to here have had their spare copy, or will never get one.
    spared: Seq,
    round_trip: Duration,
}

impl Outbound {
    pub fn after(through: Seq) -> Self {
        let (flights, lost) = Default::default();
        Self {
            through,
            flights,
            bytes: 0,
            window: WINDOW_BYTES,
            lost,
            spared: through,
            round_trip: FIRST_ROUND_TRIP,
        }
    }

    pub fn through(&self) -> Seq {
        self.through
    }

    pub fn next_unsent(&self) -> Seq {
        self.through.next() + self.flights.len() as u64
    }

    pub fn has_room(&self) -> bool {
        self.bytes < self.window && (self.flights.len() as u64) < WINDOW_ITEMS
    }

    /// The receiver may be ahead of anything sent from here, having had items by another way.
    pub fn on_received(&mut self, now: Time, received: &Received) {
        let arrived = (received.through.beyond(self.through)).min(self.flights.len() as u64) as usize;
        let (mut newest, mut clean) = (None, true);
        for flight in self.flights.drain(..arrived) {
            self.bytes -= flight.bytes;
            if !flight.repeated {
                self.window = (self.window + flight.bytes.div_ceil(BYTES_PER_GROWTH)).min(WINDOW_BYTES);
            }
            clean &= !flight.repeated;
            newest = Some(flight.sent);
        }
        if let Some(sent) = newest.filter(|_| clean) {
            self.round_trip = (self.round_trip * 7 + now.since(sent).min(10 * FIRST_ROUND_TRIP)) / 8;
        }
        self.through = self.through.max(received.through);
        while self.lost.first().is_some_and(|&number| number <= self.through) {
            self.lost.pop_first();
        }

        for hole in received.holes.iter().take(HOLES_REPORTED) {
            for number in (hole.start.max(self.through.next()).0..hole.end.min(self.next_unsent()).0).map(Seq)
            {
                let flight = &self.flights[number.beyond(self.through.next()) as usize];
                // Reports keep naming a hole until its repair has had time to arrive.
                let grace = if flight.repeated { self.round_trip * 5 / 4 } else { self.round_trip / 2 };
                if now.since(flight.sent) >= grace {
                    self.lost.insert(number);
                }
            }
        }
    }

    /// Marks the items that were sent last to be sent once more, ahead of the next new ones. A lost datagram is
    /// then repaired by the next one, without a round trip.
    pub fn send_spares(&mut self, now: Time) {
        let from = self.spared.max(self.through).next();
        for (offset, flight) in
            self.flights.iter_mut().skip(from.beyond(self.through.next()) as usize).enumerate()
        {
            // A copy that is no sooner than a repair would be is wasted.
            if now.since(flight.sent) < self.round_trip / 2 {
                flight.spare = self.lost.insert(from + offset as u64);
            }
        }
        self.spared = self.next_unsent() - 1;
    }

    /// When the oldest item is sent again if no report about it has arrived.
    pub fn deadline(&self) -> Time {
        self.flights
            .front()
            .map_or(Time::NEVER, |oldest| oldest.sent + self.round_trip * 2 + 2 * REPORT_DELAY)
    }

    /// The next consecutive items to send in one datagram: repairs first, then new ones if `fresh`.
    pub fn next_run<'a>(
        &mut self,
        now: Time,
        max_bytes: usize,
        fresh: bool,
        item: impl Fn(Seq) -> Option<&'a [u8]>,
    ) -> Option<(Seq, Vec<Bytes>)> {
        if now >= self.deadline() {
            // The last item too, so that the receiver learns of every hole between them.
            self.lost.extend([self.through.next(), self.next_unsent() - 1]);
        }
        let first = self.lost.first().copied().unwrap_or(self.next_unsent());
        let (mut run, mut run_bytes) = (Vec::new(), 0);
        loop {
            let number = first + run.len() as u64;
            let is_new = number == self.next_unsent();
            let wanted = if is_new { fresh && self.has_room() } else { self.lost.contains(&number) };
            let Some(payload) = wanted.then(|| item(number)).flatten() else { break };
            let bytes = payload.len() + ITEM_OVERHEAD;
            if !run.is_empty() && run_bytes + bytes > max_bytes {
                break;
            }
            if is_new {
                self.flights.push_back(Flight { sent: now, bytes, repeated: false, spare: false });
                self.bytes += bytes;
            } else {
                self.lost.remove(&number);
                let flight = &mut self.flights[number.beyond(self.through.next()) as usize];
                if !std::mem::take(&mut flight.spare) {
                    (flight.sent, flight.repeated) = (now, true);
                    if bytes >= LARGE_BYTES {
                        self.window = (self.window / 2).max(LEAST_WINDOW_BYTES);
                    }
                }
            }
            run.push(Bytes::copy_from_slice(payload));
            run_bytes += bytes;
        }
        (!run.is_empty()).then_some((first, run))
    }
}

/// Tells a link that keeps losing packets from a single outage or change of host.
#[derive(Debug, Default)]
pub(crate) struct LossGauge {
    /// When the last few separate losses were seen.
    losses: VecDeque<Time>,
    lossy_until: Time,
}

impl LossGauge {
    const SEPARATE: Duration = Duration::from_millis(100);
    const LOSSES: usize = 4;
    const WITHIN: Duration = Duration::from_secs(2);
    /// Long, because spare copies hide the very losses that call for them.
    const MEMORY: Duration = Duration::from_secs(60);

    pub fn saw_loss(&mut self, now: Time) {
        if self.losses.back().is_some_and(|&last| now.since(last) < Self::SEPARATE) {
            return;
        }
        self.losses.retain(|&loss| now.since(loss) < Self::WITHIN);
        self.losses.push_back(now);
        if self.losses.len() >= Self::LOSSES {
            self.lossy_until = now + Self::MEMORY;
        }
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        now < self.lossy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Time {
        Time::at(Duration::from_millis(ms))
    }

    /// Sends one item a millisecond, loses the second datagram, and never reports back.
    fn delivered(spares: bool) -> Seq {
        let (mut sender, mut receiver) = (Outbound::after(Seq(0)), Inbound::after(Seq(0)));
        for ms in 1..=5 {
            if spares {
                sender.send_spares(at(ms));
            }
            let (first, run) =
                sender.next_run(at(ms), 1000, true, |n| (n.0 <= ms).then_some(&b"item"[..])).unwrap();
            assert!(run.len() <= 2);
            if ms != 2 {
                receiver.accept(at(ms), first, run, |_, _| {});
            }
        }
        receiver.through()
    }

    #[test]
    fn a_spare_copy_repairs_a_loss_without_a_round_trip() {
        assert_eq!((delivered(false), delivered(true)), (Seq(1), Seq(5)));
    }

    #[test]
    fn fewer_large_items_are_sent_at_once_after_repeats_until_they_get_through_again() {
        let (mut sender, item) = (Outbound::after(Seq(0)), vec![0; 64 << 10]);
        let burst = |sender: &mut Outbound, ms| {
            std::iter::from_fn(|| sender.next_run(at(ms), 1000, true, |_| Some(&item[..]))).count()
        };
        assert_eq!([0, 100].map(|ms| burst(&mut sender, ms)), [4, 2]);
        let bursts = Vec::from_iter((101..150).map(|ms| {
            sender.on_received(at(ms), &Received { through: sender.next_unsent() - 1, holes: Vec::new() });
            burst(&mut sender, ms)
        }));
        assert_eq!((bursts[0], bursts[48]), (2, 4));
    }

    #[test]
    fn one_burst_of_loss_does_not_make_a_link_lossy() {
        let mut gauge = LossGauge::default();
        (0..250).for_each(|ms| gauge.saw_loss(at(ms)));
        assert!(!gauge.is_lossy(at(250)));
        gauge.saw_loss(at(900));
        assert!(gauge.is_lossy(at(901)));
    }
}
