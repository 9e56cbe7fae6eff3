//! What a client needs of the station that it runs in.

use statite_net::Credential;
use statite_protocol::SessionId;
use statite_protocol::wire::HostMessage;

/// A host sends such a client its messages at once, and leaves it to this station to note them. Any other client's wait
/// for a round trip between the host and a station.
pub trait LocalStation: Send + Sync {
    /// It opens the connections that the station's clients share.
    fn credential(&self) -> Credential;

    /// Notes those of the hosts' messages that need it, with one write. Replaces each with what its client may be given.
    fn pass(&self, messages: &mut [(SessionId, Option<HostMessage>)]);

    /// False while the station's disk keeps it from passing anything, or hosts reject its credential.
    fn can_note(&self) -> bool;
}
