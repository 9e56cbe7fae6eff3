//! What follows when a copy's replay differs from what an entry's author recorded.
//!
//! Either of them may be wrong. So the author's state goes to no other host until the member has got past that entry,
//! by replay from a base or with the state of a third member. If no replay agrees with the author, no second disk can
//! rebuild the session, and it stops with every state kept. Neither a restart nor silence settles anything.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::timing::LOST_AFTER;
use crate::{HostId, Position, Term, Time};

const SOURCES_REMEMBERED: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Divergences {
    /// The entries that this member could not replay, and their authors where it knows them.
    own: BTreeMap<Position, Option<HostId>>,
    /// By the host that objects.
    heard: BTreeMap<HostId, Heard>,
    #[serde(skip)]
    sources: BTreeMap<Term, HostId>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Heard {
    authors: Vec<Option<HostId>>,
    /// `None` after a restart, until its host next reports.
    #[serde(skip)]
    at: Option<Time>,
}

impl Heard {
    fn is_recent(&self, now: Time) -> bool {
        self.at.is_some_and(|at| now.since(at) <= LOST_AFTER)
    }
}

impl Divergences {
    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.heard.is_empty()
    }

    pub fn note_source(&mut self, term: Term, source: HostId) {
        self.sources.insert(term, source);
        if self.sources.len() > SOURCES_REMEMBERED {
            self.sources.pop_first();
        }
    }

    pub fn note(&mut self, entry: Position) {
        self.own.entry(entry).or_insert(self.sources.get(&entry.term).copied());
    }

    pub fn entries(&self) -> impl Iterator<Item = Position> {
        self.own.keys().copied()
    }

    pub fn settle(&mut self, entry: Position) {
        self.own.remove(&entry);
    }

    pub fn is_settled(&self) -> bool {
        self.own.is_empty()
    }

    pub fn disagrees_with(&self) -> Vec<Option<HostId>> {
        self.own.values().copied().collect()
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: Time, objector: HostId, authors: Vec<Option<HostId>>) -> bool {
        let is_news = self.heard.get(&objector).is_none_or(|it| it.authors != authors);
        self.heard.insert(objector, Heard { authors, at: Some(now) });
        is_news
    }

    /// A host withdraws its objection by reporting without it.
    pub fn on_report(&mut self, now: Time, from: HostId) {
        self.heard.retain(|&host, it| host != from || now.since(*it.at.get_or_insert(now)) <= LOST_AFTER);
    }

    /// Drops each objection that is no longer repeated, if a host other than the author has got past the entry. Its host
    /// may never report here again. `hot` are the hosts that have got to the log's end. Returns whether any was dropped.
    pub fn drop_outvoted(&mut self, now: Time, hot: &[HostId]) -> bool {
        let is_upheld = |&author: &Option<HostId>| hot.iter().any(|&host| allows(author, host, hot.len()));
        let before = self.heard.len();
        self.heard.retain(|_, it| it.is_recent(now) || !it.authors.iter().all(is_upheld));
        self.heard.len() < before
    }

    pub fn is_objecting(&self, host: HostId) -> bool {
        self.heard.contains_key(&host)
    }

    /// `copies` is how many hosts have got to the log's end. Of two, at least one is not the entry's author.
    pub fn allow_donor(&self, host: HostId, copies: usize) -> bool {
        self.may_take_from(host, copies)
            && self.heard.values().flat_map(|it| &it.authors).all(|&it| allows(it, host, copies))
    }

    /// The same by this member's own replay alone, which the source may not have heard of yet.
    pub fn may_take_from(&self, host: HostId, copies: usize) -> bool {
        self.own.values().all(|&author| allows(author, host, copies))
    }
}

fn allows(author: Option<HostId>, donor: HostId, copies: usize) -> bool {
    author.map_or(copies >= 2, |author| author != donor)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn each_entry_bars_its_own_author_and_not_the_latest_source() {
        let mut divergences = Divergences::default();
        (1..=3).for_each(|it| divergences.note_source(Term(it.into()), HostId(it)));
        let allowed = |it: &Divergences| [1, 2, 3].map(|host| it.allow_donor(HostId(host), 1));
        divergences.note(at(2, 9));
        assert_eq!(allowed(&divergences), [true, false, true]);
        divergences.note(at(1, 5));
        assert_eq!(allowed(&divergences), [false, false, true]);
        divergences.settle(at(1, 5));
        assert_eq!(allowed(&divergences), [true, false, true]);
    }
}
