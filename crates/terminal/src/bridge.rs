//! One headset's WebSocket joined to one client of a session.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_client::{
    BindError, ClientEvent, ClientSettings, Credential, Driver, Hub, LocalStation, OfferError, OpenError,
    Options, Seq, Start,
};
use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{Digest, MAX_PAYLOAD, SessionId, time_to_drain};
use tungstenite::Message;

use crate::Shared;
use crate::arrivals::Arrivals;
use crate::kept_outputs::KeptOutputs;
use crate::messages::{self, Code, Fault, FromHeadset, Open, Resume, SealText, ToHeadset};
use crate::meter::Meter;
use crate::opening::{Headset, Opening, check_token};
use crate::registry::Registration;
use crate::socket::{End, blocked};
use crate::transients::Transients;

/// How much unacknowledged input a headset may have here. The headset must enforce this itself, because if the
/// terminal stopped reading it would also block the confirmations that a congested session may be waiting for.
const WINDOW: usize = 8 << 20;
// The largest input must fit in an empty window.
const _: () = assert!(MAX_PAYLOAD <= WINDOW);
const ALIVE_INTERVAL: Duration = Duration::from_millis(500);
/// A close waits this long for a silent headset, as for any silent client.
const AWAY_AFTER: Duration = Duration::from_secs(2);
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
// An idle headset is heard only when it answers a ping.
const _: () = assert!(ALIVE_INTERVAL.as_micros() < AWAY_AFTER.as_micros());
/// A ping waits behind the outputs before it. With one after each this many bytes, a headset on a slow link is heard
/// while it works through them.
const PING_AFTER_BYTES: usize = 32 << 10;
/// The payload of the ping between a final refusal and the Close frame.
const LAST_PING: &[u8] = b"the last";
/// A headset with a backlog must not keep the others of its loop waiting.
const MESSAGES_PER_TICK: usize = 256;
/// How often to look whether a renewed token has been checked.
const LOOK_FOR_RENEWAL_EVERY: Duration = Duration::from_millis(1);

pub(crate) struct Bridge {
    pub headset: Headset,
    /// The socket may have something to read, or room for what is unsent.
    is_ready: bool,
    shared: Arc<Shared>,
    driver: Driver,
    /// The station whose connections this client shares.
    station: Option<Arc<dyn LocalStation>>,
    registration: Registration,
    /// A token that another thread is checking. Nothing more is read until it has.
    renewal: Option<Receiver<Result<Credential, Fault>>>,
    next_input: Seq,
    arrivals: Arrivals,
    bytes_since_ping: usize,
    digest: Digest,
    output_parts: bool,
    /// Present if the headset wants any, until it has been told of a close.
    transients: Option<Box<Transients>>,
    meter: Option<Meter>,
    warned: bool,
    pub has_source: bool,
    /// The last refusal that the headset was told, if it waits for an operator.
    suspension: Option<Refusal>,
    heard_at: Instant,
    alive_at: Instant,
    /// Once the Close frame has been sent: until when its answer is awaited.
    closes_by: Option<Instant>,
}

