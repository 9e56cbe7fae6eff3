//! The connection over which every effect and call goes. It reads while it writes, keeps to the request's deadline in
//! both, and reports progress. See `journal/one-transport.md`.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, NextTimeout, RustlsConnector, Transport,
};

use super::budget::{Permit, Signals, TOO_MANY_REQUESTS};
use super::socket::{Socket, time_left};
use super::trim::{Answer, append};

/// How often a request that waits looks at its progress, and at whether to hang up.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A refused request stops writing this long before its deadline, so that what there is of the refusal is still read.
const TIME_TO_READ: Duration = Duration::from_secs(1);
/// For input that should be there already. Beneath TLS it may turn out to be a session ticket, or half a record.
const BRIEFLY: Duration = Duration::from_millis(10);

/// What the rest of the host has to do with the request that this thread is making.
struct Watcher {
    signals: Arc<Signals>,
    on_progress: Box<dyn Fn()>,
    looked_at: Instant,
    /// `None` before the first look, since a request that has got through by then is not slow.
    progress: Option<usize>,
}

thread_local!(static WATCHER: RefCell<Option<Watcher>> = const { RefCell::new(None) });

/// For the request that this thread is about to make.
pub(super) fn watch(permit: &Permit, on_progress: impl Fn() + 'static) {
    let (signals, on_progress) = (permit.signals(), Box::new(on_progress));
    WATCHER.set(Some(Watcher { signals, on_progress, looked_at: Instant::now(), progress: None }));
}

impl Watcher {
    fn look(&mut self, socket: &Socket, is_accepted: bool) -> io::Result<()> {
        if self.looked_at.elapsed() < LOOK_EVERY {
            return Ok(());
        }
        self.looked_at = Instant::now();
        let progress = socket.progress();
        let has_moved = self.progress.replace(progress).is_some_and(|earlier| earlier != progress);
        // A repeat would be told of the success, and that says nothing of the body that this request has yet to deliver.
        if has_moved || (is_accepted && !socket.is_delivered()) {
            (self.on_progress)();
        }
        if self.signals.hang_up.load(Relaxed) {
            return Err(io::Error::other(TOO_MANY_REQUESTS));
        }
        if self.signals.is_superseded.load(Relaxed) && !is_accepted && !socket.is_delivered() {
            return Err(io::Error::other("another request for its call has been answered"));
        }
        Ok(())
    }
}

#[derive(Debug)]
pub(super) struct Connection {
    socket: Socket,
    /// TLS over `socket`, or just that.
    inner: Box<dyn Transport>,
    answer: Answer,
    /// The HTTP client has asked for the answer, so its next write begins another request.
    is_reading: bool,
    /// The server has closed its side, which does not stop it from reading.
    has_input_ended: bool,
    /// Some of the request will never be written.
    is_cut_short: bool,
    /// A success has begun before the server had the whole request.
    is_accepted_early: bool,
    /// That of the last read, and when it was given.
    deadline: (NextTimeout, Instant),
}

impl Connection {
    /// Each answer keeps `header_room` bytes of the headers that only an app reads.
    pub fn open(
        details: &ConnectionDetails,
        tls: &RustlsConnector,
        header_room: usize,
    ) -> Result<Self, Error> {
        let socket = Socket::connect(details)?;
        let inner = tls.connect(details, Some(socket.transport(details)))?.ok_or(Error::ConnectionFailed)?;
        Ok(Self {
            socket,
            inner: Box::new(inner),
            answer: Answer::new(header_room),
            is_reading: false,
            has_input_ended: false,
            is_cut_short: false,
            is_accepted_early: false,
            deadline: (details.timeout, Instant::now()),
        })
    }

    /// Whether the service has neither closed the connection nor said anything on it. `is_open` looks beneath TLS, and
    /// would take the session tickets that follow a handshake for garbage.
    pub fn is_idle(&mut self) -> bool {
        let briefly = NextTimeout { after: Duration::from_millis(1).into(), ..NextTimeout::default() };
        matches!(self.inner.await_input(briefly), Err(Error::Timeout(_)))
    }

