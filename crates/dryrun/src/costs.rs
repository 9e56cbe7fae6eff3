//! What a session costs in bytes and time. `journal/dry-runs.md` says where the figures come from.

use std::time::Duration;

use bytes::Bytes;
use statite_lab::scenario::{Load, Scenario};
use statite_protocol::Needs;
use statite_sky::forecast::SessionDemand;
use statite_sky::{Engine, HostId, Sky};

const MIB: f64 = (1 << 20) as f64;
pub(crate) const PAGE: f64 = 4096.0;
/// What one of the reference app's writes adds to a transfer of lines.
pub(crate) const LINE: f64 = 36.0;

/// One modelled input stands for all the real inputs in this much time. It must stay well under the largest lag at
/// which a copy counts as hot.
pub(crate) const STEP: Duration = Duration::from_millis(20);
/// The step is shorter if an input would be larger than this, since the protocol takes none over 64 KiB.
const LARGEST_INPUT: f64 = 60_000.0;
// The client would reject a larger input.
const _: () = assert!(LARGEST_INPUT as usize <= statite_protocol::MAX_PAYLOAD);

pub(crate) const SYNC: Duration = Duration::from_micros(500);
pub(crate) const TRIAL: Duration = Duration::from_millis(2);
/// The bytes of IP, UDP and QUIC headers for a message that travels alone.
pub(crate) const HEADERS: u64 = 60;
/// The size of a full packet divided by its payload.
pub(crate) const BULK_OVERHEAD: f64 = 1.045;
/// The bytes per second at which a state is cut, saved or loaded.
const COPY_RATE: f64 = 1e9;

/// The time of a speed trial under this engine, divided by its time under Cranelift.
pub(crate) fn trial_slowness(engine: Engine) -> f64 {
    match engine {
        Engine::Cranelift => 1.0,
        Engine::Winch => 2.0,
        Engine::Pulley => 46.0,
    }
}

/// A payload of which only the length matters.
pub(crate) fn zeros(length: usize) -> Bytes {
    static ZEROS: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| vec![0; 16 << 20]);
    Bytes::from_static(&ZEROS[..length])
}

#[derive(Clone, Debug)]
pub(crate) struct Costs {
    pub load: Load,
    /// The share of a core that a copy needs under Cranelift at speed 1.
    cores: f64,
    pub step: Duration,
    /// On a link, before [`BULK_OVERHEAD`].
    pub base_bytes: u64,
    /// Bytes per second on a link, headers included.
    pub log_rate: f64,
}

impl Costs {
    pub fn new(load: &Load, demand: &SessionDemand) -> Self {
        let step = STEP.as_secs_f64().min(LARGEST_INPUT / load.bytes_per_second());
        // An input of a slow session stands for no less than one real one.
        let step = step.max(1.0 / load.input_rate()).min(Scenario::LONGEST.as_secs_f64());
        Self {
            load: load.clone(),
            cores: demand.copy.cores,
            step: Duration::from_secs_f64(step),
            base_bytes: (demand.base_mib * MIB) as u64,
            log_rate: demand.log_mbit * 1e6 / 8.0,
        }
    }

    pub fn state_bytes(&self) -> u64 {
        self.load.state_bytes()
    }

    /// The state's size after `turns` turns, divided by its first size. A base grows in proportion.
    pub fn growth(&self, turns: u64) -> f64 {
        self.growth_after(self.step.mul_f64(turns as f64))
    }

    pub fn growth_after(&self, inputs_for: Duration) -> f64 {
        self.load.state_bytes_after(inputs_for) as f64 / self.state_bytes() as f64
    }

    pub fn state_bytes_after(&self, turns: u64) -> u64 {
        (self.state_bytes() as f64 * self.growth(turns)) as u64
    }

    pub fn base_bytes_after(&self, turns: u64) -> u64 {
        (self.base_bytes as f64 * self.growth(turns)) as u64
    }

    /// What an operator tells hosts to expect.
    pub fn declared_needs(&self) -> Needs {
        let cores = (self.load.input_rate() * self.load.compute_us / 1e6) as f32;
        Needs {
            state_bytes: self.state_bytes(),
            cores,
            turn_rate: 1.0 / self.step.as_secs_f32(),
            ..Needs::default()
        }
    }

    /// How many real inputs one stands for.
    pub fn inputs_per_step(&self) -> f64 {
        self.load.input_rate() * self.step.as_secs_f64()
    }

    pub fn input_rate(&self) -> f64 {
        self.load.input_rate()
    }

    pub fn input_bytes(&self) -> usize {
        (self.load.bytes_per_second() * self.step.as_secs_f64()) as usize
    }

    pub fn log_bytes_per_input(&self) -> usize {
        (self.log_rate * self.step.as_secs_f64()) as usize
    }

    /// The share of its time for which a copy on this host is busy. From 1 up it cannot keep up.
    pub fn busy_share(&self, scenario: &Scenario, sky: &Sky, host: HostId, speed: f64) -> f64 {
        let engine = match sky.traits(host).engine {
            Engine::Cranelift => 1.0,
            Engine::Winch => 1.6,
            Engine::Pulley => 72.0,
        };
        let capped = scenario.hosts.least_turn_time(host).as_secs_f64() * self.load.input_rate();
        // A real host is slowed by sleeping, so none is faster than the reference.
        (self.cores * engine / speed.min(1.0)).max(capped)
    }

    pub fn copy_time(&self) -> Duration {
        Duration::from_secs_f64(self.state_bytes() as f64 / COPY_RATE)
    }

    /// The pages or lines that the reference app changes in so many turns, packed as a base is.
    pub fn changed_bytes(&self, turns: u64, unit: f64) -> u64 {
        let (load, state) = (&self.load, self.state_bytes() as f64);
        let seconds = self.step.as_secs_f64() * turns as f64;
        let region = |mib: u32| (f64::from(mib) * MIB).min(state / 4.0);
        let written = load.input_rate() * f64::from(load.writes) * seconds * unit;
        let hit = |written: f64, region: f64| region * (1.0 - (-written / region.max(PAGE)).exp());
        let ring = (load.bytes_per_second() * seconds).min(region(load.ring_mib));
        let near = ring + hit(written * load.hot_share, region(load.hot_mib));
        let changed = near + hit(written * (1.0 - load.hot_share), state - near);
        ((changed / state + self.growth(turns) - 1.0) * self.base_bytes as f64) as u64
    }
}
