//! Slows the dialling of a host whose answers come after their attempts were given up.
//!
//! That path is long or its queue is full, and more handshakes would keep it full. Silence slows nothing, since a
//! host that comes into reach must be connected at once.

use std::time::{Duration, Instant};

use super::timing::{ANSWER_TIMEOUT, BACK_OFF_FOR, DIAL_INTERVAL, HANDSHAKE_TIMEOUT};

const MAX_FACTOR: u32 = 16;

#[derive(Default)]
pub(super) struct BackOff {
    /// By how much dialling is slowed, and until when.
    slowed: Option<(u32, Instant)>,
    /// An attempt has been given up since dialling was last slowed.
    has_unanswered: bool,
}

impl BackOff {
    pub fn on_unanswered(&mut self) {
        self.has_unanswered = true;
    }

    pub fn on_late_answer(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_unanswered) {
            self.slowed = Some(((2 * self.factor(now)).min(MAX_FACTOR), now + BACK_OFF_FOR));
        }
    }

    pub fn interval(&self, now: Instant) -> Duration {
        DIAL_INTERVAL * self.factor(now)
    }

    pub fn answer_timeout(&self, now: Instant) -> Duration {
        (ANSWER_TIMEOUT * self.factor(now)).min(HANDSHAKE_TIMEOUT)
    }

    fn factor(&self, now: Instant) -> u32 {
        self.slowed.filter(|&(_, until)| now < until).map_or(1, |(factor, _)| factor)
    }
}
