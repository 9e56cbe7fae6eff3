//! Keeps the threads that clients wait for and those that move state on different cores, while there is room.
//!
//! A thread is often woken onto a busy core though others are idle, and background work cannot always
//! make way: in a virtual machine, first touching a huge page takes milliseconds. But a machine that is
//! nearly full cannot afford a border, and hosts that share one know nothing of each other. So a process
//! adds up how long its threads wait for a core, and lifts the border while either side is crowded.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::{Slices, prefer};

/// With fewer, neither kind of work can spare the other a core.
const LEAST_CORES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(50);
const JUDGE_EVERY: Duration = Duration::from_millis(250);
/// Less waiting than this between two judgements is chance, however little work there was.
const LEAST_WAIT: Duration = Duration::from_millis(30);
const LIFT_FOR: Duration = Duration::from_secs(3);

/// The process's cores. They are read by the first thread to take a side, before any is confined.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let given = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
});

static BORDER: LazyLock<Mutex<Border>> = LazyLock::new(|| Border::new(Instant::now()).into());

thread_local!(static PLACE: Cell<Option<Place>> = const { Cell::new(None) });

#[derive(Clone, Copy, Debug)]
pub enum Side {
    /// Work that a client is waiting for.
    Live,
    Background,
}

impl Side {
    /// Puts this thread on this side. It must then be called often, or [`give_way`](crate::give_way) must.
    /// Like any hint to the scheduler, it may do nothing.
    pub fn take(self) {
        if PLACE.get().is_none() {
            prefer(if matches!(self, Self::Live) { Slices::Short } else { Slices::Long });
            let (look_at, reported) = (Instant::now(), Times::default());
            PLACE.set(Some(Place { side: self, look_at, reported, is_confined: None }));
        }
        look_around();
    }

    /// How long its threads may wait for each second that they run.
    fn patience(self) -> f32 {
        match self {
            Self::Live => 0.7,
            Self::Background => 1.5,
        }
    }

    fn cores(self) -> &'static [usize] {
        let (live, background) = CORES.split_at(CORES.len() / 2);
        if matches!(self, Self::Live) { live } else { background }
    }
}

/// One thread's.
#[derive(Clone, Copy)]
struct Place {
    side: Side,
    look_at: Instant,
    reported: Times,
    /// Unknown at first, since a thread starts with the cores of whichever made it.
    is_confined: Option<bool>,
}

pub(crate) fn is_in_use() -> bool {
    LazyLock::get(&CORES).is_some()
}

/// Does nothing on a thread that has taken no side.
pub(crate) fn look_around() {
    let Some(place) = PLACE.get().filter(|_| CORES.len() >= LEAST_CORES) else { return };
    let now = Instant::now();
    if now < place.look_at {
        return;
    }
    let place = Place { look_at: now + LOOK_EVERY, ..place };
    PLACE.set(Some(place));
    // A live thread must not wait for the lock, and can as well report next time.
    let Some((times, mut border)) = Times::of_this_thread().zip(BORDER.try_lock()) else { return };
    border.report(now, place.side, times.since(place.reported));
    let stands = border.stands(now);
    drop(border);

    PLACE.set(Some(Place { reported: times, is_confined: Some(stands), ..place }));
    if place.is_confined != Some(stands) {
        let mut set = CpuSet::new();
        if stands { place.side.cores() } else { &CORES }.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set).ok();
    }
}

struct Border {
    judged_at: Instant,
    /// For each side, since then.
    totals: [Times; 2],
    lifted_until: Instant,
}

impl Border {
    fn new(now: Instant) -> Self {
        Self { judged_at: now, totals: Default::default(), lifted_until: now }
    }

    fn stands(&self, now: Instant) -> bool {
        now >= self.lifted_until
    }

    fn report(&mut self, now: Instant, side: Side, times: Times) {
        let total = &mut self.totals[side as usize];
        (total.ran, total.waited) = (total.ran + times.ran, total.waited + times.waited);
        if now < self.judged_at + JUDGE_EVERY {
            return;
        }
        // Lifting the border shortens the waits, which is no reason to put it back.
        let strictness = if self.stands(now) { 1.0 } else { 0.6 };
        let is_crowded = |side: Side| {
            let Times { ran, waited } = self.totals[side as usize];
            waited > ran.mul_f32(strictness * side.patience()).max(LEAST_WAIT)
        };
        if is_crowded(Side::Live) || is_crowded(Side::Background) {
            self.lifted_until = now + LIFT_FOR;
        }
        (self.judged_at, self.totals) = (now, Default::default());
    }
}

#[derive(Clone, Copy, Default)]
struct Times {
    ran: Duration,
    /// Ready to run, but not running.
    waited: Duration,
}

impl Times {
    fn of_this_thread() -> Option<Self> {
        let figures = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut figures = figures.split(' ').map(|nanos| nanos.parse().ok().map(Duration::from_nanos));
        Some(Self { ran: figures.next()??, waited: figures.next()?? })
    }

    fn since(self, earlier: Self) -> Self {
        Self { ran: self.ran.saturating_sub(earlier.ran), waited: self.waited.saturating_sub(earlier.waited) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_border_is_lifted_while_a_side_is_crowded_and_put_back_when_there_is_room() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut border = Border::new(start);
        let mut stands_after = |at, side, ran, waited| {
            border.report(start + ms(at), side, Times { ran: ms(ran), waited: ms(waited) });
            border.stands(start + ms(at))
        };
        assert!(stands_after(300, Side::Live, 1, 10), "one wait on an idle host says nothing");
        assert!(stands_after(600, Side::Background, 100, 120));
        assert!(!stands_after(900, Side::Live, 100, 120));
        assert!(!stands_after(3000, Side::Live, 100, 60));
        assert!(!stands_after(5000, Side::Live, 100, 10), "it was still busy two seconds ago");
        assert!(stands_after(6100, Side::Live, 100, 10));
    }
}
