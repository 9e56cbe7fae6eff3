//! Everything about an app that is not in its linear memory.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    abi::Declined,
    clock::PULSE,
    jobs::Submitted,
    limits,
    process::{Process, RESUME},
    unfinished::Unfinished,
};

/// The capability table's changing part. Its grants are in the bundle, and its bindings stay on the host.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub started: bool,
    /// The latest value that the monotonic clock is known to have reached.
    pub clock: u64,
    pub timers: Timers,
    pub effects_emitted: u64,
    pub effects_answered: u64,
    /// The app has asked for inputs to wait until a timer or an answer has made it ready.
    pub holds_inputs: bool,
    pub unfinished: Unfinished,
    /// Assets open through WASI, by descriptor.
    pub files: BTreeMap<u32, OpenFile>,
    /// A bit for each descriptor that was open from the start, and has been closed.
    pub closed: u8,
    /// The app began under stored version 3 or earlier. It could not close those descriptors, and may rely on that. This is
    /// in no digest, and only recording depends on it.
    pub cannot_close: bool,
    /// The state of a WASI command, if the app is one.
    pub process: Option<Process>,
    #[serde(default)]
    pub jobs: Submitted,
    /// The calls to named services whose results the app has yet to be given.
    #[serde(default)]
    pub awaited_calls: BTreeSet<u64>,
}

impl State {
    pub fn has_closed(&self, fd: u32) -> bool {
        self.closed.checked_shr(fd).is_some_and(|bits| bits & 1 == 1)
    }

    pub fn holds_all_inputs(&self) -> bool {
        self.holds_inputs && self.unfinished.inputs == 0
    }

    /// A turn has failed. If all that it did was to read a line from an earlier input, that line is to blame.
    pub fn skip_failed_line(&mut self, skips: bool) {
        if let Some(Process { stdin, .. }) = &mut self.process {
            stdin.skip_line(skips);
            self.resume_if_unread();
        }
    }

    /// Whether a command is blocked, but not in a read, and has no timer. Its timer may have been dropped with a failed
    /// turn. If not, waking it does no harm, since it blocks again.
    pub fn may_have_lost_its_timer(&self) -> bool {
        let is_blocked = |it: &Process| it.stack.is_some() && it.has_client && !it.stdin.is_awaited;
        self.process.as_ref().is_some_and(is_blocked) && self.timers.earliest().is_none()
    }

    /// Whether a command has input left to read, or is sleeping or writing and so may not have finished with a line.
    pub fn is_amid_input(&self) -> bool {
        let is_busy =
            |it: &Process| it.stdin.len() > 0 || it.polling_since.is_some() || it.written_so_far > 0;
        self.process.as_ref().is_some_and(|it| is_busy(it) || self.timers.earliest().is_some())
    }

    /// Each line that is left gets a turn, and new inputs wait so that none is blamed for it.
    pub fn resume_if_unread(&mut self) {
        if self.process.as_ref().is_some_and(|it| it.stdin.is_awaited && it.stdin.len() > 0) {
            self.timers.set(RESUME, self.clock).expect("it is the only timer, and is not reserved");
            self.holds_inputs = true;
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenFile {
    pub path: String,
    pub offset: u64,
}

/// Each timer's id and deadline. Timers that are due together fire in the order of their ids.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<u64, u64>", into = "BTreeMap<u64, u64>")]
pub(crate) struct Timers {
    deadlines: BTreeMap<u64, u64>,
    queue: BTreeSet<(u64, u64)>,
}

impl Timers {
    pub fn len(&self) -> usize {
        self.deadlines.len()
    }

    /// Setting a timer again moves it.
    pub fn set(&mut self, id: u64, deadline: u64) -> Result<(), Declined> {
        if id == PULSE {
            return Err(Declined::Invalid);
        }
        if self.clear(id).is_none() && self.deadlines.len() >= limits::TIMERS {
            return Err(Declined::TooMany);
        }
        self.deadlines.insert(id, deadline);
        self.queue.insert((deadline, id));
        Ok(())
    }

    /// Returns the deadline, if the timer was set.
    pub fn clear(&mut self, id: u64) -> Option<u64> {
        let deadline = self.deadlines.remove(&id)?;
        self.queue.remove(&(deadline, id));
        Some(deadline)
    }

    /// The deadline and id of the timer that fires next.
    pub fn earliest(&self) -> Option<(u64, u64)> {
        self.queue.first().copied()
    }
}

impl From<BTreeMap<u64, u64>> for Timers {
    fn from(deadlines: BTreeMap<u64, u64>) -> Self {
        Self { queue: deadlines.iter().map(|(&id, &deadline)| (deadline, id)).collect(), deadlines }
    }
}

impl From<Timers> for BTreeMap<u64, u64> {
    fn from(timers: Timers) -> Self {
        timers.deadlines
    }
}
