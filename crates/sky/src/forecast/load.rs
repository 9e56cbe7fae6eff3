//! What hosts hold as a simulation goes on, and its peaks.

use std::collections::BTreeMap;

use super::{Demand, HostPeak, Resources};
use crate::cells::ProcessId;
use crate::ids::{HostId, SkyTime};
use crate::sky::Sky;

#[derive(Clone, Copy, Default)]
struct Holding {
    copies: usize,
    used: Resources,
}

pub(super) struct Load<'a> {
    sky: &'a Sky,
    demand: &'a Demand,
    /// Indices into the demand's sessions.
    held: BTreeMap<ProcessId, Vec<usize>>,
    hosts: BTreeMap<HostId, HostPeak>,
    fleet: Resources,
}

impl<'a> Load<'a> {
    pub fn new(sky: &'a Sky, demand: &'a Demand) -> Self {
        Self { sky, demand, held: BTreeMap::new(), hosts: BTreeMap::new(), fleet: Resources::default() }
    }

    /// A copy runs on one thread, so a host on which it needs more than a core cannot keep up.
    pub fn has_room(&self, host: HostId, session: usize) -> bool {
        let held = self.held.get(&self.process(host, session)).map_or(&[][..], Vec::as_slice);
        self.copy_on(host, session).cores < 1.0
            && self.demand.admission.as_ref().is_none_or(|admits| admits(host, &[held, &[session]].concat()))
    }

    pub fn hold(&mut self, host: HostId, session: usize) {
        self.held.entry(self.process(host, session)).or_default().push(session);
    }

    pub fn release(&mut self, host: HostId, session: usize) {
        let process = self.process(host, session);
        let mut held = self.held.remove(&process).unwrap_or_default();
        held.retain(|&it| it != session);
        if !held.is_empty() {
            self.held.insert(process, held);
        }
    }

    fn process(&self, host: HostId, session: usize) -> ProcessId {
        host.in_cell(self.demand.sessions[session].cell)
    }

    fn copy_on(&self, host: HostId, session: usize) -> Resources {
        let copy = self.demand.sessions[session].copy;
        Resources { cores: copy.cores / self.sky.traits(host).speed, ..copy }
    }

    pub fn note_hosts(&mut self, now: SkyTime, sources: impl Iterator<Item = HostId>) {
        let mut led: BTreeMap<HostId, usize> = BTreeMap::new();
        sources.for_each(|host| *led.entry(host).or_default() += 1);
        let mut fleet = Resources::default();
        let mut by_host: BTreeMap<HostId, Holding> = BTreeMap::new();
        for (process, sessions) in &self.held {
            let sum = by_host.entry(process.host).or_default();
            sum.copies += sessions.len();
            sum.used = sessions.iter().fold(sum.used, |used, &it| used + self.copy_on(process.host, it));
        }
        for (host, holding) in by_host {
            let peak = self.hosts.entry(host).or_insert_with(|| HostPeak { host, ..HostPeak::default() });
            if holding.copies > peak.copies {
                (peak.copies, peak.at) = (holding.copies, now);
            }
            peak.sources = peak.sources.max(led.get(&host).copied().unwrap_or(0));
            peak.needs = peak.needs.max(holding.used);
            fleet = fleet + holding.used;
        }
        self.fleet = self.fleet.max(fleet);
    }

    /// Hosts, busiest first, and the peak of the whole fleet.
    pub fn peaks(self) -> (Vec<HostPeak>, Resources) {
        let mut hosts: Vec<_> = self.hosts.into_values().collect();
        hosts.sort_by_key(|host| std::cmp::Reverse(host.copies));
        (hosts, self.fleet)
    }
}
