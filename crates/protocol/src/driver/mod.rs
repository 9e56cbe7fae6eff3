//! Everything that a host decides, free of I/O. The real host, the simulator and the tests all run this, and differ
//! only in how they carry out an [`Action`], which never requires them to keep state or to make a decision.
//!
//! The node decides about sessions, as if its copies and bases did what it said at once. Real threads finish late
//! or out of order, and the other modules here hide that from the node: [`copies`] numbers jobs and reports and
//! limits loads, [`transfers`] tracks the bases on disk and on their way there, and a [`Runner`] does a copy's jobs
//! on whichever thread has them.

mod copies;
mod runner;
#[cfg(test)]
mod tests;
mod transfers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::Booking;

use self::copies::Copies;
pub use self::runner::Runner;
use self::transfers::Transfers;
use crate::context::Need;
use crate::node::Node;
use crate::wire::{Hello, HostStatus, Request, Response};
use crate::{
    Action, BundleHash, ClientId, HostId, Input, Notice, Position, Seq, SessionId, SessionSpec, Settings,
    Stored, Time,
};

/// How often connections to other members' hosts are checked, and so how soon one to a restarted host is made
/// again.
const GREET_EVERY: Duration = Duration::from_secs(1);
/// The time that a host that is leaving has to pass on the answer to its last request.
const PASS_ON_WITHIN: Duration = Duration::from_secs(2);
/// How often a host that is leaving checks whether it can stop.
const DRAIN_CHECK: Duration = Duration::from_millis(50);

pub struct Driver {
    id: HostId,
    node: Node,
    copies: Copies,
    transfers: Transfers,
    /// Kept between polls for its allocation.
    needs: Vec<Need>,
    greet_at: Time,
    /// When the host stops at the latest, and when it next checks whether it can stop sooner.
    leaving: Option<(Time, Time)>,
    /// Until when it stays for an answer, whatever its time. `None` once it is to stop at once.
    calling_until: Option<Time>,
}

