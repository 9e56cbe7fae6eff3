//! What hosts hold and links carry as a simulation goes on, and the peaks of both.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Demand, HostPeak, LinkPeak, Resources};
use crate::cells::ProcessId;
use crate::ids::{HostId, SkyTime};
use crate::routing::Link;
use crate::sky::Sky;

/// Routes change slowly, and finding them is the most expensive part of a forecast. In orbit time.
const ROUTE_LIFETIME_S: f64 = 30.0;

/// A log or a base on its way to one member.
pub(super) struct Flow {
    pub from: HostId,
    pub to: HostId,
    pub mbit: f64,
    pub is_base: bool,
}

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
    routes: BTreeMap<(HostId, HostId), Vec<Link>>,
    routes_expire: SkyTime,
    /// What was asked of each link in the last step.
    carried: BTreeMap<(HostId, HostId), LinkPeak>,
    hosts: BTreeMap<HostId, HostPeak>,
    links: BTreeMap<(HostId, HostId), LinkPeak>,
    fleet: Resources,
}

impl<'a> Load<'a> {
    pub fn new(sky: &'a Sky, demand: &'a Demand) -> Self {
        Self {
            sky,
            demand,
            held: BTreeMap::new(),
            routes: BTreeMap::new(),
            routes_expire: SkyTime::ZERO,
            carried: BTreeMap::new(),
            hosts: BTreeMap::new(),
            links: BTreeMap::new(),
            fleet: Resources::default(),
        }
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

    /// The rate that a base asks for and the rate that it gets, if it would like `wanted_mbit`. Each
    /// link is shared in proportion to what was asked of it in the step before.
    pub fn base_rate(&mut self, from: HostId, to: HostId, wanted_mbit: f64, now: SkyTime) -> (f64, f64) {
        let stripes = self.stripes(from, to, now);
        let rates = stripes.iter().map(|(share, links)| {
            let narrowest = links.iter().map(|link| link.bits_per_second).min().unwrap_or(0) as f64 / 1e6;
            let asked = (wanted_mbit * share).min(narrowest);
            let shares = links.iter().filter_map(|link| self.carried.get(&link.id())).map(|link| {
                (link.capacity_mbit - link.live_mbit).max(0.0) / (link.total_mbit - link.live_mbit).max(1e-9)
            });
            (asked, asked * shares.fold(1.0, f64::min))
        });
        rates.fold((0.0, 0.0), |sum, rates| (sum.0 + rates.0, sum.1 + rates.1))
    }

    /// The links that each share of a base crosses.
    fn stripes(&mut self, from: HostId, to: HostId, now: SkyTime) -> Vec<(f64, Vec<Link>)> {
        let parallel = self.sky.parallel_links(from, to, now);
        if parallel.is_empty() {
            return vec![(1.0, self.route(from, to, now).to_vec())];
        }
        let total: f64 = parallel.iter().map(Link::bytes_per_second).sum();
        parallel.into_iter().map(|link| (link.bytes_per_second() / total, vec![link])).collect()
    }

    fn route(&mut self, from: HostId, to: HostId, now: SkyTime) -> &[Link] {
        if now >= self.routes_expire {
            self.routes.clear();
            self.routes_expire = now + self.sky.timing.real(ROUTE_LIFETIME_S);
        }
        let links = self.routes.entry((from, to)).or_default();
        if links.is_empty() {
            *links = self.sky.route(from, to, now).unwrap_or_default().links;
        }
        links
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

    pub fn note_links(&mut self, now: SkyTime, step: Duration, flows: impl Iterator<Item = Flow>) {
        let mut carried: BTreeMap<(HostId, HostId), LinkPeak> = BTreeMap::new();
        for Flow { from, to, mbit, is_base } in flows {
            let stripes = if is_base {
                self.stripes(from, to, now)
            } else {
                vec![(1.0, self.route(from, to, now).to_vec())]
            };
            for (share, links) in stripes {
                for Link { from, to, bits_per_second, .. } in links {
                    let capacity_mbit = bits_per_second as f64 / 1e6;
                    let idle = LinkPeak { from, to, capacity_mbit, ..LinkPeak::default() };
                    let link = carried.entry((from, to)).or_insert(idle);
                    link.live_mbit += if is_base { 0.0 } else { mbit };
                    link.total_mbit += mbit * share;
                }
            }
        }
        for (&ends, link) in &carried {
            let peak = self.links.entry(ends).or_insert_with(|| LinkPeak { total_mbit: 0.0, ..link.clone() });
            peak.live_mbit = peak.live_mbit.max(link.live_mbit);
            peak.total_mbit = peak.total_mbit.max(link.total_mbit.min(link.capacity_mbit));
            if link.total_mbit > link.capacity_mbit {
                peak.full_s += step.as_secs_f64();
            }
        }
        self.carried = carried;
    }

    /// Hosts and links, busiest first, and the peak of the whole fleet.
    pub fn peaks(self) -> (Vec<HostPeak>, Vec<LinkPeak>, Resources) {
        let mut hosts: Vec<_> = self.hosts.into_values().collect();
        hosts.sort_by_key(|host| std::cmp::Reverse(host.copies));
        let mut links: Vec<_> = self.links.into_values().collect();
        let strain = |link: &LinkPeak| link.full_s + link.total_mbit / link.capacity_mbit;
        links.sort_by(|a, b| strain(b).total_cmp(&strain(a)));
        (hosts, links, self.fleet)
    }
}
