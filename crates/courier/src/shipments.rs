//! The pump's half of donating: decides when each request gets its cut, and when its pieces leave.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use statite_net::Endpoint;
use statite_protocol::HostId;

use crate::cargo::Stock;
use crate::path::Path;
use crate::pipe::{Outlet, Packed, Progress};
use crate::schedule::{self, Demand};
use crate::wire::{DATA, Message, PIECE, SILENCE, ToDonor, ToReceiver, TransferId, WINDOW, Want};
use crate::{Settings, deadline, spawn};

const MAX_SHIPMENTS: usize = 4096;
const MAX_WORKERS: usize = 32;
/// A cut's size is unknown until it is taken, so only a few are taken on trust at once.
const MAX_CUTTING: usize = 2;
/// A request this close to its deadline may exceed each of the limits above by as much again.
const URGENT: Duration = Duration::from_secs(2);
/// The transport gets no more than this at a time, so that an earlier deadline can overtake.
const MAX_QUEUED: usize = 4 * PIECE;
/// A base is cut when those ahead of it have about this long to go, which covers the cut itself.
const CUT_AHEAD: Duration = Duration::from_millis(250);
/// How much lateness of the pump a shipment may make up for.
const CATCH_UP: Duration = Duration::from_millis(2);

struct Shipment {
    to: HostId,
    id: TransferId,
    want: Want,
    /// What its cut is expected to weigh.
    size: u64,
    /// When the deadline was set.
    began: Instant,
    deadline: Instant,
    /// A session waits for this, and not just for a spare copy.
    vital: bool,
    heard: Instant,
    hashes: (Sender<Bytes>, Receiver<Bytes>),
    /// None while it waits for its turn to be cut. Dropping it stops the worker.
    worker: Option<(Receiver<Packed>, Arc<Progress>)>,
    cut_at: Option<Instant>,
    sent: u64,
    consumed: u64,
    rate: f64,
    /// When the last piece was due.
    paced: Option<Instant>,
}

impl Shipment {
    fn new(to: HostId, id: TransferId, want: Want, size: u64, time: Range<Instant>) -> Self {
        Self {
            to,
            id,
            want,
            size,
            began: time.start,
            deadline: time.end,
            vital: false,
            heard: time.start,
            hashes: crossbeam_channel::bounded(1),
            worker: None,
            cut_at: None,
            sent: 0,
            consumed: 0,
            rate: 0.0,
            paced: None,
        }
    }

    fn progress(&self) -> Option<&Progress> {
        self.worker.as_ref().map(|(_, progress)| &**progress)
    }

    fn is_cutting(&self) -> bool {
        self.progress().is_some_and(|progress| !progress.has_cut.load(Relaxed))
    }

    /// What its cut takes in memory.
    fn held(&self) -> u64 {
        self.progress().map_or(0, |progress| progress.held.load(Relaxed))
    }

    fn remaining(&self) -> u64 {
        let cut = self.progress().filter(|_| !self.is_cutting());
        cut.map_or(self.size, |progress| progress.remaining.load(Relaxed))
    }

    /// Lower goes first. A leap grows for as long as it waits, and a bundle is small. A base that
    /// has been cut grows old, so only one that is late overtakes it.
    fn rank(&self, now: Instant) -> impl Ord + use<> {
        let is_late = self.is_late(now);
        let turn = (!is_late).then_some((self.cut_at.is_none(), self.cut_at));
        (self.is_base(), !(self.vital && is_late), turn, self.deadline)
    }

    fn is_base(&self) -> bool {
        matches!(self.want, Want::Base(_))
    }

    /// Whether it is down to its slack.
    fn is_late(&self, now: Instant) -> bool {
        schedule::is_late(self.deadline - self.began, self.deadline - now)
    }

    fn is_stalled(&self) -> bool {
        self.sent > self.consumed + WINDOW
    }

    /// When the next piece may leave, if it may at all.
    fn next_piece(&self) -> Option<Instant> {
        let gap =
            Duration::try_from_secs_f64(PIECE as f64 / self.rate).ok().filter(|_| !self.is_stalled())?;
        self.paced.map_or(Some(self.began), |paced| paced.checked_add(gap))
    }

    fn refuse(&self, why: String, endpoint: &mut Endpoint) {
        Message::Receiver(self.id, ToReceiver::Refused(why)).send(endpoint, self.to);
    }

