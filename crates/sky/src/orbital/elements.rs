//! Hosts from published element sets (TLE or OMM), propagated with SGP4.
//!
//! Element sets say nothing of planes or lasers, so both are inferred from where the hosts are at
//! the newest epoch among them.

use std::f64::consts::{PI, TAU};

use sgp4::chrono::{DateTime, NaiveDateTime, Utc};
use sgp4::{Constants, MinutesSinceEpoch};

use super::catalogue::ElementSets;
use super::formats::ElementSet;
use super::space::{EARTH_GRAVITY, Point, greatest_sweep};
use super::{Constellation, Envelope, Group, grid};
use crate::error::{ConfigError, MAX_HOSTS, within};

/// A break this wide in inclination, in height or in ascending node separates shells or planes.
const INCLINATION_BREAK: f64 = 0.1 * PI / 180.0;
const RADIUS_BREAK_KM: f64 = 8.0;
const NODE_BREAK: f64 = 1.5 * PI / 180.0;
/// Planes whose nodes are further apart than this fly too differently to hold a link.
const WIDEST_LINKED_NODES: f64 = PI / 3.0;

impl ElementSets {
    /// Also returns how far the Earth has turned at time zero. An object that has decayed keeps its host's number.
    pub(super) fn group(
        &self,
        link_mbit: f64,
        grid: &mut grid::Builder,
        warnings: &mut Vec<String>,
    ) -> Result<(Group, f64), ConfigError> {
        let min_elevation = within("min_elevation", self.min_elevation, 0.0..=85.0)?.to_radians();
        let sets = self.by_host(grid.host_count(), warnings)?;
        if sets.len() > (MAX_HOSTS - grid.host_count()) as usize {
            return Err(self.wrong(format!("a sky holds at most {MAX_HOSTS} hosts; remove some")));
        }
        let zero = DateTime::<Utc>::from(self.zero()?).naive_utc();
        let newest = sets.iter().flatten().map(|set| set.elements.datetime).max().unwrap_or(zero);
        let mut skipped = Vec::new();
        let track = |(set, host): (&Option<_>, u32)| {
            let skip = |why| skipped.push(format!("{why}, so host {host} is never in range or linked"));
            Tracked::new(set.as_ref()?, zero, newest).map_err(skip).ok()
        };
        let hosts: Vec<_> = sets.iter().zip(grid.host_count()..).map(track).collect();
        if let Some(first) = skipped.first().filter(|_| hosts.iter().all(Option::is_none)) {
            return Err(self.wrong(format!("no element set can be used: {first}")));
        }
        warnings.append(&mut skipped);

        let first = grid.add_hosts(hosts.len() as u32);
        let orbits =
            hosts.iter().zip(first..).filter_map(|(host, number)| Some(host.as_ref()?.orbit(number)));
        weave(orbits.collect(), grid);
        let group = Group { first, motion: Box::new(Catalogue(hosts)), min_elevation, link_mbit };
        Ok((group, sgp4::iau_epoch_to_sidereal_time(sgp4::julian_years_since_j2000(&zero))))
    }
}

struct Tracked {
    constants: Constants,
    /// How old its element set is at time zero.
    age_minutes: f64,
    at_newest: sgp4::Prediction,
    mean_radius: f64,
    inclination: f64,
    envelope: Envelope,
}

impl Tracked {
    fn new(set: &ElementSet, zero: NaiveDateTime, newest: NaiveDateTime) -> Result<Self, String> {
        let ElementSet { elements: set, not_sgp4 } = set;
        let unusable =
            |error: &dyn std::fmt::Display| format!("object {} cannot be propagated ({error})", set.norad_id);
        if let Some(field) = not_sgp4 {
            return Err(unusable(&format!(
                "it has {field}, and only plain SGP4 is supported, not SGP4-XP or others"
            )));
        }
        // Element sets are fitted with the constants of WGS 72, which only this mode uses.
        let constants =
            Constants::from_elements_afspc_compatibility_mode(set).map_err(|error| unusable(&error))?;
        let age = |at| set.datetime_to_minutes_since_epoch(&at).map_err(|error| unusable(&error));
        let age_minutes = age(zero)?.0;
        let at_newest = constants.propagate(age(newest)?).map_err(|error| unusable(&error))?;
        let mean_motion = set.mean_motion * TAU / 86_400.0;
        let mean_radius = (EARTH_GRAVITY / (mean_motion * mean_motion)).cbrt();
        // The margins cover what SGP4 adds to an ellipse: the Earth's bulge, and drag.
        let envelope = Envelope {
            greatest_radius: mean_radius * (1.0 + set.eccentricity) * 1.01,
            greatest_sweep: greatest_sweep(mean_motion, set.eccentricity) * 1.05,
        };
        Ok(Self {
            constants,
            age_minutes,
            at_newest,
            mean_radius,
            inclination: set.inclination.to_radians(),
            envelope,
        })
    }

