//! The part of a scenario's load that configures the app.

use bytes::Bytes;
use maintenance_format::Args;

/// Filter steps that take a microsecond under Cranelift, on the machine of `journal/reference-app.md`.
/// It is fixed, so that a load is the same work everywhere and a slower processor shows as slower.
const STEPS_PER_US: f64 = 100.0;

/// Rates are per second. The default is the reference load.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// Makes each session's state different.
    pub seed: u64,
    /// Inputs from all clients. Host calls and effects are spread over the inputs, so they meet their
    /// rates when inputs arrive at this one.
    pub input_rate: f64,
    pub state_mib: u32,
    /// MiB that the state grows by in a second of inputs.
    pub growth_rate: f64,
    /// The share of the state that does not compress.
    pub incompressible: f64,
    /// The ring and the hot region are each cut down to a quarter of the state.
    pub ring_mib: u32,
    /// Small writes per input. With `hot_share` at zero, each dirties a page chosen uniformly.
    pub writes: u32,
    pub hot_mib: u32,
    pub hot_share: f64,
    pub compute_us: f64,
    /// Each overlay reads the clock too, and counts towards this.
    pub clock_rate: f64,
    pub random_rate: f64,
    pub probe_rate: f64,
    pub effect_rate: f64,
    pub overlay_rate: f64,
    pub overlay_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 0,
            input_rate: 4000.0,
            state_mib: 256,
            growth_rate: 0.0,
            incompressible: 0.65,
            ring_mib: 32,
            writes: 2,
            hot_mib: 8,
            hot_share: 0.9,
            compute_us: 10.0,
            clock_rate: 200.0,
            random_rate: 50.0,
            probe_rate: 10.0,
            effect_rate: 2.0,
            overlay_rate: 60.0,
            overlay_bytes: 1000,
        }
    }
}

impl Settings {
    /// The `compute_us` that these arguments were encoded with, if they are this app's.
    pub fn compute_of(args: &[u8]) -> Option<std::time::Duration> {
        let Args { filter_steps, .. } = bytemuck::try_pod_read_unaligned(args).ok()?;
        Some(std::time::Duration::from_secs_f64(filter_steps as f64 / STEPS_PER_US / 1e6))
    }

    /// The arguments with which to start a session.
    pub fn encode(&self) -> Bytes {
        let bytes = |mib: u32| u64::from(mib) << 20;
        let per_input = |rate: f64| if self.input_rate > 0.0 { rate.max(0.0) / self.input_rate } else { 0.0 };
        let args = Args {
            seed: self.seed,
            state_bytes: bytes(self.state_mib),
            incompressible: self.incompressible,
            ring_bytes: bytes(self.ring_mib),
            hot_bytes: bytes(self.hot_mib),
            hot_share: self.hot_share,
            writes_per_input: self.writes.into(),
            filter_steps: (self.compute_us * STEPS_PER_US).round() as u64,
            clock_reads_per_input: per_input(self.clock_rate - self.overlay_rate),
            random_draws_per_input: per_input(self.random_rate),
            probes_per_input: per_input(self.probe_rate),
            effects_per_input: per_input(self.effect_rate),
            overlay_interval_ns: if self.overlay_rate > 0.0 { (1e9 / self.overlay_rate) as u64 } else { 0 },
            overlay_bytes: self.overlay_bytes as u64,
            growth_bytes_per_input: per_input(self.growth_rate * bytes(1) as f64),
        };
        Bytes::copy_from_slice(bytemuck::bytes_of(&args))
    }
}
