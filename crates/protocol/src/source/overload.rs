//! When a source that its host has paused, or has no memory for, tells its clients so.
//!
//! A source that is merely too slow is not stopped. That would help no other session, so it applies back-pressure
//! and serves what it can.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::member::Projection;
use crate::timing::PAUSED_HANDOVER_WITHIN;

/// A shorter hold is only back-pressure.
const LASTING_HOLD: Duration = Duration::from_secs(1);

/// Keeps a ledger within its share of the host's [room](crate::memory::LedgerRoom). Followers cannot refuse what is
/// committed, so the source must stop it from growing. Confirmations need no turn, and go on being logged.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum MemoryHold {
    #[default]
    None,
    /// Inputs and timers wait. Answers and results are run, since only that frees what they answer.
    AllButAnswers,
    /// Most of the ledger is outputs, to which any turn could add.
    All,
}

impl MemoryHold {
    pub fn of(ctx: &Context, copy: &Projection) -> Self {
        let (room, ledger) = (ctx.host.ledger_room, copy.released());
        if room.lets_grow(copy.ledger_bytes()) {
            return Self::None;
        }
        // What only inputs and timers can free must not keep them out.
        let (outputs, requests) = (ledger.output_bytes(), ledger.request_bytes(false));
        match () {
            () if room.lets_grow(outputs + requests + copy.pending_bytes()) => Self::None,
            () if requests > outputs + copy.pending_bytes() => Self::AllButAnswers,
            () => Self::All,
        }
    }
}

#[derive(Default)]
pub(super) struct Overload {
    paused_since: Option<Time>,
    refuses: bool,
    held_since: Option<Time>,
    /// Its turns have been held for memory for some time.
    pub is_held: bool,
    /// Some client has had inputs meanwhile.
    pub lacks_memory: bool,
}

impl Overload {
    pub fn observe_hold(&mut self, now: Time, hold: MemoryHold, has_inputs: bool) {
        self.held_since = (hold != MemoryHold::None).then(|| self.held_since.unwrap_or(now));
        self.is_held = self.held_since.is_some_and(|since| now.since(since) > LASTING_HOLD);
        self.lacks_memory = self.is_held && (self.lacks_memory || has_inputs);
    }

    /// A refusal says how far inputs are saved, so it waits until all that has been run `is_committed`.
    pub fn observe(&mut self, now: Time, is_paused: bool, may_leave_now: bool, is_committed: bool) {
        self.paused_since = is_paused.then(|| self.paused_since.unwrap_or(now));
        let is_leaving =
            may_leave_now && self.paused_since.is_some_and(|it| now.since(it) < PAUSED_HANDOVER_WITHIN);
        self.refuses = is_paused && (self.refuses || (is_committed && !is_leaving));
    }

    pub fn refuses(&self) -> bool {
        self.refuses
    }
}
