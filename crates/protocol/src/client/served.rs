//! How far service has got, by the time at which the inputs were offered.

use std::collections::VecDeque;
use std::time::Duration;

use crate::wire::Emit;
use crate::{Seq, Time};

/// Inputs that are offered within this long share a [`Run`].
const GRAIN: Duration = Duration::from_millis(10);

struct Run {
    offered_at: Time,
    last: Seq,
    /// Once it is acknowledged: an output that is no earlier than the last of its own.
    outputs: Option<Seq>,
}

pub(super) struct ServedInputs {
    unserved: VecDeque<Run>,
    /// The last input that has been put in a run.
    noted: Seq,
    /// See [`Emit::echo`].
    echo: Time,
    caught_up_at: Time,
}

impl ServedInputs {
    pub fn new(now: Time) -> Self {
        Self { unserved: VecDeque::new(), noted: Seq(0), echo: now, caught_up_at: now }
    }

    /// Everything that was offered before this has been served, and a source has answered since.
    pub fn caught_up_at(&self) -> Time {
        self.caught_up_at
    }

    /// When the latest hello or input that a source has answered left this client.
    pub fn answered_at(&self) -> Time {
        self.echo.max(self.caught_up_at)
    }

    pub fn note_offered(&mut self, now: Time, last: Seq) {
        if last <= std::mem::replace(&mut self.noted, last) {
            return;
        }
        match self.unserved.back_mut().filter(|run| run.outputs.is_none() && now < run.offered_at + GRAIN) {
            Some(run) => run.last = last,
            None => self.unserved.push_back(Run { offered_at: now, last, outputs: None }),
        }
    }

    pub fn on_echo(&mut self, echo: Time) {
        self.echo = self.echo.max(echo);
    }

    /// `arrived` is the last output that has come with none missing before it, those of `emit` included.
    pub fn on_emit(&mut self, emit: &Emit, arrived: Seq) {
        let unacknowledged = self.unserved.partition_point(|run| run.outputs.is_some());
        for run in self.unserved.range_mut(unacknowledged..).take_while(|it| it.last <= emit.acknowledged) {
            run.outputs = Some(emit.produced);
        }
        // A recovery may have cut off outputs that nobody had seen, so `produced` can fall.
        let is_served = |run: &mut Run| {
            run.outputs.is_some_and(|it| it <= arrived)
                || (run.last <= emit.acknowledged && emit.produced <= arrived)
        };
        while let Some(run) = self.unserved.pop_front_if(is_served) {
            self.caught_up_at = self.caught_up_at.max(run.offered_at);
        }
        let oldest = self.unserved.front().map_or(Time::NEVER, |run| run.offered_at);
        self.caught_up_at = self.caught_up_at.max(oldest.min(self.echo));
    }
}
