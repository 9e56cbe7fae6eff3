//! WASI commands: programs with a `main` that blocks on standard input.
//!
//! A turn runs the program until it blocks. Its call stack is then unwound into bytes ([`unwind`]), so between turns
//! it is what any other app is: memory, globals and a header. The next event rewinds the stack and retries the call
//! that blocked. The code for that is added once, when the app is bundled ([`asyncify`](crate::asyncify)).

pub(crate) mod unwind;

use std::mem;

use statite_protocol::Event;

use crate::{
    failure::Failure,
    limits,
    membrane::Membrane,
    process::{Process, RESUME, Reading},
    tape::Revision,
};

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
