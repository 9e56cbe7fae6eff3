//! The stations that a host's configuration names.

use std::collections::BTreeSet;

use statite_sky::{SiteName, StationId};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct StationList {
    /// Those of every site. None of them is revoked.
    pub listed: BTreeSet<StationId>,
    /// They will never answer again, so no recovery waits for them.
    pub revoked: BTreeSet<StationId>,
}

impl StationList {
    /// The numbers of a site's stations, in rising order.
    pub fn at(&self, site: SiteName) -> impl Iterator<Item = u32> {
        let [first, last] = [0, u32::MAX].map(|number| StationId { site, number });
        self.listed.range(first..=last).map(|station| station.number)
    }

    pub fn revoked_at(&self, site: SiteName) -> impl Iterator<Item = u32> {
        self.revoked.iter().filter(move |station| station.site == site).map(|station| station.number)
    }
}
