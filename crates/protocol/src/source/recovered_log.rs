//! A source whose log was recovered serves nobody until that is confirmed, and stops if it is contradicted later.

use super::confirmation::{Confirmation, late_dispute};
use super::pipeline::Pipeline;
use super::stations::Stations;
use crate::context::Context;
use crate::member::{Consensus, LocalClients, Member};
use crate::wire::{Hello, HostMessage, Reason, Refusal};
use crate::{ClientId, Closure, Ending, Ledger, Notice, Term, Time, Undelivered};

const CONTRADICTED: &str = "the recovered log has been contradicted";

impl Pipeline {
    /// Whether no recovery stands in the way of serving from the committed `ledger`. If one does, this takes it further.
    /// The caller holds the lease.
    pub fn may_serve_from(
        &mut self,
        ctx: &mut Context,
        consensus: &mut Consensus,
        ledger: &Ledger,
        local_clients: &mut LocalClients,
        stations: &mut Stations,
    ) -> bool {
        let (term, reformed) = (consensus.term(), consensus.crew().reformed);
        if self.life_cycle.is_closed_since() {
            refuse_each(ctx, term, local_clients, |_, hello| Refusal {
                reason: Reason::Ended(Ending::Discarded),
                saved_through: hello.acknowledged,
            });
            return false;
        }
        if ledger.vouched < reformed {
            if self.life_cycle.is_disputed_late {
                consensus.step_down_beyond(term);
                return false;
            }
            let is_newest = self.life_cycle.confirmation.as_ref().is_none_or(Confirmation::is_newest);
            refuse_unconfirmed(ctx, term, ledger, local_clients, is_newest);
            let seen = self.confirm(ctx, (term, ctx.lease), ledger, local_clients, stations);
            consensus.step_down_beyond(seen);
            return false;
        }
        // A late objection has yet to be committed.
        if !self.life_cycle.is_confirmed() && self.life_cycle.closure() != Closure::Closed {
            return false;
        }
        let crew = consensus.crew();
        if reformed > crew.loss_accepted
            && let Some(dispute) =
                late_dispute((crew, term), &ledger.clients, local_clients, self.connections.seals)
            && self.life_cycle.dispute(ledger, crew, dispute)
        {
            self.serving_since = None;
            ctx.notice(Notice::Suspended(CONTRADICTED.into()));
            return false;
        }
        // A client that was away during a recovery may follow a later term of the history that was lost.
        if let Some(seen) = self.latest_proven_term(local_clients, term.next()).filter(|_| reformed > Term(0))
        {
            consensus.step_down_beyond(seen);
            return false;
        }
        true
    }

    /// For a source that is out of range, and so can hear neither clients nor the service. It confirms only the crew, which
    /// is what a host that declined to join waits for.
    pub fn confirm_from_afar(&mut self, ctx: &mut Context, member: &Member, stations: &mut Stations) {
        if !self.life_cycle.is_closed_since()
            && let (Some(confirmation), Some(ledger)) = (&mut self.life_cycle.confirmation, member.ledger())
            && ledger.closure != Closure::Closed
            && stations.records().next().is_some()
        {
            confirmation.set_afar(true);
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
        confirmation.set_afar(false);
        if let Some(note) =
            confirmation.hear_objections(ledger, local_clients, &self.effects, self.connections.seals)
        {
            ctx.notice(Notice::Suspended(CONTRADICTED.into()));
            self.life_cycle.notes.push(note);
        }
        // A service that keeps no position cannot say whether it has had the effects that the log lacks.
        let lacked = stations.last_effect().beyond(ledger.effects.last() + ledger.lost_effects);
        stations.forgets_lost_effects =
            confirmation.count_lost_effects(ledger, lacked, self.effects.position.flatten());
        let awaits_position = self.effects.position.is_none_or(|it| it.is_none() && lacked > 0);
        let is_wanted = confirmation.review(ctx, ledger, local_clients, stations, awaits_position);
        if is_wanted || self.effects.doubts_position() {
            confirmation.put_off();
            self.effects.ask_position(ctx, leased.0, leased.1);
        }
        let service = self.effects.position.flatten().map(|seen| seen.term - 1);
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
                Undelivered::of(&ledger.clients).ending(client, hello.acknowledged, hello.outputs, 0),
            ),
            Closure::Closed => Reason::Ended(Ending::Discarded),
            _ if ledger.dispute.is_empty() || !is_newest => Reason::Recovering,
            _ => Reason::Disputed { held },
        };
        Refusal { reason, saved_through: held.min(hello.acknowledged) }
    });
}

/// Answers each client's latest hello once.
pub(super) fn refuse_each(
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