    /// How long the next wait may be. Fails if the request is to end.
    fn next_wait(&self, timeout: NextTimeout, began: Instant) -> Result<Duration, Error> {
        let look = |it: &mut Watcher| it.look(&self.socket, self.is_accepted());
        WATCHER.with_borrow_mut(|watcher| watcher.as_mut().map_or(Ok(()), look))?;
        Ok(time_left(timeout, began)?.min(LOOK_EVERY))
    }

    /// Adds to the answer what comes within `wait`, if anything. Returns whether more may come.
    fn listen(&mut self, wait: Duration) -> Result<bool, Error> {
        let earlier = self.inner.buffers().input().len();
        match self.inner.await_input(NextTimeout { after: wait.into(), ..NextTimeout::default() }) {
            Ok(true) => {}
            Err(Error::Timeout(_)) => return Ok(true),
            other => return other,
        }
        let buffers = self.inner.buffers();
        let mut input = buffers.input().to_vec();
        buffers.input_consume(input.len());
        self.answer.extend(input.drain(earlier..));
        append(buffers, &mut input);
        self.is_accepted_early |= self.is_accepted() && !self.socket.is_delivered();
        Ok(true)
    }

    /// A server that has answered with a success may still be storing the body, so only other answers cut that short.
    fn is_accepted(&self) -> bool {
        self.answer.status.is_some_and(|status| status < 300)
    }

    /// Whether the server may still be reading the body as it answers. To close now would reset the connection, and
    /// lose what it has not read.
    fn is_answering_as_it_reads(&self) -> bool {
        self.is_accepted_early && !self.answer.has_ended() && !self.has_input_ended
    }

    /// Like [`Self::listen`], but an error after the status only ends the input. It comes again after what there is of
    /// the answer.
    fn listen_ahead(&mut self, wait: Duration) -> Result<(), Error> {
        self.has_input_ended = match self.listen(wait) {
            Ok(may_go_on) => !may_go_on,
            Err(error) if self.answer.status.is_none() => return Err(error),
            Err(_) => true,
        };
        Ok(())
    }

    /// Drops the rest of an answer that is longer than an app can be given.
    fn hear_out(&mut self) -> Result<(), Error> {
        while self.is_answering_as_it_reads() {
            let buffers = self.inner.buffers();
            buffers.input_consume(buffers.input().len());
            self.listen_ahead(self.next_wait(self.deadline.0, self.deadline.1)?)?;
        }
        Ok(())
    }
}

impl Transport for Connection {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        let began = Instant::now();
        if std::mem::take(&mut self.is_reading) {
            self.answer.begin_next();
            self.is_accepted_early = false;
        }
        if !self.is_cut_short {
            self.inner.transmit_output(amount, timeout)?;
        }
        while !self.is_cut_short && !self.socket.flush() {
            let wait = self.next_wait(timeout, began)?;
            if !self.socket.wait(!self.has_input_ended, wait)? && !self.has_input_ended {
                self.listen_ahead(BRIEFLY)?;
            }
            // A server may end its refusal only once it has read the body.
            let is_late = self.answer.status.is_some() && time_left(timeout, began)? < TIME_TO_READ;
            self.is_cut_short =
                !self.is_accepted() && (self.has_input_ended || self.answer.is_enough() || is_late);
        }
        Ok(())
    }

    /// Returning with nothing new would be taken for the end of the answer.
    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let began = Instant::now();
        (self.is_reading, self.deadline) = (true, (timeout, began));
        while self.answer.kept.is_empty() {
            if !self.listen(self.next_wait(timeout, began)?)? {
                return Ok(false);
            }
        }
        // If the deadline passes first, the outcome is unknown.
        while self.is_answering_as_it_reads() && !self.socket.is_delivered() {
            self.listen_ahead(self.next_wait(timeout, began)?)?;
        }
        Ok(append(self.inner.buffers(), &mut self.answer.kept) > 0)
    }

    fn is_open(&mut self) -> bool {
        !self.is_cut_short && self.inner.is_open()
    }

    fn is_tls(&self) -> bool {
        self.inner.is_tls()
    }
}

impl Drop for Connection {
    /// The rest of a request that has been refused or given up would only take the link from the next.
    fn drop(&mut self) {
        if self.is_reading {
            _ = self.hear_out();
        }
        if !self.is_accepted() && !self.socket.is_delivered() {
            self.socket.discard_on_close();
        }
    }
}

#[cfg(test)]
mod tests;
