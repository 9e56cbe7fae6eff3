//! How a relay thread that has no core of its own waits between rounds.
//!
//! Waking costs about as much as relaying a packet. So a busy thread begins one round in each
//! [beat](crate::Settings::beat), and does everything that has arrived or fallen due since the last. A thread with little
//! to do wakes for each packet, on time.

use crate::clock::{MICROSECOND, Nanos};

/// A thread sleeps blind until a step that is due within this time, or within two beats.
const BLIND: Nanos = 250 * MICROSECOND;
/// Linux's nice value for a thread that [goes first](go_first). It weighs as much as 28 ordinary threads.
const NICENESS: i32 = -15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    /// Without watching the sockets. A new packet loses nothing by waiting, since the kernel timestamps it and it has
    /// milliseconds of light time ahead. Its sender is spared the cost of waking the thread.
    Blind(Nanos),
    /// Or until a packet arrives.
    Watching(Nanos),
}

impl Wait {
    pub fn after_round(began: Nanos, now: Nanos, next_step: Nanos, beat: Nanos) -> Self {
        match next_step.saturating_sub(now) {
            span if span <= BLIND.max(2 * beat) => {
                Self::Blind(next_step.max(began + beat).saturating_sub(now))
            }
            // The kernel lets a poll overrun by a thousandth, so end a long poll early and sleep for the rest.
            span if span > 20 * BLIND => Self::Watching(span - BLIND),
            span => Self::Watching(span),
        }
    }
}

/// Lets the calling thread have a core ahead of the programs under test, as the hardware that it stands for would. That
/// takes `CAP_SYS_NICE` or a raised `RLIMIT_NICE`. Without either nothing changes, and the record shows any lateness.
pub fn go_first() {
    _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    const BEAT: Nanos = 250 * MICROSECOND;

    /// Takes a step every `gap` for a second. Returns the number of rounds, and the most that a step was late.
    fn relay(gap: Nanos) -> (u64, Nanos) {
        let (mut now, mut next_step, mut rounds, mut latest) = (0, gap, 0, 0);
        while now < SECOND {
            let began = now;
            while next_step <= began {
                (latest, next_step) = (latest.max(began - next_step), next_step + gap);
            }
            now += 10 * MICROSECOND;
            let (Wait::Blind(span) | Wait::Watching(span)) = Wait::after_round(began, now, next_step, BEAT);
            (now, rounds) = (now + span, rounds + 1);
        }
        (rounds, latest)
    }

    #[test]
    fn a_busy_thread_wakes_once_in_a_beat_and_a_quiet_one_is_on_time() {
        let (rounds, latest) = relay(7 * MICROSECOND);
        assert_eq!(rounds, SECOND / BEAT);
        assert!(latest < BEAT);
        assert_eq!(relay(4 * BEAT), (1000, 0));
    }

    #[test]
    fn only_a_thread_with_nothing_due_soon_is_woken_by_senders() {
        let wait = |next_step| Wait::after_round(0, 0, next_step, BEAT);
        assert_eq!([2 * BEAT, 3 * BEAT].map(wait), [Wait::Blind(2 * BEAT), Wait::Watching(3 * BEAT)]);
    }
}
