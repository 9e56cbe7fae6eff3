//! Orbits, windows, link paths and placement.
//!
//! A [`SkyConfig`] builds a [`Sky`], which answers two kinds of question: what the geometry is at
//! some instant, and where a session should be ([`Sky::advise`]). Every answer is a pure function
//! of the configuration and the arguments. Nothing here reads a clock, and safety never rests on it.
//!
//! The interface counts in real time ([`SkyTime`]). Inside, and in the configuration, time is
//! seconds of orbit time as `f64`, which runs `speedup` times faster.

mod advice;
mod booking;
mod busy;
mod cells;
mod config;
pub mod forecast;
mod geometry;
mod hosts;
mod orbital;
mod pin;
mod placement;
mod routing;
mod salt;
mod site_name;
mod sites;
mod sky;
mod written;

pub use advice::{Advice, Crossing, Fetching, HostId, LogPath, Move, SiteId, Situation, SkyTime};
pub use booking::{BookedBase, Booking, Bookings, LinkId, Stage};
pub use busy::BusyShares;
pub use cells::{CellId, Occupancy, ProcessId, rank_cells};
pub use config::{ConfigError, SkyConfig};
pub use hosts::{Engine, HostClass, HostTraits};
pub use orbital::{ElementSets, Satellite, Shell};
pub use placement::FarHandovers;
pub use routing::{Link, Route};
pub use site_name::{BadSiteName, SiteName};
pub use sites::{Location, Place, SiteList};
pub use sky::{Sky, Window};
pub use written::{Topology, Train, WrittenLink, WrittenPass};
