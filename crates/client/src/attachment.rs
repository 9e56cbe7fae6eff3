//! One client's use of a [`Transport`], which others may share.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_net::{Certificate, Credential, Rejection, SendError, Slot};
use statite_protocol::wire::{self, ClientMessage, HostMessage};
use statite_protocol::{Client, HostId, Time};

use crate::Cluster;
use crate::transport::{Arrival, News, OpenError, Options, SkyView, Transport, locate};

/// A client that has not been flushed for this long was held up by its own program.
const ABSENT_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct Attachment {
    /// Only one thread uses it at a time. The lock lets a client move between threads.
    pub transport: Arc<Mutex<Transport>>,
    pub slot: Slot,
    /// A [`Hub`](crate::Hub) reads and flushes the transport.
    is_in_hub: bool,
    /// Why a host last rejected the token. It is cleared by the next message from any host.
    pub rejection: Option<String>,
    /// The token that it rejected, and whether it said that it is revoked.
    rejected: Option<(Certificate, bool)>,
    /// When the client's clock read zero.
    pub origin: Instant,
    flushed_at: Time,
    /// Only one absence is excused until a source is heard again, so that a program that is always late still learns of an outage.
    may_excuse: bool,
    /// The latest hello to each host that is being dialled. It leaves as soon as the host answers.
    pending_hellos: Vec<(HostId, ClientMessage)>,
    news: Vec<News>,
    outgoing: Vec<(HostId, ClientMessage)>,
}

impl Attachment {
    /// With a transport of its own.
    pub fn open(cluster: &Cluster, token: Credential, options: Options) -> Result<(Self, Client), OpenError> {
        locate(cluster, &token, options.bind)?;
        let transport = Arc::new(Transport::bind(cluster, &token, options.bind, None)?.into());
        Ok(Self::new(transport, token, options, false))
    }

    pub fn new(
        transport: Arc<Mutex<Transport>>,
        token: Credential,
        options: Options,
        is_in_hub: bool,
    ) -> (Self, Client) {
        let nonce = rand::random();
        let (slot, origin) = (transport.lock().add_client(token, nonce), Instant::now());
        let (rejection, rejected, pending_hellos, news, outgoing) = Default::default();
        let mut attachment = Self {
            transport,
            slot,
            is_in_hub,
            rejection,
            rejected,
            origin,
            flushed_at: Time::ZERO,
            may_excuse: true,
            pending_hellos,
            news,
            outgoing,
        };
        let mut client = Client::new(options.start, options.settings, nonce, Time::ZERO);
        attachment.take_news(&mut client, |_, _| ());
        (attachment, client)
    }

    pub fn may_have_arrivals(&self) -> bool {
        let mut transport = self.transport.lock();
        if self.is_in_hub {
            !transport.news_for(self.slot).is_empty()
        } else {
            transport.endpoint.may_have_arrivals()
        }
    }

    pub fn receive(&mut self, client: &mut Client, tap: impl FnMut(Arrival, &HostMessage)) {
        if !self.is_in_hub {
            self.transport.lock().receive();
        }
        self.take_news(client, tap);
    }

    fn take_news(&mut self, client: &mut Client, mut tap: impl FnMut(Arrival, &HostMessage)) {
        let mut all =
            std::mem::replace(self.transport.lock().news_for(self.slot), std::mem::take(&mut self.news));
        for news in all.drain(..) {
            match news {
                News::Message(arrival, message) => {
                    (self.rejection, self.rejected) = (None, None);
                    self.may_excuse |= matches!(message, HostMessage::Emit(_));
                    tap(arrival, &message);
                    client.handle(Time::at(arrival.read_at - self.origin), arrival.host, message);
                }
                News::Connected(host) => {
                    self.outgoing.extend(self.pending_hellos.extract_if(.., |(to, _)| *to == host))
                }
                // What one host has shown to be final is not hidden by another that knows less.
                News::Rejected(..) if self.is_token_dead() => {}
                News::Rejected(host, reason, token) => {
                    let is_revoked = matches!(reason, Rejection::OwnCredentialRevoked(_));
                    let is_about_token = is_revoked || matches!(reason, Rejection::OwnCredential(_));
                    self.rejected = is_about_token.then_some((token, is_revoked));
                    self.rejection = Some(format!("host {} {reason}", host.number()));
                }
                News::Sky(SkyView { in_range, layout, time: (time, at) }) => {
                    self.pending_hellos.retain(|(host, _)| in_range.contains(host));
                    client.set_hosts_in_range(&in_range);
                    client.set_configuration(layout);
                    client.set_sky_time(Time::at(at - self.origin), time);
                }
                News::TimeForHello => client.say_hello_now(),
            }
        }
        self.news = all;
    }

    /// Whether no host will accept the token again. Hosts' clocks may be wrong, even together, and the time here
    /// follows theirs. So an expiry counts only if this machine's own clock shows it too.
    pub fn is_token_dead(&self) -> bool {
        self.rejected.as_ref().is_some_and(|(token, is_revoked)| {
            let transport = self.transport.lock();
            token == transport.endpoint.certificate_in(self.slot)
                && (*is_revoked || token.has_expired(transport.earliest_time()))
        })
    }

    pub fn flush(&mut self, client: &mut Client) {
        if !self.is_in_hub {
            self.transport.lock().follow_time(Instant::now());
            self.take_news(client, |_, _| ());
            // A hub's clients stand for headsets, which have really gone without service meanwhile.
            self.excuse_absence(client);
        }
        client.poll(self.now(), &mut self.outgoing);
        let mut transport = self.transport.lock();
        for (host, message) in self.outgoing.drain(..) {
            let sent = transport.endpoint.send_datagram_as(self.slot, host, &wire::encode(&message));
            transport.has_sent = true;
            // Any other failure is a loss, which the protocol repairs.
            if let (Err(SendError::NotConnected), ClientMessage::Hello(_)) = (sent, &message) {
                self.pending_hellos.retain(|(to, _)| *to != host);
                self.pending_hellos.push((host, message));
            }
        }
        if !self.is_in_hub {
            transport.endpoint.flush();
        }
    }

    fn excuse_absence(&mut self, client: &mut Client) {
        let now = self.now();
        let absence = now.since(std::mem::replace(&mut self.flushed_at, now));
        if absence >= ABSENT_AFTER && std::mem::take(&mut self.may_excuse) {
            client.excuse_absence(now);
        }
    }

    /// When `flush` is next due.
    pub fn deadline(&self, client: &Client) -> Instant {
        let client = if self.outgoing.is_empty() { client.deadline() } else { Time::ZERO };
        let transport = self.transport.lock();
        let own = self.origin + client.since(Time::ZERO).min(transport.deadline() - self.origin);
        if self.is_in_hub {
            own
        } else {
            transport.endpoint.next_deadline().into_iter().fold(own, Instant::min)
        }
    }

    pub fn now(&self) -> Time {
        Time::at(self.origin.elapsed())
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.transport.lock().remove_client(self.slot);
    }
}
