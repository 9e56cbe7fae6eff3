//! Promise 6: the session behaves as the same module would on one host that never hands over.

use bytes::Bytes;
use statite_protocol::{ClientId, Seq};

use super::end_state::EndState;
use crate::violation::{Check, require};
use crate::{Coverage, Event, Promise};

/// The reference run: the same module on the same inputs, never moved. Errors say how the session differs from it.
///
/// Only the app's author knows how to read host-call results out of outputs, so each app supplies its own oracle. The
/// oracle must also check that the app's monotonic clock never goes back.
pub trait Oracle {
    fn offered(&mut self, client: ClientId, input: Seq, payload: &Bytes);

    /// An output that was delivered.
    fn output(&mut self, client: ClientId, output: Seq, payload: &Bytes) -> Result<(), String>;

    /// An effect that was applied. It may come before or after the outputs of its turn.
    fn effect(&mut self, effect: Seq, body: &Bytes) -> Result<(), String>;

    /// The last effect that the sink must have applied by the end of the record.
    fn effects_expected(&self) -> Seq;

    /// Fails if the record holds something that no missing output could explain.
    fn finish(&mut self) -> Result<Comparison, String>;
}

/// How far the two runs were compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Comparison {
    /// Outputs and effects that were found equal.
    pub equal: u64,
    /// Outputs and effects that could not be compared, because no client received the output of an earlier turn.
    pub left_over: u64,
    /// The session showed the digest of its final state, and that was equal too.
    pub final_state: bool,
}

/// Drops the oracle at the first difference, because everything after it would differ too.
pub(super) struct Divergence<O>(Option<O>);

impl<O: Oracle> Divergence<O> {
    pub fn new(oracle: O) -> Self {
        Self(Some(oracle))
    }

    pub fn observe(&mut self, event: &Event) -> Check {
        let Some(oracle) = &mut self.0 else { return Ok(()) };
        let check = match *event {
            Event::Offered { client, input, ref payload, .. } => {
                oracle.offered(client, input, payload);
                Ok(())
            }
            Event::Delivered { client, output, ref payload, .. } => {
                oracle.output(client, output, payload).map_err(|how| format!("output {output}: {how}"))
            }
            Event::Effect { effect, ref body, applied: true, .. } => {
                oracle.effect(effect, body).map_err(|how| format!("effect {effect}: {how}"))
            }
            _ => Ok(()),
        };
        check.inspect_err(|_| self.0 = None)
    }

    pub fn oracle(&mut self) -> Option<&mut O> {
        self.0.as_mut()
    }

    pub fn effects_expected(&self) -> Seq {
        self.0.as_ref().map_or(Seq(0), O::effects_expected)
    }

    pub fn finish(&mut self, end_state: EndState, coverage: &mut Coverage) -> Check {
        let Some(oracle) = &mut self.0 else { return Ok(()) };
        let Comparison { equal, left_over, final_state } = oracle.finish()?;
        coverage.sampled(Promise::NoDivergence, equal);
        require!(
            final_state || end_state != EndState::Served,
            "the session never showed its final state; {equal} outputs and effects were compared"
        );
        coverage.left_unchecked(Promise::NoDivergence, u64::from(!final_state));
        end_state.judge_missing(Promise::NoDivergence, left_over, coverage, || {
            format!("{left_over} outputs and effects could not be compared")
        })
    }
}
