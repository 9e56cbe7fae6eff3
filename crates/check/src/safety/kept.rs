//! Promise 4: an acknowledged input is in the session's history once, in order.
//!
//! A client sees that history as receipts. Replication is tested by destroying the source and its disk: the receipt for
//! every acknowledged input must still arrive, and later receipts must be consistent with it.

use std::time::Duration;

use statite_protocol::wire::{Reason, Refusal};
use statite_protocol::{Ending, Removal, Seq};
use statite_sky::SkyTime;

use super::end_state::EndState;
use crate::violation::{Check, require};
use crate::{Coverage, Promise};

/// How far the acknowledgement that ends a refusal may be ahead of the first receipt. A client that has no service for so
/// long must be refused again.
const FIRST_RECEIPT_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Kept {
    offered: Seq,
    acknowledged: Seq,
    receipts: Seq,
    last_receipt_at: SkyTime,
    since_receipt: SinceReceipt,
}

/// What the client has been told since its last receipt.
#[derive(Clone, Copy, Default, PartialEq)]
enum SinceReceipt {
    #[default]
    NoRefusal,
    /// One that can end.
    Refusal,
    /// A refusal, and then at this time the first new acknowledgement.
    Reopening(SkyTime),
}

impl Kept {
    pub fn last_offered(&self) -> Seq {
        self.offered
    }

    pub fn offered(&mut self, input: Seq) -> Check {
        let last = std::mem::replace(&mut self.offered, input);
        require!(input == last.next(), "input {input} follows input {last} in the record");
        Ok(())
    }

    pub fn acknowledged(&mut self, at: SkyTime, through: Seq) -> Check {
        require!(through <= self.offered, "input {through} was acknowledged before it was offered");
        if through > self.acknowledged && self.since_receipt == SinceReceipt::Refusal {
            self.since_receipt = SinceReceipt::Reopening(at);
        }
        self.acknowledged = self.acknowledged.max(through);
        Ok(())
    }

    pub fn receipt(&mut self, at: SkyTime, input: Seq) -> Check {
        (self.last_receipt_at, self.since_receipt) = (at, SinceReceipt::NoRefusal);
        let last = std::mem::replace(&mut self.receipts, input);
        require!(input == last.next(), "the session ran input {input} after input {last}");
        require!(input <= self.offered, "the session ran input {input} before it was offered");
        Ok(())
    }

    pub fn refused(&mut self, refusal: &Refusal, data_destroyed: bool) -> Check {
        self.since_receipt =
            if refusal.can_reopen() { SinceReceipt::Refusal } else { SinceReceipt::NoRefusal };
        let is_disputed =
            matches!(refusal.reason, Reason::Disputed { .. } | Reason::Removed(Removal::Barred));
        let lost = refusal.reason == Reason::Ended(Ending::Lost)
            || (is_disputed && refusal.saved_through < self.acknowledged);
        require!(
            !lost || data_destroyed,
            "the session reports its data lost, though no fault destroyed every copy"
        );
        // Inputs that a refusal reports as saved count as acknowledged.
        self.acknowledged = self.acknowledged.max(refusal.saved_through.min(self.offered));
        Ok(())
    }

    /// An acknowledgement can overtake its receipts, so a record that ends during a backlog fails here too. The message
    /// includes the figures that distinguish a backlog from receipts that had stopped. A record that ends just as its
    /// session reopens shows nothing.
    pub fn finish(&self, end: SkyTime, end_state: EndState, coverage: &mut Coverage) -> Check {
        let Self { acknowledged, receipts, .. } = *self;
        let end_state = match self.since_receipt {
            SinceReceipt::Reopening(at) if end.saturating_sub(at) < FIRST_RECEIPT_WITHIN => EndState::Refused,
            _ => end_state,
        };
        coverage.sampled(Promise::AcknowledgedMeansKept, acknowledged.min(receipts).0);
        end_state.judge_missing(Promise::AcknowledgedMeansKept, acknowledged.beyond(receipts), coverage, || {
            format!(
                "inputs were acknowledged to {acknowledged}, but receipts end at {receipts}, {:.1?} before the \
                 record does; {} more inputs were waiting for acknowledgement",
                end.saturating_sub(self.last_receipt_at),
                self.offered.beyond(acknowledged),
            )
        })
    }
}
