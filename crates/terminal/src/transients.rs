//! Transient outputs on their way to one headset.
//!
//! Kernels and proxies take megabytes that the link would need many seconds for, so a socket that accepts a write says
//! nothing. The headset returns an `echo` that follows each few kilobytes, and more is written only as those come back.

use std::time::{Duration, Instant};

use statite_protocol::{LiveQueue, Pacing, Seq, Time, TransientOutput};

use crate::messages::{self, ToHeadset};
use crate::socket::{End, Socket, blocked};

/// Other messages pass between the pieces of an output. One takes 16 ms at 2 Mbit/s.
const PIECE_BYTES: usize = 4 << 10;
/// How much may be queued on the way, ahead of acknowledgements and other outputs.
const QUEUE: (usize, Duration) = (12 << 10, Duration::from_millis(30));

pub(crate) struct Transients {
    origin: Instant,
    waiting: LiveQueue,
    pacing: Pacing,
    last_echo: Seq,
}

impl Transients {
    pub fn new() -> Self {
        let pacing = Pacing::with_queue_of(QUEUE.0, QUEUE.1);
        Self { origin: Instant::now(), waiting: LiveQueue::default(), pacing, last_echo: Seq(0) }
    }

    pub fn push(&mut self, output: &TransientOutput) {
        self.waiting.push_transient(self.now(), output, PIECE_BYTES);
    }

    pub fn on_echo(&mut self, id: Seq) {
        self.pacing.on_arrived(self.now(), id);
    }

    pub fn write_to(&mut self, socket: &mut Socket) -> Result<(), End> {
        let now = self.now();
        loop {
            let (has_room, mut bytes) = (self.pacing.has_room(now), 0);
            while let Some((piece, _)) = self.waiting.pop(now, |_| has_room && bytes < PIECE_BYTES, drop) {
                let message = messages::piece(&piece);
                bytes += message.len();
                blocked(socket.write(message))?;
            }
            if bytes == 0 {
                return Ok(());
            }
            self.last_echo = self.last_echo.next();
            self.pacing.on_sent(now, self.last_echo, bytes);
            blocked(socket.write(ToHeadset::Echo { id: self.last_echo }.into()))?;
        }
    }

    fn now(&self) -> Time {
        Time::at(self.origin.elapsed())
    }
}
