//! One host: sockets, disks and threads around the protocol.
//!
//! One thread, `live`, owns the protocol's node and the live socket, and never blocks. Whatever can
//! take time happens elsewhere and comes back to it as `mail`:
//!
//! | Thread | Work |
//! |---|---|
//! | two pools, for every `copy` | Build instances of the app, and run or replay their turns |
//! | the store's | Sync the log that all sessions share |
//! | the courier's | Move bases, pages and bundles over the bulk socket |
//! | one for each session's `service` | Makes its effects, in order |
//! | `planner` | Asks the sky where sessions should be |
//! | `usher` | Finds the live thread a core of its own |
//!
//! A host knows nothing of emulation. All that it takes from its machine is an [`Environment`].

pub mod archive;
mod clock;
pub mod config;
mod context;
mod copy;
mod directories;
mod environment;
mod feed;
mod host;
mod live;
mod mail;
mod monitor;
mod planner;
mod service;
mod siblings;
mod threads;
mod upload;
mod usher;

pub use config::HostConfig;
pub use environment::{Environment, RealEnvironment};
pub use host::{Host, HostError, Stopper};
pub use usher::keep_off_live_cores;
