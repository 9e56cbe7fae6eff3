//! Routes between hosts, kept fresh by a thread of their own.
//!
//! Finding a route across a real constellation can take a millisecond, which a relay thread can
//! afford for a flow's first packet and no other.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use statite_sky::Sky;
use statite_sky::{HostId, Route, RouteNumber};

use crate::clock::Clock;
use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::impairment::Impairments;

/// The pause between two rounds of refreshing.
const REST: Nanos = 100 * MILLISECOND;
/// A route that nothing has used for this long is forgotten.
const IDLE: Nanos = 15 * SECOND;

struct Known {
    route: Option<Arc<Route>>,
    used: Nanos,
}

pub(crate) struct Routes {
    sky: Arc<Sky>,
    clock: Clock,
    impairments: Impairments,
    known: Mutex<FxHashMap<(HostId, HostId, RouteNumber), Known>>,
}

impl Routes {
    pub fn new(sky: Arc<Sky>, clock: Clock, impairments: Impairments) -> Self {
        Self { sky, clock, impairments, known: Mutex::default() }
    }

    pub fn between(&self, from: HostId, to: HostId, number: RouteNumber, at: Nanos) -> Option<Arc<Route>> {
        if let Some(known) = self.known.lock().get_mut(&(from, to, number)) {
            known.used = at;
            return known.route.clone();
        }
        let route = self.search(from, to, number, at);
        self.known.lock().insert((from, to, number), Known { route: route.clone(), used: at });
        route
    }

    pub fn keep_fresh(&self, stopping: &AtomicBool) {
        let mut rest = REST;
        while !stopping.load(Relaxed) {
            std::thread::sleep(Duration::from_nanos(rest));
            let began = self.clock.now();
            let mut known = self.known.lock();
            known.retain(|_, known| known.used + IDLE > began);
            let pairs: Vec<_> = known.keys().copied().collect();
            drop(known);
            for (from, to, number) in pairs {
                let route = self.search(from, to, number, self.clock.now());
                self.known.lock().entry((from, to, number)).and_modify(|known| known.route = route);
            }
            // A sky with slow searches has real orbits, whose routes change slowly. So limit refreshing to a fifth of a
            // core.
            rest = (4 * (self.clock.now() - began)).clamp(REST, SECOND);
        }
    }

    fn search(&self, from: HostId, to: HostId, number: RouteNumber, at: Nanos) -> Option<Arc<Route>> {
        let at = self.clock.sky_time(at);
        let down: Vec<_> = self.impairments.down(at).collect();
        self.sky.marked_route((from, to), number, at, &down).map(Arc::new)
    }
}
