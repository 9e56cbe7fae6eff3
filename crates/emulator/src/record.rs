//! What the emulator saw, and how well it kept up. Records of several machines merge into one.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::LinkId;
use crate::lane_bytes::Bytes;

/// Packets that were not delivered, by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drops {
    /// The sky had no window or path for them.
    pub no_path: u64,
    /// Random loss, bursts of loss and links that are down, as the settings ask.
    pub lost: u64,
    /// A rule, or a terminal's change of address.
    pub fault: u64,
    /// An emulated link's queue was full.
    pub queue_full: u64,
    /// Larger than the MTU.
    pub too_big: u64,
    /// From or to nobody in the run.
    pub stray: u64,
    /// The emulator itself was overloaded: its sockets, its memory or the trunk to another machine were full, or a send
    /// failed.
    pub overload: u64,
}

/// A histogram of how late trains were sent: counts by microseconds, to two significant digits.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lateness(BTreeMap<u64, u64>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkRecord {
    pub link: LinkId,
    pub bytes_per_second: u64,
    pub carried: Bytes,
    /// What met a full queue.
    #[serde(default)]
    pub dropped: Bytes,
    pub longest_wait_ms: f64,
    /// What it carried, by second of the sky's schedule. To stay small, this has only the busiest
    /// second and those in which one machine used at least a twentieth of the link.
    pub busy_seconds: BTreeMap<u32, Bytes>,
}

/// The real network between machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrunkRecord {
    pub datagrams_received: u64,
    /// Sent to a machine that was listening before and after, and never received.
    pub datagrams_lost: u64,
    /// For each machine, the median over its peers of the least round trip lately seen.
    pub round_trips_ms: Vec<f64>,
}

/// What has passed between this machine and one other, over some time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerTraffic {
    /// Sent and received.
    pub datagrams: u64,
    pub bytes_sent: u64,
    /// The longest that the network took to bring a datagram of the live lane.
    pub worst_delay: std::time::Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub packets_delivered: u64,
    pub drops: Drops,
    pub live_lateness: Lateness,
    pub bulk_lateness: Lateness,
    /// By second of the sky's schedule, what hosts sent to hosts, counted once however far it went.
    pub between_hosts: Vec<Bytes>,
    /// By second of the sky's schedule, what went up from and down to the sites.
    pub ground: Vec<Bytes>,
    /// How many of the `ground` bytes were forwarders'.
    #[serde(default)]
    pub forwarded_bytes: u64,
    /// By second of the sky's schedule, the worst lateness of a live packet in microseconds.
    pub worst_lateness_us: Vec<u64>,
    pub links: Vec<LinkRecord>,
    pub trunk: TrunkRecord,
}

impl Record {
    /// The largest share of any link's capacity that was used in one second.
    pub fn peak_use(&self) -> f64 {
        self.links.iter().map(LinkRecord::peak_use).fold(0.0, f64::max)
    }

    pub fn merge(&mut self, other: Record) {
        self.packets_delivered += other.packets_delivered;
        self.drops += other.drops;
        self.forwarded_bytes += other.forwarded_bytes;
        self.live_lateness.merge(&other.live_lateness);
        self.bulk_lateness.merge(&other.bulk_lateness);
        merge_series(&mut self.between_hosts, other.between_hosts, AddAssign::add_assign);
        merge_series(&mut self.ground, other.ground, AddAssign::add_assign);
        merge_series(&mut self.worst_lateness_us, other.worst_lateness_us, |ours, theirs| {
            *ours = theirs.max(*ours)
        });
        self.trunk.datagrams_received += other.trunk.datagrams_received;
        self.trunk.datagrams_lost += other.trunk.datagrams_lost;
        self.trunk.round_trips_ms.extend(other.trunk.round_trips_ms);

        self.links.extend(other.links);
        self.links.sort_by_key(|record| record.link);
        self.links.dedup_by(|later, first| {
            let same = later.link == first.link;
            if same {
                first.absorb(later);
            }
            same
        });
    }
}

fn merge_series<T: Clone + Default>(ours: &mut Vec<T>, theirs: Vec<T>, merge: impl Fn(&mut T, T)) {
    ours.resize(ours.len().max(theirs.len()), T::default());
    ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| merge(ours, theirs));
}

impl LinkRecord {
    /// Bytes count when they are admitted, so a second in which the queue grew can show a little over 1.
    pub fn peak_use(&self) -> f64 {
        let peak = self.busy_seconds.values().map(Bytes::total).max().unwrap_or(0);
        peak as f64 / self.bytes_per_second as f64
    }

    fn absorb(&mut self, other: &LinkRecord) {
        self.carried += other.carried;
        self.dropped += other.dropped;
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
        for (&second, &bytes) in &other.busy_seconds {
            *self.busy_seconds.entry(second).or_default() += bytes;
        }
    }
}

impl Lateness {
    pub(crate) fn from_micros(histogram: &Histogram<u64>) -> Self {
        Self(histogram.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value())).collect())
    }

    /// For example, 0.5 gives the median and 1 the maximum.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let rank = (self.0.values().sum::<u64>() as f64 * quantile).ceil() as u64;
        let mut seen = 0;
        self.0.iter().find_map(|(&micros, &count)| {
            seen += count;
            (seen >= rank).then_some(micros as f64 / 1e3)
        })
    }

    pub(crate) fn merge(&mut self, other: &Lateness) {
        for (&micros, &count) in &other.0 {
            *self.0.entry(micros).or_default() += count;
        }
    }
}

impl AddAssign for Drops {
    fn add_assign(&mut self, other: Self) {
        self.no_path += other.no_path;
        self.lost += other.lost;
        self.fault += other.fault;
        self.queue_full += other.queue_full;
        self.too_big += other.too_big;
        self.stray += other.stray;
        self.overload += other.overload;
    }
}
