//! What hosts hold as a simulation goes on, and its peaks.

use std::collections::BTreeMap;

use super::{Demand, HostPeak, Resources, SessionDemand};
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
    limit: Resources,
    held: BTreeMap<ProcessId, Holding>,
    hosts: BTreeMap<HostId, HostPeak>,
    fleet: Resources,
}

impl<'a> Load<'a> {
    pub fn new(sky: &'a Sky, demand: &Demand) -> Self {
        Self {
            sky,
            limit: demand.host_limit,
            held: BTreeMap::new(),
            hosts: BTreeMap::new(),
            fleet: Resources::default(),
        }
    }

    /// A copy runs on one thread, so a host on which it needs more than a core cannot keep up.
    pub fn has_room(&self, host: HostId, session: &SessionDemand) -> bool {
        let copy = self.copy_on(host, session);
        let held = self.held.get(&host.in_cell(session.cell)).copied().unwrap_or_default();
        copy.cores < 1.0 && (held.used + copy).fits(self.limit)
    }

    pub fn hold(&mut self, host: HostId, session: &SessionDemand) {
        let copy = self.copy_on(host, session);
        let holding = self.held.entry(host.in_cell(session.cell)).or_default();
        *holding = Holding { copies: holding.copies + 1, used: holding.used + copy };
    }

    pub fn release(&mut self, host: HostId, session: &SessionDemand) {
        let process = host.in_cell(session.cell);
        if let Some(Holding { copies: copies @ 2.., used }) = self.held.remove(&process) {
            self.held
                .insert(process, Holding { copies: copies - 1, used: used - self.copy_on(host, session) });
        }
    }

    fn copy_on(&self, host: HostId, session: &SessionDemand) -> Resources {
        Resources { cores: session.copy.cores / self.sky.traits(host).speed, ..session.copy }
    }

    pub fn note_hosts(&mut self, now: SkyTime, sources: impl Iterator<Item = HostId>) {
        let mut led: BTreeMap<HostId, usize> = BTreeMap::new();
        sources.for_each(|host| *led.entry(host).or_default() += 1);
        let mut fleet = Resources::default();
        let mut by_host: BTreeMap<HostId, Holding> = BTreeMap::new();
        for (process, holding) in &self.held {
            let sum = by_host.entry(process.host).or_default();
            *sum = Holding { copies: sum.copies + holding.copies, used: sum.used + holding.used };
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
