//! The load on each machine of a fleet in each second, and which machines each session depended on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use statite_emulator::PeerTraffic;

use crate::world::World;

/// A pair of machines is recorded for a second only if it used this share of `fleet.pair_mbit`, or had a long delay.
pub(crate) const FULL_PAIR: f64 = 0.9;
pub(crate) const LONG_DELAY_MS: u32 = 50;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineLoad {
    pub machine: usize,
    pub seconds: Vec<MachineSecond>,
    /// For each session whose clients are here, the machines that held a member, recorded at each change. This comes
    /// from host reports.
    pub crews: BTreeMap<u32, Vec<(u32, BTreeSet<usize>)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineSecond {
    /// When it ended, in the sky's schedule.
    pub at_s: u32,
    /// Percentages of all cores' time: `busy` is time not idle, and `stolen` is the part of it taken by the hypervisor.
    pub busy: u32,
    pub stolen: u32,
    /// Sent and received.
    pub datagrams: u32,
    pub mbit_sent: u32,
    /// The longest that the network took to bring a live datagram.
    pub delay_ms: u32,
    /// Each peer to which the link was full, with the Mbit/s sent.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub full_pairs: Vec<(usize, u32)>,
    /// Each peer from which the delay was long, with the longest delay in milliseconds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slow_pairs: Vec<(usize, u32)>,
}

pub(crate) struct LoadMeter {
    pub load: MachineLoad,
    last: Option<(Instant, Ticks)>,
}

impl LoadMeter {
    pub fn new(machine: usize) -> Self {
        Self { load: MachineLoad { machine, ..MachineLoad::default() }, last: None }
    }

    pub fn read(&mut self, world: &World) {
        let ticks = std::fs::read_to_string("/proc/stat").ok().and_then(|table| Ticks::parse(&table));
        let (now, ticks, traffic) =
            (Instant::now(), ticks.unwrap_or_default(), world.testbed.emulator.take_traffic());
        let at_s = world.testbed.clock.time_of(now).as_secs_f64().round() as u32;
        // The last reading of a run may follow the one before at once.
        if let Some((then, before)) =
            self.last.replace((now, ticks)).filter(|(then, _)| (now - *then).as_millis() > 500)
        {
            let network =
                MachineSecond::of(&traffic, (now - then).as_secs_f64(), world.scenario.fleet.pair_mbit);
            let (busy, stolen) = ticks.percent_since(before);
            self.load.seconds.push(MachineSecond { at_s, busy, stolen, ..network });
        }
        for session in &world.sessions {
            let Some((id, cell)) = session.home() else { continue };
            let members = world.host_reports.roles(id).members().into_iter();
            let machines = members
                .map(|host| world.fleet.layout.machine_of(world.fleet.in_run(host.in_cell(cell))))
                .collect();
            let changes = self.load.crews.entry(session.number).or_default();
            if changes.last().is_none_or(|(_, known)| *known != machines) {
                changes.push((at_s, machines));
            }
        }
    }
}

impl MachineSecond {
    fn of(traffic: &[PeerTraffic], span_s: f64, pair_mbit: f64) -> Self {
        let mbit = |peer: &PeerTraffic| peer.bytes_sent as f64 * 8e-6 / span_s;
        let delay_ms = |peer: &PeerTraffic| peer.worst_delay.as_millis() as u32;
        let peers = || traffic.iter().enumerate();
        let full = peers().filter(|(_, peer)| mbit(peer) >= FULL_PAIR * pair_mbit);
        let slow = peers().filter(|(_, peer)| delay_ms(peer) >= LONG_DELAY_MS);
        Self {
            datagrams: (traffic.iter().map(|peer| peer.datagrams).sum::<u64>() as f64 / span_s) as u32,
            mbit_sent: traffic.iter().map(mbit).sum::<f64>() as u32,
            delay_ms: traffic.iter().map(delay_ms).max().unwrap_or(0),
            full_pairs: full.map(|(machine, peer)| (machine, mbit(peer) as u32)).collect(),
            slow_pairs: slow.map(|(machine, peer)| (machine, delay_ms(peer))).collect(),
            ..Self::default()
        }
    }
}

/// Of all cores together, since the machine started.
#[derive(Clone, Copy, Default)]
struct Ticks {
    all: u64,
    idle: u64,
    stolen: u64,
}

impl Ticks {
    /// From the text of `/proc/stat`.
    fn parse(table: &str) -> Option<Self> {
        let row = table.lines().next()?.split_whitespace().skip(1).take(8);
        let row: Vec<u64> = row.map(|ticks| ticks.parse().ok()).collect::<Option<_>>()?;
        let [_, _, _, idle, waiting_for_disk, _, _, stolen] = row[..] else { return None };
        Some(Self { all: row.iter().sum(), idle: idle + waiting_for_disk, stolen })
    }

    fn percent_since(self, before: Self) -> (u32, u32) {
        let all = self.all.saturating_sub(before.all);
        let percent = |ticks: u64| (100 * ticks / all.max(1)) as u32;
        let idle = self.idle.saturating_sub(before.idle);
        (percent(all.saturating_sub(idle)), percent(self.stolen.saturating_sub(before.stolen)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_disk_is_idle_and_stolen_time_is_not() {
        let [before, after] =
            ["cpu  1 0 1 1 1 0 0 1 9 9\n", "cpu  41 0 11 21 11 0 0 21 9 9\n"].map(Ticks::parse);
        assert_eq!(after.unwrap().percent_since(before.unwrap()), (70, 20));
    }
}
