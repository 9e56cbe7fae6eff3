//! How long a copy's next job should take, going by its earlier ones.

use std::time::{Duration, Instant};

/// A job that takes this much more processor time than was expected has held others up.
const SURPRISE: Duration = Duration::from_millis(2);
/// If two come within this long, more are expected until as long has passed without one.
const WARY_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Estimate {
    /// For running an event and for replaying an entry.
    time_per_item: [Duration; 2],
    surprised_at: Option<Instant>,
    is_wary: bool,
}

impl Estimate {
    /// `size` is a [`Work::size`](super::work::Work::size).
    pub fn of(&self, (kind, count): (usize, u32)) -> Duration {
        let least = if self.is_wary { SURPRISE } else { Duration::ZERO };
        least.max(self.time_per_item[kind] * count)
    }

    pub fn observe(&mut self, now: impl Fn() -> Instant, (kind, count): (usize, u32), took: Duration) {
        let (usual, latest) = (self.time_per_item[kind], took / count);
        // The cap makes the average forget one long turn, such as the first, quickly.
        self.time_per_item[kind] = ((usual * 3 + latest) / 4).min(latest * 2);
        self.is_wary &= self.surprised_at.take_if(|at| *at + WARY_FOR + took < now()).is_none();
        if took > usual * count + SURPRISE {
            self.is_wary = self.surprised_at.replace(now()).is_some();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::copy::short_turns::SHARE;

    #[test]
    fn a_copy_with_recurring_long_turns_is_not_taken_for_short_between_them() {
        let (mut estimate, start) = (Estimate::default(), Instant::now());
        let mut is_short_after = |millis, micros| {
            estimate.observe(|| start + Duration::from_millis(millis), (0, 1), Duration::from_micros(micros));
            estimate.of((0, 1)) < SHARE
        };
        assert!(is_short_after(0, 10));
        assert!(!is_short_after(100, 20_000) && is_short_after(200, 10), "one says nothing");
        assert!(!is_short_after(600, 20_000) && !is_short_after(700, 10) && !is_short_after(1500, 10));
        assert!(is_short_after(1700, 10));
    }
}
