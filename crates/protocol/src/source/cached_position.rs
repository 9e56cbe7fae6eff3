//! A dispute that rests on a position with another term than its request's, which may be a cache's.
//!
//! The question is repeated until the cache lets go. It keeps its first term, since a later one could shut out a crew that
//! really is ahead. Only the service can answer with that term. See `journal/bugs/h918-cached-position-disputes-a-recovery.md`.

use std::time::Duration;

use super::confirmation::Confirmation;
use super::effects::Effects;
use crate::context::Context;
use crate::{Ledger, Note, Term, Time};

pub(super) const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Call it after the confirmation has heard the latest objections.
pub(super) fn poll(
    ctx: &mut Context,
    (term, lease): (Term, Time),
    ledger: &Ledger,
    confirmation: &mut Confirmation,
    effects: &mut Effects,
    notes: &mut Vec<Note>,
) {
    if !confirmation.is_disputed_by_service() {
        effects.doubted_in = None;
    } else if let Some(seen) = effects.fresh_position.take() {
        notes.push(Note::PositionDoubted(None));
        let is_contradicted = ledger.is_contradicted_by(seen);
        effects.replace_position(is_contradicted.then_some(seen));
        notes.extend((!is_contradicted).then(|| confirmation.withdraw_services_objection()));
    } else if let Some(first) = effects.begin_doubt(ctx.now) {
        notes.push(Note::PositionDoubted(Some(first)));
    } else if ledger.may_call() {
        effects.repeat_question(ctx, term, lease);
    }
}
