//! How a station learns what it has missed or forgotten, from the hosts in its reach.
//!
//! Each host lists its logs and tombstones once after the station starts. From then on it is asked only about sessions
//! that have fallen silent while it was in their crew: they may have been closed, or have lost every disk.
//!
//! A station that was already listed when it started with an empty disk, and has seen no sign of a session from before
//! then, has seen the site's whole life and needs no refill. So that an emptied one does not take itself for that, each
//! host remembers one of the site's sessions, in memory, and names it to the next station.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::{HostId, ProcessId};

use super::{Station, StationAction, StationRecord};
use crate::wire::{FromStation, Holdings, Poll, Remains};
use crate::{End, Facts, LastCrew, SessionId, Time};

/// A source notes every second.
const UNHEARD_AFTER: Duration = Duration::from_secs(2);
/// By then every cell of each host has had two chances to say that it holds the session.
const MISSING_AFTER: Duration = Duration::from_secs(4);

pub(super) struct Refill<P> {
    in_reach: Vec<(ProcessId, P)>,
    /// Where each process's list goes on. `None` once it has ended.
    lists: BTreeMap<ProcessId, Option<SessionId>>,
    /// The site's sessions that it has heard of, less some that it has found to have whole records.
    pub unaccounted: BTreeSet<SessionId>,
    pub sample: Option<SessionId>,
    /// The site's sessions whose clients may need the station's word: the open ones, and those without a tombstone.
    watched: BTreeMap<SessionId, Silence>,
    /// The hosts that have shown the tombstone of a close that was never committed, each with the crew that it names.
    forced_closes: BTreeMap<SessionId, BTreeMap<HostId, LastCrew>>,
    /// They will never answer, and count as empty disks.
    pub revoked_hosts: BTreeSet<HostId>,
}

#[derive(Default)]
struct Silence {
    /// `None` until the first poll, since a station is not told the time when it starts.
    since: Option<Time>,
    /// The hosts that have said since then that they have nothing of the session.
    lacking: BTreeSet<HostId>,
    /// Like `since`, but only a source's note ends it.
    unnoted_since: Option<Time>,
}

fn is_recent(now: Time, since: Option<Time>) -> bool {
    since.is_none_or(|since| now.since(since) < UNHEARD_AFTER)
}

impl<P> Refill<P> {
    pub fn new(records: &BTreeMap<SessionId, StationRecord>) -> Self {
        let (in_reach, lists, sample, watched, forced_closes, revoked_hosts) = Default::default();
        let mut refill = Self {
            in_reach,
            lists,
            unaccounted: BTreeSet::new(),
            sample,
            watched,
            forced_closes,
            revoked_hosts,
        };
        records.iter().for_each(|(&session, record)| refill.track(session, record));
        refill
    }

    /// Takes a record that is new or has changed.
    pub fn track(&mut self, session: SessionId, StationRecord { mark, facts, .. }: &StationRecord) {
        if mark.is_none() && facts.label.is_none() {
            return;
        }
        self.unaccounted.insert(session);
        self.sample.get_or_insert(session);
        if facts.end == End::Open || (facts.end >= End::Forced && !facts.has_tombstone) {
            self.watched.entry(session).or_default();
        } else {
            self.watched.remove(&session);
        }
    }

    /// Every session that holds a name is among them.
    pub fn watched(&self) -> impl Iterator<Item = &SessionId> {
        self.watched.keys()
    }

    /// Some host holds the session, or is about to.
    pub fn hear_of(&mut self, now: Time, session: SessionId) {
        self.watched.entry(session).and_modify(|it| (it.since, it.lacking) = (Some(now), BTreeSet::new()));
    }

    pub fn hear_note(&mut self, now: Time, session: SessionId) {
        self.watched.entry(session).and_modify(|it| it.unnoted_since = Some(now));
    }

    /// Those of the [watched](Self::watched) sessions of which some host may have spoken lately.
    pub fn live(&self, now: Time) -> impl Iterator<Item = &SessionId> {
        self.watched.iter().filter(move |(_, it)| is_recent(now, it.since)).map(|(session, _)| session)
    }

    /// Those of them that may have a confirmed source.
    pub fn running(&self, now: Time) -> impl Iterator<Item = &SessionId> {
        self.live(now).filter(move |it| is_recent(now, self.watched[it].unnoted_since))
    }

    /// The processes that have listed all their sessions.
    pub fn listed(&self) -> BTreeSet<ProcessId> {
        self.lists.iter().filter(|(_, next)| next.is_none()).map(|(&process, _)| process).collect()
    }

