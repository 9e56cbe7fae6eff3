//! What a member writes down from time to time, so that a recovery can tell how much it must find.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use crate::context::Context;
use crate::{Position, Time};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// While nothing is committed, only the time has moved on. The write also shows whether the disk still takes any.
const IDLE_WRITE_EVERY: Duration = Duration::from_secs(2);

/// What a host knows of the log beyond the entries that it holds. A recovery carries this over to its new identity,
/// since the crew may have to be recovered again before it has committed anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogBounds {
    /// The log was committed at least this far.
    pub committed: Position,
    /// The host joined without all that it may have acknowledged under an earlier identity. A log that ends before
    /// this position is still incomplete.
    pub whole_from: Position,
    /// At this time the session had not yet left this crew.
    pub served_at: SkyTime,
    /// An operator has saved the session, and the log is not known to say so.
    pub has_unlogged_save: bool,
    /// How large the state has become. After a restart, the host keeps that much memory for the copy.
    pub state_bytes: u64,
}

pub(super) struct BoundsKeeper {
    pub bounds: LogBounds,
    written: LogBounds,
    written_at: Time,
    look_at: Time,
    /// The time of the last look, if the crew was serving then.
    seen_serving: Option<SkyTime>,
}

impl BoundsKeeper {
    pub fn new(now: Time, bounds: LogBounds) -> Self {
        Self { bounds, written: bounds, written_at: now, look_at: now + LOOK_EVERY, seen_serving: None }
    }

    /// Returns whether the size should be written at once. After a power cut, others could otherwise grow into its room.
    pub fn note_state_bytes(&mut self, bytes: u64) -> bool {
        self.bounds.state_bytes = bytes;
        let written = self.written.state_bytes;
        self.written.state_bytes = written.max(bytes);
        bytes > written
    }

    /// Returns whether the bounds should be written again.
    pub fn look(&mut self, ctx: &Context, committed: Position, is_serving: bool) -> bool {
        if ctx.now < self.look_at {
            return false;
        }
        self.look_at = ctx.now + LOOK_EVERY;
        // A host that wakes from a pause still seems to hear its leader, so a look counts only if the next agrees.
        let earlier = std::mem::replace(&mut self.seen_serving, is_serving.then_some(ctx.host.sky_time));
        self.bounds.served_at = earlier.filter(|_| is_serving).unwrap_or(self.bounds.served_at);
        self.bounds.committed = self.bounds.committed.max(committed);
        let is_due = self.bounds.committed > self.written.committed
            || self.bounds.served_at.abs_diff(self.written.served_at) >= IDLE_WRITE_EVERY
            || (is_serving && ctx.now.since(self.written_at) > IDLE_WRITE_EVERY + LOOK_EVERY);
        if is_due {
            (self.written, self.written_at) = (self.bounds, ctx.now);
        }
        is_due
    }
}
