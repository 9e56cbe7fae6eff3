//! Walker shells: evenly spaced planes of evenly spaced hosts, on Kepler orbits.

use std::f64::consts::TAU;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::space::{EARTH_GRAVITY, EARTH_MEAN_RADIUS_KM, Point, greatest_sweep};
use super::{Constellation, Envelope, Group, grid};
use crate::error::{ConfigError, MAX_HOSTS, within};

/// A Walker shell, in the vocabulary of the Celestial testbed. Angles are in degrees. Its hosts are
/// numbered plane by plane, after those of the shells before it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Shell {
    pub planes: u32,
    /// Hosts in each plane.
    pub sats: u32,
    pub altitude_km: f64,
    pub inclination: f64,
    /// The planes are spread over this arc. Below 360 the first and the last are not linked.
    #[serde(default = "full_circle")]
    pub arc_of_ascending_nodes: f64,
    #[serde(default)]
    pub eccentricity: f64,
    /// A host is in range of a site when it is at least this high above the horizon.
    pub min_elevation: f64,
    /// Walker's F: each plane is this many `planes`-ths of a slot ahead of the one before it.
    #[serde(default = "one")]
    pub phasing: u32,
    /// The capacity of this shell's laser links; the sky's `link_mbit` if left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bandwidth_kbits: Option<f64>,
    /// The number of its first host. If given, an edit to the shells that would change it is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_host: Option<u32>,
}

fn full_circle() -> f64 {
    360.0
}

fn one() -> u32 {
    1
}

impl Shell {
    pub(super) fn group(&self, link_mbit: f64, grid: &mut grid::Builder) -> Result<Group, ConfigError> {
        let planes = within("planes", self.planes, 1..=1000)?;
        let sats = within("sats", self.sats, 3..=(MAX_HOSTS - grid.host_count()) / planes)?;
        let radius = EARTH_MEAN_RADIUS_KM + within("altitude_km", self.altitude_km, 150.0..=30_000.0)?;
        let arc = within("arc_of_ascending_nodes", self.arc_of_ascending_nodes, 0.0..=360.0)?;
        let grazing = 1.0 - (EARTH_MEAN_RADIUS_KM + 100.0) / radius;
        let walker = Walker {
            sats,
            radius,
            eccentricity: within("eccentricity", self.eccentricity, 0.0..=grazing.min(0.5))?,
            mean_motion: (EARTH_GRAVITY / radius.powi(3)).sqrt(),
            inclination: within("inclination", self.inclination, 0.0..=180.0)?.to_radians().sin_cos(),
            node_step: arc.to_radians() / f64::from(planes),
            phase_step: TAU * f64::from(within("phasing", self.phasing, 0..=planes)?)
                / f64::from(planes * sats),
        };
        if !walker.locate(0, 0.0).sees(walker.locate(1, 0.0)) {
            let problem = format!(
                "with {sats} hosts in a plane the Earth blocks their lasers; add hosts or raise them"
            );
            return Err(ConfigError::new("sats", problem));
        }
        let min_elevation = within("min_elevation", self.min_elevation, 0.0..=85.0)?.to_radians();
        let kbits =
            self.bandwidth_kbits.map(|kbits| within("bandwidth_kbits", kbits, 1.0..=1e10)).transpose()?;

        let first = grid.add_hosts(planes * sats);
        if let Some(pinned) = self.first_host.filter(|&pinned| pinned != first) {
            let problem = format!(
                "the shells before it would renumber its hosts from {first}, and not {pinned}; add shells at the end"
            );
            return Err(ConfigError::new("first_host", problem));
        }
        let host = |plane: u32, slot: u32| first + plane * sats + slot % sats;
        for plane in 0..planes {
            grid.add_plane(&(0..sats).map(|slot| host(plane, slot)).collect::<Vec<_>>());
            for slot in 0..sats {
                if plane + 1 < planes {
                    grid.link(host(plane, slot), host(plane + 1, slot));
                } else if arc == 360.0 && planes > 2 {
                    // Once round the shell, the phasing has added up to whole slots.
                    grid.link(host(plane, slot), host(0, slot + self.phasing));
                }
            }
        }
        Ok(Group {
            first,
            motion: Box::new(walker),
            min_elevation,
            link_mbit: kbits.map_or(link_mbit, |k| k / 1e3),
        })
    }
}

struct Walker {
    sats: u32,
    /// The semi-major axis.
    radius: f64,
    eccentricity: f64,
    mean_motion: f64,
    /// Its sine and cosine.
    inclination: (f64, f64),
    node_step: f64,
    phase_step: f64,
}

impl Walker {
    fn locate(&self, host: u32, t: f64) -> Point {
        let (plane, slot) = (f64::from(host / self.sats), f64::from(host % self.sats));
        let mean_anomaly = self.mean_motion * t + TAU * slot / f64::from(self.sats) + self.phase_step * plane;
        let e = self.eccentricity;
        // Newton's method on Kepler's equation, which a circle solves as it stands.
        let rounds = if e == 0.0 { 0 } else { 6 };
        let anomaly =
            (0..rounds).fold(mean_anomaly, |x, _| x - (x - e * x.sin() - mean_anomaly) / (1.0 - e * x.cos()));
        let (sin, cos) = anomaly.sin_cos();
        let (x, y) = (self.radius * (cos - e), self.radius * (1.0 - e * e).sqrt() * sin);
        Point([x, y * self.inclination.1, y * self.inclination.0]).turned(self.node_step * plane)
    }
}

impl Constellation for Walker {
    fn position(&self, host: u32, t: f64) -> Option<Point> {
        Some(self.locate(host, t))
    }

    fn envelope(&self, _: u32) -> Envelope {
        Envelope {
            greatest_radius: self.radius * (1.0 + self.eccentricity),
            greatest_sweep: greatest_sweep(self.mean_motion, self.eccentricity),
        }
    }
}