    pub fn covers_all_in_reach(&self) -> bool {
        !self.in_reach.is_empty() && self.in_reach.iter().all(|&(it, _)| self.list_from(it).is_none())
    }

    fn list_from(&self, process: ProcessId) -> Option<SessionId> {
        self.lists.get(&process).copied().unwrap_or(Some(SessionId::default()))
    }
}

impl<P: Clone> Station<P> {
    pub(super) fn on_in_reach(&mut self, now: Time, hosts: Vec<(ProcessId, P)>) {
        self.refill.in_reach = hosts;
        self.poll_hosts(now);
    }

    pub(super) fn poll_hosts(&mut self, now: Time) {
        for silence in self.refill.watched.values_mut() {
            silence.since.get_or_insert(now);
            silence.unnoted_since.get_or_insert(now);
        }
        for (process, _) in self.refill.in_reach.clone() {
            self.poll_host(now, process);
        }
    }

    fn poll_host(&mut self, now: Time, to: ProcessId) {
        let Some((_, address)) = self.refill.in_reach.iter().find(|(process, _)| *process == to) else {
            return;
        };
        let (unheard, missing, discarded) = Default::default();
        let (list_from, sample) = (self.refill.list_from(to), self.refill.sample);
        let mut poll = Box::new(Poll { to, list_from, unheard, missing, discarded, sample });
        for (&session, silence) in self.refill.watched.iter().filter(|(it, _)| !self.awaited.contains_key(it))
        {
            let facts = &self.records[&session].facts;
            let voters = facts.crew.as_ref().map_or(&[][..], |crew| &crew.voters);
            let silent_for = now.since(silence.since.unwrap_or(now));
            if facts.cell.is_some_and(|cell| cell != to.cell) {
                continue;
            }
            if silent_for >= UNHEARD_AFTER && voters.contains(&to.host) {
                poll.unheard.push(session);
            }
            let has_nothing = |it| silence.lacking.contains(it) || self.refill.revoked_hosts.contains(it);
            let have_nothing = !voters.is_empty() && voters.iter().all(has_nothing);
            if facts.end >= End::Forced {
                poll.discarded.push(session);
            } else if silent_for >= MISSING_AFTER && have_nothing {
                poll.missing.push(session);
            }
        }
        self.answers
            .push((None, StationAction::Send { to: address.clone(), message: FromStation::Poll(poll) }));
    }

    pub(super) fn on_holdings(
        &mut self,
        now: Time,
        Holdings { from, sessions, listed_from, next, sample }: Holdings,
    ) {
        self.refill.unaccounted.extend(sample);
        for (session, remains) in sessions {
            let facts = match remains {
                Remains::Log(facts, committed) => {
                    // This does not make the station relied on, or old disks would vouch for themselves.
                    if let Some(rank) = committed {
                        self.update(session, |record| _ = record.note(session, rank));
                    }
                    self.refill.hear_of(now, session);
                    facts
                }
                Remains::Closed { facts, crew, is_committed } => {
                    if !self.believes_close(from.host, session, &crew, is_committed) {
                        continue;
                    }
                    facts
                }
                // That stops a crew, and deletes nothing on one host's word.
                Remains::Discarded => Facts { end: End::Forced, ..Facts::default() },
                Remains::Nothing => {
                    self.refill.watched.entry(session).and_modify(|it| _ = it.lacking.insert(from.host));
                    continue;
                }
            };
            self.update(session, |record| record.facts.merge(Facts { cell: Some(from.cell), ..facts }));
        }
        if listed_from == self.refill.list_from(from) {
            self.refill.lists.insert(from, next);
            if next.is_some() {
                self.poll_host(now, from);
            }
        }
    }

    /// A close by force may have reached only a minority, while the others served on. So may a later generation have,
    /// while the site had no station.
    fn believes_close(
        &mut self,
        host: HostId,
        session: SessionId,
        crew: &LastCrew,
        is_committed: bool,
    ) -> bool {
        let record = self.records.get(&session);
        if record.is_some_and(|it| it.facts.end != End::Open) {
            self.refill.forced_closes.remove(&session);
            return true;
        }
        if record.and_then(|it| it.mark).is_some_and(|mark| mark.generation > crew.generation) {
            return false;
        }
        is_committed || {
            let shown = self.refill.forced_closes.entry(session).or_default();
            shown.insert(host, crew.clone());
            // A voter that names another crew was left behind in that, or shows that this one was replaced.
            crew.voters.iter().filter(|voter| shown.get(voter) == Some(crew)).count() > crew.voters.len() / 2
        }
    }
}
