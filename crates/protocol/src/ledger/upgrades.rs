//! Which version of its app a session runs, and what became of the last attempt to change that.

use serde::{Deserialize, Serialize};

use crate::wire::UPGRADE_OVERTAKEN;
use crate::{BundleHash, Index};

/// An operator's request. Attempts are numbered, so one that is repeated or late is never run a second time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Upgrade {
    /// One more than the attempts that the operator has seen.
    pub number: u64,
    pub bundle: BundleHash,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Upgrades {
    /// Whether they succeeded or not.
    pub attempts: u64,
    /// The version that runs, and the entry since which it has. `None` while that is the session's first.
    pub current: Option<(BundleHash, Index)>,
    /// What the last attempt tried, and why it failed, if it did.
    failure: Option<(BundleHash, String)>,
}

impl Upgrades {
    pub fn bundle(&self) -> Option<BundleHash> {
        self.current.map(|(bundle, _)| bundle)
    }

    /// `None` until an attempt with this request's number has been made.
    pub fn outcome(&self, request: Upgrade) -> Option<Result<(), String>> {
        let latest = self.failure.as_ref().map(|(bundle, _)| *bundle).or(self.bundle());
        let is_latest = (self.attempts, latest) == (request.number, Some(request.bundle));
        (self.attempts >= request.number).then(|| match &self.failure {
            _ if !is_latest && self.bundle() == Some(request.bundle) => Ok(()),
            _ if self.attempts > request.number => Err(UPGRADE_OVERTAKEN.into()),
            _ if !is_latest => {
                Err("another upgrade has been tried meanwhile; see what the session runs now".into())
            }
            Some((_, why)) => Err(format!("the upgrade failed, and the old version carries on: {why}")),
            None => Ok(()),
        })
    }

    pub(super) fn succeeded(&mut self, bundle: BundleHash, index: Index) {
        *self = Self { attempts: self.attempts + 1, current: Some((bundle, index)), failure: None };
    }

    pub(super) fn failed(&mut self, bundle: BundleHash, why: &str) {
        (self.attempts, self.failure) = (self.attempts + 1, Some((bundle, why.into())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgrade_that_succeeded_is_not_called_refused_because_another_has_been_tried_since() {
        let (mut upgrades, request) = (Upgrades::default(), Upgrade { number: 1, bundle: [1; 32] });
        upgrades.succeeded(request.bundle, Index(5));
        upgrades.failed([2; 32], "it traps");
        assert_eq!(upgrades.outcome(request), Some(Ok(())));
        upgrades.succeeded([3; 32], Index(9));
        assert_eq!(upgrades.outcome(request), Some(Err(UPGRADE_OVERTAKEN.into())));
    }
}
