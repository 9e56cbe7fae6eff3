//! What a WASI command has outside its memory, between turns and during one.

mod stdin;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use wasmtime::{Global, TypedFunc};

use self::stdin::Stdin;
use crate::{failure::Failure, limits};

/// The timer that resumes a command. It has no others.
pub(crate) const RESUME: u64 = 0;
/// How much of what a command last wrote is quoted when it exits.
const QUOTED_BYTES: usize = 400;

/// What a command has outside its memory between turns.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    /// The unwound call stack. `None` before `main` has been called.
    pub stack: Option<Vec<u8>>,
    pub stdin: Stdin,
    /// Until a client has joined, an output would reach nobody, so writes block.
    pub has_client: bool,
    /// When the `poll_oneoff` that is blocked was first made. Its timeouts count from then.
    pub polling_since: Option<u64>,
    /// How much of the write that is blocked went out in earlier turns.
    pub written_so_far: u32,
}

impl Process {
    pub fn await_client(&mut self) {
        self.has_client = false;
    }

    pub fn is_within_limits(&self) -> bool {
        self.stdin.len() <= limits::UNREAD_INPUT_BYTES
            && self.stack.as_ref().is_none_or(|stack| stack.len() <= limits::BLOCKED_STACK_BYTES)
    }
}

/// The last thing that a command did with its standard input, in the latest turn.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Nothing,
    TookSome,
    AskedForMore,
}

/// What a command has written in this turn.
#[derive(Default)]
pub(crate) struct Written {
    pub for_clients: Vec<u8>,
    /// The end of what went to either stream.
    last: Vec<u8>,
}

impl Written {
    pub fn remember(&mut self, text: &[u8]) {
        self.last.extend_from_slice(&text[text.len().saturating_sub(QUOTED_BYTES)..]);
        self.last.drain(..self.last.len().saturating_sub(QUOTED_BYTES));
    }

    pub fn send(&mut self, text: &[u8]) {
        self.for_clients.extend_from_slice(text);
    }

    /// Exiting fails the turn, so its outputs are dropped. Their end usually says why the program gave up.
    pub fn exit(&self, status: u32) -> Failure {
        match String::from_utf8_lossy(&self.last).replace(char::is_control, " ").trim() {
            "" => Failure::Exited(status),
            text => Failure::ExitedAfter(status, text.to_owned()),
        }
    }
}

/// The functions that Asyncify exports, and the counter of the stack.
pub(crate) struct Unwinder {
    pub start_unwind: TypedFunc<u32, ()>,
    pub stop_unwind: TypedFunc<(), ()>,
    pub start_rewind: TypedFunc<u32, ()>,
    pub stop_rewind: TypedFunc<(), ()>,
    pub depth: Global,
}

/// Each phase that has a buffer holds the bytes that the buffer displaced.
#[derive(Default)]
pub(crate) enum Phase {
    /// `main` is not on the stack, so nothing can block.
    #[default]
    Outside,
    Rewinding(Arc<Unwinder>, Vec<u8>),
    Running(Arc<Unwinder>),
    Unwinding(Vec<u8>),
}
