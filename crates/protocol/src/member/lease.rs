//! Why only one host emits at a time, with no help from synchronised clocks.
//!
//! A leader stamps its messages with its own clock, and followers echo the stamp. Once a majority
//! has echoed a stamp, the leader may emit until [`LEASE`] after it. A follower that echoes
//! promises to make any later leader wait at least that long. Every election includes one member
//! of that majority, whose vote carries what is left of the promise.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::{LEASE, PROMISE};
use crate::{Crew, MemberId, Term, Time};

#[derive(Default)]
pub(super) struct Lease {
    /// The latest stamp from a leader, and its term.
    heard: Option<(Term, Time)>,
    promised_until: Time,
    /// The latest stamp that each follower has echoed in this member's current term as leader.
    echoed: BTreeMap<MemberId, Time>,
    /// An earlier leader may emit until then.
    wait_until: Time,
}

impl Lease {
    pub fn heard_leader(&mut self, now: Time, term: Term, stamp: Time) {
        self.heard = self.heard.max(Some((term, stamp)));
        self.promise(now);
    }

    pub fn promise(&mut self, now: Time) {
        self.promised_until = now + PROMISE;
    }

    pub fn echo(&self, term: Term) -> Option<Time> {
        self.heard.filter(|&(heard, _)| heard == term).map(|(_, stamp)| stamp)
    }

    pub fn promise_left(&self, now: Time) -> Duration {
        self.promised_until.since(now)
    }

    /// Notes a promise that a voter made to someone else, or a wait that a fence passed on.
    pub fn must_wait(&mut self, now: Time, left: Duration) {
        self.wait_until = self.wait_until.max(now + left.min(PROMISE));
    }

    /// The leader to whom the promise was made has stopped for good.
    pub fn release_promise(&mut self) {
        self.promised_until = Time::ZERO;
    }

    pub fn began_leading(&mut self) {
        self.echoed.clear();
        self.wait_until = self.wait_until.max(self.promised_until);
    }

    pub fn wait_until(&self) -> Time {
        self.wait_until
    }

    pub fn echoed(&mut self, now: Time, by: MemberId, stamp: Time) {
        let latest = self.echoed.entry(by).or_default();
        *latest = stamp.min(now).max(*latest);
    }

    pub fn keep_only(&mut self, crew: &Crew) {
        self.echoed.retain(|&member, _| crew.contains(member));
    }

    /// When the leader `me` must stop emitting, unless it hears more.
    pub fn expiry(&self, me: MemberId, crew: &Crew) -> Time {
        let has_majority = |&&stamp: &&Time| {
            crew.majority(|member| {
                member == me || self.echoed.get(&member).is_some_and(|&echo| echo >= stamp)
            })
        };
        self.echoed.values().filter(has_majority).max().map_or(Time::ZERO, |&stamp| stamp + LEASE)
    }
}
