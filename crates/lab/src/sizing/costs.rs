//! The cost model. Every figure here was fitted to real runs; `journal/sizing.md` says which.

use statite_protocol::Settings;

use crate::scenario::{Load, Scenario};

pub(super) const MIB: f64 = (1 << 20) as f64;

/// What the log adds to each input: its framing, its host calls and its outcome.
const LOG_BYTES_PER_INPUT: f64 = 65.0;
/// The share of a state's compressible part that remains after compression.
const PACKED: f64 = 0.15;
/// A turn's processor time divided by its `compute_us`. A slow host sleeps, which takes none.
pub(crate) const TURN_TIME: f64 = 1.15;

/// The most cores that a process spends on waking up, syncing and sending. Its sessions share that cost.
const ROUND_CORES: f64 = 0.62;
/// A process spends half of [`ROUND_CORES`] when its copies together get this many batches a second.
const HALF_BUSY_BATCHES: f64 = 5.0 * 1000.0;
/// The microseconds that each copy spends on an input, which batching does not reduce.
const COPY_US: f64 = 4.5;
/// Core-seconds per MiB for writing, compressing, sending and storing a base.
pub(super) const BASE_CORE_S_PER_MIB: f64 = 0.011;

pub(super) const IDLE_PROCESS_CORES: f64 = 0.00005;
pub(super) const IDLE_PROCESS_MIB: f64 = 4.4;
/// The program itself. A machine holds it once, but a report sums resident sizes and so counts it for each process.
pub(super) const PROGRAM_MIB: f64 = 13.6;
/// The space that a non-empty log reserves so that it can still be compacted on a full disk.
pub(super) const LOG_RESERVE_MIB: f64 = 32.0;
/// A copy's memory divided by the size of its state.
pub(super) const COPY_MEMORY: f64 = 1.1;

/// The lab's microseconds per input: on a ground machine, excluding the reference run, and in the relay for each copy.
const GROUND_US: f64 = 17.0;
const RELAY_US: f64 = 5.0;
/// What a machine's lab spends on being part of a fleet.
pub(super) const FLEET_MACHINE_CORES: f64 = 0.3;
/// The kernel's time for disks and network outside our processes, as a share of the hosts' time.
pub(super) const SYSTEM_TIME: f64 = 0.35;
/// The same on a ground machine, as a share of the lab's and its stations' time.
pub(super) const GROUND_SYSTEM_TIME: f64 = 0.5;

/// The most cores that a station takes. It pays for waking up and syncing, and its site's sessions share that cost.
const STATION_CORES: f64 = 0.5;
/// A station takes half of [`STATION_CORES`] when its site's clients together send this many batches a second.
const STATION_HALF_BUSY_BATCHES: f64 = 6.0 * 1000.0;
/// The microseconds that a station spends on an input from a WebSocket, besides.
const HEADSET_US: f64 = 11.0;

pub(super) fn log_bytes_per_second(load: &Load) -> f64 {
    load.bytes_per_second() + load.input_rate() * LOG_BYTES_PER_INPUT
}

/// The length at which a log is trimmed, in a process that holds `copies` copies. The trimmed files are kept for reuse.
pub(crate) fn longest_log_mib(scenario: &Scenario, load: &Load, copies: usize) -> f64 {
    let tuning = &scenario.hosts.protocol;
    let [least_log_bytes, log_budget_bytes] =
        [tuning.least_log_mib, tuning.log_budget_mib].map(|mib| mib.saturating_mul(1 << 20));
    let settings = Settings { least_log_bytes, log_budget_bytes, ..Settings::default() };
    settings.longest_log_bytes(load.state_bytes(), copies) as f64 / MIB
}

pub(super) fn base_mib(load: &Load) -> f64 {
    f64::from(load.state_mib) * (load.incompressible + PACKED * (1.0 - load.incompressible))
}

/// The cores that one copy needs for the app's turns alone.
pub(crate) fn app_cores(load: &Load) -> f64 {
    load.input_rate() * load.compute_us * TURN_TIME / 1e6
}

/// Batches per second. A client sends whatever is due, but at most once per batch interval.
pub(super) fn batch_rate(scenario: &Scenario, load: &Load) -> f64 {
    load.input_rate().min(1e3 / scenario.clients.batch_ms)
}

/// The cores that one process needs for everything but turns, given its copies' total inputs and batches a second.
pub(super) fn runtime_cores(inputs: f64, batches: f64) -> f64 {
    ROUND_CORES * batches / (batches + HALF_BUSY_BATCHES) + inputs * COPY_US / 1e6
}

pub(super) fn relay_cores(rate: f64) -> f64 {
    rate * RELAY_US / 1e6
}

/// The cores needed to offer one session's inputs and check them against the reference run.
pub(super) fn ground_cores(load: &Load) -> f64 {
    app_cores(load) + load.input_rate() * GROUND_US / 1e6
}

/// The cores that one station needs. Each notes all of its site's sessions, wherever their clients are.
pub(super) fn station_cores(site_batches: f64) -> f64 {
    STATION_CORES * site_batches / (site_batches + STATION_HALF_BUSY_BATCHES)
}

pub(super) fn headset_cores(load: &Load) -> f64 {
    load.input_rate() * HEADSET_US / 1e6
}
