//! The sections of `report.json` that no checker provides: faults, links, and what hosts and the lab used.

use serde::{Deserialize, Serialize};
use statite_check::{Figures, Spread, Usage};
use statite_emulator::{Bytes, Drops, Lateness, Record, TrunkRecord};
use statite_sky::ProcessId;

use super::{Evidence, ThreadGroups};
use crate::faults::FaultRecord;
use crate::meter::ProcessPeak;

const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Faults {
    pub injected: u64,
    pub never_triggered: u64,
    pub list: Vec<FaultRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub peak_use: f64,
    /// Bytes of bases, pages and bundles. Log replication is not counted, since it goes on with or without handovers.
    pub bytes_per_handover: Option<f64>,
    pub live_bytes: u64,
    pub bulk_bytes: u64,
    /// Up from and down to the sites, forwarders' bytes included.
    #[serde(default)]
    pub ground_bytes: u64,
    /// Forwarders' bytes divided by clients' bytes.
    #[serde(default)]
    pub ground_growth: Option<f64>,
    pub mtu: usize,
    pub drops: Drops,
}

/// Of all hosts together, while load was offered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostUsage {
    pub cores: Option<f64>,
    /// Without starting the hosts and sessions, and without the final digests.
    pub cost_under_load_us: Option<f64>,
    pub mean_memory_mib: f64,
    pub peak_memory_mib: f64,
    /// Mean memory divided by the sum of the sessions' states.
    pub memory_per_state: Option<f64>,
    pub peak_disk_mib: f64,
    /// The most copies that one process held at once, according to its own reports.
    pub most_copies: usize,
}

/// The lab's own delays are included in measured latency. These figures show when the lab caused a delay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LabHealth {
    pub cores: Option<f64>,
    #[serde(default)]
    pub threads: ThreadGroups,
    pub load_start_s: f64,
    pub load_lateness_ms: Spread,
    pub emulator_lateness_ms: Spread,
    /// The real network, if there are several machines.
    pub network: Option<Network>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    /// Quantiles over machines of each machine's median round trip to the others.
    pub round_trip_ms: Spread,
    pub datagrams: u64,
    pub datagrams_lost: u64,
}

impl Network {
    fn of(trunk: &TrunkRecord) -> Self {
        let round_trip_ms = Spread::of(trunk.round_trips_ms.iter().copied());
        Self { round_trip_ms, datagrams: trunk.datagrams_received, datagrams_lost: trunk.datagrams_lost }
    }
}

pub(super) fn ratio(over: f64, under: f64) -> Option<f64> {
    (under > 0.0).then(|| over / under)
}

/// Disk per copy, in the process that used the most disk.
pub(super) fn disk_mib_per_copy(peaks: &[(ProcessId, ProcessPeak)]) -> Option<f64> {
    let (_, largest) = peaks.iter().max_by_key(|(_, peak)| peak.disk_bytes)?;
    ratio(largest.disk_bytes as f64 / MIB, largest.copies as f64)
}

impl Faults {
    pub(super) fn of(list: &[FaultRecord]) -> Self {
        let count = |holds: fn(&FaultRecord) -> bool| list.iter().filter(|fault| holds(fault)).count() as u64;
        Self {
            injected: count(|fault| fault.failure.is_none() && !fault.planned),
            never_triggered: count(|fault| fault.failure.is_some()),
            list: list.to_vec(),
        }
    }
}

impl Link {
    pub(super) fn of(links: &Record, figures: &Figures, mtu: usize) -> Self {
        let bulk_bytes = links.between_hosts.iter().map(|bytes| bytes.bulk).sum();
        let handovers = figures.handovers.planned + figures.handovers.unplanned;
        let (ground_bytes, forwarded) =
            (links.ground.iter().map(Bytes::total).sum::<u64>(), links.forwarded_bytes);
        Self {
            ground_bytes,
            ground_growth: ratio(forwarded as f64, ground_bytes.saturating_sub(forwarded) as f64),
            peak_use: links.peak_use(),
            bytes_per_handover: ratio(bulk_bytes as f64, handovers as f64),
            live_bytes: links.between_hosts.iter().map(|bytes| bytes.live).sum(),
            bulk_bytes,
            mtu,
            drops: links.drops,
        }
    }
}

impl HostUsage {
    pub(super) fn of(evidence: &Evidence, served: f64, state_mib: f64) -> Self {
        let over_machines = |figure: &dyn Fn(&[Usage]) -> f64| -> f64 {
            evidence
                .findings
                .usage
                .iter()
                .filter(|series| !series.is_empty())
                .map(|series| figure(series))
                .sum()
        };
        let peak_mib = |level: fn(&Usage) -> u64| {
            over_machines(&|series| series.iter().map(level).max().unwrap_or(0) as f64 / MIB)
        };
        let cpu_s = over_machines(&|series| series[series.len() - 1].cpu_s - series[0].cpu_s);
        let mean_memory_mib = over_machines(&|series| {
            series.iter().map(|usage| usage.memory_bytes as f64 / MIB).sum::<f64>() / series.len() as f64
        });
        Self {
            cores: ratio(cpu_s, evidence.duration_s),
            cost_under_load_us: ratio(cpu_s * 1e6, served),
            mean_memory_mib,
            peak_memory_mib: peak_mib(|usage| usage.memory_bytes),
            memory_per_state: ratio(mean_memory_mib, state_mib),
            peak_disk_mib: peak_mib(|usage| usage.disk_bytes),
            most_copies: evidence.peaks.iter().map(|(_, peak)| peak.copies).max().unwrap_or(0),
        }
    }
}

impl LabHealth {
    pub(super) fn of(evidence: &Evidence) -> Self {
        let spread = |lateness: &Lateness| {
            let [p50, p95, p99, p999, max] = [0.5, 0.95, 0.99, 0.999, 1.0].map(|q| lateness.quantile_ms(q));
            Spread { count: evidence.links.packets_delivered, p50, p95, p99, p999, max }
        };
        Self {
            cores: ratio(evidence.lab_cpu_s, evidence.duration_s),
            threads: evidence.lab_threads.clone(),
            load_start_s: evidence.start_s,
            load_lateness_ms: evidence.load_lateness.spread_ms(),
            emulator_lateness_ms: spread(&evidence.links.live_lateness),
            network: (evidence.machines > 1).then(|| Network::of(&evidence.links.trunk)),
        }
    }
}
