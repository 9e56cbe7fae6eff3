//! The names of sites and, under a real sky, where they are.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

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
