//! Spreads the planned changes of crew that many sessions are advised in the same instant.
//!
//! A crew is chosen by when hosts rise and set, which is the same for all of a site's sessions. They would all cut their
//! bases together, and later swap their voters and delete their old copies together. That stalls their hosts, and any fence
//! that falls then. So each waits for its own share of the time that the change can spare.
//!
//! A drain moves all of a host's sessions at once, and has every crew replace that host. While it is still hot, its
//! replacements wait until those fences are over, and are then spread over a few seconds.

use std::time::Duration;

use super::crew::CrewSlot;
use super::successor::Handover;
use super::{Planner, View};
use crate::advice::Situation;
use crate::booking::{BaseStatus, BookedBase};
use crate::ids::HostId;
use crate::salt::scatter;

/// Changes gain nothing by being further apart than this, on average.
const SPACING: Duration = Duration::from_millis(500);
/// A host can make a change for so many other sessions at once, so a small site keeps all of its spare time.
const FEW: usize = 3;
/// By then the fences of a drain are over, and their clients have settled.
const AFTER_FENCES: Duration = Duration::from_secs(1);
/// An operator is waiting, or a host that is about to stop.
const DRAIN_SPREAD: Duration = Duration::from_secs(4);
/// Keeps a session's place in the order independent of its other draws.
const SUBJECT: u64 = u64::MAX - 1;

impl Planner<'_> {
    /// See [`Advice::stagger`](crate::Advice::stagger).
    pub(super) fn stagger(
        &self,
        situation: &Situation,
        view: &View,
        handover: Option<&Handover>,
        slots: &[&CrewSlot],
        bases: &[BookedBase],
    ) -> Vec<(HostId, Duration)> {
        let others = situation.bookings.others_than(situation.salt).saturating_sub(FEW);
        let crew = situation.members.iter().chain([&situation.source]);
        let mut unwanted = crew.filter(|host| situation.avoid.contains(host)).peekable();
        let is_drain = unwanted.peek().is_some();
        let is_hot = |host: &HostId| *host == situation.source || situation.hot.contains(host);
        let can_wait = !situation.needs_repair
            && situation.pinned.is_none()
            && view.pass.is_some_and(|pass| pass.rise <= self.now)
            && unwanted.all(|host| situation.draining.contains(host) && is_hot(host));
        if others == 0 || !can_wait {
            return Vec::new();
        }
        let (share, spread) = (scatter(situation.salt, SUBJECT), SPACING.mul_f64(others as f64));
        let wait = |slot: &&CrewSlot| {
            let (needed_by, least, spread) = if is_drain {
                // Thin links have no time to spare for a base that was not planned.
                self.parallel_links(situation.source, slot.host).is_empty().then_some(())?;
                let as_successor = handover.filter(|it| it.to.host == slot.host);
                let due = as_successor.map_or(self.last_moment(view), |it| self.successor_due(view, it));
                (due - self.timing.catch_up, AFTER_FENCES, spread.min(DRAIN_SPREAD))
            } else {
                (slot.needed_by, Duration::ZERO, spread)
            };
            let base = bases.iter().find(|base| base.to == slot.host);
            let transfer_time = base.map_or(0.0, |_| self.transfer_time(situation, slot.host));
            let spare = self.until((needed_by - transfer_time).min(self.now + self.timing.replace));
            // The spare time shrinks during the wait. This ends it after `share` of half of what there was at first.
            let own = spare.mul_f64(share / (2.0 - share)).min(spread.mul_f64(share));
            // Bases take turns on a busy link already, and it must not idle.
            let is_queued = base.is_some_and(|base| base.status != BaseStatus::Paced);
            Some((slot.host, (least + if is_queued { Duration::ZERO } else { own }).min(spare)))
        };
        slots.iter().filter_map(wait).collect()
    }
}
