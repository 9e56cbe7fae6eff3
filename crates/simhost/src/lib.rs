//! A host's log and live copies, and a ground station, which the simulator, the dry run and the protocol's stories share.
//!
//! Every decision is the production state machines'. This crate stands in for the disks and threads around them. It knows
//! nothing of networks, skies, faults or promises, and reads no clock.

mod agenda;
mod copy;
mod log;
mod station;

pub use agenda::{Agenda, Alarm};
pub use copy::{Await, LiveCopy, Worked};
pub use log::{BadWrite, Log};
pub use station::{SimulatedStation, StationDisk};
