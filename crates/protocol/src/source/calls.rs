//! Gives each call to a named service one outcome in the log, and sends it at most once.
//!
//! A source first logs its claim to a call, and sends it only once the stations have noted that. So every later source,
//! and every recovery that has lost nothing, knows whom to ask. It claims the call again only if that host says that it
//! wrote no byte, or if the service honours keys. `crates/model/src/calls.rs` checks these rules.
//!
//! Such a service is also called beside an earlier source's request that has fallen silent. The ledger then keeps both
//! claims, and each later source asks both hosts, so that no answer is believed which may only say that the key is running.
//!
//! An outcome is logged as a note, and the app is given it from the ledger. So it outlasts a suspension or a close.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::ledger::OpenCall;
use crate::senders::EarlierRequests;
use crate::wire::{CallNews, PeerBody};
use crate::{
    Action, BundleHash, CallOutcome, CallRequest, CallResult, Claim, Closure, Event, HostId, LONGEST_REQUEST,
    Ledger, Note, Position, ProtocolVersion, Seq, Term, Time,
};

const ASK_EVERY: Duration = Duration::from_millis(250);
/// An earlier source counts as lost once it has left the questions about its claim unanswered for this long.
const SENDER_LOST_AFTER: Duration = Duration::from_secs(5);
/// After this long its request counts as silent, or as lost if the call's deadline has passed.
const SENDER_SILENT_AFTER: Duration = Duration::from_millis(500);

/// What one pipeline has done about the open calls.
#[derive(Default)]
pub(super) struct CallQueues {
    pending: BTreeMap<Seq, Pending>,
    /// The results that have been queued for the app, each with its [`OpenCall::retellings`].
    queued: BTreeSet<(Seq, u32)>,
    /// As of the last poll, the longest that a call has been failing to leave. Another host may do better.
    pub unsent_for: Duration,
}

/// A call without a committed outcome.
struct Pending {
    deadline: Time,
    /// These two say that a note is on its way to the log.
    is_claimed: bool,
    is_ended: bool,
    /// By the term of the claim.
    inquiries: BTreeMap<Term, Inquiry>,
}

/// The questions to an earlier source about its claim.
struct Inquiry {
    ask_at: Time,
    /// Those since its last answer. Time in which this source could not ask does not count against it.
    unanswered: u32,
    news: CallNews,
}

/// A source that holds its lease, in a session that may call.
pub(super) struct Calling<'a, N> {
    pub term: Term,
    pub version: ProtocolVersion,
    pub bundle: BundleHash,
    pub committed: &'a Ledger,
    /// Whether the stations have noted this call, and the entry that claims it. If not, they are asked to.
    pub is_noted: N,
}

impl CallQueues {
    /// Calls `push` with each result that the app has yet to be given.
    pub fn queue_results(&mut self, committed: &Ledger, mut push: impl FnMut(Event)) {
        self.queued.retain(|&(call, _)| committed.calls.get(call).is_some());
        for (call, open, outcome) in committed.calls.due() {
            if self.queued.insert((call, open.retellings)) {
                push(Event::CallDone(Box::new(CallResult { call, outcome: outcome.clone() })));
            }
        }
    }

    pub fn poll(
        &mut self,
        ctx: &mut Context,
        mut calling: Calling<impl FnMut(Seq, Position) -> bool>,
        notes: &mut Vec<Note>,
    ) {
        let ledger = calling.committed;
        self.unsent_for = ctx.senders().unsent_for(calling.term);
        self.pending.retain(|&call, _| ledger.calls.get(call).is_some_and(|it| it.outcome.is_none()));
        for (call, open, behind) in ledger.calls.iter().filter(|(_, it, _)| it.outcome.is_none()) {
            let pending = self.pending.entry(call).or_insert_with(|| Pending::new(ctx, open));
            let outcome = match open.claim {
                _ if pending.is_ended => None,
                Some((_, at)) if at.term == calling.term => pending.send(ctx, &mut calling, call, open, at),
                _ if pending.is_claimed => None,
                Some((claim, _)) => pending.take_over(ctx, &calling, open, claim, notes),
                None if call <= ledger.calls.last_lost => Some(CallOutcome::Unknown(
                    "a call with its number may have been sent before the session went back to older disks"
                        .into(),
                )),
                None if ctx.is_due(pending.deadline) => {
                    Some(CallOutcome::NotSent("its deadline passed while it waited in the queue".into()))
                }
                None if behind.is_some_and(OpenCall::is_unknown) && ledger.closure != Closure::Open => {
                    Some(closed_behind_an_unknown_call())
                }
                None if behind.is_some() => None,
                None => {
                    notes.push(pending.claim(ctx, &calling, call, open, Vec::new()));
                    None
                }
            };
            if let Some(outcome) = outcome {
                pending.is_ended = true;
                notes.push(Note::CallEnded(Box::new(CallResult { call, outcome })));
            }
        }
    }

