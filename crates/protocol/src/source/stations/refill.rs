//! How a source makes up for a station that has lost its record, is new or has been revoked.

use std::collections::BTreeSet;

use super::{StationLink, Stations};
use crate::wire::Refill;
use crate::{Facts, StationRecord};

impl Stations {
    /// Any one station may have noted alone, so the others cannot speak for it until a source has told them more.
    pub(super) fn has_lost_a_record(&self) -> bool {
        let is_made_up_for =
            |number| self.records().any(|(_, it)| it.is_some_and(|it| it.makes_up_for(number)));
        !self.in_records().all(|number| self.is_whole(number) || is_made_up_for(number))
    }

    /// Whether another station's refill waits for an answer from this one.
    pub(super) fn holds_up_a_refill(&self, link: &StationLink) -> bool {
        self.links
            .values()
            .any(|it| it.needs_refill_since > link.answered_at && !self.knows_facts_lost_by(it))
    }

    /// The stations that this one's record is to list. A new one is listed only once its own record is whole, or a power
    /// cut in between would look like the loss of that.
    pub(super) fn list_for(&self, station: u32) -> BTreeSet<u32> {
        let is_listed = |&number: &u32| {
            number == station
                || self.is_whole(number)
                || self.relied_on.contains(&number)
                || self.in_records().any(|it| it == number)
        };
        self.links.keys().copied().filter(is_listed).collect()
    }

    /// `None` unless the station's record lists a revoked station, or is not whole and can be made so.
    pub(super) fn refill_for(&self, link: &StationLink) -> Option<Refill> {
        let (rank, listed) = (self.committed?, &link.record.as_ref()?.stations);
        let revoked: BTreeSet<_> = listed.iter().copied().filter(|it| !self.links.contains_key(it)).collect();
        if revoked.is_empty() && !self.knows_facts_lost_by(link) {
            return None;
        }
        let mut facts = Facts::default();
        self.records()
            .filter_map(|(_, record)| record)
            .for_each(|it| facts.merge(it.facts.for_another_station()));
        Some(Refill {
            start: link.start,
            rank,
            last_effect: self.committed_effects,
            known: self.links.keys().copied().collect(),
            stations: self.list_for(link.id.number),
            revoked,
            is_relied_on: self.relied_on.contains(&link.id.number),
            facts,
        })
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
