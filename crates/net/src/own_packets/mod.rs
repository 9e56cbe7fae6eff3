//! Packets of our own, which carry a live connection's messages and datagrams while its path loses nothing.
//!
//! They cost less than QUIC's because they repair nothing and control no congestion. Every packet reports the newest that has
//! arrived from the other end. If a report shows a gap or none comes, what is unreported goes on the lanes' streams, and so does
//! all that follows, until a probe finds the path sound again. See `journal/own-packets.md`.
//!
//! Ends send datagrams, and lanes' messages of up to 256 KiB, in packets of our own, which begin with `ff 6c`. These
//! are sealed with AES-128-GCM under keys exported from the connection, and a replay is dropped. Each reports the
//! newest packet that has arrived, and the last gap. A report leaves within 4 ms of a message, and 20 ms of a datagram.
//! It is overdue 6 ms after the fastest round trip allows. After a gap, or once the last packet's report is overdue, or any
//! packet's by 80 ms, unreported messages go on their streams. QUIC then carries everything until a probe is answered in
//! time. No probe leaves within 2 s of a loss.

mod packet;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use quinn_proto::Side;

use self::packet::{Exporter, Keys, Kind, Report};
pub(crate) use self::packet::{Name, name_in};
use self::reader::Reader;
use self::writer::Writer;
use crate::lanes::Lane;

/// A longer message goes on its stream.
const LARGEST_MESSAGE: usize = 256 << 10;
/// For messages that are unreported, and also for all that one flush sends.
const MOST_BYTES: usize = 1 << 20;
/// A busy connection has a packet to carry the report long before these times are up.
const REPORT_MESSAGES_WITHIN: Duration = Duration::from_millis(4);
const REPORT_DATAGRAMS_WITHIN: Duration = Duration::from_millis(20);
/// How much later than the fastest round trip a report may come, beyond the receiver's own wait.
const LONGEST_DELAY: Duration = Duration::from_millis(6);
/// While later packets follow, a loss shows as a gap. An overdue report then mostly means that the peer is short of time,
/// and QUIC would take more of that. So it is waited for this much longer.
const LONGEST_STALL: Duration = Duration::from_millis(80);
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A path must lose nothing for this long before it is probed.
const PAUSE_AFTER_LOSS: Duration = Duration::from_secs(2);

/// What QUIC has measured.
#[derive(Clone, Copy)]
pub(crate) struct Path {
    pub packet_size: u16,
    pub min_rtt: Duration,
    pub window: u64,
    pub lost_packets: u64,
}

/// A message that has left, or will with the next flush.
pub(crate) struct Unreported {
    pub lane: Lane,
    pub number: u64,
    pub bytes: Bytes,
    last_packet: u64,
    late_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Paused {
        until: Instant,
    },
    /// It becomes sound if `packet` is reported by `late_at`.
    Probing {
        packet: u64,
        late_at: Instant,
    },
    /// It opens once nothing is waiting for the streams, which would be overtaken.
    Sound,
    Open,
}

pub(crate) struct OwnPackets {
    state: State,
    /// As of the last probe.
    path: Path,
    sealing: Keys,
    opening: Keys,
    writer: Writer,
    reader: Reader,
    /// The number of the last packet that has left.
    pub sent: u64,
    /// The peer's latest.
    report: Report,
    unreported: VecDeque<Unreported>,
    unreported_bytes: usize,
    has_new_datagrams: bool,
    /// The oldest packet with datagrams that is waited for and the newest, each with the time at which its report is late.
    datagram_packets: Option<[(u64, Instant); 2]>,
    /// How many reports have shown a fault.
    pub faults: u64,
}

impl OwnPackets {
    pub fn new(exporter: &impl Exporter, side: Side, path: Path, now: Instant) -> Option<Self> {
        let mut writer = Writer::default();
        writer.packet_size = path.packet_size.into();
        Some(Self {
            state: State::Paused { until: now + PROBE_EVERY },
            path,
            sealing: Keys::new(exporter, side)?,
            opening: Keys::new(exporter, !side)?,
            writer,
            reader: Reader::default(),
            sent: 0,
            report: Report::default(),
            unreported: VecDeque::new(),
            unreported_bytes: 0,
            has_new_datagrams: false,
            datagram_packets: None,
            faults: 0,
        })
    }

    /// That of the packets which arrive.
    pub fn name(&self) -> Name {
        self.opening.name
    }

    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    /// Whether so many more bytes may be pushed.
    pub fn takes(&self, bytes: usize) -> bool {
        let held = self.unreported_bytes.max(self.writer.packets * self.writer.packet_size);
        self.is_open()
            && bytes <= LARGEST_MESSAGE
            && held + bytes <= MOST_BYTES.min(self.path.window as usize)
    }

    pub fn packet_size(&self) -> u16 {
        self.path.packet_size
    }

    /// The longest datagram.
    pub fn room(&self) -> usize {
        self.writer.room()
    }

    pub fn push_datagram(&mut self, parts: [&[u8]; 2]) {
        self.writer.push(Kind::Datagram, parts);
        self.has_new_datagrams = true;
    }

    pub fn push_message(&mut self, lane: Lane, number: u64, bytes: Bytes, now: Instant) {
        self.writer.push_message(lane, number, &bytes);
        self.unreported_bytes += bytes.len();
        let (last_packet, late_at) = (self.last_written(), self.late_at(now + REPORT_MESSAGES_WITHIN));
        self.unreported.push_back(Unreported { lane, number, bytes, last_packet, late_at });
    }

