//! The open calls to named services. Each service has its own queue, and only the first call of a queue is ever sent.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use super::{REJECTED_FROM, Step};
use crate::{AppVersion, CallOutcome, CallResult, Digest, HostId, NewCall, OpenCalls, Position, Seq, Term};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calls {
    last: Seq,
    open: BTreeMap<Seq, OpenCall>,
    /// A history that has been lost may have sent calls up to this number, so none of those is sent again.
    #[serde(default, with = "crate::wire::since7")]
    pub(crate) last_lost: Seq,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OpenCall {
    /// It loses its body when it has its outcome.
    pub call: NewCall,
    pub digest: Digest,
    /// Only if it has a timeout.
    pub deadline: Option<SkyTime>,
    /// The latest claim, and the entry that has it.
    pub claim: Option<(Claim, Position)>,
    pub outcome: Option<CallOutcome>,
    /// The app has had the outcome. Only an unknown call is still open then.
    pub is_told: bool,
    /// How many later versions of the app have had to be told again.
    pub retellings: u32,
    /// The version of the app that made it, once that has been replaced.
    #[serde(default, with = "crate::wire::since7")]
    pub maker: Option<AppVersion>,
    /// The claims before the latest under which a request may still be open, oldest first.
    #[serde(default, with = "crate::wire::since7")]
    pub earlier_claims: Vec<(HostId, Term)>,
}

/// A source is about to send a call. Nobody else may, unless that source lets go of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub call: Seq,
    pub host: HostId,
    /// Its service was declared to honour keys.
    pub is_keyed: bool,
    /// A request under an earlier claim may have arrived.
    pub is_repeat: bool,
    /// Requests may still be open under the claims from this term on. Only a service that honours keys is called beside them.
    #[serde(default, with = "crate::wire::since7")]
    pub open_from: Option<Term>,
}

impl OpenCall {
    /// The hosts that may know how it ends, each with the term of its claim. The latest is last.
    pub fn senders(&self) -> impl Iterator<Item = (HostId, Term)> {
        self.earlier_claims.iter().copied().chain(self.claim.map(|(claim, at)| (claim.host, at.term)))
    }

    fn end(&mut self, outcome: CallOutcome) {
        (self.outcome, self.call.body) = (Some(outcome), Bytes::new());
    }

    fn is_answered(&self) -> bool {
        matches!(self.outcome, Some(CallOutcome::Answered(_)))
    }

    pub fn is_unknown(&self) -> bool {
        matches!(self.outcome, Some(CallOutcome::Unknown(_)))
    }

    fn may_be_given_up(&self) -> bool {
        self.is_unknown() && (self.is_told || self.retellings > 0)
    }
}

impl CallOutcome {
    /// Whether the call may not have done what the app wanted.
    pub(crate) fn may_have_failed(&self) -> bool {
        match self {
            Self::Answered(answer) => answer.status >= REJECTED_FROM,
            Self::NotSent(_) | Self::Unknown(_) => true,
        }
    }
}

impl Calls {
    pub fn last(&self) -> Seq {
        self.last
    }

    pub fn summary(&self) -> OpenCalls {
        let bytes = self.open.values().map(|it| it.call.body.len()).sum();
        let unknown =
            self.open.iter().filter(|(_, it)| it.may_be_given_up()).map(|(&call, _)| call).collect();
        OpenCalls { last: self.last, count: self.open.len(), bytes, unknown }
    }

    /// The calls that are unknown, or would be after a restore.
    pub fn without_known_outcome(&self) -> Vec<Seq> {
        self.open.iter().filter(|(_, it)| !it.is_answered()).map(|(&call, _)| call).collect()
    }

    pub(crate) fn get(&self, call: Seq) -> Option<&OpenCall> {
        self.open.get(&call)
    }

