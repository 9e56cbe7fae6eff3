//! A client of `docs/terminal-protocol.md` that has the addresses of all of a site's stations. It changes station, and
//! reports refusals of its own, by the rules that the page gives for the headset's library.

mod connection;
mod messages;

use std::collections::VecDeque;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use serde_json::json;
use statite_client::{ClientEvent, OfferError};
use statite_protocol::Seq;
use statite_protocol::wire::{Reason, Refusal};
use tungstenite::Message;

use self::connection::Connection;
use self::messages::Control;

const REDIAL_AFTER: Duration = Duration::from_millis(200);
const CUT_OFF_MS: u64 = 450;
const DOUBT_AFTER: Duration = Duration::from_millis(800);
const REFUSE_AFTER: Duration = Duration::from_millis(1800);
/// While no station reaches the session, each is tried for this long.
const TURN: Duration = Duration::from_millis(3600);
const CONFIRM_EVERY: Duration = Duration::from_millis(50);
const OPENING_WINDOW: usize = 16 << 10;
const MOST_UNACKNOWLEDGED: usize = 65_536;

pub(super) struct Headset {
    addresses: Vec<SocketAddr>,
    token: String,
    buffer_bytes: usize,
    /// The index in `addresses` of the station in use.
    pub station: usize,
    link: Link,
    /// To the next station. It replaces `link` if it opens while that is in doubt.
    spare: Option<Connection>,
    spare_dialled_at: Option<Instant>,

    is_served: bool,
    seal: Option<String>,
    acknowledged: Seq,
    unacknowledged: VecDeque<Bytes>,
    kept_bytes: usize,
    outputs: Seq,
    digest: u64,

    /// Since when inputs have waited without an acknowledgement.
    waiting_since: Instant,
    /// If a station has been left: since when there has been no service, and the last input that was waiting then.
    unserved: Option<(Instant, Seq)>,
    refusal: Option<Refusal>,
    pub events: VecDeque<ClientEvent>,
}

/// How far the protocol has got on one connection.
struct Link {
    connection: Connection,
    has_sent_open: bool,
    has_moved: bool,
    /// Zero until `opened`.
    window: usize,
    /// How many of the unacknowledged inputs it has carried, and what they cost.
    sent: usize,
    sent_bytes: usize,
    confirmed: (Seq, Instant),
    cut_off_since: Option<Instant>,
    cannot_reach: bool,
}

impl Link {
    fn new(connection: Connection) -> Self {
        Self {
            connection,
            has_sent_open: false,
            has_moved: false,
            window: 0,
            sent: 0,
            sent_bytes: 0,
            confirmed: (Seq(0), Instant::now()),
            cut_off_since: None,
            cannot_reach: false,
        }
    }

    fn is_in_doubt(&self) -> bool {
        self.cannot_reach || self.cut_off_since.is_some() || self.connection.heard_at.elapsed() >= DOUBT_AFTER
    }
}

fn cost(input: &Bytes) -> usize {
    input.len() + 32
}

impl Headset {
    /// It tries the station at index `first` first.
    pub fn new(addresses: Vec<SocketAddr>, first: usize, token: String, buffer_bytes: usize) -> Self {
        Self {
            link: Link::new(Connection::dial(addresses[first])),
            addresses,
            token,
            buffer_bytes,
            station: first,
            spare: None,
            spare_dialled_at: None,
            is_served: false,
            seal: None,
            acknowledged: Seq(0),
            unacknowledged: VecDeque::new(),
            kept_bytes: 0,
            outputs: Seq(0),
            digest: 0,
            waiting_since: Instant::now(),
            unserved: None,
            refusal: None,
            events: VecDeque::new(),
        }
    }

    /// Closes its sockets, and keeps what an application would have saved.
    pub fn switch_off(&mut self) {
        self.link.connection.close();
        (self.spare, self.unserved) = (None, None);
    }

    pub fn switch_on(&mut self) {
        self.link = Link::new(Connection::dial(self.addresses[self.station]));
        self.waiting_since = Instant::now();
    }

    pub fn streams(&self) -> impl Iterator<Item = &TcpStream> {
        self.spare.iter().chain([&self.link.connection]).filter_map(Connection::stream)
    }

    pub fn offer(&mut self, payload: Bytes) -> Result<Seq, OfferError> {
        if let Some(refusal) = self.final_refusal() {
            return Err(OfferError::Refused(refusal.clone()));
        } else if self.kept_bytes >= self.buffer_bytes {
            return Err(OfferError::Full);
        } else if self.unacknowledged.is_empty() {
            self.waiting_since = Instant::now();
        }
        self.kept_bytes += cost(&payload);
        self.unacknowledged.push_back(payload);
        Ok(self.last_input())
    }

    /// Fails if the station says that this client broke the protocol, or breaks it itself.
    pub fn receive(&mut self) -> Result<(), String> {
        while let Some(message) = self.link.connection.read() {
            match message {
                Message::Text(text) => {
                    self.on_control(
                        serde_json::from_str(&text).map_err(|error| format!("{text}: {error}"))?,
                    )?;
                }
                Message::Binary(payload) if payload.len() < 16 => {
                    return Err("an output has no header".into());
                }
                Message::Binary(mut payload) => {
                    (self.outputs, self.digest) = (Seq(payload.get_u64()), payload.get_u64());
                    self.events.push_back(ClientEvent::Output { number: self.outputs, payload });
                }
                _ => {}
            }
        }
        if self.final_refusal().is_none() {
            self.watch_station();
        }
        if self.refusal.is_none() && self.unserved.is_some_and(|(since, _)| since.elapsed() >= REFUSE_AFTER) {
            self.on_refused(Refusal { reason: Reason::Unreachable, saved_through: self.acknowledged });
        }
        Ok(())
    }

