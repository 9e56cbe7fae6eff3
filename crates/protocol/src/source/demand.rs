//! How much processor time the session needs, in a unit that is valid on any host.

use std::time::Duration;

use super::load::Load;
use crate::member::Work;
use crate::{Needs, Speed};

/// The estimate follows a rise within seconds, and a fall over this long. Hosts are chosen for minutes to come, and a
/// session that has gone quiet is likely to be busy again by then.
const RISE: Duration = Duration::from_secs(3);
const FALL: Duration = Duration::from_secs(20);

/// What has happened since the last measurement, to make the rate of turns differ from that of inputs.
#[derive(Default)]
pub(super) struct Demand {
    /// It has served since the last measurement, and with no backlog.
    is_steady: bool,
    was_saturated: bool,
}

impl Demand {
    /// `load` is `None` while the source runs no turns.
    pub fn observe(&mut self, load: Option<Load>) {
        self.is_steady &= load == Some(Load::Ordinary);
        self.was_saturated |= load == Some(Load::Saturated);
    }

    /// Updates `needs` with the `work` that was done in the last `span`.
    pub fn measure(&mut self, needs: &mut Needs, work: Work, span: Duration, speed: Speed) {
        let Self { is_steady, was_saturated } =
            std::mem::replace(self, Self { is_steady: true, was_saturated: false });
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
