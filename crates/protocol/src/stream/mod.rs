//! A numbered stream over datagrams, used for inputs one way and outputs the other.
//!
//! The protocol retransmits these itself, rather than leaving it to the transport, so that a lease
//! gates every retransmission and a stream carries on from one host to the next.
//!
//! A sender repairs holes at once, and repeats its oldest item on a timer. An item of over 1,500 bytes may only be
//! slow, and so may any after two such repeats, so then the timer raises `probe` and sends no payload.
//! The receiver answers a new `probe` at once, and
//! repeats the last one in each report. A repeat of any item raises it too, and counts as lost only if a report with
//! that number or a later one still has the hole.
//!
//! At most 8,192 items are in flight, and as many bytes as the link has been seen to carry in the path's round trip
//! plus 100 ms, or plus up to 300 ms if that is over 200: from 4 to 256 KiB, or up to 2 MiB if the path needs that. What has
//! arrived after a hole counts only towards the most. A sender that is held back by long round trips measures the path
//! again, with a probe that it sends once all its items have arrived.
//! Each repeat of an item of 16 KiB or more halves the most for a while, down to 64 KiB.

#[cfg(test)]
mod duplex_tests;
mod path;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use self::path::{PathDelay, Restraint};
use self::window::{InFlight, SendWindow, Train};
use crate::back_pressure::MOST_IN_FLIGHT_BYTES;
use crate::wire::Received;
use crate::{Seq, Time};

/// A longer item takes several packets. It may be slow only because the link is, and sending it again would then make
/// that worse. So it is repeated only once the receiver has said that it lacks it.
const PACKET_BYTES: usize = 1500;
const WINDOW_ITEMS: u64 = 8192;
/// A sender repairs only so many in each round trip, so it must cover what a long and lossy path loses in one.
const HOLES_REPORTED: usize = 16;
/// About what the encoding adds to each item.
const ITEM_OVERHEAD: usize = 2;
/// How long a report of progress may wait for another message to carry it.
const REPORT_DELAY: Duration = Duration::from_millis(10);
/// A link that is slower than the timer would be filled with repeats, and an item that is repeated cannot be timed.
const BLIND_REPEATS: u32 = 2;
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
    /// See [`Received::probe`].
    probe: u32,
}

impl Inbound {
    pub fn after(through: Seq) -> Self {
        let early = BTreeMap::new();
        Self { through, announced: through, early, early_bytes: 0, report_by: Time::NEVER, probe: 0 }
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
            } else if number > self.through
                && number <= horizon
                && self.early_bytes < 2 * MOST_IN_FLIGHT_BYTES
            {
                self.early_bytes += item.len();
                self.early_bytes -= self.early.insert(number, item).map_or(0, |repeat| repeat.len());
            }
        }
    }

    /// Takes the probe number of a message whose items have been accepted. A new one asks for a report.
    pub fn on_probe(&mut self, now: Time, probe: u32) {
        if std::mem::replace(&mut self.probe, probe) != probe {
            self.report_by = now;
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
        if (1..HOLES_REPORTED).contains(&holes.len()) {
            holes.push(self.announced.next()..self.announced.next());
        }
        Received { through: self.through, holes, probe: self.probe }
    }
}

/// A run was returned at the start of `wait`, and has left only at its end.
#[derive(Clone)]
pub(crate) struct Hold {
    pub wait: Range<Time>,
    /// Otherwise a copy went ahead, and may have arrived as if there had been no wait.
    pub is_certain: bool,
}

#[derive(Clone, Copy, Debug)]
struct Flight {
    first_sent: Time,
    sent: Time,
    bytes: usize,
    in_flight: InFlight,
    /// For how long it was [held](Outbound::on_held) after it counted as sent.
    held: Duration,
    is_hold_certain: bool,
    repeated: bool,
    /// An earlier stream has sent it too, so its report can come sooner than any round trip.
    is_inherited: bool,
    /// It has arrived, after one that is still missing.
    is_early: bool,
    /// If it has been repeated: the probe number that went with it.
    probe: Option<u32>,
    /// Its next sending is a spare copy, and no sign that it was lost.
    spare: bool,
}

impl Flight {
    fn can_be_timed(&self) -> bool {
        !self.repeated && !self.is_inherited
    }

    fn is_one_packet(&self) -> bool {
        self.bytes <= PACKET_BYTES
    }
}

/// The sending end. It holds no items, only which were sent, received or lost.
#[derive(Debug)]
pub(crate) struct Outbound {
    through: Seq,
    /// One for each item after `through` that has been sent.
    flights: VecDeque<Flight>,
    bytes: usize,
    /// Those of the items that have arrived early, and so take no room on the link.
    early_bytes: usize,
    /// Each item up to here has been reported, as arrived or as missing.
    reported: Seq,
    window: SendWindow,
    path: PathDelay,
    lost: BTreeSet<Seq>,
    /// Items up to here have had their spare copy, or will never get one.
    spared: Seq,
    /// The last item that an earlier stream has sent.
    inherited: Seq,
    round_trip: Duration,
    /// When items last arrived, or the timer last ran out.
    timer_from: Time,
    /// How often it has run out since an item was last timed.
    timeouts: u32,
    probe: u32,
}

