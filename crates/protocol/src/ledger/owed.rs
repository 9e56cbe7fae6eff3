//! The one account of what a session still owes. See `journal/one-account.md`.
//!
//! Whatever judges or prints it takes it apart without `..`, so a new kind does not compile until each has handled it.

use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::wire::{SessionStatus, Untold};
use crate::{CallStage, ClientId, Seq, Tenure};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    /// Acknowledged inputs that the app has not finished with. `None` if the session's version does not report them.
    pub inputs: Option<u64>,
    /// Jobs whose results the app has not had.
    pub jobs: u64,
    /// Effects without an answer, and calls without an outcome. A close waits for both.
    pub effects: u64,
    pub calls: u64,
    /// The calls that a close has ended before they could be sent, whether or not the app was told.
    pub unsent_calls: Vec<Seq>,
    /// The answers and the last turn that the app can no longer be given.
    pub untold: Option<Untold>,
    /// These were told of the close and left outputs unconfirmed, which the closed session keeps for a while.
    pub unconfirmed_clients: Vec<ClientId>,
    /// The others that are away from a closing session, and have not confirmed all their outputs.
    pub absent_clients: Vec<ClientId>,
}

impl Owed {
    /// Whether something has gone wrong during the close, which only a later save can hold.
    pub fn has_failure(&self) -> bool {
        !self.unsent_calls.is_empty() || self.untold.as_ref().is_some_and(Untold::has_failure)
    }

    /// Whether deleting the session would drop work that a restored session could carry on with. Effects and calls are
    /// delivered first. A save would be of no use for outputs, since a restored session does not send them again.
    pub fn needs_save(&self) -> bool {
        let Self {
            inputs,
            jobs,
            effects: _,
            calls: _,
            unsent_calls: _,
            untold: _,
            unconfirmed_clients: _,
            absent_clients: _,
        } = self;
        inputs.is_some_and(|it| it > 0) || *jobs > 0 || self.has_failure()
    }
}

impl Ledger {
    /// For a restored command. Its tickets are all from its original's close, and it never ends one.
    pub fn forget_tickets(&mut self) {
        self.clients.forget_former_tickets();
    }

    pub(crate) fn owed(&self) -> Owed {
        // The owner of the state carries on with the app's own work.
        let if_owner = |count| if self.ownership.tenure == Tenure::Current { count } else { 0 };
        let unconfirmed_clients = Vec::from_iter(self.kept_clients());
        let absent = self.clients.with_expected().filter(|(client, account)| {
            let outputs = self.clients.outputs(account);
            !self.takes_inputs()
                && account.away_since.is_some()
                && outputs.last() > outputs.settled()
                && !unconfirmed_clients.contains(client)
        });
        // A command's tickets are the close's own, one for every client, and only have those told `Discarded`.
        let inputs = self.has_unread_input.map_or_else(|| self.clients.tickets().count() as u64, u64::from);
        Owed {
            inputs: Some(if_owner(inputs)),
            jobs: if_owner(self.jobs.unanswered()),
            effects: self.unanswered_effects(),
            calls: self.calls.pending().count() as u64,
            unsent_calls: self.unsent_at_close.keys().copied().collect(),
            untold: self.untold(),
            absent_clients: absent.map(|(client, _)| client).collect(),
            unconfirmed_clients,
        }
    }
}

impl SessionStatus {
    pub fn owed(&self) -> Owed {
        self.owed.as_deref().cloned().unwrap_or_else(|| {
            let open =
                self.calls.iter().filter(|it| matches!(it.state, CallStage::Queued | CallStage::Sending(_)));
            let calls = open.count() as u64;
            Owed {
                inputs: None,
                jobs: self.unanswered_jobs,
                effects: self.unanswered_effects.saturating_sub(calls),
                calls,
                unsent_calls: Vec::new(),
                untold: self.untold.clone(),
                unconfirmed_clients: self.unconfirmed_clients.clone(),
                absent_clients: Vec::new(),
            }
        })
    }
}
