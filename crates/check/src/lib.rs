//! One checker for each promise, over what clients, the sink and the operating system recorded.
//!
//! Give each session a [`SessionCheck`] and feed it that session's [`Event`]s as they happen. It keeps a few seconds of
//! them, and produces small [`Findings`]. The findings of all sessions and machines merge into one, which
//! [`Findings::judge`] turns into the run's [`Verdict`].
//!
//! This crate must not trust what hosts report about themselves. The one exception is when a successor became hot
//! ([`Seeding`]), which nothing outside a host can see.

mod coverage;
mod encoding;
mod event;
mod faults;
mod findings;
mod limits;
mod overload;
pub mod record;
mod safety;
mod service;
mod session;
mod statistics;
mod verdict;
mod violation;

pub use coverage::Coverage;
pub use event::{Departure, Event, Fault, Severity, Subject};
pub use findings::{Findings, SessionFindings};
pub use limits::{AFTERMATH, Limits};
pub use overload::{Overload, Resource};
pub use safety::{Comparison, Oracle};
pub use service::floor::Floor;
pub use service::{Excuse, Growth, Handover, Latencies, Seeding, Usage};
pub use session::SessionCheck;
pub use statistics::{Distribution, Spread};
pub use verdict::{Figures, Handovers, Inputs, Latency, Verdict};
pub use violation::{Promise, Violation};