    pub fn flush(&mut self) {
        let (link, mut messages) = (&mut self.link, Vec::new());
        if link.connection.poll_open() && !std::mem::replace(&mut link.has_sent_open, true) {
            let resume = self.is_served.then(|| {
                let digest = format!("{:016x}", self.digest);
                json!({ "acknowledged": self.acknowledged, "outputs": self.outputs, "digest": digest, "seal": self.seal })
            });
            messages.push(
                json!({ "type": "open", "token": self.token, "resume": resume, "confirms": true })
                    .to_string()
                    .into(),
            );
        }
        if link.window > 0 && self.outputs > link.confirmed.0 && link.confirmed.1.elapsed() >= CONFIRM_EVERY {
            link.confirmed = (self.outputs, Instant::now());
            messages.push(json!({ "type": "confirm", "through": self.outputs }).to_string().into());
        }
        let window = if link.has_moved { link.window } else { link.window.min(OPENING_WINDOW) };
        while let Some(input) = self.unacknowledged.get(link.sent)
            && self.is_served
            && link.sent_bytes < window
            && link.sent < MOST_UNACKNOWLEDGED
        {
            (link.sent, link.sent_bytes) = (link.sent + 1, link.sent_bytes + cost(input));
            let number = self.acknowledged + link.sent as u64;
            messages.push(Message::binary([&number.0.to_be_bytes(), &input[..]].concat()));
        }
        link.connection.send(messages);
    }

    fn on_control(&mut self, control: Control) -> Result<(), String> {
        match control {
            Control::Opened { window } => self.link.window = window,
            Control::Moved { term, host, seal } => {
                (self.is_served, self.seal, self.link.has_moved) = (true, seal, true);
                self.unserved.take_if(|_| self.unacknowledged.is_empty());
                self.events.push_back(ClientEvent::Moved { term, host });
                self.on_service();
            }
            Control::Acknowledged { through } => self.on_acknowledged(through)?,
            Control::Refused { reason, message, saved_through } => {
                let reason = messages::reason(&reason, message)?;
                self.link.cannot_reach = matches!(reason, Reason::Unreachable | Reason::NoHostInRange);
                self.on_refused(Refusal { reason, saved_through });
            }
            Control::Reopened => self.on_service(),
            Control::Alive { unanswered_ms } => {
                let since = Instant::now().checked_sub(Duration::from_millis(unanswered_ms));
                self.link.cut_off_since = since.filter(|_| unanswered_ms >= CUT_OFF_MS);
                // This station works, so its next fault is a new one.
                self.spare_dialled_at.take_if(|_| self.link.has_moved && !self.link.is_in_doubt());
            }
            Control::Error { code, .. } if code == "unavailable" => self.link.connection.close(),
            Control::Error { code, message } => return Err(format!("{code}: {message}")),
            Control::Other => {}
        }
        Ok(())
    }

    fn on_acknowledged(&mut self, through: Seq) -> Result<(), String> {
        let count = through.beyond(self.acknowledged) as usize;
        self.link.sent =
            self.link.sent.checked_sub(count).ok_or("an input was acknowledged before it was sent")?;
        let saved: usize = self.unacknowledged.drain(..count).map(|input| cost(&input)).sum();
        self.kept_bytes -= saved;
        self.link.sent_bytes -= saved;
        (self.acknowledged, self.waiting_since) = (self.acknowledged + count as u64, Instant::now());
        self.unserved.take_if(|&mut (_, awaited)| through >= awaited);
        if self.refusal.as_ref().is_some_and(|refusal| refusal.reason == Reason::Unreachable) {
            self.on_service();
        }
        self.events.push_back(ClientEvent::Acknowledged(through));
        Ok(())
    }

    fn on_refused(&mut self, refusal: Refusal) {
        (self.refusal, self.unserved) = (Some(refusal.clone()), None);
        self.events.push_back(ClientEvent::Refused(refusal));
    }

    fn on_service(&mut self) {
        self.link.cannot_reach = false;
        self.events.extend(self.refusal.take().map(|_| ClientEvent::Reopened));
    }

    /// A doubted connection is kept until the next station answers, since that one may be the one that is down.
    fn watch_station(&mut self) {
        let (silence, next) = (self.link.connection.heard_at.elapsed(), self.addresses[self.next_station()]);
        let may_redial = self.link.has_moved || silence >= REDIAL_AFTER;
        if silence >= REFUSE_AFTER || (self.link.connection.is_closed() && may_redial) {
            self.change_station(Connection::dial(next));
        } else if !self.link.is_in_doubt() {
            self.spare = None;
        } else if let Some(spare) = self.spare.take_if(Connection::poll_open) {
            self.change_station(spare);
        } else if self.spare_dialled_at.is_none_or(|at| at.elapsed() >= TURN) {
            (self.spare, self.spare_dialled_at) = (Some(Connection::dial(next)), Some(Instant::now()));
        }
    }

    fn change_station(&mut self, connection: Connection) {
        let left = std::mem::replace(&mut self.link, Link::new(connection));
        let silent_since = left.cut_off_since.unwrap_or(left.connection.heard_at);
        let since =
            if self.unacknowledged.is_empty() { silent_since } else { silent_since.min(self.waiting_since) };
        if self.refusal.is_none() {
            self.unserved = self.unserved.or(Some((since, self.last_input())));
        }
        (self.station, self.spare) = (self.next_station(), None);
    }

    fn next_station(&self) -> usize {
        (self.station + 1) % self.addresses.len()
    }

    fn last_input(&self) -> Seq {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    fn final_refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref().filter(|refusal| !refusal.can_reopen())
    }
}
