//! What a client needs of the station that it runs in.

use statite_net::Credential;

/// A station's clients share its connections to hosts.
pub trait LocalStation: Send + Sync {
    /// It opens those connections.
    fn credential(&self) -> Credential;

    /// Whether hosts reject that credential.
    fn is_rejected(&self) -> bool;
}
