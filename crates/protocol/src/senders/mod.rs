//! What a host knows of the requests that it has made under its claims to calls.
//!
//! This is only in memory, and outlasts the term and the host's place in the crew. It is the one proof that a claimed call
//! has not been sent, so a host that has lost it can only say that it does not know.

mod repeats;

use std::collections::BTreeMap;
use std::time::Duration;

use self::repeats::Repeats;
use crate::attempts::{Attempts, FIRST_SILENCE};
use crate::wire::{CallNews, Doubt};
use crate::{
    CallOutcome, Calls, Claim, HostId, ProtocolVersion, RequestEnd, RequestId, Seq, ServiceAnswer, Term,
    Time, is_gateway_error,
};

/// One session's, by call and by the term of the claim.
#[derive(Default)]
pub(crate) struct Senders(BTreeMap<(Seq, Term), Sender>);

pub(crate) struct Sender {
    claim: (Seq, Term),
    /// The session's, when it was claimed.
    version: ProtocolVersion,
    attempts: Attempts,
    /// Only for a service that honours keys.
    repeats: Option<Repeats>,
    /// The wait that an earlier source had been asked for.
    not_before: Time,
    /// This host's open requests. Each has got bytes through too lately to be repeated before its time.
    open: BTreeMap<RequestId, Time>,
    /// Each stands for the requests that are open under the claim of an earlier term.
    adopted: BTreeMap<Term, RequestId>,
    /// Some request that has ended, here or under an earlier claim, may have reached the service.
    may_have_arrived: bool,
    /// Why the last request came to nothing.
    failure: Option<String>,
    /// When the first and the last of the present run of requests that wrote nothing ended.
    unsent: Option<(Time, Time)>,
    outcome: Option<CallOutcome>,
    /// The later source that has asked about it. No request is made from then on.
    asker: Option<HostId>,
}

/// What a source inherits with a call that was claimed before.
#[derive(Clone, Copy, Default)]
pub(crate) struct EarlierRequests {
    /// `None` if none of them can have arrived.
    pub doubt: Option<Doubt>,
    pub wait: Duration,
}

impl EarlierRequests {
    /// Takes in the news of one claim. One that is open or has an answer is [adopted](Sender::adopt) instead.
    pub fn and(self, news: &CallNews) -> Self {
        let (doubt, wait) = match *news {
            CallNews::Running | CallNews::Silent | CallNews::Ended(CallOutcome::Answered(_)) => return self,
            CallNews::Released { may_have_arrived, wait, doubt } => (may_have_arrived.then_some(doubt), wait),
            CallNews::Forgotten | CallNews::Ended(_) => (Some(Doubt::default()), Duration::ZERO),
        };
        Self { doubt: self.doubt.into_iter().chain(doubt).reduce(Doubt::latest), wait: self.wait.max(wait) }
    }
}