    /// Each open call, with the earlier one to its service that it waits behind.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (Seq, &OpenCall, Option<&OpenCall>)> {
        let mut firsts = BTreeMap::new();
        self.open.iter().map(move |(&number, open)| {
            let first = firsts.get(&open.call.service).copied();
            if first.is_none() && (open.outcome.is_none() || open.is_unknown()) {
                firsts.insert(&open.call.service, open);
            }
            (number, open, first)
        })
    }

    /// The calls that have no outcome yet.
    pub(crate) fn pending(&self) -> impl Iterator<Item = &OpenCall> {
        self.open.values().filter(|it| it.outcome.is_none())
    }

    /// The outcomes that the app has yet to be given.
    pub(crate) fn untold(&self) -> impl Iterator<Item = (Seq, &OpenCall, &CallOutcome)> {
        let untold = self.open.iter().filter(|(_, it)| !it.is_told);
        untold.filter_map(|(&number, open)| Some((number, open, open.outcome.as_ref()?)))
    }

    /// Those that it can be given now. One service's results come in the order of its calls.
    pub(crate) fn due(&self) -> impl Iterator<Item = (Seq, &OpenCall, &CallOutcome)> {
        let mut awaited = BTreeSet::new();
        self.open.iter().filter(|(_, it)| !it.is_told).filter_map(move |(&number, open)| {
            awaited.extend(open.outcome.is_none().then_some(&open.call.service));
            Some((number, open, open.outcome.as_ref()?)).filter(|_| !awaited.contains(&open.call.service))
        })
    }

    /// Whether the app will be given a result without doing anything more.
    pub(crate) fn are_under_way(&self) -> bool {
        self.due().next().is_some()
            || self.iter().any(|(_, it, behind)| it.outcome.is_none() && behind.is_none())
    }

    /// Whether this host alone may know how some call has ended.
    pub(crate) fn await_word_of(&self, host: HostId) -> bool {
        self.pending().any(|it| it.senders().any(|(sender, _)| sender == host))
    }

    /// Applies what a turn has done to the calls, if anything.
    pub(crate) fn step(&mut self, step: &Step) {
        match step {
            Step::Call(made) => self.make(&made.0, made.1),
            Step::CallTold(call) => self.tell(*call),
            Step::CallGivenUp(call) => self.give_up(*call),
            Step::Upgraded(_) => self.tell_again(),
            _ => {}
        }
    }

    /// The calls up to `last` are that version's, or an even earlier one's.
    pub(super) fn attribute(&mut self, version: &AppVersion, last: Seq) {
        for (_, open) in self.open.range_mut(..=last) {
            open.maker.get_or_insert_with(|| version.clone());
        }
    }

    fn make(&mut self, call: &NewCall, digest: Digest) {
        self.last = self.last.next();
        let open = OpenCall {
            call: call.clone(),
            digest,
            deadline: None,
            claim: None,
            outcome: None,
            is_told: false,
            retellings: 0,
            maker: None,
            earlier_claims: Vec::new(),
        };
        self.open.insert(self.last, open);
    }

    /// For the calls of the entry that is being applied.
    pub(super) fn date(&mut self, made_at: SkyTime) {
        for open in self.open.values_mut().filter(|it| it.deadline.is_none()) {
            open.deadline = open.call.timeout.map(|timeout| made_at.saturating_add(timeout));
        }
    }

    pub(super) fn claim(&mut self, claim: Claim, position: Position) {
        let Some(open) = self.open.get_mut(&claim.call) else { return };
        let may_be_open = |&(_, term): &(HostId, Term)| claim.open_from.is_some_and(|first| term >= first);
        open.earlier_claims = open.senders().filter(may_be_open).collect();
        open.claim = Some((claim, position));
    }

    /// The first outcome stands.
    pub(super) fn end(&mut self, CallResult { call, outcome }: &CallResult) {
        if let Some(open) = self.open.get_mut(call).filter(|it| it.outcome.is_none()) {
            open.end(outcome.clone());
        }
    }

    /// A history that this one lacks may have sent any call, with or without a claim here. That includes one which is logged
    /// as not sent, since that entry may never have been committed.
    pub(crate) fn doubt_all(&mut self, why: &str) {
        for open in self.open.values_mut().filter(|it| !it.is_answered() && !it.is_unknown()) {
            open.end(CallOutcome::Unknown(why.into()));
        }
    }

    pub(super) fn tell(&mut self, call: Seq) {
        match self.open.get_mut(&call) {
            Some(open) if open.is_unknown() => open.is_told = true,
            _ => _ = self.open.remove(&call),
        }
    }

    fn give_up(&mut self, call: Seq) {
        if self.open.get(&call).is_some_and(OpenCall::may_be_given_up) {
            self.open.remove(&call);
        }
    }

    /// A new version of the app may not know what holds up its queues.
    fn tell_again(&mut self) {
        for open in self.open.values_mut().filter(|it| it.is_told) {
            (open.is_told, open.retellings) = (false, open.retellings + 1);
        }
    }
}
