//! Promise 7: a refusal tells the truth, and a session never carries on from older or empty state.

use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{Ending, Removal, Seq};

use super::end_state::EndState;
use crate::violation::{Check, require};

/// Whether the reason says that acknowledged inputs may have been lost.
fn admits_loss(reason: &Reason) -> bool {
    matches!(reason, Reason::Ended(Ending::Lost) | Reason::Disputed { .. } | Reason::Removed(Removal::Barred))
}

#[derive(Default)]
pub(super) struct HonestRefusal {
    acknowledged: Seq,
    receipts: Seq,
    /// The refusal in force. It is cleared when a new input is served.
    in_force: Option<Refusal>,
}

impl HonestRefusal {
    pub fn end_state(&self) -> EndState {
        EndState::after(self.in_force.as_ref())
    }

    pub fn refused(&mut self, refusal: &Refusal, offered: Seq) -> Check {
        let earlier = self.in_force.replace(refusal.clone());
        let (saved, acknowledged) = (refusal.saved_through, self.acknowledged);
        require!(
            saved <= offered,
            "a refusal says inputs up to {saved} are saved, but only {offered} were offered"
        );
        require!(
            saved >= acknowledged || admits_loss(&refusal.reason),
            "a refusal says inputs up to {saved} are saved and reports no loss, but {acknowledged} were acknowledged"
        );
        require!(
            !refusal.can_reopen() || earlier.is_none_or(|earlier| earlier.can_reopen()),
            "a final refusal was followed by a temporary one"
        );
        Ok(())
    }

    pub fn acknowledged(&mut self, through: Seq) -> Check {
        if through <= self.acknowledged {
            return Ok(());
        }
        self.acknowledged = through;
        self.served(through)
    }

    pub fn receipt(&mut self, input: Seq) -> Check {
        let last = std::mem::replace(&mut self.receipts, input);
        require!(input > last, "the session carried on from before input {input}, having run input {last}");
        self.served(input)
    }

    fn served(&mut self, input: Seq) -> Check {
        match &self.in_force {
            // What was saved before a final refusal may still be reported after it.
            Some(refusal) if !refusal.can_reopen() => {
                require!(
                    input <= refusal.saved_through,
                    "input {input} was served after \"{}\"",
                    refusal.reason
                );
            }
            _ => self.in_force = None,
        }
        Ok(())
    }
}
