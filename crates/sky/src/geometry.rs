//! What placement needs from a sky, whether its passes are written or follow from orbits.

use crate::ids::{HostId, SiteId};
use crate::routing::{Link, Route};
use crate::sites::Location;

/// A stretch of orbit time that includes its start and not its end.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Span {
    pub start: f64,
    pub end: f64,
}

impl Span {
    pub const ALWAYS: Self = Self { start: f64::NEG_INFINITY, end: f64::INFINITY };

    pub fn new(start: f64, end: f64) -> Self {
        Self { start, end }
    }

    pub fn contains(self, t: f64) -> bool {
        self.start <= t && t < self.end
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn shifted(self, by: f64) -> Self {
        Self::new(self.start + by, self.end + by)
    }
}

/// One window of one host over a site.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pass {
    pub host: HostId,
    pub rise: f64,
    pub set: f64,
}

impl Pass {
    pub fn span(self) -> Span {
        Span::new(self.rise, self.set)
    }
}

/// Callers pass only hosts and sites that exist. Times are orbit time.
pub(crate) trait Geometry: Send + Sync {
    fn host_count(&self) -> u32;

    /// The capacity of each of the few links that all of a host's traffic shares. A written sky says nothing of the
    /// kind: its hosts may have any number of links.
    fn link_bytes_per_second(&self, _host: HostId) -> Option<f64> {
        None
    }

    /// The failure domain of a host.
    fn plane(&self, host: HostId) -> u32;

    /// The whole of every window of `host` over `site` that overlaps `during`.
    fn windows(&self, host: HostId, site: SiteId, during: Span) -> Vec<Span>;

    /// The one-way delay in milliseconds, if the host is in range.
    fn ground_ms(&self, host: HostId, site: SiteId, t: f64) -> Option<f64>;

    /// The stretch in which other hosts can reach `host` that includes `t`, or else the next one.
    fn reach(&self, host: HostId, t: f64) -> Option<Span>;

    /// The quickest path over the links, whether or not its ends can be reached at `t`.
    fn route(&self, from: HostId, to: HostId, t: f64) -> Option<Route>;

    /// If the way from one host to another crosses a thin link, and others lie beside it: all of them. Each can be
    /// reached, and left, over links that are much wider. Under orbits all links are alike, so there are none.
    fn parallel_links(&self, _from: HostId, _to: HostId) -> Vec<Link> {
        Vec::new()
    }

    /// Every other host within `limit_ms` of `from` over the links, with its delay.
    fn near(&self, from: HostId, t: f64, limit_ms: f64) -> Vec<(HostId, f64)>;

    /// The same as `route`, without the links between the pairs that are `down`.
    fn detour(&self, from: HostId, to: HostId, t: f64, down: &[[HostId; 2]]) -> Option<Route>;

    /// Whether any path joins two hosts.
    fn connected(&self, a: HostId, b: HostId) -> bool;

    /// What was left out of it, and why.
    fn warnings(&self) -> &[String] {
        &[]
    }

    /// Only a sky with orbits has places.
    fn site_location(&self, _site: SiteId) -> Option<Location> {
        None
    }

    fn host_location(&self, _host: HostId, _t: f64) -> Option<Location> {
        None
    }

    /// The parallel links with both ends within reach at `t`.
    fn parallel_links_at(&self, from: HostId, to: HostId, t: f64) -> Vec<Link> {
        let is_in_reach = |host| self.reach(host, t).is_some_and(|reach| reach.contains(t));
        let mut links = self.parallel_links(from, to);
        links.retain(|link| is_in_reach(link.from) && is_in_reach(link.to));
        links
    }

    /// Every pass over `site` that overlaps `during`, in order of setting.
    fn passes(&self, site: SiteId, during: Span) -> Vec<Pass> {
        let mut passes = Vec::new();
        for host in (0..self.host_count()).map(HostId) {
            passes.extend(self.windows(host, site, during).iter().map(|w| Pass {
                host,
                rise: w.start,
                set: w.end,
            }));
        }
        passes.sort_by(|a, b| a.set.total_cmp(&b.set).then(a.host.cmp(&b.host)));
        passes
    }
}
