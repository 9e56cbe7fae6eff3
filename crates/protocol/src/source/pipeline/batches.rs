//! Handing the copy its batches, and taking their reports.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Pipeline;
use crate::context::Context;
use crate::member::{Member, Projection};
use crate::source::pacer::Pacer;
use crate::{ANSWER_PART, Batch, Closure, Event, Ledger, NextVersion, Note, Position, Ran, Time};

const BATCH_EVENTS: usize = 256;
const BATCH_BYTES: usize = 64 << 10;
/// About what an entry holds of a turn beside its input.
const TURN_OVERHEAD: usize = 16;
/// With a second batch waiting behind the first, a busy copy never idles while its report is on the way.
const BATCHES_IN_FLIGHT: u64 = 2;
/// The source stops running this far ahead of the commit.
const UNCOMMITTED_ENTRIES: usize = 4096;
/// Notes that nobody waits for go with the next batch, or get an entry of their own after this long.
const NOTE_AFTER: Duration = Duration::from_millis(200);
/// Uptime is logged in steps of about this. A step is never counted as more than twice as long.
const UPTIME_STEP: Duration = Duration::from_millis(500);
/// An app whose steps never end needs its upgrade all the more.
const MOST_AWAITED_BATCHES: u32 = 4096;

impl Pipeline {
    /// Hands the copy its next batch, if there is anything to run or to note.
    pub fn run(
        &mut self,
        ctx: &mut Context,
        member: &mut Member,
        pacer: &mut Pacer,
        in_range: bool,
        may_run_turns: bool,
    ) {
        let consensus = &member.consensus;
        let last = consensus.end().index + self.running;
        let Some(copy) = member.copy().filter(|copy| copy.is_fed_to(last)) else { return };
        if copy.unreleased_entries() > UNCOMMITTED_ENTRIES || consensus.is_backed_up(ctx) {
            return;
        }
        let committed = copy.released();
        if self.life_cycle.closure() == Closure::Closing && !self.is_running() {
            let can_serve = self.can_serve(ctx.now, member, in_range);
            self.log_answers(copy);
            self.life_cycle.wind_down(ctx.now, committed, member.local_clients(), can_serve);
        }
        self.life_cycle.retry_if_due(ctx);
        // Notes apply after an entry's turns, which would still be judged by the failures that a resumption clears.
        let is_serving = may_run_turns
            && self.life_cycle.is_open_for_turns()
            && !self
                .life_cycle
                .notes
                .iter()
                .any(|it| matches!(it, Note::Resumed | Note::Retrying | Note::Woke { .. }));
        let runs_turns =
            self.connections.apply_back_pressure(ctx.now, &committed.clients, copy.unreleased_weight())
                && is_serving;
        let has_parts = runs_turns && self.effects.has_parts() && copy.newest_upgrade().is_none();
        if !ctx.is_due(pacer.poll(ctx.now, runs_turns && self.connections.has_backlog(ctx.now), has_parts)) {
            self.connections.hold_backlogs(ctx.now);
        } else if has_parts
            && self.running < BATCHES_IN_FLIGHT
            && let Some(part) = self.effects.next_part(ctx, &committed.effects)
        {
            pacer.charge(ctx.now, ANSWER_PART);
            self.connections.push(part);
        }
        let has_events = runs_turns && self.connections.waiting() > 0;
        let may_send_ahead = self.running < BATCHES_IN_FLIGHT && self.left_over.is_empty() && has_events;
        if self.is_running() && !may_send_ahead {
            return;
        }
        let uptime_since = self.serving_since.filter(|_| is_serving).map(|it| it.max(self.uptime_logged_at));
        if !has_events && !ctx.is_due(self.idle_until(committed, runs_turns, uptime_since)) {
            return;
        }

        let mut notes = std::mem::take(&mut self.life_cycle.notes);
        self.connections.take_notes(&committed.clients, &mut notes);
        if let Some(span) = uptime_since.map(|since| ctx.now.since(since)).filter(|&span| span >= UPTIME_STEP)
        {
            notes.push(Note::Served { millis: span.min(2 * UPTIME_STEP).as_millis() as u32 });
            self.uptime_logged_at = ctx.now;
        }
        let most_bytes = if runs_turns { BATCH_BYTES.min(pacer.batch_bytes()) } else { 0 };
        // The timer fills whatever time the events leave, and what its turns cost says nothing about theirs.
        let full = if self.is_timer_behind { BATCH_EVENTS } else { copy.meter.turns_per_order() };
        let (events, backlog_bytes) = self.take_events(ctx.now, full, most_bytes);
        pacer.charge(ctx.now, backlog_bytes);
        let batch = Batch {
            position: Position { term: consensus.term(), index: last.next() },
            log_end: self.log_end.clone(),
            host: ctx.host.id,
            upgrade: None,
            events,
            notes,
            most_bytes: if runs_turns { ctx.host.settings.entry_bytes } else { 0 },
            sent_ahead: self.is_running(),
            is_backlog: backlog_bytes > 0,
        };
        member.run(ctx, batch);
        (self.running, self.last_batch) = (self.running + 1, ctx.now);
    }

