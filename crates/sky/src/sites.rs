//! The names of sites and, under a real sky, where they are.

use std::path::{Path, PathBuf};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::ConfigError;
use crate::input::{Row, Table, read_text};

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

/// A list of places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SiteList {
    /// Forty offshore wind farms, 28 of them in northern Europe.
    WindFarms,
    /// A CSV file with the columns `name`, `latitude` and `longitude`.
    #[serde(untagged)]
    File(PathBuf),
}

impl SiteList {
    /// Reads a relative file from `directory`.
    pub fn places(&self, directory: &Path) -> Result<Vec<Place>, ConfigError> {
        let places = match self {
            Self::WindFarms => parse(WIND_FARMS),
            Self::File(file) => read_text(&directory.join(file))
                .map_err(|problem| format!("{problem}; name a CSV file, or \"wind-farms\""))
                .and_then(|text| parse(&text).map_err(|problem| format!("{}: {problem}", file.display()))),
        };
        places.map_err(|problem| ConfigError::new("site_list", problem))
    }
}

fn parse(text: &str) -> Result<Vec<Place>, String> {
    let mut table = Table::parse(text)?;
    let (header, [name, latitude, longitude]) = table.take_header([
        &["name", "site", "site_name"],
        &["latitude", "lat"],
        &["longitude", "lon", "long", "lng"],
    ])?;
    let place = |row: &Row| match row.cell(name) {
        _ if row.filled().any(|column| column >= header.cells.len()) => {
            Err(format!("line {} has more columns than the header", row.line))
        }
        name if name.is_empty() || name.starts_with('#') => Err(format!("line {} has no name", row.line)),
        name => Ok(Place {
            name: name.to_owned(),
            latitude: table.number(row, latitude)?,
            longitude: table.number(row, longitude)?,
        }),
    };
    table.rows.iter().map(place).collect()
}
