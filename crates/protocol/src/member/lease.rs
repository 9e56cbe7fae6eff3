//! Why only one host emits at a time, with no help from synchronised clocks.
//!
//! A leader stamps its messages with its own clock and a [`Timeout`], and followers echo both. Once a majority
//! has echoed a stamp, the leader may emit for that timeout's lease after it. A follower that echoes
//! promises to make any later leader wait at least that long. Every election includes one member
//! of that majority, whose vote carries what is left of the promise.

use std::time::Duration;

use crate::timing::LONGEST_TIMEOUT;
use crate::wire::Timeout;
use crate::{Crew, MemberId, Term, Time};

#[derive(Default)]
pub(super) struct Lease {
    /// The latest stamp from a leader, with its term and timeout.
    heard: Option<(Term, Time, Timeout)>,
    promised_until: Time,
    /// The latest stamp that each follower has echoed in this member's current term as leader, and the latest end
    /// of a lease that it has granted.
    echoed: Vec<(MemberId, (Time, Time))>,
    /// An earlier leader may emit until then.
    wait_until: Time,
}

impl Lease {
    pub fn heard_leader(&mut self, now: Time, term: Term, stamp: Time, timeout: Timeout) {
        self.heard = self.heard.max(Some((term, stamp, timeout)));
        self.promise(now, timeout);
    }

    /// A promise is never shortened, since it may cover an earlier leader's longer lease.
    pub fn promise(&mut self, now: Time, timeout: Timeout) {
        self.promised_until = self.promised_until.max(now + timeout.promise());
    }

    pub fn echo(&self, term: Term) -> Option<Time> {
        self.heard.filter(|&(heard, ..)| heard == term).map(|(_, stamp, _)| stamp)
    }

    /// The timeout that came with that stamp.
    pub fn echoed_timeout(&self) -> Timeout {
        self.heard.map_or(Timeout::NONE, |(.., timeout)| timeout)
    }

    /// The wait counts too, since a fence can turn a long promise into that.
    pub fn promise_left(&self, now: Time) -> Duration {
        self.promised_until.max(self.wait_until).since(now)
    }

    /// Notes a promise that a voter made to someone else, or a wait that a fence passed on.
    pub fn must_wait(&mut self, now: Time, left: Duration) {
        self.wait_until = self.wait_until.max(now + left.min(Timeout::of(LONGEST_TIMEOUT).promise()));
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

    pub fn echoed(&mut self, now: Time, by: MemberId, stamp: Time, timeout: Timeout) {
        let place = self.echoed.iter().position(|&(member, _)| member == by).unwrap_or_else(|| {
            self.echoed.push((by, Default::default()));
            self.echoed.len() - 1
        });
        let ((latest, until), stamp) = (&mut self.echoed[place].1, stamp.min(now));
        (*latest, *until) = (stamp.max(*latest), (stamp + timeout.lease()).max(*until));
    }

    pub fn keep_only(&mut self, crew: &Crew) {
        self.echoed.retain(|&(member, _)| crew.contains(member));
    }

    /// When the leader `me` must stop emitting, unless it hears more.
    pub fn expiry(&self, me: MemberId, crew: &Crew) -> Time {
        self.of_majority(me, crew, |&(_, until)| until)
    }

    /// The latest stamp that a majority has echoed.
    pub fn answered(&self, me: MemberId, crew: &Crew) -> Time {
        self.of_majority(me, crew, |&(stamp, _)| stamp)
    }

    fn of_majority(&self, me: MemberId, crew: &Crew, part: impl Fn(&(Time, Time)) -> Time) -> Time {
        let has_majority = |&time: &Time| {
            crew.majority(|member| {
                member == me || self.echoed.iter().any(|(by, it)| *by == member && part(it) >= time)
            })
        };
        let times = self.echoed.iter().map(|(_, it)| part(it));
        times
            .fold(Time::ZERO, |latest, time| if time > latest && has_majority(&time) { time } else { latest })
    }
}
