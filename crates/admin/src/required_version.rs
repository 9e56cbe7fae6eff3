//! Acting on a session only while it runs the version for which it was chosen.

use statite_protocol::wire::{Request, Response, SessionStatus};
use statite_protocol::{BundleHash, HostId, ProtocolVersion, SessionId};

use super::{Call, Operator, OperatorError, Reply, SessionSurvey};

pub(super) const OTHER_VERSION: &str =
    "it no longer runs the version for which it was chosen, or is being upgraded";

impl SessionSurvey {
    /// The version that it runs, if that is known. Any holder but a confirmed source with the lease may be behind.
    pub fn version(&self) -> Option<BundleHash> {
        let status = self.status();
        (status.has_lease && status.crew.is_confirmed() && status.upgrades.is_some()).then_some(status.bundle)
    }
}

impl Operator {
    /// Until the next [`reset`](Self::reset), a session is closed or upgraded only if it runs this version.
    pub fn require_version(&mut self, version: BundleHash) {
        self.required_version = Some(version);
    }

    /// Sends a request that begins a close.
    pub fn call_source(
        &mut self,
        source: HostId,
        session: &SessionSurvey,
        request: Request,
    ) -> Result<Reply, OperatorError> {
        let status = session.status();
        let call = match self.required_version {
            Some(version) if status.crew.version >= ProtocolVersion::SEVEN => {
                Call::IfRunning { session: status.session, version, request }
            }
            // Its source may not know that call, so the last look must do.
            Some(version) if !stays_on(status, version) => {
                return Err(OperatorError::Refused {
                    host: self.process(source),
                    reason: OTHER_VERSION.into(),
                });
            }
            _ => Call::Node(request),
        };
        self.call(source, &call)
    }
}

/// A host's answer to [`Call::IfRunning`]. Its node must do nothing between two calls of `operate`.
pub fn operate_if_running(
    session: SessionId,
    version: BundleHash,
    request: Request,
    mut operate: impl FnMut(Request) -> Response,
) -> Response {
    match operate(Request::Status) {
        Response::Status(host)
            if host.sessions.iter().any(|it| it.session == session && stays_on(it, version)) =>
        {
            operate(request)
        }
        _ => Response::Refused(OTHER_VERSION.into()),
    }
}

fn stays_on(status: &SessionStatus, version: BundleHash) -> bool {
    status.is_version_settled && status.bundle == version
}
