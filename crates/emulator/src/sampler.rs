//! The thread that watches the links: it records their use, and shares them with other machines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::clock::{Clock, MILLISECOND, Nanos, SECOND};
use crate::emulator::Shared;
use crate::link::Link;
use crate::trunk::{Load, Trunks};
use crate::{Bytes, LinkId, LinkRecord};

const PERIOD: Nanos = 100 * MILLISECOND;
/// A second is recorded if it used one part in this many of the link.
const BUSY: u64 = 20;
/// Other machines hear of a load if it is one part in this many of the link.
const NOTICEABLE: u64 = 500;

/// One link's use over time.
#[derive(Default)]
pub(crate) struct Watch {
    at_last_period: u64,
    at_last_second: Bytes,
    busiest: (u32, Bytes),
    busy_seconds: BTreeMap<u32, Bytes>,
}

pub(crate) type Watches = BTreeMap<LinkId, Watch>;

pub(crate) fn run(shared: &Shared) {
    let mut last = shared.clock.now();
    while !shared.stopping.load(Relaxed) {
        std::thread::sleep(Duration::from_nanos(PERIOD - shared.clock.phase(shared.clock.now(), PERIOD)));
        let now = shared.clock.now();
        let links = shared.links.all();
        let mut watches = shared.watches.lock();
        if let Some(trunks) = &shared.trunks {
            trunks.beacon(&loads(&links, &mut watches, now - last, &shared.clock), &shared.clock);
            share(&links, trunks, now);
        }
        // Seconds are closed on the sky's schedule, so that they are the same seconds on every machine.
        if shared.clock.phase(last, SECOND) + (now - last) >= SECOND {
            for link in &links {
                watches.entry(link.id).or_default().close_second(shared.second(last), link);
            }
        }
        last = now;
    }
}

fn loads(links: &[Arc<Link>], watches: &mut Watches, elapsed: Nanos, clock: &Clock) -> Vec<Load> {
    let load = |link: &Arc<Link>| {
        let carried = link.carried().total();
        let before = std::mem::replace(&mut watches.entry(link.id).or_default().at_last_period, carried);
        let bytes_per_second = ((carried - before) as f64 * SECOND as f64 / elapsed as f64) as u64;
        let load = Load { link: link.id, bytes_per_second, backlog: link.backlog(|| clock.now()) };
        (bytes_per_second * NOTICEABLE >= link.bytes_per_second).then_some(load)
    };
    links.iter().filter_map(load).collect()
}

fn share(links: &[Arc<Link>], trunks: &Trunks, now: Nanos) {
    let mut elsewhere = trunks.loads_elsewhere(now);
    for link in links {
        link.share_with(&mut elsewhere.remove(&link.id).unwrap_or_default());
    }
}

impl Watch {
    fn close_second(&mut self, second: u32, link: &Link) {
        let carried = link.carried();
        let bytes = carried - std::mem::replace(&mut self.at_last_second, carried);
        if bytes.total() > self.busiest.1.total() {
            self.busiest = (second, bytes);
        }
        if bytes.total() * BUSY >= link.bytes_per_second {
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
            longest_wait_ms: link.longest_wait() as f64 / 1e6,
            busy_seconds,
        }
    }
}
