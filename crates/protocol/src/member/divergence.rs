//! What follows when a copy's replay differs from what an entry's author recorded.
//!
//! Either of them may be wrong. So the author's state goes to no other host until the member has got past that entry,
//! by replay from a base or with the state of a third member. If no replay agrees with the author, no second disk can
//! rebuild the session, and it stops with every state kept. Neither a restart nor silence settles anything.
//!
//! A third member that agrees with the author may have the same damage, if one seeded the other. So an objection is open
//! until [witnesses](Witnesses) outvote it. Meanwhile its member takes no state, and if it votes, no voter is replaced and
//! nothing is emitted.
//!
//! Each state lists the copies that it has passed through, and two that share a past which the member lacks count as one,
//! unless it has passed a [check](crate::StateCheck) since. If
//! the member does not know which host recorded the entry, nobody is a donor until two have got past it. The member and the
//! source both store the disagreement. The source forgets that of a silent member once it has been outvoted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::witnesses::Witnesses;
use crate::timing::LOST_AFTER;
use crate::wire::{Replay, ReplayObjection, Report};
use crate::{HostId, Position, Provenance, Term, Time};

const SOURCES_REMEMBERED: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Divergences {
    /// The entries that this member could not replay, and their authors where it knows them.
    own: BTreeMap<Position, Option<HostId>>,
    /// By the host that objects.
    heard: BTreeMap<HostId, Heard>,
    #[serde(skip)]
    sources: BTreeMap<Term, HostId>,
    /// Of the first copy that failed on each of `own` since the host started.
    #[serde(skip)]
    provenances: BTreeMap<Position, Provenance>,
    #[serde(skip)]
    outvoted: BTreeSet<Position>,
    #[serde(skip)]
    pub witnesses: Witnesses,
}

#[derive(Clone, Serialize, Deserialize)]
struct Heard {
    authors: Vec<Option<HostId>>,
    /// `None` after a restart, until its host next reports.
    #[serde(skip)]
    at: Option<Time>,
    #[serde(skip)]
    stamp: Time,
    /// `None` after a restart. The objection is then open, and cannot be outvoted until it is repeated.
    #[serde(skip)]
    open: Option<Vec<Replay>>,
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

    pub fn note(&mut self, entry: Position, provenance: Provenance) {
        self.provenances.entry(entry).or_insert(provenance);
        self.own.entry(entry).or_insert(self.sources.get(&entry.term).copied());
    }

    pub fn entries(&self) -> impl Iterator<Item = Position> {
        self.own.keys().copied()
    }

    pub fn settle(&mut self, entry: Position) {
        self.own.remove(&entry);
        self.provenances.remove(&entry);
        self.outvoted.remove(&entry);
    }

    pub fn on_outvoted(&mut self, entry: Position) {
        self.outvoted.extend(self.own.contains_key(&entry).then_some(entry));
    }

    pub fn is_settled(&self) -> bool {
        self.own.is_empty()
    }

    pub fn own_objection(&self, stamp: Time) -> Option<ReplayObjection> {
        let (authors, open) = (self.own.values().copied().collect(), self.own_open().collect());
        (!self.is_settled()).then_some(ReplayObjection { stamp, authors, open })
    }

    fn own_open(&self) -> impl Iterator<Item = Replay> {
        let open = self.entries().filter(|entry| !self.outvoted.contains(entry));
        open.map(|at| Replay { at, provenance: self.provenances.get(&at).cloned().unwrap_or_default() })
            .filter(|failed| !self.witnesses.outvote(failed))
    }

    /// By the host that objects. `me` is this one.
    pub fn open_objections(&self, now: Time, me: HostId) -> impl Iterator<Item = (HostId, ReplayObjection)> {
        let stands = |open: &Vec<Replay>| !open.iter().all(|failed| self.witnesses.outvote(failed));
        let heard = self.heard.iter().filter(move |(_, it)| it.open.as_ref().is_none_or(stands));
        let heard = heard.map(move |(&host, it)| {
            let Heard { stamp, authors, open, .. } = it.clone();
            (host, ReplayObjection { stamp, authors, open: open.unwrap_or_default() })
        });
        heard.chain(self.own_objection(now).filter(|it| !it.open.is_empty()).map(|it| (me, it)))
    }

    /// For hosts whose states are gone for good.
    pub fn close_objections(&mut self, is_gone: impl Fn(HostId) -> bool) {
        self.heard
            .iter_mut()
            .filter(|(host, _)| is_gone(**host))
            .for_each(|(_, it)| it.open = Some(Vec::new()));
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, now: Time, objector: HostId, objection: ReplayObjection) -> bool {
        let ReplayObjection { stamp, authors, open } = objection;
        let is_news = self.heard.get(&objector).is_none_or(|it| it.authors != authors);
        self.heard.insert(objector, Heard { authors, at: Some(now), stamp, open: Some(open) });
        is_news
    }

    /// The same for one that the source passes on as open, although it may have restarted and lost the replays.
    pub fn hear_of(&mut self, now: Time, objector: HostId, objection: ReplayObjection) -> bool {
        let is_news = self.hear(now, objector, objection);
        self.heard.entry(objector).and_modify(|it| drop(it.open.take_if(|open| open.is_empty())));
        is_news
    }

    /// A host withdraws its objection by reporting without it. One message may be lost, so that takes time, but clients
    /// need not wait for it once the host's copy has reached the log's end.
    pub fn on_report(&mut self, now: Time, from: HostId, report: &Report) {
        self.heard.retain(|&host, it| host != from || now.since(*it.at.get_or_insert(now)) <= LOST_AFTER);
        if let Some(it) =
            self.heard.get_mut(&from).filter(|it| report.stamp > it.stamp && report.lag.is_some())
        {
            it.open = Some(Vec::new());
        }
    }

    /// Drops each objection that is no longer repeated, if a host other than the author has got past the entry. Its host
    /// may never report here again. `hot` are the hosts that have got to the log's end. Returns whether any was dropped.
    pub fn drop_outvoted(&mut self, now: Time, hot: &[HostId]) -> bool {
        let is_upheld = |&author: &Option<HostId>| hot.iter().any(|&host| allows(author, host, hot.len()));
        let before = self.heard.len();
        self.heard.retain(|_, it| it.is_recent(now) || !it.authors.iter().all(is_upheld));
        if self.is_empty() {
            self.witnesses = Witnesses::default();
        }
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
        self.own_open().next().is_none() && self.own.values().all(|&author| allows(author, host, copies))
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
        divergences.note(at(2, 9), Provenance::default());
        divergences.on_outvoted(at(2, 9));
        assert_eq!(allowed(&divergences), [true, false, true]);
        divergences.note(at(1, 5), Provenance::default());
        assert_eq!(allowed(&divergences), [false; 3]);
        divergences.on_outvoted(at(1, 5));
        assert_eq!(allowed(&divergences), [false, false, true]);
        divergences.settle(at(1, 5));
        assert_eq!(allowed(&divergences), [true, false, true]);
    }
}
