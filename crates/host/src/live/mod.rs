//! The live thread. It drives the protocol and the live socket, and never waits for anything else.
//!
//! One round takes in packets ([`receive`]) and mail, polls the node, and carries out what it
//! asks for ([`act`]). Operators are served at the [`desk`].

mod act;
mod bases;
mod cadence;
mod desk;
mod peers;
mod receive;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use statite_net::{Endpoint, Grant};
use statite_protocol::wire::{HostStatus, Request, Response, Role};
use statite_protocol::{ClientId, Input, Node, SessionId, Stored};
use statite_sky::Sky;
use statite_store::Submitter;
use statite_sys::{Slices, prefer};

pub(crate) use self::bases::Arrival;
use self::bases::Shelf;
use self::cadence::Cadence;
use crate::context::Context;
use crate::copy::LiveCopy;
use crate::mail::Mail;
use crate::monitor::Vitals;
use crate::planner::Planner;
use crate::service::Caller;
use crate::siblings::Siblings;
use crate::threads::Worker;
use crate::{HostConfig, HostError};

/// How often a host that is leaving looks whether it may.
const DRAIN_CHECK: Duration = Duration::from_millis(50);

/// Every session on the host waits for a round, so one this long is worth a line in the log.
const SLOW_ROUND: Duration = Duration::from_millis(10);

pub(crate) struct Live {
    context: Arc<Context>,
    node: Node,
    endpoint: Endpoint,
    inbox: Receiver<Mail>,
    planner: Planner,
    siblings: Siblings,
    shelf: Shelf,
    copies: HashMap<SessionId, LiveCopy>,
    callers: HashMap<SessionId, Caller>,
    /// Serves those calls of operators that need the disk.
    clerk: Worker,
    /// The tokens of the clients that are connected.
    clients: HashMap<(SessionId, ClientId), Grant>,
    greet_at: Option<Instant>,
    disk_failing: bool,
    disk_cramped: bool,
    cadence: Cadence,
    io_uring: bool,
    drain_time: Duration,
    leaving: Option<Leaving>,
}

#[derive(Clone, Copy)]
struct Leaving {
    at_the_latest: Instant,
    next_check: Instant,
}

impl Live {
    pub fn new(
        config: &HostConfig,
        cells: u16,
        context: Arc<Context>,
        sky: Arc<Sky>,
        endpoint: Endpoint,
        inbox: Receiver<Mail>,
        stored: Vec<Stored>,
    ) -> Self {
        Self {
            shelf: Shelf::new(&context, &stored),
            node: Node::new(context.id, config.settings(), rand::random(), stored, context.clock.now()),
            copies: HashMap::new(),
            callers: HashMap::new(),
            clerk: Worker::new("clerk", &context.spawner),
            planner: Planner::new(&context, sky),
            siblings: Siblings::new(config.process(), cells),
            clients: HashMap::new(),
            greet_at: None,
            cadence: Cadence::new(config.protocol.round_interval),
            io_uring: config.protocol.io_uring,
            drain_time: config.drain_time,
            disk_failing: false,
            disk_cramped: false,
            leaving: None,
            context,
            endpoint,
            inbox,
        }
    }

