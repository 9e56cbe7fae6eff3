//! How a source makes up for a station that has restarted, has lost its record, is new or has been revoked.

use std::collections::BTreeSet;

use super::{StationLink, Stations};
use crate::member::Consensus;
use crate::wire::Refill;
use crate::{Facts, SiteRecords, StationId, StationRecord, Time};

impl Stations {
    pub(super) fn has_lost_a_record(&self) -> bool {
        let links = || self.links.iter().map(|(&number, link)| (number, link));
        let site = SiteRecords {
            configured: self.links.keys().chain(&self.revoked).copied().collect(),
            records: links().filter_map(|(number, it)| Some((number, it.record.as_ref()?))).collect(),
            on_first_disks: links().filter(|(_, it)| it.is_on_first_disk).map(|(number, _)| number).collect(),
        };
        site.is_any_lost()
    }

    /// Whether only an operator can tell that the session has not been closed by force or taken over.
    pub fn need_an_operator(&self) -> bool {
        self.committed.is_some()
            && self.links.values().all(|it| !it.refuses_refills)
            && self.may_have_forgotten_an_end()
    }

    /// Whether the only record of a forced close or a takeover may be one that is lost, since all the rest may be old.
    pub fn may_have_forgotten_an_end(&self) -> bool {
        !self.links.is_empty() && self.links.values().all(|it| it.is_in_doubt) && self.has_lost_a_record()
    }

    /// Takes that operator's word, which lasts until the stations restart.
    pub fn vouch(&mut self) {
        self.has_early_word = self.links.is_empty();
        self.links.values_mut().for_each(|it| it.vouched_in = Some(it.start));
    }

    /// Whether some station has kept running since such a word, and so has any later close.
    pub fn is_any_vouched_for(&self) -> bool {
        self.links.values().any(|it| it.vouched_in == Some(it.start))
    }

    /// Whether this station's last answer is from before another was found in doubt. It may have lost its record meanwhile.
    pub(super) fn is_outdated(&self, link: &StationLink) -> bool {
        self.links.values().any(|it| it.is_in_doubt && it.needs_refill_since > link.answered_at)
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

    /// The stations whose marks count, and may be from old disks.
    pub fn restarted(&self) -> Vec<StationId> {
        let links =
            self.links.values().filter(|it| self.is_whole(it.id.number) && it.is_witness != Some(true));
        links.map(|it| it.id).collect()
    }

    pub(super) fn is_owed_refill(&self, link: &StationLink) -> bool {
        let lacks_revoked = |record: &StationRecord| self.revoked.iter().any(|&it| !record.makes_up_for(it));
        link.needs_refill_since.is_some()
            || link.is_witness == Some(false)
            || link.record.as_ref().is_some_and(lacks_revoked)
    }

    /// Whether no later source can have shown or offered anything before the need arose. A lease does not show that, since
    /// a host can be paused with its clock.
    pub(super) fn may_refill(&self, link: &StationLink, now: Time, consensus: &Consensus) -> bool {
        let since = link.needs_refill_since.unwrap_or(link.started_by).max(self.revoked_at);
        consensus.has_lease(now) && consensus.is_echoed_after(since)
    }

    /// `None` unless the station is owed a refill, and can have one.
    pub(super) fn refill_for(&self, link: &StationLink) -> Option<Refill> {
        let (rank, record) = (self.committed?, link.record.as_ref()?);
        let revoked: BTreeSet<_> =
            self.revoked.iter().copied().filter(|&it| !record.makes_up_for(it)).collect();
        let lacks_facts = link.needs_refill_since.is_some() && !self.knows_facts_lost_by(link);
        if !self.is_owed_refill(link) || lacks_facts || Some(rank) < self.offered {
            return None;
        }
        let mut facts = Facts { last_rejected: Some(self.last_rejected?), ..Facts::default() };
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

    /// Forced closes, owners and saves are written at every station, so any record that has been read since has them,
    /// unless it is in doubt. If all are, they have them together, unless one has been lost.
    fn knows_facts_lost_by(&self, link: &StationLink) -> bool {
        let is_fresh = |other: &StationLink| other.answered_at >= link.needs_refill_since;
        let has_them = |it: &StationLink| !it.is_in_doubt || it.vouched_in == Some(it.start);
        link.needs_refill_since.is_some()
            && (self.links.values().any(|it| is_fresh(it) && has_them(it))
                || (self.links.values().all(is_fresh) && !self.has_lost_a_record()))
    }

    fn is_whole(&self, number: u32) -> bool {
        self.links.get(&number).and_then(|it| it.record.as_ref()).is_some_and(StationRecord::is_whole)
    }

    /// The stations that any record lists.
    fn in_records(&self) -> impl Iterator<Item = u32> {
        self.records().filter_map(|(_, record)| record).flat_map(|it| &it.stations).copied()
    }
}
