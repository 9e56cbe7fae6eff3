//! What a host costs for the traffic that other sessions have booked on its links.
//!
//! Every session of a region finds the same few hosts nearest. Each of those has four links, which all the logs that it
//! sends and all the bases that it gets must cross.

use super::{Planner, cost};
use crate::advice::Situation;
use crate::booking::Claim;
use crate::ids::HostId;

/// A session sends about one base in this much orbit time.
const STAY_S: f64 = 120.0;

impl Planner<'_> {
    /// The log, and a base spread over a stay.
    pub(super) fn traffic(&self, situation: &Situation) -> u64 {
        let bases = situation.state_bytes as f64 * self.timing.speedup / STAY_S;
        situation.log_bytes_per_second.saturating_add(bases as u64)
    }

    /// The price of `host` as the successor.
    pub(super) fn crowding(&self, situation: &Situation, host: HostId) -> f64 {
        let Some(capacity) = self.geometry.link_bytes_per_second(host) else { return 0.0 };
        let is_chosen = situation.successor == Some(host);
        // Its base is on the way or there, and another would only add to the traffic.
        if situation.fetch_of(host).is_some() || (is_chosen && situation.has_base(host)) {
            return 0.0;
        }
        // If all that have chosen a host counted each other, they would all leave it together.
        let counts = |other: u64, claim: &Claim| claim.is_firm || other < situation.salt;
        let others = situation
            .bookings
            .claims_on(host)
            .iter()
            .filter(|&&(other, ref claim)| other != situation.salt && counts(other, claim));
        let share = others.map(|(_, claim)| claim.bytes_per_second as f64).sum::<f64>() / capacity;
        cost::crowded_host(share)
    }
}