    fn orbit(&self, host: u32) -> Orbit {
        let ([x, y, z], [vx, vy, vz]) = (self.at_newest.position, self.at_newest.velocity);
        let node = (y * vz - z * vy).atan2(x * vz - z * vx);
        let [along_node, across, up] = Point([x, y, z]).turned(-node).0;
        let phase = (across * self.inclination.cos() + up * self.inclination.sin()).atan2(along_node);
        Orbit { host, inclination: self.inclination, radius: self.mean_radius, node, phase }
    }
}

struct Catalogue(Vec<Option<Tracked>>);

impl Constellation for Catalogue {
    fn position(&self, host: u32, t: f64) -> Option<Point> {
        let tracked = self.0[host as usize].as_ref()?;
        let prediction =
            tracked.constants.propagate(MinutesSinceEpoch(tracked.age_minutes + t / 60.0)).ok()?;
        Some(Point(prediction.position))
    }

    fn envelope(&self, host: u32) -> Envelope {
        self.0[host as usize].as_ref().expect("only a host with a position is asked about").envelope
    }
}

/// A host's orbit at the newest epoch.
#[derive(Clone, Copy)]
struct Orbit {
    host: u32,
    inclination: f64,
    radius: f64,
    node: f64,
    /// The angle from the ascending node to the host.
    phase: f64,
}

/// Sorts hosts into shells and planes, and links them in a grid.
fn weave(orbits: Vec<Orbit>, grid: &mut grid::Builder) {
    let by_inclination = split(orbits, |orbit| orbit.inclination, INCLINATION_BREAK);
    for shell in
        by_inclination.into_iter().flat_map(|alike| split(alike, |orbit| orbit.radius, RADIUS_BREAK_KM))
    {
        let mut planes = split(shell, |orbit| orbit.node, NODE_BREAK);
        // A plane may straddle the point where angles wrap.
        if let [first, .., last] = &mut planes[..]
            && first[0].node + TAU - last[last.len() - 1].node <= NODE_BREAK
        {
            first.append(last);
            planes.pop();
        }
        for plane in &mut planes {
            plane.sort_by(|a, b| a.phase.total_cmp(&b.phase));
            grid.add_plane(&plane.iter().map(|orbit| orbit.host).collect::<Vec<_>>());
        }
        for (i, plane) in planes.iter().enumerate() {
            let next = &planes[(i + 1) % planes.len()];
            if planes.len() > 1 && apart(plane[0].node, next[0].node) <= WIDEST_LINKED_NODES {
                link_planes(plane, next, grid);
            }
        }
    }
}

/// Each host has one laser for each side, so pairs are formed closest first until a plane runs out.
fn link_planes(west: &[Orbit], east: &[Orbit], grid: &mut grid::Builder) {
    let spacing = TAU / west.len().max(east.len()) as f64;
    // Looking slightly ahead breaks the tie the same way for every host when planes are half a slot apart.
    let offset = |a: &Orbit, b: &Orbit| apart(a.phase + spacing / 16.0, b.phase);
    let pairs = west.iter().flat_map(|a| east.iter().map(move |b| (offset(a, b), a.host, b.host)));
    let mut pairs: Vec<_> = pairs.filter(|&(offset, ..)| offset <= spacing).collect();
    pairs.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut taken = Vec::new();
    for (_, a, b) in pairs {
        if !taken.contains(&a) && !taken.contains(&b) {
            taken.extend([a, b]);
            grid.link(a, b);
        }
    }
}

/// Sorts by `key` and cuts wherever it jumps by more than `gap`.
fn split(mut orbits: Vec<Orbit>, key: fn(&Orbit) -> f64, gap: f64) -> Vec<Vec<Orbit>> {
    orbits.sort_by(|a, b| key(a).total_cmp(&key(b)));
    orbits.chunk_by(|a, b| key(b) - key(a) <= gap).map(<[Orbit]>::to_vec).collect()
}

/// The smaller angle between two directions.
fn apart(a: f64, b: f64) -> f64 {
    ((a - b + PI).rem_euclid(TAU) - PI).abs()
}
