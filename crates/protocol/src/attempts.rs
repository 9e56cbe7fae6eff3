//! When a call to the outside service may be made again, and which of its requests' answers the app is given.
//!
//! An answer may only mean that another request with its key is still running (`verdict.rs`), so this follows a session's
//! requests across terms. A fence passes on what its sender knows, and a former source reports on its last call until
//! that has ended: in its reports while it is in the crew, and then in its probes. The source then fetches the answer
//! from it (`kept.rs`), and does not call again. See `journal/repeated-calls.md`.

mod kept;
mod verdict;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use self::kept::KeptAnswers;
use self::verdict::{Overlap, Verdict, handled_with, judge};
use crate::ledger::REJECTED_FROM;
use crate::wire::{CallState, Doubt, KeptAnswer, SlowRequests, StuckCall};
use crate::{Call, HostId, Rejected, RequestId, Seq, ServiceAnswer, Term, Time};

/// A call is repeated once no byte of its requests or their answers has got through for this long.
pub const FIRST_SILENCE: Duration = Duration::from_secs(5);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
/// For a service that cannot be reached. An attempt costs it nothing.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF_IF_BUSY: Duration = Duration::from_secs(5);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// Another host's call is waited for until that host has been silent for this long.
const REPORT_WITHIN: Duration = Duration::from_secs(2);
/// The answer to another host's slow request counts as lost once there has been no news of it for this long.
const LOST_AFTER: Duration = Duration::from_secs(10);
/// After the answer to a request was lost, a conflict is put down to that request for as long as one may run.
pub const LONGEST_REQUEST: Duration = Duration::from_secs(300);
/// When this many answers to one effect have broken off, the next would too, so it counts as a cut one.
const MOST_BROKEN_ANSWERS: u32 = 4;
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
    /// It ends with the call. It holds for earlier effects too, which a new source may have to repeat first.
    not_before: Time,
    /// The request of this host's attempt, while that is in progress.
    own: Option<Request>,
    /// This host's requests that have outlasted their attempts.
    open: BTreeMap<RequestId, Request>,
    heard: Heard,
    /// Another host whose call is in progress, its effect, and when to stop waiting for news of it.
    other: Option<(HostId, Seq, Time)>,
    /// A report that knows of no request from this term on was sent before that call, and has been overtaken.
    other_called_in: Term,
    /// A request for an effect up to this one may be running, whose answer nobody has awaited since then.
    doubt: Option<(Seq, Ago)>,
    /// Until then, an earlier source may have a request open and have yet to say so.
    unreported_until: Time,
    /// Requests that outlasted their attempt, with when they were last known to be open. `None` once all of them have
    /// ended, which is final if their term is over.
    slow: BTreeMap<(Seq, Term), Option<Ago>>,
    /// The last term at whose start earlier sources' requests were accounted for.
    term: Term,
    /// No host has made a request in a later term than this. Only a fence can show that of an earlier term.
    called_in: Term,
    pub kept: KeptAnswers,
}

#[derive(Clone, Copy)]
struct Request {
    call: (Seq, Term),
    /// The third part of its key.
    suffix: Option<NonZeroU64>,
    overlap: Overlap,
    /// No other is sent until this one has ended.
    blocks: bool,
    /// Another host's request has had the call's answer since this one was sent.
    is_overtaken: bool,
}

/// What the service has told this term's requests for the call.
#[derive(Default)]
struct Heard {
    /// The call's answer, unless a request that is still open succeeds.
    answer: Option<ServiceAnswer>,
    /// The status with which it has said that the key is running.
    running: Option<u16>,
    /// The same, if no open request explained that. A gateway has then repeated one, or it is the wording of a true error.
    unexplained: Option<u16>,
    broken_answers: u32,
    /// It has rejected a request since the last time that none was open.
    has_rejected: bool,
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
    /// For a call that an earlier source has let go of, or has been lost with.
    pub fn taking_over(now: Time, term: Term, call: Seq, doubt: Doubt) -> Self {
        let mut attempts = Self { effect: call, began: Some(Ago(Duration::ZERO, now)), ..Self::default() };
        attempts.begin_term(now, term, || call);
        (attempts.doubt, attempts.heard.unexplained) = (Some((call, Ago(doubt.age, now))), doubt.status);
        attempts
    }

