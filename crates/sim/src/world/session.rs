//! One session as the simulator knows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_protocol::{ClientId, HostId, MemberId, Position, Seq, SessionId, SessionSpec};

use crate::incidents::Armed;
use crate::oracle::Oracle;
use crate::plan::{Plan, PlannedEnd};
use crate::rng::ms;
use crate::sink::Sink;
use crate::terminal::RESUMPTION;
use crate::upgrades::UpgradeRequest;

/// Uptime is logged in steps of up to a second, by a clock that may be fast.
const EXPIRY_SLACK: Duration = ms(1_200);

pub(crate) struct Session {
    pub id: SessionId,
    pub founders: [HostId; 3],
    pub first_terminal: usize,
    pub oracle: Oracle,
    pub sink: Sink,
    /// The last effect that any host has called, or the one before if that call was lost.
    pub called: Seq,
    /// The last that had been called when its source heard no other host.
    pub called_unheard: Seq,
    /// Set once the session has been asked to end, or is about to be.
    pub planned_end: Option<PlannedEnd>,
    /// From when the operator asks for a close, and whether by force.
    pub closes: Option<(Duration, bool)>,
    /// Since when the operator has seen it wait for a recovery to be confirmed.
    pub unconfirmed_since: Option<Duration>,
    pub armed: Option<Armed>,
    pub upgrades: Vec<UpgradeRequest>,
    pub shared_tokens: BTreeSet<ClientId>,
    /// When it last had a failed turn or a burst. Each counts as a fault: a failed turn costs the source
    /// its copy, and a burst comes while the source is cut off from its followers.
    own_fault_at: Option<Duration>,
    /// Until when a turn that ran out of time may wait for a second host to try it.
    pub awaits_second_host_until: Duration,
    /// Until when it is excused for a fault that began within two seconds of another.
    pub excused_until: Duration,
    pub has_burst: bool,
    /// Former members have come back with disks from when they were members.
    pub has_stale_disks: bool,
    pub may_be_recovering_until: Duration,
    /// The furthest that the disks could rebuild its history since one was last damaged.
    pub to_keep: Position,
    /// When a turn last failed in a way that suspends it.
    pub suspended_at: Option<Duration>,
    pub first_close_at: Option<Duration>,
    /// When a source last sent each client anything, and the longest that it had gone without before.
    served: BTreeMap<ClientId, (Duration, Duration)>,
}

impl Session {
    pub fn new(spec: &SessionSpec, first_terminal: usize, plan: &Plan) -> Self {
        let mut oracle = Oracle::new(plan.incidents.policy, spec.first_version, plan.forgets);
        oracle.sink_keeps_position = plan.sink_keeps_position;
        Self {
            id: spec.id(),
            founders: spec.founders.map(MemberId::host),
            first_terminal,
            oracle,
            sink: Sink::default(),
            called: Seq(0),
            called_unheard: Seq(0),
            planned_end: None,
            closes: None,
            unconfirmed_since: None,
            armed: None,
            upgrades: Vec::new(),
            shared_tokens: BTreeSet::new(),
            own_fault_at: None,
            awaits_second_host_until: Duration::ZERO,
            excused_until: Duration::ZERO,
            has_burst: false,
            has_stale_disks: false,
            may_be_recovering_until: Duration::ZERO,
            to_keep: Position::GENESIS,
            suspended_at: None,
            first_close_at: None,
            served: BTreeMap::new(),
        }
    }

    /// `injected_until` is when the last injected fault is over, or zero if there has been none.
    pub fn note_own_fault(&mut self, now: Duration, injected_until: Duration) {
        self.note_fault_after(Some(injected_until).filter(|it| !it.is_zero()).max(self.own_fault_at), now);
        self.own_fault_at = Some(now);
    }

    pub fn note_injected_fault(&mut self, now: Duration) {
        self.note_fault_after(self.own_fault_at, now);
    }

    fn note_fault_after(&mut self, earlier: Option<Duration>, now: Duration) {
        if earlier.is_some_and(|earlier| now < earlier + RESUMPTION) {
            self.excused_until = self.awaits_second_host_until.max(now + RESUMPTION);
        }
    }

    pub fn note_service(&mut self, client: ClientId, now: Duration) {
        let (last, longest_gap) = self.served.entry(client).or_insert((now, Duration::ZERO));
        (*last, *longest_gap) = (now, (now - *last).max(*longest_gap));
    }

    /// Whether the client has ever gone without service for as long as an expiry takes.
    pub fn may_have_expired(&self, client: ClientId, plan: &Plan, now: Duration) -> bool {
        let (last, longest_gap) = self.served.get(&client).copied().unwrap_or_default();
        longest_gap.max(now - last) + EXPIRY_SLACK >= plan.incidents.policy.client_expiry
    }
}
