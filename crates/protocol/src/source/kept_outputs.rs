//! Logs for how long a closed session keeps the outputs of a recipient that left without confirming them.
//!
//! The time is in the log, so it outlasts the terminal that asked for it, and any host. A fault can only lengthen it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::context::Context;
use crate::ledger::Keeping;
use crate::member::LocalClients;
use crate::timing::{AWAY_AFTER, time_to_drain};
use crate::{ClientId, Closure, Ledger, Note, Time};

/// The time is taken off in these steps.
const STEP: Duration = Duration::from_secs(1);

pub(super) struct KeptOutputs {
    /// As in the whole log, committed or not.
    logged: BTreeMap<ClientId, Keeping>,
    step_began: Option<Time>,
    /// Those for which this pipeline has made a [`Note::JoinedAtClose`].
    joined: BTreeSet<ClientId>,
}

impl KeptOutputs {
    pub fn of(ledger: &Ledger) -> Self {
        Self { logged: ledger.kept.clone(), step_began: None, joined: BTreeSet::new() }
    }

    /// The notes for clients of a restored session's original that have come for their outputs.
    pub fn let_join(&mut self, committed: &Ledger, local_clients: &LocalClients, notes: &mut Vec<Note>) {
        let awaited = local_clients.keys().copied().filter(|&it| committed.clients.awaits_with_outputs(it));
        notes.extend(awaited.filter(|&it| self.joined.insert(it)).map(Note::JoinedAtClose));
    }

    /// The notes for recipients that have newly left.
    pub fn begin(&mut self, committed: &Ledger, local_clients: &LocalClients, notes: &mut Vec<Note>) {
        for (&client, local_client) in local_clients {
            let hello = &local_client.hello;
            let is_logged = self.logged.get(&client).is_some_and(|it| it.holder == hello.holder);
            if hello.may_return(&committed.clients, client) && !is_logged {
                let left = AWAY_AFTER + time_to_drain(committed.clients.unconfirmed(client));
                let keeping = Keeping { holder: hello.holder, left };
                self.logged.insert(client, keeping);
                notes.push(Note::Kept(client, keeping.into()));
                self.step_began = None;
            }
        }
    }

    pub fn count_down(
        &mut self,
        ctx: &mut Context,
        committed: &Ledger,
        can_serve: bool,
        notes: &mut Vec<Note>,
    ) {
        if !can_serve || committed.closure != Closure::Closed || committed.kept_clients().next().is_none() {
            self.step_began = None;
        } else if ctx.is_due(*self.step_began.get_or_insert(ctx.now) + STEP) {
            self.step_began = Some(ctx.now);
            for (&client, keeping) in self.logged.iter_mut().filter(|(_, it)| !it.left.is_zero()) {
                keeping.left = keeping.left.saturating_sub(STEP);
                notes.push(Note::Kept(client, (*keeping).into()));
            }
        }
    }
}
