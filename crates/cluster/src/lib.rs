//! The cluster's configuration: all that a client, an operator or a host must know in advance. It holds no secret.
//!
//! A [`ClusterFile`] is one version of it. A [`Configuration`] is what a process has learnt of the versions that
//! operators have signed, by [`gossip`]. A [`Cluster`] is that, ready for use.

mod apps;
mod authorities;
mod cluster;
mod configuration;
mod file;
pub mod gossip;
mod layout_origin;
mod protocol;
mod quorum;
mod replace;
mod retirement;
mod revoked;
mod secret;
mod services;
mod signature_line;
mod signed;
mod stamp;
mod stored;
mod version;
mod wall_clock;

pub use apps::{AppVersion, Apps};
pub use cluster::Cluster;
pub use configuration::Configuration;
pub use file::{ClusterFile, FileError};
pub use layout_origin::LayoutOrigin;
pub use protocol::{Unspoken, spoken_versions};
pub use quorum::{Heard, Quorum, TooFew};
pub use replace::replace_file;
pub use retirement::RetirementNotices;
pub use revoked::{Revoked, RevokedClient};
pub use secret::{read_secret, write_secret};
pub use services::{SecretPart, Service, Services, is_direct, read_services, service_for};
pub use signed::{Signed, Unusable};
pub use stamp::Stamp;
