//! The question that a source asks about placement, and the answer it gets.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::busy::BusyShares;
use crate::site_name::SiteName;

/// A satellite, numbered from zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HostId(pub u32);

/// A site's position in one sky's list of sites. Editing the list changes it, so whatever is stored
/// or sent between hosts holds a [`SiteName`] instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(pub u32);

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "h{}", self.0)
    }
}

impl fmt::Display for SiteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "site{}", self.0)
    }
}

/// Real time since the sky's schedule began. A sped-up sky has shorter windows, not faster seconds.
pub type SkyTime = Duration;

/// What a source knows about one of its sessions.
#[derive(Clone, Debug, PartialEq)]
pub struct Situation {
    pub site: SiteName,
    /// Differs between sessions, so that they spread over equally good hosts and instants.
    pub salt: u64,
    /// The host that leads now. After an election it may be out of range.
    pub source: HostId,
    /// How long it has led.
    pub tenure: Duration,
    /// The other members, learners included. Keeping one costs nothing; a new one costs a base.
    pub members: Vec<HostId>,
    /// The successor advised last time. It stays the choice while it is still a good one.
    pub successor: Option<HostId>,
    /// That successor has a copy which is in step.
    pub successor_is_hot: bool,
    /// The state of all the source's sessions that are bound for that successor, and so share its links.
    pub convoy_bytes: u64,
    /// Hosts that are down, too slow, draining or full. If the source is one, it must leave now.
    pub avoid: Vec<HostId>,
    /// How hard the hosts that have been measured would have to work for it.
    pub busy: BusyShares,
    /// An operator wants the session on this host as soon as it can be.
    pub pinned: Option<HostId>,
}

/// Where a session should be. Durations count from the moment of asking.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Advice {
    /// The next planned handover, if the sky offers one. It may bridge a gap in coverage.
    pub next: Option<Move>,
    /// The two hosts that should vote beside the source now, most needed first; fewer only if no
    /// more can be reached. The successor appears here once it is time to start seeding it.
    pub crew: Vec<HostId>,
    /// Hosts that will be wanted in `crew` so soon that their bases should set out now.
    pub upcoming: Vec<HostId>,
    /// The member of `crew` that should take over after abrupt loss.
    pub standby: Option<HostId>,
    /// Every host in range of the site, with the time until it sets.
    pub in_range: Vec<(HostId, Duration)>,
    /// For each host in `crew` or `upcoming`, the time within which it needs its base.
    pub seed_within: Vec<(HostId, Duration)>,
    /// For each host in `crew` that is not a member yet, whom it had best get its base from, best first.
    pub donors: Vec<(HostId, Vec<HostId>)>,
}

/// A planned handover.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move {
    pub to: HostId,
    /// The time until the fence should fall; zero once it is due.
    pub after: Duration,
    /// The time until it must have fallen, whether or not the successor is quite ready.
    pub latest: Duration,
}