impl Outbound {
    /// `window` is the [size](Self::window) that an earlier stream had reached, or zero.
    pub fn after(through: Seq, window: u8) -> Self {
        let (flights, lost) = Default::default();
        Self {
            through,
            flights,
            bytes: 0,
            early_bytes: 0,
            reported: through,
            window: SendWindow::starting_at(window),
            path: PathDelay::new(),
            lost,
            spared: through,
            inherited: through,
            round_trip: FIRST_ROUND_TRIP,
            timer_from: Time::ZERO,
            timeouts: 0,
            probe: 0,
        }
    }

    /// Begins a new stream to a receiver that has only the items up to `through`. What was sent before may still arrive.
    pub fn start_again(&mut self, through: Seq) {
        let inherited = self.inherited.max(self.next_unsent() - 1);
        *self = Self { inherited, ..Self::after(through, self.window()) };
    }

    pub fn window(&self) -> u8 {
        self.window.size()
    }

    /// For the message that carries the run which was last returned. See [`Received::probe`].
    pub fn probe(&self) -> u32 {
        self.probe
    }

    pub fn through(&self) -> Seq {
        self.through
    }

    pub fn next_unsent(&self) -> Seq {
        self.through.next() + self.flights.len() as u64
    }

    pub fn has_room(&self) -> bool {
        let is_draining = self.path.awaits_probe() && !self.flights.is_empty();
        self.restraint() == Restraint::None && (self.flights.len() as u64) < WINDOW_ITEMS && !is_draining
    }

    fn restraint(&self) -> Restraint {
        self.window.restraint(self.bytes, self.bytes - self.early_bytes)
    }

    /// The run of these `numbers` has been held.
    pub fn on_held(&mut self, numbers: Range<Seq>, Hold { wait, is_certain }: Hold) {
        if is_certain {
            self.path.on_held(&wait);
        }
        let [start, end] = [numbers.start, numbers.end].map(|it| it.beyond(self.through.next()) as usize);
        for flight in self.flights.iter_mut().take(end).skip(start).filter(|it| it.sent == wait.start) {
            (flight.held, flight.is_hold_certain) = (wait.end.since(wait.start), is_certain);
        }
    }

    /// The receiver may be ahead of anything sent from here, having had items by another way.
    pub fn on_received(&mut self, now: Time, received: &Received) {
        if let Some((before, after)) = self.path.on_report(now, received.probe, self.probe) {
            self.window.on_longer_path(before, after);
        }
        self.on_arrived(now, received.through.beyond(self.through).min(self.flights.len() as u64) as usize);
        self.through = self.through.max(received.through);
        while self.lost.first().is_some_and(|&number| number <= self.through) {
            self.lost.pop_first();
        }

        let holes = &received.holes[..received.holes.len().min(HOLES_REPORTED)];
        self.on_arrived_early(now, holes);
        for hole in holes {
            for number in (hole.start.max(self.through.next()).0..hole.end.min(self.next_unsent()).0).map(Seq)
            {
                let flight = &self.flights[number.beyond(self.through.next()) as usize];
                // Reports keep naming a hole until its repair has had time to arrive.
                let grace = if flight.repeated { self.round_trip * 5 / 4 } else { self.round_trip / 2 };
                let is_overtaken = flight.probe.is_none_or(|it| (it..=self.probe).contains(&received.probe));
                if now.since(flight.sent) >= grace && is_overtaken {
                    self.lost.insert(number);
                }
            }
        }
    }

    fn on_arrived(&mut self, now: Time, count: usize) {
        let (mut newest, mut has_repair, restraint) = (None, false, self.restraint());
        let mut train = Train::default();
        for flight in self.flights.drain(..count) {
            (self.bytes, self.timer_from) = (self.bytes - flight.bytes, now);
            has_repair |= flight.repeated;
            if !flight.repeated {
                self.window.on_arrived_at_first_try(flight.bytes);
            }
            if flight.is_early {
                self.early_bytes -= flight.bytes;
            } else if flight.can_be_timed() {
                train.add(flight.sent, flight.bytes);
                newest = Some(flight);
            }
        }
        if let Some(flight) = newest {
            self.on_round_trip(now, (flight, train), restraint, has_repair);
        }
    }

