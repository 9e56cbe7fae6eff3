//! What each process uses at each step of a forecast.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use statite_sky::forecast::{Forecast, Placement};
use statite_sky::{CellId, ProcessId, SkyTime};

use super::costs::{self, MIB};
use crate::scenario::{Load, Scenario, SessionPlan};

const STEPS: u32 = 300;
/// The least time over which a copy's seeding cost is spread. Otherwise copies that begin just before the forecast ends
/// would make a false peak.
const SHORTEST_LIFE_S: f64 = 10.0;

/// The resources that a process or a machine uses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Use {
    pub host_cores: f64,
    pub lab_cores: f64,
    /// For disks and the network, outside any of our processes.
    pub system_cores: f64,
    pub memory_mib: f64,
    pub log_mib: f64,
    pub base_mib: f64,
    pub copies: f64,
    pub sources: f64,
}

impl Use {
    pub fn cores(&self) -> f64 {
        self.host_cores + self.lab_cores + self.system_cores
    }

    pub(super) fn zip(self, other: Self, f: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            host_cores: f(self.host_cores, other.host_cores),
            lab_cores: f(self.lab_cores, other.lab_cores),
            system_cores: f(self.system_cores, other.system_cores),
            memory_mib: f(self.memory_mib, other.memory_mib),
            log_mib: f(self.log_mib, other.log_mib),
            base_mib: f(self.base_mib, other.base_mib),
            copies: f(self.copies, other.copies),
            sources: f(self.sources, other.sources),
        }
    }

    pub(super) fn plus(self, other: Self) -> Self {
        self.zip(other, |a, b| a + b)
    }

    /// The maximum of each field. The peaks may be at different times.
    pub(super) fn peak(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::default(), |most, next| most.zip(next, f64::max))
    }

    pub(super) fn mean(series: &[Self]) -> Self {
        series.iter().fold(Self::default(), |mean, &next| mean.zip(next, |a, b| a + b / series.len() as f64))
    }
}

/// In Mbit/s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Traffic {
    pub logs: f64,
    pub with_bases: f64,
}

pub(super) struct Timeline {
    /// The use at each step of every process that holds a copy at some time, excluding what an idle process takes.
    pub processes: BTreeMap<ProcessId, Vec<Use>>,
    /// By step, what each source sends to each member.
    pub flows: Vec<Vec<(ProcessId, ProcessId, Traffic)>>,
}

impl Timeline {
    /// `cells` is by session.
    pub fn of(scenario: &Scenario, plans: &[SessionPlan], cells: &[CellId], forecast: &Forecast) -> Self {
        let step = (forecast.duration / STEPS).max(Duration::from_micros(1));
        let steps = |from: SkyTime, until: SkyTime| {
            let [first, end] = [from, until].map(|at| (at.div_duration_f64(step).ceil() as u32).min(STEPS));
            (first..end).map(move |number| (number as usize, step * number))
        };
        let mut sources = vec![[None; STEPS as usize]; plans.len()];
        for stay in &forecast.stays {
            steps(stay.from, stay.until)
                .for_each(|(number, _)| sources[stay.session][number] = Some(stay.host));
        }

        let mut copies = BTreeMap::<ProcessId, [usize; STEPS as usize]>::new();
        for placement in &forecast.placements {
            let process = placement.host.in_cell(cells[placement.session]);
            let counts = copies.entry(process).or_insert([0; STEPS as usize]);
            steps(placement.from, placement.until).for_each(|(number, _)| counts[number] += 1);
        }

        let mut held = BTreeMap::<ProcessId, Vec<(Use, f64, f64)>>::new();
        let mut flows = vec![Vec::new(); STEPS as usize];
        for placement in &forecast.placements {
            let (load, cell) = (&plans[placement.session].load, cells[placement.session]);
            let process = placement.host.in_cell(cell);
            let series = held.entry(process).or_insert_with(|| vec![<_>::default(); STEPS as usize]);
            for (number, at) in steps(placement.from, placement.until) {
                let source = sources[placement.session][number];
                let longest_log = costs::longest_log_mib(scenario, load, copies[&process][number]);
                let (copy, traffic) = copy_at(at, placement, load, longest_log);
                let (sum, rate, batches) = &mut series[number];
                *sum = sum.plus(Use { sources: f64::from(source == Some(placement.host)), ..copy });
                *rate += load.input_rate();
                *batches += costs::batch_rate(scenario, load);
                let sender = source.filter(|&source| source != placement.host);
                flows[number].extend(sender.map(|source| (source.in_cell(cell), process, traffic)));
            }
        }
        let with_runtime = |(copies, rate, batches): (Use, f64, f64)| Use {
            host_cores: copies.host_cores + costs::runtime_cores(rate, batches),
            lab_cores: costs::relay_cores(rate),
            log_mib: copies.log_mib + if rate > 0.0 { costs::LOG_RESERVE_MIB } else { 0.0 },
            ..copies
        };
        let processes =
            held.into_iter().map(|(id, series)| (id, series.into_iter().map(with_runtime).collect()));
        Self { processes: processes.collect(), flows }
    }

    /// The most that any one process uses.
    pub fn busiest(&self) -> Use {
        Use::peak(self.processes.values().flatten().copied())
    }

    pub fn steps(&self) -> usize {
        self.flows.len()
    }
}

/// What one copy takes at one time, and what its source sends it.
fn copy_at(at: SkyTime, placement: &Placement, load: &Load, longest_log: f64) -> (Use, Traffic) {
    let (age_s, seeding_s) =
        ((at - placement.from).as_secs_f64(), (placement.seeded - placement.from).as_secs_f64());
    let log_rate = costs::log_bytes_per_second(load) / MIB;
    let (base_mib, logged_mib) = (costs::base_mib(load), log_rate * age_s);
    let arrived = if age_s < seeding_s { age_s / seeding_s } else { 1.0 };
    let base_rate = if age_s < seeding_s { base_mib / seeding_s } else { 0.0 };
    // A session's first members store no base until their log is first trimmed.
    let has_base = seeding_s > 0.0 || logged_mib > longest_log;
    // Work on a base yields to clients' work, so its cost is spread evenly over the copy's life.
    let seeding_core_s = if seeding_s > 0.0 { base_mib * costs::BASE_CORE_S_PER_MIB } else { 0.0 };
    let life_s = (placement.until - placement.from).as_secs_f64().max(SHORTEST_LIFE_S);
    let copy = Use {
        host_cores: costs::app_cores(load) + seeding_core_s / life_s,
        memory_mib: f64::from(load.state_mib) * costs::COPY_MEMORY * arrived,
        log_mib: logged_mib.min(longest_log),
        base_mib: if has_base { base_mib * arrived } else { 0.0 },
        copies: 1.0,
        ..Use::default()
    };
    let mbit = |mib: f64| mib * MIB * 8.0 / 1e6;
    (copy, Traffic { logs: mbit(log_rate), with_bases: mbit(log_rate + base_rate) })
}
