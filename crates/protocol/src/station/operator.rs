//! What an operator can ask of a station. The station only records and answers: the operator sees from the records
//! whether a rival was there first.

use std::collections::BTreeSet;

use super::{Station, StationAction, StationRecord};
use crate::wire::{StationAnswer, StationRequest, Wanted};
use crate::{SessionId, Term, Time};

impl<P: Clone> Station<P> {
    pub(super) fn operate(&mut self, now: Time, from: P, request: StationRequest) {
        let digest = if let StationRequest::AnnounceFor(.., digest) = request { Some(digest) } else { None };
        let wanted = match request {
            StationRequest::Announce(session, facts) | StationRequest::AnnounceFor(session, facts, _) => {
                let name = facts.label.as_ref().map(|it| it.name.clone()).unwrap_or_default();
                if !self.records.contains_key(&session) {
                    self.site.begin(session);
                    // A station that has lost records cannot tell the first announcement from a repeat.
                    if !self.may_lack_sessions(now) {
                        self.witnessed.insert(session);
                    }
                }
                if self.records.get(&session).is_none_or(|it| it.mark.is_none()) {
                    self.checked.insert(session);
                }
                let (listed, revoked) = (self.site.listed.clone(), self.site.revoked.clone());
                self.update(session, |record| {
                    record.facts.merge(*facts);
                    record.request = record.request.or(digest);
                    // Nothing has been shown yet, so the record is whole.
                    if record.mark.is_none() {
                        record.stations.extend(listed);
                        record.revoked.extend(revoked);
                    }
                });
                self.refill.hear_of(now, session);
                self.poll_hosts(now);
                Wanted::Named(name)
            }
            StationRequest::Record(all) => {
                let may_be_lost = all.iter().any(|(session, facts)| self.could_lose(session, facts));
                let sessions = all.iter().map(|&(session, _)| session).collect();
                for (session, facts) in all {
                    self.update(session, |record| record.facts.merge(facts));
                }
                if may_be_lost {
                    return;
                }
                Wanted::Sessions(sessions)
            }
            StationRequest::RefuseFirstNote(session) => {
                // As after a grant, a crew that another station has noted carries on by a recovery.
                self.update(session, |record| {
                    if record.mark.is_none() {
                        record.generation = record.generation.max(Term::FIRST_GENERATION);
                    }
                });
                Wanted::Sessions(vec![session])
            }
            StationRequest::DiscardLostRecords => {
                self.discards_lost_records = true;
                Wanted::Sessions(Vec::new())
            }
            StationRequest::Read(wanted) => wanted,
        };
        self.answer(now, from, Some(wanted));
    }

    /// With `None`, it refuses.
    pub(super) fn answer(&mut self, now: Time, from: P, wanted: Option<Wanted>) {
        let answer = StationAnswer {
            is_refusal: wanted.is_none(),
            records: wanted.map(|it| self.find(&it)).unwrap_or_default(),
            coverage: self.coverage(),
            may_lack_sessions: self.may_lack_sessions(now),
            start: self.start,
        };
        self.answers.push((self.awaited.values().max().copied(), StationAction::Answer { to: from, answer }));
    }

    /// With their names.
    pub fn open_sessions(&self) -> impl Iterator<Item = (SessionId, &str)> {
        self.refill.watched().filter_map(|it| Some((*it, self.records.get(it)?.facts.name_held()?)))
    }

    /// Closed sessions' records are kept for good, and clients wait meanwhile. So the usual questions do not read those.
    fn find(&self, wanted: &Wanted) -> Vec<(SessionId, StationRecord)> {
        let lookup = |session| self.records.get_key_value(session);
        let candidates: Box<dyn Iterator<Item = _>> = match wanted {
            Wanted::Open => Box::new(self.refill.watched().filter_map(lookup)),
            Wanted::Sessions(sessions) => {
                Box::new(BTreeSet::from_iter(sessions).into_iter().filter_map(lookup))
            }
            Wanted::Named(_) | Wanted::Copies(_) => Box::new(self.records.iter()),
        };
        let found = candidates.filter(|&(&session, record)| is_wanted(wanted, session, record));
        found.map(|(&session, record)| (session, record.clone())).collect()
    }
}

fn is_wanted(wanted: &Wanted, session: SessionId, StationRecord { facts, .. }: &StationRecord) -> bool {
    match wanted {
        Wanted::Open => facts.name_held().is_some(),
        Wanted::Sessions(_) => true,
        Wanted::Named(name) => facts.label.as_ref().is_some_and(|it| it.name == *name),
        Wanted::Copies(origin) => facts.origin.unwrap_or(session) == *origin,
    }
}
