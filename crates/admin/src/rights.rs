//! Which calls a host takes from a server of the HTTP API. Any that is not listed here is refused.
//!
//! With these it can found a session of an app that the configuration lists, see how sessions are, bar a client, and
//! close a session in the way that loses nothing which is owed. It can neither run other code nor read a session's state.

use statite_protocol::wire::Request;
use statite_protocol::{BundleHash, Index, Saving};

use super::{Call, StationCall};

pub const BEYOND_THE_API: &str = "the API's credential does not allow this; it takes an operator";

impl Call {
    pub fn is_open_to_api(&self, is_listed: impl Fn(BundleHash) -> bool) -> bool {
        match self {
            Self::Node(Request::Found(spec)) => spec.kept_id.is_none() && is_listed(spec.bundle),
            Self::PutBundle(bytes) => is_listed(blake3::hash(bytes).into()),
            Self::Node(request) => matches!(
                request,
                Request::Status
                    | Request::Inspect(_)
                    | Request::Speed
                    | Request::Reserve(_)
                    | Request::CancelReservation(_)
                    | Request::Clients(_)
                    | Request::Bar { .. }
                    | Request::Close { force: false, .. }
                    // This can only make a close keep more.
                    | Request::LogSaving { saving: Saving::Through(Index(0)), .. }
                    | Request::Callers(_)
                    | Request::AnnounceClose(_)
                    | Request::CloseAsAnnounced(_)
                    | Request::AwaitTombstones
            ),
            // The station limits what these may change.
            Self::Station(_, call) => matches!(call, StationCall::Info | StationCall::Request(_)),
            other => matches!(
                other,
                Self::HasBundle(_)
                    | Self::CheckParts(_)
                    | Self::GetBundle(_)
                    | Self::PutAssetPart(_)
                    | Self::Names(_)
                    | Self::HostInfo
                    | Self::GetConfiguration
                    | Self::ConnectedStations
            ),
        }
    }
}
