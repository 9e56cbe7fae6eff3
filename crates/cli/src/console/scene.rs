//! Where the satellites are around one site. The page extrapolates their motion between two scenes.

use std::time::Duration;

use serde::Serialize;
use statite_sky::{HostId, Location, SiteId, Sky, SkyTime};

/// A written sky is shown for this much orbit time either side of now.
const HORIZON_S: f64 = 240.0;
/// The map reaches no further north or south of its site, in degrees.
const REACH: f64 = 45.0;
const STEP: Duration = Duration::from_secs(1);

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Scene {
    /// A sky of explicit passes has times but no positions.
    Passes {
        site: SiteId,
        passes: Vec<Pass>,
    },
    Orbits {
        site: SiteId,
        farms: Vec<Location>,
        satellites: Vec<Satellite>,
    },
}

#[derive(Serialize)]
pub struct Pass {
    host: HostId,
    rise_s: f64,
    set_s: f64,
}

#[derive(Serialize)]
pub struct Satellite {
    host: HostId,
    now: Location,
    in_a_second: Location,
    in_range: bool,
}

impl Scene {
    pub fn of(sky: &Sky, site: SiteId, now: SkyTime) -> Self {
        let Some(centre) = sky.site_location(site) else {
            let horizon = Duration::from_secs_f64(HORIZON_S / sky.speedup());
            let windows = sky.windows(site, now.saturating_sub(horizon), now + horizon).into_iter();
            let passes = windows.map(|window| Pass {
                host: window.host,
                rise_s: window.rise.as_secs_f64(),
                set_s: window.set.as_secs_f64(),
            });
            return Self::Passes { site, passes: passes.collect() };
        };
        let is_near = |it: &Location| (it.latitude - centre.latitude).abs() <= REACH;
        let satellite = |host| {
            Some(Satellite {
                host,
                now: sky.host_location(host, now).filter(is_near)?,
                in_a_second: sky.host_location(host, now + STEP)?,
                in_range: sky.ground_delay(host, site, now).is_some(),
            })
        };
        let farms = sky.sites().filter_map(|site| sky.site_location(site)).collect();
        Self::Orbits { site, farms, satellites: sky.hosts().filter_map(satellite).collect() }
    }
}
