//! Orbits, windows, link paths and placement.

mod advice;

pub use advice::{Advice, HostId, Move, SiteId, Situation, SkyTime};
