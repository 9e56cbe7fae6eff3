//! One QUIC connection: its streams, its datagrams, and the probes that find its peer again.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::{Connection, Dir, StreamId};
use statite_sky::{ProcessId, StationId};

use crate::certificate::Certificate;
use crate::congestion::{self, AckState};
use crate::envelope::{EnvelopeKeys, Header};
use crate::event::{Event, Peer, Slot};
use crate::flows::Flows;
use crate::fragments::{self, LEAST_DATAGRAM_ROOM, Reassembly};
use crate::lanes::{Deframer, Lane, Malformed, Queue};
use crate::merge::Merge;
use crate::own_packets::{OwnPackets, Path};
use crate::packing::Pieces;
use crate::parcels::Parcels;
use crate::socket::Socket;
use crate::tokens::SharedLink;

/// QUIC doubles its wait after every unanswered probe, so a peer that was away for two seconds would
/// go unnoticed for up to two more. These probes come at a fixed interval instead.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// Probes are counted, not timed, so that a process which resumes after a freeze does not give up on every peer.
const MAX_PROBES: u32 = 60;
/// Begins a datagram that is for the endpoint itself. No message has this many fragments.
const CONTROL: u8 = 0;
const MOST_CONTROL_WAITING: usize = 32;

/// What a connection has measured of its path.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PathStats {
    /// Smoothed. Its excess over `min_rtt` is time spent in queues.
    pub rtt: Duration,
    pub min_rtt: Duration,
    pub window: u64,
    /// The largest UDP payload that is being sent.
    pub packet_size: u16,
    pub sent_packets: u64,
    pub sent_bytes: u64,
    /// Packets that left beside QUIC, and so are not in the two counts above.
    pub own_packets: u64,
    pub lost_packets: u64,
    pub lost_bytes: u64,
    /// The parts of messages that have been sent or received. Each fits a packet.
    pub stream_frames: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Stage {
    /// We are dialling a host. `heard` is set once any packet has come back.
    Dialling {
        host: ProcessId,
        heard: bool,
    },
    /// We are finding out who is at a host's address. It is never opened. `is_known` is set once the handshake is over.
    Checking {
        host: ProcessId,
        is_known: bool,
    },
    /// We are calling another station of this site.
    Calling(StationId),
    /// An incoming connection that has not been admitted yet.
    Accepting,
    Open(Peer),
}

/// What is known of the peer once the handshake is over.
pub(crate) struct PeerInfo {
    /// The newest certificate that the peer has presented.
    pub certificate: Certificate,
    pub version: u16,
    pub has_told_time: bool,
    pub renewal_checked_at: Option<Instant>,
}

pub(crate) struct Link {
    pub quic: Connection,
    pub stage: Stage,
    pub peer_info: Option<PeerInfo>,
    /// Present if a station's clients share the connection.
    pub shared: Option<Box<SharedLink>>,
    /// Whether our credential has been renewed since the peer last saw it.
    pub renewal_pending: bool,
    /// Datagrams for the endpoint itself, which it has yet to handle.
    pub control: Vec<Bytes>,
    /// When the stage began.
    pub since: Instant,
    /// Whether losing this connection can have lost a message.
    pub used: bool,
    /// Whether a datagram has come on it since its station made a later connection.
    pub has_outlived_replacement: bool,
    /// When the book's address may next be tried, if the peer is a host that is elsewhere.
    pub check_address_at: Instant,
    /// Whether it is on the endpoint's list for the next flush.
    pub dirty: bool,
    /// False if that flush has only our own packets to see to.
    pub needs_quic: bool,
    /// When QUIC next needs a flush, as of its last.
    pub quic_deadline: Option<Instant>,
    pub pinged_at: Instant,
    pub own: Option<Box<OwnPackets>>,
    /// Until then it sends nothing unless it has a message.
    pub quiet_until: Instant,
    pub flows: Flows,
    /// Present once a parcel has been sent or looked for.
    pub parcels: Option<Box<Parcels>>,
    envelope_keys: Option<Box<EnvelopeKeys>>,
    /// Indexed by lane, up to the highest lane that has been used.
    merges: Vec<Merge>,
    /// Where the peer was at the last flush.
    address: SocketAddr,
    ack_state: Arc<AckState>,
    ack_wait: Option<AckWait>,
    outgoing: Vec<(Lane, StreamId)>,
    incoming: Vec<(StreamId, Deframer)>,
    reassembly: Reassembly,
    fragmented: u32,
    empty_datagram_space: usize,
    /// The next packets go whatever the window says: they hold datagrams or a probe.
    urgent: bool,
    /// QUIC holds datagrams from an earlier flush.
    stale: bool,
}

