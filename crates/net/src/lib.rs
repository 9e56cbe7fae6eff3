//! QUIC between hosts and to clients, and the credentials that guard it.
//!
//! An [`Endpoint`] has no thread of its own. Its owner runs one loop:
//!
//! ```no_run
//! # fn turn(endpoint: &mut statite_net::Endpoint) {
//! use statite_net::Event;
//!
//! let mut events = Vec::new();
//! loop {
//!     endpoint.wait(None);
//!     endpoint.receive(&mut events);
//!     for event in events.drain(..) {
//!         if let Event::Message { from, lane, bytes } = event {
//!             let _ = endpoint.send(from, lane, bytes);
//!         }
//!     }
//!     endpoint.flush();
//! }
//! # }
//! ```
//!
//! This crate moves bytes between authenticated peers and knows nothing of what they mean.

mod address;
mod certificate;
mod clocks;
mod config;
mod congestion;
mod delegation;
mod endorsement;
mod endpoint;
mod envelope;
mod event;
mod flows;
mod fragments;
mod identity;
mod keys;
mod lanes;
mod lasting_key;
mod link;
mod merge;
mod own_packets;
mod packing;
mod parcels;
mod rejection;
mod serde_text;
mod shared;
mod socket;
mod tls;
mod tokens;
mod trust;
mod verifier;
mod version;
mod waker;

pub use crate::clocks::{agree as clocks_agree, time_suspended};
pub use address::{AddressBook, AddressRule, HostAddress, Plane};
pub use certificate::{Certificate, Fingerprint};
pub use config::Config;
pub use endorsement::Endorsement;
pub use endpoint::{BindError, Duplicate, Endpoint, Forwarding, SendError, wait_any, wait_any_beside};
pub use event::{Event, Peer, Slot, TokenEvent};
pub use fragments::MAX_DATAGRAM;
pub use identity::{Grant, Identity};
pub use keys::{Authority, ClusterKey, Credential, CredentialError};
pub use lanes::{Lane, MAX_MESSAGE};
pub use lasting_key::{LastingKey, LastingPublicKey};
pub use link::PathStats;
pub use parcels::MAX_PARCEL;
pub use rejection::Rejection;
pub use shared::Shared;
pub use statite_sky::{CellId, HostId, ProcessId, SiteId, SiteName, StationId};
pub use tls::Instance;
pub use trust::{Invalid, Trust};
pub use version::Versions;
pub use waker::Waker;