    /// Sends the pieces that are due. Returns false once there will be no more.
    fn send(&mut self, path: &mut Path, endpoint: &mut Endpoint, now: Instant) -> bool {
        while let Some(due) = self.next_piece().filter(|&due| due <= now)
            && endpoint.queued(self.to, DATA) < MAX_QUEUED
            && let Some((packed, _)) = &self.worker
        {
            let why = match packed.try_recv() {
                Ok(Packed::Piece { message, end, last }) => {
                    if let Some(probe) = path.sent(message.len(), now) {
                        Message::Probe(probe).send(endpoint, self.to);
                    }
                    (self.sent, self.paced) = (end, Some(due.max(now - CATCH_UP)));
                    match endpoint.send(self.to, DATA, message) {
                        Ok(()) if last => return false,
                        Ok(()) => continue,
                        Err(error) => error.to_string(),
                    }
                }
                Ok(Packed::Failed(why)) => why,
                Err(TryRecvError::Disconnected) => "its worker has died".into(),
                Err(TryRecvError::Empty) => break,
            };
            self.refuse(why, endpoint);
            return false;
        }
        true
    }
}

pub(crate) struct Shipments {
    stock: Stock,
    settings: Settings,
    /// The bytes per second of a link that the sky does not describe.
    unknown_rate: u64,
    /// In order of [`Shipment::rank`].
    queue: Vec<Shipment>,
    paths: BTreeMap<HostId, Path>,
}

impl Shipments {
    pub fn new(stock: Stock, settings: Settings, unknown_rate: u64) -> Self {
        Self { stock, settings, unknown_rate, queue: Vec::new(), paths: BTreeMap::new() }
    }

    pub fn handle(
        &mut self,
        to: HostId,
        message: ToDonor,
        payload: Bytes,
        endpoint: &mut Endpoint,
        now: Instant,
    ) {
        let find = |queue: &[Shipment], id| queue.iter().position(|s| (s.to, s.id) == (to, id));
        match message {
            ToDonor::Ask { id, .. } if find(&self.queue, id).is_some() => {}
            ToDonor::Ask { id, want, within } => {
                let size = if let Want::Base(session) = want { self.stock.donor.size(session) } else { 0 };
                let new = Shipment::new(to, id, want, size, now..deadline(within));
                if self.queue.len() == MAX_SHIPMENTS {
                    return new.refuse("it has too many requests waiting".into(), endpoint);
                }
                self.queue.push(new);
            }
            ToDonor::Hashes(id) => {
                if let Some(at) = find(&self.queue, id) {
                    self.queue[at].hashes.0.try_send(payload).ok();
                }
            }
            ToDonor::Waiting { id, consumed, within, vital } => {
                let Some(at) = find(&self.queue, id) else { return };
                let shipment = &mut self.queue[at];
                shipment.heard = now;
                shipment.vital |= vital;
                shipment.consumed = shipment.consumed.max(consumed.min(shipment.sent));
                // Every pulse restates the deadline, blurred by its own time on the way.
                if deadline(within) + Duration::from_millis(100) < shipment.deadline {
                    (shipment.began, shipment.deadline) = (now, deadline(within));
                }
                Message::Receiver(id, ToReceiver::Working).send(endpoint, to);
            }
            ToDonor::Cancel(id) => self.queue.retain(|s| (s.to, s.id) != (to, id)),
            ToDonor::Echo(probe) => self.paths.get_mut(&to).map_or((), |path| path.echoed(probe, now)),
        }
    }

    /// Does all that is due, and says when to come back.
    pub fn tend(&mut self, endpoint: &mut Endpoint, now: Instant) -> Option<Instant> {
        self.queue.retain(|shipment| now < shipment.heard + SILENCE);
        self.queue.sort_by_key(|shipment| shipment.rank(now));
        loop {
            self.survey(now);
            self.admit(endpoint, now);
            self.plan(endpoint);
            let before = self.queue.len();
            self.queue.retain_mut(|shipment| {
                let path = self.paths.get_mut(&shipment.to).expect("the survey makes every path");
                shipment.send(path, endpoint, now)
            });
            // A shipment that ends leaves memory and bandwidth to the others.
            if self.queue.len() == before {
                break;
            }
        }
        let scrap_expires = self.stock.expire_scrap(now);
        let pieces = self.queue.iter().filter_map(|shipment| match shipment.next_piece()? {
            due if due > now => Some(due),
            _ if endpoint.queued(shipment.to, DATA) >= MAX_QUEUED => Some(now + CATCH_UP / 2),
            // It waits for its worker, which will wake us.
            _ => None,
        });
        pieces.chain(self.queue.iter().map(|shipment| shipment.heard + SILENCE)).chain(scrap_expires).min()
    }

