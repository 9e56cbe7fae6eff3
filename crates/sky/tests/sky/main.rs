//! The sky, through its public interface.

mod advice;
mod catalogues;
mod crowding;
mod edits;
mod files;
mod forecast;
mod links;
mod orbits;
mod written;

use std::time::Duration;

use statite_sky::{Sky, SkyConfig};

const REFERENCE_SHELL: &str =
    "shells = [{ planes = 32, sats = 50, altitude_km = 550, inclination = 53, min_elevation = 29 }]";

fn config(text: &str) -> SkyConfig {
    toml::from_str(text).unwrap()
}

fn sky(text: &str) -> Sky {
    config(text).build().unwrap()
}

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}
