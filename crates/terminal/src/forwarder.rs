//! The forwarder: a second route between the hosts that are in range of one site.
//!
//! It passes on envelopes that it can neither read nor forge. Hosts send every message over the mesh as well, so killing
//! it costs only time.

use std::net::SocketAddr;

use statite_client::Cluster;
use statite_net::{BindError, CellId, Credential, Identity, Invalid, SiteName};
use statite_sys::{Slices, prefer};

use crate::Uplink;

#[derive(Debug, thiserror::Error)]
pub enum ForwarderError {
    #[error("this is the credential of {0}; issue a forwarder's with `statite keys forwarder`")]
    NotAForwarder(Identity),
    #[error("hosts would not accept the credential: {0}")]
    Invalid(#[from] Invalid),
    #[error("the credential is for site {0:?}, which the cluster file does not have; get a newer one")]
    NoSuchSite(SiteName),
    #[error("the credential is for cell {0}, which the cluster file does not have; get a newer one")]
    NoSuchCell(CellId),
    #[error(transparent)]
    Bind(#[from] BindError),
}

/// Serves one cell at one site.
pub struct Forwarder(Uplink);

impl Forwarder {
    /// `bind` is the local address from which hosts are called, if not the cluster file's.
    pub fn bind(
        cluster: Cluster,
        credential: Credential,
        bind: Option<SocketAddr>,
    ) -> Result<Self, ForwarderError> {
        let Identity::Forwarder { site, cell } = credential.identity() else {
            return Err(ForwarderError::NotAForwarder(credential.identity()));
        };
        cluster.file.trust().check(&credential)?;
        cluster.sky.site_named(&site).ok_or(ForwarderError::NoSuchSite(site))?;
        if cell.0 >= cluster.file.book.cells() {
            return Err(ForwarderError::NoSuchCell(cell));
        }
        Ok(Self(Uplink::bind(cluster, credential, site, cell, bind)?))
    }

    /// Serves until the process ends.
    pub fn serve(self) -> ! {
        prefer(Slices::Short);
        let (Self(mut uplink), mut events) = (self, Vec::new());
        loop {
            let until = uplink.flush();
            uplink.endpoint.wait(Some(until));
            uplink.receive(&mut events);
        }
    }
}
