//! Why the emulator could not start.

use std::io;
use std::net::SocketAddr;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot emulate these links: {0}")]
    Settings(String),
    #[error(
        "no block of loopback addresses is free ({0}); stop other runs, or whatever listens on UDP port 7400"
    )]
    NoAddresses(io::Error),
    #[error(
        "cannot listen for other machines on {address}: {source}; choose another port in the machine list"
    )]
    Trunk { address: SocketAddr, source: io::Error },
    #[error("cannot set up the relay: {0}")]
    Io(#[from] io::Error),
}
