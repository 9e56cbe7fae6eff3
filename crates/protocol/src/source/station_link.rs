//! A source's way to one station: directly, and through a host in range if that brings no answer.

use std::time::Duration;

use super::station_pings::Pings;
use crate::context::Context;
use crate::wire::{HostRequest, PeerBody, StartId, StationReport, ToStation};
use crate::{Action, HostId, ProtocolVersion, Rank, Seq, StationId, StationRecord, Time};

/// After this long without an answer, the next host in range is tried as a relay.
const RELAY_AFTER: Duration = Duration::from_millis(50);

pub(super) struct StationLink {
    pub id: StationId,
    /// As of its last answer.
    pub record: Option<StationRecord>,
    pub start: StartId,
    pub refuses_refills: bool,
    pub is_on_first_disk: bool,
    /// See [`StationReport::is_in_doubt`].
    pub is_in_doubt: bool,
    /// See [`StationReport::is_witness`]. `None` if it is at a version that cannot say.
    pub is_witness: Option<bool>,
    /// When its present start was first heard of.
    pub started_by: Time,
    /// The start in which an operator has said to carry on with its record all the same.
    pub vouched_in: Option<StartId>,
    /// The last [`HostRequest::Check`] that it has answered.
    pub check: Option<u64>,
    /// The highest mark in any answer. The last may be from another process with its credential, which knows less.
    pub highest_mark: Option<Rank>,
    /// See [`Crew::has_lost_mark`](crate::Crew::has_lost_mark).
    pub shows_loss: bool,
    /// How far it has noted this source's generation.
    pub noted: Option<Rank>,
    pub noted_effects: Seq,
    pub noted_account: Seq,
    /// Nothing waits for it until it notes a commit in time, or restarts.
    pub is_late: bool,
    /// A commit that another station has noted and this one has not, and since when.
    pub lacks: Option<(Rank, Time)>,
    pub pings: Pings,
    /// When it was last sent anything.
    pub asked_at: Option<Time>,
    pub answered_at: Option<Time>,
    /// Since when its answers have shown a record that is in doubt, or not [whole](StationRecord::is_whole).
    pub needs_refill_since: Option<Time>,
    /// When it was first asked since its last answer.
    unanswered_since: Option<Time>,
    /// The host that brought the last answer, unless that came directly.
    relay: Option<HostId>,
    /// How many relays have been tried, and when the last was.
    tried: (usize, Time),
}

fn is_witness(report: &StationReport) -> Option<bool> {
    (report.version >= ProtocolVersion::SEVEN).then_some(report.is_witness)
}

impl StationLink {
    pub fn new(id: StationId) -> Self {
        Self {
            id,
            record: None,
            start: StartId::default(),
            refuses_refills: false,
            is_on_first_disk: false,
            is_in_doubt: false,
            is_witness: None,
            started_by: Time::ZERO,
            vouched_in: None,
            check: None,
            highest_mark: None,
            shows_loss: false,
            noted: None,
            noted_effects: Seq(0),
            noted_account: Seq(0),
            is_late: false,
            lacks: None,
            pings: Pings::default(),
            asked_at: None,
            answered_at: None,
            needs_refill_since: None,
            unanswered_since: None,
            relay: None,
            tried: (0, Time::ZERO),
        }
    }

    pub fn send(&mut self, ctx: &mut Context, request: HostRequest, in_range: &[HostId]) {
        let waits_since = *self.unanswered_since.get_or_insert(ctx.now);
        let mut relays = Vec::from_iter(self.relay);
        if !in_range.is_empty() && ctx.now >= waits_since.max(self.tried.1) + RELAY_AFTER {
            self.tried = (self.tried.0 + 1, ctx.now);
            relays.push(in_range[self.tried.0 % in_range.len()]);
            relays.dedup();
        }
        for relay in relays {
            ctx.send(relay, PeerBody::ToStation(self.id, Box::new(request.clone())));
        }
        ctx.act(Action::SendToStation { to: self.id, message: ToStation { session: ctx.session, request } });
        self.asked_at = Some(ctx.now);
    }

    /// For a station that has held the session up `since` another answered.
    pub fn ping_if_due(&mut self, ctx: &mut Context, since: Time, in_range: &[HostId]) {
        let others_took = since.since(self.unanswered_since.unwrap_or(since));
        let Some(earlier) = self.pings.take_due(ctx, since, others_took) else { return };
        let (to, request) = (self.id, HostRequest::Ping);
        let other_way = (earlier > 0 && !in_range.is_empty()).then(|| in_range[earlier % in_range.len()]);
        for relay in self.relay.into_iter().chain(other_way.filter(|&it| self.relay != Some(it))) {
            ctx.send(relay, PeerBody::ToStation(to, Box::new(request.clone())));
        }
        ctx.act(Action::SendToStation { to, message: ToStation { session: ctx.session, request } });
    }

    /// Whether its last answer came without a relay.
    pub fn is_direct(&self) -> bool {
        self.relay.is_none()
    }

    pub fn on_answer(&mut self, now: Time, report: StationReport, relay: Option<HostId>) {
        self.is_witness = is_witness(&report);
        let StationReport { record, start, refuses_refills, check, is_on_first_disk, is_in_doubt, .. } =
            report;
        if start != self.start || self.record.is_none() {
            self.started_by = now;
            self.needs_refill_since = None;
            self.is_late &= self.record.is_none();
        }
        (self.is_on_first_disk, self.is_in_doubt) = (is_on_first_disk, is_in_doubt);
        (self.start, self.refuses_refills, self.check) = (start, refuses_refills, check.or(self.check));
        self.answered_at = Some(now);
        self.pings.on_heard(now);
        self.needs_refill_since =
            (is_in_doubt || !record.is_whole()).then(|| self.needs_refill_since.unwrap_or(now));
        self.highest_mark = self.highest_mark.max(record.mark);
        (self.record, self.unanswered_since, self.relay) = (Some(record), None, relay);
    }

    pub fn only_raises_mark(&self, report: &StationReport) -> bool {
        let &StationReport {
            ref record, start, refuses_refills, check, is_on_first_disk, is_in_doubt, ..
        } = report;
        (start, refuses_refills, check, is_on_first_disk, is_in_doubt)
            == (self.start, self.refuses_refills, None, self.is_on_first_disk, self.is_in_doubt)
            && is_witness(report) == self.is_witness
            && self.record.as_ref().is_some_and(|earlier| record.has_only_risen_from(earlier))
    }

    pub fn last_answer(&self) -> Option<StationReport> {
        let &Self { start, refuses_refills, is_on_first_disk, is_in_doubt, .. } = self;
        Some(StationReport {
            record: self.record.clone()?,
            start,
            refuses_refills,
            is_on_first_disk,
            is_in_doubt,
            ..StationReport::default()
        })
    }

    pub fn on_note(&mut self, record: &StationRecord) {
        self.noted = self.noted.max(record.mark);
        self.noted_effects = self.noted_effects.max(record.last_effect);
    }

    /// For how long it has been unable to note.
    pub fn useless_for(&self, now: Time) -> Duration {
        self.unanswered_for(now).max(now.since(self.needs_refill_since.unwrap_or(now)))
    }

    pub fn unanswered_for(&self, now: Time) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now.since(since))
    }
}
