//! Divides the links among a donor's shipments: earliest deadline first, and no faster than needed.
//!
//! Bases for one receiver go one after another, at the rate that all of them need together. Sending them
//! concurrently would load the links equally, but each base would be older on arrival, and all their cuts would
//! be in memory at once.
//!
//! - A donor sends one receiver's bases one after another, at the rate that all their deadlines need. Those that go over
//!   parallel links also go one after another. Once a base has been cut, only a voter's base or a late one may overtake it. A
//!   successor's late base goes before any standby's. On busy links, bases queue.
//! - If the donor is lost, the next starts again, since no two cut the same bytes. But if over half had arrived, and had
//!   taken over 7 s, it sends only the pages that differ from those.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use statite_protocol::HostId;

/// A shipment aims to be done when this share of its time is still left.
const SLACK: f64 = 0.3;

/// Something that shipments share. Rates and capacities are in bytes per second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Resource {
    Link {
        from: HostId,
        to: HostId,
    },
    /// What a peer's deadlines need, and its throttle allows.
    Peer(HostId),
}

pub(crate) struct Demand {
    pub rate: f64,
    pub uses: Vec<(Resource, f64)>,
    /// Its receiver is not keeping up, so others may count on what it is granted.
    pub stalled: bool,
}

/// Whether only the slack remains, for a shipment that was given `whole` time and has `left` of it left.
pub(crate) fn is_late(whole: Duration, left: Duration) -> bool {
    timely_rate(1, whole, left).is_infinite()
}

/// The least rate at which shipments, sent one after another in order of deadline, all keep their
/// slack. Each is given as its remaining bytes, its whole time, and the time that is left.
pub(crate) fn needed_together(shipments: impl Iterator<Item = (u64, Duration, Duration)>) -> f64 {
    let mut ahead = 0;
    let need = |(remaining, whole, left)| {
        ahead += remaining;
        timely_rate(ahead, whole, left)
    };
    shipments.map(need).fold(0.0, f64::max)
}

fn timely_rate(bytes: u64, whole: Duration, left: Duration) -> f64 {
    let time = left.as_secs_f64() - SLACK * whole.as_secs_f64();
    if time > 0.0 { bytes as f64 / time } else { f64::INFINITY }
}

/// The rate for each demand. They must be sorted by priority, highest first.
pub(crate) fn allot(demands: &[Demand]) -> Vec<f64> {
    let mut taken = BTreeMap::<Resource, f64>::new();
    let grant = |demand: &Demand| {
        let room = demand.uses.iter().map(|(used, capacity)| capacity - taken.get(used).unwrap_or(&0.0));
        let rate = room.fold(demand.rate, f64::min).max(0.0);
        for (used, _) in demand.uses.iter().filter(|_| !demand.stalled) {
            *taken.entry(*used).or_default() += rate;
        }
        rate
    };
    demands.iter().map(grant).collect()
}

/// The instant `within` from now. It is capped at a day, so that a peer cannot make it overflow.
pub(crate) fn deadline(within: Duration) -> Instant {
    Instant::now() + within.min(Duration::from_secs(24 * 60 * 60))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A demand on links of capacity 100, each named by the host at which it ends.
    fn demand(rate: f64, links: &[u32]) -> Demand {
        let link = |&to| (Resource::Link { from: HostId(0), to: HostId(to) }, 100.0);
        Demand { rate, uses: links.iter().map(link).collect(), stalled: false }
    }

    #[test]
    fn the_earliest_deadline_is_served_first_on_every_link_that_it_crosses() {
        let demands = [demand(70.0, &[1, 2]), demand(70.0, &[2, 3]), demand(90.0, &[3]), demand(5.0, &[2])];
        assert_eq!(allot(&demands), [70.0, 30.0, 70.0, 0.0]);
    }

    #[test]
    fn a_stalled_shipment_does_not_starve_later_ones() {
        let stalled = Demand { stalled: true, ..demand(f64::INFINITY, &[1]) };
        assert_eq!(allot(&[stalled, demand(60.0, &[1])]), [100.0, 60.0]);
    }

    #[test]
    fn a_later_shipment_must_also_make_up_for_those_ahead_of_it() {
        let due_in = |seconds| (700, Duration::from_secs(seconds), Duration::from_secs(seconds));
        assert_eq!(needed_together([due_in(10), due_in(100)].into_iter()), 100.0);
        assert_eq!(needed_together([due_in(10), due_in(10), due_in(100)].into_iter()), 200.0);
    }

    #[test]
    fn a_shipment_trickles_until_its_slack_is_all_that_is_left() {
        let rate = |left| timely_rate(700_000_000, Duration::from_secs(100), Duration::from_secs(left));
        assert_eq!([rate(100), rate(40), rate(29)], [1e7, 7e7, f64::INFINITY]);
    }
}
