//! A host and a ground station in virtual time, which the simulator, the dry run and the protocol's stories share.
//!
//! Every decision is the production state machines'. This crate stands in for the disks and threads around them. It knows
//! nothing of networks, skies, faults or promises, and reads no clock.

mod agenda;
mod station;

pub use agenda::{Agenda, Alarm};
pub use station::{SimulatedStation, StationDisk};
