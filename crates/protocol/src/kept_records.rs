//! Compares two records of one session on one host: the present one, and one from a log that was set aside because the
//! disk refused to read it. Either may be the newer, since the present log went on from whatever could be read.

use bytes::Bytes;

use crate::member::ReplicaMetadata;
use crate::wire::{self, Tombstone};
use crate::{Crew, Position, Stored};

impl Stored {
    /// Whether `kept` is needless beside this, provided that all of this can be read.
    pub fn holds_all_of(&self, kept: &Self) -> bool {
        match (self, kept) {
            (Self::Retired { .. }, Self::Retired { .. }) => self.knowledge() >= kept.knowledge(),
            (Self::Member { .. }, Self::Retired { .. }) => !kept.has_ended() && !kept.may_replace(self),
            (Self::Member { log, .. }, Self::Member { log: other, .. }) => {
                !self.is_short() && log.end() >= other.end() && !self.lacks_work_of(kept)
            }
            (Self::Retired { .. }, Self::Member { log, .. }) => {
                self.has_released(log.end()) && (self.has_ended() || !self.lacks_work_of(kept))
            }
        }
    }

    /// Whether this can take the place of a record that does not hold all of it, and undo nothing that was acknowledged.
    pub fn may_replace(&self, present: &Self) -> bool {
        match (self, present) {
            (_, Self::Retired { .. }) => true,
            (Self::Retired { .. }, Self::Member { log, .. }) => {
                let since = |it: &Self| it.crew().map(|crew| crew.since);
                self.has_released(log.end()) && since(self) >= since(present)
            }
            // Its metadata may be older than its entries, and so says nothing of which history they are of.
            (Self::Member { log, .. }, Self::Member { log: other, incomplete, .. })
                if *incomplete || present.is_short() =>
            {
                log.end() >= other.end()
            }
            // A recovery has a later term than any log that it missed.
            _ => self.served_end() >= present.served_end() && !self.lacks_work_of(present),
        }
    }

    /// A member's metadata as it takes the place of `present`: while its entries are being copied, and afterwards.
    pub fn metadata_in_place_of(&self, present: Option<&Self>) -> Option<[Bytes; 2]> {
        let mut metadata = self.metadata()?;
        metadata.bounds.has_unlogged_save |=
            present.and_then(Self::metadata).is_some_and(|it| it.bounds.has_unlogged_save);
        let afterwards = wire::encode(&metadata);
        metadata.bounds.whole_from = metadata.bounds.whole_from.max(self.end()?);
        Some([wire::encode(&metadata), afterwards])
    }

    /// Whether its metadata says that the log may have lost its end, as any does that replaced an incomplete one's.
    fn is_short(&self) -> bool {
        self.metadata().is_some_and(|it| self.end() < Some(it.bounds.whole_from))
    }

    fn lacks_work_of(&self, other: &Self) -> bool {
        let (Some(own), Some(other), Some(end)) = (self.crew(), other.crew(), other.end()) else {
            return false;
        };
        own.lacks_work_of(&other, end)
    }

    fn has_ended(&self) -> bool {
        self.tombstone().is_some_and(|it| it.ending.is_some())
    }

    /// A later tombstone of one session has more of each of these, or as much.
    fn knowledge(&self) -> Option<(bool, Option<u64>, bool, Position)> {
        let Tombstone { ending, owner, progress, crew, .. } = self.tombstone()?;
        Some((ending.is_some(), owner.map(|it| it.epoch), progress.is_some(), crew.since))
    }

    fn served_end(&self) -> Option<Position> {
        self.end().map(|end| self.crew().map_or(end, |crew| crew.served_part(end)))
    }

    fn end(&self) -> Option<Position> {
        if let Self::Member { log, .. } = self { Some(log.end()) } else { None }
    }

    fn crew(&self) -> Option<Crew> {
        self.metadata().map(|it| it.newest_crew).or_else(|| Some(self.tombstone()?.crew))
    }

    fn metadata(&self) -> Option<ReplicaMetadata> {
        if let Self::Member { metadata, .. } = self { wire::decode(metadata).ok() } else { None }
    }

