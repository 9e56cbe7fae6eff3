//! Builds a sky from its configuration.

use crate::config::SkyConfig;
use crate::error::{CAPACITY_MBIT, ConfigError, within};
use crate::geometry::Geometry;
use crate::hosts::HostTable;
use crate::orbital::Orbital;
use crate::site_name::BadSiteName;
use crate::sky::Sky;
use crate::written::Written;

impl SkyConfig {
    /// Checks the configuration and builds the sky. Windows and routes are worked out on demand.
    pub fn build(&self) -> Result<Sky, ConfigError> {
        within("speedup", self.speedup, 0.01..=1000.0)?;
        within("start_s", self.start_s, 0.0..=1e8)?;
        within("link_mbit", self.link_mbit, CAPACITY_MBIT)?;
        within("ground_mbit", self.ground_mbit, CAPACITY_MBIT)?;
        let sites = self.site_names()?;
        let names = sites.iter().map(|name| name.parse()).collect::<Result<_, BadSiteName>>();
        let names = names.map_err(|error| ConfigError::new("sites", error.to_string()))?;
        let orbits = !self.shells.is_empty() || self.elements.is_some();
        let geometry: Box<dyn Geometry> = match (!self.passes.is_empty(), self.train.is_some(), orbits) {
            (true, false, false) | (false, true, false) => Box::new(Written::new(self, &sites)?),
            (false, false, true) => {
                self.refuse_written_keys()?;
                Box::new(Orbital::new(
                    &self.shells,
                    self.elements.as_ref(),
                    self.link_mbit,
                    &self.locate(&sites)?,
                )?)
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