    /// Brings the path to each receiver up to date, with the rate that its shipments need.
    fn survey(&mut self, now: Instant) {
        self.paths.retain(|_, path| !path.is_stale(now));
        for &Shipment { to, .. } in &self.queue {
            let route = || self.stock.donor.route(to).unwrap_or_default();
            let path = self.paths.entry(to).or_insert_with(|| Path::new(to, now));
            path.refresh(route, self.settings.link_share, self.unknown_rate, now);
        }
        for (&to, path) in &mut self.paths {
            let waiting = self.queue.iter().filter(|s| s.to == to);
            path.need(schedule::needed_together(
                waiting.map(|s| (s.remaining(), s.deadline - s.began, s.deadline - now)),
            ));
        }
    }

    /// The first shipment that has no cut, and has little left ahead of it on the way to its receiver.
    fn next_to_cut(&self) -> Option<usize> {
        let mut ahead = BTreeMap::<HostId, u64>::new();
        self.queue.iter().position(|shipment| {
            let ahead = ahead.entry(shipment.to).or_default();
            let is_near = *ahead as f64 <= self.paths[&shipment.to].pace() * CUT_AHEAD.as_secs_f64();
            *ahead += shipment.remaining();
            shipment.worker.is_none() && (is_near || !self.settings.scheduled)
        })
    }

    /// Starts workers in order, for as long as there is room for their cuts.
    fn admit(&mut self, endpoint: &mut Endpoint, now: Instant) {
        while let Some(at) = self.next_to_cut() {
            let stretch = if self.queue[at].deadline <= now + URGENT { 2 } else { 1 };
            let workers = self.queue.iter().filter(|shipment| shipment.worker.is_some()).count();
            let cutting = self.queue.iter().filter(|shipment| shipment.is_cutting()).count();
            let held: u64 = self.queue.iter().map(Shipment::held).sum();
            if workers >= stretch * MAX_WORKERS
                || cutting >= stretch * MAX_CUTTING
                || held / stretch as u64 > self.settings.cut_memory_bytes
            {
                return;
            }
            let shipment = &mut self.queue[at];
            let (mut outlet, packed) = Outlet::new(shipment.id, endpoint.waker());
            (shipment.worker, shipment.cut_at) = (Some((packed, outlet.progress.clone())), Some(now));
            let (stock, want, hashes) = (self.stock.clone(), shipment.want, shipment.hashes.1.clone());
            let work = move || {
                let outcome = stock.send(want, &hashes, &mut outlet);
                outlet.close(outcome);
            };
            if let Err(error) = spawn("courier-ship", work) {
                self.queue.remove(at).refuse(format!("it cannot start a thread: {error}"), endpoint);
            }
        }
    }

    /// Gives every shipment its rate.
    fn plan(&mut self, endpoint: &mut Endpoint) {
        // While a request waits for room, trickling would spend its time too.
        let crowded = self.next_to_cut().is_some() && !self.queue.iter().any(Shipment::is_cutting);
        let demand = |shipment: &Shipment| {
            let rate = if shipment.worker.is_some() { f64::INFINITY } else { 0.0 };
            let stalled = shipment.is_stalled() || shipment.is_cutting();
            Demand { rate, uses: self.paths[&shipment.to].resources(crowded), stalled }
        };
        let demands: Vec<_> = self.queue.iter().map(demand).collect();
        let rates = schedule::allot(&demands);

        let unscheduled = (!self.settings.scheduled).then_some(self.unknown_rate as f64);
        for (shipment, rate) in self.queue.iter_mut().zip(rates) {
            shipment.rate = unscheduled.unwrap_or(rate);
            let path = &self.paths[&shipment.to];
            endpoint.set_rate(shipment.to, unscheduled.unwrap_or(path.burst_rate()) as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::SessionId;

    use super::*;

    /// The next base is cut just before the last has gone. One was once overtaken at that point by
    /// each of four in turn, and arrived 27 s old.
    #[test]
    fn a_base_that_has_been_cut_is_overtaken_only_by_one_that_is_late() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        let base = |due, cut: Option<u64>| Shipment {
            cut_at: cut.map(at),
            ..Shipment::new(HostId(0), TransferId(0), Want::Base(SessionId([0; 16])), 1, start..at(due))
        };
        let in_order = [base(6, None), base(50, Some(0)), base(30, Some(4)), base(20, None), base(40, None)];
        assert!(in_order.is_sorted_by_key(|shipment| shipment.rank(at(5))));
    }
}
