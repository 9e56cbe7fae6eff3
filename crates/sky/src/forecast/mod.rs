//! What a scenario's sky will do to its sessions, worked out without running anything.
//!
//! A forecast follows the same advice that hosts follow, with a runtime that never fails
//! ([`simulation`]), and adds up what that asks of hosts ([`load`]) and [`links`].

mod ground;
mod links;
mod load;
mod picture;
mod simulation;
mod tables;
mod verdict;

use std::ops::{Add, Range, Sub};
use std::sync::Arc;
use std::time::Duration;

pub use self::ground::GroundUse;
pub use self::verdict::Verdict;
use crate::cells::CellId;
use crate::ids::{HostId, SiteId, SkyTime};
use crate::sky::Sky;

/// An amount of each thing that a host can run out of.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Resources {
    pub cores: f64,
    pub memory_mib: f64,
    /// Logs and bases together, and then each alone.
    pub disk_mib: f64,
    pub log_disk_mib: f64,
    pub base_disk_mib: f64,
}

impl Resources {
    fn zip(self, other: Self, f: fn(f64, f64) -> f64) -> Self {
        Self {
            cores: f(self.cores, other.cores),
            memory_mib: f(self.memory_mib, other.memory_mib),
            disk_mib: f(self.disk_mib, other.disk_mib),
            log_disk_mib: f(self.log_disk_mib, other.log_disk_mib),
            base_disk_mib: f(self.base_disk_mib, other.base_disk_mib),
        }
    }

    fn max(self, other: Self) -> Self {
        self.zip(other, f64::max)
    }
}

impl Add for Resources {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, f64::add)
    }
}

impl Sub for Resources {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, f64::sub)
    }
}

/// What one session asks of the sky.
#[derive(Clone, Debug, PartialEq)]
pub struct SessionDemand {
    pub site: SiteId,
    pub salt: u64,
    pub cell: CellId,
    /// What each copy takes on a host of speed 1.
    pub copy: Resources,
    /// The size of a base on the wire.
    pub base_mib: f64,
    /// The rate of the log to each member.
    pub log_mbit: f64,
}

/// Whether one of this host's processes can hold all these sessions, which are indices into [`Demand::sessions`].
pub type Admission = Arc<dyn Fn(HostId, &[usize]) -> bool + Send + Sync>;

/// What a scenario asks of the sky.
#[derive(Clone)]
pub struct Demand {
    pub sessions: Vec<SessionDemand>,
    /// How far to look, in real time.
    pub duration: Duration,
    /// `None` if hosts have no limits.
    pub admission: Option<Admission>,
    pub drains: Vec<Drain>,
}

/// A time for which an operator withdraws hosts.
#[derive(Clone, Debug, PartialEq)]
pub struct Drain {
    pub hosts: Drained,
    pub during: Range<SkyTime>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Drained {
    Hosts(Vec<HostId>),
    /// The plane in which this session's source is when the drain begins.
    PlaneOf(usize),
}

/// The outcome of following placement's advice for a while.
#[derive(Clone, Debug, Default)]
pub struct Forecast {
    pub duration: Duration,
    pub speedup: f64,
    /// In order of session, then of time.
    pub stays: Vec<Stay>,
    /// In order of their beginning.
    pub placements: Vec<Placement>,
    /// One for each site that has sessions.
    pub sites: Vec<SiteOutlook>,
    /// Every host that holds a copy at some time, busiest first.
    pub hosts: Vec<HostPeak>,
    /// Every link that carries something, busiest first.
    pub links: Vec<LinkPeak>,
    /// The most that all hosts together hold at one time.
    pub fleet_peak: Resources,
    /// How many bases are shipped, not counting the first members of each session.
    pub bases: usize,
    /// How often a host declines a copy.
    pub declined: usize,
    /// How many successors get their base less than 4 s before their source sets.
    pub late_successors: usize,
    /// What forwarders add to the ground links, if any handover goes through one.
    pub ground: Option<GroundUse>,
}

/// The time for which one host holds a copy of one session.
#[derive(Clone, Debug, PartialEq)]
pub struct Placement {
    /// An index into [`Demand::sessions`].
    pub session: usize,
    pub host: HostId,
    pub from: SkyTime,
    /// When its base has arrived. A session's first members need none, so theirs is `from`.
    pub seeded: SkyTime,
    pub until: SkyTime,
}

/// One session's time on one source.
#[derive(Clone, Debug, PartialEq)]
pub struct Stay {
    /// An index into [`Demand::sessions`].
    pub session: usize,
    pub site: SiteId,
    pub host: HostId,
    pub from: SkyTime,
    pub until: SkyTime,
    /// The handover that ends it, unless the forecast ends first.
    pub hop: Option<Hop>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hop {
    pub to: HostId,
    pub delay: Duration,
    /// How many links it crosses.
    pub links: usize,
    /// The pause that light time alone causes: the hop, and the change in the ways to the ground
    /// and to the nearest voter. It is not defined across a gap in coverage.
    pub pause: Option<Duration>,
    /// The rate of the copies of the log that go through the site around the fence.
    pub forwarded_mbit: f64,
}

/// How one site fares. Times are real seconds, summed over its sessions.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SiteOutlook {
    pub site: SiteId,
    pub sessions: usize,
    /// The stretches in which no host is in range.
    pub gaps: Vec<(SkyTime, SkyTime)>,
    pub session_s: f64,
    /// With some host in range.
    pub covered_s: f64,
    /// With the source in range.
    pub served_s: f64,
    /// With a hot standby in range as well.
    pub standby_s: f64,
    /// With two hosts in range, so that there could have been a standby.
    pub standby_offered_s: f64,
    /// With one, two and three of the voters in the plane that holds most of them.
    pub plane_s: [f64; 3],
}

/// The most that one host holds, in all its cells. The peaks need not fall together.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct HostPeak {
    pub host: HostId,
    pub copies: usize,
    pub sources: usize,
    pub needs: Resources,
    /// When it holds most copies.
    pub at: SkyTime,
}

