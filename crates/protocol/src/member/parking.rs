//! What every member knows about parking: when the session may next be parked, and for how long it has been.

use std::time::Duration;

use super::{Consensus, Member};
use crate::context::Context;
use crate::wire::{self, ParkedTime, ParkingPlan};
use crate::{Index, Ledger, Time, Write};

#[derive(Default)]
pub(crate) struct Parking {
    pub awake_until: Time,
    /// The crew is about to park, and is saving its bases.
    pub is_settling: bool,
    /// When the span in the log's bounds was right.
    counted_at: Time,
    /// While it is parked, in place of the copy's.
    pub(super) ledger: Option<Box<Ledger>>,
}

impl Parking {
    pub fn new(ctx: &Context) -> Self {
        Self { awake_until: ctx.now + ctx.host.settings.park_after, counted_at: ctx.now, ..Self::default() }
    }

    pub fn stay_awake(&mut self, now: Time, span: Duration) {
        self.awake_until = self.awake_until.max(now + span);
    }
}

impl Member {
    /// `None` once the log has the waking.
    pub fn parked_time(&self, now: Time) -> Option<ParkedTime> {
        let more = now.since(self.parking.counted_at);
        self.consensus.parked_time().map(|it| ParkedTime { span: it.span.saturating_add(more), ..it })
    }

    fn set_parked_time(&mut self, now: Time, time: Option<ParkedTime>) {
        self.parking.counted_at = now;
        self.consensus.note_parked_time(time);
    }

    /// For a source whose ledger is current: begins or ends the count.
    pub fn count_parked_time(&mut self, now: Time) {
        let entry = self.ledger().and_then(|ledger| ledger.parked);
        if entry != self.consensus.parked_time().map(|it| it.entry) {
            self.set_parked_time(now, entry.map(|entry| ParkedTime { entry, span: Duration::ZERO }));
        }
    }

    pub fn parking_plan(&self, now: Time) -> ParkingPlan {
        ParkingPlan {
            awake_millis: self.parking.awake_until.since(now).as_millis() as u64,
            is_settling: self.parking.is_settling,
            time: self.parked_time(now).map(Box::new),
        }
    }

    pub fn follow_parking_plan(&mut self, now: Time, plan: &ParkingPlan) {
        self.parking.awake_until = now + Duration::from_millis(plan.awake_millis);
        self.parking.is_settling = plan.is_settling;
        self.set_parked_time(now, plan.time.as_deref().copied());
    }

    /// The entry that parked the session.
    pub fn parked_at(&self) -> Option<Index> {
        self.consensus.parked_time().map(|it| it.entry.index)
    }

    /// Whether its disk holds the whole session, and may go on doing so with nothing running.
    pub fn may_stay_parked(&self, ctx: &Context) -> bool {
        let log = self.consensus.log();
        self.base_with_bundles().is_some()
            && log.readable_after() <= log.outline.start.index
            && !ctx.host.missing_bundles.contains(&self.bundle())
            && !ctx.host.draining
            && !self.consensus.has_unlogged_save()
    }

    pub fn park(&mut self, ctx: &mut Context) {
        self.parking.ledger = self.ledger().map(|ledger| ledger.without_outputs().into());
        (self.lacks_memory, self.is_paused) = (false, false);
        self.drop_copy(ctx);
        let applied = self.consensus.applied();
        self.consensus.log_mut().evict_all(applied);
    }

    /// A power cut then takes from the app's clock only the time since.
    pub fn record_parked_time(&mut self, ctx: &mut Context) {
        self.set_parked_time(ctx.now, self.parked_time(ctx.now));
        ctx.write(Write::Metadata(wire::encode(&self.consensus.metadata())));
    }

    pub fn unpark(&mut self) {
        self.parking.ledger = None;
        self.consensus.restart_timers();
    }
}

impl Consensus {
    /// The time without ticks was no stall, and says nothing of round trips. Promises and leases go by the clock, and
    /// are left as they are.
    fn restart_timers(&mut self) {
        (self.timers, self.timeouts) = Default::default();
    }
}
