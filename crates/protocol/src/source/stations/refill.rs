//! How a source makes up for a station that has lost its record, is new or has been revoked.

use std::collections::BTreeSet;

use super::{StationLink, Stations};
use crate::wire::{HostRequest, Refill};
use crate::{Facts, Rank, StationRecord};

impl Stations {
    /// Any one station's note is enough for a client, so the others cannot speak for it.
    pub(super) fn has_lost_a_record(&self) -> bool {
        !self.in_records().all(|number| self.is_whole(number))
    }

    /// Whether another station's refill waits for an answer from this one.
    pub(super) fn holds_up_a_refill(&self, link: &StationLink) -> bool {
        self.links
            .values()
            .any(|it| it.needs_refill_since > link.answered_at && !self.knows_facts_lost_by(it))
    }

    /// A note, which is also a refill if the station needs one and this source can give it. Without its lease, a source
    /// may lack commits that a later one has shown.
    pub(super) fn note_for(&self, link: &StationLink, rank: Rank, has_lease: bool) -> HostRequest {
        let (last_effect, is_relied_on) = (self.committed_effects, self.relied_on.contains(&link.id.number));
        // A new station is listed only once it is whole, or a power cut in between would look like a lost record.
        let is_listed = |&number: &u32| {
            number == link.id.number
                || self.is_whole(number)
                || self.relied_on.contains(&number)
                || self.in_records().any(|it| it == number)
        };
        let stations = self.links.keys().copied().filter(is_listed).collect();
        let in_record = link.record.iter().flat_map(|it| &it.stations).copied();
        let revoked: BTreeSet<_> = in_record.filter(|it| !self.links.contains_key(it)).collect();
        if !has_lease || (revoked.is_empty() && !self.knows_facts_lost_by(link)) {
            return HostRequest::Note { rank, last_effect, stations, is_relied_on };
        }
        let mut facts = Facts::default();
        self.records().filter_map(|(_, record)| record).for_each(|it| facts.merge(it.facts.clone()));
        HostRequest::Refill(Refill { rank, last_effect, stations, revoked, is_relied_on, facts }.into())
    }

    /// Forced closes, owners and saves are written at every station, so any whole record that has been read since has them.
    /// If every station has answered and none is whole, nobody is left to ask.
    fn knows_facts_lost_by(&self, link: &StationLink) -> bool {
        let is_fresh = |other: &StationLink| other.answered_at >= link.needs_refill_since;
        link.needs_refill_since.is_some()
            && (self.links.values().all(is_fresh)
                || self.links.values().any(|it| is_fresh(it) && self.is_whole(it.id.number)))
    }

    fn is_whole(&self, number: u32) -> bool {
        self.links.get(&number).and_then(|it| it.record.as_ref()).is_some_and(StationRecord::is_whole)
    }

    /// The stations that any record lists.
    fn in_records(&self) -> impl Iterator<Item = u32> {
        self.records().filter_map(|(_, record)| record).flat_map(|it| &it.stations).copied()
    }
}
