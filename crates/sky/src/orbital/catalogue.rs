//! Which host each published element set is.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::formats::{ElementSet, FORMATS, parse};
use crate::error::ConfigError;
use crate::input::read_text;

/// Hosts given by element sets. Their numbers follow those of any shells.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ElementSets {
    /// Two-line or three-line element sets, or OMM records as JSON or CSV.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<PathBuf>,
    /// The same, written in place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// A host is in range of a site when it is at least this many degrees above the horizon.
    pub min_elevation: f64,
    /// The instant that orbit time counts from, such as `"2027-01-04T09:00:00Z"`; the newest element
    /// set's epoch if left out.
    #[serde(default, with = "crate::input::time", skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    pub time_zero: Option<SystemTime>,
    /// Which satellite each host is. If left out, every element set is a host, in the order of the file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<Satellite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Satellite {
    pub host: u32,
    /// Its catalogue number. A host without one has been retired, and is never in range or linked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub object: Option<u64>,
}

impl ElementSets {
    /// The element sets as text, reading a relative `file` from `directory`.
    pub(crate) fn read(&self, directory: &Path) -> Result<String, ConfigError> {
        match (&self.file, &self.text) {
            (None, Some(text)) => Ok(text.clone()),
            (Some(file), None) => read_text(&directory.join(file)).map_err(|problem| self.wrong(problem)),
            _ => Err(ConfigError::new("file", "give exactly one of `file` and `text`")),
        }
    }

    pub(super) fn wrong(&self, problem: impl Into<String>) -> ConfigError {
        ConfigError::new(if self.file.is_some() { "file" } else { "text" }, problem)
    }

    /// Each object's newest set that SGP4 can use, if it has one, in the order of first mention. Never empty.
    fn by_object(&self, warnings: &mut Vec<String>) -> Result<Vec<ElementSet>, ConfigError> {
        let all = parse(&self.read(Path::new(""))?).map_err(|problem| self.wrong(problem))?;
        let (mut sets, mut places, mut repeated) =
            (Vec::<ElementSet>::new(), BTreeMap::new(), BTreeSet::new());
        let rank = |set: &ElementSet| (set.not_sgp4.is_none(), set.elements.datetime);
        let position = |set: &ElementSet| (set.elements.right_ascension, set.elements.mean_anomaly);
        for set in all {
            let object = set.elements.norad_id;
            let kept = match places.entry(object) {
                Entry::Occupied(place) => &mut sets[*place.get()],
                Entry::Vacant(place) => {
                    place.insert(sets.len());
                    sets.push(set);
                    continue;
                }
            };
            // Made-up constellations often give every satellite one number, and the file then decides how many there are.
            if self.hosts.is_empty() && rank(&set) == rank(kept) && position(&set) != position(kept) {
                return Err(self.wrong(format!(
                    "object {object} is in two places at one epoch; remove one set, or give each satellite its own number"
                )));
            }
            if rank(&set) >= rank(kept) {
                *kept = set;
            }
            repeated.insert(object);
        }
        if let Some(first) = repeated.first() {
            warnings.push(format!(
                "each object's newest element set is used; listed more than once: {}, such as object {first}",
                repeated.len()
            ));
        }
        if sets.is_empty() {
            return Err(self.wrong(format!("it holds no element set; give {FORMATS}")));
        }
        Ok(sets)
    }

    /// The element set of each host from `first` on.
    pub(super) fn by_host(
        &self,
        first: u32,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<Option<ElementSet>>, ConfigError> {
        let sets = self.by_object(warnings)?;
        if self.hosts.is_empty() {
            return Ok(sets.into_iter().map(Some).collect());
        }
        let by_object: BTreeMap<_, _> = sets.into_iter().map(|set| (set.elements.norad_id, set)).collect();
        let (mut hosts, mut taken) = (self.hosts.clone(), BTreeSet::new());
        hosts.sort_by_key(|satellite| satellite.host);
        let look_up = |(Satellite { host, object }, expected)| match object {
            _ if host != expected => Err(format!(
                "host {host} is listed where host {expected} is due; list each host from {first} on once, \
                 and retire one by leaving out its `object`"
            )),
            None => Ok(None),
            Some(object) if !taken.insert(object) => Err(format!("object {object} is two hosts; remove one")),
            Some(object) => by_object.get(&object).cloned().map(Some).ok_or_else(|| {
                format!(
                    "host {host} is object {object}, which has no element set; add one, or leave out `object`"
                )
            }),
        };
        let sets = hosts.into_iter().zip(first..).map(look_up).collect::<Result<_, _>>();
        sets.map_err(|problem| ConfigError::new("hosts", problem))
    }

    /// The median epoch of the hosts' sets, which neither one new set nor one dead satellite moves far.
    pub(crate) fn median_epoch(&self) -> Option<SystemTime> {
        let used: BTreeSet<_> = self.hosts.iter().filter_map(|satellite| satellite.object).collect();
        let mut sets = self.by_object(&mut Vec::new()).ok()?;
        sets.retain(|set| self.hosts.is_empty() || used.contains(&set.elements.norad_id));
        sets.sort_by_key(|set| set.elements.datetime);
        Some(sets.get(sets.len() / 2)?.elements.datetime.and_utc().into())
    }

    fn newest(&self) -> Result<SystemTime, ConfigError> {
        let sets = self.by_object(&mut Vec::new())?;
        Ok(sets.iter().map(|set| set.elements.datetime).max().expect("there is a set").and_utc().into())
    }

    pub(crate) fn zero(&self) -> Result<SystemTime, ConfigError> {
        self.time_zero.map_or_else(|| self.newest(), Ok)
    }

    pub(crate) fn pin(&mut self, first: u32) -> Result<(), ConfigError> {
        self.time_zero = Some(self.zero()?);
        let satellite = |(set, host): (Option<ElementSet>, _)| Satellite {
            host,
            object: set.map(|set| set.elements.norad_id),
        };
        self.hosts = self.by_host(first, &mut Vec::new())?.into_iter().zip(first..).map(satellite).collect();
        Ok(())
    }
}
