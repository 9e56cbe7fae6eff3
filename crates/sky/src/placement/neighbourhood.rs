//! The light time from one host to each host near it.

use std::sync::Arc;

use super::cost;
use crate::geometry::Geometry;
use crate::ids::HostId;

/// Hosts further apart than this are all equally bad choices, so the search for paths stops here.
const SEARCH_MS: f64 = 20.0;
/// The delay that is assumed for a host beyond the search.
const BEYOND_MS: f64 = 50.0;

/// The delays from one host to those around it, sorted by host.
#[derive(Clone)]
pub(super) struct Neighbourhood(Arc<[(HostId, f32)]>);

impl Neighbourhood {
    pub fn of(geometry: &dyn Geometry, host: HostId, t: f64) -> Self {
        let mut near: Vec<_> =
            geometry.near(host, t, SEARCH_MS).into_iter().map(|(to, ms)| (to, ms as f32)).collect();
        near.sort_unstable_by_key(|&(to, _)| to);
        Self(near.into())
    }

    pub fn hop_ms(&self, to: HostId) -> f64 {
        self.0.binary_search_by_key(&to, |&(host, _)| host).map_or(BEYOND_MS, |i| f64::from(self.0[i].1))
    }

    pub fn nearest_ms(&self) -> f64 {
        self.0.iter().map(|&(_, ms)| f64::from(ms)).fold(cost::FAR_MS, f64::min)
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.0.iter().map(|&(host, _)| host)
    }
}
