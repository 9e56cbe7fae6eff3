//! Processes that open a token which is already in use, or with a record that is not true.

use statite_protocol::{Digest, Seq};

use super::{Saved, Terminal};
use crate::app;
use crate::incidents::Lie;
use crate::plan::Plan;

/// No session gets this far in a run, so the lie never becomes true.
const FAR_AHEAD: u64 = 1_000_000;

impl Terminal {
    /// Starts again from `honest`'s record, or from an empty one, with one thing in it changed.
    pub fn lie(&mut self, plan: &Plan, honest: Option<&Terminal>, about: Lie) {
        if let Some(honest) = honest {
            (self.id, self.acknowledged) = (honest.id, honest.acknowledged);
            (self.delivered, self.digest) = (honest.delivered, honest.digest);
        }
        match about {
            Lie::Inputs => self.acknowledged = self.acknowledged + FAR_AHEAD,
            Lie::Outputs => self.delivered = self.delivered + FAR_AHEAD,
            Lie::Digest => self.digest = self.digest.chain(b"lie"),
        }
        self.reopen(plan, self.asleep_until);
    }

    /// Opens `other`'s token too, either afresh or from a copy of what `other` has saved.
    pub fn imitate(&mut self, plan: &Plan, other: &Terminal, fresh: bool, same_bytes: bool) {
        (self.id, self.ordinary) = (other.id, app::ANOTHER + self.index as u8);
        let Saved { acknowledged, delivered, digest, ref inputs } = other.saved;
        let mut repeats: Vec<_> = inputs.iter().chain(&other.unacknowledged).collect();
        if fresh {
            repeats.retain(|_| acknowledged == Seq(0));
            (self.acknowledged, self.delivered, self.digest) = (Seq(0), Seq(0), Digest::default());
        } else if plan.client_settings.confirm_on_delivery {
            repeats.drain(..inputs.len());
            (self.acknowledged, self.delivered, self.digest) =
                (other.acknowledged, other.delivered, other.digest);
        } else {
            (self.acknowledged, self.delivered, self.digest) = (acknowledged, delivered, digest);
        }
        let now = self.asleep_until;
        self.unacknowledged =
            repeats.iter().filter(|_| same_bytes).map(|(_, it)| (now, it.clone())).collect();
        if fresh {
            self.offer_again();
        } else {
            self.reopen(plan, now);
        }
    }
}
