//! Runs a scenario in virtual time, to judge placement, seeding and overload free of any machine's noise.
//!
//! Every decision is production code's: the protocol's `Driver`, `Station` and `Client`, the sky's placement, and the transfer manager's
//! `Shipments`. What they act on is a model. An app's turns only take time (`costs`), links are queues of so many
//! bytes (`network`), and every payload is a slice of one buffer of zeros, of the length that the real one would have.
//!
//! A [`Setup`] comes from a scenario or is [`draw`]n from a seed. It has a [`Load`], and [`run`] makes a [`Report`] of it.
//! This crate checks no answers: that is the simulator's job.

mod client;
mod compare;
mod containment;
mod costs;
mod diagnosis;
mod draw;
mod environment;
mod event;
mod flow;
mod host;
mod latency;
mod load;
mod network;
mod operator;
mod overloads;
mod processors;
mod recorder;
mod report;
mod session_report;
mod setup;
mod station;
mod sweep;
mod world;

pub use compare::{Comparison, RealRun};
pub use containment::Containment;
pub use draw::draw;
pub use load::Load;
pub use report::{LinkBytes, Report};
pub use session_report::{Cause, SessionReport};
pub use setup::{Change, Error, Setup};
pub use sweep::{Sweep, sweep};

/// The same setup always gives the same report. `trace` is given a line for each thing that happens to a session.
pub fn run(setup: &Setup, trace: Option<&dyn Fn(&str)>) -> Result<Report, Error> {
    world::World::new(setup, trace).run()
}

/// For a real run: see [`Setup::overloads`].
pub fn overloads(scenario: &statite_lab::scenario::Scenario) -> Result<Vec<statite_check::Overload>, Error> {
    let setup = scenario.expect.kept_under_overload.map(|_| Setup::new(scenario.clone())).transpose()?;
    Ok(setup.map(|setup| setup.overloads()).unwrap_or_default())
}
