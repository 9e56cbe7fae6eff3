//! What a replica stores on disk besides its log and bases.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::bounds::LogBounds;
use super::divergence::Divergences;
use super::former_logs::FormerLogs;
use crate::wire::Tombstone;
use crate::{BundleHash, Crew, HostId, Index, MemberId, Position, SessionId, SessionSpec, StoredLog};

/// What a restarted host must know to interpret a log.
#[derive(Serialize, Deserialize)]
pub struct ReplicaMetadata {
    pub spec: Arc<SessionSpec>,
    pub member: MemberId,
    pub newest_crew: Crew,
    pub committed_crew: Position,
    /// The session is closed, so it is recovered only to deliver outputs.
    pub tombstone: Option<Tombstone>,
    pub(crate) versions: Versions,
    pub(crate) bounds: LogBounds,
    pub(crate) former_logs: FormerLogs,
    #[serde(default)]
    pub(crate) divergences: Divergences,
    /// The session was restored, and had not been made the owner of its state by this committed entry.
    #[serde(default)]
    pub(crate) unowned_through: Position,
}

impl ReplicaMetadata {
    pub fn is_of(&self, session: SessionId, host: HostId) -> bool {
        self.spec.id() == session && self.member.host() == host && self.newest_crew.is_well_formed()
    }

    /// The newest position that is known to be committed, given the log that is stored with this.
    pub fn committed(&self, log: &StoredLog) -> Position {
        let is_recovered = self.newest_crew.is_made_by_recovery();
        let crew = if is_recovered { self.committed_crew.min(log.end()) } else { self.committed_crew };
        crew.max(self.least_end(log))
    }

    /// A log that ends before this lacks a committed entry. The crew that a recovery has made does not count, since
    /// its members are told of it before anything is committed.
    pub fn least_end(&self, log: &StoredLog) -> Position {
        let crew = Some(self.committed_crew).filter(|_| !self.newest_crew.is_made_by_recovery());
        self.bounds.committed.max(log.start).max(crew.unwrap_or_default())
    }
}

/// Every bundle that a member's bases and log may name. It is in the metadata, so that a host which has restarted
/// deletes none of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Versions {
    /// The newest that is known to have been committed.
    pub current: BundleHash,
    others: Vec<BundleHash>,
    pub unseen: Option<Unseen>,
}

/// The log needs a bundle that is not known to be on this disk. A copy that has reached `from` has loaded it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unseen {
    pub from: Index,
    /// `None` if it is not known which, or if there may be several.
    pub bundle: Option<BundleHash>,
}

impl Versions {
    pub fn only(current: BundleHash) -> Self {
        Self { current, others: Vec::new(), unseen: Some(Unseen { from: Index(0), bundle: None }) }
    }

    pub fn without_others(&self, current: BundleHash) -> Self {
        Self { current, others: Vec::new(), unseen: self.unseen }
    }

    /// These, in a log that needs `bundle` from an index on.
    pub fn needing(&self, from: Index, bundle: Option<BundleHash>) -> Self {
        let is_the_only_one = self.unseen.is_none_or(|earlier| earlier.bundle == bundle);
        let unseen = Unseen { from, bundle: bundle.filter(|_| is_the_only_one) };
        Self { unseen: Some(unseen), ..self.with(self.current, bundle) }
    }

    pub fn all_seen(&self) -> Self {
        Self { unseen: None, ..self.clone() }
    }

    pub fn iter(&self) -> impl Iterator<Item = BundleHash> {
        self.others.iter().copied().chain([self.current])
    }

    /// Keeps all of these, with `current` and `more`.
    pub fn with(&self, current: BundleHash, more: Option<BundleHash>) -> Self {
        let mut others: Vec<_> = self.iter().chain(more).filter(|&it| it != current).collect();
        others.sort();
        others.dedup();
        Self { current, others, unseen: self.unseen }
    }
}
