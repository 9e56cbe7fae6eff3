//! Measures a copy: how far behind it is, what a turn costs it, and when it will have caught up.

use std::time::Duration;

use super::delays::TurnTime;
use crate::{Index, Outcome, Time, Usage};

/// Rates are taken over at least this long.
const WINDOW: Duration = Duration::from_millis(150);

/// One order should keep a copy busy for about this long. Nothing else can be asked of the copy
/// meanwhile, and a source cannot fence.
const ORDER_TIME: Duration = Duration::from_millis(5);
/// The size of an order to a copy that has not been timed yet.
const FIRST_ORDER: usize = 8;

/// Replay's share of the 5 s in which a session reopens after a power cut.
const LONGEST_REPLAY: Duration = Duration::from_secs(1);
/// A large state is given longer, so that its bases cost about a thirtieth of what its turns do.
const REPLAY_PER_MIB: Duration = Duration::from_millis(60);

/// Turns, and the processor time that they took.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub turns: u32,
    pub running: Duration,
}

/// What one copy did in a window.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Activity {
    /// The orders that it finished, and the processor time that they took.
    pub orders: u32,
    pub running: Duration,
    /// For how long it had an order that was not finished.
    pub occupied: Duration,
}

#[derive(Default)]
pub(crate) struct Meter {
    /// The work done since `Member::take_work` was last called.
    pub work: Work,
    /// The processor time that the copy has used since it was built, or last began to save a base.
    pub since_base: Duration,
    /// How many turns, and how many entries, fit in `ORDER_TIME` at the speed of the last order.
    fitting: Option<(usize, usize)>,
    /// An entry that the copy has yet to reach, and when that entry was the log's last.
    target: Option<(Index, Time)>,
    /// How long the copy took to reach the previous target. `None` until it has reached one.
    last_lag: Option<Duration>,
    /// The processor time of the longest order in this window, and in the last two that had turns.
    longest_orders: [Duration; 3],
    window: Option<Window>,
    busy: Duration,
    turns: u32,
    /// A window's busy seconds and its turns. They are smoothed apart, since the mean of their ratios would give
    /// a window with one long turn the weight of one with a thousand short ones.
    turn_cost: Option<[f32; 2]>,
    /// Turns per second, smoothed.
    pub turn_rate: f32,
    pub turn_time: TurnTime,
    pub forecast: Option<Forecast>,
}

struct Window {
    opened: Time,
    done: Index,
    end: Index,
}

/// What the last window says about a copy that is behind.
#[derive(Clone, Copy)]
pub(crate) struct Forecast {
    /// How long the source took to write the entries that are waiting.
    pub behind: Duration,
    /// How long replay needs to clear them while more arrive.
    pub replay_needs: Duration,
}

impl Meter {
    /// Discards the measurements after the copy's position has jumped, except for the cost of a turn.
    pub fn restart(&mut self) {
        *self = Self {
            turn_cost: self.turn_cost,
            fitting: self.fitting,
            turn_time: self.turn_time,
            since_base: self.since_base,
            ..Self::default()
        };
    }

    pub fn worked(&mut self, now: Time, usage: Usage, outcomes: &[Outcome]) {
        let Usage { busy, running, .. } = usage;
        if !outcomes.iter().any(Outcome::builds_state) {
            let turns = outcomes.iter().map(|outcome| outcome.turns).sum::<u32>();
            (self.busy, self.turns) = (self.busy + busy, self.turns + turns);
            self.since_base += running;
            if turns > 0 {
                self.turn_time.note(now, usage, turns);
                self.longest_orders[0] = self.longest_orders[0].max(running);
                self.work = Work {
                    turns: self.work.turns.saturating_add(turns),
                    running: self.work.running + running,
                };
                let fit = |count: f32| (count * ORDER_TIME.div_duration_f32(busy)).ceil() as usize;
                self.fitting = Some((fit(turns as f32), fit(outcomes.len() as f32)));
            }
        }
    }

    /// Whether a recovery would wait so long for replay that a new base is worth its cost.
    pub fn is_slow_to_rebuild(&self, state_bytes: u64) -> bool {
        self.since_base > LONGEST_REPLAY.max(REPLAY_PER_MIB * (state_bytes >> 20) as u32)
    }

    pub fn turns_per_order(&self) -> usize {
        self.fitting.map_or(FIRST_ORDER, |(turns, _)| turns)
    }

