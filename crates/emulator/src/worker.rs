//! The work for one of the relay's sockets. Read from [`Worker::admit`] down to follow a packet.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use quinn_udp::{BATCH_SIZE, RecvMeta};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use statite_sky::RouteNumber;

use crate::Lane;
use crate::address::Endpoint;
use crate::clock::{MILLISECOND, Nanos, nanos};
use crate::departures::Departure;
use crate::own_queues::OwnQueues;
use crate::path::{Mark, Path};
use crate::path_cache::Paths;
use crate::port::{Inbox, Port};
use crate::rule::Fate;
use crate::schedule::Schedule;
use crate::shared::Shared;
use crate::tally::Tally;
use crate::train::{HEADERS, Train};
use crate::trunk::DueTrain;
use crate::wait::{Wait, go_first};

/// How often a thread publishes its tally and checks whether it should stop.
const HOUSEKEEPING: Nanos = 50 * MILLISECOND;
/// The most that one thread keeps in flight: 0.8 s of a 2.5 Gbit/s link.
const MAX_BYTES_IN_FLIGHT: usize = 256 << 20;
/// Roughly what a scheduled train costs beyond its bytes.
const TRAIN_OVERHEAD: usize = 160;

enum Step {
    Cross(Journey),
    Deliver(Train),
    Ship { machine: usize, due_train: DueTrain },
    Flush { machine: usize, datagram: u64 },
}

/// A train on its way through the queues of its path.
///
/// It enters each queue when it leaves the last, and all its light time is added at the end. That
/// shifts a flow by a few milliseconds on its later links, and saves a wake-up for each.
struct Journey {
    train: Train,
    path: Arc<Path>,
    crossed: usize,
    /// When it was sent, plus what links have charged it so far.
    cleared: Nanos,
    /// Present if any rule covers it.
    fate: Option<Fate>,
}

