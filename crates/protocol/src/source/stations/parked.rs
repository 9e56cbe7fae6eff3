//! Whether the stations' records will do while a session is parked, and sends no notes.

use super::{StationLink, Stations};
use crate::context::Context;
use crate::{Facts, StationId, StationRecord, Time};

impl Stations {
    pub fn answers(&self, now: Time) -> impl Iterator<Item = (StationId, bool)> {
        self.links.values().map(move |link| (link.id, has_answered(link, now)))
    }

    /// Whether each station that answers has the commit and these `facts`, and nothing that the log lacks. `None` if none
    /// answers.
    pub fn are_current(&self, now: Time, facts: &Facts) -> Option<bool> {
        let is_current = |link: &StationLink| {
            // One that has restarted can vouch for a recovery only once it has had a note.
            !link.continuity.unbroken_among.is_empty()
                && link.record.as_ref().is_some_and(|record: &StationRecord| {
                    let news = |it: &Facts| (it.end, it.owner, it.is_saved);
                    self.committed.is_some_and(|rank| record.covers(rank) && record.mark == Some(rank))
                        && record.facts.include(facts)
                        && news(&record.facts) == news(facts)
                })
        };
        self.links.values().filter(|link| has_answered(link, now)).map(is_current).min()
    }

    /// Whether one has been added or revoked.
    pub fn have_changed(&self, ctx: &Context) -> bool {
        let list = &ctx.host.stations;
        list.at(self.site).any(|number| !self.links.contains_key(&number))
            || self.links.values().any(|link| list.revoked.contains(&link.id))
    }
}

fn has_answered(link: &StationLink, now: Time) -> bool {
    link.asked_at.is_some_and(|at| at < now) && link.unanswered_for(now).is_zero()
}
