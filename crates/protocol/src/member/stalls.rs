//! Whether this host keeps being stopped, as by a throttled processor or by swapping.
//!
//! A source that runs for a moment in every few hundred milliseconds keeps its lease, so no election replaces it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Time;

/// A tick that is later than this shows a stall.
const LEAST_STALL: Duration = Duration::from_millis(75);
/// A stall is forgotten this long after its end.
const MEMORY: Duration = Duration::from_secs(1);
/// Any host stalls now and then. One limps if it remembers so many stalls, and they add up to this.
const LIMPING_STALLS: usize = 3;
const LIMPING_TIME: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(crate) struct Stalls(VecDeque<Range<Time>>);

impl Stalls {
    pub fn on_tick(&mut self, due: Time, now: Time) {
        while self.0.pop_front_if(|stall| now.since(stall.end) > MEMORY).is_some() {}
        self.0.extend((now.since(due) > LEAST_STALL).then_some(due..now));
    }

    pub fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn is_limping(&self) -> bool {
        let total: Duration = self.0.iter().map(|stall| stall.end.since(stall.start)).sum();
        self.0.len() >= LIMPING_STALLS && total > LIMPING_TIME
    }
}
