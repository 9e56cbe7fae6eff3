//! When a call to the outside service may be made again, and whether a conflict is its real answer.
//!
//! A service answers 409 both to a true conflict and to a key whose first request is still running. Only the caller can
//! know that no such request exists, so this follows a session's requests across terms. A fence passes on what its
//! sender knows, and a former source reports on its last call until that has ended. See `journal/repeated-calls.md`.

use std::time::Duration;

use crate::wire::{CallState, StuckCall};
use crate::{Call, HostId, Seq, ServiceAnswer, Term, Time};

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// For a service that cannot be reached. An attempt costs it nothing.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF_IF_BUSY: Duration = Duration::from_secs(5);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// Another host's call is waited for until that host has been silent for this long.
const REPORT_WITHIN: Duration = Duration::from_secs(2);
/// After the answer to a request was lost, a conflict is put down to that request for this long.
const DOUBT: Duration = Duration::from_secs(25);
/// The same, if the conflict says so. There is still a limit, since a true conflict can have the same words.
const DOUBT_IF_STATED: Duration = Duration::from_secs(300);
const STUCK_AFTER: Duration = Duration::from_secs(10);

/// What one host knows of the attempts at one session's latest call.
#[derive(Default)]
pub(crate) struct Attempts {
    /// Zero if the call asks for the service's position.
    effect: Seq,
    /// `None` once the call has its answer.
    began: Option<Ago>,
    failures: u32,
    /// With which the service last put the call off.
    status: Option<u16>,
    not_before: Time,
    /// The term of this host's call, while that is in progress.
    own: Option<Term>,
    /// Another host whose call is in progress, its effect, and when to stop waiting for news of it.
    other: Option<(HostId, Seq, Time)>,
    /// A request for an effect up to this one may be running, whose answer nobody has awaited since then.
    doubt: Option<(Seq, Ago)>,
    has_said_running: bool,
    /// The last term at whose start earlier sources' requests were accounted for.
    term: Term,
}

/// A moment in the past, which may be from before this host's clock began.
#[derive(Clone, Copy)]
struct Ago(Duration, Time);

impl Ago {
    fn age(self, now: Time) -> Duration {
        self.0.saturating_add(now.since(self.1))
    }
}

impl Attempts {
    /// Unless a fence has said otherwise, an earlier source may have been calling any effect up to `last`.
    pub fn begin_term(&mut self, now: Time, term: Term, last: impl FnOnce() -> Seq) {
        if std::mem::replace(&mut self.term, term) != term {
            self.lose_track(last(), Ago(Duration::ZERO, now));
        }
    }

    pub fn next_at(&self) -> Time {
        let other = self.other.map_or(Time::ZERO, |(.., until)| until);
        if self.own.is_some() { Time::NEVER } else { self.not_before.max(other) }
    }

    pub fn on_call(&mut self, now: Time, term: Term, call: &Call) {
        if let Some((_, effect, _)) = self.other.take() {
            self.lose_track(effect, Ago(Duration::ZERO, now));
        }
        let effect = if let Call::Effect { number, .. } = *call { number } else { Seq(0) };
        if effect != self.effect || self.began.is_none() {
            (self.effect, self.began) = (effect, Some(Ago(Duration::ZERO, now)));
            (self.failures, self.status, self.has_said_running) = Default::default();
        }
        self.own = Some(term);
    }

    /// Makes a conflict into a final answer or a postponement. Any other answer is returned as it is.
    pub fn on_answer(&mut self, now: Time, term: Term, answer: ServiceAnswer) -> ServiceAnswer {
        let answer = match answer {
            ServiceAnswer::Conflict { answer, status, says_running, retry_after } => {
                match self.may_be_running(now, says_running) {
                    true => ServiceAnswer::Postponed { status, retry_after },
                    false => *answer,
                }
            }
            other => other,
        };
        // A former source's host repeats this for as long as it has a request open.
        if answer == ServiceAnswer::Failed {
            self.lose_track(self.effect, Ago(Duration::ZERO, now));
        }
        if self.own.take_if(|own| *own == term).is_none() {
            return answer;
        }
        match answer {
            ServiceAnswer::Failed => self.back_off(now, None, LONGEST_BACKOFF),
            ServiceAnswer::Postponed { status, retry_after } => {
                // A gateway gives these when it stops waiting for the service.
                if matches!(status, 408 | 502..=504) {
                    self.lose_track(self.effect, Ago(Duration::ZERO, now));
                }
                self.back_off(now, Some(status), LONGEST_BACKOFF_IF_BUSY);
                self.wait(now, retry_after.unwrap_or_default());
            }
            _ => self.began = None,
        }
        answer
    }

