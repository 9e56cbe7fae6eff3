//! Promise 5: a sink that honours the key applies each effect exactly once, in order.

use statite_protocol::{Seq, Term};

use super::end_state::EndState;
use crate::violation::{Check, require};
use crate::{Coverage, Promise};

#[derive(Default)]
pub(super) struct EffectsOnce {
    applied: Seq,
    /// The highest number that any source has sent. All that a source sends is committed.
    sent: Seq,
    term: Term,
}

impl EffectsOnce {
    pub fn arrived(&mut self, term: Term, effect: Seq, applied: bool) -> Check {
        let (last, latest_term) = (self.applied, self.term);
        self.sent = self.sent.max(effect);
        self.term = self.term.max(term);
        if applied {
            self.applied = effect;
            require!(effect == last.next(), "effect {effect} was applied after effect {last}");
            require!(
                term >= latest_term,
                "effect {effect} was applied in term {term}, after term {latest_term}"
            );
        }
        require!(effect <= last.next(), "effect {effect} was sent when only {last} had been applied");
        Ok(())
    }

    pub fn finish(&self, expected: Seq, end_state: EndState, coverage: &mut Coverage) -> Check {
        let (applied, caused) = (self.applied, self.sent.max(expected));
        coverage.sampled(Promise::EffectsOnce, applied.0);
        end_state.judge_missing(Promise::EffectsOnce, caused.beyond(applied), coverage, || {
            format!("the app caused {caused} effects, but the sink applied {applied}")
        })
    }
}
