//! The first machine's listener, to which the others connect in order to join or rejoin the run.
//!
//! A connection without the fleet's secret is closed, and affects nothing.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, unbounded};

use super::connection::{Connection, Message};
use super::secure::{Secret, Side};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Further connections wait in the kernel's queue.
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
    /// Cloned for each handshake thread. Each connection has its own thread, so that a silent one delays no other.
    sender: Arc<Sender<Accepted>>,
    authenticated: Receiver<Accepted>,
}

impl Acceptor {
    pub fn listen(address: SocketAddr, secret: Secret, fingerprint: u64) -> io::Result<Self> {
        let (listener, (sender, authenticated)) = (TcpListener::bind(address)?, unbounded());
        listener.set_nonblocking(true)?;
        Ok(Self { listener, secret, fingerprint, sender: Arc::new(sender), authenticated })
    }

    /// The next authenticated connection. Waits at most [`LOOK_EVERY`].
    pub fn next(&self) -> Option<Accepted> {
        while Arc::strong_count(&self.sender) <= MOST_HANDSHAKES
            && let Ok((stream, _)) = self.listener.accept()
        {
            let (sender, secret, ours) = (self.sender.clone(), self.secret.clone(), self.fingerprint);
            let authenticate =
                move || authenticate(stream, &secret, ours).map(|accepted| _ = sender.send(accepted));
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
