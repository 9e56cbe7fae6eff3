//! The reference app's arguments and outputs. Each struct is sent as it lies in memory, little-endian.
//!
//! Every turn after the first emits exactly one output, which says what the turn handled and what its
//! host calls returned. So the clients' records alone are enough to run the session again.

#![no_std]

use bytemuck::{Pod, Zeroable};

const _: () = assert!(cfg!(target_endian = "little"));

/// The input that asks for a digest of the whole state, and stops the overlays. Any other is work.
pub const FINAL_INPUT: &[u8] = b"maintenance: the job is done";

/// An input that starts with this has the rest passed on to every client, in place of its receipt.
pub const SHARE_PREFIX: &[u8] = b"maintenance: share ";
/// What is passed on is cut to this, which leaves room in an output for the head and its readings.
pub const MOST_SHARED: usize = 60 << 10;

/// The session's start arguments.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Args {
    pub seed: u64,
    pub state_bytes: u64,
    /// The share of each page that starts as noise.
    pub incompressible: f64,
    pub ring_bytes: u64,
    pub hot_bytes: u64,
    /// The share of small writes that fall in the hot region.
    pub hot_share: f64,
    pub writes_per_input: u64,
    /// Steps of the vibration filters for each input.
    pub filter_steps: u64,
    pub clock_reads_per_input: f64,
    pub random_draws_per_input: f64,
    pub probes_per_input: f64,
    pub effects_per_input: f64,
    /// Zero for no overlays.
    pub overlay_interval_ns: u64,
    pub overlay_bytes: u64,
    /// The state grows by this much, and never shrinks.
    pub growth_bytes_per_input: f64,
}

impl Args {
    /// For a session that is started with no arguments: small, and in need of no outside service.
    pub const STAND_ALONE: Self = Self {
        seed: 0,
        state_bytes: 32 << 20,
        incompressible: 0.65,
        ring_bytes: 4 << 20,
        hot_bytes: 1 << 20,
        hot_share: 0.9,
        writes_per_input: 2,
        filter_steps: 1000,
        clock_reads_per_input: 0.05,
        random_draws_per_input: 0.01,
        probes_per_input: 0.01,
        effects_per_input: 0.0,
        overlay_interval_ns: 1_000_000_000 / 30,
        overlay_bytes: 200,
        growth_bytes_per_input: 0.0,
    };
}

/// An output is a head, then `readings` of [`Reading`], then an overlay's picture or an answer's body.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Head {
    pub kind: u8,
    pub readings: u8,
    /// An answer's HTTP status.
    pub status: u16,
    /// The client that joined, or that sent the input.
    pub client: u32,
    /// Counts every turn after the first, from 1.
    pub turn: u64,
    /// The number of the input, overlay or effect.
    pub number: u64,
    /// The running digest, or in a final receipt that of the whole state.
    pub digest: u64,
}

impl Head {
    /// To a client that has joined.
    pub const WELCOME: u8 = 1;
    /// To the sender of an input.
    pub const RECEIPT: u8 = 2;
    /// To the sender of [`FINAL_INPUT`].
    pub const FINAL: u8 = 3;
    /// To everyone, when [`OVERLAY_TIMER`] fires.
    pub const OVERLAY: u8 = 4;
    /// To everyone, when the service answers.
    pub const ANSWERED: u8 = 5;
    /// To everyone, for an input that starts with [`SHARE_PREFIX`].
    pub const SHARED: u8 = 6;
}

pub const OVERLAY_TIMER: u64 = 1;

/// What one host call returned.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Reading {
    pub call: u8,
    pub value: [u8; 8],
}

impl Reading {
    pub const CLOCK: u8 = 1;
    pub const RANDOM: u8 = 2;
    pub const PROBE: u8 = 3;
}
