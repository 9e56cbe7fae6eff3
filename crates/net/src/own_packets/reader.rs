//! What has arrived in one direction: it drops replays, joins messages, and says when a report is due.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};

use super::packet::{Kind, NUMBER_BYTES, Records, Report};
use super::{LARGEST_MESSAGE, REPORT_DATAGRAMS_WITHIN, REPORT_MESSAGES_WITHIN};
use crate::lanes::Lane;

#[derive(Default)]
pub(super) struct Reader {
    pub report: Report,
    pub report_at: Option<Instant>,
    pub datagrams: VecDeque<Bytes>,
    /// Bit `n` is set if the packet `n` before the newest has arrived.
    seen: u128,
    partial: Option<Partial>,
}

struct Partial {
    lane: Lane,
    number: u64,
    length: usize,
    bytes: BytesMut,
}

impl Reader {
    /// `deliver` takes a lane's message and its number, and returns false if an earlier one is still missing.
    pub fn read(
        &mut self,
        packet: u64,
        records: Records,
        now: Instant,
        mut deliver: impl FnMut(Lane, u64, Bytes) -> bool,
    ) {
        if packet <= self.report.newest {
            return self.read_late(packet, records);
        }
        let step = packet - std::mem::replace(&mut self.report.newest, packet);
        self.seen = self.seen.unbounded_shl(step.min(u128::BITS.into()) as u32) | 1;
        if step > 1 {
            self.note_fault(now);
        }
        for (kind, bytes) in records {
            let is_taken = match kind {
                Kind::Datagram => {
                    self.datagrams.push_back(bytes);
                    self.report_by(now + REPORT_DATAGRAMS_WITHIN);
                    continue;
                }
                Kind::Message => self.begin_message(bytes, &mut deliver),
                Kind::Continuation => self.continue_message(&bytes, &mut deliver),
                Kind::Probe => Some(true),
            };
            if is_taken != Some(true) {
                self.note_fault(now);
            }
            self.report_by(now + REPORT_MESSAGES_WITHIN);
        }
    }

    /// It has been reported as a gap, so its messages are coming on the streams.
    fn read_late(&mut self, packet: u64, records: Records) {
        let bit = 1_u128.unbounded_shl((self.report.newest - packet).min(u128::BITS.into()) as u32);
        if !self.seen & bit != 0 {
            self.seen |= bit;
            self.datagrams.extend(records.filter(|it| it.0 == Kind::Datagram).map(|it| it.1));
        }
    }

    fn begin_message(
        &mut self,
        mut first: Bytes,
        deliver: impl FnOnce(Lane, u64, Bytes) -> bool,
    ) -> Option<bool> {
        let lane = Lane(first.try_get_u8().ok().filter(|&lane| lane < Lane::COUNT)?);
        let number = first.try_get_uint_le(NUMBER_BYTES).ok()?;
        let length = Some(first.try_get_u32_le().ok()? as usize).filter(|&it| it <= LARGEST_MESSAGE)?;
        if first.len() == length {
            return Some(deliver(lane, number, first));
        }
        self.partial = Some(Partial { lane, number, length, bytes: BytesMut::with_capacity(length) });
        self.continue_message(&first, deliver)
    }

    fn continue_message(
        &mut self,
        part: &[u8],
        deliver: impl FnOnce(Lane, u64, Bytes) -> bool,
    ) -> Option<bool> {
        self.partial
            .as_mut()
            .filter(|it| it.bytes.len() + part.len() <= it.length)?
            .bytes
            .extend_from_slice(part);
        let whole = self.partial.take_if(|it| it.bytes.len() == it.length);
        Some(whole.is_none_or(|it| deliver(it.lane, it.number, it.bytes.freeze())))
    }

    fn note_fault(&mut self, now: Instant) {
        (self.report.last_fault, self.partial) = (self.report.newest, None);
        self.report_by(now);
    }

    fn report_by(&mut self, at: Instant) {
        self.report_at = Some(self.report_at.map_or(at, |earlier| earlier.min(at)));
    }
}
