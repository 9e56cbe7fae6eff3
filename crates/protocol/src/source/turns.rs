//! Opens the pipeline, feeds it, and deals with turns that do not finish.

use std::time::Duration;

use super::pipeline::Pipeline;
use super::{Source, upgrade};
use crate::context::Context;
use crate::member::{Member, Projection};
use crate::timing::{FIRST_TURN_RETRY, HELLO_LIFE};
use crate::wire::{CallNews, Inputs};
use crate::{ClientId, Event, HostId, Note, Notice, Ran, Seq, ServiceAnswer, Term, Time, Usage};

/// A source that could not finish a turn gives another host this long to take over, before it tries again itself.
const SECOND_HOST_WITHIN: Duration = Duration::from_secs(3);
/// By then a new source's clients have all found it.
const SETTLED_AFTER: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_secs(8);

/// A term begins with an empty entry. Waiting for the copy to pass that would add a round to the pause.
fn has_run_every_turn(copy: &Projection, member: &Member) -> bool {
    let (consensus, end) = (&member.consensus, member.consensus.end());
    let before_term = consensus.log().outline.position(end.index - 1).filter(|it| it.term < consensus.term());
    copy.is_at(end)
        || (end.term == consensus.term()
            && copy.is_fed_to(end.index)
            && before_term.is_some_and(|it| copy.is_at(it))
            && member.is_confirmed())
}

impl Source {
    /// Opens the pipeline if it can be. Returns whether it is open.
    pub fn open(&mut self, now: Time, member: &mut Member) -> bool {
        if self.pipeline.as_ref().is_some_and(|pipeline| !member.has_copy(pipeline.copy)) {
            self.drop_pipeline(member);
        }
        if self.pipeline.is_none()
            && let Some(copy) = member.copy().filter(|copy| has_run_every_turn(copy, member))
        {
            self.pipeline = Some(Pipeline::open(now, copy, &member.consensus, self.has_stray_call));
            member.reopen_hellos();
        }
        self.pipeline.is_some()
    }

    /// Gives the inputs back if they cannot be taken yet.
    pub fn on_inputs(
        &mut self,
        now: Time,
        member: &Member,
        client: ClientId,
        inputs: Inputs,
    ) -> Option<Inputs> {
        let Some(pipeline) = &mut self.pipeline else { return Some(inputs) };
        if pipeline.has_channel(client) {
            pipeline.on_inputs(now, member, client, inputs);
        } else if member.ledger().is_some_and(|it| it.clients.get(client).is_some()) {
            self.ahead_of_hellos.insert(client, (now, inputs));
        }
        None
    }

    /// Call it after hellos have been answered. An input that takes seconds to cross its link holds up the hellos behind
    /// it, so its client counts as away when it arrives. So would each repeat.
    pub(super) fn take_inputs_ahead_of_hellos(&mut self, now: Time, member: &Member) {
        self.ahead_of_hellos.retain(|_, (at, _)| now.since(*at) < HELLO_LIFE);
        let Some(pipeline) = &mut self.pipeline else { return };
        let admitted = self.ahead_of_hellos.extract_if(.., |&client, _| pipeline.has_channel(client));
        for (client, (_, inputs)) in Vec::from_iter(admitted) {
            pipeline.on_inputs(now, member, client, inputs);
        }
    }

    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) {
        self.has_stray_call = false;
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.on_answer(now, answer);
        }
    }

    pub fn on_call_news(&mut self, call: Seq, term: Term, news: CallNews) {
        if let Some(pipeline) = &mut self.pipeline {
            pipeline.calls.on_news(call, term, news);
        }
    }

    /// Whether it is serving, and has nothing that waits for its copy or its log.
    pub fn is_steady(&self) -> bool {
        !self.needs_review && self.pipeline.as_ref().is_some_and(Pipeline::is_steady)
    }

    pub fn is_between_handovers(&self, now: Time) -> bool {
        now.since(self.since) > SETTLED_AFTER && !self.placement.is_fence_near(now)
    }

    /// When a steady source next runs a batch, if no event comes.
    pub fn next_batch(&self, member: &Member) -> Option<Time> {
        Some(self.pipeline.as_ref()?.next_batch(member.copy()?.released()))
    }

    /// Logs the turns that the copy has run.
    pub fn on_ran(&mut self, ctx: &mut Context, member: &mut Member, mut ran: Ran, usage: Usage) {
        let Some(pipeline) = self.pipeline.as_mut().filter(|_| member.expects(&ran)) else {
            return member.drop_copy(ctx);
        };
        pipeline.on_ran(ctx.now, &mut ran);
        upgrade::notice(&ran.outcome).into_iter().for_each(|notice| ctx.notice(notice));
        let (unfinished, is_spoiled) = (ran.outcome.unfinished_turn().cloned(), ran.is_spoiled);
        // Followers then hear of the new size ahead of the entry, and store the two together.
        if (1..usage.state_bytes).contains(&member.needs().state_bytes) {
            (self.directive_at, self.needs_review) = (ctx.now, true);
        }
        member.log_turns(ctx, ran, usage);
        // The projections are not half changed, so the session moves to one that is hot and in range, or carries on
        // here once the copy has been built again.
        if is_spoiled {
            member.drop_copy(ctx);
            self.drop_pipeline(member);
        }
        if let Some(note) = unfinished {
            self.on_unfinished_turn(ctx, note);
        }
    }

    fn on_unfinished_turn(&mut self, ctx: &mut Context, note: Note) {
        self.needs_review = true;
        let (failure, blamed, suspends) = match note {
            Note::Failed { failure, suspends } => (failure, true, suspends),
            Note::AwaitsMemory(failure) => (failure, false, true),
            Note::Attempted { failure, .. } => (failure, false, false),
            _ => return,
        };
        ctx.notice(Notice::TurnFailed { event: failure.event.to_string(), why: failure.why.clone(), blamed });
        if suspends {
            ctx.notice(Notice::Suspended(failure.why));
        } else if !blamed {
            let is_in_range = |&host: &HostId| self.placement.is_in_range(host, ctx.now);
            let has_second_host = self.tracker.hot_hosts(ctx.now).iter().any(is_in_range);
            // Before the first turn, no copy has anything to catch up with.
            let has_second_host = has_second_host || matches!(failure.event, Event::Start { .. });
            let least = if has_second_host { SECOND_HOST_WITHIN } else { FIRST_TURN_RETRY };
            let is_repeated = ctx.now < self.turns_wait_until + LONGEST_RETRY;
            self.turns_wait = (self.turns_wait * 4 * u32::from(is_repeated)).clamp(least, LONGEST_RETRY);
            self.turns_wait_until = ctx.now + self.turns_wait;
        }
    }

    /// Inputs that were received and not run, for the successor.
    pub fn into_unrun_inputs(self) -> Vec<(ClientId, Inputs)> {
        self.pipeline.map_or_else(Vec::new, Pipeline::into_unrun_inputs)
    }

    fn drop_pipeline(&mut self, member: &Member) {
        self.has_stray_call |= self.pipeline.as_ref().is_some_and(Pipeline::is_calling);
        (self.pipeline, self.inherited) = (None, member.consensus.end().index);
    }
}
