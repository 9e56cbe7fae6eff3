//! An app's calls to named services.
//!
//! A turn makes a call, the ledger keeps it in its service's queue, one host sends it, and its result is the event of a
//! later turn. Calls are numbered from 1 as they are made, over all services and apart from effects.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BundleHash, Digest, RequestId, Seq, SessionId, wire};

/// The largest body of a call. A photograph of 8 MiB fits, in Base64 too.
pub const MAX_CALL_BODY: usize = 12 << 20;
/// For the names and values of a call's headers together, and likewise for an answer's.
pub const MAX_HEADER_BYTES: usize = 16 << 10;
/// How many calls a session may have open. See [`OpenCalls`].
pub const MOST_OPEN_CALLS: usize = 256;
/// For the bodies of those together.
pub const MOST_OPEN_CALL_BYTES: usize = 32 << 20;

/// Names, in lower case, and values.
pub type Headers = Vec<(String, String)>;

/// A call as its turn emits it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NewCall {
    pub service: String,
    pub method: String,
    pub path: String,
    pub headers: Headers,
    pub body: Bytes,
    /// From the call's turn to its deadline. Without one, it waits for as long as its service cannot be reached.
    pub timeout: Option<Duration>,
}

impl NewCall {
    /// Services store this as a part of the key, so it must never change.
    pub fn digest(&self) -> Digest {
        let head = wire::encode_for_hash(&(&self.service, &self.method, &self.path, &self.headers));
        Digest::default().chain(&head).chain(&self.body)
    }
}

/// What an app needs in order to number its calls and keep within the limits. A call is open until the app has had its
/// result, and one whose outcome is unknown until the app has given it up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct OpenCalls {
    /// The last call that the app has made, open or not.
    pub last: Seq,
    pub count: usize,
    /// Of the bodies that may still be sent.
    pub bytes: usize,
    /// Those that end as soon as the app gives them up.
    pub unknown: Vec<Seq>,
}

/// A version of an app, by both of the things that a service's list may name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AppVersion {
    pub name: String,
    pub bundle: BundleHash,
}

/// Each call has exactly one, but an upgraded app is told again of an unknown call that has not been given up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallResult {
    pub call: Seq,
    pub outcome: CallOutcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CallOutcome {
    Answered(HttpAnswer),
    /// No byte of it has left, and none will. The text says why.
    NotSent(String),
    /// The service may have carried it out, or may yet. Later calls to that service wait until the app gives this one up.
    Unknown(String),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HttpAnswer {
    pub status: u16,
    pub headers: Headers,
    /// At most [`MAX_PAYLOAD`](crate::MAX_PAYLOAD) bytes.
    pub body: Bytes,
    /// `body` is only the start of the answer's.
    pub is_cut: bool,
}

/// One HTTP request. The host writes it at most once, on a connection of its own, and never repeats it.
#[derive(Clone, Debug, PartialEq)]
pub struct CallRequest {
    pub session: SessionId,
    pub id: RequestId,
    pub number: Seq,
    /// The value of `Idempotency-Key`, without quotes.
    pub key: String,
    /// The version of the app that runs.
    pub bundle: BundleHash,
    /// The version that made the call, if that has been replaced. Whichever made it must be allowed to use the service.
    pub maker: Option<AppVersion>,
    pub call: NewCall,
    /// The host ends the request after this long, connecting included.
    pub within: Duration,
}

/// How a [`CallRequest`] has ended. The texts are for the app and for operators, and hold no secret.
#[derive(Clone, Debug, PartialEq)]
pub enum RequestEnd {
    /// Whatever its status. If the body broke off, the answer has what there was of it, and is marked as cut.
    /// See [`ServiceAnswer::Conflict`](crate::ServiceAnswer::Conflict) for `is_direct`.
    Answered { answer: HttpAnswer, has_broken_off: bool, retry_after: Option<Duration>, is_direct: bool },
    /// No byte of the request was written, as when the service cannot be reached or its secret is missing.
    Unsent(String),
    /// The same, and no host is to try again.
    Invalid(String),
    /// Some of it may have been written, and no status came.
    Lost(String),
}

/// Whether a gateway may give this status when it has stopped waiting for the service, or has lost its connection to it.
pub fn is_gateway_error(status: u16) -> bool {
    matches!(status, 502..=504 | 509 | 511 | 520..=530 | 598 | 599)
}

/// An open call, for operators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallStatus {
    pub call: Seq,
    pub service: String,
    pub state: CallStage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CallStage {
    /// Behind an earlier call to its service.
    Queued,
    /// With the reason for which this host's last request has failed, if one has.
    Sending(Option<String>),
    /// The app has yet to be given this status.
    Answered(u16),
    /// The app has yet to be told.
    NotSent(String),
    Unknown {
        why: String,
        is_told: bool,
    },
}
