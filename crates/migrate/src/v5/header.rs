//! The membrane's part of a base.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use statite_protocol::Event;

use crate::convert::whole;
use crate::v3::{Hash, OpenFile};

/// This bit of `closed` stood for no descriptor.
const CANNOT_CLOSE: u8 = 1 << 7;

#[derive(Serialize, Deserialize)]
pub struct Header {
    bundle: Hash,
    memory_len: u64,
    globals: Vec<u128>,
    state: State,
}

impl Header {
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let mut header: Self = whole(bytes)?;
        let State { closed, cannot_close, .. } = &mut header.state;
        (*closed, *cannot_close) = (*closed & !CANNOT_CLOSE, *closed & CANNOT_CLOSE != 0);
        Ok(header)
    }
}

#[derive(Serialize, Deserialize)]
struct State {
    started: bool,
    clock: u64,
    timers: BTreeMap<u64, u64>,
    effects_emitted: u64,
    effects_answered: u64,
    holds_inputs: bool,
    unfinished: Unfinished,
    files: BTreeMap<u32, OpenFile>,
    closed: u8,
    #[serde(skip_deserializing)]
    cannot_close: bool,
    process: Option<Process>,
}

#[derive(Serialize, Deserialize)]
struct Unfinished {
    inputs: u32,
    events: Vec<Event>,
    has_steps: bool,
    failures: u32,
}

#[derive(Serialize, Deserialize)]
struct Process {
    stack: Option<Vec<u8>>,
    stdin: Stdin,
    has_client: bool,
    polling_since: Option<u64>,
    written_so_far: u32,
}

#[derive(Serialize, Deserialize)]
struct Stdin {
    unread: Vec<u8>,
    is_awaited: bool,
    skips_line: bool,
    parts: Vec<u64>,
}
