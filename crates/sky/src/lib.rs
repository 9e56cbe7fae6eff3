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
mod build;
mod busy;
mod cells;
mod config;
mod error;
pub mod forecast;
mod geometry;
mod hosts;
mod ids;
pub mod input;
mod orbital;
mod pin;
mod placement;
mod routing;
mod salt;
mod site_name;
mod sites;
mod sky;
mod spare_routes;
mod station_id;
mod written;

pub use advice::{Advice, Crossing, Fetching, LogPath, Move, QueuedRepair, Situation, ThinLinks};
pub use booking::{BaseStatus, BookedBase, Booking, Bookings, Claim, LinkId};
pub use busy::BusyShares;
pub use cells::{CellId, Occupancy, ProcessId, rank_cells};
pub use config::{Engine, FarHandovers, HostClass, SkyConfig, Topology, Train, WrittenLink, WrittenPass};
pub use error::ConfigError;
pub use hosts::HostTraits;
pub use ids::{HostId, SiteId, SkyTime};
pub use orbital::{ElementSets, Satellite, Shell};
pub use routing::{Link, Route};
pub use site_name::{BadSiteName, SiteName};
pub use sites::{Location, Place, SiteList};
pub use sky::{Sky, Window};
pub use spare_routes::RouteNumber;
pub use station_id::{BadStationId, StationId};
