//! The reference app, run once and never moved, as the checkers' [`Oracle`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use statite_check::{Comparison, Oracle};
use statite_protocol::{ClientId, Seq};
use statite_reference::{Reference, Verified};

use crate::sink;

pub(super) struct ReferenceOracle<'a> {
    pub reference: Reference,
    /// Offered, and not yet run by the reference.
    inputs: BTreeMap<ClientId, VecDeque<Bytes>>,
    /// Raised when nothing more needs to be seen: all has been compared, or something differed.
    settled: &'a AtomicBool,
}

impl<'a> ReferenceOracle<'a> {
    pub fn new(reference: Reference, settled: &'a AtomicBool) -> Self {
        Self { reference, inputs: BTreeMap::new(), settled }
    }

    fn settle<E: ToString>(&self, compared: Result<(), E>) -> Result<(), String> {
        let complete = |it: Verified| {
            it.final_digest.is_some() && it.unverified == 0 && it.effects == it.effects_emitted
        };
        self.settled.store(compared.is_err() || self.reference.finish().map_or(true, complete), Relaxed);
        compared.map_err(|mismatch| mismatch.to_string())
    }
}

impl Oracle for ReferenceOracle<'_> {
    fn offered(&mut self, client: ClientId, _: Seq, payload: &Bytes) {
        self.inputs.entry(client).or_default().push_back(payload.clone());
    }

    fn output(&mut self, client: ClientId, _: Seq, payload: &Bytes) -> Result<(), String> {
        // An input that was never offered is run as an empty one, whose receipt then differs.
        let input =
            |client, _| self.inputs.get_mut(&client).and_then(VecDeque::pop_front).unwrap_or_default();
        let compared = self.reference.output(client, payload.clone(), input);
        self.settle(compared)
    }

    fn effect(&mut self, effect: Seq, body: &Bytes) -> Result<(), String> {
        let (status, answer) = sink::answer_to(effect);
        let compared = self.reference.effect(body.clone(), status, answer.into());
        self.settle(compared)
    }

    fn effects_expected(&self) -> Seq {
        Seq(self.reference.finish().map_or(0, |verified| verified.effects_emitted))
    }

    fn finish(&mut self) -> Result<Comparison, String> {
        let verified = self.reference.finish().map_err(|mismatch| mismatch.to_string())?;
        match verified.unexplained_answers {
            0 => Ok(Comparison {
                equal: verified.outputs + verified.effects,
                left_over: verified.unverified,
                final_state: verified.final_digest.is_some(),
            }),
            answers => Err(format!("the app was given {answers} answers that the sink never gave")),
        }
    }
}
