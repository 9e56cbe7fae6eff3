//! A sky whose windows, delays and routes follow from orbits.

mod catalogue;
mod earth;
mod elements;
mod formats;
mod grid;
mod space;
mod walker;

use std::cell::OnceCell;

pub use self::catalogue::{ElementSets, Satellite};
use self::earth::{Earth, Observer};
use self::grid::Grid;
use self::space::{EARTH_SPIN, Point};
pub use self::walker::Shell;
use crate::error::ConfigError;
use crate::geometry::{Geometry, Span};
use crate::ids::{HostId, SiteId};
use crate::routing::{Graph, Link, Route, Without};
use crate::sites::{Location, Place};

/// Windows begin and end on multiples of this, so that every search finds exactly the same ones.
const TICK: f64 = 1.0 / 128.0;
/// The search for a window advances by at least this many ticks. One that is shorter is no window.
const LEAST_STRIDE: i64 = 128;
/// A window is cut off this many ticks from where it was found: a geostationary host never sets.
const LONGEST_WINDOW: i64 = 128 * 86_400;

/// How a group of hosts moves. They are numbered from zero within it.
trait Constellation: Send + Sync {
    /// In a frame that does not turn with the Earth. A host that has fallen from orbit has none.
    fn position(&self, host: u32, t: f64) -> Option<Point>;

    fn envelope(&self, host: u32) -> Envelope;
}

/// Bounds on a host's motion, with which the search for windows can safely take long steps.
#[derive(Clone, Copy)]
struct Envelope {
    greatest_radius: f64,
    /// Radians per second.
    greatest_sweep: f64,
}

/// A constellation's place among all hosts.
struct Group {
    first: u32,
    motion: Box<dyn Constellation>,
    /// In radians.
    min_elevation: f64,
    link_mbit: f64,
}

pub(crate) struct Orbital {
    groups: Vec<Group>,
    grid: Grid,
    earth: Earth,
    sites: Vec<Observer>,
    /// How far the Earth has turned at time zero.
    earth_angle: f64,
    warnings: Vec<String>,
}

impl Orbital {
    pub fn new(
        shells: &[Shell],
        elements: Option<&ElementSets>,
        link_mbit: f64,
        places: &[Place],
    ) -> Result<Self, ConfigError> {
        let mut builder = grid::Builder::default();
        let (mut groups, mut warnings) = (Vec::new(), Vec::new());
        let (mut earth, mut earth_angle) = (Earth::SPHERE, 0.0);
        for (i, shell) in shells.iter().enumerate() {
            let group = shell.group(link_mbit, &mut builder);
            groups.push(group.map_err(|error| error.under(&format!("shells[{i}]")))?);
        }
        if let Some(sets) = elements {
            let (group, angle) = sets
                .group(link_mbit, &mut builder, &mut warnings)
                .map_err(|error| error.under("elements"))?;
            groups.push(group);
            (earth, earth_angle) = (Earth::WGS84, angle);
        }
        let observer = |&Place { latitude, longitude, .. }| earth.observer(Location { latitude, longitude });
        let sites = places.iter().map(observer).collect();
        Ok(Self { groups, grid: builder.finish(), earth, sites, earth_angle, warnings })
    }

    fn group(&self, host: HostId) -> &Group {
        &self.groups[self.groups.partition_point(|group| group.first <= host.0) - 1]
    }

    fn position(&self, host: HostId, t: f64) -> Option<Point> {
        let group = self.group(host);
        group.motion.position(host.0 - group.first, t)
    }

    /// In the frame that turns with the Earth.
    fn position_over_ground(&self, host: HostId, t: f64) -> Option<Point> {
        Some(self.position(host, t)?.turned(-(self.earth_angle + EARTH_SPIN * t)))
    }

    /// Whether `host` is in range at `tick`, and for how many ticks it is sure to stay out of range.
    fn sight(&self, host: HostId, site: SiteId, tick: i64) -> (bool, i64) {
        let (group, t) = (self.group(host), tick as f64 * TICK);
        let Some(position) = self.position_over_ground(host, t) else { return (false, LONGEST_WINDOW) };
        let envelope = group.motion.envelope(host.0 - group.first);
        let observer = &self.sites[site.0 as usize];
        let away = position.angle_to(observer.position);
        let clear = away - observer.footprint(envelope.greatest_radius, group.min_elevation);
        (observer.sees(position, group.min_elevation), (clear / envelope.greatest_sweep / TICK) as i64)
    }

