//! Preparing a sky for a cluster file, which is edited while hosts and sessions exist.
//!
//! A scenario may leave things to the order of a list, or to which element set is newest. In a
//! cluster file an unrelated edit would then change which satellite a host is, or when a site sees
//! it. So they are written out once, and an edit either keeps them or is refused.

use std::time::SystemTime;

use crate::config::SkyConfig;
use crate::error::ConfigError;

impl SkyConfig {
    /// Writes out whatever follows from the order of sites, shells or element sets. The sky is unchanged.
    pub fn pin(&mut self) -> Result<(), ConfigError> {
        self.build()?;
        let sites = self.site_names()?;
        if let Some(train) = &mut self.train {
            train.pin(&sites);
        }
        let mut first = 0;
        for shell in &mut self.shells {
            shell.first_host = Some(first);
            first += shell.planes * shell.sats;
        }
        if let Some(sets) = &mut self.elements {
            sets.pin(first).map_err(|error| error.under("elements"))?;
        }
        self.build().map(drop)
    }

    /// Makes a sky of real satellites show them where they are, and returns the instant at which its
    /// schedule must then begin. Any other sky may begin at any time: it has none, and is left as it is.
    pub fn align_with_real_time(&mut self, now: SystemTime) -> Result<Option<SystemTime>, ConfigError> {
        let Some(sets) = self.elements.as_mut().filter(|_| self.speedup == 1.0) else { return Ok(None) };
        // Orbit time does not advance until the schedule begins, and predicted element sets are dated ahead.
        let zero = sets.zero().map_err(|error| error.under("elements"))?.min(now);
        (sets.time_zero, self.start_s) = (Some(zero), 0.0);
        Ok(Some(zero))
    }
}
