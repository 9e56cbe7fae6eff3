//! One headset's WebSocket joined to one client of a session.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use statite_client::{
    ClientEvent, ClientSettings, Credential, Driver, LocalStation, OfferError, OpenError, Options, Seq, Start,
};
use statite_http::Slot;
use statite_net::Invalid;
use statite_protocol::{Digest, MAX_PAYLOAD, SessionId};
use tungstenite::{Message, WebSocket};

use crate::Shared;
use crate::messages::{self, Code, Fault, FromHeadset, Resume, SealText, ToHeadset};
use crate::registry::Registration;

/// How much unacknowledged input a headset may have here. The headset must enforce this itself, because if the
/// terminal stopped reading it would also block the confirmations that a congested session may be waiting for.
const WINDOW: usize = 8 << 20;
// The largest input must fit in an empty window.
const _: () = assert!(MAX_PAYLOAD <= WINDOW);
const ALIVE_INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
// An idle headset is heard only when it answers a ping.
const _: () = assert!(ALIVE_INTERVAL.as_micros() < SILENCE_LIMIT.as_micros());
/// A ping waits behind the outputs before it. With one after each this many bytes, a headset on a slow link is heard
/// while it works through them.
const PING_AFTER_BYTES: usize = 32 << 10;
const OPEN_WITHIN: Duration = Duration::from_secs(5);
const CLOSE_WITHIN: Duration = Duration::from_secs(1);
/// A headset with a backlog must not keep the client from its timers.
const MESSAGES_PER_STEP: usize = 256;

type Socket = WebSocket<TcpStream>;

enum End {
    /// The connection is gone, or the headset has been sent its final message.
    Over,
    Fault(Fault),
}

impl From<Fault> for End {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

pub(crate) fn serve(mut socket: Socket, slot: &Slot, shared: &Shared) {
    let end = match Bridge::open(&mut socket, shared) {
        Ok(bridge) => {
            let _protection = slot.protect();
            bridge.run()
        }
        Err(end) => end,
    };
    // From here on, failure only means that nobody is listening.
    if let End::Fault(fault) = end {
        tracing::info!(code = ?fault.code, "{}", fault.message);
        let _ = socket.write(ToHeadset::Error(fault).into());
    }
    let _ = socket.close(None);
    // Closing with unread input would reset the connection, and could take the last message with it.
    let deadline = Instant::now() + CLOSE_WITHIN;
    while read_by(&mut socket, deadline).is_ok() {}
}

struct Bridge<'a> {
    socket: &'a mut Socket,
    shared: &'a Shared,
    driver: Driver,
    /// The station that notes this client's messages in passing.
    station: Option<Arc<dyn LocalStation>>,
    registration: Registration<'a>,
    next_input: Seq,
    /// The last output that has been written to the socket. Each ping carries it, so a pong shows that it has arrived.
    last_output: Seq,
    bytes_since_ping: usize,
    digest: Digest,
    warned: bool,
    heard_at: Instant,
    alive_at: Instant,
}

impl<'a> Bridge<'a> {
    fn open(socket: &'a mut Socket, shared: &'a Shared) -> Result<Self, End> {
        let deadline = Instant::now() + OPEN_WITHIN;
        let (token, resume) = loop {
            match FromHeadset::parse(read_by(socket, deadline)?)? {
                Some(FromHeadset::Open { token, resume }) => break (token, resume),
                Some(_) => return Err(Code::BadMessage.because("the first message must be `open`").into()),
                None => {}
            }
        };
        let token = check_token(&token, shared)?;
        let grant =
            token.grant().ok_or_else(|| Code::BadToken.because(OpenError::NotAToken(token.identity())))?;
        let site = grant.site.to_string();
        if shared.settings.site.is_some_and(|served| served != grant.site) {
            return Err(Code::BadToken.because(format!("the token is for another site, {site}")).into());
        }
        let (start, acknowledged, digest) = match resume {
            Some(Resume { acknowledged, outputs, digest, .. }) => {
                (Start::At { acknowledged, outputs, digest: Some(digest) }, acknowledged, digest)
            }
            None => (Start::Fresh, Seq(0), Digest::default()),
        };
        let settings = ClientSettings {
            buffer_bytes: WINDOW,
            confirm_on_delivery: false,
            displace_at_once: false,
            seal: resume.and_then(|it| it.seal).map(|text| text.0),
            ..<_>::default()
        };
        let options = Options { start, settings, bind: shared.settings.bind };
        // While this station's disk is stuck, its headsets are served as a plain terminal's are, on the other's notes.
        let station = shared.station.clone().filter(|station| station.can_note());
        let mut driver = Driver::open_at_station(&shared.cluster, token.clone(), options, station.clone())
            .map_err(|error| match error {
                OpenError::Bind(statite_client::BindError::Socket { .. }) => Code::Unavailable.because(error),
                // No host may have answered, or the operator may be about to add it.
                OpenError::NoSuchCell(_) | OpenError::NoSuchSite(_) => Code::Unavailable.because(error),
                _ => Code::BadToken.because(error),
            })?;

        let last_output = if let Start::At { outputs, .. } = start { outputs } else { Seq(0) };
        driver.set_forwarded(last_output);

        let registration =
            shared.registry.take(&token).ok_or_else(|| Code::Unavailable.because("the terminal is full"))?;

        let (session, client) = (SessionId(grant.session).to_string(), grant.client);
        tracing::info!(session, client, "opened");
        let opened = ToHeadset::Opened { session, client, site, max_payload: MAX_PAYLOAD, window: WINDOW };
        blocked(socket.write(opened.into()))?;
        let now = Instant::now();
        let next_input = acknowledged.next();
        Ok(Self {
            socket,
            shared,
            driver,
            station,
            registration,
            next_input,
            last_output,
            bytes_since_ping: 0,
            digest,
            warned: false,
            heard_at: now,
            alive_at: now,
        })
    }