    /// The last tick in range, going from `inside` in `direction`.
    fn edge(&self, host: HostId, site: SiteId, inside: i64, direction: i64) -> i64 {
        let in_range = |ticks| self.sight(host, site, inside + direction * ticks).0;
        let (mut near, mut far) = (0, 16 * LEAST_STRIDE);
        while in_range(far) {
            if far >= LONGEST_WINDOW {
                return inside + direction * far;
            }
            (near, far) = (far, far + 32 * LEAST_STRIDE);
        }
        while far - near > 1 {
            let middle = near.midpoint(far);
            if in_range(middle) { near = middle } else { far = middle }
        }
        inside + direction * near
    }
}

impl Geometry for Orbital {
    fn warnings(&self) -> &[String] {
        &self.warnings
    }

    fn host_count(&self) -> u32 {
        self.grid.host_count()
    }

    fn link_bytes_per_second(&self, host: HostId) -> Option<f64> {
        Some(self.group(host).link_mbit * 1e6 / 8.0)
    }

    fn plane(&self, host: HostId) -> u32 {
        self.grid.plane(host)
    }

    fn windows(&self, host: HostId, site: SiteId, during: Span) -> Vec<Span> {
        let mut windows = Vec::new();
        let mut tick = (during.start / TICK).floor() as i64;
        while (tick - LEAST_STRIDE) as f64 * TICK < during.end {
            match self.sight(host, site, tick) {
                (false, clear) => tick += clear.max(LEAST_STRIDE),
                (true, _) => {
                    let (rise, set) = (self.edge(host, site, tick, -1), self.edge(host, site, tick, 1) + 1);
                    let window = Span::new(rise as f64 * TICK, set as f64 * TICK);
                    if set - rise >= LEAST_STRIDE && window.overlaps(during) {
                        windows.push(window);
                    }
                    tick = set;
                }
            }
        }
        windows
    }

    fn ground_ms(&self, host: HostId, site: SiteId, t: f64) -> Option<f64> {
        let (in_range, _) = self.sight(host, site, (t / TICK).floor() as i64);
        self.position_over_ground(host, t)
            .filter(|_| in_range)
            .map(|position| position.light_ms(self.sites[site.0 as usize].position))
    }

    fn reach(&self, _: HostId, _: f64) -> Option<Span> {
        Some(Span::ALWAYS)
    }

    fn route(&self, from: HostId, to: HostId, t: f64) -> Option<Route> {
        self.connected(from, to).then(|| Lasers::new(self, t).route(from, to))?
    }

    fn near(&self, from: HostId, t: f64, limit_ms: f64) -> Vec<(HostId, f64)> {
        Lasers::new(self, t).near(from, limit_ms)
    }

    fn detour(&self, from: HostId, to: HostId, t: f64, down: &[[HostId; 2]]) -> Option<Route> {
        Without(&Lasers::new(self, t), down).route(from, to)
    }

    fn connected(&self, a: HostId, b: HostId) -> bool {
        self.grid.connected(a, b)
    }

    fn site_location(&self, site: SiteId) -> Option<Location> {
        Some(self.sites[site.0 as usize].location)
    }

    fn host_location(&self, host: HostId, t: f64) -> Option<Location> {
        Some(self.earth.beneath(self.position_over_ground(host, t)?))
    }
}

/// The grid at one instant, less the links that the Earth is in the way of.
struct Lasers<'a> {
    sky: &'a Orbital,
    t: f64,
    /// By host. A search needs each five times, and they are most of its cost.
    positions: Vec<OnceCell<Option<Point>>>,
}

impl<'a> Lasers<'a> {
    fn new(sky: &'a Orbital, t: f64) -> Self {
        Self { sky, t, positions: (0..sky.host_count()).map(|_| OnceCell::new()).collect() }
    }

    fn position(&self, host: HostId) -> Option<Point> {
        *self.positions[host.0 as usize].get_or_init(|| self.sky.position(host, self.t))
    }
}

impl Graph for Lasers<'_> {
    fn host_count(&self) -> u32 {
        self.sky.host_count()
    }

    fn links_from(&self, host: HostId) -> impl Iterator<Item = Link> {
        let here = self.position(host);
        let mbit = self.sky.group(host).link_mbit;
        self.sky.grid.neighbours(host).filter_map(move |to| {
            let (here, there) = (here?, self.position(to)?);
            here.sees(there).then(|| Link::new(host, to, here.light_ms(there), mbit))
        })
    }
}
