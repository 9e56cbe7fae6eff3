//! A stream whose reads are counted and limited in bytes.
//!
//! The WebSocket library returns only whole messages, and reads until it has one or the stream would block. A message
//! can take any time to arrive, and can go on for ever in empty fragments.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};

/// A headset with a backlog must not keep its thread from other headsets, or from a deadline.
const ALLOWANCE: usize = 128 << 10;

pub(crate) struct MeteredStream {
    stream: TcpStream,
    bytes_read: usize,
    /// A read has left its buffer unfilled, so the next would only say that it would block.
    is_drained: bool,
    is_ending: bool,
}

impl MeteredStream {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, bytes_read: 0, is_drained: false, is_ending: false }
    }

    pub fn renew_allowance(&mut self) {
        (self.bytes_read, self.is_drained) = (0, false);
    }

    /// The peer has hung up. No later event will say so, so reads go on until one shows it.
    pub fn expect_end(&mut self) {
        self.is_ending = true;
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
        if self.is_drained || self.has_spent_allowance() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = self.stream.read(buffer)?;
        self.bytes_read += count;
        self.is_drained = (1..buffer.len()).contains(&count) && !self.is_ending;
        Ok(count)
    }
}

impl Write for MeteredStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        self.stream.write_vectored(pieces)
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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// Its peer has sent three bytes and hung up.
    fn ended_stream() -> MeteredStream {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        TcpStream::connect(listener.local_addr().unwrap()).unwrap().write_all(b"abc").unwrap();
        MeteredStream::new(listener.accept().unwrap().0)
    }

    fn read(stream: &mut MeteredStream, room: usize) -> Result<usize, ErrorKind> {
        stream.read(&mut vec![0; room]).map_err(|it| it.kind())
    }

    #[test]
    fn a_short_read_is_the_last_until_the_allowance_is_renewed() {
        let mut stream = ended_stream();
        assert_eq!([2; 3].map(|room| read(&mut stream, room)), [Ok(2), Ok(1), Err(ErrorKind::WouldBlock)]);
        stream.renew_allowance();
        assert_eq!(read(&mut stream, 2), Ok(0));
    }

    #[test]
    fn an_end_that_came_with_the_last_bytes_is_read_with_them() {
        let mut stream = ended_stream();
        stream.expect_end();
        assert_eq!([8; 2].map(|room| read(&mut stream, room)), [Ok(3), Ok(0)]);
    }
}
