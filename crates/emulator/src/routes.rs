//! Routes between hosts, kept fresh by a thread of their own.
//!
//! Finding a route across a real constellation can take a millisecond, which a relay thread can
//! afford for a flow's first packet and no other.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use statite_sky::{HostId, Route};

use crate::clock::{MILLISECOND, Nanos, SECOND};
use crate::emulator::Shared;

/// The pause between two rounds of refreshing.
const REST: Nanos = 100 * MILLISECOND;
/// A route that nothing has used for this long is forgotten.
const IDLE: Nanos = 15 * SECOND;

struct Known {
    route: Option<Arc<Route>>,
    used: Nanos,
}

#[derive(Default)]
pub(crate) struct Routes(Mutex<FxHashMap<(HostId, HostId), Known>>);

impl Routes {
    pub fn between(&self, from: HostId, to: HostId, at: Nanos, shared: &Shared) -> Option<Arc<Route>> {
        if let Some(known) = self.0.lock().get_mut(&(from, to)) {
            known.used = at;
            return known.route.clone();
        }
        let route = search(from, to, at, shared);
        self.0.lock().insert((from, to), Known { route: route.clone(), used: at });
        route
    }

    pub fn keep_fresh(&self, shared: &Shared) {
        let mut rest = REST;
        while !shared.stopping.load(Relaxed) {
            std::thread::sleep(Duration::from_nanos(rest));
            let began = shared.clock.now();
            let mut known = self.0.lock();
            known.retain(|_, known| known.used + IDLE > began);
            let pairs: Vec<_> = known.keys().copied().collect();
            drop(known);
            for (from, to) in pairs {
                let route = search(from, to, shared.clock.now(), shared);
                self.0.lock().entry((from, to)).and_modify(|known| known.route = route);
            }
            // Where searches are slow, routes follow orbits and change slowly too: spend a fifth of a core.
            rest = (4 * (shared.clock.now() - began)).clamp(REST, SECOND);
        }
    }
}

fn search(from: HostId, to: HostId, at: Nanos, shared: &Shared) -> Option<Arc<Route>> {
    let at = shared.clock.sky_time(at);
    let down: Vec<_> = shared.settings.impairments.down(at).collect();
    shared.sky.route_around(from, to, at, &down).map(Arc::new)
}
