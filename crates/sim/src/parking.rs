//! Nights: times at which all of a session's clients stay away for long enough that it is parked.

use std::time::Duration;

use statite_protocol::{Digest, Settings};

use crate::faults::Fault;
use crate::intensity::Intensity;
use crate::phase::Phase;
use crate::plan::Plan;
use crate::report::{Checked, ensure};
use crate::rng::{Rng, ms};
use crate::terminal::RESUMPTION;
use crate::trace::trace;
use crate::world::World;

/// Ends the arguments of a session whose app sets only distant timers while it has no inputs.
pub const IDLES: &[u8] = b", idling";
const SERVES_WITHIN: Duration = ms(5_000);

impl Plan {
    pub(crate) fn with_parking(self) -> Self {
        let rng = &mut Rng::new(Digest(self.seed).chain(b"parking").0);
        Self {
            span: 4 * self.span,
            settings: Settings { park_after: ms(rng.pick(&[0, 300, 1_000, 3_000])), ..self.settings },
            move_gap: self.move_gap.map(|gap| 15 * gap),
            ..self
        }
    }
}

/// Aims some of the faults at the moments of parking and waking.
pub(crate) fn aim(faults: &mut [Fault], rng: &mut Rng) {
    for fault in faults {
        let delay = ms(rng.pick(&[0, 4, 60, 3_000]));
        let trigger = (rng.pick(&[Phase::Parking, Phase::Waking]), rng.span(Duration::ZERO, delay));
        fault.trigger = if rng.percent(50) { Some(trigger) } else { fault.trigger };
    }
}

impl World {
    pub(crate) fn begin_nights(&mut self) {
        let now = self.agenda.now();
        for number in 0..self.sessions.len() {
            if now < self.sessions[number].night_ends || !self.rng.percent(8) {
                continue;
            }
            let ends = now + self.rng.span(ms(2_500), ms(30_000));
            trace!(self, Story, "the clients of session {number} stay away until {ends:.3?}");
            let session = &mut self.sessions[number];
            session.night_ends = ends;
            for terminal in self.terminals.iter_mut().filter(|it| it.session == number) {
                terminal.asleep_until = terminal.asleep_until.max(ends);
                terminal.excuse(now, ends);
            }
        }
    }

    /// Whether a client that is there may be waiting for the session to wake.
    pub(crate) fn may_be_waking(&self, session: usize) -> bool {
        let ends = self.sessions[session].night_ends;
        !ends.is_zero() && self.agenda.now() + RESUMPTION < ends + SERVES_WITHIN
    }

    /// The app's clock must neither leap while its session is parked, nor, without a fault, stand still.
    pub(crate) fn check_clock(&self, number: usize) -> Checked {
        let (now, (clock, timer)) = (self.agenda.now(), self.sessions[number].oracle.clock_and_timer());
        ensure!(clock <= now.mul_f64(1.05), NoDivergence, "the app's clock is at {clock:?}");
        let plan = &self.plan;
        let is_undisturbed = plan.intensity == Intensity::Calm
            && plan.always_standby
            && plan.incidents.is_empty()
            && plan.planned_end.is_none();
        ensure!(
            !is_undisturbed || timer.is_none_or(|due| now.mul_f64(0.95) <= due + SERVES_WITHIN),
            Progress,
            "the timer for {timer:?} has not fired"
        );
        Ok(())
    }
}
