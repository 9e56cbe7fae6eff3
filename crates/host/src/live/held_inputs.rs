//! A busy source takes two of its clients' ticks together.
//!
//! A crew pays for each entry and each round, and little for the inputs in them. A live thread with no time to spare makes
//! inputs wait anyway, in its socket and behind its rounds. Half as many entries give it that time back.

use std::time::{Duration, Instant};

use statite_protocol::wire::ClientMessage;
use statite_protocol::{Input, SessionId};

/// Until the next tick's inputs have come, with their jitter.
const HOLD_FOR: Duration = Duration::from_micros(1200);
/// So many are a backlog, and make large entries by themselves.
const MOST_HELD: usize = 256;
/// The shares of the live thread's time in rounds above which it begins to hold inputs, and below which it stops. Holding
/// about halves that share.
const BEGIN_ABOVE: f32 = 0.5;
const END_BELOW: f32 = 0.2;

#[derive(Default)]
pub(crate) struct HeldInputs {
    is_on: bool,
    inputs: Vec<(SessionId, Input)>,
    until: Option<Instant>,
}

impl HeldInputs {
    pub fn follow_load(&mut self, share: f32) {
        self.is_on = share > if self.is_on { END_BELOW } else { BEGIN_ABOVE };
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.until
    }

    /// Holds a message of inputs if the host is busy and `may_delay` its session's. Returns what is to be handled now.
    pub fn offer(
        &mut self,
        input: Input,
        now: &dyn Fn() -> Instant,
        may_delay: &dyn Fn(SessionId) -> bool,
    ) -> impl Iterator<Item = Input> + use<'_> {
        let (mut earlier, mut input) = (0, Some(input));
        if let Some(Input::Client { session, message: ClientMessage::Inputs(_), .. }) = input {
            if self.is_on && !statite_sys::probe::on(1) && self.inputs.len() < MOST_HELD && may_delay(session) {
                self.until.get_or_insert_with(|| now() + HOLD_FOR);
                self.inputs.extend(input.take().map(|it| (session, it)));
            // The source would take inputs that overtook others for a loss.
            } else if let Some(last) = self.inputs.iter().rposition(|&(other, _)| other == session) {
                earlier = last + 1;
            }
        }
        self.inputs.drain(..earlier).map(|(_, it)| it).chain(input)
    }

    pub fn take_due(&mut self, now: Instant) -> Option<impl Iterator<Item = Input>> {
        self.until.take_if(|until| *until <= now)?;
        Some(self.inputs.drain(..).map(|(_, it)| it))
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::wire::Inputs;
    use statite_protocol::{ClientId, Seq};

    use super::*;

    /// Returns the numbers of the inputs that are to be handled at once.
    fn offer(held: &mut HeldInputs, now: Instant, session: u8, number: u64, may_delay: bool) -> Vec<u64> {
        let (holder, payloads, probe, outputs, confirmed) = Default::default();
        let inputs = Inputs { holder, first: Seq(number), payloads, probe, outputs, confirmed };
        let input = Input::Client {
            site: "north".parse().unwrap(),
            session: SessionId([session; 16]),
            client: ClientId(0),
            message: ClientMessage::Inputs(inputs),
        };
        numbers(held.offer(input, &|| now, &|_| may_delay))
    }

    fn numbers(inputs: impl Iterator<Item = Input>) -> Vec<u64> {
        let number = |input| match input {
            Input::Client { message: ClientMessage::Inputs(inputs), .. } => inputs.first.0,
            other => panic!("{other:?}"),
        };
        inputs.map(number).collect()
    }

    #[test]
    fn a_busy_host_takes_two_ticks_together_until_it_has_far_less_to_do() {
        let (mut held, start, tick) = (HeldInputs::default(), Instant::now(), Duration::from_millis(1));
        held.follow_load(0.4);
        assert_eq!(offer(&mut held, start, 1, 1, true), [1]);
        [0.6, 0.3].into_iter().for_each(|share| held.follow_load(share));
        assert!(offer(&mut held, start, 1, 2, true).is_empty());
        assert!(offer(&mut held, start + tick, 1, 3, true).is_empty());
        assert!(held.take_due(start + tick).is_none());
        assert_eq!(held.take_due(start + HOLD_FOR).map(numbers), Some(vec![2, 3]));
        held.follow_load(0.1);
        assert_eq!(offer(&mut held, start + 2 * tick, 1, 4, true), [4]);
    }

    #[test]
    fn inputs_that_may_not_wait_follow_their_sessions_earlier_ones() {
        let (mut held, now) = (HeldInputs::default(), Instant::now());
        held.follow_load(1.0);
        offer(&mut held, now, 1, 10, true);
        offer(&mut held, now, 2, 20, true);
        assert_eq!(offer(&mut held, now, 3, 30, false), [30]);
        assert_eq!(offer(&mut held, now, 1, 11, false), [10, 11]);
        assert_eq!(held.take_due(now + HOLD_FOR).map(numbers), Some(vec![20]));
    }
}
