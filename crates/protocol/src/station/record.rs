//! What a station keeps of one session, and the rules by which that changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::wire::HostRequest;
use crate::{Rank, Term};

/// The default is the record of a session that the station has never heard of, or has forgotten.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StationRecord {
    /// The latest generation that the station has granted or noted. It refuses the notes of earlier ones.
    pub generation: Term,
    /// The highest rank that it has noted.
    pub mark: Option<Rank>,
    /// The numbers of all the site's stations that a source has known. A recovery asks them too, even if its hosts
    /// have a configuration from before they were added.
    pub stations: BTreeSet<u32>,
    /// Every recovery will ask this station, so what it has noted may be shown. One that was added is relied on once an
    /// earlier station lists it.
    pub is_relied_on: bool,
}

impl StationRecord {
    /// Whether a crew that has got this far may show it, on this station's word alone.
    pub fn covers(&self, rank: Rank) -> bool {
        self.is_relied_on && self.generation == rank.generation && self.mark >= Some(rank)
    }

    pub(super) fn apply(&mut self, request: HostRequest) {
        match request {
            HostRequest::Read => {}
            HostRequest::Note { rank, mut stations, is_relied_on } => {
                if self.note(rank) {
                    self.stations.append(&mut stations);
                    self.is_relied_on |= is_relied_on;
                }
            }
            HostRequest::Grant { generation, rank, accepts_loss } => {
                if generation >= Term::FIRST_GENERATION && (self.mark <= Some(rank) || accepts_loss) {
                    self.generation = self.generation.max(generation);
                }
            }
        }
    }

    /// Returns whether the note is accepted.
    pub(super) fn note(&mut self, rank: Rank) -> bool {
        let is_accepted = rank.generation >= self.generation;
        if is_accepted {
            (self.generation, self.mark) = (rank.generation, self.mark.max(Some(rank)));
        }
        is_accepted
    }

    /// Whether the only change is that an existing mark has risen. Any other change is synced before it is answered.
    pub(super) fn has_only_advanced_from(&self, earlier: &Self) -> bool {
        earlier.mark.is_some() && *earlier == Self { mark: earlier.mark, ..self.clone() }
    }
}
