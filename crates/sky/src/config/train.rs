//! A short way to write a long list of passes.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::written::WrittenPass;
use crate::error::{ConfigError, MAX_HOSTS, within};
use crate::salt::scatter;

/// Hosts that pass over every site one after another, in order of number, and then come round again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Train {
    /// How many hosts there are.
    pub hosts: u32,
    /// The shortest and the longest window. Lengths are drawn between the two.
    pub window_s: [f64; 2],
    /// How many hosts are in range at the least. With two there is always a standby.
    pub in_range: u32,
    /// For how long before a host sets there is one more in range.
    pub overlap_s: f64,
    /// Hosts are dealt out in turn to this many planes; each has its own if left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub planes: Option<u32>,
    /// Each site sees the train this much later than the site before it.
    pub site_lag_s: f64,
    /// By name, how late a site sees the train, in place of what `site_lag_s` would give it.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub lags_s: BTreeMap<String, f64>,
    /// Chooses the lengths of the windows.
    pub seed: u64,
}

impl Default for Train {
    fn default() -> Self {
        Self {
            hosts: 12,
            window_s: [83.0, 242.0],
            in_range: 2,
            overlap_s: 30.0,
            planes: None,
            site_lag_s: 0.0,
            lags_s: BTreeMap::new(),
            seed: 0,
        }
    }
}

impl Train {
    fn lags<'a>(&self, sites: &'a [String]) -> impl Iterator<Item = (&'a String, f64)> {
        let lag = |i, site| self.lags_s.get(site).copied().unwrap_or(self.site_lag_s * i as f64);
        sites.iter().enumerate().map(move |(i, site)| (site, lag(i, site)))
    }

    pub(crate) fn pin(&mut self, sites: &[String]) {
        let lagging = self.lags(sites).filter(|&(_, lag)| lag != 0.0);
        (self.lags_s, self.site_lag_s) = (lagging.map(|(site, lag)| (site.clone(), lag)).collect(), 0.0);
    }

    /// One round of passes, and how long it takes. Host 0 is the first to set.
    pub(crate) fn passes(&self, sites: &[String]) -> Result<(Vec<WrittenPass>, f64), ConfigError> {
        let depth = within("train.in_range", self.in_range, 1..=64)?;
        let hosts = within("train.hosts", self.hosts, depth + 2..=MAX_HOSTS)?;
        let shortest = within("train.window_s", self.window_s[0], 1.0..=1e6)?;
        let longest = within("train.window_s", self.window_s[1], shortest..=1e6)?;
        let overlap = within("train.overlap_s", self.overlap_s, 0.0..=shortest * 0.9)?;
        within("train.site_lag_s", self.site_lag_s, 0.0..=1e6)?;
        for (site, &lag) in &self.lags_s {
            within(format!("train.lags_s.{site}"), lag, 0.0..=1e9)?;
        }
        let planes = within("train.planes", self.planes.unwrap_or(hosts), 1..=hosts)?;

        // A host rises just before the one `depth` ahead of it sets, so its window is the overlap
        // plus `depth` intervals between settings. Drawing the intervals keeps the round seamless.
        let interval = |host: u32| {
            let window = shortest + (longest - shortest) * scatter(self.seed, u64::from(host % hosts));
            (window - overlap) / f64::from(depth)
        };
        let period: f64 = (0..hosts).map(interval).sum();
        let mut passes = Vec::new();
        let mut set = 0.0;
        for host in 0..hosts {
            set += interval(host);
            let window = overlap + (0..depth).map(|back| interval(host + hosts - back)).sum::<f64>();
            if window >= period {
                let problem = format!("{hosts} hosts come round again before they have set; add hosts");
                return Err(ConfigError::new("train.hosts", problem));
            }
            passes.extend(self.lags(sites).map(|(site, lag)| WrittenPass {
                host,
                sites: vec![site.clone()],
                rise_s: set - window + lag,
                set_s: set + lag,
                plane: Some(host % planes),
                ..WrittenPass::default()
            }));
        }
        Ok((passes, period))
    }
}
