//! One host: sockets, disks and threads around the protocol.
//!
//! One thread, `live`, owns the protocol's driver and the live socket, and never blocks. Anything slow runs on
//! another thread, which sends the result back as a message (see `mail`):
//!
//! | Thread | Work |
//! |---|---|
//! | two pools, for every `copy` | Build instances of the app, and run or replay their turns |
//! | the store's | Sync the log that all sessions share |
//! | the transfer manager's, and two for `transfers` | Move bases, pages and bundles over the bulk socket; save and delete bases |
//! | the `admin_handler`'s | Serves those calls of operators that need the disk |
//! | one for each session's `service` | Makes its effects, in order |
//! | `base_disk` | Notices when the bases' disk is full, failing or hung, or a base has rotted or gone |
//! | two for `bundles` | Fetch, compile and delete bundles; replace one that has rotted |
//! | `planner` | Asks the sky where sessions should be |
//! | `configuration` | Checks, applies and stores new versions of the cluster's configuration |
//!
//! A host knows nothing of emulation. All that it takes from its machine is an [`Environment`].

mod admin_handler;
pub mod archive;
mod base_checker;
mod base_disk;
mod bundles;
mod clock;
pub mod config;
mod configuration;
mod copy;
mod dependencies;
mod directories;
mod environment;
mod error;
mod host;
mod jobs;
mod live;
mod machine;
mod mail;
mod monitor;
mod planner;
mod service;
mod siblings;
mod telemetry;
mod transfers;

pub use config::HostConfig;
pub use environment::{Environment, RealEnvironment};
pub use error::HostError;
pub use host::{Host, Stopper};
pub use siblings::{BookingSink, Siblings};
