//! A session's state, as an operator is told it.

use std::collections::BTreeSet;

use crate::context::Context;
use crate::member::Member;
use crate::source::Source;
use crate::wire::State;
use crate::{Closure, Dispute, Tenure};

/// Enough for an operator to know whom to ask.
const CLIENTS_NAMED: usize = 64;

pub(super) fn of(ctx: &Context, member: &Member, source: Option<&Source>) -> Option<State> {
    if source.is_some_and(|it| it.is_lost(ctx.now)) {
        return Some(State::Lost);
    }
    let objectors = BTreeSet::from_iter(member.consensus.objectors(ctx.now));
    let diverged =
        (!objectors.is_empty() && source.is_some()).then(|| State::Diverged(objectors.into_iter().collect()));
    let Some(ledger) = member.ledger() else { return diverged };
    let unconfirmed = !member.is_confirmed();
    Some(match (ledger.closure, &ledger.suspension) {
        (Closure::Closed, _) => State::Closed,
        _ if source.is_some_and(Source::is_closed_since) => State::ClosedSince,
        // A close waits for these three too, and the operator must know what ending that wait would risk.
        _ if !ledger.dispute.is_empty() => State::Disputed(ledger.dispute.clone()),
        _ if unconfirmed && let Some(state) = source.and_then(Source::awaits_hosts) => state,
        _ if unconfirmed && let Some(state) = source.and_then(Source::awaits_stations) => state,
        _ if source.is_some_and(Source::has_lost_its_records) => State::Unmarked { has_stations: true },
        _ if let Some(state) = diverged => state,
        (Closure::Closing, _) if ledger.awaits_save() && !unconfirmed => State::Unsaved,
        (Closure::Closing, _) => {
            let owed = member
                .local_clients()
                .iter()
                .filter(|(client, it)| it.hello.is_collecting(&ledger.clients, **client));
            let mut clients: Vec<_> = owed.map(|(&client, _)| client).collect();
            // Those that have just fallen silent are then all that it waits for.
            if let Some(source) = source.filter(|_| clients.is_empty()) {
                clients.extend(source.collectors(ctx.now));
            }
            State::Closing { clients, unconfirmed }
        }
        // It has never served, so no client could confirm it, and it cannot run unless it is made the owner.
        _ if ledger.ownership.tenure == Tenure::Never => State::Restoring,
        _ if unconfirmed => {
            let clients = ledger.clients.iter().map(|(client, _)| client).take(CLIENTS_NAMED).collect();
            State::Unconfirmed { clients, awaits_service: source.is_some_and(Source::awaits_service) }
        }
        _ if ledger.is_finishing() => State::Finishing,
        (Closure::Open, Some(suspension)) => State::Suspended {
            position: suspension.position,
            event: suspension.failure.event.to_string(),
            why: suspension.why(),
        },
        (Closure::Open, None) if ledger.ownership.tenure == Tenure::Past => {
            State::Disputed(Dispute::default())
        }
        (Closure::Open, None) if source.is_some_and(|it| it.is_out_of_range(ctx)) => State::OutOfRange,
        (Closure::Open, None) if source.is_some_and(|it| member.is_paused || it.lacks_memory()) => {
            State::Overloaded
        }
        (Closure::Open, None) if source.is_some_and(|it| it.is_stalled(ctx.now)) => State::Stalled,
        (Closure::Open, None) => {
            source.and_then(|it| it.silent_stations(ctx.now)).map_or(State::Serving, State::Unnoted)
        }
    })
}