impl Senders {
    /// Call it before the claim is logged.
    pub fn begin(
        &mut self,
        now: Time,
        term: Term,
        version: ProtocolVersion,
        claim: Claim,
        earlier: EarlierRequests,
    ) -> &mut Sender {
        let attempts = earlier.doubt.map(|it| Attempts::taking_over(now, term, claim.call, it));
        self.0.entry((claim.call, term)).or_insert(Sender {
            claim: (claim.call, term),
            version,
            attempts: attempts.unwrap_or_default(),
            repeats: claim.is_keyed.then(Repeats::default),
            not_before: now + earlier.wait,
            open: BTreeMap::new(),
            adopted: BTreeMap::new(),
            may_have_arrived: claim.is_repeat,
            failure: None,
            unsent: None,
            outcome: None,
            asker: None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn have_open_request(&self) -> bool {
        self.0.values().any(|it| it.outcome.is_none() && !it.open.is_empty())
    }

    pub fn get(&self, call: Seq, term: Term) -> Option<&Sender> {
        self.0.get(&(call, term))
    }

    pub fn get_mut(&mut self, call: Seq, term: Term) -> Option<&mut Sender> {
        self.0.get_mut(&(call, term))
    }

    /// For the source of a later term, which takes this as a promise that no more requests will be made under that claim.
    pub fn answer(&mut self, now: Time, asker: HostId, call: Seq, term: Term) -> CallNews {
        let Some(sender) = self.get_mut(call, term) else { return CallNews::Forgotten };
        sender.asker = Some(asker);
        sender.news(now)
    }

    pub fn on_progress(&mut self, now: Time, id: RequestId) {
        self.0.values_mut().filter_map(|it| it.open.get_mut(&id)).for_each(|it| *it = now + FIRST_SILENCE);
    }

    /// Returns the later source that is waiting for this, if there is one, and the call and term that it asked about.
    pub fn on_end(&mut self, now: Time, id: RequestId, end: RequestEnd) -> Option<(HostId, Seq, Term)> {
        let sender = self.0.values_mut().find(|it| it.open.contains_key(&id))?;
        sender.on_end(now, id, end);
        Some((sender.asker?, sender.claim.0, sender.claim.1))
    }

    /// The longest that a call of this term has been failing to leave.
    pub fn unsent_for(&self, term: Term) -> Duration {
        let own = self.0.values().filter(|it| it.claim.1 == term && it.outcome.is_none());
        own.filter_map(|it| it.unsent).map(|(first, last)| last.since(first)).max().unwrap_or_default()
    }

    /// Keeps those that a source may still ask about.
    pub fn forget_settled(&mut self, committed: &Calls) {
        self.0.retain(|&(call, term), _| match committed.get(call) {
            Some(open) => {
                open.outcome.is_none() && open.senders().next().is_none_or(|(_, first)| first <= term)
            }
            None => call > committed.last(),
        });
    }
}

impl Sender {
    pub fn outcome(&self) -> Option<&CallOutcome> {
        self.outcome.as_ref()
    }

    pub fn failure(&self) -> Option<&String> {
        self.failure.as_ref()
    }

    /// Whether it has tried in vain, and awaits no answer that is likely to come.
    pub fn is_failing(&self, now: Time) -> bool {
        self.outcome.is_none() && self.attempts.is_failing(now, self.claim.0)
    }

    /// It leaves out adopted requests, about which a later source asks their own hosts.
    fn news(&mut self, now: Time) -> CallNews {
        let is_silent =
            self.repeats.is_some() && self.version >= ProtocolVersion::SEVEN && self.next_at(now) <= now;
        match &self.outcome {
            Some(outcome) => CallNews::Ended(outcome.clone()),
            None if !self.open.is_empty() => {
                if is_silent {
                    CallNews::Silent
                } else {
                    CallNews::Running
                }
            }
            None => CallNews::Released {
                may_have_arrived: self.may_have_arrived,
                wait: self.not_before.max(self.attempts.not_before()).since(now),
                doubt: match self.version >= ProtocolVersion::SEVEN {
                    true => self.attempts.doubt(now),
                    false => Doubt::default(),
                },
            },
        }
    }

    /// When a request is due, or this must be asked again. `is_keyed` is what the configuration says now.
    pub fn due_at(&mut self, now: Time, is_keyed: bool, deadline: Time) -> Time {
        if self.outcome.is_some() || self.asker.is_some() {
            return Time::NEVER;
        }
        let may_repeat = is_keyed && self.repeats.is_some();
        if now >= deadline || (!may_repeat && (self.may_have_arrived || !self.is_idle())) {
            if self.is_idle() {
                self.stop(if now >= deadline {
                    "its deadline passed"
                } else {
                    "its service no longer honours keys"
                });
            }
            return Time::NEVER;
        }
        self.next_at(now).min(deadline)
    }

    /// When the next request may go, or the latest will count as silent.
    fn next_at(&mut self, now: Time) -> Time {
        let silent_at = self.repeats.as_mut().map(|it| it.watch(now, &mut self.attempts, self.claim.1));
        let due_at = self.not_before.max(self.attempts.due_at(self.claim.0));
        // A repeat would take its share of the link from a request that is getting through.
        self.open.values().copied().fold(due_at, Time::max).min(silent_at.unwrap_or(Time::NEVER))
    }

    fn is_idle(&self) -> bool {
        self.open.is_empty() && self.adopted.is_empty()
    }

    /// Ends a call as not sent if it has been tried, and no request can have written a byte or may yet.
    pub fn stop_if_unreachable(&mut self, cause: &str) {
        if self.outcome.is_none() && self.unsent.is_some() && !self.may_have_arrived && self.is_idle() {
            self.stop(cause);
        }
    }

    fn stop(&mut self, cause: &str) {
        let why = self.failure.as_ref().map_or(cause.into(), |failure| format!("{cause}: {failure}"));
        self.outcome =
            Some(if self.may_have_arrived { CallOutcome::Unknown(why) } else { CallOutcome::NotSent(why) });
    }

    pub fn on_request(&mut self, now: Time, id: RequestId, body_bytes: usize) {
        self.attempts.on_request(now, self.claim.1, self.claim.0, None);
        self.repeats.iter_mut().for_each(|it| it.on_request(now, id, body_bytes));
        self.open.insert(id, now);
    }

    /// Judges every answer as if this host had itself left open the requests of the claim in `term`, under the name `id`.
    pub fn adopt(&mut self, now: Time, term: Term, id: RequestId) {
        self.repeats.iter_mut().for_each(|it| it.adopt(now, &mut self.attempts, self.claim, id));
        self.adopted.insert(term, id);
    }

    /// Ends what was adopted from the claim in `term`, if the news is final.
    pub fn on_news(&mut self, now: Time, term: Term, news: CallNews) {
        let Some(id) = (!news.is_open()).then(|| self.adopted.remove(&term)).flatten() else { return };
        let EarlierRequests { doubt, wait } = EarlierRequests::default().and(&news);
        doubt.into_iter().for_each(|it| self.attempts.share_doubt(now, it));
        self.may_have_arrived |= doubt.is_some();
        self.not_before = self.not_before.max(now + wait);
        if let CallNews::Ended(CallOutcome::Answered(answer)) = news {
            // Its host has allowed for a gateway's repeats already.
            let end =
                RequestEnd::Answered { answer, has_broken_off: false, retry_after: None, is_direct: true };
            self.on_end(now, id, end);
        } else if let Some(repeats) = self.repeats.as_mut().filter(|_| self.outcome.is_none()) {
            let answer =
                repeats.on_end(now, &mut self.attempts, self.claim, id, RequestEnd::Unsent(String::new()));
            self.outcome = answer.map(CallOutcome::Answered);
        }
    }

    fn on_end(&mut self, now: Time, id: RequestId, end: RequestEnd) {
        self.open.remove(&id);
        if self.outcome.is_some() {
            return;
        }
        let failure = match &end {
            RequestEnd::Answered { answer, .. } => format!("the answer had status {}", answer.status),
            RequestEnd::Unsent(why) | RequestEnd::Invalid(why) | RequestEnd::Lost(why) => why.clone(),
        };
        let has_written = matches!(end, RequestEnd::Answered { .. } | RequestEnd::Lost(_));
        self.may_have_arrived |= has_written;
        self.unsent = (!has_written).then(|| (self.unsent.map_or(now, |(first, _)| first), now));
        let is_idle = self.is_idle();
        self.outcome = match (end, &mut self.repeats) {
            (RequestEnd::Invalid(why), _) if is_idle => Some(if self.may_have_arrived {
                CallOutcome::Unknown(why)
            } else {
                CallOutcome::NotSent(why)
            }),
            (end, Some(repeats)) => {
                repeats.on_end(now, &mut self.attempts, self.claim, id, end).map(CallOutcome::Answered)
            }
            (RequestEnd::Answered { answer, .. }, None) if !is_gateway_error(answer.status) => {
                Some(CallOutcome::Answered(answer))
            }
            (RequestEnd::Answered { answer, .. }, None) => {
                Some(CallOutcome::Unknown(format!("a gateway may have given status {}", answer.status)))
            }
            (RequestEnd::Lost(why), None) => Some(CallOutcome::Unknown(why)),
            (RequestEnd::Unsent(_) | RequestEnd::Invalid(_), None) => {
                self.attempts.on_answer(now, self.claim.1, ServiceAnswer::Unhandled);
                None
            }
        };
        self.failure = Some(failure);
    }
}
