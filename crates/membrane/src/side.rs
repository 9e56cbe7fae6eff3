//! Keeps the threads that clients wait for and those that move state on different cores, while there is room.
//!
//! A thread is often woken onto a busy core though others are idle, and background work cannot always
//! make way: in a virtual machine, first touching a huge page takes milliseconds. But no fixed division
//! suits every load, and hosts that share a machine know nothing of each other. So each thread watches
//! how long it waits for a core, and one that finds its side crowded uses both for a while.

use std::cell::Cell;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{Slices, prefer};

/// With fewer, neither kind of work can spare the other a core.
const LEAST_CORES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// How long a thread that found its side crowded stays away from it.
const ROAM_FOR: Duration = Duration::from_secs(1);

/// The process's cores. They are read by the first thread to take a side, before any is confined.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let given = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
});

thread_local!(static PLACE: Cell<Option<Place>> = const { Cell::new(None) });

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    /// Work that a client is waiting for.
    Live,
    Background,
}

impl Side {
    /// Puts this thread on this side, and must then be called often, as [`give_way`](crate::give_way)
    /// does. Like any hint to the scheduler, it may do nothing.
    pub fn take(self) {
        if PLACE.get().is_some() {
            return look_around();
        }
        prefer(if self == Self::Live { Slices::Short } else { Slices::Long });
        let waited = time_waited().filter(|_| CORES.len() >= LEAST_CORES);
        let place = Place { side: self, looked_at: Instant::now(), waited, roams_until: None };
        PLACE.set(Some(place));
        if waited.is_some() {
            confine(place.cores(CORES.len()));
        }
    }

    /// The share of its time that a thread may spend waiting for a core.
    fn patience(self) -> f32 {
        match self {
            Self::Live => 0.25,
            Self::Background => 0.6,
        }
    }
}

/// Does nothing on a thread that has taken no side.
pub(crate) fn look_around() {
    let is_due = |place: &Place| place.waited.is_some() && place.looked_at.elapsed() >= LOOK_EVERY;
    let Some(before) = PLACE.get().filter(is_due) else { return };
    let after = before.after_looking(Instant::now(), time_waited());
    PLACE.set(Some(after));
    if after.cores(CORES.len()) != before.cores(CORES.len()) {
        confine(after.cores(CORES.len()));
    }
}

#[derive(Clone, Copy)]
struct Place {
    side: Side,
    looked_at: Instant,
    /// In all, up to `looked_at`. A thread that cannot tell is not confined.
    waited: Option<Duration>,
    roams_until: Option<Instant>,
}

impl Place {
    fn after_looking(self, now: Instant, waited: Option<Duration>) -> Self {
        let allowed = (now - self.looked_at).mul_f32(self.side.patience());
        let is_crowded = waited.zip(self.waited).is_none_or(|(new, old)| new.saturating_sub(old) > allowed);
        let roams_until =
            if is_crowded { Some(now + ROAM_FOR) } else { self.roams_until.filter(|&until| now < until) };
        Self { looked_at: now, waited, roams_until, ..self }
    }

    /// Which of `count` cores the thread may use.
    fn cores(&self, count: usize) -> Range<usize> {
        let border = count * 7 / 12;
        match self.side {
            _ if self.roams_until.is_some() => 0..count,
            Side::Live => 0..border,
            Side::Background => border..count,
        }
    }
}

fn confine(cores: Range<usize>) {
    let mut set = CpuSet::new();
    CORES[cores].iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).ok();
}

/// For how long this thread has been ready to run without running.
fn time_waited() -> Option<Duration> {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    figures.split_whitespace().nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_leaves_a_crowded_side_and_comes_back_once_it_has_stopped_waiting() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut place = Place { side: Side::Live, looked_at: start, waited: Some(ms(0)), roams_until: None };
        let mut look = |at, waited| {
            place = place.after_looking(start + ms(at), Some(ms(waited)));
            place.cores(12)
        };
        assert_eq!(look(100, 10), 0..7);
        assert_eq!(look(200, 60), 0..12);
        assert_eq!(look(1000, 500), 0..12, "the whole machine is crowded");
        assert_eq!(look(1900, 510), 0..12);
        assert_eq!(look(2100, 520), 0..7);
    }
}
