//! WASI commands: programs with a `main` that blocks on standard input.
//!
//! A turn runs the program until it blocks. Its call stack is then unwound into bytes ([`unwind`]), so between turns
//! it is what any other app is: memory, globals and a header. The next event rewinds the stack and retries the call
//! that blocked. The code for that is added once, when the app is bundled ([`asyncify`]).

pub(crate) mod asyncify;
mod stdin;
pub(crate) mod unwind;

use std::mem;

use serde::{Deserialize, Serialize};
use statite_protocol::Event;

use self::stdin::Stdin;
use crate::{failure::Failure, limits, membrane::Membrane, state::State, tape::Revision};

/// The timer that resumes a command. It has no others.
pub(crate) const RESUME: u64 = 0;
/// How much of what a command last wrote is quoted when it exits.
const QUOTED_BYTES: usize = 400;

/// What a command has outside its memory between turns.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    /// The unwound call stack. `None` before `main` has been called.
    stack: Option<Vec<u8>>,
    pub stdin: Stdin,
    /// Until a client has joined, an output would reach nobody, so writes block.
    has_client: bool,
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
    for_clients: Vec<u8>,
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

impl State {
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
    fn resume_if_unread(&mut self) {
        if self.process.as_ref().is_some_and(|it| it.stdin.is_awaited && it.stdin.len() > 0) {
            self.timers.set(RESUME, self.clock).expect("it is the only timer, and is not reserved");
            self.holds_inputs = true;
        }
    }
}

impl Membrane {
    /// Panics unless the app is a command.
    pub fn process(&mut self) -> &mut Process {
        self.state.process.as_mut().expect("the app is a command")
    }

    pub fn is_command(&self) -> bool {
        self.state.process.is_some()
    }

    /// Every event resumes the program, which blocks again if it was waiting for something else.
    pub fn deliver(&mut self, event: &Event) -> Result<(), Failure> {
        self.state.timers.clear(RESUME);
        self.state.holds_inputs = false;
        let payload = self.turn.payload.clone();
        let process = self.process();
        process.has_client |= matches!(event, Event::Joined { .. } | Event::Input { .. });
        let readable = process.stdin.begin_turn(&payload);
        let is_within_limits = process.is_within_limits();
        self.turn.readable = readable;
        if is_within_limits { Ok(()) } else { Err(Failure::InputUnread) }
    }

    /// Call it as a turn ends. A zero byte would otherwise make one line of all that waits, to be dropped together.
    pub fn set_binary_input_apart(&mut self) -> Result<(), Failure> {
        let payload = self.turn.payload.clone();
        if self.process().stdin.len() > 0 && payload.contains(&0) && self.tape.has(Revision::BinaryInputs)? {
            self.process().stdin.set_apart(payload.len());
        }
        Ok(())
    }

    /// The program waits to read, and may read no more in this turn.
    pub fn block_on_stdin(&mut self) {
        self.reading = Reading::AskedForMore;
        self.process().stdin.is_awaited = true;
        self.state.resume_if_unread();
    }

    pub fn resume_at(&mut self, deadline: u64) {
        self.state.timers.set(RESUME, deadline).expect("it is the only timer, and is not reserved");
    }

    /// How much more the program can send to clients in this turn. If it is nothing, and more could be sent in
    /// another turn, that turn is scheduled.
    pub fn room_for_output(&mut self) -> usize {
        if !self.process().has_client {
            return 0;
        }
        let room = limits::TURN_EMITTED_BYTES - self.turn.written.for_clients.len();
        if room == 0 {
            self.resume_at(self.state.clock);
        }
        room
    }

    /// A turn's writes are joined, so that a reply is one output however many calls wrote it.
    pub fn emit_written(&mut self) {
        for part in mem::take(&mut self.turn.written.for_clients).chunks(limits::MESSAGE_BYTES) {
            self.output(None, part)
                .expect("writes stop at the turn's limit, and a command emits nothing else");
        }
    }
}
