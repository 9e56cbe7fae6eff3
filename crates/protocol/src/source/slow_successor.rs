//! A source that is about to set runs a backlog no faster than its successor can replay it.
//!
//! Otherwise the successor would catch up only once the source had set, while nobody was served.

use std::time::Duration;

use super::Source;
use crate::context::Context;
use crate::timing::LONGEST_PACING_GAP;
use crate::{HOT, Time};

/// Turns run for this long between two gaps, which clients see as steady progress.
const RUN_FOR: Duration = Duration::from_millis(15);
/// A successor at half the source's speed then makes up a lag within so many times its length.
const TIME_PER_LAG: u32 = 3;
/// It should have done so this long before the window ends.
const MARGIN: Duration = Duration::from_secs(2);
/// One that is further behind skips the turns by a delta sync.
const MOST_LAG: Duration = Duration::from_secs(3);

impl Source {
    /// Whether no turn may begin now.
    pub(super) fn waits_for_successor(&self, ctx: &mut Context) -> bool {
        let period = RUN_FOR + LONGEST_PACING_GAP;
        let gap_ends = Time::at(ctx.now.round_up(period).since(Time::at(RUN_FOR)));
        self.outruns_successor(ctx) && !ctx.is_due(gap_ends)
    }

    fn outruns_successor(&self, ctx: &Context) -> bool {
        let now = ctx.now;
        if self.pipeline.as_ref().is_none_or(|it| it.flat_out_for(now) <= HOT) {
            return false;
        }
        let successor = self.placement.next(now).map(|next| next.to);
        let report = self
            .tracker
            .iter()
            .find(|(it, _)| Some(it.host()) == successor)
            .and_then(|(_, it)| it.current(now));
        report.filter(|it| !it.is_paused).and_then(|it| it.lag).is_some_and(|lag| {
            lag > HOT / 2
                && lag < MOST_LAG
                && self.placement.window(ctx.host.id, now) < MARGIN + TIME_PER_LAG * lag
        })
    }
}
