//! Which outputs have reached the headset itself. A close waits for that.
//!
//! A confirmation proves it, but a headset need not confirm. A pong shows that the outputs before its ping have reached
//! whoever answered, which may be a proxy. So pongs count only once the headset has stopped confirming, and then only let it be
//! told of the close. That still waits for the WebSocket's closing handshake, and the closed session then
//! [keeps](crate::kept_outputs) what is unconfirmed.

use std::time::{Duration, Instant};

use statite_client::Seq;
use statite_protocol::time_to_drain;

/// Begins each ping. A client may also send pongs that answer none, with any payload.
const TAG: &[u8] = b"statite";
/// It is well under the time for which a close waits by default.
const STOPPED_AFTER: Duration = Duration::from_secs(5);
/// A headset repeats its confirmation while a large output is arriving. The largest takes this long at 16 kbit/s.
const LONGEST_OUTPUT: Duration = Duration::from_secs(33);

pub(crate) struct Arrivals {
    /// The headset has promised to confirm, so it has not stopped while its outputs may still be on their way.
    pub confirms: bool,
    /// The last output that has been written to the socket.
    written: Seq,
    /// The last output before a ping that has been answered.
    answered: Seq,
    confirmed: Seq,
    /// Since when the headset has had outputs to confirm, and has confirmed none.
    awaited_since: Instant,
    /// When it last sent a confirmation, new or not.
    confirmed_at: Instant,
}

impl Arrivals {
    pub fn after(output: Seq, confirms: bool, now: Instant) -> Self {
        Self {
            confirms,
            written: output,
            answered: output,
            confirmed: output,
            awaited_since: now,
            confirmed_at: now,
        }
    }

    pub fn on_written(&mut self, output: Seq, now: Instant) {
        if std::mem::replace(&mut self.written, output) == self.confirmed {
            self.awaited_since = now;
        }
    }

    pub fn on_confirmed(&mut self, through: Seq, now: Instant) {
        let through = through.min(self.written);
        self.confirmed_at = now;
        if through > self.confirmed {
            (self.confirmed, self.awaited_since) = (through, now);
        }
    }

    /// The payload of a ping that also carries `rest`.
    pub fn ping(&self, rest: &[u8]) -> Vec<u8> {
        [TAG, &self.written.0.to_be_bytes(), rest].concat()
    }

    /// If it answers a [ping](Self::ping), returns what else that carried.
    pub fn on_pong<'a>(&mut self, payload: &'a [u8]) -> Option<&'a [u8]> {
        let (output, rest) = payload.strip_prefix(TAG)?.split_first_chunk()?;
        self.answered = Seq(u64::from_be_bytes(*output)).min(self.written).max(self.answered);
        Some(rest)
    }

    pub fn through(&self, now: Instant, unconfirmed_bytes: usize) -> Seq {
        let on_the_way = if self.confirms { time_to_drain(unconfirmed_bytes) } else { Duration::ZERO };
        let reading_at = self.confirmed_at.clamp(self.awaited_since, self.awaited_since + LONGEST_OUTPUT);
        let has_stopped = now >= reading_at + STOPPED_AFTER + on_the_way;
        if has_stopped { self.answered.max(self.confirmed) } else { self.confirmed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// They take 100 s to drain.
    const BYTES: usize = 200_000;

    fn with_ten_written(now: Instant) -> Arrivals {
        let mut arrivals = Arrivals::after(Seq(0), false, now);
        (1..=10).for_each(|output| arrivals.on_written(Seq(output), now));
        arrivals
    }

    #[test]
    fn a_pong_that_answers_no_ping_shows_nothing() {
        let now = Instant::now();
        let mut arrivals = with_ten_written(now);
        for payload in [&b"heartbeat"[..], &7u64.to_be_bytes(), b""] {
            assert_eq!(arrivals.on_pong(payload), None);
        }
        assert_eq!(arrivals.through(now + STOPPED_AFTER, BYTES), Seq(0));
    }

    #[test]
    fn a_repeated_confirmation_counts_for_as_long_as_one_output_can_take() {
        let now = Instant::now();
        let mut arrivals = with_ten_written(now);
        arrivals.on_pong(&arrivals.ping(b""));
        let through = [0, 20, 40].map(|seconds| {
            let now = now + Duration::from_secs(seconds);
            arrivals.on_confirmed(Seq(3), now);
            arrivals.through(now, BYTES)
        });
        assert_eq!(through, [3, 3, 10].map(Seq));
    }

    #[test]
    fn a_pong_counts_only_once_confirmations_have_stopped() {
        let now = Instant::now();
        let mut arrivals = with_ten_written(now);
        assert_eq!(arrivals.on_pong(&arrivals.ping(b"rest")), Some(&b"rest"[..]));
        assert_eq!(arrivals.through(now, BYTES), Seq(0));
        arrivals.on_confirmed(Seq(3), now + STOPPED_AFTER / 2);
        assert_eq!(arrivals.through(now + STOPPED_AFTER, BYTES), Seq(3));
        assert_eq!(arrivals.through(now + STOPPED_AFTER * 2, BYTES), Seq(10));
    }

    #[test]
    fn a_headset_that_promised_to_confirm_is_awaited_while_its_outputs_may_be_on_their_way() {
        let now = Instant::now();
        let mut arrivals = Arrivals { confirms: true, ..with_ten_written(now) };
        arrivals.on_pong(&arrivals.ping(b""));
        let through =
            [10, 104, 106].map(|seconds| arrivals.through(now + Duration::from_secs(seconds), BYTES));
        assert_eq!(through, [0, 0, 10].map(Seq));
    }
}
