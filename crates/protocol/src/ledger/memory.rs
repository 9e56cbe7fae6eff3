//! How much of a host's memory a ledger takes.

use super::Ledger;

impl Ledger {
    /// A copy and its member each have the outputs and effects. They share the bodies of calls and the arguments of jobs.
    pub fn memory_bytes(&self) -> u64 {
        let chains: usize = self.jobs.queues().iter().map(|queue| queue.chain_bytes).sum();
        self.request_bytes(true) + (2 * self.clients.weight() + chains) as u64
    }

    /// The part that clients free by confirming it.
    pub(crate) fn output_bytes(&self) -> u64 {
        2 * self.clients.output_weight() as u64
    }

    /// The part that services and workers free by answering it. Calls behind an unknown one wait for the app instead.
    pub(crate) fn request_bytes(&self, with_blocked: bool) -> u64 {
        let calls =
            self.calls.iter().filter(|(.., first)| with_blocked || !first.is_some_and(|it| it.is_unknown()));
        let calls = calls.map(|(_, open, _)| open.call.body.len());
        let jobs = self.jobs.queues().iter().flat_map(|it| it.after(it.answered)).map(|job| job.args.len());
        (2 * self.effects.weight() + calls.chain(jobs).sum::<usize>()) as u64
    }
}
