//! Parcels: large messages between hosts that arrive whole and in any order, over any of several routes.
//!
//! They travel beside a QUIC connection and not in it, sealed with keys that are exported from it. A QUIC stream cannot
//! mark some packets and not others, takes packets that overtake each other for loss, and costs several times as much
//! for each byte. See `journal/parcels.md`.
//!
//! Each route has its own numbers, pace and window. The [`receiver`] reports the newest packet that it has seen, and what it
//! lacks. A route keeps packets in order, so the [`sender`] repeats whatever is lacking and was sent before that one.
//!
//! Within 12 ms of a packet, the receiver reports the newest one on that route and the parts that it lacks. The sender
//! repeats those that it sent earlier.
//! If over an eighth of a round trip's packets are lost, its window falls to what arrived. If no full part arrives for
//! about half a second, it sends packets of 1,200 bytes for 5 s.
//! A connection ends after 2²⁶ packets on one route, and transfers that are then under way start again.

mod packet;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::Connection;
use statite_sky::RouteNumber;

pub(crate) use self::packet::is_parcel_packet;
use self::packet::{Contents, Keys};
use self::receiver::Receiver;
pub(crate) use self::sender::Outbox;
use self::sender::Sender;
use crate::socket::Socket;

pub const MAX_PARCEL: usize = 129 << 10;
/// A parcel is not sent until the one this many before it has arrived.
const MOST_IN_FLIGHT: u32 = 256;
/// QUIC sees none of this traffic. Pings keep its connection open, and end it if the peer has gone.
const PING_INTERVAL: Duration = Duration::from_millis(250);

/// The parcels can go no further on this connection, so it must end.
pub(crate) struct Exhausted;

/// One connection's parcels, in both directions.
pub(crate) struct Parcels {
    sealing: Keys,
    opening: Keys,
    senders: [Sender; RouteNumber::COUNT],
    receivers: [Receiver; RouteNumber::COUNT],
    ping_at: Instant,
}

impl Parcels {
    /// `None` until the handshake is over.
    pub fn of(connection: &Connection, now: Instant) -> Option<Self> {
        Some(Self {
            sealing: Keys::exported(connection, connection.side())?,
            opening: Keys::exported(connection, !connection.side())?,
            senders: RouteNumber::ALL.map(|route| Sender::new(route, now)),
            receivers: RouteNumber::ALL.map(Receiver::new),
            ping_at: now + PING_INTERVAL,
        })
    }

    pub fn owns(&self, packet: &[u8]) -> bool {
        self.opening.is_named_by(packet)
    }

    /// Returns the parcel that this packet completes.
    pub fn receive(&mut self, packet: &mut [u8], now: Instant) -> Option<Bytes> {
        match self.opening.open(packet)? {
            Contents::Part(part, bytes) => self.receivers[part.route.index()].on_part(part, bytes, now),
            Contents::Report(route, report) => {
                self.senders[route.index()].on_report(&report, now);
                None
            }
        }
    }

    /// Sends what is due, and returns when to call again. Only the peer's current connection takes new parcels.
    pub fn transmit(
        &mut self,
        connection: &mut Connection,
        outboxes: &mut [Outbox],
        is_current: bool,
        socket: &mut Socket,
        now: Instant,
    ) -> Result<Option<Instant>, Exhausted> {
        let mut wire = Addressed { socket, to: connection.remote_address() };
        let reports =
            self.receivers.iter_mut().filter_map(|it| it.report_if_due(&self.sealing, &mut wire, now));
        let mut next = reports.min();
        for (sender, outbox) in self.senders.iter_mut().zip(outboxes) {
            let path = (connection.current_mtu(), connection.rtt());
            let due = sender.transmit(outbox, is_current, path, &self.sealing, &mut wire, now)?;
            if due.is_some() && now >= self.ping_at {
                self.ping_at = now + PING_INTERVAL;
                connection.ping();
            }
            next = next.into_iter().chain(due).min();
        }
        Ok(next)
    }
}

/// Where packets go.
trait Wire {
    /// How many packets of this size one `send` takes.
    fn batch(&self, packet_size: u16) -> usize;
    fn buffer(&mut self) -> &mut Vec<u8>;
    /// Sends the buffer as packets of this size, of which the last may be shorter, and empties it.
    fn send(&mut self, packet_size: u16, dscp: u8);
}

struct Addressed<'a> {
    socket: &'a mut Socket,
    to: SocketAddr,
}

impl Wire for Addressed<'_> {
    fn batch(&self, packet_size: u16) -> usize {
        self.socket.max_segments(packet_size)
    }

    fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.socket.outgoing
    }

    fn send(&mut self, packet_size: u16, dscp: u8) {
        self.socket.send_marked(self.to, packet_size, dscp);
    }
}