    /// Gives the upgrade an entry of its own, as soon as the copy has finished its batches and the app its
    /// event. Data that was exported between two steps would lack the later ones.
    pub fn upgrade(
        &mut self,
        ctx: &mut Context,
        member: &mut Member,
        next: NextVersion,
        may_run_turns: bool,
    ) {
        if self.is_running() || !member.copy().is_some_and(|copy| copy.is_at(member.consensus.end())) {
            return;
        }
        let can_finish = !self.life_cycle.is_suspended() && self.awaited_batches < MOST_AWAITED_BATCHES;
        let finishes_event = self.life_cycle.notes.is_empty() && self.has_steps == Some(true) && can_finish;
        if finishes_event && !may_run_turns {
            return;
        }
        // A note that waits may be what allows it, such as the confirmation of a recovery, and must come first.
        let upgrade =
            (self.life_cycle.notes.is_empty() && self.has_steps.is_some() && !finishes_event).then_some(next);
        let batch = Batch {
            position: member.consensus.next_position(),
            log_end: self.log_end.clone(),
            host: ctx.host.id,
            upgrade,
            events: Vec::new(),
            notes: std::mem::take(&mut self.life_cycle.notes),
            most_bytes: if finishes_event { ctx.host.settings.entry_bytes } else { 0 },
            sent_ahead: false,
            is_backlog: false,
        };
        member.run(ctx, batch);
        (self.running, self.last_batch) = (1, ctx.now);
        if upgrade.is_some() {
            self.life_cycle.count_upgrade();
        }
        self.awaited_batches += u32::from(finishes_event);
    }

    pub fn next_batch(&self, committed: &Ledger) -> Time {
        if self.is_running() {
            Time::NEVER
        } else {
            self.idle_until(committed, true, Some(self.uptime_logged_at))
        }
    }

    /// When a batch is due although no event is waiting.
    fn idle_until(&self, committed: &Ledger, runs_turns: bool, uptime_since: Option<Time>) -> Time {
        let notes = match self.connections.has_notes(&committed.clients) {
            _ if !self.life_cycle.notes.is_empty() => Time::ZERO,
            Some(true) => Time::ZERO,
            Some(false) => self.last_batch + NOTE_AFTER,
            None => Time::NEVER,
        };
        let uptime = uptime_since.filter(|_| committed.depends_on_uptime()).map(|since| since + UPTIME_STEP);
        let timer = runs_turns.then_some(self.next_timer);
        uptime.into_iter().chain(timer).fold(notes, Time::min)
    }

    /// Takes the events for a batch. Its first input waits for its last to run, so a batch has `full` events only
    /// if the queue is long. Also returns how many bytes of the batch belong to a paced backlog.
    fn take_events(&mut self, now: Time, full: usize, most_bytes: usize) -> (Vec<Event>, usize) {
        let waiting = self.connections.waiting();
        let most = if waiting > full.saturating_mul(2) { full } else { full.div_ceil(4) }.min(BATCH_EVENTS);
        let (mut events, mut bytes, mut backlog_bytes) = (Vec::with_capacity(waiting.min(most)), 0, 0);
        while events.len() < most
            && bytes < most_bytes
            && let Some(event) = self.connections.pop()
        {
            if let Event::Input { client, payload } = &event {
                bytes += payload.len();
                if self.connections.is_behind(now, *client) {
                    backlog_bytes += payload.len() + TURN_OVERHEAD;
                }
            } else if let Event::JobDone(result) = &event {
                bytes += result.body.len();
            }
            if let Event::AnswerPart(part) = &event {
                bytes += part.bytes.len();
            }
            events.push(event);
        }
        (events, backlog_bytes)
    }

    /// A closing session logs the service's answers without running them.
    fn log_answers(&mut self, copy: &Projection) {
        let mut answered = BTreeSet::from_iter(self.effects.drop_long_answers());
        answered.retain(|&effect| copy.newest_ledger().effects.get(effect).is_some());
        while let Some(event) = self.connections.pop() {
            if let Event::Answer { effect, .. } | Event::DetailedAnswer { effect, .. } = event {
                answered.insert(effect);
            }
        }
        self.life_cycle.notes.extend(answered.into_iter().map(Note::Answered));
    }

    pub fn on_ran(&mut self, now: Time, ran: &mut Ran) {
        self.running -= 1;
        // Clients complain while a turn builds the state, and no host would have served them.
        if ran.outcome.builds_state() {
            self.serving_since = self.serving_since.and(Some(now));
        }
        if ran.outcome.upgrade().is_some() {
            self.effects.on_upgrade();
        }
        if let Some(note) = ran.outcome.unfinished_turn().filter(|it| it.suspends()) {
            self.life_cycle.suspend(matches!(note, Note::AwaitsMemory(_)));
        }
        self.next_timer = ran.next_timer.map_or(Time::NEVER, |wait| now + wait);
        self.is_timer_behind = ran.next_timer == Some(Duration::ZERO) && ran.outcome.turns > 0;
        self.connections.app_holds_inputs = ran.holds_inputs;
        self.clock_timer = ran.clock_timer;
        self.idle_ends = now + ran.idle_for;
        self.has_steps = Some(ran.has_steps);
        if !ran.has_steps {
            self.awaited_batches = 0;
        }
        self.left_over.append(&mut ran.left_over);
        if !self.is_running() {
            self.left_over.drain(..).rev().for_each(|event| self.connections.put_back(event));
        }
        let is_flat_out = self.life_cycle.is_open_for_turns() && self.connections.waiting() > 0;
        self.flat_out_since = is_flat_out.then(|| self.flat_out_since.unwrap_or(self.last_batch));
    }
}
