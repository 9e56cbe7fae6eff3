//! Tells when the live thread has no time for more sessions.
//!
//! Its share of a core says little, since it does many short rounds when it has time and fewer, longer ones when it has
//! not. Whatever arrives during a round waits for the rest of it, so what counts is the time spent in long rounds.

use std::time::{Duration, Instant};

/// Sessions' ticks are 5 ms apart. Once the work of one takes longer than that, rounds grow without bound.
const LONG_ROUND: Duration = Duration::from_millis(3);
const WINDOW: Duration = Duration::from_millis(250);
/// A stall of the machine lengthens one round, and so fills only one window.
const WINDOWS: u32 = 3;

pub(super) struct Fullness {
    since: Instant,
    in_long_rounds: Duration,
    /// The thread's processor time at the end of the last long round.
    had_run: Duration,
    /// How many windows in a row were mostly long rounds.
    full_windows: u32,
}

impl Fullness {
    pub fn new(now: Instant) -> Self {
        Self { since: now, in_long_rounds: Duration::ZERO, had_run: Duration::ZERO, full_windows: 0 }
    }

    /// Returns whether the thread is full, if this round ends a window.
    pub fn note_round(
        &mut self,
        began: Instant,
        ended: Instant,
        thread_time: impl FnOnce() -> Duration,
    ) -> Option<bool> {
        if ended - began >= LONG_ROUND {
            // A round that has only waited for a core says nothing of how many sessions the thread can carry.
            let before = std::mem::replace(&mut self.had_run, thread_time());
            self.in_long_rounds += (ended - began).min(self.had_run.saturating_sub(before));
        }
        let span = Some(ended - self.since).filter(|&span| span >= WINDOW)?;
        let full_windows =
            if self.in_long_rounds > span / 2 { self.full_windows.saturating_add(1) } else { 0 };
        *self = Self { full_windows, had_run: self.had_run, ..Self::new(ended) };
        Some(full_windows >= WINDOWS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run of rounds is their number, their length and the gap after each, in microseconds.
    fn is_full_after(runs: &[(u32, u64, u64)]) -> bool {
        is_full_with_share(1.0, runs)
    }

    /// The thread has this share of a core during its rounds.
    fn is_full_with_share(share: f32, runs: &[(u32, u64, u64)]) -> bool {
        let (mut now, mut has_run) = (Instant::now(), Duration::ZERO);
        let (mut fullness, mut is_full) = (Fullness::new(now), false);
        for &(rounds, length, gap) in runs {
            for _ in 0..rounds {
                let ended = now + Duration::from_micros(length);
                has_run += (ended - now).mul_f32(share);
                is_full = fullness.note_round(now, ended, || has_run).unwrap_or(is_full);
                now = ended + Duration::from_micros(gap);
            }
        }
        is_full
    }

    #[test]
    fn only_long_rounds_that_go_on_make_it_full() {
        assert!(is_full_after(&[(200, 4000, 1000)]) && is_full_after(&[(3, 400_000, 0)]));
        assert!(!is_full_after(&[(2000, 1000, 0)]), "it is always busy, and nothing waits");
        assert!(!is_full_after(&[(200, 4000, 21_000)]));
        assert!(!is_full_with_share(0.3, &[(200, 10_000, 0)]), "other work has its core");
        assert!(!is_full_after(&[(200, 100, 5000), (1, 5_000_000, 0)]), "the machine stalled");
        assert!(!is_full_after(&[(200, 4000, 1000), (100, 100, 5000)]));
    }
}
