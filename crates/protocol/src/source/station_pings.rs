//! Tells a station that has died from one whose disk is slow. Notes cannot, since their answers wait for the sync.

use std::time::Duration;

use crate::Time;
use crate::context::Context;

/// A station is silent once it has left this many pings in a row unanswered.
const PINGS: usize = 4;
/// Together they take about as long as the shortest election timeout. Like that, they stretch on an unsteady host.
const SHORTEST_GAP: Duration = Duration::from_millis(12);

#[derive(Default)]
pub(super) struct Pings {
    unanswered: usize,
    /// When the station was last heard or pinged.
    last: Time,
    /// When the answer to the last ping is overdue.
    overdue_at: Time,
}

impl Pings {
    pub fn on_heard(&mut self, now: Time) {
        (self.unanswered, self.last) = (0, now);
    }

    /// If a ping must be sent now, returns how many are unanswered before it. The station has been waited for `since`
    /// then, and an answer should take no longer than `round_trip`.
    pub fn take_due(&mut self, ctx: &mut Context, since: Time, round_trip: Duration) -> Option<usize> {
        if self.unanswered == PINGS {
            ctx.is_due(self.overdue_at);
            return None;
        }
        let gap = SHORTEST_GAP.max(ctx.host.unsteadiness.margin(ctx.now) / PINGS as u32);
        ctx.is_due(self.last.max(since) + gap).then(|| {
            (self.last, self.overdue_at) = (ctx.now, ctx.now + round_trip.max(gap));
            self.unanswered += 1;
            ctx.wake_at(if self.unanswered == PINGS { self.overdue_at } else { ctx.now + gap });
            self.unanswered - 1
        })
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.unanswered == PINGS && now >= self.overdue_at
    }
}
