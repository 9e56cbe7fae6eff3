//! The membrane's part of a base.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};

use super::{Event, Hash};
use crate::convert::{take, whole};

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub bundle: Hash,
    pub memory_len: u64,
    pub globals: Vec<u128>,
    pub state: State,
}

impl Header {
    /// A command's header is followed by its process, and that by the parts of its input if there are any.
    pub fn decode(mut bytes: &[u8]) -> io::Result<Self> {
        let mut header: Self = take(&mut bytes)?;
        if !bytes.is_empty() {
            let process = header.state.process.insert(take(&mut bytes)?);
            if !bytes.is_empty() {
                process.stdin.parts = whole(bytes)?;
            }
        }
        Ok(header)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    pub started: bool,
    pub clock: u64,
    pub timers: BTreeMap<u64, u64>,
    pub effects_emitted: u64,
    pub effects_answered: u64,
    pub holds_inputs: bool,
    pub unfinished: Unfinished,
    pub files: BTreeMap<u32, OpenFile>,
    #[serde(skip_deserializing)]
    pub closed: u8,
    #[serde(skip_deserializing)]
    pub cannot_close: bool,
    #[serde(skip_deserializing)]
    pub process: Option<Process>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Unfinished {
    pub inputs: u32,
    pub events: Vec<Event>,
    pub has_steps: bool,
    pub failures: u32,
}

#[derive(Serialize, Deserialize)]
pub struct OpenFile {
    pub path: String,
    pub offset: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Process {
    pub stack: Option<Vec<u8>>,
    pub stdin: Stdin,
    pub has_client: bool,
    pub polling_since: Option<u64>,
    pub written_so_far: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Stdin {
    pub unread: Vec<u8>,
    pub is_awaited: bool,
    pub skips_line: bool,
    #[serde(skip_deserializing)]
    pub parts: Vec<u64>,
}
