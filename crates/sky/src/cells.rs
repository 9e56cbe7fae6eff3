//! Cells: how one host is many processes.
//!
//! A cell is a set of sessions with a process of its own on every host. Sessions never talk to each
//! other, so each cell is a whole cluster under the same sky, and capacity grows by adding cells.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::ids::{HostId, SiteId, SkyTime};
use crate::sky::Sky;

/// About one stay, in orbit time.
const NEAR_S: f64 = 120.0;
/// About one orbit.
const LOOK_BACK_S: f64 = 6000.0;
/// Times are rounded, so a host can seem to be in range at the very instant at which it sets.
const JUST_AFTER: SkyTime = SkyTime::from_millis(1);
/// With no more hosts than this, a recovery asks all of them.
const SMALL_SKY: u32 = 64;

/// Numbered from zero. A cluster that names no cells has only cell 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellId(pub u16);

/// One cell's process on one host. It is written `h7.2`, or `h7` in cell 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    pub host: HostId,
    pub cell: CellId,
}

impl CellId {
    pub const FIRST: Self = Self(0);

    pub fn all(count: u16) -> impl Iterator<Item = Self> + Clone {
        (0..count).map(Self)
    }

    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl HostId {
    pub fn in_cell(self, cell: CellId) -> ProcessId {
        ProcessId { host: self, cell }
    }

    /// This host's process in each of so many cells.
    pub fn processes(self, cells: u16) -> impl Iterator<Item = ProcessId> + Clone {
        CellId::all(cells).map(move |cell| self.in_cell(cell))
    }
}

impl ProcessId {
    /// Without the `h`, for sentences and file names: `7.2`, or `7`.
    pub fn number(self) -> String {
        if self.cell.is_first() { self.host.0.to_string() } else { format!("{}.{}", self.host.0, self.cell) }
    }

    /// Its place when all processes are listed cell by cell, each cell having `hosts` of them.
    pub fn index(self, hosts: u32) -> usize {
        usize::from(self.cell.0) * hosts as usize + self.host.0 as usize
    }

    pub fn at_index(index: usize, hosts: u32) -> Self {
        HostId((index % hosts as usize) as u32).in_cell(CellId((index / hosts as usize) as u16))
    }
}

impl From<HostId> for ProcessId {
    fn from(host: HostId) -> Self {
        host.in_cell(CellId::FIRST)
    }
}

impl fmt::Display for CellId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("h{}", self.number()))
    }
}

impl FromStr for ProcessId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.strip_prefix('h').unwrap_or(text);
        let (host, cell) = text.split_once('.').unwrap_or((text, "0"));
        let numbers = host.parse().ok().zip(cell.parse().ok());
        let process = numbers.map(|(host, cell)| HostId(host).in_cell(CellId(cell)));
        process.ok_or("expected a host's number such as 7, or with its cell such as 7.2")
    }
}

impl Sky {
    /// The hosts by whose load a new session's cell is chosen. Those that have just set or are about to
    /// rise count too: their sessions are of the sites with which this one shares hosts.
    pub fn hosts_near(&self, site: SiteId, now: SkyTime) -> Vec<HostId> {
        let margin = self.timing.real(NEAR_S);
        let mut hosts: Vec<_> = self
            .windows(site, now.saturating_sub(margin), now + margin)
            .iter()
            .map(|window| window.host)
            .collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }

    /// The hosts that a session could have moved to from `crew`, which was last known to serve it at `stopped_at`.
    ///
    /// Those that it would have moved to first are always among them. Of the rest, only those that can be reached
    /// are: in a small sky all, and in a large one those that are near the site now, where the session would be
    /// running, and those that were when the crew last was.
    pub fn possible_holders(
        &self,
        site: &str,
        crew: &[HostId],
        stopped_at: SkyTime,
        now: SkyTime,
    ) -> Vec<HostId> {
        let site = self.site_named(site);
        let mut hosts: Vec<_> = match site.filter(|_| self.host_count() > SMALL_SKY) {
            None => self.hosts().collect(),
            Some(site) => {
                let passes = self.windows(site, now.saturating_sub(self.look_back()), now);
                let crew_set = passes.iter().rfind(|pass| crew.contains(&pass.host)).map(|pass| pass.set);
                let times = crew_set.filter(|&set| set < now).into_iter().chain([now]);
                times.flat_map(|time| self.hosts_near(site, time)).collect()
            }
        };
        hosts.retain(|&host| self.reachable(host, now));
        hosts.extend(
            site.into_iter().flat_map(|site| self.first_successors(site, crew, stopped_at.min(now), now)),
        );
        hosts.sort_unstable();
        hosts.dedup();
        // A session never leaves its own island of links, and the other islands could not answer.
        hosts.retain(|&host| crew.iter().any(|&it| self.has_host(it) && self.geometry.connected(it, host)));
        hosts
    }

    /// How far back hosts' passes are considered: about one orbit.
    pub fn look_back(&self) -> SkyTime {
        self.timing.real(LOOK_BACK_S)
    }

    /// The hosts that passed over the site in about the last orbit, and are out of reach.
    pub fn departed_hosts(&self, site: SiteId, now: SkyTime) -> Vec<HostId> {
        let passes = self.windows(site, now.saturating_sub(self.look_back()), now);
        passes.iter().map(|pass| pass.host).filter(|&host| !self.reachable(host, now)).collect()
    }

