//! How fast the backlog of a client that was refused may be run.
//!
//! Run at full speed, a backlog takes many times its session's share of every link to a follower, and so gets other
//! sessions refused in turn. It should use only spare capacity. The sign that nothing is left is a standing queue:
//! a follower's reports take longer to come back than they can. A live thread that is behind delays them too.
//!
//! Jitter also delays reports, but a lower rate would not help. A queue grows or drains over several reports, while
//! jitter makes single ones stand out from both their neighbours. So that much delay is tolerated.
//!
//! **A client that has been refused** sends only hellos until a source answers. Its backlog is then paced, so that it does
//! not delay other sessions. The rate starts at 2 MiB a second, grows while followers' reports come back promptly, and falls
//! when they show a queue of 4 ms beyond the path's jitter. Those turns also wait for other sessions' turns on the host.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::LONGEST_PACING_GAP;
use crate::{MemberId, Time};

/// Bytes of input a second. The least is enough for steady progress, which keeps the client from refusing again.
const FIRST_RATE: f64 = (2 << 20) as f64;
const LEAST_RATE: f64 = (64 << 10) as f64;
/// The rate is changed once in this long, which is time for a report from each follower.
const ROUND: Duration = Duration::from_millis(50);
/// The most that a round multiplies the rate by, which is also the initial growth, and the factor after a queue is
/// seen.
const MOST_GROWTH: f64 = 1.5;
const BACK_OFF: f64 = 0.7;
/// After a queue, each round without one adds this to the growth. The longer no queue appears, the likelier it is
/// that the competing traffic has stopped.
const GROWTH_STEP: f64 = 0.02;
const TOLERATED_QUEUE: Duration = Duration::from_millis(4);
/// Delay that remains at the least rate is not caused by the backlog. A busy machine may cause it, indefinitely. So
/// each such round tolerates this much more, up to a limit that is still far too short to get a session refused.
const ALLOWANCE_STEP: Duration = Duration::from_millis(1);
const MOST_ALLOWANCE: Duration = Duration::from_millis(50);
/// Evenly spread jitter is six times as wide as the mean by which a report stands out.
const JITTER_WIDTH: u32 = 6;
/// That mean is over about this many reports.
const JITTER_SAMPLES: u32 = 16;
/// A standing queue delays this many reports in a row. A burst or a late thread does not.
const SAMPLES: usize = 3;
/// A single report that is this much later still also counts as a queue, since waiting for more would take too
/// long.
const LONG_QUEUE: Duration = Duration::from_millis(20);
/// Routes change, so the least round trip is forgotten after between one and two of these.
const BASELINE_LIFE: Duration = Duration::from_secs(5);
/// A growing queue holds up the very report that would show it, so the rate does not grow while one is overdue.
const OVERDUE: Duration = Duration::from_millis(60);
/// A follower that has not reported for this long is lost, and says nothing about any link.
const STALE: Duration = Duration::from_secs(1);
/// A batch holds as many bytes as the present rate allows in this time.
const BURST: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Pacer {
    paths: BTreeMap<MemberId, Path>,
    /// `None` while no client has such a backlog.
    limit: Option<Limit>,
}

struct Limit {
    rate: f64,
    growth: f64,
    /// Delay that is tolerated beyond the usual.
    allowance: Duration,
    next_batch: Time,
    round_ends: Time,
    /// Bytes run in this round.
    used: usize,
}

struct Path {
    latest: [Duration; SAMPLES],
    heard_at: Time,
    /// The least round trips of this period and the one before.
    least: [Duration; 2],
    period_ends: Time,
    /// By how much a round trip has stood out from both its neighbours, on average, and over how many.
    jitter: (Duration, u32),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Signal {
    Clear,
    Unsure,
    Queue,
}

impl Pacer {
    pub fn on_round_trip(&mut self, now: Time, follower: MemberId, sample: Duration) {
        self.paths.retain(|_, path| now.since(path.heard_at) < 2 * BASELINE_LIFE);
        let (latest, jitter) = ([sample; SAMPLES], Default::default());
        let new = Path { latest, heard_at: now, least: [sample; 2], period_ends: now, jitter };
        let path = self.paths.entry(follower).or_insert(new);
        if now >= path.period_ends {
            (path.least, path.period_ends) = ([sample, path.least[0]], now + BASELINE_LIFE);
        }
        path.latest.rotate_right(1);
        (path.latest[0], path.least[0], path.heard_at) = (sample, sample.min(path.least[0]), now);
        path.measure_jitter();
    }

    pub fn is_pacing(&self) -> bool {
        self.limit.is_some()
    }

