//! A stream whose reads are counted and limited in bytes.
//!
//! The WebSocket library returns only whole messages, and reads until it has one or the stream would block. A message
//! can take any time to arrive, and can go on for ever in empty fragments.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

/// A headset with a backlog must not keep its thread from other headsets, or from a deadline.
const ALLOWANCE: usize = 128 << 10;

pub(crate) struct MeteredStream {
    stream: TcpStream,
    bytes_read: usize,
}

impl MeteredStream {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, bytes_read: 0 }
    }

    pub fn renew_allowance(&mut self) {
        self.bytes_read = 0;
    }

    /// Whether anything has been read since the allowance was renewed.
    pub fn has_read(&self) -> bool {
        self.bytes_read > 0
    }

    /// If so, reads say that they would block, although more may have arrived.
    pub fn has_spent_allowance(&self) -> bool {
        self.bytes_read >= ALLOWANCE
    }
}

impl Read for MeteredStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_spent_allowance() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.stream.read(buffer).inspect(|count| self.bytes_read += count)
    }
}

impl Write for MeteredStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

impl AsFd for MeteredStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl AsRawFd for MeteredStream {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}