/// The most that one direction of one link carries. Each base is paced evenly to its deadline, and
/// when that asks too much of a link, bases share what logs leave.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkPeak {
    pub from: HostId,
    pub to: HostId,
    pub capacity_mbit: f64,
    /// Logs alone, which cannot wait.
    pub live_mbit: f64,
    /// Logs and bases.
    pub total_mbit: f64,
    /// For how many real seconds more is asked of it than it can carry.
    pub full_s: f64,
}

impl Sky {
    pub fn forecast(&self, demand: &Demand) -> Forecast {
        simulation::run(self, demand)
    }
}

impl Forecast {
    /// The delay of every planned hop in milliseconds, at one site or at all, shortest first.
    pub fn hops_ms(&self, site: Option<SiteId>) -> Sorted {
        let stays = self.stays.iter().filter(|stay| site.is_none_or(|site| site == stay.site));
        Sorted::new(stays.filter_map(|stay| Some(stay.hop?.delay.as_secs_f64() * 1e3)))
    }

    /// The least pause of every planned handover in milliseconds.
    pub fn pauses_ms(&self) -> Sorted {
        Sorted::new(self.stays.iter().filter_map(|stay| Some(stay.hop?.pause?.as_secs_f64() * 1e3)))
    }

    /// The length in real seconds of every stay that begins and ends with a handover.
    pub fn stays_s(&self) -> Sorted {
        let whole =
            self.stays.windows(2).filter(|pair| pair[0].session == pair[1].session && pair[1].hop.is_some());
        Sorted::new(whole.map(|pair| (pair[1].until - pair[1].from).as_secs_f64()))
    }

    /// The share of all session time that `part` picks out.
    pub fn share(&self, part: impl Fn(&SiteOutlook) -> f64) -> f64 {
        let whole: f64 = self.sites.iter().map(|site| site.session_s).sum();
        self.sites.iter().map(part).sum::<f64>() / whole.max(f64::MIN_POSITIVE)
    }

    /// The most of each resource that any host needs in this forecast.
    pub fn host_needs(&self) -> Resources {
        self.hosts.iter().fold(Resources::default(), |most, host| most.max(host.needs))
    }
}

/// A sample in ascending order.
#[derive(Clone, Debug, PartialEq)]
pub struct Sorted(Vec<f64>);

impl Sorted {
    fn new(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        Self(values)
    }

    pub fn values(&self) -> &[f64] {
        &self.0
    }

    /// By nearest rank.
    pub fn quantile(&self, q: f64) -> Option<f64> {
        self.0.get(((q * self.0.len() as f64).ceil() as usize).saturating_sub(1)).copied()
    }

    pub fn share_under(&self, limit: f64) -> Option<f64> {
        (!self.0.is_empty())
            .then(|| self.0.partition_point(|&value| value < limit) as f64 / self.0.len() as f64)
    }
}
