//! Takes the figures of each second: from the checkers, the operating system and the link emulator.

use statite_check::Distribution;
use statite_emulator::{Bytes, LinkRecord};

use crate::feed::Second;
use crate::world::World;

pub(crate) fn read(world: &World) -> Second {
    let (mut second, mut latencies) = (Second::default(), Distribution::default());
    for session in &world.sessions {
        let mut progress = session.gauges.progress.lock();
        second.offered += progress.offered;
        second.served += progress.served;
        second.sources.push(progress.source);
        latencies.merge(&std::mem::take(&mut progress.latencies));
    }
    second.latency_ms = latencies.spread_ms();

    let hosts = world.testbed.hosts.values();
    second.usage = hosts.clone().map(|host| host.usage()).sum();
    second.usage.scrap_bytes = hosts.clone().next().map_or(0, |host| host.disk.scrap_bytes());
    second.down = hosts.filter(|host| !host.is_up()).map(|host| host.id).collect();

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
        let crate::Usage { cpu_s, memory_bytes, disk_bytes, scrap_bytes, open_files } = self.usage;
        let link_bytes = self.live_bytes + self.bulk_bytes;
        statite_check::Usage { at_s, link_bytes, cpu_s, memory_bytes, disk_bytes, scrap_bytes, open_files }
    }
}