    fn may_be_running(&mut self, now: Time, says_running: bool) -> bool {
        let limit = match (says_running, self.has_said_running) {
            (true, _) => DOUBT_IF_STATED,
            // This service says so when a request is running, and has stopped saying it.
            (false, true) => Duration::ZERO,
            (false, false) => DOUBT,
        };
        self.has_said_running |= says_running;
        self.doubt.is_some_and(|(through, since)| self.effect <= through && since.age(now) < limit)
    }

    fn lose_track(&mut self, effect: Seq, since @ Ago(age, now): Ago) {
        let (through, earlier) = self.doubt.unwrap_or((effect, since));
        self.doubt = Some((through.max(effect), Ago(age.min(earlier.age(now)), now)));
    }

    fn back_off(&mut self, now: Time, status: Option<u16>, longest: Duration) {
        self.wait(now, FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(self.failures)).min(longest));
        (self.failures, self.status) = (self.failures.saturating_add(1), status);
    }

    fn wait(&mut self, now: Time, wait: Duration) {
        self.not_before = self.not_before.max(now + wait.min(LONGEST_RETRY_AFTER));
    }

    /// `None` if this host has not been the source.
    pub fn state(&self, now: Time, me: HostId) -> Option<Box<CallState>> {
        let own = self.own.map(|_| (me, self.effect));
        let doubt = self.doubt.map(|(through, since)| (through, since.age(now)));
        let state = CallState {
            term: self.term,
            effect: self.effect,
            age: self.began.map(|began| began.age(now)),
            failures: self.failures,
            status: self.status,
            wait: self.not_before.since(now),
            running: own.or(self.other.map(|(host, effect, _)| (host, effect))),
            doubt: doubt.filter(|&(_, age)| age < DOUBT_IF_STATED),
        };
        (self.term > Term(0)).then(|| state.into())
    }

    /// `state` is from the fence that ends the term `ended`.
    pub fn on_fence(&mut self, now: Time, me: HostId, ended: Term, state: &CallState) {
        if state.term == ended {
            self.term = ended.next();
        }
        if self.own.is_none() {
            (self.effect, self.began) = (state.effect, state.age.map(|age| Ago(age, now)));
            (self.failures, self.status, self.has_said_running) = (state.failures, state.status, false);
        }
        self.follow(now, state, state.running.filter(|&(host, _)| host != me));
    }

    pub fn on_report(&mut self, now: Time, from: HostId, state: &CallState) {
        let running = state.running.filter(|&(host, _)| host == from);
        let is_awaited = self.other.is_some_and(|(host, ..)| host == from);
        if is_awaited || running.is_some_and(|(_, effect)| effect >= self.effect) {
            self.follow(now, state, running);
        } else if let Some((through, age)) = state.doubt.filter(|&(through, _)| through >= self.effect) {
            self.lose_track(through, Ago(age, now));
        }
    }

    fn follow(&mut self, now: Time, state: &CallState, running: Option<(HostId, Seq)>) {
        self.other = running.map(|(host, effect)| (host, effect, now + REPORT_WITHIN));
        self.wait(now, state.wait);
        if let Some((through, age)) = state.doubt {
            self.lose_track(through, Ago(age, now));
        }
    }

    pub fn stuck(&self, now: Time) -> Option<StuckCall> {
        let age = self.began?.age(now);
        let (effect, status, retry_in) = (self.effect, self.status, self.not_before.since(now));
        (age >= STUCK_AFTER).then_some(StuckCall { effect, age, status, retry_in })
    }
}

#[cfg(test)]
mod tests;