/// A wait for any acknowledgement at all.
struct AckWait {
    until: Instant,
    acks: u64,
    probes: u32,
}

impl Link {
    pub fn new(mut quic: Connection, ack_state: Arc<AckState>, stage: Stage, now: Instant) -> Self {
        Self {
            empty_datagram_space: quic.datagrams().send_buffer_space(),
            address: quic.remote_address(),
            quic,
            stage,
            peer_info: None,
            shared: None,
            renewal_pending: false,
            control: Vec::new(),
            since: now,
            used: false,
            has_outlived_replacement: false,
            check_address_at: now,
            dirty: false,
            needs_quic: false,
            quic_deadline: None,
            pinged_at: now,
            own: None,
            quiet_until: now,
            flows: Flows::default(),
            parcels: None,
            envelope_keys: None,
            merges: Vec::new(),
            ack_state,
            ack_wait: None,
            outgoing: Vec::new(),
            incoming: Vec::new(),
            reassembly: Reassembly::default(),
            fragmented: 0,
            urgent: false,
            stale: false,
        }
    }

    /// Moves up to `budget` bytes from `queue` into the lane's stream, and returns how many.
    pub fn write(&mut self, lane: Lane, queue: &mut Queue, budget: usize) -> usize {
        let Some(id) = self.stream(lane) else { return 0 };
        let mut stream = self.quic.send_stream(id);
        let written = queue.drain(budget, |chunk| stream.write_chunks(&mut [chunk]).map_or(0, |w| w.bytes));
        if written > 0 {
            self.used = true;
            self.ack_state.expect_answer();
        }
        written
    }

    /// The lane's stream, once its first byte has been written.
    fn stream(&mut self, lane: Lane) -> Option<StreamId> {
        const UNLABELLED: Lane = Lane(Lane::COUNT);
        if let Some((_, id)) = self.outgoing.iter().find(|(known, _)| *known == lane) {
            return Some(*id);
        }
        if self.outgoing.last().is_none_or(|(last, _)| *last != UNLABELLED) {
            self.outgoing.push((UNLABELLED, self.quic.streams().open(Dir::Uni)?));
        }
        let (label, id) = self.outgoing.last_mut()?;
        let mut stream = self.quic.send_stream(*id);
        stream.write(&[lane.0]).ok()?;
        stream.set_priority(if lane == Lane::RELAY { 1 } else { -i32::from(lane.0) }).ok()?;
        *label = lane;
        Some(*id)
    }

    pub fn accept_streams(&mut self, from: Peer, events: &mut Vec<Event>) -> Result<(), Malformed> {
        while let Some(id) = self.quic.streams().accept(Dir::Uni) {
            if matches!(from, Peer::Client(_)) || self.incoming.len() == usize::from(Lane::COUNT) {
                return Err(Malformed);
            }
            self.incoming.push((id, Deframer::default()));
            self.read(id, from, events)?;
        }
        Ok(())
    }