    fn run(mut self) -> End {
        loop {
            if let Err(end) = self.step() {
                return end;
            }
        }
    }

    fn step(&mut self) -> Result<(), End> {
        self.registration.check()?;
        let rival = self.driver.rival();
        self.driver.receive();
        if self.driver.rival() != rival {
            self.ping()?;
        }
        let more = self.read_headset()?;
        self.driver.flush();
        while let Some(event) = self.driver.next_event() {
            self.tell(event)?;
        }
        if let Some(rejection) = self.driver.rejection().filter(|_| self.driver.needs_new_token()) {
            return Err(Code::BadToken.because(rejection).into());
        }
        if let Some(rejection) = self.driver.rejection().filter(|_| !self.warned) {
            tracing::warn!(rejection, "a host has rejected a connection");
            self.warned = true;
        }
        self.keep_alive()?;
        let unsent = blocked(self.socket.flush())?.is_none();
        let stream = self.socket.get_ref().as_fd();
        let until = if more { Instant::now() } else { self.alive_at };
        self.driver.wait_beside(Some(stream), unsent.then_some(stream), Some(until));
        Ok(())
    }

    /// Returns whether more may be waiting.
    fn read_headset(&mut self) -> Result<bool, End> {
        for _ in 0..MESSAGES_PER_STEP {
            let Some(message) = blocked(self.socket.read())? else { return Ok(false) };
            self.heard_at = Instant::now();
            if let Message::Pong(echo) = &message
                && let Some((arrived, answer)) = echo.split_first_chunk()
            {
                self.driver.set_forwarded(self.last_output.min(Seq(u64::from_be_bytes(*arrived))));
                if *answer == self.ping_payload() {
                    self.driver.displace();
                }
            }
            match FromHeadset::parse(message)? {
                Some(FromHeadset::Input { number, payload }) => self.offer(number, &payload)?,
                Some(FromHeadset::Confirm { through }) => self.driver.confirm(through),
                Some(FromHeadset::Renew { token }) => self
                    .driver
                    .renew(check_token(&token, self.shared)?)
                    .map_err(|it| Code::BadToken.because(it))?,
                Some(FromHeadset::Open { .. }) => {
                    return Err(Code::BadMessage.because("a connection opens only once").into());
                }
                Some(FromHeadset::Unknown) | None => {}
            }
        }
        Ok(true)
    }

    fn offer(&mut self, number: Seq, payload: &[u8]) -> Result<(), Fault> {
        if number != self.next_input {
            return Err(Code::BadMessage.because(format!("expected input {}, not {number}", self.next_input)));
        }
        self.next_input = number.next();
        // A copy, because the payload is a slice of the WebSocket's whole read buffer.
        match self.driver.offer(Bytes::copy_from_slice(payload)) {
            // The refusal is among the events, and the headset is about to hear of it.
            Ok(_) | Err(OfferError::Refused(_)) => Ok(()),
            Err(OfferError::Full) => {
                Err(Code::BadMessage.because(format!("input {number} overran the window")))
            }
            Err(error @ OfferError::TooLarge(_)) => Err(Code::BadMessage.because(error)),
        }
    }

