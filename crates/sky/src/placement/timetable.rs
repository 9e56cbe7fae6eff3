//! The coming passes over one site, each priced by the best chain that starts from it.
//!
//! Always taking the nearest successor can lead to a host whose only successors are far away.
//! Passes ordered by setting form an acyclic graph, so one backward sweep prices every chain.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use super::cost;
use super::ground::Ground;
use super::neighbourhood::Neighbourhood;
use super::timing::Timing;
use crate::config::{FarHandovers, SkyConfig};
use crate::geometry::{Geometry, Pass, Span};
use crate::ids::{HostId, SiteId};
use crate::routing::Route;

/// One timetable serves this much orbit time. Its edges are fixed, so all hosts compute the same one.
const EPOCH: f64 = 300.0;
/// How far past its epoch a timetable looks: about seven handovers.
const LOOKAHEAD: f64 = 900.0;
/// How far it looks when it has to find the end of a gap in coverage.
const LONGEST_GAP: f64 = 86_400.0;

const ROUTE_LIFE: f64 = 10.0;
/// For each pair of hosts. One piece of advice asks about the present, and about a little later.
const ROUTES_KEPT: i64 = 4;

pub(crate) struct Timetable {
    epoch: i64,
    /// The price of two members in one plane.
    pub(super) shared_plane: f64,
    pub(super) ground: Ground,
    /// In order of setting.
    pub(super) entries: Vec<Entry>,
    /// A cache of the routes that have been asked for.
    routes: Mutex<BTreeMap<(HostId, HostId, i64), KnownRoute>>,
}

/// An instant, and the route then.
type KnownRoute = (f64, Option<Route>);

pub(super) struct Entry {
    pub pass: Pass,
    /// The delays at the end of the pass, when the handover happens.
    pub near: Neighbourhood,
    /// The price of the best chain from this pass to the end of the timetable.
    pub onward: f64,
    /// Whether some host can take over from it with no gap in service, and stay.
    has_successor: bool,
}

impl Timetable {
    fn new(geometry: &dyn Geometry, timing: &Timing, shared_plane: f64, ground: Ground, epoch: i64) -> Self {
        let (site, start) = (ground.site, epoch as f64 * EPOCH);
        let horizon = start + EPOCH + LOOKAHEAD;
        let mut passes = geometry.passes(site, Span::new(start, horizon));
        let mut beyond = LOOKAHEAD;
        while passes.last().is_none_or(|last| last.set < horizon) && beyond < LONGEST_GAP {
            let later = geometry.passes(site, Span::new(horizon, horizon + beyond));
            passes.extend(later.into_iter().min_by(|a, b| a.rise.total_cmp(&b.rise)));
            beyond *= 3.0;
        }

        let entry = |&pass: &Pass| {
            let near = Neighbourhood::of(geometry, pass.host, pass.set - timing.retry);
            let has_successor = passes.iter().any(|to| {
                to.rise < pass.set
                    && to.set >= pass.set + timing.least_stay
                    && geometry.connected(pass.host, to.host)
            });
            Entry { pass, near, onward: 0.0, has_successor }
        };
        let mut timetable = Self {
            epoch,
            shared_plane,
            ground,
            entries: passes.iter().map(entry).collect(),
            routes: Mutex::default(),
        };
        for i in (0..timetable.entries.len()).rev() {
            let (from, later) = (&timetable.entries[i], &timetable.entries[i + 1..]);
            let short_of_horizon = horizon - from.pass.set;
            timetable.entries[i].onward = if short_of_horizon <= 0.0 {
                cost::PER_SECOND * short_of_horizon.max(-EPOCH)
            } else {
                let stranded = 2.0 * cost::OUTAGE + short_of_horizon;
                later
                    .iter()
                    .filter_map(|to| timetable.chain(geometry, timing, from, to))
                    .fold(stranded, f64::min)
            };
        }
        timetable
    }

    /// The route as it was a moment ago. Routes change slowly, and finding them would be most of the cost of advice.
    pub(super) fn route(&self, geometry: &dyn Geometry, from: HostId, to: HostId, t: f64) -> Option<Route> {
        let period = (t / ROUTE_LIFE).floor();
        let (t, place) = (period * ROUTE_LIFE, (period as i64).rem_euclid(ROUTES_KEPT));
        let mut routes = self.routes.lock().unwrap_or_else(PoisonError::into_inner);
        let known = routes.entry((from, to, place)).or_insert((f64::NAN, None));
        if known.0 != t {
            *known = (t, geometry.route(from, to, t));
        }
        known.1.clone()
    }

    /// The pass of `host` that is under way at `t`, or else its next one.
    pub(super) fn entry_of(&self, host: HostId, t: f64) -> Option<&Entry> {
        self.entries.iter().find(|entry| entry.pass.host == host && entry.pass.set > t)
    }

    /// The price of the best chain that goes straight from one pass to another, if one can.
    pub(super) fn chain(
        &self,
        geometry: &dyn Geometry,
        timing: &Timing,
        from: &Entry,
        to: &Entry,
    ) -> Option<f64> {
        let (source, successor) = (from.pass.host, to.pass.host);
        if to.pass.set <= from.pass.set || !geometry.connected(source, successor) {
            return None;
        }
        let hop_ms = if source == successor { 0.0 } else { from.near.hop_ms(successor) };
        let plane = if geometry.plane(source) == geometry.plane(successor) { self.shared_plane } else { 0.0 };
        let crossing = self.ground.surcharge(geometry, timing, from.pass, &from.near, to.pass);
        let gap = if from.has_successor && to.pass.rise >= from.pass.set { cost::NEEDLESS_GAP } else { 0.0 };
        Some(cost::handover(timing, from.pass, to.pass, hop_ms) + crossing + gap + plane + to.onward)
    }
}

/// The two timetables last used for each site, so that callers on both sides of an edge are served.
pub(crate) struct Timetables {
    sites: Vec<Mutex<Vec<Arc<Timetable>>>>,
    shared_plane: f64,
    pub far_handovers: FarHandovers,
    ground_mbit: f64,
}

impl Timetables {
    pub fn new(sites: usize, config: &SkyConfig) -> Self {
        Self {
            sites: (0..sites).map(|_| Mutex::default()).collect(),
            shared_plane: cost::shared_plane(config.spread_planes),
            far_handovers: config.far_handovers,
            ground_mbit: config.ground_mbit,
        }
    }

    /// Returns nothing only for a site that does not exist.
    pub fn get(
        &self,
        geometry: &dyn Geometry,
        timing: &Timing,
        site: SiteId,
        t: f64,
    ) -> Option<Arc<Timetable>> {
        let epoch = (t / EPOCH).floor() as i64;
        let mut kept = self.sites.get(site.0 as usize)?.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(timetable) = kept.iter().find(|timetable| timetable.epoch == epoch) {
            return Some(timetable.clone());
        }
        let ground =
            Ground { site, far_handovers: self.far_handovers, bits_per_second: self.ground_mbit * 1e6 };
        let timetable = Arc::new(Timetable::new(geometry, timing, self.shared_plane, ground, epoch));
        kept.insert(0, timetable.clone());
        kept.truncate(2);
        Some(timetable)
    }
}
