//! How fast the backlog of a client that was refused may be run.
//!
//! Run at full speed, a backlog takes many times its session's share of every link to a follower, and so gets other
//! sessions refused in turn. So it has a [floor](Backlog::floor), at which it is sure to drain, and beyond that only
//! spare capacity. No delay lowers the floor: delay has many causes, and a client that had not been refused would have
//! all its inputs run too.
//!
//! The sign that no capacity is spare is a standing queue: a follower's reports take longer to come back than they can.
//! A live thread that is behind delays them too. The rate starts at 2 MiB a second, grows while reports come back
//! promptly, and falls when they show a queue of 4 ms beyond the path's jitter. A queue grows or drains over several
//! reports, while jitter makes single ones stand out from both their neighbours.
//!
//! Those turns also wait for other sessions' turns on the host.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::timing::LONGEST_PACING_GAP;
use crate::wire::Hello;
use crate::{MemberId, Seq, Time};

/// The floor is this many times the rate at which a client offers inputs, so a backlog lasts at most twice its outage.
const CATCH_UP: f64 = 1.5;
/// It also has enough to run the backlog in this long, since the client may be waiting for that before it offers more.
const DRAIN_WITHIN: Duration = Duration::from_secs(20);
/// The rate of offers, and the size of inputs, are means over about this long.
const MEAN_OVER: Duration = Duration::from_secs(1);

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
/// The most jitter that is tolerated, which is still far too short to get a session refused.
const MOST_JITTER: Duration = Duration::from_millis(50);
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

/// A quotient of two sums, in which older terms count less.
#[derive(Clone, Copy, Default)]
struct Mean {
    sum: f64,
    weight: f64,
}

impl Mean {
    fn fade(&mut self, time: Duration) {
        let kept = MEAN_OVER.div_duration_f64(MEAN_OVER + time);
        (self.sum, self.weight) = (self.sum * kept, self.weight * kept);
    }

    fn add(&mut self, sum: f64, weight: f64) {
        (self.sum, self.weight) = (self.sum + sum, self.weight + weight);
    }

    fn get(self) -> f64 {
        if self.weight > 0.0 { self.sum / self.weight } else { 0.0 }
    }
}

/// What a client's hellos say of its inputs, for as long as they say that it is [behind](Hello::behind).
pub(super) struct Backlog {
    /// By the client's clock, so that hellos which come in a bunch do not pass for a burst of inputs.
    stamp: Time,
    offered: Seq,
    offers_a_second: Mean,
    most_waiting: u64,
}

impl Backlog {
    pub fn new(hello: &Hello) -> Self {
        let (offered, offers_a_second) = (hello.acknowledged + hello.waiting, Mean::default());
        Self { stamp: hello.stamp, offered, offers_a_second, most_waiting: hello.waiting }
    }

    pub fn on_hello(&mut self, hello: &Hello) {
        if hello.stamp > self.stamp {
            let (time, offered) = (hello.stamp.since(self.stamp), hello.acknowledged + hello.waiting);
            self.offers_a_second.fade(time);
            self.offers_a_second.add(offered.beyond(self.offered) as f64, time.as_secs_f64());
            (self.stamp, self.offered) = (hello.stamp, offered);
            self.most_waiting = self.most_waiting.max(hello.waiting);
        }
    }

    /// In inputs a second. A client whose buffer is full offers what is acknowledged, so its floor grows until it is not.
    pub fn floor(&self) -> f64 {
        CATCH_UP * self.offers_a_second.get() + self.most_waiting as f64 / DRAIN_WITHIN.as_secs_f64()
    }
}

#[derive(Default)]
pub(super) struct Pacer {
    paths: BTreeMap<MemberId, Path>,
    /// `None` while no client has such a backlog.
    limit: Option<Limit>,
}

struct Limit {
    rate: f64,
    growth: f64,
    /// In inputs a second.
    floor: f64,
    input_bytes: Mean,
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