    /// For a close that [has only blocked calls](Ledger::has_only_blocked_calls) left, while the app can still be told.
    pub fn end_blocked(&mut self, committed: &Ledger, notes: &mut Vec<Note>) {
        for (&call, pending) in self.pending.iter_mut().filter(|(_, it)| !it.is_claimed && !it.is_ended) {
            if committed.calls.get(call).is_some_and(|it| it.claim.is_none() && it.outcome.is_none()) {
                pending.is_ended = true;
                let result = CallResult { call, outcome: closed_behind_an_unknown_call() };
                notes.extend([Note::CallEnded(result.into()), Note::UnsentAtClose(call)]);
            }
        }
    }

    pub fn on_news(&mut self, call: Seq, term: Term, news: CallNews) {
        let inquiry = self.pending.get_mut(&call).and_then(|it| it.inquiries.get_mut(&term));
        // Messages may overtake each other, and any other news is final.
        if let Some(inquiry) = inquiry.filter(|it| it.news.is_open()) {
            (inquiry.news, inquiry.unanswered) = (news, 0);
        }
    }
}

impl Pending {
    /// A wrong clock moves the deadline, which makes no outcome false. One that is slow adds at most the timeout.
    fn new(ctx: &Context, open: &OpenCall) -> Self {
        let left = open.deadline.map(|it| it.saturating_sub(ctx.host.sky_time)).min(open.call.timeout);
        let deadline = left.map_or(Time::NEVER, |left| ctx.now + left);
        Self { deadline, is_claimed: false, is_ended: false, inquiries: BTreeMap::new() }
    }

    /// `news` is that of the earlier claims, oldest first.
    fn claim(
        &mut self,
        ctx: &mut Context,
        calling: &Calling<impl Sized>,
        call: Seq,
        open: &OpenCall,
        mut news: Vec<(Term, CallNews)>,
    ) -> Note {
        let (now, is_keyed) = (ctx.now, ctx.host.keyed_services.contains(&open.call.service));
        let earlier = news.iter().fold(EarlierRequests::default(), |all, (_, it)| all.and(it));
        let open_from = news.iter().find(|(_, it)| it.is_open()).map(|&(term, _)| term);
        let claim =
            Claim { call, host: ctx.host.id, is_keyed, is_repeat: earlier.doubt.is_some(), open_from };
        news.retain(|(_, it)| matches!(it, CallNews::Silent | CallNews::Ended(CallOutcome::Answered(_))));
        let ids = Vec::from_iter(news.iter().map(|&(term, _)| (term, ctx.host.next_request())));
        let sender = ctx.senders().begin(now, calling.term, calling.version, claim, earlier);
        ids.into_iter().for_each(|(term, id)| sender.adopt(now, term, id));
        news.into_iter().for_each(|(term, it)| sender.on_news(now, term, it));
        self.is_claimed = true;
        Note::Sending(claim.into())
    }

    /// For a call that this source has claimed in the entry `at`.
    fn send(
        &mut self,
        ctx: &mut Context,
        calling: &mut Calling<impl FnMut(Seq, Position) -> bool>,
        number: Seq,
        open: &OpenCall,
        at: Position,
    ) -> Option<CallOutcome> {
        let (now, session) = (ctx.now, ctx.session);
        let is_keyed = ctx.host.keyed_services.contains(&open.call.service);
        let news = self.ask_all(ctx, number, open.earlier_claims.iter().copied());
        let Some(sender) = ctx.senders().get_mut(number, at.term) else { return Some(sender_is_lost()) };
        news.into_iter().for_each(|(term, it)| sender.on_news(now, term, it));
        // A close for a save stops the turns at once, and a restored session would not send the call.
        if calling.committed.closure != Closure::Open && !calling.committed.closes_with_save {
            sender.stop_if_unreachable("the session was closed");
        }
        let due_at = sender.due_at(now, is_keyed, self.deadline);
        if let Some(outcome) = sender.outcome() {
            return Some(outcome.clone());
        }
        if ctx.is_due(due_at) && (calling.is_noted)(number, at) {
            let id = ctx.host.next_request();
            ctx.senders().get_mut(number, at.term)?.on_request(now, id, open.call.body.len());
            let key = format!("{session}/call-{number}/{}", open.digest);
            let (bundle, call) = (calling.bundle, open.call.clone());
            let within = self.deadline.since(now).min(LONGEST_REQUEST);
            ctx.act(Action::Request(Box::new(CallRequest {
                session,
                id,
                number,
                key,
                bundle,
                maker: open.maker.clone(),
                call,
                within,
            })));
        }
        None
    }

