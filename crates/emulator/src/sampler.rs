//! The thread that watches the links: it records their use, and shares them with other machines.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::LinkId;
use crate::clock::{Clock, Nanos, SECOND};
use crate::link::{Class, Link};
use crate::shared::Shared;
use crate::trunk::{Load, OwnLoad, PERIOD, TICKS, Trunks};
use crate::wait::go_first;

pub(crate) fn run(shared: &Shared) {
    // It holds a trunk while it sends a beacon, and live packets wait for that.
    if shared.settings.goes_first && shared.trunks.is_some() {
        go_first();
    }
    let tick = if shared.trunks.is_some() { PERIOD / TICKS as Nanos } else { PERIOD };
    let mut last = shared.clock.now();
    let mut rates = Rates(VecDeque::from([(last, FxHashMap::default())]));
    while !shared.stopping.load(Relaxed) {
        std::thread::sleep(Duration::from_nanos(tick - shared.clock.phase(shared.clock.now(), tick)));
        let now = shared.clock.now();
        let links = shared.links.all();
        // Seconds are closed on the sky's schedule, so that they are the same seconds on every machine.
        if shared.clock.phase(last, SECOND) + (now - last) >= SECOND {
            let mut link_usages = shared.link_usages.lock();
            for link in &links {
                link_usages.entry(link.id).or_default().close_second(shared.second(last), link);
            }
        }
        if let Some(trunks) = &shared.trunks {
            share(&links, trunks, now);
            let ours = rates.loads(&links, now, &shared.clock);
            for beacon in trunks.due_beacons(&ours, now) {
                trunks.send_beacon(beacon, &ours, &shared.clock);
            }
        }
        last = now;
    }
}

type Admitted = FxHashMap<(LinkId, Class), u64>;

/// What each queue had admitted at each tick of the last period, oldest first.
struct Rates(VecDeque<(Nanos, Admitted)>);

impl Rates {
    /// This machine's load on each link that it has used in the last period, or has just stopped using.
    fn loads(&mut self, links: &[Arc<Link>], now: Nanos, clock: &Clock) -> Vec<OwnLoad> {
        let older = if self.0.len() > TICKS { self.0.pop_front() } else { None };
        let (since, before) = &self.0[0];
        let older = older.as_ref().map_or(before, |(_, admitted)| admitted);
        let (mut admitted, mut loads) = (Admitted::default(), Vec::new());
        for (link, class) in links.iter().flat_map(|link| Class::ALL.map(|class| (link, class))) {
            let (key, bytes) = ((link.id, class), link.admitted(class));
            let more_than = |earlier: &Admitted| bytes - earlier.get(&key).unwrap_or(&0);
            admitted.insert(key, bytes);
            if more_than(older) > 0 {
                let bytes_per_second =
                    (more_than(before) as f64 * SECOND as f64 / (now - since) as f64) as u64;
                let backlog = link.backlog(class, || clock.now());
                loads.push((Load { link: link.id, class, bytes_per_second, backlog }, link.bytes_per_second));
            }
        }
        self.0.push_back((now, admitted));
        loads
    }
}

fn share(links: &[Arc<Link>], trunks: &Trunks, now: Nanos) {
    let mut elsewhere = trunks.loads_elsewhere(now);
    for link in links {
        for class in Class::ALL {
            link.share_with(class, &mut elsewhere.remove(&(link.id, class)).unwrap_or_default());
        }
    }
}
