//! Moving a session to a new version of its app.

use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::{Request, Response, UPGRADE_OVERTAKEN, UPGRADES_BARRED};
use statite_protocol::{HostId, SessionId, Upgrade};

use super::required_version::OTHER_VERSION;
use super::{Call, Operator, OperatorError, Reply};

/// How an upgrade ended.
#[derive(Debug, PartialEq)]
pub enum Upgraded {
    /// The new version runs, and that is committed.
    Done,
    /// It ran that version already.
    Unchanged,
    /// It was refused or has failed, or another has taken its place.
    Refused(String),
    /// No outcome was committed in time, and it may yet be. Or a later upgrade, or a return to old disks, has hidden the outcome.
    Unknown,
}

/// What is known of one upgrade between two polls of the session's source.
#[derive(Default)]
struct Progress {
    /// Fixed once it has been sent, or a repeat could count as a second upgrade.
    request: Option<Upgrade>,
    uploaded_to: Option<HostId>,
}

impl Operator {
    /// Asks whichever host is the source, again and again, until the outcome is committed or `wait` is over.
    pub fn upgrade(
        &mut self,
        session: SessionId,
        bundle: &Bytes,
        wait: Duration,
    ) -> Result<Upgraded, OperatorError> {
        self.upgrade_by(|upgrade| Request::Upgrade { session, upgrade }, session, bundle, wait)
    }

    /// The same, but inputs that the app has not finished with are reported as failed, and do not prevent it.
    pub fn upgrade_failing_inputs(
        &mut self,
        session: SessionId,
        bundle: &Bytes,
        wait: Duration,
    ) -> Result<Upgraded, OperatorError> {
        self.upgrade_by(|upgrade| Request::UpgradeFailingInputs { session, upgrade }, session, bundle, wait)
    }

    fn upgrade_by(
        &mut self,
        request: impl Fn(Upgrade) -> Request,
        session: SessionId,
        bundle: &Bytes,
        wait: Duration,
    ) -> Result<Upgraded, OperatorError> {
        let mut progress = Progress::default();
        let outcome = self.within(wait, |operator| {
            match operator.ask_for_upgrade(&request, session, bundle, &mut progress) {
                // Sources die and change, and the next one is asked.
                Err(OperatorError::NoSource(_) | OperatorError::Unreachable(_)) => None,
                outcome => outcome.transpose(),
            }
        });
        outcome.unwrap_or(Ok(Upgraded::Unknown))
    }

    fn ask_for_upgrade(
        &mut self,
        request: impl Fn(Upgrade) -> Request,
        session: SessionId,
        bundle: &Bytes,
        progress: &mut Progress,
    ) -> Result<Option<Upgraded>, OperatorError> {
        let (source, status) = self.source_of(session)?;
        let upgrade = match (progress.request, status.upgrades) {
            (Some(sent), _) => sent,
            (None, None) => return Ok(None),
            (None, Some(attempts)) => Upgrade { number: attempts + 1, bundle: blake3::hash(bundle).into() },
        };
        if progress.request.is_none() && status.bundle == upgrade.bundle {
            // An earlier command's upgrade may be about to replace it.
            if !status.is_version_settled {
                return Ok(None);
            }
            let request = Request::AwaitUpgrades { session, attempts: upgrade.number - 1 };
            let is_noted = matches!(self.call(source, &Call::Node(request))?, Reply::Node(Response::Done));
            return Ok(is_noted.then_some(Upgraded::Unchanged));
        }
        // The upgrade's number ties it to this status: it is run only if no other has been tried since.
        if progress.request.is_none() && self.required_version.is_some_and(|it| it != status.bundle) {
            return Ok(Some(Upgraded::Refused(OTHER_VERSION.into())));
        }
        // The members fetch it from there.
        if progress.uploaded_to != Some(source) {
            self.upload(&[source], bundle).pop().expect("one answer for each host")?;
            progress.uploaded_to = Some(source);
        }
        let is_repeat = progress.request.replace(upgrade).is_some();
        match self.call(source, &Call::Node(request(upgrade))) {
            Ok(Reply::Node(Response::Done)) => Ok(Some(Upgraded::Done)),
            Ok(Reply::Node(Response::Pending)) => Ok(None),
            Ok(_) => Err(OperatorError::Garbled(source)),
            Err(OperatorError::Refused { reason, .. })
                if reason == UPGRADE_OVERTAKEN || (is_repeat && UPGRADES_BARRED.contains(&&*reason)) =>
            {
                Ok(Some(Upgraded::Unknown))
            }
            Err(OperatorError::Refused { reason, .. }) => Ok(Some(Upgraded::Refused(reason))),
            Err(error) => Err(error),
        }
    }
}
