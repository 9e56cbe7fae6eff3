//! Stopping turns to park, and starting them again.

use std::time::Duration;

use super::Pipeline;
use crate::{Event, Time};

impl Pipeline {
    pub fn read_clock(&mut self) {
        if let Some(id) = self.clock_timer {
            self.connections.push_once(Event::Timer { id });
        }
    }

    pub fn is_at_rest(&self) -> bool {
        !self.is_running() && self.queued() == 0 && self.life_cycle.notes.is_empty()
    }

    /// Returns whether it could.
    pub fn park(&mut self) -> bool {
        let is_at_rest = self.is_at_rest();
        if is_at_rest {
            self.life_cycle.park();
        }
        is_at_rest
    }

    pub fn wake(&mut self, now: Time, parked_for: Duration) {
        self.life_cycle.wake(parked_for);
        self.uptime_logged_at = now;
    }
}
