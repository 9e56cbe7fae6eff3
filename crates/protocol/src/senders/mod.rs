//! What a host knows of the requests that it has made under its claims to calls.
//!
//! This is only in memory, and outlasts the term and the host's place in the crew. It is the one proof that a claimed call
//! has not been sent, so a host that has lost it can only say that it does not know.

mod repeats;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::repeats::Repeats;
use crate::attempts::Attempts;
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
    open: BTreeSet<RequestId>,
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

impl Senders {
    /// Call it before the claim is logged.
    pub fn begin(
        &mut self,
        now: Time,
        term: Term,
        version: ProtocolVersion,
        claim: Claim,
        earlier: EarlierRequests,
    ) {
        let attempts = earlier.doubt.map(|it| Attempts::taking_over(now, term, claim.call, it));
        self.0.entry((claim.call, term)).or_insert(Sender {
            claim: (claim.call, term),
            version,
            attempts: attempts.unwrap_or_default(),
            repeats: claim.is_keyed.then(Repeats::default),
            not_before: now + earlier.wait,
            open: BTreeSet::new(),
            may_have_arrived: claim.is_repeat,
            failure: None,
            unsent: None,
            outcome: None,
            asker: None,
        });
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

    /// Returns the later source that is waiting for this, if there is one, and the call and term that it asked about.
    pub fn on_end(&mut self, now: Time, id: RequestId, end: RequestEnd) -> Option<(HostId, Seq, Term)> {
        let sender = self.0.values_mut().find(|it| it.open.contains(&id))?;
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
            Some(open) => open.outcome.is_none() && open.claim.is_none_or(|(_, at)| at.term <= term),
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

    fn news(&self, now: Time) -> CallNews {
        match &self.outcome {
            Some(outcome) => CallNews::Ended(outcome.clone()),
            None if !self.open.is_empty() => CallNews::Running,
            None => CallNews::Released {
                may_have_arrived: self.may_have_arrived,
                wait: self.not_before.max(self.attempts.due_at(self.claim.0)).since(now),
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
        if now >= deadline || (!may_repeat && (self.may_have_arrived || !self.open.is_empty())) {
            if self.open.is_empty() {
                self.stop(if now >= deadline {
                    "its deadline passed"
                } else {
                    "its service no longer honours keys"
                });
            }
            return Time::NEVER;
        }
        let silent_at = self.repeats.as_mut().map(|it| it.watch(now, &mut self.attempts, self.claim.1));
        let due_at = self.not_before.max(self.attempts.due_at(self.claim.0));
        due_at.min(silent_at.unwrap_or(Time::NEVER)).min(deadline)
    }

    /// Ends a call as not sent if it has been tried, and no request can have written a byte or may yet.
    pub fn stop_if_unreachable(&mut self, cause: &str) {
        if self.outcome.is_none() && self.unsent.is_some() && !self.may_have_arrived && self.open.is_empty() {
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
        self.open.insert(id);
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
        self.outcome = match (end, &mut self.repeats) {
            (RequestEnd::Invalid(why), _) if self.open.is_empty() => Some(if self.may_have_arrived {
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
