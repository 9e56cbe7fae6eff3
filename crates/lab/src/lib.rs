//! The lab runs a [`Scenario`](scenario::Scenario) on real processes and judges it from outside.
//!
//! [`Lab::start`] builds a `cluster`: keys, the link emulator, the stations, and one process for each host, with a
//! [`FaultInjector`] inside it. [`Lab::run`] then creates the sessions and starts these threads (see `run`):
//!
//! | Threads | Work |
//! |---|---|
//! | a few that all sessions share (`load`) | Offer their inputs on schedule |
//! | one for each session (`load`) | Check all that comes back |
//! | one on the disk's core, if the lab has reserved `cores` | Keep that core awake, by checking too |
//! | the `sink`'s | Answer effects |
//! | one for each fault (`faults`) | Wait for its time or phase, apply it, and heal it |
//! | one for each session that opens or closes meanwhile (`lifetime`) | Act as its operator |
//! | one for each host | Pass the host's reports to `host_reports`, which is used to aim faults |
//! | the caller's | Read the `meter` each second, and at the end write the [`report`] |
//!
//! On several machines each has a lab like this one, and the `fleet` keeps them in step. The `bare_path` then
//! measures those machines without the product.
//!
//! Others watch through the [`feed`] and steer through a [`Handle`]. This crate must not know a host's internals, and
//! never judges a promise by a host's own report.

mod bare_path;
mod clock;
mod cluster;
mod cores;
mod error;
mod fault_injector;
mod faults;
pub mod feed;
mod fleet;
mod gauges;
mod host_reports;
mod journal;
mod lab;
mod lifetime;
mod load;
mod machine_load;
mod meter;
mod period;
mod preflight;
pub mod report;
mod resolved_fault;
mod roles;
mod run;
pub mod scenario;
mod seedings;
mod sink;
pub mod sizing;
mod threads;
mod timing;
mod world;

pub use clock::Clock;
pub use cluster::{StationAccess, Usage};
pub use error::Error;
pub use fault_injector::{FaultInjector, Processor};
pub use faults::FaultRecord;
pub use fleet::{Place, Secret};
pub use lab::{Handle, Lab, Options};
pub use seedings::Seedings;
