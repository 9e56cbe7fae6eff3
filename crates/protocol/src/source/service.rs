//! The way of an input through the source: queued in [`Service::on_inputs`], handed to the copy in
//! [`Service::run`], and, once its entry is committed, answered in [`Service::emit`].
//!
//! Running never waits for the log. Emitting always does, and needs the lease as well.

use std::collections::BTreeMap;
use std::time::Duration;

use super::effects::Effects;
use super::gate::Gate;
use super::queue::Queue;
use crate::context::Context;
use crate::member::{Consensus, Member, Projection};
use crate::wire::{Hello, HostMessage, Inputs, Reason, Received, Refusal};
use crate::{
    Account, Batch, ClientId, CopyId, Ending, Event, Index, Ledger, Notes, Position, Ran, Seq, ServiceAnswer,
    Step, Term, Time,
};

const MAX_CLIENTS: usize = 16;
const BATCH_EVENTS: usize = 256;
const BATCH_BYTES: usize = 64 << 10;
/// With a second batch waiting behind the first, a busy copy never idles while its report is on the way.
const BATCHES_IN_FLIGHT: u64 = 2;
/// The source stops running this far ahead of the commit.
const UNCOMMITTED_ENTRIES: usize = 4096;
/// Confirmations ride on the next batch, or get an entry of their own after this long.
const CONFIRM_AFTER: Duration = Duration::from_millis(200);
/// After a recovery, how long the other clients get to object once one has vouched for the log.
const OBJECTIONS: Duration = Duration::from_millis(300);
/// A queue of more than this much work is a backlog.
const BACKLOG: Duration = Duration::from_millis(50);
/// Below this share of a thread, a queue is waiting for something other than the copy.
const BUSY: f32 = 0.8;

/// A recovered session may have been read from old disks. It does nothing until those outside it
/// confirm that it holds all they saw.
#[derive(Clone, Copy, PartialEq)]
enum Trust {
    Doubted {
        vouched_at: Option<Time>,
    },
    /// To be noted in the next entry.
    Confirmed,
    Disproved,
    Established,
}

pub(super) struct Service {
    pub copy: CopyId,
    gates: BTreeMap<ClientId, Gate>,
    queue: Queue,
    effects: Effects,
    trust: Trust,
    /// How many batches the copy has been given and has not reported.
    running: u64,
    /// Events that those batches had no room for, in order. They are queued again once all have reported.
    left_over: Vec<Event>,
    ended: bool,
    last_batch: Time,
    next_timer: Time,
    serving_since: Option<Time>,
    /// Since when every batch has left more waiting.
    flat_out_since: Option<Time>,
}

