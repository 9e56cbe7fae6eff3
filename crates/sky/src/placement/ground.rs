//! When a handover counts as far, and what it costs to make it through the site.

use super::cost;
use super::neighbourhood::Neighbourhood;
use super::timing::Timing;
use crate::config::FarHandovers;
use crate::geometry::{Geometry, Pass};
use crate::ids::{HostId, SiteId};

/// A handover is left alone if its light time cannot make a longer pause than this.
const PLAIN_PAUSE_MS: f64 = 7.5;
/// What a crossing takes besides its pause: the base of the voter near the successor.
const PREPARING: f64 = cost::BASE;
/// For the time that copies of the log take on the ground links, in bits per second that make a price of one.
const GROUND_TIME: f64 = 2.5e9;

/// What one site offers to far handovers.
#[derive(Clone, Copy)]
pub(crate) struct Ground {
    pub site: SiteId,
    pub far_handovers: FarHandovers,
    pub bits_per_second: f64,
}

impl Ground {
    /// The light time from one host to another through the forwarder.
    pub(super) fn delay_ms(self, geometry: &dyn Geometry, hosts: [HostId; 2], t: f64) -> Option<f64> {
        let legs = hosts.into_iter().map(|host| geometry.ground_ms(host, self.site, t));
        (self.far_handovers == FarHandovers::Forwarded).then(|| legs.sum())?
    }

    /// What to add to the price of a hop if it is a crossing, whose pause may be shorter than its hop.
    pub(super) fn surcharge(
        self,
        geometry: &dyn Geometry,
        timing: &Timing,
        from: Pass,
        near: &Neighbourhood,
        to: Pass,
    ) -> f64 {
        let (set, hop_ms) = (from.set, near.hop_ms(to.host));
        if to.rise >= set || to.host == from.host || !self.is_far(near, to.host) {
            return 0.0;
        }
        let last_fence = (set - timing.retry).max(to.rise.midpoint(set));
        let across_ms =
            self.delay_ms(geometry, [from.host, to.host], last_fence).map_or(hop_ms, |ms| ms.min(hop_ms));
        // Two bases and two logs take the mesh in any case.
        let mesh = 4.0 * cost::PER_MS_AWAY * hop_ms;
        let ground = if across_ms < hop_ms { GROUND_TIME / self.bits_per_second } else { 0.0 };
        cost::hop(across_ms) + PREPARING + mesh + ground - cost::hop(hop_ms)
    }

    pub(super) fn is_far(self, near: &Neighbourhood, successor: HostId) -> bool {
        self.far_handovers != FarHandovers::Plain
            && 3.0 * near.hop_ms(successor) - 2.0 * near.nearest_ms() > PLAIN_PAUSE_MS
    }
}