impl Bridge {
    /// Turns the headset away if it fails.
    pub fn open(mut headset: Headset, opening: Opening, hub: &mut Hub, shared: Arc<Shared>) -> Option<Self> {
        let Opening { token, grant, request, registration } = opening;
        let Open { resume, afresh, tracks, output_parts, confirms, .. } = request;
        let (start, acknowledged, digest) = match resume {
            Some(Resume { acknowledged, outputs, digest, .. }) => {
                (Start::At { acknowledged, outputs, digest: Some(digest) }, acknowledged, digest)
            }
            None if afresh == Some(true) => (Start::Afresh, Seq(0), Digest::default()),
            None => (Start::Fresh, Seq(0), Digest::default()),
        };
        let settings = ClientSettings {
            buffer_bytes: WINDOW,
            confirm_on_delivery: false,
            displace_at_once: false,
            seal: resume.and_then(|it| it.seal).map(|text| text.0),
            tracks: tracks.into_iter().flatten().collect(),
            ..<_>::default()
        };
        let transients = (!settings.tracks.is_empty()).then(|| Transients::new().into());
        let options = Options { start, settings, bind: shared.settings.bind };
        // While hosts reject this station, its headsets are served as a plain terminal's are.
        let station = shared.station.clone().filter(|station| !station.is_rejected());
        let mut driver = match hub.open(token, options, station.clone()) {
            Ok(driver) => driver,
            Err(error) => {
                let lacks_socket = matches!(error, OpenError::Bind(BindError::Socket { .. }));
                headset.close(
                    if lacks_socket { Code::Unavailable } else { Code::BadToken }.because(error).into(),
                );
                return None;
            }
        };
        let last_output = if let Start::At { outputs, .. } = start { outputs } else { Seq(0) };
        driver.set_forwarded(last_output);

        let (session, client, site) =
            (SessionId(grant.session).to_string(), grant.client, grant.site.to_string());
        let opened = ToHeadset::Opened { session, client, site, max_payload: MAX_PAYLOAD, window: WINDOW };
        // This only fills a buffer. A socket that has failed shows when that is flushed.
        let _ = headset.socket.write(opened.into());
        let now = Instant::now();
        Some(Self {
            headset,
            is_ready: true,
            meter: shared.meters.as_ref().map(|it| it.open(SessionId(grant.session))),
            shared,
            driver,
            station,
            registration,
            renewal: None,
            next_input: acknowledged.next(),
            arrivals: Arrivals::after(last_output, confirms, now),
            bytes_since_ping: 0,
            digest,
            output_parts,
            transients,
            warned: false,
            has_source: false,
            suspension: None,
            heard_at: now,
            alive_at: now,
            closes_by: None,
        })
    }

    /// Ends the connection. Returns the client, if the headset may yet come back for the outputs of a closed session.
    pub fn close(self, end: End) -> Option<KeptOutputs> {
        let until = self.drained_by(Instant::now());
        self.headset.close(end);
        self.driver.holds_up_close().then(|| KeptOutputs::new(self.driver, until))
    }

    /// When a proxy that holds every unconfirmed output will have passed them on.
    fn drained_by(&self, now: Instant) -> Instant {
        now + AWAY_AFTER + time_to_drain(self.driver.unconfirmed_bytes())
    }

    /// When [`send_to_hosts`](Self::send_to_hosts) is next due.
    pub fn deadline(&self, now: Instant) -> Instant {
        let socket = if self.renewal.is_some() {
            Some(now + LOOK_FOR_RENEWAL_EVERY)
        } else {
            self.is_ready.then_some(now)
        };
        socket
            .into_iter()
            .fold(self.closes_by.unwrap_or(self.alive_at).min(self.driver.deadline()), Instant::min)
    }

    pub fn on_ready(&mut self, has_hung_up: bool) {
        self.is_ready = true;
        if has_hung_up {
            self.headset.socket.get_mut().socket.expect_end();
        }
    }

    /// Gives the client what the hub has read for it.
    pub fn receive(&mut self) -> Result<(), End> {
        self.registration.check()?;
        let rival = self.driver.rival();
        self.driver.receive();
        if self.driver.rival() == rival { Ok(()) } else { self.ping() }
    }

    /// Reads the headset, and leaves what is due in the hub.
    pub fn send_to_hosts(&mut self, now: Instant) -> Result<(), End> {
        if let Some(checked) = self.renewal.as_ref().and_then(|it| it.try_recv().ok()) {
            self.renewal = None;
            self.driver.renew(checked?).map_err(|it| Code::BadToken.because(it))?;
        }
        let first = self.next_input;
        self.read_headset(now)?;
        self.meter.iter_mut().for_each(|it| it.on_read(now, first..self.next_input));
        if let Some(closes_by) = self.closes_by {
            self.driver.flush();
            return if now < closes_by { Ok(()) } else { Err(End::Over) };
        }
        self.driver.set_seems_forwarded(self.arrivals.through(now, self.driver.unconfirmed_bytes()));
        self.driver.set_recipient_silent(now > self.heard_at + AWAY_AFTER);
        self.driver.flush();
        self.keep_alive(now)
    }

