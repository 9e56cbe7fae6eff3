//! A TCP connection whose writes never wait, for use beneath TLS.
//!
//! The HTTP client's own blocks in a write, where it hears no answer, sees no progress, and overruns its deadline.

use std::io::ErrorKind::{ConnectionReset, TimedOut, WouldBlock};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use ureq::Error;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, LazyBuffers, NextTimeout, Transport};

const SHORTEST_CONNECT_TIME: Duration = Duration::from_millis(10);

/// Its clones share the connection, so that one can be kept above TLS.
#[derive(Clone, Debug)]
pub(super) struct Socket(Arc<(TcpStream, Mutex<Flow>)>);

#[derive(Debug, Default)]
struct Flow {
    /// The kernel has had no room for these.
    unsent: Vec<u8>,
    /// How many bytes have been given to the kernel, or taken from it.
    passed: usize,
    /// The first error. The kernel reports a reset only once, and afterwards it looks like an orderly end.
    broken: Option<io::ErrorKind>,
}

impl Socket {
    /// Each address but the last gets half of the time that is left.
    pub fn connect(details: &ConnectionDetails) -> Result<Self, Error> {
        let (began, mut failure) = (Instant::now(), Error::HostNotFound);
        for (place, address) in details.addrs.iter().enumerate() {
            let left = time_left(details.timeout, began)?;
            let share = if place + 1 < details.addrs.len() { left / 2 } else { left };
            failure = match TcpStream::connect_timeout(address, share.max(SHORTEST_CONNECT_TIME)) {
                Ok(stream) => {
                    stream.set_nodelay(true)?;
                    stream.set_nonblocking(true)?;
                    return Ok(Self(Arc::new((stream, Mutex::default()))));
                }
                Err(error) if error.kind() == TimedOut => Error::Timeout(details.timeout.reason),
                Err(error) => error.into(),
            };
        }
        Err(failure)
    }

    pub fn transport(&self, details: &ConnectionDetails) -> SocketTransport {
        let buffers =
            LazyBuffers::new(details.config.input_buffer_size(), details.config.output_buffer_size());
        SocketTransport { socket: self.clone(), buffers }
    }

    /// Gives the kernel what it has room for. Returns whether that was all.
    ///
    /// What can no longer be written is dropped, since the server may have answered before it hung up.
    pub fn flush(&self) -> bool {
        let (stream, flow) = (&mut &self.0.0, &mut *self.0.1.lock());
        while !flow.unsent.is_empty() && flow.broken.is_none() {
            match stream.write(&flow.unsent) {
                Ok(amount) => flow.passed += flow.unsent.drain(..amount).len(),
                Err(error) if error.kind() == WouldBlock => return false,
                Err(error) => flow.broken = Some(error.kind()),
            }
        }
        flow.unsent.clear();
        true
    }

    /// Waits for input if `for_input`, and for room if some bytes need it. Returns whether it ended for room alone.
    pub fn wait(&self, for_input: bool, longest: Duration) -> io::Result<bool> {
        let mut wanted = PollFlags::empty();
        wanted.set(PollFlags::IN, for_input);
        wanted.set(PollFlags::OUT, !self.0.1.lock().unsent.is_empty());
        let mut watched = [PollFd::new(&self.0.0, wanted)];
        match poll(&mut watched, longest.try_into().ok().as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(watched[0].revents() == PollFlags::OUT),
            Err(error) => Err(error.into()),
        }
    }

    /// It rises whenever the peer has acknowledged or sent a byte.
    pub fn progress(&self) -> usize {
        self.0.1.lock().passed.saturating_sub(self.unacknowledged())
    }

    /// Whether the peer has all that has been written.
    pub fn is_delivered(&self) -> bool {
        self.0.1.lock().unsent.is_empty() && self.unacknowledged() == 0
    }

    fn unacknowledged(&self) -> usize {
        statite_sys::unacknowledged_bytes(&self.0.0).unwrap_or_default()
    }

    /// The kernel would otherwise go on sending what it has after the connection is closed.
    pub fn discard_on_close(&self) {
        _ = rustix::net::sockopt::set_socket_linger(&self.0.0, Some(Duration::ZERO));
    }

    fn read(&self, into: &mut [u8]) -> io::Result<usize> {
        let (stream, flow) = (&mut &self.0.0, &mut *self.0.1.lock());
        match stream.read(into) {
            Ok(0) if matches!(flow.broken, Some(ConnectionReset | TimedOut)) => Err(ConnectionReset.into()),
            Err(error) if error.kind() != WouldBlock => {
                flow.broken.get_or_insert(error.kind());
                Err(error)
            }
            outcome => outcome.inspect(|amount| flow.passed += amount),
        }
    }
}

/// What is left of a timeout that was given at `began`.
pub(super) fn time_left(timeout: NextTimeout, began: Instant) -> Result<Duration, Error> {
    let left = timeout.after.checked_sub(began.elapsed()).filter(|left| !left.is_zero());
    left.ok_or(Error::Timeout(timeout.reason))
}

#[derive(Debug)]
pub(super) struct SocketTransport {
    socket: Socket,
    buffers: LazyBuffers,
}

impl Transport for SocketTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    /// The caller is to wait until [`Socket::flush`] has sent it all.
    fn transmit_output(&mut self, amount: usize, _: NextTimeout) -> Result<(), Error> {
        self.socket.0.1.lock().unsent.extend(&self.buffers.output()[..amount]);
        self.socket.flush();
        Ok(())
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let began = Instant::now();
        loop {
            self.socket.flush();
            match self.socket.read(self.buffers.input_append_buf()) {
                Ok(amount) => {
                    self.buffers.input_appended(amount);
                    return Ok(amount > 0);
                }
                Err(error) if error.kind() == WouldBlock => {
                    self.socket.wait(true, time_left(timeout, began)?)?
                }
                Err(error) => return Err(error.into()),
            };
        }
    }

    fn is_open(&mut self) -> bool {
        self.socket.read(&mut [0]).is_err_and(|error| error.kind() == WouldBlock)
    }
}
