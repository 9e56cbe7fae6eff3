//! How late a whole crew is. Where hosts are all short of processor time, a new member would be as late as the one that it
//! replaced, and its base would make all of them later.

use std::time::Duration;

use crate::Time;

/// The mean is over about this long, so that one freeze does not delay the next repair.
const SPAN: Duration = Duration::from_secs(4);
const LONGEST_SAMPLE: Duration = Duration::from_millis(100);
/// Less than this is ordinary, and more is an outage.
const LEAST: Duration = Duration::from_millis(40);
const MOST: Duration = Duration::from_millis(350);
/// On overloaded hosts the longest waits are this many times the usual ones.
const LONGEST_PER_USUAL: u32 = 20;

#[derive(Default)]
pub(super) struct Lateness {
    mean: Duration,
    noted_at: Time,
}

impl Lateness {
    /// `quickest` is how late the quickest voter has answered, so no one follower's fault can raise it.
    pub fn note(&mut self, now: Time, quickest: Duration) {
        let gap = now.since(std::mem::replace(&mut self.noted_at, now));
        let weight = gap.min(LONGEST_SAMPLE).div_duration_f64(SPAN);
        self.mean = self.mean.mul_f64(1.0 - weight) + quickest.min(MOST).mul_f64(weight);
    }

    /// How much longer than usual to wait before giving a follower up.
    pub fn grace(&self) -> Duration {
        self.mean.saturating_sub(LEAST) * LONGEST_PER_USUAL
    }
}
