//! Times one client's inputs, and finds the pause of each move by the rule in `docs/promises.md`.
//!
//! Inputs that are read on one tick share one sample, so the work does not grow with the rate of inputs.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use statite_protocol::{Seq, Term};

/// A move's span reaches this far to each side of it.
const MARGIN: Duration = Duration::from_millis(500);
/// The usual latency is the median of this long before the span.
const BASELINE: Duration = Duration::from_secs(2);
/// In a long outage, later inputs are timed from the last of these. The longest wait is still exact.
const MOST_WAITING: usize = 4096;
/// Moves pile up only while no input is acknowledged.
const MOST_MOVES: usize = 16;

/// Inputs that were read at one instant.
struct Batch {
    read_at: Instant,
    inputs: Range<Seq>,
}

struct Sample {
    read_at: Instant,
    latency: Duration,
}

struct Move {
    term: Term,
    /// When the old host stopped serving, as nearly as inputs show that.
    from: Instant,
    /// When the new host was first heard.
    to: Instant,
}

#[derive(Default)]
pub(super) struct Latencies {
    waiting: VecDeque<Batch>,
    /// In the order in which they were read.
    samples: VecDeque<Sample>,
    moves: VecDeque<Move>,
    /// The inputs that have been acknowledged, and the sum of their latencies. The owner may take these.
    pub totals: (u64, Duration),
}

impl Latencies {
    pub fn on_read(&mut self, now: Instant, inputs: Range<Seq>) {
        match self.waiting.get_mut(MOST_WAITING - 1) {
            _ if inputs.is_empty() => {}
            Some(newest) => newest.inputs.end = inputs.end,
            None => self.waiting.push_back(Batch { read_at: now, inputs }),
        }
    }

    pub fn on_acknowledged(&mut self, now: Instant, through: Seq) {
        while let Some(batch) = self.waiting.front_mut().filter(|it| it.inputs.start <= through) {
            let (read_at, reached) = (batch.read_at, batch.inputs.end.min(through.next()));
            let (count, latency) = (reached.beyond(batch.inputs.start), now - read_at);
            self.totals = (self.totals.0 + count, self.totals.1 + latency * count as u32);
            self.samples.push_back(Sample { read_at, latency });
            batch.inputs.start = reached;
            self.waiting.pop_front_if(|it| it.inputs.is_empty());
        }
    }

    pub fn on_moved(&mut self, now: Instant, term: Term) {
        if self.moves.len() < MOST_MOVES {
            self.moves.push_back(Move { term, from: self.waiting_since().unwrap_or(now), to: now });
        }
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.waiting.front().map(|batch| batch.read_at)
    }

    /// The next move whose inputs have all been acknowledged, with its pause. Call it until there is none, and often enough
    /// that old samples do not pile up. A move is left out if no input was sent during it, or ever before it.
    pub fn next_pause(&mut self, now: Instant) -> Option<(Term, Duration)> {
        let settled = self.waiting_since().unwrap_or(now);
        while let Some(moved) = self.moves.pop_front_if(|it| it.to + MARGIN < settled) {
            if let Some(pause) = self.pause_of(&moved) {
                return Some((moved.term, pause));
            }
        }
        let earliest = self.moves.front().map_or(settled, |it| it.from);
        let unneeded = self.samples.partition_point(|it| it.read_at + MARGIN + BASELINE < earliest);
        self.samples.drain(..unneeded.saturating_sub(1));
        None
    }

    fn pause_of(&self, Move { from, to, .. }: &Move) -> Option<Duration> {
        let start = self.samples.partition_point(|it| it.read_at + MARGIN < *from);
        let during = self.samples.range(start..).take_while(|it| it.read_at <= *to + MARGIN);
        let worst = during.map(|it| it.latency).max()?;
        // A client that sends seldom is compared with its last input, however old.
        let recent = self.samples.partition_point(|it| it.read_at + MARGIN + BASELINE < *from);
        let before = self.samples.range(recent.min(start.checked_sub(1)?)..start);
        let mut before = Vec::from_iter(before.map(|it| it.latency));
        let middle = (before.len() - 1) / 2;
        Some(worst.saturating_sub(*before.select_nth_unstable(middle).1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each input is `(read, acknowledged)`, in milliseconds. Returns the pauses, and what is left.
    fn play(inputs: &[(u64, u64)], moves: &[u64]) -> (Vec<u128>, Latencies) {
        let (origin, mut latencies, mut pauses) = (Instant::now(), Latencies::default(), Vec::new());
        for ms in 0..inputs.last().unwrap().1 + 4000 {
            let now = origin + Duration::from_millis(ms);
            let count = |is_past: &dyn Fn(&(u64, u64)) -> bool| Seq(inputs.partition_point(is_past) as u64);
            latencies.on_read(now, count(&|it| it.0 < ms).next()..count(&|it| it.0 <= ms).next());
            if moves.contains(&ms) {
                latencies.on_moved(now, Term(ms));
            }
            latencies.on_acknowledged(now, count(&|it| it.1 <= ms));
            assert!(latencies.waiting.len() <= MOST_WAITING);
            if ms % 500 == 0 {
                pauses.extend(std::iter::from_fn(|| latencies.next_pause(now)).map(|it| it.1.as_millis()));
            }
        }
        (pauses, latencies)
    }

    /// An input each millisecond that takes 12, unless its answer falls in a stop.
    fn steady(seconds: u64, stops: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let answer = |at| stops.iter().find(|it| (it.0..it.1).contains(&at)).map_or(at, |it| it.1);
        (0..seconds * 1000).map(|ms| (ms, answer(ms + 12))).collect()
    }

    #[test]
    fn a_pause_is_the_worst_latency_near_a_move_less_the_usual() {
        // The first move has a worse stall 0.4 s after it. That at 7 s is near neither.
        let inputs = steady(12, &[(5000, 5004), (5400, 5409), (7000, 7100), (10_000, 10_006)]);
        let (pauses, latencies) = play(&inputs, &[5004, 10_006]);
        assert_eq!(pauses, [9, 6]);
        let sum = inputs.iter().map(|(read, acknowledged)| acknowledged - read).sum();
        assert_eq!(latencies.totals, (12_000, Duration::from_millis(sum)));
        assert_eq!(latencies.samples.len(), 1);
    }

    #[test]
    fn a_long_outage_is_timed_whole_in_bounded_memory() {
        assert_eq!(play(&steady(40, &[(5000, 35_000)]), &[35_000]).0, [30_000]);
    }

    #[test]
    fn a_client_that_sends_seldom_has_a_pause_only_if_it_sent_during_the_move() {
        assert_eq!(play(&[(100, 112), (20_000, 20_030)], &[100, 10_000, 20_020]).0, [18]);
    }
}
