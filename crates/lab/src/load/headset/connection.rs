//! One WebSocket to a station. Nothing here blocks.

use std::io::ErrorKind::WouldBlock;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use tungstenite::client::client_with_config;
use tungstenite::handshake::MidHandshake;
use tungstenite::handshake::client::Response;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, Error, HandshakeError, Message, WebSocket};

/// On loopback the kernel answers at once, unless a frozen station's backlog is full.
const CONNECT_WITHIN: Duration = Duration::from_millis(1);

type Handshake = ClientHandshake<TcpStream>;

pub(super) struct Connection {
    state: State,
    /// When it was dialled, or last brought a message.
    pub heard_at: Instant,
}

#[derive(Default)]
enum State {
    Opening(Box<MidHandshake<Handshake>>),
    Open(Box<WebSocket<TcpStream>>),
    #[default]
    Closed,
}

impl State {
    fn after(step: Result<(WebSocket<TcpStream>, Response), HandshakeError<Handshake>>) -> Self {
        match step {
            Ok((socket, _)) => Self::Open(socket.into()),
            Err(HandshakeError::Interrupted(handshake)) => Self::Opening(handshake.into()),
            Err(HandshakeError::Failure(_)) => Self::Closed,
        }
    }
}

impl Connection {
    pub fn dial(address: SocketAddr) -> Self {
        let stream = TcpStream::connect_timeout(&address, CONNECT_WITHIN)
            .and_then(|stream| stream.set_nodelay(true).and(stream.set_nonblocking(true)).map(|()| stream));
        // The buffer is filled with zeros before each read, so the default of 128 KiB would be most of the work.
        let config = Some(WebSocketConfig::default().read_buffer_size(8 << 10));
        let upgrade =
            |stream| State::after(client_with_config(format!("ws://{address}/v1/session"), stream, config));
        Self { state: stream.map(upgrade).unwrap_or_default(), heard_at: Instant::now() }
    }

    /// Goes on with the handshake, and returns whether the WebSocket is open.
    pub fn poll_open(&mut self) -> bool {
        self.state = match std::mem::take(&mut self.state) {
            State::Opening(handshake) => State::after(handshake.handshake()),
            state => state,
        };
        matches!(self.state, State::Open(_))
    }

    pub fn is_closed(&self) -> bool {
        matches!(self.state, State::Closed)
    }

    pub fn close(&mut self) {
        self.state = State::Closed;
    }

    pub fn stream(&self) -> Option<&TcpStream> {
        match &self.state {
            State::Opening(handshake) => Some(handshake.get_ref().get_ref()),
            State::Open(socket) => Some(socket.get_ref()),
            State::Closed => None,
        }
    }

    pub fn read(&mut self) -> Option<Message> {
        self.poll_open();
        let State::Open(socket) = &mut self.state else { return None };
        match socket.read() {
            Ok(message) => {
                self.heard_at = Instant::now();
                return Some(message);
            }
            Err(Error::Io(error)) if error.kind() == WouldBlock => {}
            Err(_) => self.close(),
        }
        None
    }

    /// What the kernel does not take stays in a buffer. Errors are left to `read`, since a final refusal may be unread.
    pub fn send(&mut self, messages: impl IntoIterator<Item = Message>) {
        if let State::Open(socket) = &mut self.state {
            messages.into_iter().for_each(|message| _ = socket.write(message));
            let _ = socket.flush();
        }
    }
}
