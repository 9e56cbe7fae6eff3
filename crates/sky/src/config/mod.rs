//! The `[sky]` table of a scenario or of a host's configuration.

mod classes;
mod train;
mod written;

use std::path::Path;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use self::classes::{Engine, HostClass};
pub use self::train::Train;
pub use self::written::{Topology, WrittenLink, WrittenPass};
use crate::error::{ConfigError, within};
use crate::orbital::{ElementSets, Shell};
use crate::sites::{Place, SiteList};

/// Which hosts fly over which sites, and how they are linked. Times ending in `_s` are seconds of
/// orbit time; delays are real.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SkyConfig {
    /// How many times faster than real time the orbits run.
    pub speedup: f64,
    /// The orbit time at which the schedule begins.
    pub start_s: f64,
    /// `"wind-farms"`, or a CSV file of places. Sites are listed in this order: these, then `sites`, then `places`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_list: Option<SiteList>,
    /// Sites by name. Under orbits each is one of `places` or a built-in wind farm.
    pub sites: Vec<String>,
    /// Sites by name and position.
    pub places: Vec<Place>,
    /// The capacity of a link between hosts, each way.
    pub link_mbit: f64,
    // Logs then never wait behind a base, and bases take all the room that is left, on up to four routes. It is off
    // because it states a fact about the routers: where they ignore marks, bases would fill the queues that logs wait
    // in. Turn it on wherever they honour them. See journal/logs-before-bases.md.
    /// The routers between hosts send packets that have a base's DSCP mark only when no others wait, and over the
    /// route that the mark selects.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub link_priority: bool,
    /// The capacity between one host and one site, each way.
    pub ground_mbit: f64,
    // In the forecast for the reference shell, two of a crew share a plane for 58% of the time in place of 95%.
    // It is off because a hop then costs 1.94 bases in place of 1.73. Turn it on where one fault could take a
    // whole plane, and links have room. See journal/placement.md.
    /// Placement keeps one member of a crew outside the plane of the other two. With this it tries to
    /// put all three in different planes, which takes more bases and some longer hops.
    pub spread_planes: bool,
    // On a loaded machine, the median pause of crossing.toml's far handovers was 123.5 ms plain, 63.2 prepared
    // and 13.8 forwarded. The default here is plain because stored cluster files rely on it. Scenarios and
    // `keys new` choose forwarded where there are stations. Choose prepared at a site that has no station or
    // forwarder, if `statite plan` forecasts a pause over 10 ms. See journal/far-handovers.md.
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
            link_priority: false,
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
    /// Replaces the names of files of element sets and sites, relative to `directory`, with their contents. The
    /// configuration then means the same in any directory and on any machine.
    pub fn embed_files(&mut self, directory: &Path) -> Result<(), ConfigError> {
        if let Some(sets) = &mut self.elements {
            sets.text = Some(sets.read(directory).map_err(|error| error.under("elements"))?);
            sets.file = None;
        }
        if let Some(list) = self.site_list.take_if(|list| matches!(list, SiteList::File(_))) {
            let places = list.places(directory)?;
            self.sites.splice(..0, places.iter().map(|place| place.name.clone()));
            self.places.extend(places);
        }
        Ok(())
    }

    /// The sites in the order of their numbers: `site_list`, then `sites`, then the rest of `places`.
    pub(crate) fn site_names(&self) -> Result<Vec<String>, ConfigError> {
        let listed = self.listed_places()?.into_iter().map(|place| place.name);
        let mut names: Vec<String> = listed.chain(self.sites.iter().cloned()).collect();
        let twice = |key, name| ConfigError::new(key, format!("\"{name}\" is named twice; remove one"));
        if let Some(i) = (1..names.len()).find(|&i| names[..i].contains(&names[i])) {
            return Err(twice("sites".to_owned(), &names[i]));
        }
        for (i, place) in self.places.iter().enumerate() {
            within(format!("places[{i}].latitude"), place.latitude, -90.0..=90.0)?;
            within(format!("places[{i}].longitude"), place.longitude, -180.0..=360.0)?;
            if self.places[..i].iter().any(|earlier| earlier.name == place.name) {
                return Err(twice(format!("places[{i}].name"), &place.name));
            }
            if !names.contains(&place.name) {
                names.push(place.name.clone());
            }
        }
        if names.is_empty() {
            return Err(ConfigError::new(
                "sites",
                "there is no site; name at least one, as in sites = [\"hornsea\"]",
            ));
        }
        Ok(names)
    }

    fn listed_places(&self) -> Result<Vec<Place>, ConfigError> {
        self.site_list.as_ref().map_or(Ok(Vec::new()), |list| list.places(Path::new("")))
    }

    /// Looks each name up in `places` and `site_list`, and then among the built-in wind farms.
    pub(crate) fn locate(&self, names: &[String]) -> Result<Vec<Place>, ConfigError> {
        let listed = [self.listed_places()?, SiteList::WindFarms.places(Path::new(""))?].concat();
        let find = |name: &String| {
            self.places.iter().chain(&listed).find(|place| place.name == *name).cloned().ok_or_else(|| {
                let problem =
                    format!("\"{name}\" is not a built-in wind farm; give its position in `places`");
                ConfigError::new("sites", problem)
            })
        };
        names.iter().map(find).collect()
    }
}

/// How much is done to shorten the pause of a handover between hosts that are far apart in the mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum FarHandovers {
    /// Nothing. The pause is about three times the hop.
    #[default]
    Plain,
    /// A voter near the successor takes its slot at the fence. The pause is about one hop.
    Prepared,
    /// Also, the log and the fence go through the site's forwarder. The pause no longer depends on the hop.
    Forwarded,
}
