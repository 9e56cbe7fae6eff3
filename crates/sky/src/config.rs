//! The `[sky]` table of a scenario or of a host's configuration.

use std::ops::RangeInclusive;
use std::path::Path;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::geometry::Geometry;
use crate::hosts::{HostClass, HostTable};
use crate::orbital::{ElementSets, Orbital, Shell};
use crate::placement::FarHandovers;
use crate::site_name::BadSiteName;
use crate::sites::{self, Place, SiteList};
use crate::sky::Sky;
use crate::written::{Topology, Train, Written, WrittenLink, WrittenPass};

/// Bounds every per-host table, so that a mistyped number is an error and not an allocation.
pub(crate) const MAX_HOSTS: u32 = 100_000;

/// Which hosts fly over which sites, and how they are linked. Times ending in `_s` are seconds of
/// orbit time; delays are real.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SkyConfig {
    /// How many times faster than real time the orbits run.
    pub speedup: f64,
    /// The orbit time at which the schedule begins.
    pub start_s: f64,
    /// A built-in list of sites. Sites are listed in this order: these, then `sites`, then `places`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_list: Option<SiteList>,
    /// Sites by name. Under orbits each is one of `places` or a built-in wind farm.
    pub sites: Vec<String>,
    /// Sites by name and position.
    pub places: Vec<Place>,
    /// The capacity of a link between hosts, each way.
    pub link_mbit: f64,
    /// The capacity between one host and one site, each way.
    pub ground_mbit: f64,
    /// Placement keeps one member of a crew outside the plane of the other two. With this it tries to
    /// put all three in different planes, which takes more bases and some longer hops.
    pub spread_planes: bool,
    /// What is done for a handover between hosts that are far apart in the mesh.
    pub far_handovers: FarHandovers,
    /// The speeds and engines of hosts.
    pub classes: Vec<HostClass>,

    /// Hosts in Walker shells.
    pub shells: Vec<Shell>,
    /// Hosts from TLE or OMM element sets.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub elements: Option<ElementSets>,

    /// Passes written out one by one, instead of orbits.
    pub passes: Vec<WrittenPass>,
    /// Passes generated from a few numbers, instead of `passes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub train: Option<Train>,
    /// `passes` repeat with this period, so that hosts come round again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub period_s: Option<f64>,
    /// Which written hosts have a direct link.
    pub topology: Topology,
    /// Links that add to the topology, or replace one of its links.
    pub links: Vec<WrittenLink>,
    /// The one-way delay of a written link.
    pub hop_ms: f64,
    /// The one-way delay between a site and a written host in range.
    pub ground_ms: f64,
    /// How long before it rises a written host can be reached by other hosts.
    pub reach_before_s: f64,
    /// How long after it sets a written host can be reached by other hosts.
    pub reach_after_s: f64,
}

impl Default for SkyConfig {
    fn default() -> Self {
        Self {
            speedup: 1.0,
            start_s: 0.0,
            site_list: None,
            sites: Vec::new(),
            places: Vec::new(),
            link_mbit: 2500.0,
            ground_mbit: 2500.0,
            spread_planes: false,
            far_handovers: FarHandovers::Plain,
            classes: Vec::new(),
            shells: Vec::new(),
            elements: None,
            passes: Vec::new(),
            train: None,
            period_s: None,
            topology: Topology::Mesh,
            links: Vec::new(),
            hop_ms: 3.6,
            ground_ms: 2.8,
            reach_before_s: 300.0,
            reach_after_s: 300.0,
        }
    }
}

impl SkyConfig {
    /// Checks the configuration and builds the sky. Windows and routes are worked out on demand.
    pub fn build(&self) -> Result<Sky, ConfigError> {
        within("speedup", self.speedup, 0.01..=1000.0)?;
        within("start_s", self.start_s, 0.0..=1e8)?;
        within("link_mbit", self.link_mbit, CAPACITY_MBIT)?;
        within("ground_mbit", self.ground_mbit, CAPACITY_MBIT)?;
        let sites = sites::names(self)?;
        let names = sites.iter().map(|name| name.parse()).collect::<Result<_, BadSiteName>>();
        let names = names.map_err(|error| ConfigError::new("sites", error.to_string()))?;
        let orbits = !self.shells.is_empty() || self.elements.is_some();
        let geometry: Box<dyn Geometry> = match (!self.passes.is_empty(), self.train.is_some(), orbits) {
            (true, false, false) | (false, true, false) => Box::new(Written::new(self, &sites)?),
            (false, false, true) => {
                self.refuse_written_keys()?;
                Box::new(Orbital::new(self, &sites::locate(self, &sites)?)?)
            }
            _ => {
                let problem =
                    "describe the sky in exactly one way: `passes`, `train`, or `shells` and `elements`";
                return Err(ConfigError::new("passes", problem));
            }
        };
        let host_table = HostTable::new(geometry.host_count(), &self.classes, &self.passes)?;
        Ok(Sky::new(self, names, host_table, geometry))
    }

    /// Replaces the name of a file of element sets, relative to `directory`, with its contents. The
    /// configuration then means the same in any directory and on any machine.
    pub fn embed_files(&mut self, directory: &Path) -> Result<(), ConfigError> {
        if let Some(sets) = &mut self.elements {
            sets.text = Some(sets.read(directory).map_err(|error| error.under("elements"))?);
            sets.file = None;
        }
        Ok(())
    }

    /// Under orbits these keys would be ignored, which whoever set them would not expect.
    fn refuse_written_keys(&self) -> Result<(), ConfigError> {
        let unset = Self::default();
        let keys = [
            ("period_s", self.period_s != unset.period_s),
            ("topology", self.topology != unset.topology),
            ("links", self.links != unset.links),
            ("hop_ms", self.hop_ms != unset.hop_ms),
            ("ground_ms", self.ground_ms != unset.ground_ms),
            ("reach_before_s", self.reach_before_s != unset.reach_before_s),
            ("reach_after_s", self.reach_after_s != unset.reach_after_s),
        ];
        match keys.into_iter().find(|&(_, set)| set) {
            Some((key, _)) => {
                Err(ConfigError::new(key, "with orbits this follows from the geometry; remove it"))
            }
            None => Ok(()),
        }
    }
}

/// A wrong value in a [`SkyConfig`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sky.{key}: {problem}")]
pub struct ConfigError {
    /// The path of the key inside the sky's table, such as `passes[2].set_s`.
    pub key: String,
    /// What is wrong with it, and what to do.
    pub problem: String,
}

impl ConfigError {
    pub(crate) fn new(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into() }
    }

    /// The same error, for a key inside `table`.
    pub(crate) fn under(self, table: &str) -> Self {
        Self { key: format!("{table}.{}", self.key), ..self }
    }
}

pub(crate) const CAPACITY_MBIT: RangeInclusive<f64> = 0.001..=1e7;

/// Returns `value` if it lies in `range`, which a NaN never does.
pub(crate) fn within<T>(key: impl Into<String>, value: T, range: RangeInclusive<T>) -> Result<T, ConfigError>
where
    T: PartialOrd + std::fmt::Display,
{
    if range.contains(&value) {
        return Ok(value);
    }
    let (least, most) = range.into_inner();
    Err(ConfigError::new(key, format!("{value} is out of range; give a value from {least} to {most}")))
}
