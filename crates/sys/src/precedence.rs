//! Who gets a core when there are too few: short turns and the protocol, then urgent background work, then long turns
//! and all other background work.
//!
//! The scheduler's weights cannot say this, since without root a thread whose weight was lowered never gets it back.
//! So threads step aside by themselves.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use crate::thread_time;

/// A long turn sleeps for this many times the processor time that urgent work has had. So work that waits for a thin
/// link takes little from it, and work that waits for the core gets more each time that it has used what it got.
const SLEEP_PER_URGENT_TIME: u32 = 6;
/// But it sleeps for at most this many times as long as it was awake, so every turn ends.
const MOST_SLEEP_PER_TIME_AWAKE: u32 = 7;
const LONGEST_SLEEP: Duration = Duration::from_millis(250);
/// Over a shorter time, a thread can have the whole of a core that is shared.
const LEAST_TIME_AWAKE: Duration = Duration::from_millis(20);

/// The processor time that this process has spent on urgent work, in nanoseconds.
static URGENT_NANOS: AtomicU64 = AtomicU64::new(0);

thread_local!(static IS_URGENT: RefCell<Option<Arc<AtomicBool>>> = const { RefCell::new(None) });

/// This thread's work is urgent while `is_urgent` is set. [`give_way`] then keeps the core, and [`LongTurn`]s make room.
pub fn keep_core_while(is_urgent: Arc<AtomicBool>) {
    IS_URGENT.set(Some(is_urgent));
}

/// Lets a waiting thread have this core, at most once every 100 µs. Call it often in work that no client is
/// waiting for.
///
/// Short slices are not enough. A thread that has lately had more than its share may not preempt
/// on waking, and Linux then looks again only at its next tick, up to 4 ms later.
pub fn give_way() {
    thread_local! {
        static OFFER_AT: Cell<Instant> = Cell::new(Instant::now());
        static COUNTED_UNTIL: Cell<Option<Duration>> = const { Cell::new(None) };
    }
    let now = Instant::now();
    if now < OFFER_AT.get() {
        return;
    }
    if IS_URGENT.with_borrow(|flag| flag.as_ref().is_some_and(|it| it.load(Relaxed))) {
        let had_run = thread_time();
        let since = COUNTED_UNTIL.replace(Some(had_run)).unwrap_or(had_run);
        URGENT_NANOS.fetch_add((had_run - since).as_nanos() as u64, Relaxed);
        return OFFER_AT.set(now + Duration::from_millis(1));
    }
    COUNTED_UNTIL.set(None);
    thread::yield_now();
    let back = Instant::now();
    OFFER_AT.set(back + work_after(back - now));
}

/// A thread that never sleeps keeps the core for milliseconds each time that it is offered. So the caller then
/// works for longer, or beside such a thread a copy would replay thirty times slower, and never catch up.
fn work_after(waited: Duration) -> Duration {
    (waited / 4).clamp(Duration::from_micros(100), Duration::from_millis(4))
}

/// Computation that never blocks, on one thread.
#[derive(Default)]
pub struct LongTurn {
    woke: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    own_time: Duration,
    urgent_time: Duration,
}

impl Reading {
    fn now() -> Self {
        let urgent_time = Duration::from_nanos(URGENT_NANOS.load(Relaxed));
        Self { at: Instant::now(), own_time: thread_time(), urgent_time }
    }

    fn sleep_owed(self, woke: Self, cores: impl FnOnce() -> u32) -> Duration {
        let (awake, urgent) = (self.at - woke.at, self.urgent_time - woke.urgent_time);
        let had_own_core = self.own_time - woke.own_time > awake * 7 / 8;
        if urgent.is_zero() || had_own_core {
            return Duration::ZERO;
        }
        (urgent * SLEEP_PER_URGENT_TIME / cores()).min(awake * MOST_SLEEP_PER_TIME_AWAKE).min(LONGEST_SLEEP)
    }
}

impl LongTurn {
    /// Sleeps if the turn has had to share its core while urgent work was being done. Call it every few tens of
    /// milliseconds. The first call never sleeps, so a short turn is not delayed.
    pub fn make_room(&mut self) {
        let now = Reading::now();
        let woke = *self.woke.get_or_insert(now);
        if now.at - woke.at >= LEAST_TIME_AWAKE {
            let cores = || thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
            thread::sleep(now.sleep_owed(woke, cores));
            // What urgent work has done meanwhile counts towards the next sleep.
            self.woke = Some(Reading { urgent_time: now.urgent_time, ..Reading::now() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds, after being awake for 24.
    fn sleep_owed(own_ms: u64, urgent_ms: u64, cores: u32) -> u128 {
        let woke = Reading { at: Instant::now(), own_time: Duration::ZERO, urgent_time: Duration::ZERO };
        let [awake, own_time, urgent_time] = [24, own_ms, urgent_ms].map(Duration::from_millis);
        Reading { at: woke.at + awake, own_time, urgent_time }.sleep_owed(woke, || cores).as_millis()
    }

    #[test]
    fn a_long_turn_sleeps_in_proportion_to_urgent_work_but_not_for_ever() {
        assert_eq!([0, 1, 10, 1000].map(|urgent_ms| sleep_owed(6, urgent_ms, 1)), [0, 6, 60, 168]);
    }

    #[test]
    fn it_sleeps_less_on_a_larger_host_and_not_at_all_with_a_core_of_its_own() {
        assert_eq!([sleep_owed(6, 24, 8), sleep_owed(23, 24, 8)], [18, 0]);
    }
}
