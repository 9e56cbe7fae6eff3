//! Statite's protocol, free of I/O, clocks and threads. The real host and the simulator drive the
//! very same state machines: `handle` feeds them, `poll` drains them, and time is an argument.

mod app;
mod backlog;
mod bookings;
mod client;
mod context;
mod crew;
mod disk;
mod driver;
#[cfg(test)]
mod fixtures;
mod ids;
mod io;
mod ledger;
mod machine;
mod member;
mod node;
mod owner;
mod peer_speeds;
mod restore;
mod settings;
mod source;
mod speed;
mod stream;
mod sync_times;
mod undo;
pub mod wire;

pub use statite_sky::{HostId, SiteId, SiteName};

pub use app::*;
pub use backlog::Backlog;
pub use client::*;
pub use crew::*;
pub use disk::*;
pub use driver::{Driver, Runner};
pub use ids::*;
pub use io::*;
pub use ledger::*;
pub use machine::*;
pub use owner::*;
pub use restore::*;
pub use settings::*;
pub use speed::*;
pub use wire::Ending;
