//! When a commit or an effect counts as noted: once every station that is relied on has it, but for those that are late.
//!
//! So while two stations answer, no fault of one station's disk can hide a rollback.

use std::time::Duration;

use super::{StationLink, Stations};
use crate::Time;

/// A station is late once it has lacked for this long what another has noted. It has then been asked four times.
const LATE_AFTER: Duration = Duration::from_millis(200);

/// How far something has been noted, how far that is waited for, and how far every station has been asked.
#[derive(Default)]
pub(super) struct Noting<T> {
    pub noted: T,
    pub wanted: T,
    pub sent: T,
    /// Something that is waited for and that only some stations have, and since when they have had it.
    partly_noted: Option<(T, Time)>,
}

impl<T: Ord + Copy> Noting<T> {
    pub fn is_awaited(&self) -> bool {
        self.wanted > self.noted
    }

    pub fn is_unsent(&self) -> bool {
        self.wanted > self.noted.max(self.sent)
    }

    /// What a station must have noted by now.
    fn overdue(&self, now: Time) -> Option<T> {
        self.partly_noted.filter(|&(_, since)| now >= since + LATE_AFTER).map(|(it, _)| it)
    }

    /// Takes how far each station that is waited for has got.
    fn advance(&mut self, now: Time, stations: impl Iterator<Item = T> + Clone) {
        let Some((least, most)) = stations.clone().min().zip(stations.max()) else { return };
        self.noted = self.noted.max(least);
        let mut candidates = self.partly_noted.into_iter().chain([(most.min(self.wanted), now)]);
        self.partly_noted = candidates.find(|&(it, _)| it > self.noted);
    }
}

impl Stations {
    pub fn count_notes(&mut self, now: Time) {
        if self.is_refused() {
            return;
        }
        let (rank, effect) = (self.ranks.overdue(now), self.effects.overdue(now));
        let rejection = self.rejections.overdue(now);
        let on_time = self
            .links
            .values()
            .filter(|it| self.relied_on.contains(&it.id.number) && !it.is_late)
            .filter_map(|it| it.noted)
            .max();
        for link in self.links.values_mut() {
            // An earlier source's commit may have reached the others long ago.
            let is_ahead = link.noted.filter(|it| it.end.index >= self.inherited) > on_time;
            let made_up = link.lacks.take_if(|(lacked, _)| link.noted >= Some(*lacked));
            if made_up.is_some_and(|(_, since)| now < since + LATE_AFTER) || is_ahead {
                link.is_late = false;
            }
            link.is_late |= Some(link.noted) < rank
                || Some(link.noted_effects) < effect
                || Some(link.noted_rejection) < rejection;
        }
        let most = self.links.values().filter_map(|it| it.noted).max();
        let is_awaited = |it: &&StationLink| self.relied_on.contains(&it.id.number) && !it.is_late;
        let awaited = self.links.values().filter(is_awaited);
        self.ranks.advance(now, awaited.clone().map(|it| it.noted));
        self.effects.advance(now, awaited.clone().map(|it| it.noted_effects));
        self.rejections.advance(now, awaited.map(|it| it.noted_rejection));
        for link in self.links.values_mut().filter(|it| it.noted < most) {
            link.lacks = link.lacks.or(most.map(|rank| (rank, now)));
        }
    }

    /// A station that refuses is not late, and no other's note can stand in for its own.
    fn is_refused(&self) -> bool {
        self.is_shut_out
            || self.refuse_confirmed_generation()
            || self.committed.is_some_and(|it| it.generation < self.latest_generation())
    }

    /// The stations on whose vouches a commit may be shown, if there are any. They include those that may not be relied on,
    /// since this source may not have heard yet that they are.
    pub fn to_vouch(&self) -> Option<Vec<u32>> {
        let on_time = Vec::from_iter(self.links.values().filter(|it| !it.is_late).map(|it| it.id.number));
        (on_time.iter().any(|it| self.relied_on.contains(it)) && !self.is_refused()).then_some(on_time)
    }

    pub fn late(&self) -> Vec<u32> {
        self.links.values().filter(|it| it.is_late).map(|it| it.id.number).collect()
    }

    /// Otherwise every handover would wait for a station that is down.
    pub fn inherit_late(&mut self, numbers: Vec<u32>) {
        for number in numbers {
            self.links.entry(number).and_modify(|it| it.is_late |= it.noted.is_none());
        }
    }
}