    /// When the next batch of a backlog may be run.
    pub fn poll(&mut self, now: Time, has_backlog: bool) -> Time {
        if !has_backlog {
            self.limit = None;
            return now;
        }
        let first = Limit {
            rate: FIRST_RATE,
            growth: MOST_GROWTH,
            allowance: Duration::ZERO,
            next_batch: now,
            round_ends: now + ROUND,
            used: 0,
        };
        let limit = self.limit.get_or_insert(first);
        if now >= limit.round_ends {
            let heard = self.paths.values().filter(|path| now.since(path.heard_at) < STALE);
            let signal = heard.map(|path| path.signal(now, limit.allowance)).max();
            limit.end_round(now, signal.unwrap_or(Signal::Unsure));
        }
        limit.next_batch
    }

    pub fn batch_bytes(&self) -> usize {
        self.limit.as_ref().map_or(usize::MAX, |limit| (limit.rate * BURST.as_secs_f64()) as usize)
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        if let Some(limit) = &mut self.limit {
            let lasts = Duration::from_secs_f64(bytes as f64 / limit.rate).min(LONGEST_PACING_GAP);
            (limit.next_batch, limit.used) = (limit.next_batch.max(now) + lasts, limit.used + bytes);
        }
    }
}

impl Limit {
    fn end_round(&mut self, now: Time, signal: Signal) {
        // A rate that was not used has not been shown to fit.
        let was_used = self.used as f64 > self.rate * ROUND.as_secs_f64() / 3.0;
        if signal != Signal::Clear && self.rate < 2.0 * LEAST_RATE {
            self.allowance = MOST_ALLOWANCE.min(self.allowance + ALLOWANCE_STEP);
        }
        match signal {
            Signal::Queue => (self.rate, self.growth) = ((self.rate * BACK_OFF).max(LEAST_RATE), 1.0),
            Signal::Clear if was_used => {
                self.growth = MOST_GROWTH.min(self.growth + GROWTH_STEP);
                self.rate *= self.growth;
            }
            Signal::Clear | Signal::Unsure => {}
        }
        (self.round_ends, self.used) = (now + ROUND, 0);
    }
}

impl Path {
    fn measure_jitter(&mut self) {
        let ([after, middle, before], (mean, count)) = (self.latest, self.jitter);
        let stands_out = middle.abs_diff(middle.clamp(before.min(after), before.max(after)));
        let count = JITTER_SAMPLES.min(count + 1);
        self.jitter = ((mean * (count - 1) + stands_out.min(MOST_ALLOWANCE)) / count, count);
    }

    fn signal(&self, now: Time, allowance: Duration) -> Signal {
        let allowance = allowance.max(MOST_ALLOWANCE.min(JITTER_WIDTH * self.jitter.0));
        let usual = self.least[0].min(self.least[1]) + allowance;
        let is_late = |sample: Duration| sample > usual + TOLERATED_QUEUE;
        let [newest, before, ..] = self.latest;
        // A queue that is shrinking needs no further back-off.
        let is_standing = self.latest.into_iter().all(is_late) || is_late(newest.saturating_sub(LONG_QUEUE));
        if is_standing && newest + TOLERATED_QUEUE > before {
            Signal::Queue
        } else if is_late(newest) || now.since(self.heard_at) > OVERDUE + allowance {
            Signal::Unsure
        } else {
            Signal::Clear
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{member, ms};

    /// The rate at each moment of 6 s in which nearly every report is delayed by up to `jitter` beyond `least`,
    /// whatever the rate is.
    fn rates_for_six_seconds(least: u64, jitter: u64) -> Vec<f64> {
        let (mut pacer, mut rates) = (Pacer::default(), Vec::new());
        for now in (0..6_000).step_by(5) {
            for follower in (1..=2).filter(|_| now % 45 == 0) {
                let random = xxhash_rust::xxh3::xxh3_64_with_seed(&[follower as u8], now);
                let delay = if now % 4500 == 0 { 0 } else { least + random % jitter };
                pacer.on_round_trip(ms(now), member(follower), Duration::from_millis(7 + delay));
            }
            if pacer.poll(ms(now), true) <= ms(now) {
                pacer.charge(ms(now), pacer.batch_bytes().min(1 << 20));
            }
            rates.extend(pacer.limit.as_ref().map(|it| it.rate));
        }
        rates
    }

    fn rate_after_six_seconds(least: u64, jitter: u64) -> f64 {
        rates_for_six_seconds(least, jitter).pop().unwrap()
    }

    /// T1733. The reference load is 880 kB a second.
    #[test]
    fn jitter_alone_never_lets_a_backlog_grow_for_a_whole_second() {
        let rates = rates_for_six_seconds(0, 30);
        let slowest =
            rates.chunks(200).map(|second| second.iter().sum::<f64>() / 200.0).fold(f64::MAX, f64::min);
        assert!(slowest > 880_000.0, "the backlog grew, since a second ran only {slowest:.0} bytes");
    }

    #[test]
    fn jitter_does_not_starve_a_backlog_and_a_long_queue_does() {
        assert!(rate_after_six_seconds(0, 30) > FIRST_RATE);
        assert_eq!(rate_after_six_seconds(200, 30), LEAST_RATE);
    }
}