    /// Counts an earlier source's open request as one that this host has left open. Any of the call's may have overtaken it.
    pub fn adopt(&mut self, now: Time, term: Term, call: Seq, id: RequestId) {
        self.on_request(now, term, call, None);
        self.own.iter_mut().for_each(|it| it.overlap = Overlap::Possible);
        self.on_answer(now, term, ServiceAnswer::Awaited(id));
    }

    /// From the host of an [adopted](Self::adopt) request, which has ended without an answer.
    pub fn share_doubt(&mut self, now: Time, doubt: Doubt) {
        self.lose_track(self.effect, Ago(doubt.age, now));
        self.heard.unexplained = self.heard.unexplained.or(doubt.status);
    }

    /// The end of the wait that the service has asked for, or that follows a failure.
    pub fn not_before(&self) -> Time {
        self.not_before
    }

    /// What the next source needs in order to [take over](Self::taking_over) a call that has no request open.
    pub fn doubt(&self, now: Time) -> Doubt {
        let age = self.doubt.map_or(LONGEST_REQUEST, |(_, since)| since.age(now));
        Doubt { age, status: self.heard.unexplained }
    }

    /// Unless a fence has said otherwise, an earlier source may have been calling any effect up to `last`.
    pub fn begin_term(&mut self, now: Time, term: Term, last: impl FnOnce() -> Seq) {
        if std::mem::replace(&mut self.term, term) != term {
            (self.heard, self.called_in) = (Heard::default(), term);
            self.lose_track(last(), Ago(Duration::ZERO, now));
            self.unreported_until = now + REPORT_WITHIN;
        }
    }

    /// When this effect is to be called, unless its answer has come from another host by then. Zero stands for the position.
    pub fn due_at(&self, effect: Seq) -> Time {
        self.next_at(effect).max(self.kept.awaited_until(effect))
    }

    /// When the service and the requests that are open allow it to be called.
    fn next_at(&self, effect: Seq) -> Time {
        let not_before = if effect <= self.effect { self.not_before } else { Time::ZERO };
        let other = self.other.map_or(Time::ZERO, |(.., until)| until);
        let is_blocked = self.open.values().any(|it| it.blocks && self.is_unanswered(it.call));
        if self.own.is_some() || is_blocked { Time::NEVER } else { not_before.max(other) }
    }

    /// The answer that some host has had to the effect with this key. It ends the call.
    ///
    /// A rejection may be a gateway's, so it counts only if the effect cannot have been called, and applied, since.
    pub fn take_kept(
        &mut self,
        effect: Seq,
        suffix: impl FnOnce() -> Option<NonZeroU64>,
    ) -> Option<Rejected> {
        let kept = self.kept.get(effect).filter(|it| it.is_success() || it.term == self.called_in);
        let answer = kept.filter(|it| it.suffix == suffix())?.answer.clone();
        if effect >= self.effect {
            (self.began, self.not_before) = (None, Time::ZERO);
        }
        Some(answer)
    }

    fn keep(&mut self, request: Request, answer: &ServiceAnswer) {
        if let Some((effect, answer)) = answer.to_effect() {
            self.kept.keep(KeptAnswer { effect, suffix: request.suffix, term: request.call.1, answer });
        }
    }

    pub fn on_call(&mut self, now: Time, term: Term, call: &Call) {
        let suffix = if let Call::Effect { suffix, .. } = *call { suffix } else { None };
        self.on_request(now, term, call.effect_number().unwrap_or_default(), suffix);
    }

    pub fn on_request(&mut self, now: Time, term: Term, effect: Seq, suffix: Option<NonZeroU64>) {
        if let Some((_, effect, _)) = self.other.take() {
            self.lose_track(effect, Ago(Duration::ZERO, now));
        }
        if effect != self.effect || self.began.is_none() {
            (self.effect, self.began) = (effect, Some(Ago(Duration::ZERO, now)));
            (self.failures, self.status, self.heard) = Default::default();
            self.not_before = Time::ZERO;
            self.open.values_mut().for_each(|request| request.blocks = false);
        }
        self.slow.retain(|&key, open| key.0 >= effect && (open.is_some() || key.1 != term));
        let overlap = self.overlap(now, None);
        self.own =
            Some(Request { call: (effect, term), suffix, overlap, blocks: false, is_overtaken: false });
        self.called_in = term;
    }

