//! Hosts from published element sets (TLE or OMM), propagated with SGP4.
//!
//! Element sets say nothing of planes or lasers, so both are inferred from where the hosts are at
//! time zero, which is the newest epoch among them.

use std::f64::consts::{PI, TAU};
use std::path::{Path, PathBuf};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sgp4::{Constants, Elements, MinutesSinceEpoch};

use super::space::{EARTH_GRAVITY, Point, greatest_sweep};
use super::{Constellation, Envelope, Group, grid};
use crate::config::{ConfigError, MAX_HOSTS, within};

/// A break this wide in inclination, in height or in ascending node separates shells or planes.
const INCLINATION_BREAK: f64 = 0.1 * PI / 180.0;
const RADIUS_BREAK_KM: f64 = 8.0;
const NODE_BREAK: f64 = 1.5 * PI / 180.0;
/// Planes whose nodes are further apart than this fly too differently to hold a link.
const WIDEST_LINKED_NODES: f64 = PI / 3.0;

/// Hosts given by element sets, numbered in the order of the file, after those of any shells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ElementSets {
    /// Two-line or three-line element sets, or a JSON array of OMM records.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<PathBuf>,
    /// The same, written in place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// A host is in range of a site when it is at least this many degrees above the horizon.
    pub min_elevation: f64,
}

impl ElementSets {
    /// The element sets as text, reading a relative `file` from `directory`.
    pub(crate) fn read(&self, directory: &Path) -> Result<String, ConfigError> {
        match (&self.file, &self.text) {
            (None, Some(text)) => Ok(text.clone()),
            (Some(file), None) => {
                let path = directory.join(file);
                let unreadable =
                    |error| ConfigError::new("file", format!("cannot read {}: {error}", path.display()));
                std::fs::read_to_string(&path).map_err(unreadable)
            }
            _ => Err(ConfigError::new("file", "give exactly one of `file` and `text`")),
        }
    }

    /// Also returns how far the Earth has turned at time zero.
    pub(super) fn group(
        &self,
        link_mbit: f64,
        grid: &mut grid::Builder,
    ) -> Result<(Group, f64), ConfigError> {
        let wrong = |problem| ConfigError::new(if self.file.is_some() { "file" } else { "text" }, problem);
        let min_elevation = within("min_elevation", self.min_elevation, 0.0..=85.0)?.to_radians();
        let sets = parse(&self.read(Path::new(""))?).map_err(wrong)?;
        let Some(newest) = sets.iter().max_by_key(|set| set.datetime) else {
            return Err(wrong(
                "it holds no element set; give TLE lines or a JSON array of OMM records".to_owned(),
            ));
        };
        if sets.len() > (MAX_HOSTS - grid.host_count()) as usize {
            return Err(wrong(format!("a sky holds at most {MAX_HOSTS} hosts; remove some")));
        }
        let hosts: Vec<_> =
            sets.iter().map(|set| Tracked::new(set, newest)).collect::<Result<_, _>>().map_err(wrong)?;

        let first = grid.add_hosts(hosts.len() as u32);
        let orbits = hosts.iter().zip(first..).map(|(host, number)| host.orbit(number)).collect();
        weave(orbits, grid);
        let group = Group { first, motion: Box::new(Catalogue(hosts)), min_elevation, link_mbit };
        Ok((group, sgp4::iau_epoch_to_sidereal_time(newest.epoch())))
    }
}

fn parse(text: &str) -> Result<Vec<Elements>, String> {
    if text.trim_start().starts_with('[') {
        return serde_json::from_str(text)
            .map_err(|error| format!("it is not an array of OMM records: {error}"));
    }
    // Lines of names are skipped, which makes two-line and three-line files alike.
    let numbered = text.lines().map(str::trim).zip(1..);
    let lines: Vec<_> =
        numbered.filter(|(line, _)| line.starts_with("1 ") || line.starts_with("2 ")).collect();
    let set = |pair: &[(&str, u32)]| match *pair {
        [(first, at), (second, _)] => Elements::from_tle(None, first.as_bytes(), second.as_bytes())
            .map_err(|error| format!("the element set at line {at} is malformed: {error}")),
        _ => Err("the last element set has only one line".to_owned()),
    };
    lines.chunks(2).map(set).collect()
}

struct Tracked {
    constants: Constants,
    /// How old its element set is at time zero.
    age_minutes: f64,
    at_zero: sgp4::Prediction,
    mean_radius: f64,
    inclination: f64,
    envelope: Envelope,
}

impl Tracked {
    fn new(set: &Elements, newest: &Elements) -> Result<Self, String> {
        let unusable = |error: &dyn std::fmt::Display| {
            format!("object {} cannot be propagated ({error}); remove it", set.norad_id)
        };
        // Element sets are fitted with the constants of WGS 72, which only this mode uses.
        let constants =
            Constants::from_elements_afspc_compatibility_mode(set).map_err(|error| unusable(&error))?;
        let age_minutes =
            set.datetime_to_minutes_since_epoch(&newest.datetime).map_err(|error| unusable(&error))?.0;
        let at_zero =
            constants.propagate(MinutesSinceEpoch(age_minutes)).map_err(|error| unusable(&error))?;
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
            at_zero,
            mean_radius,
            inclination: set.inclination.to_radians(),
            envelope,
        })
    }

    fn orbit(&self, host: u32) -> Orbit {
        let ([x, y, z], [vx, vy, vz]) = (self.at_zero.position, self.at_zero.velocity);
        let node = (y * vz - z * vy).atan2(x * vz - z * vx);
        let [along_node, across, up] = Point([x, y, z]).turned(-node).0;
        let phase = (across * self.inclination.cos() + up * self.inclination.sin()).atan2(along_node);
        Orbit { host, inclination: self.inclination, radius: self.mean_radius, node, phase }
    }
}

struct Catalogue(Vec<Tracked>);

impl Constellation for Catalogue {
    fn position(&self, host: u32, t: f64) -> Option<Point> {
        let tracked = &self.0[host as usize];
        let prediction =
            tracked.constants.propagate(MinutesSinceEpoch(tracked.age_minutes + t / 60.0)).ok()?;
        Some(Point(prediction.position))
    }

    fn envelope(&self, host: u32) -> Envelope {
        self.0[host as usize].envelope
    }
}

/// A host's orbit at time zero.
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