pub(crate) struct Worker {
    shared: Arc<Shared>,
    lane: Lane,
    local: Port,
    trunk: Option<Port>,
    paths: Paths,
    own_queues: OwnQueues,
    schedule: Schedule<Step>,
    /// When the step that is being taken was due.
    step_at: Nanos,
    bytes_in_flight: usize,
    /// The send time of the last packet read. Send times are kept monotonic, so that noise in timestamps cannot reorder
    /// packets.
    last_sent: Nanos,
    /// When each flow's last packet is due, so that jitter cannot reorder a flow.
    last_due: FxHashMap<(Endpoint, Endpoint, RouteNumber), Nanos>,
    random: SmallRng,
    tally: Tally,
    next_housekeeping: Nanos,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, lane: Lane, index: usize, local: Port, trunk: Option<Port>) -> Self {
        let stream = (shared.settings.this_machine() << 16 | index << 1 | lane as usize) as u64;
        Self {
            random: SmallRng::seed_from_u64(shared.settings.seed ^ stream.rotate_left(32)),
            shared,
            lane,
            local,
            trunk,
            paths: Paths::default(),
            own_queues: OwnQueues::default(),
            schedule: Schedule::new(),
            step_at: 0,
            bytes_in_flight: 0,
            last_sent: 0,
            last_due: FxHashMap::default(),
            tally: Tally::new(lane),
            next_housekeeping: 0,
        }
    }

    /// On a thread of its own, which sleeps between packets.
    pub fn run(mut self) {
        // By default the kernel may oversleep by 50 µs. If it refuses, the record shows the lateness.
        _ = nix::sys::prctl::set_timerslack(1);
        if self.lane == Lane::Live && self.shared.settings.goes_first {
            go_first();
        }
        let mut inbox = Inbox::new();
        while !self.shared.stopping.load(Relaxed) {
            let began = self.shared.clock.now();
            if self.round(&mut inbox) != Some(BATCH_SIZE) {
                self.wait(began);
            }
        }
    }

    /// Returns how many datagrams it received, or `None` if it had no work at all.
    pub fn round(&mut self, inbox: &mut Inbox) -> Option<usize> {
        // Reading comes first, so that what is waiting joins the trunk datagrams that are about to leave.
        let received = self.receive(inbox);
        let worked = self.take_due_steps() || received > 0;
        let now = self.shared.clock.now();
        if now >= self.next_housekeeping {
            self.next_housekeeping = now + HOUSEKEEPING;
            self.do_housekeeping(now);
        }
        worked.then_some(received)
    }

    fn do_housekeeping(&mut self, now: Nanos) {
        self.last_due.retain(|_, due| *due + HOUSEKEEPING > now);
        self.paths.forget_stale(now);
        self.own_queues.forget_empty(self.last_sent);
        if let Some(mut record) = self.shared.record.try_lock() {
            self.tally.publish(self.shared.second(now), &mut record);
        }
    }

    fn wait(&self, round_began: Nanos) {
        let now = self.shared.clock.now();
        let next_step = self.schedule.next().unwrap_or(Nanos::MAX).min(now + HOUSEKEEPING);
        match Wait::after_round(round_began, now, next_step, nanos(self.shared.settings.beat)) {
            Wait::Blind(span) => std::thread::sleep(Duration::from_nanos(span)),
            Wait::Watching(span) => {
                let ports = [&self.local, self.trunk.as_ref().unwrap_or(&self.local)];
                let mut watched = ports.map(|port| PollFd::new(port.as_fd(), PollFlags::POLLIN));
                _ = ppoll(&mut watched, Some(Duration::from_nanos(span).into()), None);
            }
        }
    }

    /// Returns the most datagrams that one socket gave. After a full batch, more may be waiting.
    fn receive(&mut self, inbox: &mut Inbox) -> usize {
        let reads_marks = self.lane == Lane::Bulk && self.shared.sky.has_link_priority();
        let mut received =
            if reads_marks { self.local.receive_with_marks(inbox) } else { self.local.receive(inbox) };
        let reading = self.shared.clock.reading();
        for (meta, mark, bytes) in inbox.datagrams() {
            self.last_sent = self.last_sent.max(reading.when(meta.timestamp));
            self.admit(meta, mark, bytes, self.last_sent);
        }
        if let Some(trunk) = &self.trunk {
            received = received.max(trunk.receive(inbox));
            let reading = self.shared.clock.reading();
            for (meta, _, bytes) in inbox.datagrams() {
                for datagram in bytes.chunks(meta.stride.max(1)) {
                    self.unload(datagram, reading.when(meta.timestamp));
                }
            }
        }
        received
    }

    /// Returns whether there were any.
    fn take_due_steps(&mut self) -> bool {
        let now = self.shared.clock.now();
        let any = self.schedule.next().is_some_and(|next| next <= now);
        while let Some((at, step)) = self.schedule.take_due(now) {
            self.bytes_in_flight -= step.weight();
            self.step_at = at;
            match step {
                Step::Cross(journey) => self.cross(journey, at),
                Step::Deliver(train) => self.deliver(&train, at),
                Step::Ship { machine, due_train } => self.ship(&due_train, machine),
                Step::Flush { machine, datagram } => {
                    if let Some(trunks) = &self.shared.trunks {
                        trunks.flush(machine, self.lane, datagram, &self.shared.clock);
                    }
                }
            }
        }
        any
    }

    fn plan(&mut self, at: Nanos, step: Step) {
        self.bytes_in_flight += step.weight();
        self.schedule.add(at, step);
    }

    /// Takes in what a party on this machine has sent.
    fn admit(&mut self, meta: &RecvMeta, mark: Mark, bytes: &[u8], sent: Nanos) {
        let stride = meta.stride.clamp(1, bytes.len());
        let packets = bytes.len().div_ceil(stride) as u64;
        let drops = &mut self.tally.drops;
        let Some((from, to)) = self.shared.identify(meta) else { return drops.stray += packets };
        if stride + HEADERS > self.shared.settings.mtu {
            return drops.too_big += packets;
        }
        if self.bytes_in_flight > MAX_BYTES_IN_FLIGHT {
            return drops.overload += packets;
        }
        let (sender, receiver) = (self.shared.party(from), self.shared.party(to));
        let Some(path) = self.paths.between(sender, receiver, mark, sent, &self.shared) else {
            return drops.no_path += packets;
        };
        let departure = Some(Departure { earliest: sent, latest: sent });
        let mut train = Train { from, to, stride, bytes: bytes.to_vec(), departure };
        let Shared { settings, clock, .. } = &*self.shared;
        let loss = settings.impairments.loss(&path, settings.seed, || clock.sky_time(sent));
        if loss > 0.0 {
            drops.lost += train.thin(|| self.random.random_bool(loss));
        }
        if self.shared.rules.cover(sender, receiver) {
            for train in train.split() {
                if let Some(fate) = self.judge(&train, false) {
                    let journey =
                        Journey { train, path: path.clone(), crossed: 0, cleared: sent, fate: Some(fate) };
                    self.plan(sent, Step::Cross(journey));
                }
            }
        } else if !train.bytes.is_empty() {
            self.plan(sent, Step::Cross(Journey { train, path, crossed: 0, cleared: sent, fate: None }));
        }
    }

    /// Applies the rules to one packet, and returns its fate if it survives.
    fn judge(&mut self, packet: &Train, judged: bool) -> Option<Fate> {
        let (from, to) = (self.shared.party(packet.from), self.shared.party(packet.to));
        let fate = self.shared.rules.fate(from, to, judged, &mut self.random);
        self.tally.drops.fault += u64::from(fate.lost);
        (!fate.lost).then_some(fate)
    }

    fn cross(&mut self, mut journey: Journey, at: Nanos) {
        let Some(link) = journey.path.links.get(journey.crossed) else {
            return self.add_flight_time(journey);
        };
        let queue = nanos(self.shared.settings.queue);
        match link.cross(
            (self.lane, journey.path.class),
            journey.train.wire_bytes(),
            at,
            || self.shared.clock.now(),
            queue,
        ) {
            Some(crossing) => {
                let at_least = self.own_queues.cross((link.id, journey.path.class), at, crossing.sending);
                journey.crossed += 1;
                journey.cleared += crossing.took.max(at_least);
                // After the last queue its time of arrival is known, so it need not wait here.
                if journey.crossed == journey.path.links.len() {
                    self.add_flight_time(journey);
                } else {
                    self.plan(crossing.leaves, Step::Cross(journey));
                }
            }
            None => self.tally.drops.queue_full += journey.train.packets(),
        }
    }

    /// Adds light time and jitter to a train that has entered its last queue, and dispatches it.
    fn add_flight_time(&mut self, Journey { train, path, cleared, fate, .. }: Journey) {
        self.tally.carried(&path, train.wire_bytes());
        let Shared { settings, clock, .. } = &*self.shared;
        let traced = settings.impairments.delay(&path, settings.seed, || clock.sky_time(cleared));
        let due = cleared + path.delay + traced + self.random.random_range(0..=path.jitter);
        let due_train = DueTrain { train, due, in_order: true, judged: fate.is_some() };
        let fate = settings.impairments.disturb(&path, fate.unwrap_or_default(), &mut self.random);
        self.dispatch(due_train, fate, path.route, path.machine);
    }

    /// Takes in what another machine's relay has sent.
    fn unload(&mut self, datagram: &[u8], arrived: Nanos) {
        let unpacked =
            self.shared.trunks.as_ref().and_then(|trunks| trunks.unpack(self.lane, datagram, arrived));
        let Some(due_trains) = unpacked else { return self.tally.drops.stray += 1 };
        let here = self.shared.settings.this_machine();
        for due_train in due_trains {
            let train = &due_train.train;
            if self.bytes_in_flight > MAX_BYTES_IN_FLIGHT {
                self.tally.drops.overload += train.packets();
            } else if self.shared.rules.cover(self.shared.party(train.from), self.shared.party(train.to)) {
                for train in train.split() {
                    if let Some(fate) = self.judge(&train, due_train.judged) {
                        self.dispatch(DueTrain { train, ..due_train }, fate, RouteNumber::QUICKEST, here);
                    }
                }
            } else {
                self.dispatch(due_train, Fate::default(), RouteNumber::QUICKEST, here);
            }
        }
    }

    fn dispatch(&mut self, mut due_train: DueTrain, fate: Fate, route: RouteNumber, machine: usize) {
        if fate.late_by > 0 {
            due_train.due = due_train.due.saturating_add(fate.late_by);
            due_train.in_order = false;
        } else if due_train.in_order {
            let last_due =
                self.last_due.entry((due_train.train.from, due_train.train.to, route)).or_default();
            due_train.due = due_train.due.max(*last_due);
            *last_due = due_train.due;
        }
        if let Some(after) = fate.echo {
            let (train, due) = (due_train.train.clone(), due_train.due.saturating_add(after));
            self.forward(DueTrain { train, due, in_order: false, judged: true }, machine);
        }
        self.forward(due_train, machine);
    }

    fn forward(&mut self, due_train: DueTrain, machine: usize) {
        let Shared { trunks, settings, clock, .. } = &*self.shared;
        match trunks.as_ref().filter(|_| machine != settings.this_machine()) {
            None => self.plan(due_train.due, Step::Deliver(due_train.train)),
            Some(trunks) => {
                match (trunks.book(machine, self.lane, &due_train.train, clock.now()), self.lane) {
                    (Some(_), Lane::Live) => self.ship(&due_train, machine),
                    (Some(at), Lane::Bulk) => self.plan(at, Step::Ship { machine, due_train }),
                    (None, _) => self.tally.drops.overload += due_train.train.packets(),
                }
            }
        }
    }

    fn ship(&mut self, due_train: &DueTrain, machine: usize) {
        let Shared { trunks: Some(trunks), clock, settings, .. } = &*self.shared else { return };
        if let Some(datagram) = trunks.ship(machine, self.lane, due_train, clock) {
            // It has waited in its socket for up to a beat. A thread that is later than that needs fuller datagrams.
            let since = self.step_at.max(clock.now().saturating_sub(nanos(settings.beat)));
            self.plan(since + trunks.linger(), Step::Flush { machine, datagram });
        }
    }

    fn deliver(&mut self, train: &Train, due: Nanos) {
        let Some(destination) = self.shared.socket_of(train.to, self.lane) else {
            return self.tally.drops.fault += train.packets();
        };
        self.shared.note_departure(train);
        let late = self.shared.clock.now().saturating_sub(due);
        match self.local.send(self.shared.addresses.ip(train.from), destination, train.stride, &train.bytes) {
            Ok(()) => self.tally.delivered(train.packets(), late),
            Err(_) => self.tally.drops.overload += train.packets(),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let second = self.shared.second(self.shared.clock.now());
        self.tally.publish(second, &mut self.shared.record.lock());
    }
}

impl Step {
    fn weight(&self) -> usize {
        match self {
            Step::Cross(Journey { train, .. })
            | Step::Deliver(train)
            | Step::Ship { due_train: DueTrain { train, .. }, .. } => train.bytes.len() + TRAIN_OVERHEAD,
            Step::Flush { .. } => 0,
        }
    }
}
