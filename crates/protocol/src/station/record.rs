//! What a station keeps of one session, and the rules by which that changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::wire::{HostRequest, Refill};
use crate::{End, Facts, Index, Rank, RequestDigest, Seq, SessionId, Term};

/// A new log has this many before any client is served: its first term's, and the app's first turn.
pub const FOUNDING_ENTRIES: Index = Index(2);

/// The default is the record of a session that the station has never heard of, or has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StationRecord {
    /// The latest generation that the station has granted or noted, or the one before another station's. It refuses the
    /// notes of earlier ones.
    pub generation: Term,
    /// The highest rank that it has noted.
    pub mark: Option<Rank>,
    /// The last effect that a source of the mark's generation may have sent, plus the number that earlier ones lost.
    pub last_effect: Seq,
    /// The numbers of all the site's stations that a source has known. A recovery asks them too, even if its hosts
    /// have a configuration from before they were added. Empty until the record is [whole](Self::is_whole).
    pub stations: BTreeSet<u32>,
    /// Every recovery will ask this station, so what it has noted may be shown. One that was added is relied on once an
    /// earlier station lists it.
    pub is_relied_on: bool,
    pub facts: Facts,
    /// The revoked stations that were so at the announcement, or that a refill has made up for.
    pub revoked: BTreeSet<u32>,
    /// The request that named the session, if that may be repeated. No host knows it.
    #[serde(default)]
    pub request: Option<RequestDigest>,
}

impl StationRecord {
    /// Whether anybody may have seen the session run. Nothing is shown on the word of a station that is not relied on,
    /// which has its mark from the founders' disks.
    pub fn may_have_run(&self) -> bool {
        let is_noted = self.mark.is_some_and(|mark| self.is_relied_on || mark.end.index > FOUNDING_ENTRIES);
        is_noted || self.facts.is_saved || self.facts.owner.is_some()
    }

    /// Whether this station's note counts for a crew that has got this far.
    pub fn covers(&self, rank: Rank) -> bool {
        self.is_relied_on && self.has_noted(rank)
    }

    pub(super) fn has_noted(&self, rank: Rank) -> bool {
        self.generation == rank.generation && self.mark >= Some(rank)
    }

    /// Whether it has all that this station has ever answered for, unless its disk is old. It has been kept since the
    /// session was announced, or a source has refilled it.
    pub fn is_whole(&self) -> bool {
        self.is_relied_on || !self.stations.is_empty()
    }

    /// Whether its mark covers all that this revoked station had noted.
    pub fn makes_up_for(&self, station: u32) -> bool {
        self.revoked.contains(&station) && !self.stations.contains(&station)
    }

    /// For a record of which a later version may have been lost. Its mark still refuses a shorter log.
    pub fn require_refill(&mut self) {
        self.is_relied_on = false;
        self.stations.clear();
        self.revoked.clear();
    }

    /// Takes in another station's record. That makes nothing whole, since this station may have noted more.
    pub(super) fn merge(&mut self, session: SessionId, other: Self) {
        if other.is_relied_on && other.mark.is_some_and(|mark| self.note(session, mark)) {
            self.last_effect = self.last_effect.max(other.last_effect);
        }
        // That shuts out all that the other's grant does. It is no grant, which each station must judge by its own mark.
        if other.generation > self.generation {
            self.generation = other.generation - 1;
        }
        self.facts.merge(other.facts.for_another_station());
        self.request = self.request.or(other.request);
    }

    pub(super) fn apply(&mut self, session: SessionId, request: HostRequest) {
        match request {
            HostRequest::Read
            | HostRequest::Check(_)
            | HostRequest::Holdings(_)
            | HostRequest::Ping
            | HostRequest::Mark(_)
            | HostRequest::FromStation(..) => {}
            HostRequest::Note { rank, last_effect, mut stations, is_relied_on, .. } => {
                if self.note(session, rank) {
                    self.last_effect = self.last_effect.max(last_effect);
                    if self.is_whole() {
                        self.stations.append(&mut stations);
                        self.is_relied_on |= is_relied_on;
                    }
                }
            }
            HostRequest::Refill(refill) => {
                let Refill { rank, last_effect, known, stations, revoked, is_relied_on, facts, .. } = *refill;
                self.facts.merge(facts);
                if self.takes_notes_of(rank.generation) {
                    self.stations = &(&self.stations | &stations) - &revoked;
                    self.revoked.extend(revoked);
                    self.apply(
                        session,
                        HostRequest::Note { rank, last_effect, known, stations, is_relied_on },
                    );
                }
            }
            HostRequest::Grant { generation, rank, accepts_loss } => {
                if generation >= Term::FIRST_GENERATION && (self.mark <= Some(rank) || accepts_loss) {
                    self.generation = self.generation.max(generation);
                }
            }
            HostRequest::Facts { generation, mut facts } => {
                // A close is recorded before it is logged, so this is the last chance to stop one.
                let may_miss_a_save = (self.facts.is_saved || !self.is_whole()) && !facts.is_saved;
                if generation < self.generation || may_miss_a_save {
                    facts.end = End::Open;
                }
                self.facts.merge(*facts);
            }
        }
    }

    /// Returns whether the note is accepted.
    pub(super) fn note(&mut self, session: SessionId, rank: Rank) -> bool {
        let is_accepted = self.takes_notes_of(rank.generation) && !self.facts.shut_out(session);
        if is_accepted {
            self.raise_mark(rank);
        }
        is_accepted
    }

    pub(super) fn shuts_out(&self, session: SessionId, generation: Term) -> bool {
        generation < self.generation || self.facts.shut_out(session)
    }

    fn takes_notes_of(&self, generation: Term) -> bool {
        // The mark may be the only proof that a recovery which other stations granted has lost something.
        let needs_grant = self.is_relied_on && generation > self.generation;
        generation >= self.generation && !needs_grant
    }

    /// What an accepted note does to the record. Most writes to a station's disk say only that this has happened.
    pub fn raise_mark(&mut self, rank: Rank) {
        if self.mark.is_some_and(|mark| mark.generation < rank.generation) {
            self.last_effect = Seq(0);
        }
        (self.generation, self.mark) = (self.generation.max(rank.generation), self.mark.max(Some(rank)));
    }

    pub(crate) fn has_only_risen_from(&self, earlier: &Self) -> bool {
        let mut raised = earlier.clone();
        self.mark.into_iter().for_each(|mark| raised.raise_mark(mark));
        raised == *self
    }
}
