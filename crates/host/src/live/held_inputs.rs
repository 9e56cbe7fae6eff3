//! A busy source takes two of its clients' ticks together.
//!
//! A crew pays for each entry and each round, and little for the inputs in them. A live thread with no time to spare makes
//! inputs wait anyway, in its socket and behind its rounds. Half as many entries give it that time back.

use std::time::{Duration, Instant};

use statite_protocol::wire::ClientMessage;
use statite_protocol::{Input, SessionId, Time};

use super::Live;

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
        static X: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| std::env::var("HOLD").map_or(1.0, |it| it.parse().unwrap()));
        self.is_on = share >= *X * if self.is_on { END_BELOW } else { BEGIN_ABOVE };
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.until
    }
}

impl Live {
    /// Gives the driver a client's message, now or with the next tick's.
    pub(super) fn hold_or_handle(&mut self, now: Time, input: Input) {
        if let Input::Client { session, message: ClientMessage::Inputs(_), .. } = input {
            let held = &mut self.held_inputs;
            if held.is_on && held.inputs.len() < MOST_HELD && self.driver.may_delay_inputs(now, session) {
                held.until.get_or_insert_with(|| Instant::now() + HOLD_FOR);
                return held.inputs.push((session, input));
            }
            // The source would take inputs that overtook others for a loss.
            if held.inputs.iter().any(|&(other, _)| other == session) {
                self.release_inputs(now);
            }
        }
        self.driver.handle(now, input);
    }

    pub(super) fn release_inputs(&mut self, now: Time) {
        self.held_inputs.until = None;
        self.late_turns.forget();
        self.held_inputs.inputs.drain(..).for_each(|(_, input)| self.driver.handle(now, input));
    }
}
