//! When a station next reads its sockets after a sync.
//!
//! A sync costs the same for one mark as for a hundred, and a busy session's marks come a hop before its outputs. So a busy
//! station lets packets gather, and syncs once in each tick. Ticks follow the wall clock, since a message waits for the later
//! of its site's stations. Times here are since the epoch.
//!
//! Where cores are short, a station would spend its whole share of them on syncs, while inputs wait for other threads. So its
//! ticks are then longer.

use std::cell::Cell;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(1);
const MOST_DOUBLINGS: u32 = 2;
const LOOK_AT_CORES_EVERY: Duration = Duration::from_millis(250);
/// Clients send on whole ticks, and are not to wait for a core then.
const PHASE: Duration = Duration::from_micros(500);
/// A source that waits for no answer sends its notes much further apart.
const URGENT_NOTES_WITHIN: Duration = Duration::from_millis(5);
/// Longer than a fence takes to reach a near successor, whose first outputs wait for a sync.
const HURRY_FOR: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Pace {
    read_at: Duration,
    urged_at: Option<Duration>,
    doublings: u32,
}

impl Pace {
    pub fn on_read(&mut self, now: Duration) {
        self.read_at = now;
    }

    /// With the time since that session's last note.
    pub fn on_note(&mut self, since_last: Duration) {
        if since_last < URGENT_NOTES_WITHIN {
            self.hurry();
        }
    }

    /// Something waits for the next few syncs, or is about to.
    pub fn hurry(&mut self) {
        self.urged_at = Some(self.read_at);
    }

    pub fn look_at_cores(&mut self, now: Duration) {
        thread_local!(static LAST: Cell<(Duration, [Duration; 2])> = Cell::default());
        let (looked_at, before) = LAST.get();
        if now.abs_diff(looked_at) >= LOOK_AT_CORES_EVERY {
            let times = statite_sys::times_of_this_thread().unwrap_or(before);
            LAST.set((now, times));
            let [ran, waited] = [0, 1].map(|it| times[it].saturating_sub(before[it]));
            self.on_times(now.abs_diff(looked_at), ran, waited);
        }
    }

    fn on_times(&mut self, span: Duration, ran: Duration, waited: Duration) {
        // One that hardly runs has nothing to give up.
        let ran = ran.max(span / 25);
        self.doublings = (1..=MOST_DOUBLINGS).filter(|&times| waited > ran * times).count() as u32;
    }

    pub fn tick(&self) -> Duration {
        TICK * (1 << self.doublings)
    }

    /// It is at most a tick, whatever the clock has done.
    pub fn pause(&self, now: Duration) -> Duration {
        if self.urged_at.is_some_and(|at| now.abs_diff(at) < HURRY_FOR) {
            return Duration::ZERO;
        }
        let tick = self.tick();
        let into_tick =
            Duration::from_nanos(((self.read_at + tick - PHASE).as_nanos() % tick.as_nanos()) as u64);
        (tick - into_tick).saturating_sub(now.abs_diff(self.read_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a station that always has marks reads them, in µs, if each sync takes `sync_us`.
    fn reads(pace: &mut Pace, from_us: u64, sync_us: u64) -> [u128; 4] {
        let mut now = Duration::from_micros(from_us);
        [(); 4].map(|()| {
            pace.on_read(now);
            now += Duration::from_micros(sync_us);
            now += pace.pause(now);
            now.as_micros()
        })
    }

    #[test]
    fn stations_sync_once_a_tick_and_together_and_a_slow_disk_is_not_slowed_further() {
        for (from_us, sync_us) in [(600, 100), (1100, 350)] {
            assert_eq!(reads(&mut Pace::default(), from_us, sync_us), [1500, 2500, 3500, 4500]);
        }
        assert_eq!(reads(&mut Pace::default(), 500, 1200), [1700, 2900, 4100, 5300]);
    }

    #[test]
    fn nothing_gathers_while_a_source_waits_for_answers() {
        let mut pace = Pace::default();
        pace.on_note(Duration::from_millis(25));
        assert_eq!(reads(&mut pace, 500, 100), [1500, 2500, 3500, 4500]);
        pace.on_note(Duration::from_millis(2));
        assert_eq!(reads(&mut pace, 4500, 100), [4600, 4700, 4800, 4900]);
        assert_eq!(reads(&mut pace, 14_500, 100), [15_500, 16_500, 17_500, 18_500]);
    }

    #[test]
    fn a_station_that_waits_for_a_core_longer_than_it_runs_syncs_less_often() {
        let mut pace = Pace::default();
        for (ran_ms, waited_ms, expected) in [
            (20, 30, [2500, 4500, 6500, 8500]),
            (10, 200, [4500, 8500, 12_500, 16_500]),
            (50, 40, [1500, 2500, 3500, 4500]),
            (1, 5, [1500, 2500, 3500, 4500]),
        ] {
            let [span, ran, waited] = [250, ran_ms, waited_ms].map(Duration::from_millis);
            pace.on_times(span, ran, waited);
            assert_eq!(reads(&mut pace, 500, 100), expected);
        }
    }

    #[test]
    fn a_clock_that_is_put_back_causes_no_long_pause() {
        let mut pace = Pace::default();
        pace.on_read(Duration::from_secs(100));
        assert_eq!(pace.pause(Duration::from_secs(40)), Duration::ZERO);
    }
}
