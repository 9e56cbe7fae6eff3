//! How a ground station is identified.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::site_name::SiteName;

/// One of a site's stations. It is written `farm/1`. A replacement gets a new number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct StationId {
    pub site: SiteName,
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} names no station; write its site and its number, such as farm/1")]
pub struct BadStationId(String);

impl fmt::Display for StationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}/{}", self.site, self.number))
    }
}

impl From<StationId> for String {
    fn from(station: StationId) -> Self {
        station.to_string()
    }
}

impl TryFrom<String> for StationId {
    type Error = BadStationId;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl FromStr for StationId {
    type Err = BadStationId;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(site, number): (&str, &str)| {
            Some(Self { site: site.parse().ok()?, number: number.parse().ok()? })
        };
        text.rsplit_once('/').and_then(parse).ok_or_else(|| BadStationId(text.into()))
    }
}
