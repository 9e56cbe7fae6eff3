//! The first machine's listener, to which the others connect in order to join or rejoin the run.
//!
//! A connection without the fleet's secret is closed, and affects nothing.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};
use statite_http::Slots;

use super::connection::{Connection, Message};
use super::secure::{Secret, Side};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Anybody can connect and say nothing, so beyond this an earlier connection is closed to make room.
const MOST_HANDSHAKES: usize = 256;

pub(super) struct Accepted {
    pub connection: Connection,
    pub machine: usize,
    /// Whether it has the same scenario and list of machines.
    pub agrees: bool,
}

pub(super) struct Acceptor {
    listener: TcpListener,
    secret: Secret,
    fingerprint: u64,
    /// Each connection has its own thread, so that a silent one delays no other.
    handshakes: Arc<Slots>,
    sender: Sender<Accepted>,
    authenticated: Receiver<Accepted>,
}

impl Acceptor {
    pub fn listen(address: SocketAddr, secret: Secret, fingerprint: u64) -> io::Result<Self> {
        let (listener, (sender, authenticated)) = (TcpListener::bind(address)?, unbounded());
        listener.set_nonblocking(true)?;
        let handshakes = Arc::new(Slots::new(MOST_HANDSHAKES));
        Ok(Self { listener, secret, fingerprint, handshakes, sender, authenticated })
    }

    /// The next authenticated connection. Waits at most [`LOOK_EVERY`].
    pub fn next(&self) -> Option<Accepted> {
        let accept = || self.handshakes.await_room(Duration::ZERO).then(|| self.listener.accept().ok())?;
        for (stream, peer) in std::iter::from_fn(accept).take(MOST_HANDSHAKES) {
            let Ok(handle) = stream.try_clone() else { continue };
            let slot = self.handshakes.admit(handle.into(), peer.ip());
            let (sender, secret, ours) = (self.sender.clone(), self.secret.clone(), self.fingerprint);
            let authenticate = move || {
                let accepted = authenticate(stream, &secret, ours);
                drop(slot);
                accepted.map(|accepted| _ = sender.send(accepted))
            };
            let _ = thread::Builder::new().name("fleet-greet".into()).spawn(authenticate);
        }
        self.authenticated.recv_timeout(LOOK_EVERY).ok()
    }
}

fn authenticate(stream: TcpStream, secret: &Secret, ours: u64) -> Option<Accepted> {
    let mut connection = Connection::open(stream, secret, Side::Responder, HELLO_TIMEOUT).ok()?;
    let Message::Hello { machine, fingerprint } = connection.receive(HELLO_TIMEOUT).ok()? else {
        return None;
    };
    Some(Accepted { connection, machine, agrees: fingerprint == ours })
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Instant;

    use super::*;

    #[test]
    fn connections_that_never_finish_their_handshakes_keep_no_machine_out() {
        let secret = Secret::random();
        let acceptor = Acceptor::listen(([127, 0, 0, 1], 0).into(), secret.clone(), 7).unwrap();
        let address = acceptor.listener.local_addr().unwrap();
        let mut strangers = Vec::new();
        while strangers.len() < MOST_HANDSHAKES {
            strangers.extend((0..32).map(|_| TcpStream::connect(address).unwrap()));
            assert!(acceptor.next().is_none());
        }

        let (stream, give_up) = (TcpStream::connect(address).unwrap(), Instant::now() + 3 * HELLO_TIMEOUT);
        let machine = thread::spawn(move || {
            let mut connection = Connection::open(stream, &secret, Side::Initiator, 3 * HELLO_TIMEOUT)?;
            connection.send(&Message::Hello { machine: 1, fingerprint: 7 }).map(|()| connection)
        });
        while acceptor.next().is_none() {
            assert!(Instant::now() < give_up, "the machine was not heard");
            // Each is sending a frame of the greatest length, a byte at a time.
            strangers.iter_mut().for_each(|stranger| _ = stranger.write(&[0xff]));
        }
        machine.join().unwrap().unwrap();
    }
}