    pub fn read(&mut self, id: StreamId, from: Peer, events: &mut Vec<Event>) -> Result<(), Malformed> {
        let Some((_, deframer)) = self.incoming.iter_mut().find(|(known, _)| *known == id) else {
            return Ok(());
        };
        self.used = true;
        let mut stream = self.quic.recv_stream(id);
        let mut chunks = stream.read(true).map_err(|_| Malformed)?;
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            deframer.feed(chunk.bytes, deliver_to(events, from, &mut self.merges))?;
        }
        Ok(())
    }

    /// Its datagrams are left for [`next_datagram`](Self::next_datagram).
    pub fn receive_own_packet(&mut self, packet: BytesMut, now: Instant, events: &mut Vec<Event>) {
        if let (Some(own), Stage::Open(from)) = (&mut self.own, self.stage) {
            let first = events.len();
            own.receive(&self.quic, packet, now, deliver_to(events, from, &mut self.merges));
            self.used |= events.len() > first;
        }
    }

    /// Returns whether any left.
    pub fn transmit_own_packets(&mut self, socket: &mut Socket, now: Instant) -> bool {
        let (Some(own), quic) = (&mut self.own, &self.quic) else { return false };
        own.transmit(quic, now, |packets, size| {
            socket.send_packets(packets, size, quic.remote_address(), quic.local_ip())
        })
    }

    /// Has QUIC find out whether the peer is still there. Our own packets pause if it has found another size for packets.
    pub fn ping(&mut self, now: Instant) {
        self.quic.ping();
        self.ack_state.expect_answer();
        (self.urgent, self.pinged_at) = (true, now);
        if let Some(own) = self.own.as_mut().filter(|it| it.packet_size() != self.quic.current_mtu()) {
            own.pause(now);
        }
    }

    pub fn measure(quic: &Connection) -> Path {
        let path = quic.stats().path;
        Path {
            packet_size: path.current_mtu,
            min_rtt: path.min_rtt,
            window: path.cwnd,
            lost_packets: path.lost_packets,
        }
    }

    pub fn envelope_keys(&mut self) -> Option<&EnvelopeKeys> {
        if self.envelope_keys.is_none() {
            self.envelope_keys = EnvelopeKeys::of(&self.quic).map(Box::new);
        }
        self.envelope_keys.as_deref()
    }

    /// Takes the copy of a message that was sent on this connection.
    pub fn on_copy(&mut self, header: Header, message: Bytes, deliver: impl FnMut(Bytes)) {
        self.used = true;
        merge_of(&mut self.merges, header.lane).on_copy(header.number, header.after, message, deliver);
    }

    pub fn share(&mut self, now: Instant) {
        (self.shared, self.reassembly.is_shared) = (Some(SharedLink::new(now).into()), true);
    }

    /// Returns whether all of `message` was taken. Only a shared connection has other slots than its own.
    pub fn send_datagram_as(&mut self, slot: Slot, message: &[u8]) -> bool {
        if self.send_datagram_in_own_packets(slot, message) {
            return true;
        }
        let mut datagrams = self.quic.datagrams();
        let Some(room) = datagrams.max_size().filter(|room| *room >= LEAST_DATAGRAM_ROOM) else {
            return false;
        };
        if self.stale {
            return false;
        }
        let mut taken = true;
        let copies = congestion::copies(message.len().div_ceil(room), self.ack_state.loss());
        if let Some(shared) = &mut self.shared {
            shared
                .packer
                .push(slot, message, room, copies, |full| taken &= datagrams.send(full, false).is_ok());
        } else {
            self.fragmented = self.fragmented.wrapping_add((message.len() >= room).into());
            for copy in 0..copies {
                fragments::split(message, self.fragmented, room, |datagram| {
                    taken &= datagrams.send(datagram, false).is_ok() || copy > 0;
                });
            }
        }
        (self.used, self.urgent) = (true, true);
        self.ack_state.expect_answer();
        taken
    }

    /// Once QUIC has a datagram for this flush, later ones follow it there, so that they keep their order.
    fn send_datagram_in_own_packets(&mut self, slot: Slot, message: &[u8]) -> bool {
        let Some(own) = self.own.as_mut().filter(|it| !self.urgent && it.takes(message.len())) else {
            return false;
        };
        let room = own.room();
        if let Some(shared) = &mut self.shared {
            shared.packer.push(slot, message, room, 1, |full| own.push_datagram([&[], &full]));
        } else if message.len() < room {
            own.push_datagram([&[fragments::WHOLE], message]);
        } else {
            self.fragmented = self.fragmented.wrapping_add(1);
            fragments::cut(message, self.fragmented, room, room)
                .for_each(|(header, fragment)| own.push_datagram([&header, fragment]));
        }
        self.used = true;
        true
    }

    /// Queues the datagram that clients' messages have partly filled.
    pub fn end_packet(&mut self) {
        let Some(datagram) = self.shared.as_mut().and_then(|it| it.packer.finish()) else { return };
        match self.own.as_mut().filter(|it| !self.urgent && it.is_open() && datagram.len() <= it.room()) {
            Some(own) => own.push_datagram([&[], &datagram]),
            None => self.urgent |= self.quic.datagrams().send(datagram, false).is_ok(),
        }
    }

    pub fn send_control(&mut self, message: &[u8]) {
        if !self.stale {
            self.urgent |= self.quic.datagrams().send([&[CONTROL], message].concat().into(), false).is_ok();
        }
    }

    pub fn next_datagram(&mut self) -> Option<Bytes> {
        loop {
            let mut unread = self.shared.iter_mut().flat_map(|it| &mut it.unread);
            if let Some(message) = unread.find_map(|piece| self.reassembly.accept(piece)) {
                self.used = true;
                return Some(message);
            }
            let own = self.own.as_mut().and_then(|it| it.next_datagram());
            let datagram = own.or_else(|| self.quic.datagrams().recv())?;
            if datagram.first() == Some(&CONTROL) {
                self.control.truncate(MOST_CONTROL_WAITING - 1);
                self.control.push(datagram.slice(1..));
            } else if let Some(shared) = &mut self.shared {
                shared.unread = Pieces::of(datagram);
            } else if let Some(message) = self.reassembly.accept(datagram) {
                self.used = true;
                return Some(message);
            }
        }
    }

    /// Sends all that may be sent now.
    ///
    /// QUIC cannot be made to forget a datagram, and holds one back while it validates a new
    /// address. The packets that carry such leftovers are built later and thrown away.
    pub fn transmit(&mut self, socket: &mut Socket, now: Instant) {
        loop {
            let segments = if self.stale { 1 } else { socket.max_segments(self.quic.current_mtu()) };
            self.ack_state.set_unlimited(self.urgent || self.stale);
            let transmit = self.quic.poll_transmit(now, segments, &mut socket.outgoing);
            let holds_datagrams = self.quic.datagrams().send_buffer_space() < self.empty_datagram_space;
            match transmit {
                // QUIC concludes that the MTU has dropped only if no small packet is lost with the large ones.
                Some(transmit) if !self.stale && self.ack_state.doubts_mtu() => {
                    socket.send_short_packet_apart(&transmit)
                }
                Some(transmit) if !self.stale => socket.send(&transmit),
                Some(_) => socket.outgoing.clear(),
                None => {
                    (self.urgent, self.stale) = (false, holds_datagrams);
                    return self.ack_state.set_unlimited(false);
                }
            }
            self.urgent &= holds_datagrams;
            self.stale &= holds_datagrams;
        }
    }

    /// Probes the peer's address if that has changed. This must come before QUIC's timers are run: the
    /// loss timer outlives the old path, and expects a packet in flight on whichever is current.
    pub fn follow_peer(&mut self, socket: &mut Socket, now: Instant) {
        let address = self.quic.remote_address();
        if std::mem::replace(&mut self.address, address) != address {
            self.own.iter_mut().for_each(|own| own.pause(now));
            self.quic.ping();
            self.urgent = true;
            self.transmit(socket, now);
        }
    }

    /// Probes a peer that has stopped acknowledging. Returns false once it is given up.
    pub fn probe_if_due(&mut self, now: Instant) -> bool {
        let acks = self.ack_state.acks();
        match &mut self.ack_wait {
            Some(ack_wait) if ack_wait.acks == acks && ack_wait.until <= now => {
                ack_wait.until = now + PROBE_INTERVAL;
                ack_wait.probes += 1;
                self.quic.ping();
                self.urgent = true;
                ack_wait.probes <= MAX_PROBES
            }
            _ => true,
        }
    }

    /// Starts, restarts or ends the wait for an acknowledgement after a flush, and says when the link next
    /// needs attention.
    pub fn next_deadline(&mut self, now: Instant) -> Option<Instant> {
        let acks = self.ack_state.acks();
        if !self.ack_state.is_unanswered() || !matches!(self.stage, Stage::Open(_)) {
            self.ack_wait = None;
        } else if self.ack_wait.as_ref().is_none_or(|ack_wait| ack_wait.acks != acks) {
            let until = now + PROBE_INTERVAL + self.quic.min_rtt().min(4 * PROBE_INTERVAL);
            self.ack_wait = Some(AckWait { until, acks, probes: 0 });
        }
        self.quic
            .poll_timeout()
            .into_iter()
            .chain(self.ack_wait.as_ref().map(|ack_wait| ack_wait.until))
            .min()
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent
    }

    pub fn unanswered_probes(&self) -> u32 {
        self.ack_wait.as_ref().map_or(0, |it| it.probes)
    }

    pub fn is_unanswered(&self) -> bool {
        self.ack_state.is_unanswered() || self.own.as_ref().is_some_and(|it| it.is_unanswered())
    }

    pub fn stats(&self) -> PathStats {
        let stats = self.quic.stats();
        PathStats {
            rtt: stats.path.rtt,
            min_rtt: stats.path.min_rtt,
            window: stats.path.cwnd,
            packet_size: stats.path.current_mtu,
            sent_packets: stats.udp_tx.datagrams,
            sent_bytes: stats.udp_tx.bytes,
            own_packets: self.own.as_ref().map_or(0, |it| it.sent),
            lost_packets: stats.path.lost_packets + self.own.as_ref().map_or(0, |it| it.faults),
            lost_bytes: stats.path.lost_bytes,
            stream_frames: stats.frame_tx.stream + stats.frame_rx.stream,
        }
    }
}

fn deliver_to(
    events: &mut Vec<Event>,
    from: Peer,
    merges: &mut Vec<Merge>,
) -> impl FnMut(Lane, u64, Bytes) -> bool {
    move |lane, number, message| {
        merge_of(merges, lane)
            .on_message(number, message, |bytes| events.push(Event::Message { from, lane, bytes }))
    }
}

fn merge_of(merges: &mut Vec<Merge>, lane: Lane) -> &mut Merge {
    let lane = usize::from(lane.0);
    if merges.len() <= lane {
        merges.resize_with(lane + 1, Merge::default);
    }
    &mut merges[lane]
}
