//! Spreads the planned changes of crew that many sessions are advised in the same instant.
//!
//! A crew is chosen by when hosts rise and set, which is the same for all of a site's sessions. They would all cut their
//! bases together, and later swap their voters and delete their old copies together. That stalls their hosts, and any fence
//! that falls then. So each waits for its own share of the time that the change can spare.

use std::time::Duration;

use super::crew::CrewSlot;
use super::{Planner, View};
use crate::advice::Situation;
use crate::booking::{BaseStatus, BookedBase};
use crate::ids::HostId;
use crate::salt::scatter;

/// Changes gain nothing by being further apart than this, on average.
const SPACING: Duration = Duration::from_millis(500);
/// A host can make a change for so many other sessions at once, so a small site keeps all of its spare time.
const FEW: usize = 3;
/// Keeps a session's place in the order independent of its other draws.
const SUBJECT: u64 = u64::MAX - 1;

impl Planner<'_> {
    /// See [`Advice::stagger`](crate::Advice::stagger).
    pub(super) fn stagger(
        &self,
        situation: &Situation,
        view: &View,
        slots: &[&CrewSlot],
        bases: &[BookedBase],
    ) -> Vec<(HostId, Duration)> {
        let others = situation.bookings.others_than(situation.salt).saturating_sub(FEW);
        let mut crew = situation.members.iter().chain([&situation.source]);
        let is_routine = !situation.needs_repair
            && situation.pinned.is_none()
            && view.pass.is_some_and(|pass| pass.rise <= self.now)
            && crew.all(|host| !situation.avoid.contains(host));
        if others == 0 || !is_routine {
            return Vec::new();
        }
        let share = scatter(situation.salt, SUBJECT);
        let wait = |slot: &&CrewSlot| {
            let transfer_time = match bases.iter().find(|base| base.to == slot.host) {
                None => 0.0,
                Some(base) if base.status == BaseStatus::Paced => self.transfer_time(situation, slot.host),
                // Bases take turns on a busy link already, and it must not idle.
                Some(_) => return None,
            };
            let spare = self.until((slot.needed_by - transfer_time).min(self.now + self.timing.replace));
            // The spare time shrinks during the wait. This ends it after `share` of half of what there was at first.
            let wait = spare.mul_f64(share / (2.0 - share));
            Some((slot.host, wait.min(SPACING.mul_f64(share * others as f64))))
        };
        slots.iter().filter_map(wait).collect()
    }
}