    pub fn send_to_headset(&mut self, now: Instant) -> Result<(), End> {
        while let Some(event) = self.driver.next_event() {
            self.meter.iter_mut().for_each(|it| it.on_event(now, &event));
            self.tell(event)?;
        }
        if let Some(transients) = &mut self.transients {
            transients.write_to(&mut self.headset.socket)?;
        }
        if let Some(rejection) =
            self.driver.rejection().filter(|_| self.renewal.is_none() && self.driver.needs_new_token())
        {
            return Err(Code::BadToken.because(rejection).into());
        }
        if let Some(rejection) = self.driver.rejection().filter(|_| !self.warned) {
            tracing::warn!(rejection, "a host has rejected a connection");
            self.warned = true;
        }
        blocked(self.headset.socket.flush()).map(drop)
    }

    /// The check may have to ask hosts for the cluster's keys.
    fn begin_renewal(&mut self, token: String) {
        let (shared, (checked, renewal)) = (self.shared.clone(), mpsc::channel());
        statite_sys::spawn("renewal", move || _ = checked.send(check_token(&token, &shared)));
        self.renewal = Some(renewal);
    }

    fn read_headset(&mut self, now: Instant) -> Result<(), End> {
        self.headset.socket.get_mut().socket.renew_allowance();
        let mut messages = 0;
        while self.is_ready && self.renewal.is_none() && messages < MESSAGES_PER_TICK {
            let Some(message) = blocked(self.headset.socket.read())? else {
                self.is_ready = self.headset.socket.get_ref().socket.has_spent_allowance();
                break;
            };
            messages += 1;
            if let Message::Pong(echo) = &message {
                self.on_pong(echo, now);
            }
            match FromHeadset::parse(message)? {
                Some(FromHeadset::Input { number, payload }) => self.offer(number, &payload)?,
                Some(FromHeadset::Confirm { through }) => {
                    self.arrivals.on_confirmed(through, now);
                    self.driver.confirm(through);
                }
                Some(FromHeadset::Echo { id }) => self.transients.iter_mut().for_each(|it| it.on_echo(id)),
                Some(FromHeadset::Renew { token }) => self.begin_renewal(token),
                Some(FromHeadset::Open(_)) => {
                    return Err(Code::BadMessage.because("a connection opens only once").into());
                }
                Some(FromHeadset::Unknown) | None => {}
            }
        }
        if self.headset.socket.get_ref().socket.has_read() {
            self.heard_at = now;
        }
        Ok(())
    }

