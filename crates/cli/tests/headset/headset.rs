//! A client written from `docs/terminal-protocol.md`, which checks all that it is told.

use std::io::Read;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use statite_reference::{Kind, Output};
use tungstenite::{Message, WebSocket};

const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Connection(WebSocket<TcpStream>);

impl Connection {
    pub fn open(terminal: SocketAddr, token: &str, resume: Value) -> Self {
        let stream = TcpStream::connect(terminal).unwrap();
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut this = Self(tungstenite::client(format!("ws://{terminal}/v1/session"), stream).unwrap().0);
        this.control(json!({ "type": "open", "token": token, "resume": resume }));
        this
    }

    pub fn control(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    pub fn input(&mut self, number: u64, payload: &[u8]) {
        self.0.send(Message::binary([&number.to_be_bytes(), payload].concat())).unwrap();
    }

    /// Skips to the next output, and returns its payload.
    pub fn output(&mut self) -> Vec<u8> {
        let give_up = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < give_up, "no output came");
            if let Message::Binary(frame) = self.0.read().unwrap_or_else(|error| panic!("no output: {error}"))
            {
                return frame[16..].to_vec();
            }
        }
    }

    /// Skips to the next control message of this type.
    pub fn expect(&mut self, kind: &str) -> Value {
        let give_up = Instant::now() + TIMEOUT;
        loop {
            assert!(Instant::now() < give_up, "no `{kind}` came");
            if let Message::Text(text) = self.0.read().unwrap_or_else(|error| panic!("no `{kind}`: {error}"))
            {
                let message: Value = serde_json::from_str(&text).unwrap();
                if message["type"] == kind {
                    return message;
                }
            }
        }
    }

    #[allow(dead_code, reason = "only the operator's tests use it")]
    pub fn next_control(&mut self) -> Value {
        loop {
            if let Message::Text(text) = self.0.read().unwrap() {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }

    /// The last control message before the terminal hangs up.
    pub fn last_message(&mut self) -> Value {
        let (give_up, mut last) = (Instant::now() + TIMEOUT, Value::Null);
        while let Ok(message) = self.0.read() {
            assert!(Instant::now() < give_up, "the terminal never hung up");
            if let Message::Text(text) = message {
                last = serde_json::from_str(&text).unwrap();
            }
        }
        last
    }

    /// All that the terminal has sent by the time `is_enough`. Its pings are not answered.
    pub fn overhear_until(&mut self, is_enough: impl Fn(&str) -> bool) -> String {
        let (mut heard, mut buffer) = (String::new(), [0; 1024]);
        while !is_enough(&heard) {
            let length = self.0.get_mut().read(&mut buffer).unwrap();
            assert!(length > 0, "the terminal hung up after {heard}");
            heard += &String::from_utf8_lossy(&buffer[..length]);
        }
        heard
    }
}

pub struct Headset {
    connection: Connection,
    token: String,
    pub sent: u64,
    pub acknowledged: u64,
    /// The last input sent on an earlier connection. The session may have run it already, but the
    /// terminal acknowledges it only once it has been sent again.
    carried_over: u64,
    /// The last input for which the app's receipt has come.
    pub receipts: u64,
    pub hosts: Vec<usize>,
    /// Every output's whole frame.
    frames: Vec<Vec<u8>>,
    outputs: usize,
    confirmed: usize,
}

fn payload(number: u64) -> Vec<u8> {
    let size = if number.is_multiple_of(50) { 65_536 } else { 80 };
    number.to_le_bytes().repeat(size / 8)
}

impl Headset {
    pub fn open(terminal: SocketAddr, token: String) -> Self {
        let mut connection = Connection::open(terminal, &token, Value::Null);
        let hosts = vec![connection.expect("moved")["host"].as_u64().unwrap() as usize];
        let (sent, acknowledged, carried_over, receipts, frames, outputs, confirmed) = <_>::default();
        Self {
            connection,
            token,
            sent,
            acknowledged,
            carried_over,
            receipts,
            hosts,
            frames,
            outputs,
            confirmed,
        }
    }

    /// Resumes from the last confirmed output, so those after it must come again with the same bytes.
    pub fn reopen(&mut self, terminal: SocketAddr) {
        (self.outputs, self.carried_over) = (self.confirmed, self.sent);
        let last = self.frames[..self.outputs].last();
        let digest = last.map_or(0, |frame| u64::from_be_bytes(frame[8..16].try_into().unwrap()));
        let resume = json!({ "acknowledged": self.acknowledged, "outputs": self.outputs, "digest": format!("{digest:016x}") });
        self.connection = Connection::open(terminal, &self.token, resume);
        self.connection.expect("opened");
        (self.acknowledged + 1..=self.sent)
            .for_each(|number| self.connection.input(number, &payload(number)));
    }

    pub fn send(&mut self, count: u64) {
        for _ in 0..count {
            self.sent += 1;
            self.connection.input(self.sent, &payload(self.sent));
        }
    }

    pub fn confirm(&mut self) {
        self.confirmed = self.outputs;
        self.connection.control(json!({ "type": "confirm", "through": self.confirmed }));
    }

    /// Reads until `done`, keeping `in_flight` inputs unacknowledged.
    pub fn work(&mut self, in_flight: u64, mut done: impl FnMut(&Self) -> bool) {
        let give_up = Instant::now() + TIMEOUT;
        while !done(self) {
            assert!(Instant::now() < give_up, "stuck at input {} on {:?}", self.acknowledged, self.hosts);
            self.send(in_flight.saturating_sub(self.sent - self.acknowledged));
            match self.connection.0.read().unwrap() {
                Message::Text(text) => self.on_control(&serde_json::from_str(&text).unwrap()),
                Message::Binary(frame) => self.on_output(&frame),
                _ => {}
            }
        }
    }

    fn on_control(&mut self, message: &Value) {
        match message["type"].as_str().unwrap() {
            "acknowledged" => {
                let through = message["through"].as_u64().unwrap();
                assert!((self.acknowledged..=self.sent).contains(&through), "{message}");
                self.acknowledged = through;
            }
            "moved" => {
                self.hosts.push(message["host"].as_u64().unwrap() as usize);
                self.hosts.dedup();
            }
            "error" => panic!("{message}"),
            "refused" => assert_eq!(message["can_reopen"], true, "{message}"),
            _ => {}
        }
    }

    fn on_output(&mut self, frame: &[u8]) {
        self.outputs += 1;
        assert_eq!(frame[..8], (self.outputs as u64).to_be_bytes(), "a gap or a repeat");
        if let Some(earlier) = self.frames.get(self.outputs - 1) {
            return assert_eq!(earlier, frame, "output {} has two values", self.outputs);
        }
        self.frames.push(frame.to_vec());
        // The app counts inputs itself, so one that ran twice would leave more receipts than inputs.
        if let Kind::Receipt { input, .. } = Output::parse(&frame[16..]).unwrap().kind {
            self.receipts += 1;
            assert_eq!(input.0, self.receipts, "a receipt is out of turn");
            let known = self.acknowledged.max(self.carried_over);
            assert!(input.0 <= known, "receipt {input} came before its acknowledgement");
        }
    }
}