impl Driver {
    /// `seed` must be fresh randomness at every start, since identities are drawn from it.
    pub fn new(id: HostId, settings: Settings, seed: u64, stored: Vec<Stored>, now: Time) -> Self {
        Self {
            id,
            transfers: Transfers::new(&stored),
            node: Node::new(id, settings, seed, stored, now),
            copies: Copies::default(),
            needs: Vec::new(),
            greet_at: Time::NEVER,
            leaving: None,
            calling_until: Some(Time::ZERO),
        }
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Copy(report) => self.copies.on_report(report, |it| self.node.handle(now, Input::Copy(it))),
            Input::BaseStored { session, transfer, base } => {
                if self.transfers.on_end(session, transfer, base) {
                    self.node.handle(now, input);
                }
            }
            input => self.node.handle(now, input),
        }
    }

    /// Appends what must be done now, in order. Call it after handling inputs, and at the deadline.
    ///
    /// `now` must be freshly read: it is what leases are checked against.
    pub fn poll(&mut self, now: Time, actions: &mut Vec<Action>) {
        let earlier = actions.len();
        self.node.poll(now, actions);
        let changes_crew = |action: &Action| {
            matches!(action, Action::Notice { notice: Notice::CrewChanged(_) | Notice::Duty(_), .. })
        };
        if actions[earlier..].iter().any(changes_crew) {
            self.greet_at = now;
        }
        let mut needs = std::mem::take(&mut self.needs);
        self.node.take_needs(&mut needs);
        needs.drain(..).for_each(|need| self.meet(now, need, actions));
        self.needs = needs;
        self.copies.start_loads(actions);
        self.transfers.poll(actions);
        if now >= self.greet_at {
            self.greet(now, actions);
        }
    }

    fn meet(&mut self, now: Time, need: Need, actions: &mut Vec<Action>) {
        match need {
            Need::Build(copy_spec) => {
                self.meet(now, Need::DropCopy(copy_spec.session), actions);
                self.copies.build(copy_spec, actions);
                self.greet_at = now;
            }
            Need::Order { session, copy, order } => self.copies.order(session, copy, order, actions),
            Need::DropCopy(session) => {
                self.copies.drop(session, actions);
                self.transfers.copy_dropped(session, actions);
            }
            Need::FetchBase(fetch) => self.transfers.fetch(fetch, actions),
            Need::SaveBase(session, priority) => self.transfers.save(session, priority, actions),
            Need::DropBase(session, base) => self.transfers.drop_base(session, base),
            Need::Forget(session) => {
                self.copies.drop(session, actions);
                self.transfers.forget(session, actions);
                actions.push(Action::Forget { session });
            }
        }
    }

    /// Opens connections between all members. Followers exchange no messages until a fence or an election, and a
    /// handshake at that moment would add to the pause.
    fn greet(&mut self, now: Time, actions: &mut Vec<Action>) {
        let mut hosts: BTreeSet<_> =
            self.node.crews().flat_map(|crew| crew.members()).map(|it| it.host()).collect();
        hosts.remove(&self.id);
        self.greet_at = if hosts.is_empty() { Time::NEVER } else { now + GREET_EVERY };
        actions.extend(hosts.into_iter().map(Action::Greet));
    }

    /// When [`poll`](Self::poll) must next be called, if nothing else happens first.
    pub fn deadline(&self) -> Time {
        self.node
            .deadline()
            .min(self.greet_at)
            .min(self.leaving.map_or(Time::NEVER, |(_, check_at)| check_at))
    }

    /// Follow it with a poll.
    pub fn operate(&mut self, now: Time, request: Request) -> Response {
        if self.leaving.is_some() && matches!(request, Request::Drain(false)) {
            return Response::Refused(
                "this host is stopping; it takes sessions once it is started again".into(),
            );
        }
        self.node.operate(now, request)
    }

    /// Founds a restored session, whose first base an operator has put on this host's disk.
    pub fn found_from_base(&mut self, now: Time, spec: SessionSpec) -> Response {
        let (session, base) = (spec.id(), spec.start());
        let is_new = !self.node.knows(session);
        let response = self.node.operate(now, Request::Found(spec));
        match response {
            _ if !is_new => {}
            Response::Done => self.transfers.adopt(session, base),
            _ => self.transfers.drop_base(session, base),
        }
        response
    }

    /// What to send to this host's other cells now and then, for them to handle as [`Input::OtherCell`].
    pub fn bookings_for_other_cells(&self, now: Time) -> Vec<Booking> {
        self.node.bookings_for_other_cells(now)
    }

    /// What each session here takes, or will once its copy has been loaded and has caught up.
    pub fn charges(&self) -> BTreeMap<SessionId, crate::Charge> {
        self.node.charges().collect()
    }

    /// The version that a session here is being upgraded to.
    pub fn wanted_bundle(&self, session: SessionId) -> Option<BundleHash> {
        self.node.wanted_bundle(session)
    }

    /// The version of its app that a session here runs.
    pub fn bundle_of(&self, session: SessionId) -> Option<BundleHash> {
        self.node.bundle_of(session)
    }

    /// How far the inputs of the process that says `hello` are saved, if this host is serving its session.
    pub fn saved_through(
        &self,
        now: Time,
        session: SessionId,
        client: ClientId,
        hello: &Hello,
    ) -> Option<Seq> {
        self.node.saved_through(now, session, client, hello)
    }

    /// Whether this host is the session's source, and no handover is near or just over. A delay would add to its pause.
    pub fn may_delay_inputs(&self, now: Time, session: SessionId) -> bool {
        self.node.may_delay_inputs(now, session)
    }

    /// The bundles that some base or log on this host may name, whatever state its session is in.
    pub fn bundles(&self) -> BTreeSet<BundleHash> {
        self.node.bundles().collect()
    }

    /// Those of them that should be on the disk by now, each with the other hosts that should have it.
    pub fn stored_bundles(&self) -> BTreeMap<BundleHash, BTreeSet<HostId>> {
        self.node.stored_bundles()
    }

    pub fn status(&mut self, now: Time) -> HostStatus {
        self.node.status(now)
    }

    /// The log's, if both hang.
    pub fn hung_disk(&self, now: Time) -> Option<crate::HungDisk> {
        self.node.hung_disk(now)
    }

    /// The files that this host's members count on.
    pub fn held_bases(&self) -> Vec<(SessionId, Position)> {
        self.node.held_bases()
    }

    pub fn is_base_disk_unfit(&self) -> bool {
        self.node.disks.are_bases_unfit
    }

    pub fn is_disk_unfit(&self) -> bool {
        self.node.disks.is_any_unfit()
    }

    /// Hands over every session, and has the host stop when that is done or `time` is up. With zero time, it stops
    /// without handing over.
    pub fn leave_within(&mut self, now: Time, time: Duration) {
        if time.is_zero() {
            self.calling_until = None;
        } else {
            self.node.operate(now, Request::Drain(true));
        }
        let latest = self.leaving.map_or(Time::NEVER, |(latest, _)| latest).min(now + time);
        self.leaving = Some((latest, now));
    }

    /// Once the host should stop, returns how many sessions still depend on its vote or its data.
    ///
    /// It stays beyond its time for a request that it made before a handover, whose answer no other host can get. Those end
    /// by themselves.
    pub fn has_left(&mut self, now: Time) -> Option<usize> {
        let (latest, _) = self.leaving.filter(|&(_, check_at)| now >= check_at)?;
        self.leaving = Some((latest, now + DRAIN_CHECK));
        let sessions = self.status(now).sessions;
        let needed = Vec::from_iter(sessions.iter().filter(|held| held.needs_host()));
        if needed.iter().any(|held| self.node.is_finishing_a_request(now, held.session)) {
            self.calling_until = self.calling_until.and(Some(now + PASS_ON_WITHIN));
        }
        let latest = latest.max(self.calling_until.unwrap_or(Time::ZERO));
        (needed.is_empty() || now >= latest).then_some(needed.len())
    }
}
