//! What the protocol needs from an application. The membrane provides it for WebAssembly.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ClientId, Seq};

/// The largest input, output, effect body or answer.
pub const MAX_PAYLOAD: usize = 64 * 1024;

/// What one turn handles.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The session's first turn.
    Start {
        args: Bytes,
    },
    /// A client attached for the first time. It gets the outputs of this turn and later ones.
    Joined {
        client: ClientId,
    },
    Input {
        client: ClientId,
        payload: Bytes,
    },
    Timer {
        id: u64,
    },
    /// The outside service answered. Effects are numbered from 1 as they are emitted.
    Answer {
        effect: Seq,
        status: u16,
        body: Bytes,
    },
}

/// What a turn wants the outside world to see, once its entry is committed.
#[derive(Clone, Debug, PartialEq)]
pub enum Emission {
    /// For one client, or for every client that has joined.
    Output {
        to: Option<ClientId>,
        payload: Bytes,
    },
    Effect(Effect),
}

/// A call to the service that the app's manifest grants.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effect {
    pub path: String,
    pub body: Bytes,
}

/// Why a turn did not finish. The app's state is useless afterwards.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct Trap(pub String);

/// A deterministic program, whose only other inputs pass through a tape.
pub trait App {
    /// Runs a new turn with its capabilities bound, appending what they returned to `tape`.
    ///
    /// The app must bound what one turn records and emits, and the effects it leaves unanswered.
    fn record(&mut self, event: &Event, tape: &mut Vec<u8>, emitted: &mut Vec<Emission>) -> Result<(), Trap>;

    /// Runs a recorded turn with nothing bound. A tape that is not used up exactly is an error.
    fn replay(&mut self, event: &Event, tape: &[u8], emitted: &mut Vec<Emission>) -> Result<(), Trap>;

    /// The earliest timer, and the time until it is due. Handling its event clears it.
    fn next_timer(&self) -> Option<(u64, Duration)>;

    /// A hash of one small slice of the state. Consecutive numbers sweep all of it, over and over.
    fn digest_slice(&self, number: u64) -> u64;
}
