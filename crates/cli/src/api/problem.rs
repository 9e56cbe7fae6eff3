//! The answer to a request that has failed.

use std::fmt::Display;

use schemars::JsonSchema;
use serde::Serialize;
use statite_admin::{NameError, OperatorError};
use statite_http::StatusCode;

/// Why a request has failed.
#[derive(Debug, Serialize, JsonSchema)]
pub struct Problem {
    pub code: Code,
    /// For people. Its wording may change.
    pub message: String,
    /// The methods that the path has, for `MethodNotAllowed`.
    #[serde(skip)]
    pub allowed: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    Unauthorized,
    NotFound,
    MethodNotAllowed,
    NameTaken,
    SessionClosed,
    ClientRevoked,
    UnknownSite,
    UnusableApp,
    Busy,
    Unavailable,
}

impl Code {
    pub fn because(self, message: impl Display) -> Problem {
        Problem { code: self, message: message.to_string(), allowed: None }
    }

    pub fn status(self) -> StatusCode {
        match self {
            Self::BadRequest => StatusCode::BAD_REQUEST,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
            Self::NotFound => StatusCode::NOT_FOUND,
            Self::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Self::NameTaken | Self::SessionClosed | Self::ClientRevoked => StatusCode::CONFLICT,
            Self::UnknownSite | Self::UnusableApp => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }

    pub fn meaning(self) -> &'static str {
        match self {
            Self::BadRequest => "the request is malformed, or past a limit",
            Self::Unauthorized => "the secret is missing or wrong",
            Self::NotFound => "there is no such session",
            Self::MethodNotAllowed => "the path does not have this method",
            Self::NameTaken => {
                "an open session that another request created has this name, or had it when this request was first made"
            }
            Self::SessionClosed => "the session has been closed",
            Self::ClientRevoked => "this client has been revoked; give the headset another number",
            Self::UnknownSite => "the cluster has no such site, or none with stations",
            Self::UnusableApp => {
                "the app is not listed, or no host has it, or it calls a service that it may not"
            }
            Self::Busy => "the server has too many requests, and has not begun this one. Repeat it",
            Self::Unavailable => {
                "the cluster did not answer, or could not do this now. It may have taken effect. Repeat the request"
            }
        }
    }
}

/// As much of a caller's text as a message repeats.
pub fn start_of(text: &str) -> String {
    text.chars().take(64).collect()
}

pub fn require(holds: bool, otherwise: impl Display) -> Result<(), Problem> {
    holds.then_some(()).ok_or_else(|| Code::BadRequest.because(otherwise))
}

impl Problem {
    pub fn headers(&self) -> Option<(&'static str, String)> {
        match self.code {
            Code::Unauthorized => Some(("WWW-Authenticate", "Bearer".into())),
            Code::Busy | Code::Unavailable => Some(("Retry-After", "1".into())),
            _ => Some(("Allow", self.allowed.clone()?)),
        }
    }
}

impl From<OperatorError> for Problem {
    fn from(error: OperatorError) -> Self {
        match error {
            OperatorError::Name(error) => error.into(),
            OperatorError::NoStations(_) => Code::UnknownSite.because(error),
            OperatorError::StationNeeded(_) => Code::Unavailable.because(format!(
                "{error}. A station also refuses the API while it may lack some of its records"
            )),
            _ => Code::Unavailable.because(error),
        }
    }
}

impl From<NameError> for Problem {
    fn from(error: NameError) -> Self {
        match error {
            NameError::Taken { .. } | NameError::WasTaken(_) => Code::NameTaken.because(error),
            NameError::LikeAnId(_) | NameError::TooLong(_) => Code::BadRequest.because(error),
            _ => Code::Unavailable.because(error),
        }
    }
}
