//! A congestion controller for links whose capacity is planned and whose loss is mostly noise.
//!
//! Rates are set above the transport: by the application for live traffic, by deadline for bases. The
//! congestion window is only a fallback. It ignores light loss, and under heavy loss falls to what the path has
//! just shown that it can deliver.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

use crate::config::LEAST_PACKET_SIZE;

/// A round that loses more than one byte in this many is congested.
const HEAVY_LOSS: u64 = 8;
/// Fewer bytes than this say nothing about a loss rate. It is also the least window.
const SAMPLE_BYTES: u64 = 128 << 10;
/// A packet this large is not a bare acknowledgement, so the peer will acknowledge it.
const ACK_ELICITING_BYTES: u64 = 512;
const MOST_COPIES: i32 = 4;

/// How many times to send each of a message's `fragments`, on a path that loses the share `loss` of its packets.
///
/// A message is lost with any one fragment, and is then sent again whole. At a loss of a tenth, 64 KiB would get
/// through less than once in a hundred tries. This is the number that takes the fewest packets for each message that arrives.
pub(crate) fn copies(fragments: usize, loss: f64) -> usize {
    let yield_of = |copies: i32| (1.0 - loss.powi(copies)).powi(fragments as i32) / f64::from(copies);
    let better = |best, other| if yield_of(other) > yield_of(best) { other } else { best };
    (2..=MOST_COPIES).fold(1, better) as usize
}

/// Shared between a connection's controller, which `quinn` owns, and its link. Both are on one thread.
#[derive(Debug, Default)]
pub(crate) struct AckState {
    acks: AtomicU64,
    unanswered: AtomicBool,
    unlimited: AtomicBool,
    doubts_mtu: AtomicBool,
    /// The bits of an `f64`.
    loss: AtomicU64,
}

impl AckState {
    /// Grows whenever the peer acknowledges something new.
    pub fn acks(&self) -> u64 {
        self.acks.load(Relaxed)
    }

    /// The share of bytes that were lost, in the last round that sent enough to tell.
    pub fn loss(&self) -> f64 {
        f64::from_bits(self.loss.load(Relaxed))
    }

    /// Whether a packet has been lost since a large one was last acknowledged.
    pub fn doubts_mtu(&self) -> bool {
        self.doubts_mtu.load(Relaxed)
    }

    pub fn is_unanswered(&self) -> bool {
        self.unanswered.load(Relaxed)
    }

    pub fn expect_answer(&self) {
        self.unanswered.store(true, Relaxed);
    }

    /// While this is set, neither the congestion window nor pacing holds a packet back.
    pub fn set_unlimited(&self, unlimited: bool) {
        self.unlimited.store(unlimited, Relaxed);
    }
}

pub(crate) struct Factory {
    pub ceiling: u64,
    pub ack_state: Arc<AckState>,
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let window = Window::new(self.ceiling, mtu);
        Box::new(LossTolerant { window, round_began: now, ack_state: self.ack_state.clone() })
    }
}

#[derive(Clone)]
pub(crate) struct Window {
    bytes: u64,
    floor: u64,
    ceiling: u64,
    delivered: u64,
    lost: u64,
    /// The share that the last round lost.
    loss: f64,
}

impl Window {
    pub fn new(ceiling: u64, mtu: u16) -> Self {
        let floor = SAMPLE_BYTES.max(8 * u64::from(mtu));
        Self { bytes: ceiling, floor, ceiling, delivered: 0, lost: 0, loss: 0.0 }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// So many more bytes have either arrived or been lost, and so many of those or of earlier ones were `lost`.
    pub fn count(&mut self, settled: u64, lost: u64) {
        (self.delivered, self.lost) = ((self.delivered + settled).saturating_sub(lost), self.lost + lost);
    }

    pub fn end_round(&mut self) {
        let sent = self.delivered + self.lost;
        if sent < SAMPLE_BYTES {
            return;
        }
        self.loss = self.lost as f64 / sent as f64;
        let congested = self.lost * HEAVY_LOSS > sent;
        let wanted = if congested { self.delivered.min(self.bytes) } else { self.bytes + self.bytes / 4 };
        self.bytes = wanted.min(self.ceiling).max(self.floor);
        (self.delivered, self.lost) = (0, 0);
    }
}

#[derive(Clone)]
struct LossTolerant {
    window: Window,
    round_began: Instant,
    ack_state: Arc<AckState>,
}

impl Controller for LossTolerant {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        if bytes >= ACK_ELICITING_BYTES {
            self.ack_state.expect_answer();
        }
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        if sent > self.round_began {
            self.window.end_round();
            self.ack_state.loss.store(self.window.loss.to_bits(), Relaxed);
            self.round_began = now;
        }
        self.window.delivered += bytes;
        if bytes > LEAST_PACKET_SIZE.into() {
            self.ack_state.doubts_mtu.store(false, Relaxed);
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.ack_state.acks.store(self.ack_state.acks() + 1, Relaxed);
        self.ack_state.unanswered.store(in_flight > 0, Relaxed);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.window.lost += lost_bytes;
        self.ack_state.doubts_mtu.store(true, Relaxed);
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        // `quinn` does not pace a window that exceeds 32 bits.
        if self.ack_state.unlimited.load(Relaxed) { 1 << 40 } else { self.window.bytes }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window.ceiling
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn round(window: &mut Window, delivered: u64, lost: u64) -> u64 {
        (window.delivered, window.lost) = (delivered, lost);
        window.end_round();
        window.bytes
    }

    #[test]
    fn fragments_are_repeated_only_where_that_saves_packets() {
        assert_eq!([0.0, 0.005, 0.02, 0.1, 0.3].map(|loss| copies(50, loss)), [1, 1, 2, 3, 4]);
        assert_eq!([0.0, 0.1, 0.9, 1.0].map(|loss| copies(1, loss)), [1; 4]);
        assert_eq!(copies(4, 0.1), 1);
    }

    #[test]
    fn noise_is_ignored_and_congestion_is_not() {
        let mut window = Window::new(8 << 20, 1472);
        assert_eq!(round(&mut window, 950_000, 50_000), 8 << 20);
        assert_eq!(round(&mut window, 400_000, 600_000), 400_000);
        assert_eq!(round(&mut window, 400_000, 4_000), 500_000);
        assert_eq!(round(&mut window, 0, 500_000), SAMPLE_BYTES);
    }
}
