//! Whether a source runs no turns for want of a station.
//!
//! Nothing leaves a session until a station has noted it. Timers that ran meanwhile would pile up outputs until their
//! clients were removed, and effects until the app was refused more.

use std::time::Duration;

use crate::back_pressure::HOLD_CLIENT_BYTES;
use crate::source::stations::Stations;
use crate::{Ledger, Time};

/// A new source runs turns for this long without a note, so that a move does not wait for the ground.
const FIRST_NOTE_WITHIN: Duration = Duration::from_millis(500);
/// Each source of a long outage would add that much. So none does once this many effects are waiting, or
/// [`HOLD_CLIENT_BYTES`] of outputs.
const MANY_EFFECTS: u64 = 64;

#[derive(Default)]
pub(in crate::source) struct StationOutage {
    /// When this source first had a commit to note.
    asking_since: Option<Time>,
    stops_turns: bool,
}

impl StationOutage {
    pub fn observe(&mut self, now: Time, stations: &Stations, committed: &Ledger) {
        let awaits_first_note = stations.committed().is_some() && !stations.has_noted();
        let needs_it_now = awaits_first_note
            && (now.since(*self.asking_since.get_or_insert(now)) > FIRST_NOTE_WITHIN
                || committed.clients.weight() > HOLD_CLIENT_BYTES
                || committed.unanswered_effects() + committed.calls.pending().count() as u64 >= MANY_EFFECTS);
        self.stops_turns = needs_it_now || stations.all_silent(now).is_some();
    }

    pub fn stops_turns(&self) -> bool {
        self.stops_turns
    }
}
