//! A host's replicas, kept so that a poll looks only at those that something has happened to.

use std::collections::BTreeMap;
use std::ops::Deref;

use super::replica::Replica;
use crate::{SessionId, Time};

pub(super) struct Replicas {
    all: BTreeMap<SessionId, Replica>,
    /// Those that may have changed since the last poll.
    touched: Vec<SessionId>,
    /// No other is due before this. Sessions' timers mostly fall together, so all are looked at when it comes.
    earliest: Time,
    /// Any other that has writes which are not synced is here.
    writing: Vec<SessionId>,
}

impl Deref for Replicas {
    type Target = BTreeMap<SessionId, Replica>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Replicas {
    pub fn new() -> Self {
        Self { all: BTreeMap::new(), touched: Vec::new(), earliest: Time::NEVER, writing: Vec::new() }
    }

    pub fn insert(&mut self, session: SessionId, replica: Replica) -> &mut Replica {
        self.touched.push(session);
        self.all.entry(session).insert_entry(replica).into_mut()
    }

    pub fn remove(&mut self, session: &SessionId) -> Option<Replica> {
        let removed = self.all.remove(session)?;
        self.earliest = self.all.values().map(Replica::deadline).min().unwrap_or(Time::NEVER);
        Some(removed)
    }

    pub fn get_mut(&mut self, session: &SessionId) -> Option<&mut Replica> {
        self.all.get_mut(session).inspect(|_| self.touched.push(*session))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.touched.extend(self.all.keys());
        self.all.values_mut()
    }

    /// In the order of their sessions.
    pub fn for_each_due(&mut self, now: Time, mut poll: impl FnMut(SessionId, &mut Replica)) {
        let are_all_due = self.earliest <= now;
        let mut earliest = if are_all_due { Time::NEVER } else { self.earliest };
        let mut visit = |session, replica: &mut Replica| {
            if replica.deadline() <= now {
                poll(session, replica);
            }
            earliest = earliest.min(replica.deadline());
            if !replica.member.consensus.is_synced()
                && let Err(place) = self.writing.binary_search(&session)
            {
                self.writing.insert(place, session);
            }
        };
        if are_all_due {
            self.all.iter_mut().for_each(|(&session, replica)| visit(session, replica));
        } else {
            make_set(&mut self.touched);
            for session in &self.touched {
                self.all.get_mut(session).into_iter().for_each(|replica| visit(*session, replica));
            }
        }
        self.touched.clear();
        self.earliest = earliest;
    }

    /// Visits at least those that have writes which are not synced.
    pub fn for_each_writing(&mut self, mut visit: impl FnMut(SessionId, &mut Replica)) {
        self.touched.append(&mut self.writing);
        make_set(&mut self.touched);
        for session in &self.touched {
            self.all.get_mut(session).into_iter().for_each(|replica| visit(*session, replica));
        }
    }

    pub fn deadline(&self) -> Time {
        self.touched
            .iter()
            .filter_map(|it| self.all.get(it))
            .map(Replica::deadline)
            .fold(self.earliest, Time::min)
    }
}

fn make_set(sessions: &mut Vec<SessionId>) {
    sessions.sort_unstable();
    sessions.dedup();
}
