//! What the live thread has lately spent its time on, which decides how much more it takes on.

use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub(super) enum Activity {
    Rounds,
    Turns,
}

pub(super) struct Shares {
    since: Instant,
    spent: [Duration; 2],
    /// Of the last window.
    shares: [f32; 2],
}

impl Shares {
    pub fn new(now: Instant) -> Self {
        Self { since: now, spent: Default::default(), shares: Default::default() }
    }

    pub fn note(&mut self, activity: Activity, from: Instant, until: Instant) {
        self.spent[activity as usize] += until - from;
        let span = until - self.since;
        if span >= WINDOW {
            *self = Self { shares: self.spent.map(|it| it.div_duration_f32(span)), ..Self::new(until) };
        }
    }

    pub fn of(&self, activity: Activity) -> f32 {
        self.shares[activity as usize]
    }
}