    /// Sends nothing more until the path has been probed again. Follow it with [`take_unreported`](Self::take_unreported).
    pub fn pause(&mut self, now: Instant) {
        if !matches!(self.state, State::Paused { .. }) {
            self.state = State::Paused { until: now + PROBE_EVERY };
        }
    }

    /// The messages that must now go on their streams, ahead of any other. There are none while it is open.
    pub fn take_unreported(&mut self) -> impl Iterator<Item = Unreported> {
        let count = if self.is_open() { 0 } else { self.unreported.len() };
        self.unreported.drain(..count).inspect(|it| self.unreported_bytes -= it.bytes.len())
    }

    pub fn is_unanswered(&self) -> bool {
        !self.unreported.is_empty() || self.datagram_packets.is_some()
    }

    pub fn is_report_overdue(&self, now: Instant) -> bool {
        self.awaited().any(|[oldest, _]| oldest <= now)
    }

    /// Pauses if a report is late, and returns whether one was.
    pub fn pause_if_late(&mut self, now: Instant) -> bool {
        let is_late = self.report_late_at().is_some_and(|at| at <= now);
        if is_late {
            self.datagram_packets = None;
            self.pause(now);
        }
        is_late
    }

    /// Call it when QUIC has just carried something, and nothing else waits to leave.
    pub fn try_to_open(&mut self, now: Instant, measure: impl FnOnce() -> Path) {
        let is_due = match self.state {
            State::Paused { until } => until <= now,
            State::Probing { late_at, .. } => late_at + PROBE_EVERY <= now,
            State::Sound => return self.state = State::Open,
            State::Open => false,
        };
        if !is_due || self.writer.packets > 0 {
            return;
        }
        let earlier = std::mem::replace(&mut self.path, measure());
        self.writer.packet_size = self.path.packet_size.into();
        if self.path.lost_packets > earlier.lost_packets {
            return self.state = State::Paused { until: now + PAUSE_AFTER_LOSS };
        }
        self.writer.push(Kind::Probe, [&[], &[]]);
        let late_at = self.late_at(now + REPORT_MESSAGES_WITHIN);
        self.state = State::Probing { packet: self.last_written(), late_at };
    }

    /// Gives `send` all that is due, as packets of the size that it is told. The last may be shorter.
    /// Returns whether there were any.
    pub fn transmit(
        &mut self,
        exporter: &impl Exporter,
        now: Instant,
        send: impl FnOnce(&[u8], u16),
    ) -> bool {
        if self.writer.packets == 0 {
            if self.reader.report_at.is_none_or(|at| now < at) {
                return false;
            }
            self.writer.begin_packet();
        }
        self.reader.report_at = None;
        if std::mem::take(&mut self.has_new_datagrams) {
            let newest = (self.last_written(), self.late_at(now + REPORT_DATAGRAMS_WITHIN));
            self.datagram_packets.get_or_insert([newest; 2])[1] = newest;
        }
        self.writer.drain(|packets| {
            for packet in packets.chunks_mut(self.path.packet_size.into()) {
                self.sent += 1;
                self.sealing.seal(exporter, self.sent, self.reader.report, packet);
            }
            send(packets, self.path.packet_size);
        });
        true
    }

    /// `deliver` takes a lane's message and its number, and returns false if an earlier one is still missing.
    pub fn receive(
        &mut self,
        exporter: &impl Exporter,
        packet: BytesMut,
        now: Instant,
        deliver: impl FnMut(Lane, u64, Bytes) -> bool,
    ) {
        let Some((number, report, records)) = self.opening.open(exporter, packet) else { return };
        if number > self.reader.report.newest {
            self.on_report(report, now);
        }
        self.reader.read(number, records, now, deliver);
    }

    pub fn next_datagram(&mut self) -> Option<Bytes> {
        self.reader.datagrams.pop_front()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.report_late_at().into_iter().chain(self.reader.report_at).min()
    }

    fn on_report(&mut self, report: Report, now: Instant) {
        if report.last_fault > std::mem::replace(&mut self.report, report).last_fault {
            self.faults += 1;
            self.state = State::Paused { until: now + PAUSE_AFTER_LOSS };
        }
        match self.state {
            State::Probing { packet, late_at } if packet <= report.newest && now <= late_at => {
                self.state = State::Sound;
            }
            // After a fault, a packet's arrival no longer shows that its messages were delivered.
            State::Open => {
                while let Some(it) = self.unreported.pop_front_if(|it| it.last_packet <= report.newest) {
                    self.unreported_bytes -= it.bytes.len();
                }
            }
            _ => {}
        }
        self.datagram_packets = (self.datagram_packets.filter(|[_, newest]| newest.0 > report.newest))
            .map(|[oldest, newest]| [if oldest.0 > report.newest { oldest } else { newest }, newest]);
    }

    fn last_written(&self) -> u64 {
        self.sent + self.writer.packets as u64
    }

    fn late_at(&self, reported_by: Instant) -> Instant {
        reported_by + self.path.min_rtt + LONGEST_DELAY
    }

    /// When the reports of the oldest and of the newest packet are overdue, for messages and for datagrams.
    fn awaited(&self) -> impl Iterator<Item = [Instant; 2]> {
        let messages = self.unreported.front().zip(self.unreported.back());
        let datagrams = self.datagram_packets.map(|packets| packets.map(|(_, late_at)| late_at));
        messages.map(|(oldest, newest)| [oldest.late_at, newest.late_at]).into_iter().chain(datagrams)
    }

    fn report_late_at(&self) -> Option<Instant> {
        self.awaited().map(|[oldest, newest]| newest.min(oldest + LONGEST_STALL)).min()
    }
}