    /// What the source of `term` is to be told, if anything: the call's answer, or that it has none yet.
    pub fn on_answer(&mut self, now: Time, term: Term, answer: ServiceAnswer) -> Option<ServiceAnswer> {
        let (id, request, answer) = match answer {
            ServiceAnswer::Late(id, answer) => (Some(id), self.open.remove(&id)?, *answer),
            answer => (None, self.own.take_if(|own| own.call.1 == term)?, answer),
        };
        let call = request.call;
        if let ServiceAnswer::Awaited(id) = answer {
            self.open.insert(id, request);
            self.slow.insert(call, Some(Ago(Duration::ZERO, now)));
        }
        let is_last = self.requests_after(None, call).next().is_none();
        if is_last {
            self.slow.entry(call).and_modify(|open| *open = None);
        }
        if call.0 < self.effect {
            return None;
        }
        let answer = self.learn_from(now, request, answer);
        if !self.is_unanswered(call) {
            if judge(&answer, Overlap::Open, None) == Verdict::Final {
                self.keep(request, &answer);
            }
            return None;
        }

        let others = self.overlap(now, Some(term));
        let verdict = judge(&answer, request.overlap.max(others), self.heard.running);
        let was_handled = handled_with(&answer).is_some();
        if was_handled {
            // It may have overtaken a request that was sent before it.
            self.requests_after(None, call).for_each(|it| it.overlap = it.overlap.max(Overlap::Possible));
        }
        if was_handled || others > Overlap::None {
            let Heard { answer: kept, running, .. } = &mut self.heard;
            kept.take_if(|kept| judge(kept, Overlap::Possible, *running) == Verdict::Repeat);
        }
        self.heard.has_rejected |= handled_with(&answer).is_some_and(|status| status >= REJECTED_FROM);
        let meanwhile = match answer {
            ServiceAnswer::Effect { status, .. }
            | ServiceAnswer::Cut { status, .. }
            | ServiceAnswer::Conflict { status, .. } => {
                // Otherwise a service that is always slow would never be sent a request that overlaps no other.
                let after = id.filter(|_| verdict == Verdict::Repeat);
                if after.is_some() || verdict != Verdict::Repeat {
                    self.requests_after(after, call).for_each(|it| it.blocks = true);
                }
                ServiceAnswer::Postponed { status, retry_after: None }
            }
            _ => answer.clone(),
        };
        match verdict {
            Verdict::Final => self.heard.answer = Some(answer),
            Verdict::FinalOnceAllEnd => _ = self.heard.answer.get_or_insert(answer),
            Verdict::Repeat => {}
        }
        if is_last && std::mem::take(&mut self.heard.has_rejected) {
            // Either may only have meant that the key was running. A request that overlaps no other will tell.
            self.heard.answer.take_if(|kept| handled_with(kept) == Some(202));
        }
        if let Some(answer) = self.heard.answer.take_if(|_| is_last || verdict == Verdict::Final) {
            (self.began, self.not_before) = (None, Time::ZERO);
            let answer = if let ServiceAnswer::Conflict { answer, .. } = answer { *answer } else { answer };
            self.keep(request, &answer);
            return Some(answer);
        }
        match meanwhile {
            ServiceAnswer::Postponed { status, .. } => {
                self.back_off(now, Some(status), LONGEST_BACKOFF_IF_BUSY)
            }
            _ => self.back_off(now, None, LONGEST_BACKOFF),
        }
        Some(meanwhile)
    }

