//! One host: sockets, disks and threads around the protocol.

pub mod config;
mod environment;

pub use config::HostConfig;
pub use environment::{Environment, RealEnvironment};
