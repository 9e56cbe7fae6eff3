//! Lets a source keep its copy through a failed turn, if another failed shortly before.
//!
//! A failed turn leaves the app half changed. The first costs only a fence, since a projection holds the state before
//! it. But the old source then needs seconds to build a copy, so failures in a row would use up every hot host in
//! range. For a while after one, a source therefore keeps a checkpoint and the entries since. That doubles the app's
//! memory and takes as long as copying it, which is why it is not always done.
//!
//! That lasts for 5 s, on whichever host is the source. It takes a new checkpoint once the turns since have used 100 ms
//! of processor time, or 2 ms for each MiB of state if that is more.

use std::time::Duration;

use bytes::Bytes;

use crate::{App, Recording, Usage, wire};

/// A checkpoint is kept for this much uptime after a failure. By then the host that lost its copy has another.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// With this much to replay after it, a new one is taken.
const MOST_BYTES: usize = 16 << 20;
/// Likewise with this much processor time, since every client waits for the replay.
const LONGEST_REPLAY: Duration = Duration::from_millis(100);
/// A large state is given longer, so that copying it takes a small part of the time.
const REPLAY_PER_MIB: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct Undo {
    /// The session's uptime at the last turn that did not finish, on any host.
    pub failed_at: Option<Duration>,
    /// While the app has a checkpoint: the encoded entries since, and their size.
    since: Option<(Vec<Bytes>, usize)>,
    /// The processor time that those entries took, and whether that calls for a new checkpoint.
    running: Duration,
    is_slow: bool,
}

impl Undo {
    pub fn after_failure_at(failed_at: Option<Duration>) -> Self {
        Self { failed_at, ..Self::default() }
    }

    pub fn is_held(&self) -> bool {
        self.since.is_some()
    }

    /// Call it before an entry's first turn.
    pub fn prepare(&mut self, app: &mut impl App) {
        if self.failed_at.is_some()
            && self.since.as_ref().is_none_or(|&(_, bytes)| bytes > MOST_BYTES || self.is_slow)
        {
            (self.running, self.is_slow) = Default::default();
            self.since = app.checkpoint().then(Default::default);
        }
    }

    pub fn expire(&mut self, app: &mut impl App, uptime: Duration) {
        if self.failed_at.take_if(|at| uptime.saturating_sub(*at) > KEPT_FOR).is_some() {
            self.release(app);
        }
    }

    pub fn release(&mut self, app: &mut impl App) {
        if self.since.take().is_some() {
            app.drop_checkpoint();
        }
    }

    pub fn on_entry(&mut self, data: &Bytes) {
        if let Some((entries, bytes)) = &mut self.since {
            entries.push(data.clone());
            *bytes += data.len();
        }
    }

    /// Call it after each entry. The first is left out, since its time includes the checkpoint's own.
    pub fn on_usage(&mut self, usage: Usage) {
        if self.since.as_ref().is_some_and(|(entries, _)| entries.len() > 1) {
            self.running += usage.running;
            self.is_slow =
                self.running > LONGEST_REPLAY.max(REPLAY_PER_MIB * (usage.state_bytes >> 20) as u32);
        }
    }

    /// Brings the app to where a projection is after the last entry. Returns whether it could.
    pub fn roll_back(&mut self, app: &mut impl App) -> bool {
        let Some((entries, _)) = self.since.take() else { return false };
        app.roll_back() && entries.iter().all(|data| redo(app, data).is_some())
    }
}

/// Replays an entry, and discards its emissions, which the ledger already has.
fn redo(app: &mut impl App, data: &Bytes) -> Option<()> {
    let recording: Recording = wire::decode(data).ok()?;
    let mut tape = &recording.tape[..];
    for (event, length) in &recording.turns {
        app.redo(event, tape.split_off(..*length as usize)?).ok()?;
    }
    recording.notes.iter().for_each(|note| note.consume_event(app));
    Some(())
}