    /// For a call that was claimed in an earlier term.
    fn take_over(
        &mut self,
        ctx: &mut Context,
        calling: &Calling<impl Sized>,
        open: &OpenCall,
        claim: Claim,
        notes: &mut Vec<Note>,
    ) -> Option<CallOutcome> {
        let news = self.ask_all(ctx, claim.call, open.senders());
        // The latest sender has allowed for the others' requests.
        if let Some((_, CallNews::Ended(outcome))) = news.last() {
            return Some(outcome.clone());
        }
        let may_repeat = claim.is_keyed && ctx.host.keyed_services.contains(&open.call.service);
        let may_overlap = may_repeat && calling.version >= ProtocolVersion::SEVEN;
        if news.iter().any(|(_, it)| it.is_open() && !(may_overlap && *it == CallNews::Silent)) {
            return None;
        }
        let is_unsent = |(_, it): &(_, _)| matches!(it, CallNews::Released { may_have_arrived: false, .. });
        if !may_repeat && !news.iter().all(is_unsent) {
            return Some(sender_is_lost());
        }
        notes.push(self.claim(ctx, calling, claim.call, open, news));
        None
    }

    fn ask_all(
        &mut self,
        ctx: &mut Context,
        call: Seq,
        senders: impl Iterator<Item = (HostId, Term)>,
    ) -> Vec<(Term, CallNews)> {
        senders.map(|(host, term)| (term, self.ask(ctx, call, host, term))).collect()
    }

    fn ask(&mut self, ctx: &mut Context, call: Seq, host: HostId, term: Term) -> CallNews {
        let now = ctx.now;
        let new = Inquiry { ask_at: now, unanswered: 0, news: CallNews::Running };
        let inquiry = self.inquiries.entry(term).or_insert(new);
        if host == ctx.host.id {
            (inquiry.news, inquiry.unanswered) = (ctx.senders().answer(now, host, call, term), 0);
        }
        if inquiry.news.is_open() && ctx.is_due(inquiry.ask_at) {
            let silence = ASK_EVERY * inquiry.unanswered;
            if silence >= if now < self.deadline { SENDER_LOST_AFTER } else { SENDER_SILENT_AFTER } {
                return CallNews::Forgotten;
            }
            if silence >= SENDER_SILENT_AFTER {
                inquiry.news = CallNews::Silent;
            }
            (inquiry.ask_at, inquiry.unanswered) = (now + ASK_EVERY, inquiry.unanswered + 1);
            ctx.wake_at(inquiry.ask_at);
            if host != ctx.host.id {
                ctx.send(host, PeerBody::AskCall(call, term));
            }
        }
        inquiry.news.clone()
    }
}

fn closed_behind_an_unknown_call() -> CallOutcome {
    CallOutcome::NotSent("the session was closed while it waited behind an unknown call".into())
}

fn sender_is_lost() -> CallOutcome {
    CallOutcome::Unknown("the host that was sending it has been lost".into())
}

/// Whether a call up to `last` is likely to have its result soon: it has an outcome, or has not been tried in vain here.
pub(crate) fn expects_result(ctx: &Context, committed: &Ledger, last: Seq) -> bool {
    let senders = ctx.host.senders.get(&ctx.session);
    let is_running = committed.closure == Closure::Open && committed.suspension.is_none();
    let is_due = is_running && committed.calls.due().any(|(call, ..)| call <= last);
    is_due
        || committed.calls.iter().take_while(|&(call, ..)| call <= last).any(|(call, open, behind)| {
            let sender = open.claim.and_then(|(_, at)| senders?.get(call, at.term));
            open.outcome.is_none() && behind.is_none() && !sender.is_some_and(|it| it.is_failing(ctx.now))
        })
}
