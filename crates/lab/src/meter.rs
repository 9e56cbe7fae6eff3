//! Takes the figures of each second: from the checkers, the operating system and the link emulator.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use statite_check::Distribution;
use statite_emulator::{Bytes, LinkRecord};
use statite_sky::ProcessId;

use crate::feed::Second;
use crate::world::World;

/// The peak disk use and number of copies of one process. The two peaks may be at different times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessPeak {
    /// Includes a share of the machine's file pool, in proportion to the disk that the process has in use.
    pub disk_bytes: u64,
    pub copies: usize,
}

/// Only of the processes that have held a copy.
pub(crate) type Peaks = BTreeMap<ProcessId, ProcessPeak>;

pub(crate) fn read(world: &World, peaks: &mut Peaks) -> Second {
    let (mut second, mut latencies) = (Second::default(), Distribution::default());
    for session in &world.sessions {
        let mut progress = session.gauges.progress.lock();
        second.offered += progress.offered;
        second.served += progress.served;
        second.sources.push(progress.source);
        latencies.merge(&std::mem::take(&mut progress.latencies));
    }
    second.latency_ms = latencies.spread_ms();

    let started = world.testbed.hosts.all();
    let hosts = started.iter();
    let usages: Vec<_> = hosts.clone().map(|host| host.usage()).collect();
    second.usage = usages.iter().copied().sum();
    second.usage.file_pool_bytes = hosts.clone().next().map_or(0, |host| host.disk.file_pool_bytes());
    let with_pooled_files = 1.0 + second.usage.file_pool_bytes as f64 / second.usage.disk_bytes.max(1) as f64;
    for (host, usage) in hosts.clone().zip(usages).filter(|(host, _)| host.copies() > 0) {
        let now = ProcessPeak {
            disk_bytes: (usage.disk_bytes as f64 * with_pooled_files) as u64,
            copies: host.copies(),
        };
        let peak = peaks.entry(world.fleet.in_run(host.id)).or_insert(now);
        (peak.disk_bytes, peak.copies) = (peak.disk_bytes.max(now.disk_bytes), peak.copies.max(now.copies));
    }
    second.down = hosts.filter(|host| !host.is_up()).map(|host| host.id.host).collect();
    second.down.dedup();

    let (links, now) = (world.testbed.emulator.record(), world.testbed.clock.now());
    second.live_bytes = links.between_hosts.iter().map(|bytes| bytes.live).sum();
    second.bulk_bytes = links.between_hosts.iter().map(|bytes| bytes.bulk).sum();
    let last_whole = (now.as_secs() as u32).saturating_sub(1);
    let used = |link: &LinkRecord| link.busy_seconds.get(&last_whole).map_or(0, Bytes::total) as f64;
    second.link_use =
        links.links.iter().map(|link| used(link) / link.bytes_per_second as f64).fold(0.0, f64::max);
    second
}

impl Second {
    pub fn usage_at(&self, at_s: f64) -> statite_check::Usage {
        let crate::Usage { cpu_s, memory_bytes, disk_bytes, file_pool_bytes, open_files } = self.usage;
        let link_bytes = self.live_bytes + self.bulk_bytes;
        statite_check::Usage {
            at_s,
            link_bytes,
            cpu_s,
            memory_bytes,
            disk_bytes,
            file_pool_bytes,
            open_files,
        }
    }
}
