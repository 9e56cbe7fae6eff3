//! A socket, and the bytes that have been read from it and not yet parsed.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::Slot;

/// For a request's whole head or body, however it trickles in, and for each write.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);
/// The most that may wait to be parsed, and so the limit on a head.
const MAX_UNPARSED: usize = 16 << 10;

pub(crate) struct Connection {
    pub stream: Arc<TcpStream>,
    pub unparsed: Vec<u8>,
    pub slot: Slot,
}

impl Connection {
    pub fn new(stream: Arc<TcpStream>, slot: Slot) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        Ok(Self { stream, unparsed: Vec::new(), slot })
    }

    /// Adds at least one byte to `unparsed`.
    pub fn read_more(&mut self, deadline: Option<Instant>) -> io::Result<()> {
        // A timeout of zero is an error, which is right for a request that is past its deadline.
        self.stream.set_read_timeout(deadline.map(|at| at.saturating_duration_since(Instant::now())))?;
        let mut piece = [0; 2048];
        match (&*self.stream).read(&mut piece)? {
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
        let _ = self.stream.shutdown(Shutdown::Write);
        self.unparsed.clear();
        while self.read_more(Some(deadline)).is_ok() {
            self.unparsed.clear();
        }
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<()> {
        (&*self.stream).write_all(bytes)
    }
}
