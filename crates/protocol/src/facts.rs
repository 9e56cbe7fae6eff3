//! What a station records of a session beside its mark: its name, its end, its owner and its saves.
//!
//! Facts only grow. So they can be merged in any order, and sources, tombstones and operators may all repeat them.

use serde::{Deserialize, Serialize};
use statite_sky::{CellId, HostId, SiteName};

use crate::{Crew, Ledger, MemberId, Owner, Position, Saving, Seq, SessionId, SessionSpec, Term};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    /// `None` if only a tombstone has told of the session. That has no name, and may be of another site's session.
    pub label: Option<Label>,
    pub cell: Option<CellId>,
    /// The session in which its state began, if it was restored.
    pub origin: Option<SessionId>,
    /// Its founders, and then the newest crew that a confirmed source has reported.
    pub crew: Option<LastCrew>,
    pub end: End,
    /// Some host can tell the session's clients of its end.
    pub has_tombstone: bool,
    /// The newest owner of its state.
    pub owner: Option<Owner>,
    /// The epoch of the newest owner that its confirmed log agreed to while it was stopped. Only the operator who saw
    /// that can tell: a log also records an owner that it hears of afterwards. Stations that have all lost this
    /// take a suspended log to have agreed.
    pub logged_epoch: u64,
    /// A save has been begun, so a close must keep what that save may lack.
    pub is_saved: bool,
    /// No effect after this one has been rejected and then followed by a call. `None` until a confirmed source has said.
    pub last_rejected: Option<Seq>,
    #[serde(default, with = "crate::wire::since7")]
    pub lasting: crate::Lasting,
}

/// Stands for one request to create a session, however often that is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestDigest(pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub name: String,
    pub site: SiteName,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastCrew {
    /// The term of its last recovery.
    pub generation: Term,
    pub since: Position,
    pub voters: Vec<HostId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum End {
    #[default]
    Open,
    /// No crew may run another turn. One that comes back from old disks keeps its data, to be saved.
    Closed,
    /// Earlier releases stored this for a forced close, even one that failed. A crew is shut out, and keeps its data.
    Forced,
    /// An operator has closed it by force. A crew that is still serving is shut out, and deletes it.
    Discarded,
}

impl Facts {
    /// Those that never change.
    pub fn of_spec(spec: &SessionSpec) -> Self {
        let label = Label { name: spec.name.clone(), site: spec.site };
        Self { label: Some(label), origin: spec.origin(), ..Self::default() }
    }

    /// Those of a session that is about to be founded.
    pub fn of_new(spec: &SessionSpec, cell: CellId) -> Self {
        let crew = Some(LastCrew::of(&Crew::founding(spec)));
        Self { cell: Some(cell), crew, last_rejected: Some(Seq(0)), ..Self::of_spec(spec) }
    }

    /// Those that any committed ledger proves, however old it is.
    pub(crate) fn of_log(spec: &SessionSpec, committed: &Ledger) -> Self {
        Self {
            owner: committed.ownership.recorded,
            is_saved: committed.saving != Saving::Never,
            ..Self::of_spec(spec)
        }
    }

    /// Of two owners with the same epoch, the one that was here first stays.
    pub fn merge(&mut self, other: Self) {
        self.label = self.label.take().or(other.label);
        self.cell = self.cell.or(other.cell);
        self.origin = self.origin.or(other.origin);
        self.crew = self.crew.take().max(other.crew);
        self.end = self.end.max(other.end);
        self.has_tombstone |= other.has_tombstone;
        if other.owner.map(|it| it.epoch) > self.owner.map(|it| it.epoch) {
            self.owner = other.owner;
        }
        self.logged_epoch = self.logged_epoch.max(other.logged_epoch);
        self.is_saved |= other.is_saved;
        self.last_rejected = self.last_rejected.max(other.last_rejected);
        self.lasting.merge(other.lasting);
    }

    /// A station that has forgotten may have had a later rejection than the others, and must go on showing that. But a
    /// copy that has never owned its state has called no effect.
    pub fn for_another_station(&self) -> Self {
        let has_never_owned = self.origin.is_some() && self.owner.is_none();
        Self { last_rejected: self.last_rejected.filter(|_| has_never_owned), ..self.clone() }
    }

    /// Whether they say no more than creating a session does, or withdrawing its name.
    pub fn are_of_a_new_session(&self) -> bool {
        let Self { label, cell, crew, end, last_rejected, .. } = self.clone();
        crew.iter().all(|it| (it.generation, it.since) == (Term(0), Position::GENESIS))
            && end <= End::Closed
            && last_rejected <= Some(Seq(0))
            && *self == Self { label, cell, crew, end, last_rejected, ..Self::default() }
    }

    /// Whether merging `other` would change nothing.
    pub fn include(&self, other: &Self) -> bool {
        let mut merged = self.clone();
        merged.merge(other.clone());
        merged == *self
    }

    /// The name that it keeps from other sessions.
    pub fn name_held(&self) -> Option<&str> {
        self.label.as_ref().filter(|_| self.end == End::Open).map(|it| it.name.as_str())
    }

    /// Whether nothing more that `session` has committed may be seen.
    pub(crate) fn shut_out(&self, session: SessionId) -> bool {
        self.end >= End::Forced || self.is_taken_from(session)
    }

    /// Whether another session has taken the state without this one's agreement. Its log may then have turns from after
    /// that, which the owner lacks.
    pub fn is_taken_from(&self, session: SessionId) -> bool {
        self.owner.is_some_and(|it| it.session != session && it.epoch > self.logged_epoch)
    }
}

impl LastCrew {
    pub fn of(crew: &Crew) -> Self {
        let voters = crew.electors().map(MemberId::host).collect();
        Self { generation: crew.reformed, since: crew.since, voters }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_rejection_is_copied_only_for_a_copy_that_has_never_owned_its_state() {
        let session = SessionId::default();
        let original = Facts { last_rejected: Some(Seq(0)), ..Facts::default() };
        let copy = Facts { origin: Some(session), ..original.clone() };
        let owner = Facts { owner: Some(Owner { epoch: 1, session }), ..copy.clone() };
        let copied = [original, copy, owner].map(|it| it.for_another_station().last_rejected);
        assert_eq!(copied, [None, Some(Seq(0)), None]);
    }
}
