//! A connection's bytes, with or without TLS.
//!
//! The library's own stream writes all that is pending before it reads. A headset that is behind with its outputs must
//! still be heard, so here a read never waits for a write.

use std::io::{self, ErrorKind, Read, Write};

use rustls::ServerConnection;

/// `S` is below the encryption, so its limits and deadlines hold for the bytes that cross the network.
pub struct Stream<S> {
    pub socket: S,
    tls: Option<Box<ServerConnection>>,
}

impl<S: Read + Write> Stream<S> {
    pub(crate) fn new(socket: S, tls: Option<ServerConnection>) -> Self {
        Self { socket, tls: tls.map(Box::new) }
    }

    pub fn try_map<T>(self, change: impl FnOnce(S) -> io::Result<T>) -> io::Result<Stream<T>> {
        Ok(Stream { socket: change(self.socket)?, tls: self.tls })
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Tells a peer over TLS that nothing more will be written. Failure only means that nobody is listening.
    pub fn finish(&mut self) {
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        let _ = self.flush();
    }

    fn flush_what_fits(&mut self) -> io::Result<()> {
        self.flush().or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) })
    }
}

impl<S: Read + Write> Read for Stream<S> {
    /// It would block only if the socket would, so nothing that has arrived is left behind.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(tls) = &mut self.tls {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return read,
            }
            tls.read_tls(&mut self.socket)?;
            let processed = tls.process_new_packets();
            // This is the handshake, or the alert for a failure.
            let flushed = self.flush_what_fits();
            processed.map_err(|error| io::Error::new(ErrorKind::InvalidData, error)).and(flushed)?;
        }
        self.socket.read(buffer)
    }
}

impl<S: Read + Write> Write for Stream<S> {
    /// Up to 64 KiB may be left for [`flush`](Self::flush).
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        let count = tls.writer().write(bytes)?;
        self.flush_what_fits().map(|()| count)
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|it| it.wants_write()) {
            if tls.write_tls(&mut self.socket)? == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
        }
        self.socket.flush()
    }
}
