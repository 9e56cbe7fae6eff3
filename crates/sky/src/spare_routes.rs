//! The routes that a base may take where links honour marks, and the mark that selects each.

use crate::ids::HostId;
use crate::routing::Route;
use crate::{Sky, SkyTime};

/// A spare route crosses at most this many links more than the quickest. Going round in a grid takes eight.
const MOST_EXTRA_LINKS: usize = 8;
/// Lower Effort (RFC 8622), and then three code points of the pool for local use (RFC 2474).
const CODE_POINTS: [u8; RouteNumber::COUNT] = [1, 3, 7, 11];

/// A place in the list that [`Sky::base_routes`] gives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouteNumber(u8);

impl RouteNumber {
    pub const COUNT: usize = 4;
    pub const QUICKEST: Self = Self(0);
    pub const ALL: [Self; Self::COUNT] = [Self(0), Self(1), Self(2), Self(3)];

    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The mark of a packet that takes this route, and waits for all that is not marked.
    pub fn dscp(self) -> u8 {
        CODE_POINTS[self.index()]
    }

    pub fn from_dscp(dscp: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|route| route.dscp() == dscp)
    }
}

impl Sky {
    /// The quickest route that avoids the links that are `down`. If links honour marks, up to three more follow it, each
    /// the quickest that shares no link with those before. Each is searched for only when it is asked for.
    pub fn base_routes(
        &self,
        from: HostId,
        to: HostId,
        t: SkyTime,
        down: &[[HostId; 2]],
    ) -> impl Iterator<Item = Route> + use<'_> {
        let (mut taken, mut quickest) = (down.to_vec(), None);
        let routes = std::iter::from_fn(move || {
            let route = self.route_around(from, to, t, &taken)?;
            let width = route.links.iter().map(|link| link.bits_per_second).min().unwrap_or(0);
            let (least_links, full_width) = *quickest.get_or_insert((route.links.len(), width));
            taken.extend(route.links.iter().map(|link| [link.from, link.to]));
            // A thin link would gain this base little, and is needed by those that have no other way.
            (route.links.len() <= least_links + MOST_EXTRA_LINKS && 2 * width >= full_width).then_some(route)
        });
        routes.take(if self.has_link_priority() && from != to { RouteNumber::COUNT } else { 1 })
    }

    /// How many routes a mark can select. None, if the links honour no marks.
    pub fn marked_routes(&self, from: HostId, to: HostId, t: SkyTime) -> usize {
        if self.has_link_priority() { self.base_routes(from, to, t, &[]).count() } else { 0 }
    }

    /// The route of a packet that has this number's mark. If there are too few routes, it takes the last.
    pub fn marked_route(
        &self,
        (from, to): (HostId, HostId),
        number: RouteNumber,
        t: SkyTime,
        down: &[[HostId; 2]],
    ) -> Option<Route> {
        self.base_routes(from, to, t, down).take(number.index() + 1).last()
    }
}
