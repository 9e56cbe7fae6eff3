//! What one relay thread has counted since it last added to the shared [`Record`].

use std::mem::take;

use hdrhistogram::Histogram;

use crate::clock::{MICROSECOND, Nanos};
use crate::lane_bytes::Bytes;
use crate::path::{Medium, Path};
use crate::{Drops, Lane, Lateness, Record};

const LATEST_MICROS: u64 = 60_000_000;

pub(crate) struct Tally {
    pub drops: Drops,
    lane: Lane,
    delivered: u64,
    between_hosts: u64,
    ground: u64,
    forwarded: u64,
    lateness: Histogram<u64>,
}

impl Tally {
    pub fn new(lane: Lane) -> Self {
        let lateness = Histogram::new_with_max(LATEST_MICROS, 2).expect("the bounds are constants");
        Self {
            drops: Drops::default(),
            lane,
            delivered: 0,
            between_hosts: 0,
            ground: 0,
            forwarded: 0,
            lateness,
        }
    }

    pub fn carried(&mut self, path: &Path, bytes: u64) {
        match path.medium {
            Medium::Laser => self.between_hosts += bytes,
            Medium::Ground => self.ground += bytes,
            Medium::Forwarded => {
                (self.ground, self.forwarded) = (self.ground + bytes, self.forwarded + bytes)
            }
            Medium::Wire | Medium::Site => {}
        }
    }

    pub fn delivered(&mut self, packets: u64, late: Nanos) {
        self.delivered += packets;
        self.lateness.saturating_record(late / MICROSECOND);
    }

    pub fn publish(&mut self, second: u32, record: &mut Record) {
        let in_lane = |bytes| match self.lane {
            Lane::Live => Bytes { live: bytes, bulk: 0 },
            Lane::Bulk => Bytes { live: 0, bulk: bytes },
        };
        record.drops += take(&mut self.drops);
        record.packets_delivered += take(&mut self.delivered);
        *slot(&mut record.between_hosts, second) += in_lane(take(&mut self.between_hosts));
        *slot(&mut record.ground, second) += in_lane(take(&mut self.ground));
        record.forwarded_bytes += take(&mut self.forwarded);
        if self.lateness.is_empty() {
            return;
        }
        let lateness = Lateness::from_micros(&self.lateness);
        match self.lane {
            Lane::Live => {
                record.live_lateness.merge(&lateness);
                let worst = slot(&mut record.worst_lateness_us, second);
                *worst = self.lateness.max().max(*worst);
            }
            Lane::Bulk => record.bulk_lateness.merge(&lateness),
        }
        self.lateness.reset();
    }
}

fn slot<T: Clone + Default>(series: &mut Vec<T>, second: u32) -> &mut T {
    series.resize(series.len().max(second as usize + 1), T::default());
    &mut series[second as usize]
}