    /// When the next batch of a backlog may be run. `floor` is the sum of the backlogs' floors, if there are any.
    pub fn poll(&mut self, now: Time, floor: Option<f64>) -> Time {
        let Some(floor) = floor else {
            self.limit = None;
            return now;
        };
        let first = Limit {
            rate: FIRST_RATE,
            growth: MOST_GROWTH,
            floor,
            input_bytes: Mean::default(),
            next_batch: now,
            round_ends: now + ROUND,
            used: 0,
        };
        let limit = self.limit.get_or_insert(first);
        limit.floor = floor;
        if now >= limit.round_ends {
            let heard = self.paths.values().filter(|path| now.since(path.heard_at) < STALE);
            let signal = heard.map(|path| path.signal(now)).max();
            limit.end_round(now, signal.unwrap_or(Signal::Unsure));
        }
        limit.next_batch
    }

    /// A batch that is late makes up for that at the floor, or a host that is short of time would not keep to it.
    pub fn batch_bytes(&self, now: Time) -> usize {
        self.limit
            .as_ref()
            .map_or(usize::MAX, |limit| (limit.rate() * BURST.as_secs_f64() + limit.owed_bytes(now)) as usize)
    }

    /// A batch has so many of the backlogs' `inputs`, with so many `bytes`.
    pub fn charge(&mut self, now: Time, (inputs, bytes): (usize, usize)) {
        if let Some(limit) = self.limit.as_mut().filter(|_| inputs > 0) {
            limit.input_bytes.add(bytes as f64, inputs as f64);
            let owed = limit.owed_bytes(now);
            limit.next_batch = match bytes as f64 - owed {
                ahead if ahead >= 0.0 => {
                    now + Duration::from_secs_f64(ahead / limit.rate()).min(LONGEST_PACING_GAP)
                }
                short => {
                    Time::at(now.since(Time::ZERO).saturating_sub(limit.lateness(now).mul_f64(-short / owed)))
                }
            };
            limit.used += bytes;
        }
    }
}

impl Limit {
    fn floor_bytes(&self) -> f64 {
        self.floor * self.input_bytes.get()
    }

    fn rate(&self) -> f64 {
        self.rate.max(self.floor_bytes())
    }

    fn lateness(&self, now: Time) -> Duration {
        now.since(self.next_batch).min(LONGEST_PACING_GAP)
    }

    fn owed_bytes(&self, now: Time) -> f64 {
        self.floor_bytes() * self.lateness(now).as_secs_f64()
    }

    fn end_round(&mut self, now: Time, signal: Signal) {
        // A rate that was not used has not been shown to fit.
        let was_used = self.used as f64 > self.rate * ROUND.as_secs_f64() / 3.0;
        match signal {
            Signal::Queue => (self.rate, self.growth) = ((self.rate * BACK_OFF).max(LEAST_RATE), 1.0),
            Signal::Clear if was_used => {
                self.growth = MOST_GROWTH.min(self.growth + GROWTH_STEP);
                self.rate = self.rate() * self.growth;
            }
            Signal::Clear | Signal::Unsure => {}
        }
        self.input_bytes.fade(ROUND);
        (self.round_ends, self.used) = (now + ROUND, 0);
    }
}

impl Path {
    fn measure_jitter(&mut self) {
        let ([after, middle, before], (mean, count)) = (self.latest, self.jitter);
        let stands_out = middle.abs_diff(middle.clamp(before.min(after), before.max(after)));
        let count = JITTER_SAMPLES.min(count + 1);
        self.jitter = ((mean * (count - 1) + stands_out.min(MOST_JITTER)) / count, count);
    }

    fn signal(&self, now: Time) -> Signal {
        let allowance = MOST_JITTER.min(JITTER_WIDTH * self.jitter.0);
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
            if pacer.poll(ms(now), Some(0.0)) <= ms(now) {
                pacer.charge(ms(now), (1, pacer.batch_bytes(ms(now)).min(1 << 20)));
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