impl Service {
    pub fn open(now: Time, copy: &Projection, consensus: &Consensus) -> Self {
        let ledger = copy.newest_ledger();
        let start = (!ledger.started).then(|| Event::Start { args: consensus.charter.args.clone() });
        let doubted = ledger.vouched < consensus.crew().refounded;
        Self {
            copy: copy.id,
            gates: ledger.clients.iter().map(|(&client, account)| (client, Gate::new(account))).collect(),
            queue: start.into_iter().collect(),
            effects: Effects::after(ledger.effects.settled()),
            trust: if doubted { Trust::Doubted { vouched_at: None } } else { Trust::Established },
            running: 0,
            left_over: Vec::new(),
            ended: ledger.ending.is_some(),
            last_batch: Time::ZERO,
            // Only the copy knows its timers, and it says so with each batch.
            next_timer: now,
            serving_since: None,
            flat_out_since: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running > 0
    }

    /// Since when this source has been free to emit without a break.
    pub fn serving_since(&self) -> Option<Time> {
        self.serving_since
    }

    /// For how long the copy has never been without work.
    pub fn flat_out_for(&self, now: Time) -> Duration {
        self.flat_out_since.map_or(Duration::ZERO, |since| now.since(since))
    }

    pub fn on_inputs(&mut self, now: Time, member: &Member, client: ClientId, inputs: Inputs) {
        let account = member.copy.as_ref().and_then(|copy| copy.account(client));
        if let (Some(gate), Some(account), Trust::Established) =
            (self.gates.get_mut(&client), account, self.trust)
        {
            gate.on_inputs(now, account, inputs, |payload| {
                self.queue.push_back(Event::Input { client, payload })
            });
        }
    }

    pub fn on_answer(&mut self, now: Time, answer: ServiceAnswer) {
        if let Some(event) = self.effects.on_answer(now, answer) {
            self.queue.push_back(event);
        }
    }

    /// Hands the copy its next batch, if there is anything to run or to note.
    pub fn run(&mut self, ctx: &mut Context, member: &mut Member, closing: bool) {
        let consensus = &member.consensus;
        let last = consensus.end().index + self.running;
        let Some(copy) = member.copy.as_mut().filter(|copy| copy.is_fed_to(last)) else { return };
        let too_far_ahead = copy.unreleased_entries() > UNCOMMITTED_ENTRIES || consensus.is_backed_up(ctx);
        if self.ended || too_far_ahead || (matches!(self.trust, Trust::Doubted { .. }) && !closing) {
            return;
        }
        self.queue.hold(|client| copy.account(client).is_some_and(Account::is_braked));
        let may_send_ahead = self.running < BATCHES_IN_FLIGHT && self.left_over.is_empty() && !closing;
        if self.is_running() && (!may_send_ahead || self.queue.is_empty()) {
            return;
        }
        let due = if !self.queue.is_empty() || closing || self.trust != Trust::Established {
            ctx.now
        } else if self.gates.values().any(Gate::has_confirmation) {
            // Only a confirmation that is in the log lets a braked client go on.
            let is_awaited = |(&client, gate): (_, &Gate)| {
                gate.has_confirmation() && copy.account(client).is_some_and(Account::is_braked)
            };
            let patience = if self.gates.iter().any(is_awaited) { Duration::ZERO } else { CONFIRM_AFTER };
            self.next_timer.min(self.last_batch + patience)
        } else {
            self.next_timer
        };
        if !ctx.is_due(due) {
            return;
        }

        let confirmed =
            self.gates.iter_mut().filter_map(|(&client, gate)| Some((client, gate.take_confirmation()?)));
        let mut notes = Notes { confirmed: confirmed.collect(), ..Notes::default() };
        match std::mem::replace(&mut self.trust, Trust::Established) {
            Trust::Disproved => notes.ending = Some(Ending::Lost),
            Trust::Confirmed => notes.vouched = Some(consensus.crew().refounded),
            _ if closing => notes.ending = Some(Ending::Closed),
            _ => {}
        }
        // The first input of a batch waits for the last, so only a long queue is worth a full one.
        let full = copy.meter.turns_per_order();
        let most =
            if self.queue.len() > full.saturating_mul(2) { full } else { full.div_ceil(4) }.min(BATCH_EVENTS);
        let (mut events, mut bytes) = (Vec::with_capacity(self.queue.len().min(most)), 0);
        while events.len() < most
            && bytes < BATCH_BYTES
            && let Some(event) = self.queue.pop_front()
        {
            if let Event::Input { client, payload } = &event {
                bytes += payload.len();
                self.gates.entry(*client).and_modify(|gate| gate.dequeued(payload));
            }
            events.push(event);
        }
        let position = Position { term: consensus.term(), index: last.next() };
        let (most_bytes, sent_ahead) = (ctx.host.settings.entry_bytes, self.is_running());
        copy.run(ctx, Batch { position, events, notes, most_bytes, sent_ahead });
        (self.running, self.last_batch) = (self.running + 1, ctx.now);
    }

    pub fn on_ran(&mut self, now: Time, ran: &mut Ran) {
        self.running -= 1;
        // Clients complain while the first turn builds the state, and no host would have served them.
        if ran.outcome.steps.first() == Some(&Step::Started) {
            self.serving_since = self.serving_since.and(Some(now));
        }
        self.ended |= matches!(ran.outcome.steps.last(), Some(Step::Ended(_)));
        self.next_timer = ran.next_timer.map_or(Time::NEVER, |wait| now + wait);
        self.left_over.append(&mut ran.left_over);
        if !self.is_running() {
            self.requeue();
        }
        self.flat_out_since =
            (!self.queue.is_empty()).then(|| self.flat_out_since.unwrap_or(self.last_batch));
    }

    fn requeue(&mut self) {
        for event in self.left_over.drain(..).rev() {
            if let Event::Input { client, payload } = &event {
                self.gates.entry(*client).and_modify(|gate| gate.requeued(payload));
            }
            self.queue.push_front(event);
        }
    }

    /// Everything that the outside world sees of a session leaves from here.
    pub fn emit(&mut self, ctx: &mut Context, member: &mut Member, inherited: Index) {
        let Member { consensus, copy, visitors, .. } = member;
        let committed = copy.as_ref().and_then(|copy| copy.committed_ledger(consensus));
        let (Some((ledger, _)), Some(lease)) =
            (committed.filter(|(_, at)| at.index >= inherited), consensus.lease(ctx))
        else {
            self.serving_since = None;
            return;
        };
        ctx.lease = lease;
        let term = consensus.term();
        let refounded = consensus.crew().refounded;
        let trusted = ledger.vouched >= refounded;

        if !trusted && ledger.ending.is_none() {
            let hellos = visitors.iter().map(|(&client, visitor)| (client, visitor.hello));
            let seen = self.weigh_testimony(ctx, ledger, (term, lease), refounded, hellos);
            return consensus.exceed(seen);
        }
        self.serving_since.get_or_insert(ctx.now);
        if trusted {
            self.effects.issue(ctx, term, lease, ledger);
        }

        for (&client, visitor) in
            visitors.iter_mut().filter(|(_, v)| v.hello.term <= term && is_final(&v.hello, refounded))
        {
            let account = ledger.clients.get(&client);
            if !std::mem::replace(&mut visitor.answered, true)
                && let Err(reason) = self.admit(client, &visitor.hello, ledger, trusted)
            {
                let refusal =
                    Refusal { reason, saved_through: account.map_or(Seq(0), |account| account.inputs) };
                ctx.reply(client, HostMessage::Refused { term, refusal });
            }
            if let (Some(gate), Some(account)) = (self.gates.get_mut(&client), account)
                && gate.admitted
                && !account.dropped
            {
                gate.emit(ctx, term, client, account);
            }
        }
    }

    /// Answers a hello. A client's first one becomes an event for the app.
    fn admit(
        &mut self,
        client: ClientId,
        hello: &Hello,
        ledger: &Ledger,
        trusted: bool,
    ) -> Result<(), Reason> {
        let unknown = Account::default();
        let account = ledger.clients.get(&client).unwrap_or(&unknown);
        let gate = self.gates.get(&client);
        if let Some(ending) = &ledger.ending
            && (!trusted || account.dropped || gate.is_none_or(|gate| gate.has_delivered_all(account)))
        {
            return Err(Reason::Ended(ending.clone()));
        }
        if account.dropped {
            return Err(Reason::FellBehind);
        }
        if !gate.is_some_and(|gate| gate.admitted) && !holds_all_seen(account, hello) {
            let recovered = ledger.vouched > Term(0);
            let outputs = account.outputs.settled();
            return Err(if recovered { Reason::Ended(Ending::Lost) } else { Reason::OutOfStep { outputs } });
        }
        if gate.is_none() {
            if self.gates.len() >= MAX_CLIENTS {
                return Err(Reason::TooManyClients);
            }
            self.queue.push_back(Event::Joined { client });
        }
        let gate = self.gates.entry(client).or_insert_with(|| Gate::new(account));
        gate.admitted = true;
        gate.greet(hello);
        Ok(())
    }

    /// Judges a recovered log by what clients and the service have seen. Returns a term that
    /// this source's must exceed, if all of them are to listen to it.
    fn weigh_testimony(
        &mut self,
        ctx: &mut Context,
        ledger: &Ledger,
        (own_term, lease): (Term, Time),
        refounded: Term,
        hellos: impl Iterator<Item = (ClientId, Hello)>,
    ) -> Term {
        let Trust::Doubted { vouched_at } = &mut self.trust else { return Term(0) };
        let service = self.effects.position.flatten();
        let mut holds_all =
            service.is_none_or(|seen| ledger.effects.accounts_for(seen.effects, Some(seen.digest)));
        let (mut term, mut heard) = (service.map_or(Term(0), |seen| seen.term - 1), 0);
        for (client, hello) in hellos {
            let account = ledger.clients.get(&client);
            holds_all &= holds_all_seen(account.unwrap_or(&Account::default()), &hello);
            term = term.max(hello.term).max(hello.recovery - 1);
            if !is_final(&hello, refounded) {
                continue;
            }
            heard += usize::from(account.is_some());
            // A newcomer has seen nothing, and so can vouch for nothing.
            if account.is_some() || ledger.clients.is_empty() {
                vouched_at.get_or_insert(ctx.now);
            }
        }
        let agreed =
            vouched_at.is_some_and(|at| heard == ledger.clients.len() || ctx.is_due(at + OBJECTIONS));
        if !holds_all {
            self.trust = Trust::Disproved;
        } else if agreed && self.effects.position.is_some() {
            self.trust = Trust::Confirmed;
        } else if agreed {
            // Asking shuts earlier terms out of the service too. It comes last, so that a crew which the
            // clients would have disproved cannot cut off the real one.
            self.effects.ask_position(ctx, own_term, lease);
        }
        term
    }

    /// The length of the queue, if the copy is busy and it holds more than a moment's work.
    pub fn backlog(&self, member: &Member) -> Option<usize> {
        let meter = &member.copy.as_ref()?.meter;
        let busy = meter.load(meter.turn_rate)? > BUSY;
        Some(self.queue.len())
            .filter(|&queued| busy && queued as f32 > meter.turn_rate * BACKLOG.as_secs_f32())
    }

    pub fn into_unrun_inputs(self) -> Vec<(ClientId, Inputs)> {
        let number = |(client, payloads): (ClientId, Vec<_>)| {
            let first = self.gates[&client].received_through().next() - payloads.len() as u64;
            (client, Inputs { first, payloads, outputs: Received::default(), confirmed: Seq(0) })
        };
        self.queue.into_inputs().map(number).collect()
    }
}

/// An output from before a recovery may still be on its way, though the log has lost it. So a hello
/// shows all that its client will have seen only once the client has shut earlier terms out.
fn is_final(hello: &Hello, refounded: Term) -> bool {
    hello.term.max(hello.recovery) >= refounded
}

fn holds_all_seen(account: &Account, hello: &Hello) -> bool {
    let outputs = account.dropped || account.outputs.accounts_for(hello.outputs, hello.digest);
    outputs && hello.acknowledged <= account.inputs
}
