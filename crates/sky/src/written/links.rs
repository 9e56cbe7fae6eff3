//! The links of a written sky. They never change, and a host forwards even while it cannot be reached.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use super::DELAYS_MS;
use crate::config::{SkyConfig, Topology};
use crate::error::{CAPACITY_MBIT, ConfigError, within};
use crate::ids::HostId;
use crate::routing::{Graph, Link, Route, Without, islands, millis};

/// A link is thin beside those that are this many times as wide.
const THIN: u64 = 4;
/// Of more parallel links than this, only those on the shortest ways are used.
const MOST_PARALLEL: usize = 16;

#[derive(Debug)]
pub(super) struct Links {
    listed: Listed,
    /// In a mesh, the delay and capacity of each link that is not listed.
    mesh: Option<(f64, f64)>,
    islands: Vec<u32>,
    /// Each pair's parallel links, once they have been asked for.
    parallel: Mutex<BTreeMap<(HostId, HostId), Vec<Link>>>,
}

#[derive(Debug)]
struct Listed {
    host_count: u32,
    links: BTreeMap<(HostId, HostId), Link>,
}

impl Listed {
    fn join(&mut self, a: u32, b: u32, delay_ms: f64, mbit: f64) {
        for (from, to) in [(HostId(a), HostId(b)), (HostId(b), HostId(a))] {
            self.links.insert((from, to), Link::new(from, to, delay_ms, mbit));
        }
    }

    fn parallel(&self, from: HostId, to: HostId) -> Option<Vec<Link>> {
        let narrowest = self.route(from, to)?.links.iter().map(|link| link.bits_per_second).min()?;
        let is_wide = |link: &Link| link.bits_per_second / THIN >= narrowest;
        if !self.links.values().any(is_wide) {
            return None;
        }
        let wide_route = |from, to| self.route(from, to).filter(|route| route.links.iter().all(is_wide));
        let delay_over = |link: &Link| {
            let (before, after) = (wide_route(from, link.from)?, wide_route(link.to, to)?);
            let is_taken = self.route(link.from, link.to)?.links == [*link];
            is_taken.then_some((before.delay + link.delay + after.delay, *link))
        };
        let mut links: Vec<_> =
            self.links.values().filter(|link| !is_wide(link)).filter_map(delay_over).collect();
        links.sort_unstable();
        links.truncate(MOST_PARALLEL);
        (links.len() > 1).then(|| links.into_iter().map(|(_, link)| link).collect())
    }
}

impl Graph for Listed {
    fn host_count(&self) -> u32 {
        self.host_count
    }

    fn links_from(&self, host: HostId) -> impl Iterator<Item = Link> {
        self.links.range((host, HostId(0))..=(host, HostId(u32::MAX))).map(|(_, &link)| link)
    }
}

impl Links {
    pub fn new(config: &SkyConfig, host_count: u32) -> Result<Self, ConfigError> {
        let hop_ms = within("hop_ms", config.hop_ms, DELAYS_MS)?;
        let mut listed = Listed { host_count, links: BTreeMap::new() };
        if config.topology == Topology::Ring {
            (0..host_count)
                .for_each(|host| listed.join(host, (host + 1) % host_count, hop_ms, config.link_mbit));
        }
        for (i, link) in config.links.iter().enumerate() {
            let key = |name| format!("links[{i}].{name}");
            let [a, b] = link.between;
            within(key("between"), a.max(b), 0..=host_count - 1)?;
            if a == b {
                return Err(ConfigError::new(
                    key("between"),
                    format!("both ends are host {a}; name two hosts"),
                ));
            }
            let delay_ms = within(key("delay_ms"), link.delay_ms.unwrap_or(hop_ms), DELAYS_MS)?;
            let mbit = within(key("mbit"), link.mbit.unwrap_or(config.link_mbit), CAPACITY_MBIT)?;
            listed.join(a, b, delay_ms, mbit);
        }
        let mesh = (config.topology == Topology::Mesh).then_some((hop_ms, config.link_mbit));
        Ok(Self {
            islands: islands(host_count, listed.links.keys().copied()),
            listed,
            mesh,
            parallel: Mutex::default(),
        })
    }

    fn direct(&self, from: HostId, to: HostId, (delay_ms, mbit): (f64, f64)) -> Link {
        self.listed.links.get(&(from, to)).copied().unwrap_or_else(|| Link::new(from, to, delay_ms, mbit))
    }

    pub fn route(&self, from: HostId, to: HostId) -> Option<Route> {
        match self.mesh {
            Some(usual) => Some(Route::over(vec![self.direct(from, to, usual)])),
            None => self.listed.route(from, to),
        }
    }

    pub fn parallel(&self, from: HostId, to: HostId) -> Vec<Link> {
        if self.mesh.is_some() {
            return Vec::new();
        }
        let mut known = self.parallel.lock().unwrap_or_else(PoisonError::into_inner);
        known.entry((from, to)).or_insert_with(|| self.listed.parallel(from, to).unwrap_or_default()).clone()
    }

    pub fn near(&self, from: HostId, limit_ms: f64) -> Vec<(HostId, f64)> {
        let Some(usual) = self.mesh else { return self.listed.near(from, limit_ms) };
        (0..self.listed.host_count)
            .map(|to| (HostId(to), millis(self.direct(from, HostId(to), usual).delay)))
            .filter(|&(to, delay_ms)| to != from && delay_ms <= limit_ms)
            .collect()
    }

    /// In a mesh, a pair whose own link is down goes by way of one other host.
    pub fn detour(&self, from: HostId, to: HostId, down: &[[HostId; 2]]) -> Option<Route> {
        let Some(usual) = self.mesh else { return Without(&self.listed, down).route(from, to) };
        let others = (0..self.listed.host_count).map(HostId).filter(|&via| via != from && via != to);
        others
            .map(|via| Route::over(vec![self.direct(from, via, usual), self.direct(via, to, usual)]))
            .filter(|route| !route.links.iter().any(|link| link.is_among(down)))
            .min_by_key(|route| route.delay)
    }

    pub fn connected(&self, a: HostId, b: HostId) -> bool {
        self.mesh.is_some() || self.islands[a.0 as usize] == self.islands[b.0 as usize]
    }
}
