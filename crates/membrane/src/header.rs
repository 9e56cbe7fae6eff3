//! The form in which everything about an app that is not in its linear memory travels and is stored.

use serde::{Deserialize, Serialize};

use crate::{ImageError, Program, limits, process::Process, state::State};

const VERSION: u8 = 2;
/// Followed by [`State::closed`], and then the same. A header is digested, so it has this form only if it needs to.
const VERSION_WITH_CLOSED: u8 = 3;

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
            && process.as_ref().is_none_or(|it| it.is_within_limits() && timers.len() <= 1)
            && process.as_ref().is_none_or(|it| it.stdin.has_possible_parts())
            && header.globals.len() == program.outline.mutable_globals.len()
            && timers.len() <= limits::TIMERS
            && files.len() <= limits::OPEN_FILES
            && effects_answered <= effects_emitted
            && *effects_emitted < i64::MAX as u64;
        if possible { Ok(header) } else { Err(ImageError::Header) }
    }
}
