//! An authenticated and encrypted stream between two labs that know the same [`Secret`].
//!
//! The handshake is Noise's `NNpsk0`, so each connection has keys of its own, and a secret that leaks later cannot
//! decrypt a recorded connection. Its first message can be replayed: a caller is authenticated only by the first frame
//! that it sends after the handshake.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, mem};

use snow::{Builder, StatelessTransportState};

use crate::error::Error;

const PATTERN: &str = "Noise_NNpsk0_25519_ChaChaPoly_BLAKE2s";
/// A frame is its length in two bytes, and then that much ciphertext.
const LONGEST_FRAME: usize = u16::MAX as usize;
const TAG_BYTES: usize = 16;

/// The shared secret by which a fleet's machines authenticate each other.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    /// The environment variable that may hold it.
    pub const VARIABLE: &str = "STATITE_FLEET_SECRET";
    /// The secret must be long, because a recorded handshake allows offline guessing.
    const SHORTEST: usize = 32;

    pub(super) fn random() -> Self {
        Self(rand::random())
    }
}

impl FromStr for Secret {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        if text.len() < Self::SHORTEST {
            let problem = format!(
                "it needs {} random characters or more, as from `openssl rand -hex 32`",
                Self::SHORTEST
            );
            return Err(Error::failed("use the fleet's secret", problem));
        }
        Ok(Self(blake3::derive_key("statite fleet: secret", text.as_bytes())))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Initiator,
    Responder,
}

/// One direction of a connection. Frames are numbered, so none can be dropped, repeated or reordered unnoticed.
struct Half {
    stream: TcpStream,
    keys: Arc<StatelessTransportState>,
    next_frame: u64,
}

pub(super) struct Reader {
    half: Half,
    unread: io::Cursor<Vec<u8>>,
}

/// Dropping it closes the connection, in both directions.
pub(super) struct Writer(Half);

pub(super) fn handshake(
    stream: TcpStream,
    secret: &Secret,
    side: Side,
    timeout: Duration,
) -> io::Result<(Reader, Writer)> {
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(timeout))?;
    let builder = Builder::new(PATTERN.parse().map_err(invalid)?).psk(0, &secret.0).map_err(invalid)?;
    let state = if side == Side::Initiator { builder.build_initiator() } else { builder.build_responder() };
    let (mut state, mut buffer) = (state.map_err(invalid)?, vec![0; LONGEST_FRAME]);
    while !state.is_handshake_finished() {
        if state.is_my_turn() {
            let len = state.write_message(&[], &mut buffer).map_err(invalid)?;
            write_frame(&stream, &buffer[..len])?;
        } else {
            state.read_message(&read_frame(&stream)?, &mut buffer).map_err(invalid)?;
        }
    }
    let keys = Arc::new(state.into_stateless_transport_mode().map_err(invalid)?);
    let half = |stream| Half { stream, keys: keys.clone(), next_frame: 0 };
    Ok((Reader { half: half(stream.try_clone()?), unread: <_>::default() }, Writer(half(stream))))
}

impl Half {
    fn number_frame(&mut self) -> u64 {
        let next = self.next_frame + 1;
        mem::replace(&mut self.next_frame, next)
    }
}

impl Reader {
    pub fn set_timeout(&self, timeout: Option<Duration>) -> io::Result<()> {
        self.half.stream.set_read_timeout(timeout)
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            let (frame, number) = (read_frame(&self.half.stream)?, self.half.number_frame());
            let mut plain = vec![0; frame.len()];
            let len = self.half.keys.read_message(number, &frame, &mut plain).map_err(invalid)?;
            plain.truncate(len);
            self.unread = io::Cursor::new(plain);
        }
        self.unread.read(buffer)
    }
}

impl Writer {
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(LONGEST_FRAME - TAG_BYTES).try_for_each(|plain| {
            let (mut frame, number) = (vec![0; plain.len() + TAG_BYTES], self.0.number_frame());
            self.0.keys.write_message(number, plain, &mut frame).map_err(invalid)?;
            write_frame(&self.0.stream, &frame)
        })
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.0.stream.shutdown(Shutdown::Both);
    }
}

fn write_frame(mut stream: &TcpStream, frame: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(frame.len() as u16).to_be_bytes(), frame].concat())
}

fn read_frame(mut stream: &TcpStream) -> io::Result<Vec<u8>> {
    let mut len = [0; 2];
    stream.read_exact(&mut len)?;
    let mut frame = vec![0; u16::from_be_bytes(len).into()];
    stream.read_exact(&mut frame).map(|()| frame)
}

fn invalid(error: snow::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("its message is not authentic ({error})"))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::thread;

    use super::*;

    fn connect() -> ((Reader, Writer), (Reader, Writer)) {
        let (listener, secret) = (TcpListener::bind("127.0.0.1:0").unwrap(), Secret([7; 32]));
        let shake = |stream, side| handshake(stream, &secret, side, Duration::from_secs(60)).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        thread::scope(|scope| {
            let answerer = scope.spawn(|| shake(listener.accept().unwrap().0, Side::Responder));
            (shake(stream, Side::Initiator), answerer.join().unwrap())
        })
    }

    #[test]
    fn a_message_longer_than_a_frame_arrives_whole() {
        let ((_, mut writer), (mut reader, _open)) = connect();
        let sent: Vec<u8> = (0..200_000_u32).map(|n| (n % 251) as u8).collect();
        let mut received = vec![0; sent.len()];
        thread::scope(|scope| {
            scope.spawn(|| writer.send(&sent).unwrap());
            reader.read_exact(&mut received).unwrap();
        });
        assert!(received == sent);
    }

    #[test]
    fn a_frame_shows_nothing_of_its_message_and_cannot_be_repeated() {
        let ((_, mut writer), (mut reader, _open)) = connect();
        writer.send(b"the key").unwrap();
        let frame = read_frame(&reader.half.stream).unwrap();
        assert!(!frame.windows(7).any(|it| it == b"the key"));

        (0..2).for_each(|_| write_frame(&writer.0.stream, &frame).unwrap());
        let mut received = [0; 7];
        reader.read_exact(&mut received).unwrap();
        assert_eq!(&received, b"the key");
        assert_eq!(reader.read_exact(&mut received).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
