//! What a station keeps of one session, and the rules by which that changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::wire::HostRequest;
use crate::{End, Facts, Rank, Seq, SessionId, Term};

/// The default is the record of a session that the station has never heard of, or has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StationRecord {
    /// The latest generation that the station has granted or noted. It refuses the notes of earlier ones.
    pub generation: Term,
    /// The highest rank that it has noted.
    pub mark: Option<Rank>,
    /// The last effect that a source of the mark's generation may have sent. Its key must not be used again.
    pub last_effect: Seq,
    /// The numbers of all the site's stations that a source has known. A recovery asks them too, even if its hosts
    /// have a configuration from before they were added.
    pub stations: BTreeSet<u32>,
    /// Every recovery will ask this station, so what it has noted may be shown. One that was added is relied on once an
    /// earlier station lists it.
    pub is_relied_on: bool,
    pub facts: Facts,
}

impl StationRecord {
    /// Whether a crew that has got this far may show it, on this station's word alone.
    pub fn covers(&self, rank: Rank) -> bool {
        self.is_relied_on && self.generation == rank.generation && self.mark >= Some(rank)
    }

    pub(super) fn apply(&mut self, session: SessionId, request: HostRequest) {
        match request {
            HostRequest::Read | HostRequest::Holdings(_) => {}
            HostRequest::Note { rank, last_effect, mut stations, is_relied_on } => {
                if self.note(session, rank) {
                    self.last_effect = self.last_effect.max(last_effect);
                    self.stations.append(&mut stations);
                    self.is_relied_on |= is_relied_on;
                }
            }
            HostRequest::Grant { generation, rank, accepts_loss } => {
                if generation >= Term::FIRST_GENERATION && (self.mark <= Some(rank) || accepts_loss) {
                    self.generation = self.generation.max(generation);
                }
            }
            HostRequest::Facts { generation, mut facts } => {
                // A close is recorded before it is logged, so this is the last chance to stop one.
                if generation < self.generation || (self.facts.is_saved && !facts.is_saved) {
                    facts.end = End::Open;
                }
                self.facts.merge(*facts);
            }
        }
    }

    /// Returns whether the note is accepted.
    pub(super) fn note(&mut self, session: SessionId, rank: Rank) -> bool {
        // The mark may be the only proof that a recovery which other stations granted has lost something.
        let needs_grant = self.is_relied_on && rank.generation > self.generation;
        let is_accepted = rank.generation >= self.generation && !needs_grant && !self.facts.shut_out(session);
        if is_accepted {
            self.raise_mark(rank);
        }
        is_accepted
    }

    /// What an accepted note does to the record. Most writes to a station's disk say only that this has happened.
    pub fn raise_mark(&mut self, rank: Rank) {
        if self.mark.is_some_and(|mark| mark.generation < rank.generation) {
            self.last_effect = Seq(0);
        }
        (self.generation, self.mark) = (self.generation.max(rank.generation), self.mark.max(Some(rank)));
    }

    pub(super) fn has_only_risen_from(&self, earlier: &Self) -> bool {
        let mut raised = earlier.clone();
        self.mark.into_iter().for_each(|mark| raised.raise_mark(mark));
        raised == *self
    }

    /// Whether nothing may be shown on this record's word until its change from `earlier` is synced. That leaves out
    /// facts, and the rise of an existing mark.
    pub(super) fn has_new_promise(&self, earlier: &Self) -> bool {
        let promises = |it: &Self| (it.generation, it.mark.is_some(), it.stations.len(), it.is_relied_on);
        promises(self) != promises(earlier)
    }

    /// The crew is left out. It changes at every handover, and only says whom to ask about a silent session.
    pub(super) fn has_new_facts(&self, earlier: &Self) -> bool {
        self.facts != earlier.facts
            && self.facts != Facts { crew: self.facts.crew.clone(), ..earlier.facts.clone() }
    }
}
