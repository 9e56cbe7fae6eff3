//! Whether a station that started on an empty directory may be relied on.
//!
//! The directory may be a mount point without its disk. If the station were refilled there, the real disk would return
//! without all that had been noted since, and nothing would show that.

use serde::{Deserialize, Serialize};

use super::{Station, StationRecord};
use crate::{End, Facts, SessionId, Time};

/// What an operator has said of a station's directory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Initialization {
    /// Nothing, so the station takes no refill. Only the sessions that are announced to it rely on it, and its other disk
    /// has no record of those.
    None,
    /// The station has no other disk to return to.
    Done,
    /// That, and its site had had no session when it started.
    OfNewSite,
    /// The station was added on this directory, which has had no damage since. So if a record here is not whole, nothing
    /// has been shown on its word.
    FirstDisk,
}

/// Whether a station could serve its site alone, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationReadiness {
    Ready,
    /// Its directory was empty, and its site is not new.
    Uninitialized,
    /// It has yet to copy another station's records.
    CatchingUp,
    /// Some session's source has yet to make its record whole, or to find that it is.
    Refilling,
}

impl<P: Clone> Station<P> {
    pub fn initialization(&self) -> Initialization {
        self.initialization
    }

    pub(super) fn is_initialized(&self) -> bool {
        self.initialization != Initialization::None
    }

    /// Whether its real disk could return without these facts, and with a record that seems whole.
    pub(super) fn could_lose(&self, session: &SessionId, facts: &Facts) -> bool {
        let must_last = facts.end != End::Open || facts.owner.is_some() || facts.is_saved;
        must_last && !self.is_initialized() && !self.is_whole(session)
    }

    /// Call it after every input. The announcement of a site's first session initialises its stations.
    pub(super) fn review_initialization(&mut self) {
        while self
            .refill
            .unaccounted
            .first()
            .is_some_and(|session| self.is_whole(session) || self.was_withdrawn(session))
        {
            self.refill.unaccounted.pop_first();
        }
        if self.has_copied_all_sessions() {
            self.records_lost_until = Time::ZERO;
        }
        if !self.is_initialized() && self.refill.sample.is_some() && self.has_missed_no_founding() {
            (self.initialization, self.records_lost_until) = (Initialization::Done, Time::ZERO);
        }
    }

    /// Whether its disk was empty or damaged, and it has since neither run for an orbit nor copied and synced the records
    /// of a station that has lost none. A restart must be told of this again.
    pub fn has_lost_records(&self, now: Time) -> bool {
        now < self.records_lost_until
    }

    /// The same, unless the site may never have had a record to lose.
    pub(super) fn may_lack_sessions(&self, now: Time) -> bool {
        self.has_lost_records(now)
            && match self.initialization {
                Initialization::None => !self.refill.unaccounted.is_empty(),
                Initialization::Done => true,
                Initialization::OfNewSite => false,
                Initialization::FirstDisk => {
                    let knows_a_session = self.refill.sample.is_some() || !self.refill.unaccounted.is_empty();
                    (knows_a_session || !self.site.revoked.is_empty()) && self.may_lack_earlier_records(now)
                }
            }
    }

    /// Whether it was added after another station, and has copied none that had lost nothing. Two such stations must not
    /// vouch for each other, even before they hear that the site has had a session.
    pub(super) fn may_lack_earlier_records(&self, now: Time) -> bool {
        let is_added = self.initialization == Initialization::FirstDisk && self.site.has_earlier_station();
        is_added && self.has_lost_records(now)
    }

    pub fn readiness(&self, now: Time) -> StationReadiness {
        match () {
            () if !self.is_initialized() && !self.refill.unaccounted.is_empty() => {
                StationReadiness::Uninitialized
            }
            () if !self.site.is_current() => StationReadiness::CatchingUp,
            () if self.refill.live(now).any(|it| !self.is_whole(it)) => StationReadiness::Refilling,
            // Any other session needs a recovery, whose grant ends the doubt.
            () if self.refill.running(now).any(|it| self.is_in_doubt(it)) => StationReadiness::Refilling,
            () => StationReadiness::Ready,
        }
    }

    /// Every other station, and every host in reach, must have had the chance to tell of one.
    pub(super) fn has_missed_no_founding(&self) -> bool {
        self.refill.unaccounted.is_empty() && self.site.is_current() && self.refill.covers_all_in_reach()
    }

    /// Of two creations with one name, the loser is announced only to the first station.
    fn was_withdrawn(&self, session: &SessionId) -> bool {
        self.records
            .get(session)
            .is_some_and(|it| it.facts.end != End::Open && it.mark.is_none() && it.facts.crew.is_none())
    }

    pub(super) fn is_in_doubt(&self, session: &SessionId) -> bool {
        !self.discards_lost_records && !self.checked.contains(session)
    }

    pub(super) fn is_whole(&self, session: &SessionId) -> bool {
        self.records.get(session).is_some_and(StationRecord::is_whole)
    }
}
