//! Warnings that a frequent step was slow. An overloaded host has hundreds of those a second, so most are only counted.

use std::time::Duration;

use parking_lot::Mutex;

use crate::after;

/// A step that takes this long costs clients more than a whole handover may.
const SLOW: Duration = Duration::from_millis(10);
const LINE_EVERY: Duration = Duration::from_secs(10);

/// Logs the first slow step at once. While more follow, it logs their number and the longest every ten seconds.
pub struct SlowSteps {
    what: &'static str,
    /// Those since the last line, unless the next is to be logged at once.
    unlogged: Mutex<Option<Tally>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Tally {
    times: u64,
    longest: Duration,
}

impl SlowSteps {
    /// `what` completes "... was slow".
    pub const fn new(what: &'static str) -> Self {
        Self { what, unlogged: Mutex::new(None) }
    }

    pub fn note(&'static self, took: Duration) {
        self.count(took).into_iter().for_each(|tally| self.log(tally));
    }

    fn log(&'static self, Tally { times, longest }: Tally) {
        tracing::warn!(took = ?longest, times, "{} was slow", self.what);
        after(LINE_EVERY, || self.end_interval().into_iter().for_each(|tally| self.log(tally)));
    }

    /// This and the next return what is to be logged now.
    fn count(&self, took: Duration) -> Option<Tally> {
        let mut unlogged = (took > SLOW).then(|| self.unlogged.lock())?;
        let Some(Tally { times, longest }) = &mut *unlogged else {
            *unlogged = Some(Tally::default());
            return Some(Tally { times: 1, longest: took });
        };
        (*times, *longest) = (*times + 1, took.max(*longest));
        None
    }

    fn end_interval(&self) -> Option<Tally> {
        let mut unlogged = self.unlogged.lock();
        let due = unlogged.filter(|tally| tally.times > 0);
        *unlogged = due.map(|_| Tally::default());
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slow_step_is_counted_in_one_line_for_each_interval() {
        let (steps, ms) = (SlowSteps::new("a step"), Duration::from_millis);
        let tally = |times, longest| Some(Tally { times, longest: ms(longest) });
        let lines = [9, 20, 90, 9, 30].map(|took| steps.count(ms(took)));
        assert_eq!(lines, [None, tally(1, 20), None, None, None]);
        assert_eq!(steps.end_interval(), tally(2, 90));
        assert_eq!((steps.count(ms(11)), steps.end_interval()), (None, tally(1, 11)));
        assert_eq!(
            (steps.end_interval(), steps.count(ms(12))),
            (None, tally(1, 12)),
            "after a quiet interval"
        );
    }
}
