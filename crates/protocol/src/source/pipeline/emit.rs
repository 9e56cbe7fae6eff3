//! Showing the outside world what is committed, or why a recovered session shows nothing yet.

use super::Pipeline;
use crate::context::Context;
use crate::member::{LocalClients, Member};
use crate::source::confirmation::{Confirmation, late_dispute};
use crate::source::stations::Stations;
use crate::wire::{Hello, HostMessage, Reason, Refusal};
use crate::{ClientId, Closure, Ending, Index, Ledger, Notice, Term, Time, Undelivered};

const CONTRADICTED: &str = "the recovered log has been contradicted";

impl Pipeline {
    /// Everything that the outside world sees of a session leaves from here.
    pub fn emit(
        &mut self,
        ctx: &mut Context,
        member: &mut Member,
        stations: &mut Stations,
        inherited: Index,
        is_overloaded: bool,
    ) {
        let lease = member.consensus.lease(ctx);
        if lease.is_none() && member.consensus.is_answered(ctx.now) {
            return;
        }
        let (Some((consensus, ledger, local_clients)), Some(lease)) =
            (member.serving_state(inherited), lease)
        else {
            self.serving_since = None;
            return;
        };
        ctx.lease = lease;
        let (term, reformed) = (consensus.term(), consensus.crew().reformed);
        if self.life_cycle.is_closed_since() {
            return refuse_each(ctx, term, local_clients, |_, hello| Refusal {
                reason: Reason::Ended(Ending::Discarded),
                saved_through: hello.acknowledged,
            });
        }
        if ledger.vouched < reformed {
            if self.life_cycle.is_disputed_late {
                return consensus.step_down_beyond(term);
            }
            let is_newest = self.life_cycle.confirmation.as_ref().is_none_or(Confirmation::is_newest);
            refuse_unconfirmed(ctx, term, ledger, local_clients, is_newest);
            let seen = self.confirm(ctx, (term, lease), ledger, local_clients, stations);
            return consensus.step_down_beyond(seen);
        }
        // A late objection has yet to be committed.
        if !self.life_cycle.is_confirmed() && self.life_cycle.closure() != Closure::Closed {
            return;
        }
        let crew = consensus.crew();
        if reformed > crew.loss_accepted
            && let Some(dispute) =
                late_dispute((crew, term), &ledger.clients, local_clients, self.connections.seals)
            && self.life_cycle.dispute(ledger, crew, dispute)
        {
            self.serving_since = None;
            return ctx.notice(Notice::Suspended(CONTRADICTED.into()));
        }
        // A client that was away during a recovery may follow a later term of the history that was lost.
        if let Some(seen) = self.latest_proven_term(local_clients, term.next()).filter(|_| reformed > Term(0))
        {
            return consensus.step_down_beyond(seen);
        }
        let since = *self.serving_since.get_or_insert(ctx.now);
        self.serving_since.take_if(|_| !stations.has_noted() || stations.all_silent(ctx.now).is_some());
        self.effects.follow_calls(ctx, if ledger.may_call() { lease } else { Time::ZERO }, &ledger.effects);
        if ledger.owes_effects() && self.life_cycle.may_call(ledger) {
            let rejections =
                self.effects.issue(ctx, (term, lease), &ledger.effects, |it| stations.await_effect(it));
            rejections.into_iter().for_each(|answer| self.connections.push(answer));
        }
        self.connections.serve(ctx, (term, reformed, since), ledger, local_clients, is_overloaded);
        member.copy().into_iter().for_each(|copy| self.connections.send_transients(ctx, copy));
    }

    /// For a source that is out of range, and so can hear neither clients nor the service.
    pub fn confirm_from_afar(&mut self, ctx: &mut Context, member: &Member, stations: &mut Stations) {
        if !self.life_cycle.is_closed_since()
            && let (Some(confirmation), Some(ledger)) = (&mut self.life_cycle.confirmation, member.ledger())
            && ledger.closure != Closure::Closed
            && stations.records().next().is_some()
        {
            confirmation.review(ctx, ledger, &LocalClients::new(), stations, true);
        }
    }

    /// Checks a recovered log against what clients and the service have seen. Returns a term that this source's
    /// must exceed, or some of them would ignore it.
    fn confirm(
        &mut self,
        ctx: &mut Context,
        leased: (Term, Time),
        ledger: &Ledger,
        local_clients: &LocalClients,
        stations: &mut Stations,
    ) -> Term {
        let is_closed = self.life_cycle.closure() == Closure::Closed;
        let Some(confirmation) = self.life_cycle.confirmation.as_mut().filter(|_| !is_closed) else {
            return Term(0);
        };
        if let Some(note) =
            confirmation.hear_objections(ledger, local_clients, &self.effects, self.connections.seals)
        {
            ctx.notice(Notice::Suspended(CONTRADICTED.into()));
            self.life_cycle.notes.push(note);
        }
        let may_reuse_keys = stations.last_effect() > ledger.effects.last();
        let awaits_position = self.effects.awaits_position(&ledger.effects, may_reuse_keys);
        if confirmation.review(ctx, ledger, local_clients, stations, awaits_position) {
            self.effects.ask_positions(ctx, leased, &ledger.effects);
        }
        let service = self.effects.latest_term().map(|seen| seen - 1);
        self.latest_proven_term(local_clients, leased.0).max(service).unwrap_or_default()
    }

    /// The latest term from `least` on in which some client was really served.
    fn latest_proven_term(&self, local_clients: &LocalClients, least: Term) -> Option<Term> {
        let later = local_clients.iter().filter(|(_, it)| it.hello.term >= least);
        let proven = later.filter(|(client, it)| self.connections.seals.proves(**client, &it.hello));
        proven.map(|(_, it)| it.hello.term).max()
    }
}

/// Tells each client that asks why a recovered session is not serving it. A crew that may not be the newest cannot
/// say that anything is missing.
fn refuse_unconfirmed(
    ctx: &mut Context,
    term: Term,
    ledger: &Ledger,
    local_clients: &mut LocalClients,
    is_newest: bool,
) {
    refuse_each(ctx, term, local_clients, |client, hello| {
        let held = ledger.clients.saved_through(client);
        let reason = match ledger.closure {
            Closure::Closed if hello.is_held_by(&ledger.clients, client) => Reason::Ended(
                Undelivered::of(&ledger.clients).ending(client, hello.acknowledged, hello.outputs),
            ),
            Closure::Closed => Reason::Ended(Ending::Discarded),
            _ if ledger.dispute.is_empty() || !is_newest => Reason::Recovering,
            _ => Reason::Disputed { held },
        };
        Refusal { reason, saved_through: held.min(hello.acknowledged) }
    });
}

/// Answers each client's latest hello once.
fn refuse_each(
    ctx: &mut Context,
    term: Term,
    local_clients: &mut LocalClients,
    refusal: impl Fn(ClientId, &Hello) -> Refusal,
) {
    for (&client, local_client) in local_clients.iter_mut().filter(|(_, local_client)| !local_client.warned) {
        local_client.warned = true;
        let hello = &local_client.hello;
        ctx.reply(
            client,
            HostMessage::Refused { term, holder: hello.holder, refusal: refusal(client, hello) },
        );
    }
}
