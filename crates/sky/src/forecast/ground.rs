//! What handovers through a site add to its ground links. A client's inputs are taken to be as large as its log.

use std::time::Duration;

use super::{Demand, Hop, Stay};
use crate::ids::SkyTime;
use crate::sky::Sky;

/// For how long before its fence a session's log is forwarded.
const OPEN_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GroundUse {
    /// How many go through a site.
    pub handovers: usize,
    /// Their bytes on the ground links, down and up, over those of clients.
    pub growth: f64,
    /// The most that is taken of the link up to a successor at a fence, by copies and by its own clients.
    pub peak_share: f64,
}

impl GroundUse {
    pub(super) fn of(sky: &Sky, demand: &Demand, stays: &[Stay]) -> Option<Self> {
        let forwarded: Vec<(&Stay, Hop)> = stays
            .iter()
            .filter_map(|stay| Some((stay, stay.hop.filter(|hop| hop.forwarded_mbit > 0.0)?)))
            .collect();
        let inputs_mbit = |stay: &Stay| demand.sessions[stay.session].log_mbit;
        let uplink_mbit = |&(stay, hop): &(&Stay, Hop)| {
            let covers = |from: SkyTime, until: SkyTime| (from..=until).contains(&stay.until);
            let copies = forwarded.iter().filter(|(other, its)| {
                (other.site, its.to) == (stay.site, hop.to)
                    && covers(other.until.saturating_sub(OPEN_FOR), other.until)
            });
            let clients = stays
                .iter()
                .filter(|it| (it.site, it.host) == (stay.site, hop.to) && covers(it.from, it.until));
            copies.map(|(_, hop)| hop.forwarded_mbit).chain(clients.map(inputs_mbit)).sum::<f64>()
        };
        let peak_mbit = forwarded.iter().map(uplink_mbit).reduce(f64::max)?;
        let added: f64 =
            forwarded.iter().map(|(_, hop)| 2.0 * hop.forwarded_mbit * OPEN_FOR.as_secs_f64()).sum();
        let usual: f64 =
            stays.iter().map(|stay| inputs_mbit(stay) * (stay.until - stay.from).as_secs_f64()).sum();
        let peak_share = peak_mbit * 1e6 / sky.ground_bits_per_second() as f64;
        Some(Self { handovers: forwarded.len(), growth: added / usual, peak_share })
    }
}
