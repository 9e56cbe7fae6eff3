//! Makes a busy live thread offer its core between rounds.
//!
//! Linux often wakes the live thread on the core of a thread that is running turns, and then looks again only at its next
//! tick, up to 4 ms later. A live thread that finds work in every round would keep those turns waiting for that long.

use std::time::{Duration, Instant};

/// The core is offered after this long without a sleep.
const OFFER_EVERY: Duration = Duration::from_micros(200);
/// A shorter wait found its work ready, and did not leave the core.
const SHORTEST_SLEEP: Duration = Duration::from_micros(30);
/// The host's own threads give the core back sooner. One that keeps it for longer would do so at every offer.
const LONGEST_LOAN: Duration = Duration::from_millis(1);
/// After such a loan, nothing is offered for this many times as long.
const REST_PER_LOAN: u32 = 50;

pub(super) struct Yielding {
    offer_at: Instant,
}

impl Yielding {
    pub fn new(now: Instant) -> Self {
        Self { offer_at: now }
    }

    pub fn note_wait(&mut self, from: Instant, until: Instant) {
        if until - from >= SHORTEST_SLEEP {
            self.offer_at = self.offer_at.max(until + OFFER_EVERY);
        }
    }

    /// `offer` yields, and returns when the core came back.
    pub fn offer_if_due(&mut self, now: Instant, offer: impl FnOnce() -> Instant) {
        if now >= self.offer_at {
            let back = offer();
            let loan = back - now;
            self.offer_at = back + if loan > LONGEST_LOAN { loan * REST_PER_LOAN } else { OFFER_EVERY };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 rounds of 100 µs end with an offer, if each is followed by this wait and each loan is this long.
    fn offers(wait_us: u64, loan_us: u64) -> u32 {
        let [round, wait, loan] = [100, wait_us, loan_us].map(Duration::from_micros);
        let (mut now, mut offers) = (Instant::now(), 0);
        let mut yielding = Yielding::new(now + OFFER_EVERY);
        for _ in 0..1000 {
            now += round;
            yielding.offer_if_due(now, || {
                (now, offers) = (now + loan, offers + 1);
                now
            });
            yielding.note_wait(now, now + wait);
            now += wait;
        }
        offers
    }

    #[test]
    fn only_a_thread_that_does_not_sleep_offers_its_core() {
        assert_eq!([offers(0, 50), offers(500, 50)], [500, 0]);
    }

    #[test]
    fn a_thread_that_keeps_the_core_is_seldom_offered_it() {
        assert_eq!(offers(0, 4000), 1);
    }
}