    pub fn entries_per_order(&self) -> usize {
        self.fitting.map_or(FIRST_ORDER, |(_, entries)| entries)
    }

    /// The copy has reached `done` of a log that ends at `end`.
    pub fn observe(&mut self, now: Time, done: Index, end: Index) {
        if let Some((_, since)) = self.target.take_if(|(target, _)| done >= (*target).min(end)) {
            self.last_lag = Some(now.since(since));
        }
        if self.target.is_none() && done < end {
            self.target = Some((end, now));
        } else if self.target.is_none() && done == end && self.last_lag.is_none() {
            self.last_lag = Some(Duration::ZERO);
        }

        let window = self.window.get_or_insert(Window { opened: now, done, end });
        let span = now.since(window.opened);
        if span < WINDOW {
            return;
        }
        let (replayed, arrived) = (done.beyond(window.done), end.beyond(window.end));
        let lasting = |entries_per_window: u64| {
            let seconds = span.as_secs_f64() * end.beyond(done) as f64 / entries_per_window as f64;
            Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
        };
        // A copy that replayed nothing was waiting for its disk or for one long turn, so no forecast can be made.
        self.forecast = (done < end && replayed > 0).then(|| Forecast {
            behind: lasting(arrived),
            replay_needs: lasting(replayed.saturating_sub(arrived)),
        });
        if self.target.is_none() && replayed == 0 {
            self.last_lag = Some(Duration::ZERO);
        }

        let smooth = |old: f32, new: f32| old + (new - old) / 4.0;
        self.turn_rate = smooth(self.turn_rate, self.turns as f32 / span.as_secs_f32());
        if self.turns > 0 {
            self.longest_orders = [Duration::ZERO, self.longest_orders[0], self.longest_orders[1]];
            let [busy, turns] = [self.busy.as_secs_f32(), self.turns as f32];
            let [old_busy, old_turns] = self.turn_cost.unwrap_or([busy, turns]);
            self.turn_cost = Some([smooth(old_busy, busy), smooth(old_turns, turns)]);
        }
        (self.window, self.busy, self.turns) = (Some(Window { opened: now, done, end }), Duration::ZERO, 0);
    }

    /// How long an entry that arrives now can expect to wait. `None` until that has been seen once.
    pub fn lag(&self, now: Time) -> Option<Duration> {
        Some(self.last_lag?.max(self.behind_for(now)))
    }

    /// The lag that even a copy with no backlog has, since an entry counts only once it has been replayed.
    pub fn least_lag(&self) -> Duration {
        self.longest_orders[0].max(self.longest_orders[1])
    }

    /// The part of that which recurs, so that no better moment for a handover will come.
    pub fn steady_lag(&self) -> Duration {
        self.longest_orders[1].min(self.longest_orders[2])
    }

    /// For how long an entry that the copy has yet to reach has been waiting.
    pub fn behind_for(&self, now: Time) -> Duration {
        self.target.map_or(Duration::ZERO, |(_, since)| now.since(since))
    }

    /// The share of a core that this copy needs at `turn_rate` turns a second.
    pub fn load(&self, turn_rate: f32) -> Option<f32> {
        self.turn_cost.map(|[busy, turns]| busy / turns * turn_rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_comes_in_steps_is_not_taken_for_more_than_it_is() {
        for (step_ms, period_ms) in [(200, 500), (400, 1000), (160, 400)] {
            let (mut meter, mut loads) = (Meter::default(), Vec::new());
            for ms in (1..20_000).filter(|ms| ms % period_ms == 0 || ms % period_ms >= step_ms) {
                // Four inputs come each millisecond. Those that came during the step are run just after it.
                match ms % period_ms {
                    at if at == step_ms => {
                        (meter.busy, meter.turns) = (Duration::from_millis(at), meter.turns + 1)
                    }
                    at if at == step_ms + 1 => meter.turns += 4 * at as u32,
                    _ => meter.turns += 4,
                }
                meter.observe(Time::at(Duration::from_millis(ms)), Index(ms), Index(ms));
                loads.extend(meter.load(4000.0).filter(|_| ms > 5000));
            }
            let mean = loads.iter().sum::<f32>() / loads.len() as f32;
            assert!(
                (0.3..0.7).contains(&mean),
                "0.4 of a core in steps of {step_ms} ms was measured as {mean}"
            );
        }
    }
}
