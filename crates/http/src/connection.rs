//! A socket, and the bytes that have been read from it and not yet parsed.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::{Slot, Stream, Tls};

/// For a request's whole body, or its head and any handshake, however they trickle in, and for each write.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
/// The most that may wait to be parsed, and so the limit on a head.
const MAX_UNPARSED: usize = 16 << 10;

pub(crate) struct Connection {
    pub stream: Stream<Socket>,
    pub unparsed: Vec<u8>,
    pub slot: Slot,
}

/// No read goes on beyond the deadline.
pub(crate) struct Socket {
    pub tcp: Arc<TcpStream>,
    deadline: Option<Instant>,
}

impl Connection {
    pub fn new(tcp: Arc<TcpStream>, tls: Option<&Tls>, slot: Slot) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        tcp.set_write_timeout(Some(TIMEOUT))?;
        let stream = Stream::new(Socket { tcp, deadline: None }, tls.map(Tls::accept).transpose()?);
        Ok(Self { stream, unparsed: Vec::new(), slot })
    }

    /// Adds at least one byte to `unparsed`.
    pub fn read_more(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        self.stream.socket.deadline = deadline;
        let mut piece = [0; 2048];
        match self.stream.read(&mut piece)? {
            0 => Err(ErrorKind::UnexpectedEof.into()),
            _ if self.is_full() => Err(ErrorKind::InvalidData.into()),
            count => {
                self.unparsed.extend_from_slice(&piece[..count]);
                Ok(())
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.unparsed.len() > MAX_UNPARSED
    }

    /// Discards what the caller is still sending. To close with that unread would reset the connection, and the caller
    /// could lose its answer.
    pub fn drain(mut self) {
        let deadline = Instant::now() + TIMEOUT;
        self.stream.finish();
        let _ = self.stream.socket.tcp.shutdown(Shutdown::Write);
        self.unparsed.clear();
        while self.read_more(Some(deadline)).is_ok() {
            self.unparsed.clear();
        }
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes)?;
        self.stream.flush()
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // A timeout of zero is an error, which is right for a request that is past its deadline.
        self.tcp.set_read_timeout(self.deadline.map(|at| at.saturating_duration_since(Instant::now())))?;
        (&*self.tcp).read(buffer)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.tcp).write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        (&*self.tcp).write_vectored(pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