    /// Notes a wait that the service asks for, and whether it may still be working on a request that has ended here.
    /// Returns the answer to judge.
    fn learn_from(&mut self, now: Time, request: Request, answer: ServiceAnswer) -> ServiceAnswer {
        let (may_be_running, retry_after) = match answer {
            ServiceAnswer::Broken(start) => return self.learn_from_broken(now, request, *start),
            ServiceAnswer::Failed | ServiceAnswer::Cut { .. } => (true, None),
            // A gateway may give any other when it stops waiting for the service, or loses its connection to it.
            ServiceAnswer::Postponed { status, retry_after } => (!matches!(status, 425 | 429), retry_after),
            ServiceAnswer::Conflict { status, says_running, is_direct, retry_after, .. } => {
                self.heard.running = says_running.then_some(status).or(self.heard.running);
                // A plain refusal may look the same, so only a gateway's repeat can make these mean anything else.
                let is_plain = !says_running
                    || (status >= REJECTED_FROM
                        && !matches!(status, 409 | 423)
                        && retry_after.is_none()
                        && request.overlap == Overlap::None);
                // A request that was accepted may itself be the one that runs.
                let is_unexplained =
                    (request.overlap < Overlap::Open || status < REJECTED_FROM) && !(is_plain && is_direct);
                let is_news = is_unexplained && self.heard.unexplained.replace(status) != Some(status);
                (is_news, retry_after)
            }
            _ => (false, None),
        };
        if may_be_running {
            self.lose_track(request.call.0, Ago(Duration::ZERO, now));
        }
        if let Some(wait) = retry_after.filter(|_| !request.is_overtaken) {
            self.wait(now, request.call.0, wait);
        }
        answer
    }

    /// What is missing of a conflict's body may have said that the key is running.
    fn learn_from_broken(&mut self, now: Time, request: Request, start: ServiceAnswer) -> ServiceAnswer {
        let (answer, status, has_said_so, is_direct, retry_after) = match start {
            ServiceAnswer::Conflict { answer, status, says_running, is_direct, retry_after } => {
                (answer, status, says_running, is_direct, retry_after)
            }
            ServiceAnswer::Cut { status, .. } if self.heard.running == Some(status) => {
                (start.into(), status, true, false, None)
            }
            _ => {
                self.heard.broken_answers = self.heard.broken_answers.saturating_add(1);
                let is_lost = self.heard.broken_answers < MOST_BROKEN_ANSWERS;
                return self.learn_from(now, request, if is_lost { ServiceAnswer::Failed } else { start });
            }
        };
        let running = if has_said_so { Some(status) } else { self.heard.running };
        let conflict = ServiceAnswer::Conflict { answer, status, says_running: true, is_direct, retry_after };
        let conflict = self.learn_from(now, request, conflict);
        self.heard.running = running;
        conflict
    }

    fn is_unanswered(&self, (effect, term): (Seq, Term)) -> bool {
        self.began.is_some() && effect == self.effect && term >= self.called_in
    }

    /// This host's open requests for `call` that were sent after `id`, or all of them.
    fn requests_after(
        &mut self,
        id: Option<RequestId>,
        call: (Seq, Term),
    ) -> impl Iterator<Item = &mut Request> {
        let later = self.open.iter_mut().filter(move |(other, _)| Some(**other) > id);
        later.map(|(_, request)| request).chain(&mut self.own).filter(move |request| request.call == call)
    }

    /// What may be running now with the call's key, besides the open requests of the term `except`.
    fn overlap(&self, now: Time, except: Option<Term>) -> Overlap {
        let slow = self.slow_requests(now).filter(|it| it.effect == self.effect && Some(it.term) != except);
        let last_open = slow.filter_map(|it| it.open).min();
        let lost = self.doubt.filter(|&(through, _)| self.effect <= through).map(|(_, since)| since.age(now));
        if last_open.is_some_and(|age| age < LOST_AFTER) {
            Overlap::Open
        } else if lost.is_some() && now < self.unreported_until {
            Overlap::Unreported
        } else if last_open.into_iter().chain(lost).any(|age| age < LONGEST_REQUEST) {
            Overlap::Possible
        } else {
            Overlap::None
        }
    }

    fn slow_requests(&self, now: Time) -> impl Iterator<Item = SlowRequests> {
        self.slow.iter().map(move |(&(effect, term), open)| {
            let is_open_here = self.open.values().chain(&self.own).any(|it| it.call == (effect, term));
            let open = open.map(|since| if is_open_here { Duration::ZERO } else { since.age(now) });
            SlowRequests { effect, term, open }
        })
    }

    fn lose_track(&mut self, effect: Seq, since @ Ago(age, now): Ago) {
        let (through, earlier) =
            self.doubt.filter(|&(through, _)| through >= self.effect).unwrap_or((effect, since));
        self.doubt = Some((through.max(effect), Ago(age.min(earlier.age(now)), now)));
    }

