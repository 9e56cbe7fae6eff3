//! Reading published element sets (TLE or OMM), and which host each one is.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sgp4::Elements;

use crate::error::ConfigError;

/// Hosts given by element sets. Their numbers follow those of any shells.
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
    /// The instant that orbit time counts from, such as `"2027-01-04T09:00:00Z"`; the newest element
    /// set's epoch if left out.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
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
            (Some(file), None) => {
                let path = directory.join(file);
                let unreadable =
                    |error| ConfigError::new("file", format!("cannot read {}: {error}", path.display()));
                std::fs::read_to_string(&path).map_err(unreadable)
            }
            _ => Err(ConfigError::new("file", "give exactly one of `file` and `text`")),
        }
    }

    pub(super) fn wrong(&self, problem: impl Into<String>) -> ConfigError {
        ConfigError::new(if self.file.is_some() { "file" } else { "text" }, problem)
    }

    /// In the order of the file, and never empty.
    fn all(&self) -> Result<Vec<Elements>, ConfigError> {
        let sets = parse(&self.read(Path::new(""))?).map_err(|problem| self.wrong(problem))?;
        if sets.is_empty() {
            return Err(self.wrong("it holds no element set; give TLE lines or a JSON array of OMM records"));
        }
        Ok(sets)
    }

    /// The element set of each host from `first` on.
    pub(super) fn by_host(&self, first: u32) -> Result<Vec<Option<Elements>>, ConfigError> {
        let mut sets = self.all()?;
        if self.hosts.is_empty() {
            return Ok(sets.into_iter().map(Some).collect());
        }
        // Of several sets for one object, the newest is inserted last.
        sets.sort_by_key(|set| set.datetime);
        let by_object: BTreeMap<_, _> = sets.into_iter().map(|set| (set.norad_id, set)).collect();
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

    pub(crate) fn newest(&self) -> Result<SystemTime, ConfigError> {
        Ok(self.all()?.iter().map(|set| set.datetime).max().expect("there is a set").and_utc().into())
    }

    pub(crate) fn zero(&self) -> Result<SystemTime, ConfigError> {
        self.time_zero.map_or_else(|| self.newest(), Ok)
    }

    pub(crate) fn pin(&mut self, first: u32) -> Result<(), ConfigError> {
        self.time_zero = Some(self.zero()?);
        let satellite =
            |(set, host): (Option<Elements>, _)| Satellite { host, object: set.map(|set| set.norad_id) };
        self.hosts = self.by_host(first)?.into_iter().zip(first..).map(satellite).collect();
        Ok(())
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
