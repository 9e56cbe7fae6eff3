//! The form in which everything about an app that is not in its linear memory travels and is stored.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ImageError, Program, limits, process::Process, state::State};

const VERSION: u8 = 6;

/// An image's header. It holds nothing about the host, the engine or the time at which it was cut.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub(crate) bundle: [u8; 32],
    pub(crate) memory_len: u64,
    /// The bits of each mutable global, in the module's order.
    pub(crate) globals: Vec<u128>,
    pub(crate) state: State,
}

impl Header {
    pub fn encode(&self) -> Vec<u8> {
        append(self, vec![VERSION])
    }

    /// Logs hold this, so unlike the encoding it must never change for a state that could exist before. A new part of the
    /// state therefore counts only while it is not empty.
    pub(crate) fn digest(&self, is_first_revision: bool) -> u64 {
        let Self { bundle, memory_len, globals, state } = self;
        let State {
            started,
            clock,
            timers,
            effects_emitted,
            effects_answered,
            holds_inputs,
            unfinished,
            files,
            closed,
            cannot_close: _,
            process,
            jobs,
            awaited_calls,
        } = state;
        let start = (bundle, memory_len, globals, started, clock, timers, effects_emitted, effects_answered);
        if is_first_revision {
            let process =
                process.iter().map(|it| (&it.stack, &it.stdin.unread, it.has_client, it.polling_since));
            return xxh3_64(&process.fold(append(&(start, files), vec![1]), |bytes, it| append(&it, bytes)));
        }
        let mut bytes = append(&(start, holds_inputs, unfinished, files), vec![2]);
        if let Some(Process { stack, stdin, has_client, polling_since, written_so_far }) = process {
            let input = (&stdin.unread, stdin.is_awaited, stdin.skips_line);
            bytes = append(&(stack, input, has_client, polling_since, written_so_far), bytes);
            if !stdin.parts.is_empty() {
                bytes = append(&stdin.parts, bytes);
            }
        }
        bytes.extend(Some(*closed).filter(|&it| it != 0));
        if jobs.has_any() {
            bytes = append(jobs, bytes);
        }
        if !awaited_calls.is_empty() {
            bytes = append(awaited_calls, bytes);
        }
        xxh3_64(&bytes)
    }

    /// Accepts only a header that `program` could have written beside `memory_len` bytes of memory.
    pub(crate) fn decode(bytes: &[u8], program: &Program, memory_len: usize) -> Result<Self, ImageError> {
        let body = bytes.strip_prefix(&[VERSION]).ok_or(ImageError::Header)?;
        let (header, rest) = postcard::take_from_bytes::<Self>(body).or(Err(ImageError::Header))?;
        if header.bundle != program.bundle().hash() {
            return Err(ImageError::OtherApp);
        }
        let summary = &program.outline.summary;
        if header.memory_len != memory_len as u64
            || !(summary.initial_memory..=summary.max_memory).contains(&header.memory_len)
        {
            return Err(ImageError::MemorySize(memory_len));
        }
        let State { timers, files, effects_emitted, effects_answered, process, jobs, .. } = &header.state;
        let possible = rest.is_empty()
            && process.is_some() == summary.is_command
            && process.as_ref().is_none_or(|it| it.is_within_limits() && timers.len() <= 1)
            && process.as_ref().is_none_or(|it| it.stdin.has_possible_parts())
            && header.globals.len() == program.outline.mutable_globals.len()
            && timers.len() <= limits::TIMERS
            && files.len() <= limits::OPEN_FILES
            && jobs.is_possible()
            && effects_answered <= effects_emitted
            && *effects_emitted < i64::MAX as u64;
        if possible { Ok(header) } else { Err(ImageError::Header) }
    }
}

fn append(value: &impl Serialize, bytes: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("a Vec accepts any bytes")
}
