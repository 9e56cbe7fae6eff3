//! The thread that watches the links: it records their use, and shares them with other machines.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::clock::{Clock, Nanos, SECOND};
use crate::link::{Class, Link};
use crate::link_usage::LinkUsages;
use crate::shared::Shared;
use crate::trunk::{Load, PERIOD, Trunks};

/// A load of at least 1/`NOTICEABLE` of a link is reported to the link's other users in every period.
const NOTICEABLE: u64 = 500;

pub(crate) fn run(shared: &Shared) {
    let mut last = shared.clock.now();
    while !shared.stopping.load(Relaxed) {
        std::thread::sleep(Duration::from_nanos(PERIOD - shared.clock.phase(shared.clock.now(), PERIOD)));
        let now = shared.clock.now();
        let links = shared.links.all();
        let mut link_usages = shared.link_usages.lock();
        let loads = loads(&links, &mut link_usages, now - last, &shared.clock);
        // Seconds are closed on the sky's schedule, so that they are the same seconds on every machine.
        if shared.clock.phase(last, SECOND) + (now - last) >= SECOND {
            for link in &links {
                link_usages.entry(link.id).or_default().close_second(shared.second(last), link);
            }
        }
        drop(link_usages);
        if let Some(trunks) = &shared.trunks {
            share(&links, trunks, now);
            announce(&loads, trunks, now, &shared.clock);
        }
        last = now;
    }
}

/// This machine's load on each link in use, and whether it is [`NOTICEABLE`].
fn loads(
    links: &[Arc<Link>],
    link_usages: &mut LinkUsages,
    elapsed: Nanos,
    clock: &Clock,
) -> Vec<(Load, bool)> {
    let load = |(link, class): (&Arc<Link>, Class)| {
        let carried = link.admitted(class);
        let before = std::mem::replace(
            &mut link_usages.entry(link.id).or_default().at_last_period[class as usize],
            carried,
        );
        let bytes_per_second = ((carried - before) as f64 * SECOND as f64 / elapsed as f64) as u64;
        let load =
            Load { link: link.id, class, bytes_per_second, backlog: link.backlog(class, || clock.now()) };
        (carried > before).then_some((load, bytes_per_second * NOTICEABLE >= link.bytes_per_second))
    };
    links.iter().flat_map(|link| Class::ALL.map(|class| (link, class))).filter_map(load).collect()
}

fn announce(loads: &[(Load, bool)], trunks: &Trunks, began: Nanos, clock: &Clock) {
    let noticeable = loads.iter().filter(|(_, is_noticeable)| *is_noticeable).map(|(load, _)| load.link);
    let all: Vec<Load> = loads.iter().map(|&(load, _)| load).collect();
    for beacon in trunks.due_beacons(&noticeable.collect(), began) {
        std::thread::sleep(Duration::from_nanos((began + beacon.after).saturating_sub(clock.now())));
        trunks.send_beacon(beacon, &all, clock);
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
