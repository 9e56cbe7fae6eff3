//! Which calls a host takes from a server of the HTTP API. Any that is not listed here is refused.
//!
//! With these it can found a session of an app that an operator has deployed, see how sessions are, and close one in
//! the way that loses nothing which is owed. It can neither add code nor read a session's state.

use statite_protocol::wire::Request;
use statite_protocol::{Index, Saving};

use super::{Call, StationCall};

pub const BEYOND_THE_API: &str = "the API's credential does not allow this; it takes an operator";

impl Call {
    pub fn is_open_to_api(&self) -> bool {
        match self {
            Self::Node(request) => matches!(
                request,
                Request::Status
                    | Request::Inspect(_)
                    | Request::Speed
                    | Request::Reserve(_)
                    | Request::CancelReservation(_)
                    | Request::Found(_)
                    | Request::Close { force: false, .. }
                    // This can only make a close keep more.
                    | Request::LogSaving { saving: Saving::Through(Index(0)), .. }
                    | Request::Callers(_)
                    | Request::AnnounceClose(_)
                    | Request::CloseAsAnnounced(_)
                    | Request::AwaitTombstones
            ),
            // The station limits what these may change.
            Self::Station(_, call) => matches!(
                call,
                StationCall::Info | StationCall::Request(_) | StationCall::KeepUnaccounted { .. }
            ),
            other => matches!(
                other,
                Self::HasBundle(_)
                    | Self::AppInfo(_)
                    | Self::FetchApp { .. }
                    | Self::HostInfo
                    | Self::GetConfiguration
                    | Self::ConnectedStations
            ),
        }
    }
}
