//! The source's side of one client's two streams.

use bytes::Bytes;

use crate::context::Context;
use crate::stream::{Inbound, Outbound};
use crate::wire::{Emit, Hello, HostMessage, Inputs};
use crate::{Account, ClientId, Seq, Term, Time};

/// With this much received and not yet run, the client is asked to wait.
const CONGESTED_BYTES: usize = 1 << 20;
/// With this much its inputs are dropped. It has not been told that they arrived, so it keeps them.
const FULL_BYTES: usize = 2 << 20;
const INPUT_OVERHEAD: usize = 64;

pub(super) struct Gate {
    /// The client has shown that it saw nothing which the session lacks.
    pub admitted: bool,
    inbound: Inbound,
    outbound: Outbound,
    lossy: bool,
    queued_bytes: usize,
    confirmed: Seq,
    logged_confirmed: Seq,
    /// The acknowledgement and congestion last sent; `None` when they should be sent again.
    told: Option<(Seq, bool)>,
}

impl Gate {
    pub fn new(account: &Account) -> Self {
        let confirmed = account.outputs.settled();
        Self {
            admitted: false,
            inbound: Inbound::after(account.inputs),
            outbound: Outbound::after(confirmed),
            lossy: false,
            queued_bytes: 0,
            confirmed,
            logged_confirmed: confirmed,
            told: None,
        }
    }

    pub fn received_through(&self) -> Seq {
        self.inbound.through()
    }

    pub fn has_delivered_all(&self, account: &Account) -> bool {
        self.outbound.through() >= account.outputs.last()
    }

    /// A client that was restarted may have fewer `outputs` than it once reported, and is owed the
    /// rest again. A hello that merely came late costs a few repeats.
    pub fn greet(&mut self, hello: &Hello) {
        (self.told, self.lossy) = (None, hello.lossy);
        let kept = hello.outputs.max(self.confirmed);
        if kept < self.outbound.through() {
            self.outbound = Outbound::after(kept);
        }
    }

    /// Passes new inputs to `queue`, in order. `account` is the committed one.
    pub fn on_inputs(
        &mut self,
        now: Time,
        account: &Account,
        mut inputs: Inputs,
        mut queue: impl FnMut(Bytes),
    ) {
        // A client cannot have had more than was committed, but a new source may not have caught up.
        inputs.outputs.through = inputs.outputs.through.min(account.outputs.last());
        self.outbound.on_received(now, &inputs.outputs);
        self.confirmed = self.confirmed.max(inputs.confirmed.min(self.outbound.through()));

        let oversized = inputs.payloads.iter().any(|payload| payload.len() > crate::MAX_PAYLOAD);
        if self.queued_bytes < FULL_BYTES && !account.is_braked() && !account.dropped && !oversized {
            self.inbound.accept(now, inputs.first, inputs.payloads, |_, payload| {
                self.queued_bytes += payload.len() + INPUT_OVERHEAD;
                queue(payload);
            });
        }
    }

    pub fn dequeued(&mut self, payload: &Bytes) {
        self.queued_bytes -= payload.len() + INPUT_OVERHEAD;
    }

    pub fn requeued(&mut self, payload: &Bytes) {
        self.queued_bytes += payload.len() + INPUT_OVERHEAD;
    }

    pub fn has_confirmation(&self) -> bool {
        self.confirmed > self.logged_confirmed
    }

    pub fn take_confirmation(&mut self) -> Option<Seq> {
        let fresh = self.has_confirmation();
        self.logged_confirmed = self.confirmed;
        fresh.then_some(self.confirmed)
    }

    /// Sends what the client lacks of the committed `account`. The caller holds the lease.
    pub fn emit(&mut self, ctx: &mut Context, term: Term, client: ClientId, account: &Account) {
        let congested = self.queued_bytes > CONGESTED_BYTES || account.is_braked();
        let news = Some((account.inputs, congested));
        let max_bytes = ctx.host.settings.datagram_bytes;
        if self.lossy && self.outbound.next_unsent() <= account.outputs.last() {
            self.outbound.send_spares(ctx.now);
        }
        loop {
            let (first, outputs) =
                match self.outbound.next_run(ctx.now, max_bytes, true, |n| account.outputs.get(n)) {
                    Some(run) => run,
                    None if self.told != news || ctx.is_due(self.inbound.report_by()) => {
                        (self.outbound.next_unsent().min(account.outputs.last().next()), Vec::new())
                    }
                    None => break,
                };
            self.told = news;
            let (acknowledged, confirmed, inputs) =
                (account.inputs, account.outputs.settled(), self.inbound.report());
            let produced = account.outputs.last();
            let emit = Emit { term, acknowledged, inputs, confirmed, produced, congested, first, outputs };
            ctx.reply(client, HostMessage::Emit(emit));
        }
        ctx.is_due(self.outbound.deadline());
    }
}
