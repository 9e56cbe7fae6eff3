//! The names of sites and, under a real sky, where they are.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::config::{ConfigError, SkyConfig, within};

const WIND_FARMS: &str = include_str!("../data/wind-farms.csv");

/// A site with its position in degrees, north and east.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub name: String,
    pub latitude: f64,
    pub longitude: f64,
}

/// A point on the ground, in degrees north and east.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Location {
    pub latitude: f64,
    pub longitude: f64,
}

/// A built-in list of places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SiteList {
    /// Forty offshore wind farms, 28 of them in northern Europe.
    WindFarms,
}

impl SiteList {
    pub fn places(self) -> Vec<Place> {
        let Self::WindFarms = self;
        let place = |line: &str| {
            let mut fields = line.split(',');
            let name = fields.next()?.to_owned();
            Some(Place {
                name,
                latitude: fields.next()?.parse().ok()?,
                longitude: fields.next()?.parse().ok()?,
            })
        };
        let rows = WIND_FARMS.lines().filter(|line| !line.starts_with('#')).skip(1);
        rows.map(|line| place(line).expect("the built-in list is well formed")).collect()
    }
}

/// The sites in the order of their numbers: `site_list`, then `sites`, then the rest of `places`.
pub(crate) fn names(config: &SkyConfig) -> Result<Vec<String>, ConfigError> {
    let listed = config.site_list.into_iter().flat_map(SiteList::places).map(|place| place.name);
    let mut names: Vec<String> = listed.chain(config.sites.iter().cloned()).collect();
    let twice = |key, name| ConfigError::new(key, format!("\"{name}\" is named twice; remove one"));
    if let Some(i) = (1..names.len()).find(|&i| names[..i].contains(&names[i])) {
        return Err(twice("sites".to_owned(), &names[i]));
    }
    for (i, place) in config.places.iter().enumerate() {
        within(format!("places[{i}].latitude"), place.latitude, -90.0..=90.0)?;
        within(format!("places[{i}].longitude"), place.longitude, -180.0..=360.0)?;
        if config.places[..i].iter().any(|earlier| earlier.name == place.name) {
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

/// Looks each name up in `places`, and then among the built-in wind farms.
pub(crate) fn locate(config: &SkyConfig, names: &[String]) -> Result<Vec<Place>, ConfigError> {
    let built_in = SiteList::WindFarms.places();
    let find = |name: &String| {
        config.places.iter().chain(&built_in).find(|place| place.name == *name).cloned().ok_or_else(|| {
            let problem = format!("\"{name}\" is not a built-in wind farm; give its position in `places`");
            ConfigError::new("sites", problem)
        })
    };
    names.iter().map(find).collect()
}