    fn on_pong(&mut self, echo: &[u8], now: Instant) {
        match self.arrivals.on_pong(echo) {
            // One that promised to confirm has had this time already.
            Some(LAST_PING) if !self.arrivals.confirms => {
                self.closes_by = self.closes_by.and(Some(self.drained_by(now)));
            }
            Some(answer) if *answer == self.ping_payload() => self.driver.displace(),
            _ => {}
        }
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
                self.digest = self.digest.chain(&payload);
                for (place, frame) in
                    messages::output(number, self.digest, &payload, self.output_parts).enumerate()
                {
                    // A headset that is taking parts has nothing new to confirm, and must not seem silent.
                    if place > 0 {
                        self.ping()?;
                    }
                    self.write(frame)?;
                }
                self.arrivals.on_written(number, Instant::now());
                return self.ping_if_due();
            }
            ClientEvent::Moved { term, host } => {
                self.registration.mark_served();
                self.has_source = true;
                self.write(ToHeadset::Moved { term, host, seal: self.driver.seal().map(SealText) }.into())?;
                // A suspended session moves too, which a headset must not take for service.
                match self.suspension.clone().filter(|it| self.driver.refusal() == Some(it)) {
                    Some(refusal) => ToHeadset::from(refusal).into(),
                    None => return self.ping_if_due(),
                }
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
            ClientEvent::Refused(refusal) => {
                let needs_operator = matches!(refusal.reason, Reason::Suspended(_) | Reason::Disputed { .. });
                self.suspension = needs_operator.then(|| refusal.clone());
                ToHeadset::from(refusal).into()
            }
            ClientEvent::Reopened => ToHeadset::Reopened.into(),
            ClientEvent::Position { acknowledged, outputs, digest, missed } => {
                (self.next_input, self.digest) = (acknowledged.next(), digest);
                self.arrivals = Arrivals::after(outputs, self.arrivals.confirms, Instant::now());
                let (digest, missed) = (format!("{:016x}", digest.0), missed.map(Into::into));
                ToHeadset::Position { acknowledged, outputs, digest, missed }.into()
            }
            ClientEvent::Transient(output) => {
                self.transients.iter_mut().for_each(|transients| transients.push(&output));
                return Ok(());
            }
            // A headset keeps its live inputs until it has numbered them.
            ClientEvent::LiveSent { .. } | ClientEvent::LiveDropped { .. } => return Ok(()),
        };
        self.write(message)?;
        match () {
            () if is_last && self.driver.holds_up_close() => self.begin_closing(),
            () if is_last => Err(End::Over),
            () => self.ping_if_due(),
        }
    }

    fn write(&mut self, message: Message) -> Result<(), End> {
        self.bytes_since_ping += message.len();
        blocked(self.headset.socket.write(message)).map(drop)
    }

    fn ping_if_due(&mut self) -> Result<(), End> {
        if self.bytes_since_ping >= PING_AFTER_BYTES { self.ping() } else { Ok(()) }
    }

    /// A proxy that has answered the pings may still hold outputs. The Close frame comes after those, so the session keeps
    /// them until it is answered. A headset that stops reading at its final refusal is silent, and is waited for as such.
    fn begin_closing(&mut self) -> Result<(), End> {
        (self.closes_by, self.transients) = (Some(Instant::now() + AWAY_AFTER), None);
        blocked(self.headset.socket.write(Message::Ping(self.arrivals.ping(LAST_PING).into())))?;
        blocked(self.headset.socket.close(None)).map(drop)
    }

    /// Each side must learn that the other has gone. A browser answers pings, but hides them from the page.
    fn keep_alive(&mut self, now: Instant) -> Result<(), End> {
        if now > self.heard_at + SILENCE_LIMIT {
            return Err(End::Over);
        }
        if now >= self.alive_at {
            if self.station.as_ref().is_some_and(|station| station.is_rejected()) {
                return Err(Code::Unavailable.because("hosts reject the station; connect again").into());
            }
            self.alive_at = now + ALIVE_INTERVAL;
            self.meter.iter_mut().for_each(|it| it.publish(now));
            let unanswered_ms = self.driver.unanswered_for().as_millis() as u64;
            blocked(self.headset.socket.write(ToHeadset::Alive { unanswered_ms }.into()))?;
            self.ping()?;
        }
        Ok(())
    }

    fn ping(&mut self) -> Result<(), End> {
        self.bytes_since_ping = 0;
        let payload = self.arrivals.ping(&self.ping_payload());
        blocked(self.headset.socket.write(Message::Ping(payload.into()))).map(drop)
    }

    /// The token's holder may be this headset's next connection, if it has given this one up without a word. So
    /// the holder is displaced only once the headset has answered a ping that names it.
    fn ping_payload(&self) -> Bytes {
        self.driver.rival().into_iter().flat_map(u32::to_be_bytes).collect()
    }
}