    pub fn run(mut self) -> Result<(), HostError> {
        prefer(Slices::Short);
        let clock = self.context.clock;
        let (mut events, mut actions) = (Vec::new(), Vec::new());
        let mut submitter = self.submitter();
        while !self.may_leave() {
            let check = self.leaving.map(|leaving| leaving.next_check);
            let (log_due, log_ready) =
                submitter.as_ref().map(|it| it.wakes(Instant::now())).unwrap_or_default();
            let until = [clock.instant(self.node.deadline()), self.greet_at, check, log_due];
            self.endpoint.wait_beside(log_ready, None, until.into_iter().flatten().min());
            let began = Instant::now();

            self.endpoint.receive(&mut events);
            // A promise runs from when its message was handled, so that may not be earlier than it came.
            let now = clock.now();
            events.drain(..).for_each(|event| self.receive(now, event));
            // What is posted from here on has woken the endpoint, and waits for the next round.
            for _ in 0..self.inbox.len() {
                let Ok(mail) = self.inbox.try_recv() else { break };
                self.open(mail);
            }

            if let Some(ticket) = submitter.as_mut().and_then(Submitter::finish) {
                self.node.handle(clock.now(), Input::Synced(ticket));
            }

            // Leases are judged by this reading, so it is taken last.
            self.node.poll(clock.now(), &mut actions);
            self.act(&mut actions)?;
            self.context.pools.rouse();
            submitter.iter_mut().for_each(|submitter| submitter.start(Instant::now()));
            self.greet_crews(began);
            self.endpoint.flush();
            self.context.metrics.round_seconds.observe(began.elapsed().as_secs_f64());
            if began.elapsed() > SLOW_ROUND {
                tracing::warn!(took = ?began.elapsed(), "a round of the live thread was slow");
            }
            self.cadence.rest(began);
        }
        Ok(())
    }

    fn submitter(&self) -> Option<Submitter> {
        let refused =
            |error: &_| tracing::info!(%error, "io_uring cannot be used, so another thread writes the log");
        self.io_uring.then(|| self.context.log.submitter().inspect_err(refused).ok())?
    }

    fn open(&mut self, mail: Mail) {
        let now = self.context.clock.now();
        match mail {
            Mail::Input(input) => self.node.handle(now, input),
            Mail::Base(arrival) => {
                if self.shelf.accept(arrival) {
                    self.node.handle(now, Input::BaseStored { session: arrival.session, base: arrival.base });
                }
            }
            Mail::DiskFailing(failing) => {
                self.disk_failing = failing;
                self.node.set_disk_failing(self.is_disk_unfit());
            }
            Mail::DiskCramped(cramped) => {
                self.disk_cramped = cramped;
                self.node.set_disk_failing(self.is_disk_unfit());
            }
            Mail::Answer { to, reply } => self.answer(to, reply),
            Mail::Uploaded { by, charter } => self.found_from_base(now, by, *charter),
            Mail::Examine(reply) => {
                let (disk_failing, connections) = (self.is_disk_unfit(), self.endpoint.connections());
                let (status, damage) = (self.status(), self.context.log.damage());
                let unknown_site =
                    status.sessions.iter().map(|held| held.site).find(|&site| !self.planner.knows(site));
                let _ = reply.try_send(Vitals { status, disk_failing, damage, connections, unknown_site });
            }
            Mail::Drain => {
                self.node.operate(now, Request::Drain(true));
                self.leave_within(self.drain_time);
            }
            Mail::Stop => self.leave_within(Duration::ZERO),
        }
    }

    fn is_disk_unfit(&self) -> bool {
        self.disk_failing || self.disk_cramped
    }

    fn status(&mut self) -> HostStatus {
        match self.node.operate(self.context.clock.now(), Request::Status) {
            Response::Status(status) => status,
            other => unreachable!("a node answered {other:?} when asked for its status"),
        }
    }

    fn leave_within(&mut self, time: Duration) {
        let now = Instant::now();
        let at_the_latest = self.leaving.map_or(now + time, |leaving| leaving.at_the_latest.min(now + time));
        self.leaving = Some(Leaving { at_the_latest, next_check: now });
    }

    /// A draining host stays until no crew counts on it: its vote matters as much as its turns.
    fn may_leave(&mut self) -> bool {
        let Some(leaving) = &mut self.leaving else { return false };
        let now = Instant::now();
        if now < leaving.next_check {
            return false;
        }
        leaving.next_check = now + DRAIN_CHECK;
        let out_of_time = now >= leaving.at_the_latest;
        let sessions = self.status().sessions;
        let needed = sessions.iter().filter(|held| held.role != Role::Remnant && !held.is_closed()).count();
        if needed > 0 && out_of_time {
            tracing::warn!(sessions = needed, "stopping with sessions that were not handed on");
        }
        needed == 0 || out_of_time
    }
}