    fn back_off(&mut self, now: Time, status: Option<u16>, longest: Duration) {
        let wait = FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(self.failures));
        self.wait(now, self.effect, wait.min(longest));
        (self.failures, self.status) = (self.failures.saturating_add(1), status);
    }

    /// Only the call that awaits its answer can be put off, so every long wait shows as a stuck call.
    fn wait(&mut self, now: Time, effect: Seq, wait: Duration) {
        if effect == self.effect && self.began.is_some() {
            self.not_before = self.not_before.max(now + wait.min(LONGEST_RETRY_AFTER));
        }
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
            doubt: doubt.filter(|&(_, age)| age < LONGEST_REQUEST),
            slow: self.slow_requests(now).collect(),
            called_in: self.called_in,
            keepers: self.kept.keepers(now, me),
            has_claims: false,
        };
        (self.term > Term(0)).then(|| state.into())
    }

    /// `state` is from the fence that ends the term `ended`.
    pub fn on_fence(&mut self, now: Time, me: HostId, ended: Term, state: &CallState) {
        if state.term == ended {
            (self.term, self.called_in) = (ended.next(), state.called_in);
        }
        self.kept.on_fence(now, me, &state.keepers);
        // Its sender may have been elected just now.
        self.unreported_until =
            now + state.doubt.map_or(Duration::ZERO, |it| REPORT_WITHIN.saturating_sub(it.1));
        if self.own.is_none() {
            (self.effect, self.began) = (state.effect, state.age.map(|age| Ago(age, now)));
            (self.failures, self.status, self.not_before) = (state.failures, state.status, Time::ZERO);
        }
        let unexplained = state.status.filter(|_| state.effect == self.effect);
        self.heard = Heard { unexplained, ..Heard::default() };
        self.follow(now, state, state.running.filter(|&(host, _)| host != me));
    }

    pub fn on_report(&mut self, now: Time, from: HostId, state: &CallState) {
        state.keepers.iter().filter(|it| it.host == from).for_each(|it| self.kept.hear_of(now, it));
        let running = state.running.filter(|&(host, _)| host == from);
        let is_awaited =
            self.other.is_some_and(|(host, ..)| host == from) && state.called_in >= self.other_called_in;
        if is_awaited || running.is_some_and(|(_, effect)| effect >= self.effect) {
            self.follow(now, state, running);
        } else {
            self.share_doubts(now, state);
        }
    }

    fn follow(&mut self, now: Time, state: &CallState, running: Option<(HostId, Seq)>) {
        self.other = running.map(|(host, effect)| (host, effect, now + REPORT_WITHIN));
        self.other_called_in = state.called_in;
        self.wait(now, state.effect, state.wait);
        self.share_doubts(now, state);
    }

    fn share_doubts(&mut self, now: Time, state: &CallState) {
        if let Some((through, age)) = state.doubt.filter(|&(through, _)| through >= self.effect) {
            self.lose_track(through, Ago(age, now));
        }
        for told in state.slow.iter().filter(|told| told.effect >= self.effect) {
            let open = told.open.map(|age| Ago(age, now));
            let known = self.slow.entry((told.effect, told.term)).or_insert(open);
            // That host's request has had the call's answer, so the service has it ready.
            if known.is_some() && open.is_none() && state.age.is_none() && state.effect == self.effect {
                self.not_before = Time::ZERO;
                self.open.values_mut().chain(&mut self.own).for_each(|it| it.is_overtaken = true);
            }
            *known = known.zip(open).map(|(known, told)| Ago(known.age(now).min(told.0), now));
        }
    }

    /// Whether this effect has been called in vain, and no request for it is open, or none has ended in all the time
    /// that one may take.
    pub fn is_failing(&self, now: Time, effect: Seq) -> bool {
        let Some(began) = self.began.filter(|_| effect == self.effect) else { return false };
        let is_on_its_way = self.kept.get(effect).is_some() || now < self.kept.awaited_until(effect);
        let is_awaited = self.failures == 0 || self.overlap(now, None) == Overlap::Open || is_on_its_way;
        !is_awaited || began.age(now) >= LONGEST_REQUEST
    }

    pub fn stuck(&self, now: Time) -> Option<StuckCall> {
        let age = self.began?.age(now);
        let (effect, status, retry_in) = (self.effect, self.status, self.not_before.since(now));
        (age >= STUCK_AFTER).then_some(StuckCall { effect, age, status, retry_in, error: None })
    }
}

#[cfg(test)]
mod schedules;
#[cfg(test)]
mod tests;
