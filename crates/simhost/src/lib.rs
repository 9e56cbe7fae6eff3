//! A host and a ground station, which the simulator, the dry run and the protocol's stories share.
//!
//! Every decision is the production state machines'. This crate stands in for the disks and threads around them. It knows
//! nothing of networks, skies, faults or promises, and reads no clock: each user supplies those as a [`Host`].

mod actions;
mod agenda;
mod copy;
mod host;
mod log;
mod station;
mod transfer;

pub use actions::{act, end_transfer, take_step, work};
pub use agenda::{Agenda, Alarm};
pub use copy::{Await, LiveCopy, Worked};
pub use host::{Host, Workers};
pub use log::{BadWrite, Log};
pub use station::{Release, SimulatedStation, StationDisk};
pub use transfer::{Arrival, Base, Purpose, Step, Transfer, Transfers};