    /// The hosts that are out of reach, and that a session of the site may have had no way to leave. Those are all that
    /// passed in about the last orbit, up to the last time that one went out of reach with none over the site.
    pub fn hosts_before_a_gap(&self, site: SiteId, now: SkyTime) -> Vec<HostId> {
        let passes = self.windows(site, now.saturating_sub(self.look_back()), now);
        let reach = |host, rise| self.geometry.reach(host, self.timing.orbit_time(rise + JUST_AFTER));
        let reaches = passes.iter().filter_map(|pass| reach(pass.host, pass.rise));
        let ends = reaches.filter(|it| it.end.is_finite()).map(|it| self.timing.sky_time(it.end));
        let gap = ends.filter(|&end| end <= now && self.in_range(site, end + JUST_AFTER).is_empty()).max();
        let before = passes.iter().filter(|pass| Some(pass.rise) < gap).map(|pass| pass.host);
        before.filter(|&host| !self.reachable(host, now)).collect()
    }

    /// The hosts that could have taken the session from `crew` itself, from `from` on. A session that was served any
    /// later has been on some of these, which keep its log or a tombstone.
    ///
    /// Those are all that were over the site until the crew went out of reach. A crew in orbit never does, so there
    /// they are those until all that were over it at first had set, and across a gap those that rose next.
    fn first_successors(&self, site: SiteId, crew: &[HostId], from: SkyTime, now: SkyTime) -> Vec<HostId> {
        let all_set = self.when_all_have_set(site, from, now);
        let is_gap = all_set < now && self.in_range(site, all_set + JUST_AFTER).is_empty();
        let relieved = if is_gap { self.when_all_have_set(site, all_set + JUST_AFTER, now) } else { all_set };
        let known = crew.iter().filter(|&&host| self.has_host(host));
        let reaches = known.filter_map(|&host| self.geometry.reach(host, self.timing.orbit_time(from)));
        let ends = reaches.filter(|it| it.end.is_finite()).map(|it| self.timing.sky_time(it.end));
        let passes = self.windows(site, from, ends.fold(relieved, SkyTime::max).min(now));
        passes.iter().map(|pass| pass.host).collect()
    }

    /// When the hosts that are over the site at `from` have set, or else those that rise first.
    fn when_all_have_set(&self, site: SiteId, from: SkyTime, now: SkyTime) -> SkyTime {
        let soon = self.windows(site, from, now.min(from.saturating_add(self.look_back())).max(from));
        let first_rise = soon.iter().map(|pass| pass.rise).min().unwrap_or(now).max(from);
        soon.iter().filter(|pass| pass.rise <= first_rise).map(|pass| pass.set).max().unwrap_or(now)
    }
}

/// What one cell holds on the hosts that are near a site, each session counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Occupancy {
    sessions: usize,
    /// The sessions of the site itself.
    of_site: usize,
    state_bytes: f64,
    cores: f64,
    /// The cell's processes there that take no session: they are down or draining.
    pub unavailable: usize,
}

impl Occupancy {
    /// Above about this many sources, one event loop adds latency for its clients.
    const FULL_SESSIONS: f64 = 16.0;
    const FULL_STATE_BYTES: f64 = (4u64 << 30) as f64;
    const FULL_CORES: f64 = 2.0;

    pub fn add(&mut self, is_of_site: bool, state_bytes: f64, cores: f64) {
        self.sessions += 1;
        self.of_site += usize::from(is_of_site);
        self.state_bytes += state_bytes;
        self.cores += cores;
    }

    /// At 1 or more, a new session should prefer another cell. This is not a hard limit.
    fn load(&self) -> f64 {
        (self.sessions as f64 / Self::FULL_SESSIONS)
            .max(self.state_bytes / Self::FULL_STATE_BYTES)
            .max(self.cores / Self::FULL_CORES)
    }
}

/// The cells in the order in which a new session should try them, given each one's occupancy.
///
/// An input costs less on a busy process, so a site's sessions stay together until their cell is
/// full. Otherwise the cell with the least load comes first.
pub fn rank_cells(cells: &[Occupancy]) -> Vec<CellId> {
    let mut ranked: Vec<_> = CellId::all(cells.len() as u16).zip(cells).collect();
    let class = |it: &Occupancy| (it.unavailable, Reverse(if it.load() < 1.0 { it.of_site } else { 0 }));
    ranked.sort_by(|(_, a), (_, b)| class(a).cmp(&class(b)).then(a.load().total_cmp(&b.load())));
    ranked.into_iter().map(|(cell, _)| cell).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holding(of_site: usize, others: usize, cores_each: f64) -> Occupancy {
        let mut cell = Occupancy::default();
        (0..of_site + others).for_each(|number| cell.add(number < of_site, 1e6, cores_each));
        cell
    }

    #[test]
    fn a_site_fills_one_cell_and_then_goes_where_there_is_least() {
        let first = |cells: &[Occupancy]| rank_cells(cells)[0].0;
        let empty = Occupancy::default();
        assert_eq!(first(&[empty, holding(15, 0, 0.0), empty]), 1);
        assert_eq!(first(&[holding(0, 3, 0.0), holding(16, 0, 0.0), holding(0, 2, 0.0)]), 2);
        assert_eq!(first(&[holding(18, 0, 0.0), holding(9, 8, 0.0)]), 1);
        assert_eq!(first(&[holding(3, 0, 0.7), empty]), 1, "three sessions can fill a cell with their work");
        assert_eq!(first(&[Occupancy { unavailable: 1, ..holding(3, 0, 0.0) }, holding(0, 30, 0.0)]), 1);
    }

    #[test]
    fn a_process_is_read_as_it_is_written() {
        for text in ["h7", "h7.2"] {
            let process: ProcessId = text.parse().unwrap();
            assert_eq!(process.to_string(), text);
            assert_eq!(process.number().parse(), Ok(process));
            assert_eq!(ProcessId::at_index(process.index(9), 9), process);
        }
        assert!("7.".parse::<ProcessId>().is_err());
    }
}
