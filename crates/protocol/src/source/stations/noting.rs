//! When a commit or an effect counts as noted: once every station that is relied on has it, but for those that are late.
//!
//! So while two stations answer, no fault of one station's disk can hide a rollback.

use std::time::Duration;

use super::{StationLink, Stations};
use crate::context::Context;
use crate::{Rank, Seq, StationId, Time};

/// A station is late once it has lacked for this long what another has noted. It has then been asked four times.
/// One that answers no [ping](crate::source::station_pings) either is late sooner.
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

    /// Since when a station that has got this far has been holding up something that another has noted.
    fn held_up_since(&self, noted: T) -> Option<Time> {
        self.partly_noted.filter(|&(it, _)| noted < it).map(|(_, since)| since)
    }

    /// Takes how far each station that is waited for has got.
    fn advance(&mut self, now: Time, stations: impl Iterator<Item = T> + Clone) {
        let Some((least, most)) = stations.clone().min().zip(stations.max()) else { return };
        self.noted = self.noted.max(least);
        let mut candidates = self.partly_noted.into_iter().chain([(most.min(self.wanted), now)]);
        self.partly_noted = candidates.find(|&(it, _)| it > self.noted);
    }
}

fn held_up_since(
    link: &StationLink,
    ranks: &Noting<Option<Rank>>,
    effects: &Noting<Seq>,
    accounts: &Noting<Seq>,
) -> Option<Time> {
    let counts = [effects.held_up_since(link.noted_effects), accounts.held_up_since(link.noted_account)];
    counts.into_iter().flatten().chain(ranks.held_up_since(link.noted)).min()
}

impl Stations {
    pub fn ping_those_awaited(&mut self, ctx: &mut Context) {
        for link in self.links.values_mut().filter(|it| !it.is_late) {
            if let Some(since) = held_up_since(link, &self.ranks, &self.effects, &self.accounts) {
                link.ping_if_due(ctx, since, &self.in_range);
            }
        }
    }

    pub fn on_pong(&mut self, now: Time, from: StationId) {
        self.links.values_mut().filter(|it| it.id == from).for_each(|it| it.pings.on_heard(now));
    }

    pub fn count_notes(&mut self, now: Time) {
        if self.is_refused() {
            return;
        }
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
            let since = held_up_since(link, &self.ranks, &self.effects, &self.accounts);
            link.is_late |= since.is_some_and(|since| now >= since + LATE_AFTER || link.pings.is_silent(now));
        }
        let most = self.links.values().filter_map(|it| it.noted).max();
        let is_awaited = |it: &&StationLink| self.relied_on.contains(&it.id.number) && !it.is_late;
        let awaited = self.links.values().filter(is_awaited);
        self.ranks.advance(now, awaited.clone().map(|it| it.noted));
        self.effects.advance(now, awaited.clone().map(|it| it.noted_effects));
        self.accounts.advance(now, awaited.map(|it| it.noted_account));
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

    /// Otherwise every handover and election would wait for a station that is down.
    pub fn inherit_late(&mut self, numbers: Vec<u32>) {
        for number in numbers {
            self.links.entry(number).and_modify(|it| it.is_late |= it.noted.is_none());
        }
    }
}