    fn tombstone(&self) -> Option<Tombstone> {
        if let Self::Retired { tombstone, .. } = self { wire::decode(tombstone).ok() } else { None }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::fixtures::{at, crew, member, outline, recovered_crew, spec};
    use crate::member::Versions;
    use crate::wire::CloseRecord;
    use crate::{Owner, Term};

    fn log(newest_crew: Crew, end: Position) -> Stored {
        let metadata = ReplicaMetadata {
            versions: Versions::only(spec().bundle),
            spec: Arc::new(spec()),
            member: member(0),
            committed_crew: newest_crew.since,
            newest_crew,
            tombstone: None,
            bounds: Default::default(),
            former_logs: Default::default(),
            divergences: Default::default(),
            unowned_through: Default::default(),
        };
        with(wire::encode(&metadata), end)
    }

    fn with(metadata: Bytes, end: Position) -> Stored {
        let log = outline(Position::GENESIS, end);
        Stored::Member { session: spec().id(), metadata, log, bases: Vec::new(), incomplete: false }
    }

    fn tombstone(crew: Crew, ending: Option<CloseRecord>, epoch: Option<u64>) -> Stored {
        let owner = epoch.map(|epoch| Owner { epoch, session: spec().id() });
        let tombstone = Tombstone {
            crew,
            ending,
            progress: None,
            owner,
            undelivered: Default::default(),
            origin: None,
            site: None,
            is_settled: true,
            is_proven: true,
            deleted_log: None,
        };
        Stored::Retired { session: spec().id(), tombstone: wire::encode(&tombstone) }
    }

    fn since(index: u64) -> Crew {
        crew(at(1, index), &[0, 1, 2])
    }

    /// Whether the kept record is still needed, and if so whether it is taken back.
    fn verdict(present: &Stored, kept: &Stored) -> Option<bool> {
        (!present.holds_all_of(kept)).then(|| kept.may_replace(present))
    }

    #[test]
    fn a_tombstone_replaces_what_came_before_it_and_nothing_later() {
        let closed = |epoch| tombstone(since(5), Some(CloseRecord::Original), epoch);
        let (released, before, rejoined) =
            (tombstone(since(5), None, None), log(since(1), at(1, 4)), log(since(9), at(1, 4)));
        for (earlier, later) in
            [(&before, &closed(None)), (&released, &closed(None)), (&closed(None), &closed(Some(1)))]
        {
            assert_eq!((verdict(earlier, later), verdict(later, earlier)), (Some(true), None));
        }
        assert_eq!((verdict(&before, &released), verdict(&rejoined, &released)), (Some(true), None));
        assert_eq!(verdict(&rejoined, &closed(None)), Some(false));
    }

    #[test]
    fn a_log_that_a_recovery_missed_is_needed_and_is_taken_back_unless_that_has_been_confirmed() {
        let (recovered, missed) = (recovered_crew(at(1, 5), 9), log(since(1), at(1, 6)));
        let confirmed = Crew { confirmed: recovered.reformed, ..recovered.clone() };
        assert_eq!(verdict(&log(recovered.clone(), at(9, 8)), &missed), Some(true));
        assert_eq!(verdict(&log(confirmed.clone(), at(9, 8)), &missed), Some(false));
        assert_eq!(verdict(&tombstone(confirmed, None, None), &missed), Some(true));
        assert_eq!(verdict(&log(recovered, at(9, 8)), &log(since(1), at(1, 5))), None);
    }

    #[test]
    fn another_history_replaces_none_that_has_served_whatever_its_term() {
        let served = |term| {
            let crew = recovered_crew(at(1, 5), term);
            log(Crew { confirmed: crew.reformed, ..crew }, at(term, 8))
        };
        assert_eq!(verdict(&served(9), &served(90)), Some(false));
    }

    #[test]
    fn a_log_that_is_half_copied_does_not_pass_for_whole() {
        let [meanwhile, _] = log(since(1), at(1, 6)).metadata_in_place_of(None).unwrap();
        assert_eq!([5, 6].map(|index| with(meanwhile.clone(), at(1, index)).is_short()), [true, false]);
    }

    #[test]
    fn a_log_that_may_have_lost_its_end_gives_way_only_to_one_that_is_as_long() {
        let mut present = log(recovered_crew(at(1, 5), 9), at(9, 8));
        let Stored::Member { incomplete, .. } = &mut present else { unreachable!() };
        *incomplete = true;
        assert!(!log(since(1), at(1, 6)).may_replace(&present));
        assert!(log(recovered_crew(at(1, 5), 9), at(9, 8)).may_replace(&present));
    }

    #[test]
    fn a_shorter_log_of_the_same_history_replaces_nothing() {
        let confirmed = Crew { confirmed: Term(9), ..recovered_crew(at(1, 5), 9) };
        for crew in [since(1), confirmed] {
            assert!(!log(crew.clone(), at(9, 7)).may_replace(&log(crew, at(9, 8))));
        }
    }

    #[test]
    fn a_log_that_is_taken_back_remembers_the_present_ones_unlogged_save() {
        let kept = log(since(1), at(1, 6));
        let mut saved = kept.metadata().unwrap();
        saved.bounds.has_unlogged_save = true;
        let present = with(wire::encode(&saved), at(1, 5));
        for metadata in kept.metadata_in_place_of(Some(&present)).unwrap() {
            assert!(with(metadata, at(1, 6)).metadata().unwrap().bounds.has_unlogged_save);
        }
    }

    #[test]
    fn a_close_makes_even_a_log_that_its_crew_lacks_needless() {
        let confirmed = Crew { confirmed: Term(9), ..recovered_crew(at(1, 5), 9) };
        assert!(
            tombstone(confirmed, Some(CloseRecord::Original), None).holds_all_of(&log(since(1), at(1, 6)))
        );
    }
}
