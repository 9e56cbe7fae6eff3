//! Moves bases, changed pages and bundles between hosts, on a socket and threads of its own.
//!
//! The receiver always pulls. A transfer is called a fetch on the receiver, and a shipment on the donor. One
//! thread, the [`pump`], runs the socket's event loop and does nothing slow. On the donor it sends
//! [`shipments`] in the order and at the rates that the [`schedule`] gives, limited by each peer's
//! [`throttle`]. On the receiver it tracks [`fetches`]. Each end of a transfer has a worker thread that encodes
//! or decodes the [`payload`] through a [`pipe`], as if it were a file. Where low-bandwidth ("thin") links run
//! in parallel, a transfer is split into [`stripes`], and a [`relay`] at each link passes its pieces on.
//!
//! This crate knows nothing of crews, terms or logs.

mod base;
mod donor;
mod error;
mod fetches;
mod incoming;
mod kept;
mod lines;
mod manager;
mod path;
mod patience;
mod payload;
mod pipe;
mod pump;
mod relay;
mod schedule;
mod settings;
mod shipments;
mod socket;
mod stored;
mod stripes;
mod threads;
mod throttle;
mod transport;
mod wire;

/// A donor's decisions and the messages that feed them, for running without sockets or threads.
pub mod donating {
    pub use crate::incoming::PART_KEPT_FOR;
    pub use crate::pipe::Packed;
    pub use crate::shipments::Shipments;
    pub use crate::transport::{Transport, Worker};
    pub use crate::wire::{
        HEARTBEAT_INTERVAL, Message, PIECE, Stripe, TRANSFER_TIMEOUT, ToDonor, ToReceiver, TransferId, Want,
    };
}

pub use base::{Base, CutId, Fetched};
pub use donor::Donor;
pub use error::{DeltaSyncError, Error, StartError};
pub use manager::{Transfer, TransferManager};
pub use settings::Settings;
