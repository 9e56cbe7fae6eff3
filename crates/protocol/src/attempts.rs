//! When a call to the outside service may be made again, and whether a conflict is its real answer.
//!
//! A service answers 409 both to a true conflict and to a key whose first request is still running. Only the caller can
//! know that no such request exists, so this follows a session's requests across terms. A fence passes on what its
//! sender knows, and a former source reports on its last call until that has ended. See `journal/repeated-calls.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::{CallState, SlowRequests, StuckCall};
use crate::{Call, HostId, Seq, ServiceAnswer, Term, Time};

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// For a service that cannot be reached. An attempt costs it nothing.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF_IF_BUSY: Duration = Duration::from_secs(5);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// Another host's call is waited for until that host has been silent for this long.
const REPORT_WITHIN: Duration = Duration::from_secs(2);
/// After the answer to a request was lost, a conflict is put down to that request for as long as one may run.
pub const LONGEST_REQUEST: Duration = Duration::from_secs(300);
/// A gateway that answers this soon has not waited for the service, which is probably down.
const AT_ONCE: Duration = Duration::from_secs(1);
/// It may still have passed the request on, so conflicts are doubted for this long.
const BRIEF_DOUBT: Duration = Duration::from_secs(25);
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
    called_at: Time,
    /// Another host whose call is in progress, its effect, and when to stop waiting for news of it.
    other: Option<(HostId, Seq, Time)>,
    /// A request for an effect up to this one may be running, whose answer nobody has awaited since then.
    doubt: Option<(Seq, Ago)>,
    /// Requests that outlasted their attempt, with when they were last known to be open. `None` once all of them have
    /// ended, which is final if their term is over.
    slow: BTreeMap<(Seq, Term), Option<Ago>>,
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
        self.slow.retain(|&key, open| key.0 >= effect && (open.is_some() || key.1 != term));
        (self.own, self.called_at) = (Some(term), now);
    }

    /// Makes a conflict into a final answer or a postponement. Any other answer is returned as it is.
    pub fn on_answer(&mut self, now: Time, term: Term, answer: ServiceAnswer) -> ServiceAnswer {
        let answer = match answer {
            ServiceAnswer::Conflict { answer, status, says_running, retry_after } => {
                self.end_requests(term);
                match self.may_be_running(now, says_running) {
                    true => ServiceAnswer::Postponed { status, retry_after },
                    false => *answer,
                }
            }
            other => other,
        };
        match answer {
            ServiceAnswer::Failed => self.lose_track(self.effect, Ago(Duration::ZERO, now)),
            ServiceAnswer::Awaited if self.own == Some(term) => {
                self.slow.insert((self.effect, term), Some(Ago(Duration::ZERO, now)));
            }
            ServiceAnswer::NoneOpen => self.end_requests(term),
            _ => {}
        }
        if self.own.take_if(|own| *own == term).is_none() {
            return answer;
        }
        match answer {
            _ if answer.is_missing() => self.back_off(now, None, LONGEST_BACKOFF),
            ServiceAnswer::Postponed { status, retry_after } => {
                // A gateway gives these when it stops waiting for the service.
                if matches!(status, 408 | 502..=504) {
                    let is_down = matches!(status, 502 | 503)
                        && now.since(self.called_at) < AT_ONCE
                        && !self.slow.contains_key(&(self.effect, term));
                    let spent = if is_down { LONGEST_REQUEST - BRIEF_DOUBT } else { Duration::ZERO };
                    self.lose_track(self.effect, Ago(spent, now));
                }
                self.back_off(now, Some(status), LONGEST_BACKOFF_IF_BUSY);
                self.wait(now, retry_after.unwrap_or_default());
            }
            _ => self.began = None,
        }
        answer
    }

    fn may_be_running(&mut self, now: Time, says_running: bool) -> bool {
        if self.has_said_running && !says_running {
            // This service says so when a request is running, and has stopped saying it.
            return false;
        }
        self.has_said_running = says_running;
        let open = self.slow.iter().filter_map(|(&(effect, _), &open)| Some((effect, open?)));
        open.chain(self.doubt)
            .any(|(through, since)| self.effect <= through && since.age(now) < LONGEST_REQUEST)
    }

    fn end_requests(&mut self, term: Term) {
        self.slow.iter_mut().filter(|(key, _)| key.1 == term).for_each(|(_, open)| *open = None);
    }

    fn lose_track(&mut self, effect: Seq, since @ Ago(age, now): Ago) {
        let (through, earlier) =
            self.doubt.filter(|&(through, _)| through >= self.effect).unwrap_or((effect, since));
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
        let describe = |(&(effect, term), open): (_, &Option<Ago>)| SlowRequests {
            effect,
            term,
            open: open.map(|since| since.age(now)),
        };
        let state = CallState {
            term: self.term,
            effect: self.effect,
            age: self.began.map(|began| began.age(now)),
            failures: self.failures,
            status: self.status,
            wait: self.not_before.since(now),
            running: own.or(self.other.map(|(host, effect, _)| (host, effect))),
            doubt: doubt.filter(|&(_, age)| age < LONGEST_REQUEST),
            slow: self.slow.iter().map(describe).collect(),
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
        } else {
            self.share_doubts(now, state);
        }
    }

    fn follow(&mut self, now: Time, state: &CallState, running: Option<(HostId, Seq)>) {
        self.other = running.map(|(host, effect)| (host, effect, now + REPORT_WITHIN));
        self.wait(now, state.wait);
        self.share_doubts(now, state);
    }

    fn share_doubts(&mut self, now: Time, state: &CallState) {
        if let Some((through, age)) = state.doubt.filter(|&(through, _)| through >= self.effect) {
            self.lose_track(through, Ago(age, now));
        }
        for told in state.slow.iter().filter(|told| told.effect >= self.effect) {
            let open = told.open.map(|age| Ago(age, now));
            let known = self.slow.entry((told.effect, told.term)).or_insert(open);
            *known = known.zip(open).map(|(known, told)| Ago(known.age(now).min(told.0), now));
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
