//! What a client needs of the station that it runs in.

use statite_net::Credential;
use statite_protocol::SessionId;
use statite_protocol::wire::HostMessage;

/// A host sends such a client its messages at once, and leaves it to this station to note them. Any other client's wait
/// for a round trip between the host and a station.
pub trait LocalStation: Send + Sync {
    /// With this, each of the client's connections proves that the station holds it.
    fn credential(&self) -> Credential;

    /// Notes a host's message if it needs that, and returns what the client may be given.
    fn pass(&self, session: SessionId, message: HostMessage) -> Option<HostMessage>;

    /// False while the station's disk keeps it from passing anything.
    fn can_note(&self) -> bool;
}
