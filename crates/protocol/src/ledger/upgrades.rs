//! Which version of its app a session runs, and what became of the last attempt to change that.

use serde::{Deserialize, Serialize};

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
