//! What an operator can ask of a station. The station only records and answers: the operator sees from the records
//! whether a rival was there first.

use std::collections::BTreeSet;

use super::{Station, StationAction, StationRecord};
use crate::wire::{Coverage, StationAnswer, StationRequest, Wanted};
use crate::{SessionId, Time};

impl<P: Clone> Station<P> {
    pub(super) fn operate(&mut self, now: Time, from: P, request: StationRequest) {
        let awaits_parked = self.awaits_parked_sessions(now);
        let wanted = match request {
            StationRequest::Announce(session, facts) => {
                let name = facts.label.as_ref().map(|it| it.name.clone()).unwrap_or_default();
                self.refill.expect(session);
                self.update(session, |record| record.facts.merge(*facts));
                self.refill.hear_of(now, session);
                self.poll_hosts(now);
                Wanted::Named(name)
            }
            StationRequest::Record(all) => {
                let sessions = all.iter().map(|&(session, _)| session).collect();
                for (session, facts) in all {
                    self.update(session, |record| record.facts.merge(facts));
                }
                Wanted::Sessions(sessions)
            }
            StationRequest::Read(wanted) => wanted,
        };
        let coverage = if awaits_parked { Coverage::AwaitsParked } else { self.refill.coverage() };
        let answer = StationAnswer { records: self.find(&wanted), coverage };
        self.answers.push((self.awaited.values().max().copied(), StationAction::Answer { to: from, answer }));
    }

    /// The sessions that hold a name, with those names.
    pub fn open_sessions(&self) -> impl Iterator<Item = (SessionId, &str)> {
        self.refill.watched().filter_map(|it| Some((*it, self.records.get(it)?.facts.name_held()?)))
    }

    /// Closed sessions' records are kept for good, and clients wait meanwhile. So no question reads them all.
    fn find(&self, wanted: &Wanted) -> Vec<(SessionId, StationRecord)> {
        let lookup = |session| self.records.get_key_value(session);
        let candidates: Box<dyn Iterator<Item = _>> = match wanted {
            Wanted::Open => Box::new(self.refill.watched().filter_map(lookup)),
            Wanted::Sessions(sessions) => {
                Box::new(BTreeSet::from_iter(sessions).into_iter().filter_map(lookup))
            }
            Wanted::Named(name) => Box::new(self.index.named(name).filter_map(lookup)),
            Wanted::Copies(origin) => {
                let all = BTreeSet::from_iter(self.index.restored_from(*origin).chain([origin]));
                Box::new(all.into_iter().filter_map(lookup))
            }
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
