//! How much processor time the session needs, in a unit that is valid on any host.

use std::time::Duration;

use super::load::Load;
use crate::member::Work;
use crate::{Needs, Speed};

/// The estimate follows a rise within seconds, and a fall over this long. Hosts are chosen for minutes to come, and a
/// session that has gone quiet is likely to be busy again by then.
const RISE: Duration = Duration::from_secs(3);
const FALL: Duration = Duration::from_secs(20);
/// Hosts decline or pause a session by its estimate, and so would never find that it has gone quiet.
const FALL_WHILE_STOPPED: Duration = Duration::from_secs(8);

/// What has happened since the last measurement, to make the rate of turns differ from that of inputs.
#[derive(Default)]
pub(super) struct Demand {
    /// It has served since the last measurement, and with no backlog.
    is_steady: bool,
    was_saturated: bool,
    /// It has waited for a host ever since.
    has_waited: bool,
    /// While it waits for a host: how many inputs its clients had waiting at the last measurement, and have now.
    waiting: Option<(u64, u64)>,
}

impl Demand {
    /// `load` is `None` while the source runs no turns.
    pub fn observe(&mut self, load: Option<Load>) {
        self.is_steady &= load == Some(Load::Ordinary);
        self.was_saturated |= load == Some(Load::Saturated);
    }

    /// `waiting` is the number of its clients' inputs, if it is stopped until some host has room for it.
    pub fn observe_wait(&mut self, waiting: Option<u64>) {
        self.has_waited &= waiting.is_some();
        self.waiting = waiting.map(|now| (self.waiting.map_or(now, |(before, _)| before), now));
    }

    /// Updates `needs` with the `work` that was done in the last `span`.
    pub fn measure(&mut self, needs: &mut Needs, work: Work, span: Duration, speed: Speed) {
        let waiting = self.waiting.map(|(_, now)| (now, now));
        let next = Self { is_steady: true, was_saturated: false, has_waited: waiting.is_some(), waiting };
        let Self { is_steady, was_saturated, has_waited, waiting } = std::mem::replace(self, next);
        if let Some((before, now)) = waiting.filter(|_| has_waited) {
            return follow_offers(needs, now.saturating_sub(before), span);
        }
        if span.is_zero() || !(is_steady || was_saturated) {
            return;
        }
        let (busy, turn_rate) = (work.running.div_duration_f32(span), work.turns as f32 / span.as_secs_f32());
        let follow = |old: f32, new: f32| match () {
            // It needs at least what it got.
            () if was_saturated => old.max(new),
            () => old + (new - old) * span.div_duration_f32(if new > old { RISE } else { FALL }).min(1.0),
        };
        needs.turn_rate = follow(needs.turn_rate, turn_rate);
        // Otherwise the time of a turn here says little about what the app does in it.
        if busy >= 2.0 * speed.overhead(turn_rate) {
            needs.cores = follow(needs.cores, busy / speed.slowness);
            needs.workload.engine = speed.engine;
        }
    }
}

/// Lowers the needs of a session that has run nothing towards what the inputs `offered` in this `span` would have taken.
fn follow_offers(needs: &mut Needs, offered: u64, span: Duration) {
    let expected = needs.turn_rate * span.as_secs_f32();
    let share = if offered > 0 { (offered as f32 / expected).min(1.0) } else { 0.0 };
    let kept = 1.0 - (1.0 - share) * span.div_duration_f32(FALL_WHILE_STOPPED).min(1.0);
    (needs.cores, needs.turn_rate) = (needs.cores * kept, needs.turn_rate * kept);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A session that needed a core for 100 turns a second, and then waits for 40 s.
    fn cores_after_waiting(offers_a_second: Option<u64>) -> f32 {
        let (mut demand, mut needs) =
            (Demand::default(), Needs { cores: 1.0, turn_rate: 100.0, ..<_>::default() });
        for second in (0..=40).step_by(2) {
            demand.observe(None);
            demand.observe_wait(offers_a_second.map(|rate| 500 + rate * second));
            demand.measure(&mut needs, Work::default(), Duration::from_secs(2), Speed::REFERENCE);
        }
        needs.cores
    }

    #[test]
    fn a_session_that_waits_for_a_host_needs_only_what_its_clients_still_offer() {
        assert!(cores_after_waiting(Some(0)) < 0.01);
        assert!((0.49..0.51).contains(&cores_after_waiting(Some(50))));
        assert_eq!(cores_after_waiting(Some(100)), 1.0);
        assert_eq!(cores_after_waiting(None), 1.0, "it is stopped for another reason");
    }
}