    /// Whatever comes before the end of the last hole, and is in none, has arrived.
    fn on_arrived_early(&mut self, now: Time, holes: &[Range<Seq>]) {
        let (mut newest, mut train, restraint) = (None, Train::default(), self.restraint());
        let end = holes.last().map_or(Seq(0), |hole| hole.end).min(self.next_unsent());
        self.reported = self.reported.max(self.through);
        while self.reported.next() < end {
            let flight = &mut self.flights[self.reported.beyond(self.through) as usize];
            self.reported = self.reported.next();
            if !holes.iter().any(|hole| hole.contains(&self.reported)) {
                (flight.is_early, self.early_bytes) = (true, self.early_bytes + flight.bytes);
                if flight.can_be_timed() {
                    train.add(flight.sent, flight.bytes);
                    newest = Some(*flight);
                }
            }
        }
        // With more holes than a report names, an item may have arrived long before.
        let is_cut_short = holes.last().is_some_and(|hole| !hole.is_empty());
        if let Some(flight) = newest {
            self.on_round_trip(now, (flight, train), restraint, is_cut_short);
        }
    }

    fn on_round_trip(
        &mut self,
        now: Time,
        (flight, train): (Flight, Train),
        restraint: Restraint,
        followed_a_repair: bool,
    ) {
        let took = now.since(flight.sent);
        // The window must cover the time for which items are held. But that comes and goes, so it is no part of the path.
        let on_the_path = if flight.is_hold_certain { took.saturating_sub(flight.held) } else { took };
        self.path.on_round_trip(now, on_the_path, restraint);
        self.window.on_round_trip(
            now,
            (flight.in_flight, train),
            took,
            (self.path.get(), flight.held, self.path.was_late(now, took)),
            followed_a_repair,
        );
        self.timeouts = 0;
        if !followed_a_repair {
            self.round_trip = (self.round_trip * 7 + took.min(10 * FIRST_ROUND_TRIP)) / 8;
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
            if flight.is_one_packet() && now.since(flight.sent) < self.round_trip / 2 {
                flight.spare = self.lost.insert(from + offset as u64);
            }
        }
        self.spared = self.next_unsent() - 1;
    }

    /// When the timer runs out, if nothing more is reported to have arrived.
    pub fn deadline(&self) -> Time {
        let timeout = self.round_trip * 2 + 2 * REPORT_DELAY;
        self.flights.front().map_or(Time::NEVER, |oldest| oldest.sent.max(self.timer_from) + timeout)
    }

    /// Repeats the oldest item, and the last so that the receiver learns of every hole between them. Returns whether
    /// a probe must ask instead.
    fn on_timeout(&mut self, now: Time) -> bool {
        (self.timer_from, self.timeouts) = (now, self.timeouts.saturating_add(1));
        let mut must_ask = false;
        for offset in [0, self.flights.len() - 1] {
            if self.flights[offset].is_one_packet() && self.timeouts <= BLIND_REPEATS {
                self.lost.insert(self.through.next() + offset as u64);
            } else {
                must_ask = true;
            }
        }
        must_ask
    }

    /// The next consecutive items to send in one datagram: repairs first, then new ones if `fresh`. A probe has none.
    pub fn next_run<'a>(
        &mut self,
        now: Time,
        max_bytes: usize,
        fresh: bool,
        item: impl Fn(Seq) -> Option<&'a [u8]>,
    ) -> Option<(Seq, Vec<Bytes>)> {
        if now >= self.deadline() && self.on_timeout(now) {
            self.probe = self.probe.wrapping_add(1);
            return Some((self.next_unsent(), Vec::new()));
        }
        if self.path.awaits_probe() && self.flights.is_empty() {
            self.probe = self.probe.wrapping_add(1);
            self.path.on_probe_sent(now, self.probe);
            return Some((self.next_unsent(), Vec::new()));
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
                self.bytes += bytes;
                let oldest = self.flights.get(self.reported.beyond(self.through) as usize);
                let span = oldest.map_or(Duration::ZERO, |oldest| now.since(oldest.first_sent));
                let (in_flight, probe) = (InFlight { bytes: self.bytes - self.early_bytes, span }, None);
                self.flights.push_back(Flight {
                    first_sent: now,
                    sent: now,
                    bytes,
                    in_flight,
                    held: Duration::ZERO,
                    is_hold_certain: true,
                    repeated: false,
                    is_inherited: number <= self.inherited,
                    is_early: false,
                    probe,
                    spare: false,
                });
            } else {
                self.on_sent_again(now, number);
            }
            run.push(payload);
            run_bytes += bytes;
        }
        // They share one buffer, so that neither they nor their clones are allocated one by one.
        let mut joined = (!run.is_empty()).then(|| Bytes::from(run.concat()))?;
        Some((first, run.iter().map(|item| joined.split_to(item.len())).collect()))
    }

    fn on_sent_again(&mut self, now: Time, number: Seq) {
        self.lost.remove(&number);
        let flight = &mut self.flights[number.beyond(self.through.next()) as usize];
        if std::mem::take(&mut flight.spare) {
            return;
        }
        (flight.sent, flight.repeated) = (now, true);
        self.window.on_repeated(flight.bytes);
        self.probe = self.probe.wrapping_add(1);
        flight.probe = Some(self.probe);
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