    fn tell(&mut self, event: ClientEvent) -> Result<(), End> {
        let is_last = matches!(&event, ClientEvent::Refused(refusal) if !refusal.can_reopen());
        let message = match event {
            ClientEvent::Output { number, payload } => {
                (self.last_output, self.digest) = (number, self.digest.chain(&payload));
                messages::output(number, self.digest, &payload)
            }
            ClientEvent::Moved { term, host } => {
                self.registration.mark_served();
                ToHeadset::Moved { term, host, seal: self.driver.seal().map(SealText) }.into()
            }
            ClientEvent::Failed(failed) => {
                ToHeadset::Failed { input: failed.number, message: failed.why, undone: failed.undone }.into()
            }
            ClientEvent::Pending(input) => ToHeadset::Pending { input }.into(),
            ClientEvent::Settled(inputs) => {
                ToHeadset::Settled { first: *inputs.start(), last: *inputs.end() }.into()
            }
            ClientEvent::Acknowledged(through) => ToHeadset::Acknowledged { through }.into(),
            ClientEvent::Congested(congested) => ToHeadset::Congested { congested }.into(),
            ClientEvent::Refused(refusal) => ToHeadset::from(refusal).into(),
            ClientEvent::Reopened => ToHeadset::Reopened.into(),
        };
        self.bytes_since_ping += message.len();
        blocked(self.socket.write(message))?;
        match () {
            () if is_last => Err(End::Over),
            () if self.bytes_since_ping >= PING_AFTER_BYTES => self.ping(),
            () => Ok(()),
        }
    }

    /// Each side must learn that the other has gone. A browser answers pings, but hides them from the page.
    fn keep_alive(&mut self) -> Result<(), End> {
        let now = Instant::now();
        if now > self.heard_at + SILENCE_LIMIT {
            return Err(End::Over);
        }
        if now >= self.alive_at {
            if self.station.as_ref().is_some_and(|station| !station.can_note()) {
                return Err(Code::Unavailable.because("the station's disk is stuck; connect again").into());
            }
            self.alive_at = now + ALIVE_INTERVAL;
            let unanswered_ms = self.driver.unanswered_for().as_millis() as u64;
            blocked(self.socket.write(ToHeadset::Alive { unanswered_ms }.into()))?;
            self.ping()?;
        }
        Ok(())
    }

    fn ping(&mut self) -> Result<(), End> {
        self.bytes_since_ping = 0;
        let payload = [&self.last_output.0.to_be_bytes()[..], &self.ping_payload()].concat();
        blocked(self.socket.write(Message::Ping(payload.into()))).map(drop)
    }

    /// The token's holder may be this headset's next connection, if it has given this one up without a word. So
    /// the holder is displaced only once the headset has answered a ping that names it.
    fn ping_payload(&self) -> Bytes {
        self.driver.rival().into_iter().flat_map(u32::to_be_bytes).collect()
    }
}

/// Hosts check it too, but while none can be reached a forged token would occupy one of the terminal's limited
/// connections.
fn check_token(text: &str, shared: &Shared) -> Result<Credential, Fault> {
    let token: Credential = text.parse().map_err(|error| Code::BadToken.because(error))?;
    let known = shared.cluster.newest().file.every_authority();
    let names_known_key = token.certificate().issuer.is_some_and(|it| known.contains(&it));
    let check = || shared.cluster.newest().file.trust().check(&token);
    let mut checked = check();
    // The cluster may have a key that this terminal has not heard of. Anybody can cause this, so it is done one at a time.
    if checked == Err(Invalid::UnknownAuthority) && token.grant().is_some() && !names_known_key {
        let busy = || Code::Unavailable.because("the terminal is asking hosts for the cluster's keys");
        let _turn = shared.catching_up.try_lock().ok_or_else(busy)?;
        let is_worthless = statite_client::catch_up(&shared.cluster.newest(), &token, shared.settings.bind);
        checked = check();
        if checked == Err(Invalid::UnknownAuthority) && !is_worthless {
            return Err(Code::Unavailable.because(
                "the terminal does not know the key that issued the token, and too few hosts answer to tell whether \
                 the cluster does",
            ));
        }
    }
    checked.map(|()| token).map_err(|invalid| Code::BadToken.because(format!("the token {invalid}")))
}

/// `None` if the socket would block. What was being written is then buffered, not lost.
fn blocked<T>(result: tungstenite::Result<T>) -> Result<Option<T>, End> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(tungstenite::Error::Capacity(error)) => Err(Code::BadMessage.because(error).into()),
        Err(_) => Err(End::Over),
    }
}

/// Waits for a message while there is no `Driver`, whose wait is otherwise used.
fn read_by(socket: &mut Socket, deadline: Instant) -> Result<Message, End> {
    while let Some(left) = deadline.checked_duration_since(Instant::now()) {
        if let Some(message) = blocked(socket.read())? {
            return Ok(message);
        }
        let mut wanted = PollFlags::POLLIN;
        wanted.set(PollFlags::POLLOUT, blocked(socket.flush())?.is_none());
        let timeout = PollTimeout::try_from(left + Duration::from_millis(1)).unwrap_or(PollTimeout::MAX);
        // An interrupted wait is begun again.
        let _ = poll(&mut [PollFd::new(socket.get_ref().as_fd(), wanted)], timeout);
    }
    Err(End::Over)
}
