//! How long a station lets marks gather between its syncs.
//!
//! A busy session's marks come a hop before its outputs, and a sync costs the same for one mark as for a hundred. So syncs
//! are spaced as widely as they can be while few of the site's messages wait for one. Each station counts that for its own
//! clients, and tells the others, since every message waits for them all.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::Time;

/// It bounds what the few sessions lose whose marks do not come early, at a site where most do.
const LONGEST_INTERVAL: Duration = Duration::from_millis(2);
const WIDEN_BY: Duration = Duration::from_micros(100);
const NARROW_BY: Duration = Duration::from_micros(300);
/// One message in so many may wait.
const MAY_WAIT_ONE_IN: u64 = 8;
const REVIEW_EVERY: Duration = Duration::from_millis(50);
const TALLY_LIFE: Duration = Duration::from_millis(200);
const HURRY_FOR: Duration = Duration::from_millis(50);

/// Of the messages that came for one station's clients between two reviews.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub came: u32,
    pub waited: u32,
}

#[derive(Default)]
pub(crate) struct Pace {
    interval: Duration,
    own: Tally,
    /// By number, each with when it came.
    others: BTreeMap<u32, (Time, Tally)>,
    reviewed_at: Time,
    hurry_until: Time,
}

impl Pace {
    /// The least time from the start of one sync to that of the next.
    pub fn interval(&self, now: Time) -> Duration {
        if now < self.hurry_until { Duration::ZERO } else { self.interval }
    }

    pub fn count(&mut self, came: usize, waited: usize) {
        self.own.came = self.own.came.saturating_add(came as u32);
        self.own.waited = self.own.waited.saturating_add(waited as u32);
    }

    pub fn on_tally(&mut self, now: Time, from: u32, tally: Tally) {
        self.others.insert(from, (now, tally));
    }

    /// A source is waiting for answers, as after a fence, or for effects and clients that have no station.
    pub fn hurry(&mut self, now: Time) {
        self.hurry_until = now + HURRY_FOR;
    }

    /// Returns what the other stations are to be told, if a review was due.
    pub fn review(&mut self, now: Time) -> Option<Tally> {
        if now.since(self.reviewed_at) < REVIEW_EVERY {
            return None;
        }
        self.reviewed_at = now;
        self.others.retain(|_, (at, _)| now.since(*at) < TALLY_LIFE);
        let own = std::mem::take(&mut self.own);
        let all = || self.others.values().map(|it| it.1).chain([own]);
        let (came, waited): (u64, u64) =
            (all().map(|it| u64::from(it.came)).sum(), all().map(|it| u64::from(it.waited)).sum());
        self.interval = match came {
            0 => Duration::ZERO,
            _ if waited * MAY_WAIT_ONE_IN > came => self.interval.saturating_sub(NARROW_BY),
            _ => LONGEST_INTERVAL.min(self.interval + WIDEN_BY),
        };
        (own.came > 0).then_some(own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two stations, of which only the first has clients. Their marks have `spare_us` to spare, and come evenly.
    fn intervals_after_2_s(stations: &mut [Pace; 2], now: &mut Time, spare_us: u128) -> [u128; 2] {
        for _ in 0..40 {
            *now = *now + REVIEW_EVERY;
            let longest = stations.iter().map(|it| it.interval(*now).as_micros()).fold(1, u128::max);
            stations[0].count(1000, (1000 * longest.saturating_sub(spare_us) / longest) as usize);
            let tally = stations[0].review(*now).unwrap();
            stations[1].on_tally(*now, 1, tally);
            assert_eq!(stations[1].review(*now), None);
        }
        stations.each_ref().map(|it| it.interval(*now).as_micros())
    }

    #[test]
    fn both_stations_use_the_time_that_marks_have_to_spare_and_little_more() {
        let (mut stations, mut now) = ([Pace::default(), Pace::default()], Time::ZERO);
        for (spare_us, expected) in [(5000, 2000..=2000), (1000, 900..=1200), (0, 0..=0), (1500, 1400..=1800)]
        {
            let [first, second] = intervals_after_2_s(&mut stations, &mut now, spare_us);
            assert!(first == second && expected.contains(&first), "{first} and {second} for {spare_us}");
        }
    }

    #[test]
    fn nothing_gathers_while_a_source_waits_or_once_no_client_is_known_to_have_time() {
        let (mut stations, mut now) = ([Pace::default(), Pace::default()], Time::ZERO);
        intervals_after_2_s(&mut stations, &mut now, 5000);
        stations[0].hurry(now);
        assert_eq!(
            [now, now + HURRY_FOR].map(|at| stations[0].interval(at)),
            [Duration::ZERO, LONGEST_INTERVAL]
        );
        stations[1].review(now + TALLY_LIFE);
        assert_eq!(stations[1].interval(now + TALLY_LIFE), Duration::ZERO);
    }
}
