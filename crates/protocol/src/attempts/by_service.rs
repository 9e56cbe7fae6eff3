//! A session's [`Attempts`], for each of its services.

use std::collections::BTreeMap;

use super::Attempts;
use crate::wire::{CallState, QueueState, StuckCall};
use crate::{HostId, Seq, ServiceName, Term, Time};

#[derive(Default)]
pub(crate) struct SessionAttempts {
    known: BTreeMap<ServiceName, Attempts>,
    /// For any service of which this host has heard nothing. A source that was lost may have been calling it.
    others: Attempts,
}

impl SessionAttempts {
    pub fn of(&mut self, service: &ServiceName) -> &mut Attempts {
        self.known.entry(service.clone()).or_insert_with(|| self.others.clone())
    }

    pub fn begin_term(&mut self, now: Time, term: Term, last: impl FnOnce() -> Seq) {
        if self.others.term != term {
            let last = last();
            self.known
                .values_mut()
                .chain([&mut self.others])
                .for_each(|it| it.begin_term(now, term, || last));
        }
    }

    /// `None` if this host has not been the source.
    pub fn state(&self, now: Time, me: HostId) -> Option<Box<CallState>> {
        let known = self.known.iter().filter_map(|(service, it)| Some((service.clone(), it.state(now, me)?)));
        Some(CallState { others: self.others.state(now, me)?, known: known.collect() }.into())
    }

    pub fn on_fence(&mut self, now: Time, me: HostId, ended: Term, state: &CallState) {
        self.hear(state, |attempts, told| attempts.on_fence(now, me, ended, told));
    }

    pub fn on_report(&mut self, now: Time, from: HostId, state: &CallState) {
        self.hear(state, |attempts, told| attempts.on_report(now, from, told));
    }

    fn hear(&mut self, state: &CallState, take: impl Fn(&mut Attempts, &QueueState)) {
        state.known.keys().for_each(|service| _ = self.of(service));
        for (service, attempts) in &mut self.known {
            take(attempts, state.known.get(service).unwrap_or(&state.others));
        }
        take(&mut self.others, &state.others);
    }

    /// The one that has been stuck for longest.
    pub fn stuck(&self, now: Time, is_unanswered: impl Fn(Seq) -> bool) -> Option<StuckCall> {
        let stuck = self.known.iter().filter_map(|(service, attempts)| attempts.stuck(now, service));
        stuck.filter(|call| is_unanswered(call.effect)).max_by_key(|call| call.age)
    }
}
