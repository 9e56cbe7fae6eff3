//! A headset's WebSocket, which never blocks, and how its connection ends.

use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use statite_http::Stream;
use tungstenite::{Message, WebSocket};

use crate::messages::{Code, Fault, ToHeadset};
use crate::metered::MeteredStream;

const CLOSE_WITHIN: Duration = Duration::from_secs(1);

pub(crate) type Socket = WebSocket<Stream<MeteredStream>>;

pub(crate) enum End {
    /// The connection is gone, or the headset has been sent its final message.
    Over,
    Fault(Fault),
    /// The library has given up partway through a message, and must not be asked for another.
    TooLong(Fault),
}

impl From<Fault> for End {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

/// Takes up to a second. Failure only means that nobody is listening.
pub(crate) fn close(mut socket: Socket, end: End) {
    let is_readable = !matches!(end, End::TooLong(_));
    if let End::Fault(fault) | End::TooLong(fault) = end {
        tracing::info!(code = ?fault.code, "{}", fault.message);
        let _ = socket.write(ToHeadset::Error(fault).into());
    }
    let _ = socket.close(None);
    // Closing with unread input would reset the connection, and could take the last message with it.
    let deadline = Instant::now() + CLOSE_WITHIN;
    let read = if is_readable { Socket::read } else { discard_input };
    while retry_until(&mut socket, deadline, read).is_ok() {}
    socket.get_mut().finish();
}

/// Reads past the library, until the stream ends or would block.
fn discard_input(socket: &mut Socket) -> tungstenite::Result<Message> {
    io::copy(socket.get_mut(), &mut io::sink())?;
    Err(tungstenite::Error::ConnectionClosed)
}

/// `None` if the socket would block. What was being written is then buffered, not lost.
pub(crate) fn blocked<T>(result: tungstenite::Result<T>) -> Result<Option<T>, End> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(tungstenite::Error::Capacity(error)) => Err(End::TooLong(Code::BadMessage.because(error))),
        Err(_) => Err(End::Over),
    }
}

/// Waits for a message on a socket that is in no event loop.
pub(crate) fn read_by(socket: &mut Socket, deadline: Instant) -> Result<Message, End> {
    retry_until(socket, deadline, Socket::read)
}

fn retry_until(
    socket: &mut Socket,
    deadline: Instant,
    read: fn(&mut Socket) -> tungstenite::Result<Message>,
) -> Result<Message, End> {
    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        socket.get_mut().socket.renew_allowance();
        if let Some(message) = blocked(read(socket))? {
            return Ok(message);
        }
        let mut wanted = PollFlags::POLLIN;
        wanted.set(PollFlags::POLLOUT, blocked(socket.flush())?.is_none());
        let timeout = PollTimeout::try_from(left + Duration::from_millis(1)).unwrap_or(PollTimeout::MAX);
        // An interrupted wait is begun again.
        let _ = poll(&mut [PollFd::new(socket.get_ref().socket.as_fd(), wanted)], timeout);
    }
    Err(End::Over)
}
