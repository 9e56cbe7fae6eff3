//! Counting stalls, for promise 9.
//!
//! A stall is a series of inputs that are far above the floor. Where the usual latency is that high too, one series can last
//! for the whole run. It then counts once for each series within it that is as far above the usual latency.

use std::collections::VecDeque;
use std::time::Duration;

use statite_sky::SkyTime;

/// An input this far above the floor, or above the usual latency, has stalled.
const STALL: Duration = Duration::from_millis(10);
/// Stalled inputs that were due closer together than this are one stall.
const SAME_STALL: Duration = Duration::from_millis(100);
/// The usual latency is the lowest median of the last [`PERIODS`] of this length, so that a long stall does not raise it.
const PERIOD: Duration = Duration::from_secs(2);
const PERIODS: usize = 5;

#[derive(Default)]
pub(crate) struct Stalls {
    pub count: u64,
    above_floor: Series,
    above_usual: Series,
    /// The series above the floor has had one above the usual latency, which is the same stall.
    has_risen: bool,
    usual: Usual,
}

impl Stalls {
    /// `above` is the input's latency minus the floor.
    pub fn served(&mut self, due: SkyTime, above: Duration) {
        let usual = self.usual.add(due, above);
        if above > STALL && self.above_floor.is_begun_by(due) {
            (self.count, self.has_risen) = (self.count + 1, false);
        }
        if above > usual + STALL && self.above_usual.is_begun_by(due) {
            self.count += u64::from(std::mem::replace(&mut self.has_risen, true));
        }
    }
}

/// When its last input was due.
#[derive(Default)]
struct Series(Option<SkyTime>);

impl Series {
    fn is_begun_by(&mut self, due: SkyTime) -> bool {
        let is_new = self.0.is_none_or(|last| due > last + SAME_STALL);
        self.0 = self.0.max(Some(due));
        is_new
    }
}

#[derive(Default)]
struct Usual {
    period_ends: SkyTime,
    in_period: Vec<Duration>,
    medians: VecDeque<Duration>,
    lowest: Duration,
}

impl Usual {
    /// Returns the usual time above the floor, which is zero until a period has ended.
    fn add(&mut self, due: SkyTime, above: Duration) -> Duration {
        if due >= self.period_ends {
            if let Some(last) = self.in_period.len().checked_sub(1) {
                self.medians.push_front(*self.in_period.select_nth_unstable(last / 2).1);
                self.medians.truncate(PERIODS);
                self.lowest = self.medians.iter().copied().min().unwrap_or_default();
            }
            self.in_period.clear();
            self.period_ends = due + PERIOD;
        }
        self.in_period.push(above);
        self.lowest
    }
}
