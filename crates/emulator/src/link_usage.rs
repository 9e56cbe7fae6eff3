//! Each link's use, second by second.

use std::collections::BTreeMap;

use crate::lane_bytes::Bytes;
use crate::link::Link;
use crate::{LinkId, LinkRecord};

/// A second is recorded if this machine used at least 1/`BUSY` of the link's capacity, or if other machines used half.
/// Many small loads can fill a link.
const BUSY: u64 = 20;

/// One link's use over time.
#[derive(Default)]
pub(crate) struct LinkUsage {
    at_last_second: Bytes,
    busiest: (u32, Bytes),
    busy_seconds: BTreeMap<u32, Bytes>,
}

pub(crate) type LinkUsages = BTreeMap<LinkId, LinkUsage>;

impl LinkUsage {
    pub fn close_second(&mut self, second: u32, link: &Link) {
        let carried = link.carried();
        let bytes = carried - std::mem::replace(&mut self.at_last_second, carried);
        if bytes.total() > self.busiest.1.total() {
            self.busiest = (second, bytes);
        }
        let is_busy_elsewhere = link.take_peak_elsewhere() * 2 >= link.bytes_per_second;
        if bytes.total() * BUSY >= link.bytes_per_second || (is_busy_elsewhere && bytes.total() > 0) {
            self.busy_seconds.insert(second, bytes);
        }
    }

    pub fn record(&self, link: &Link, second: u32) -> LinkRecord {
        let carried = link.carried();
        let mut busy_seconds = self.busy_seconds.clone();
        let unfinished = (second, carried - self.at_last_second);
        let (second, bytes) = std::cmp::max_by_key(self.busiest, unfinished, |(_, bytes)| bytes.total());
        busy_seconds.insert(second, bytes);
        LinkRecord {
            link: link.id,
            bytes_per_second: link.bytes_per_second,
            carried,
            dropped: link.dropped(),
            longest_wait_ms: link.longest_wait() as f64 / 1e6,
            busy_seconds,
        }
    }
}
