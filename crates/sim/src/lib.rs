//! A whole cluster in one thread: the production [`Driver`](statite_protocol::Driver),
//! [`Client`](statite_protocol::Client) and [`Machine`](statite_protocol::Machine) under a virtual
//! clock, network, disk and transfers.
//!
//! A seed decides everything: the sky, the load, the settings, the faults, and what clients, the app and the
//! operator do (a [`Plan`]), and then every delay. A run injects its faults while an oracle that sees everything
//! checks each promise, then heals and demands progress. Nothing here opens a socket or reads a clock.

mod app;
mod calls;
mod event;
mod excuse;
mod faults;
mod forger;
mod forwarder;
mod host;
mod incidents;
mod intensity;
mod jobs;
mod link;
mod live;
mod network;
mod operator;
mod oracle;
mod phase;
mod plan;
mod report;
mod restored;
mod rng;
mod sink;
mod station;
mod sweep;
mod terminal;
mod trace;
mod upgrades;
mod world;

pub use forger::Channel;
pub use incidents::Incidents;
pub use intensity::Intensity;
pub use plan::Plan;
pub use report::{Promise, Report, Tally, Violation};
pub use sweep::{Sweep, sweep, sweep_plans};
pub use trace::{Detail, Trace};
pub use world::{ResourceUse, World};

/// Runs one seed to its end.
pub fn run(seed: u64, trace: Trace) -> Report {
    World::new(Plan::draw(seed), trace).finish()
}
