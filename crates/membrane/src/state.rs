//! Everything about an app that is not in its linear memory, and the header in which that travels.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ImageError, Program, abi::Declined, clock::PULSE, command::Process, limits, unfinished::Unfinished,
};

const VERSION: u8 = 2;
/// Followed by [`State::closed`], and then the same. A header is digested, so it has this form only if it needs to.
const VERSION_WITH_CLOSED: u8 = 3;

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
    #[serde(skip)]
    pub closed: u8,
    /// The state of a WASI command, if the app is one. It follows the rest of the header.
    #[serde(skip)]
    pub process: Option<Process>,
}

impl State {
    pub fn has_closed(&self, fd: u32) -> bool {
        self.closed.checked_shr(fd).is_some_and(|bits| bits & 1 == 1)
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

/// An image's header. It holds nothing about the host, the engine or the time at which it was cut.
#[derive(Serialize, Deserialize)]
pub(crate) struct Header {
    pub bundle: [u8; 32],
    pub memory_len: u64,
    /// The bits of each mutable global, in the module's order.
    pub globals: Vec<u128>,
    pub state: State,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        let start = match self.state.closed {
            0 => vec![VERSION],
            closed => vec![VERSION_WITH_CLOSED, closed],
        };
        let bytes = match &self.state.process {
            None => postcard::to_extend(self, start),
            Some(process) if process.stdin.parts.is_empty() => postcard::to_extend(&(self, process), start),
            Some(process) => postcard::to_extend(&(self, process, &process.stdin.parts), start),
        };
        bytes.expect("a Vec accepts any bytes")
    }

    /// Accepts only a header that `program` could have written beside `memory_len` bytes of memory.
    pub fn decode(bytes: &[u8], program: &Program, memory_len: usize) -> Result<Self, ImageError> {
        let (closed, body) = match bytes {
            [VERSION, body @ ..] => (0, body),
            [VERSION_WITH_CLOSED, closed @ 1..16, body @ ..] => (*closed, body),
            _ => return Err(ImageError::Header),
        };
        let (mut header, mut rest) = postcard::take_from_bytes::<Self>(body).or(Err(ImageError::Header))?;
        header.state.closed = closed;
        if header.bundle != program.bundle().hash() {
            return Err(ImageError::OtherApp);
        }
        let summary = &program.outline.summary;
        if summary.is_command {
            let mut process: Process;
            (process, rest) = postcard::take_from_bytes(rest).or(Err(ImageError::Header))?;
            if !rest.is_empty() {
                (process.stdin.parts, rest) = postcard::take_from_bytes(rest).or(Err(ImageError::Header))?;
            }
            header.state.process = Some(process);
        }
        if header.memory_len != memory_len as u64
            || !(summary.initial_memory..=summary.max_memory).contains(&header.memory_len)
        {
            return Err(ImageError::MemorySize(memory_len));
        }
        let State { timers, files, effects_emitted, effects_answered, process, .. } = &header.state;
        let possible = rest.is_empty()
            && process.as_ref().is_none_or(|it| it.is_within_limits() && timers.deadlines.len() <= 1)
            && process.as_ref().is_none_or(|it| it.stdin.has_possible_parts())
            && header.globals.len() == program.outline.mutable_globals.len()
            && timers.deadlines.len() <= limits::TIMERS
            && files.len() <= limits::OPEN_FILES
            && effects_answered <= effects_emitted
            && *effects_emitted < i64::MAX as u64;
        if possible { Ok(header) } else { Err(ImageError::Header) }
    }
}
