//! Giving apps' memory back to the system, on a thread that nobody waits for.
//!
//! Fresh pages are the largest cost of a base, and sessions move at about the same time. So the last few regions are kept
//! for some seconds, to be overwritten by the next cut or the next base that arrives.
//!
//! Some virtual machines hand freed pages to their hypervisor, and send and receive nothing while it takes
//! them: about 20 ms for 256 MiB. A host on such a machine can keep all regions instead, and free them at a steady rate.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use statite_sys::{Slices, prefer};

use super::{Disused, Region};

/// One huge page. Smaller regions are freed at once.
pub(crate) const STEP: usize = 2 << 20;
/// A closed session's memory must be freed within 25 s, and its copies can come here after 20.
const KEEP_FOR: Duration = Duration::from_secs(3);
/// The next cut is taken while the last is still being sent, so a busy donor needs two.
const MOST_KEPT: usize = 2;

static IS_PACED: AtomicBool = AtomicBool::new(false);
static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog(VecDeque::new()));
static ADDED: Condvar = Condvar::new();

/// From now on this process frees at most so many MiB of apps' memory a second. The kernel may still
/// take all that is waiting if it runs short.
pub fn pace_release(mib_per_second: NonZeroU32) -> io::Result<()> {
    let pause = Duration::from_secs(STEP as u64 >> 20) / mib_per_second.get();
    let drain = move || {
        prefer(Slices::Long);
        loop {
            let waiting = ADDED.wait_while(backlog(), |backlog| backlog.0.is_empty());
            waiting.unwrap_or_else(PoisonError::into_inner).release_step();
            thread::sleep(pause);
        }
    };
    if !IS_PACED.swap(true, Relaxed) {
        thread::Builder::new().name("release".into()).spawn(drain)?;
    }
    Ok(())
}

/// Freeing 256 MiB of small pages takes 50 ms, and the caller may be running turns or pacing packets.
pub(crate) fn retire(region: Region) {
    statite_sys::spawn("release", move || {
        prefer(Slices::Long);
        let disused = Disused::new(region);
        backlog().0.push_back(disused);
        if IS_PACED.load(Relaxed) {
            return ADDED.notify_one();
        }
        free_surplus();
        statite_sys::spawn_after(KEEP_FOR, "release", free_surplus);
    });
}

fn free_surplus() {
    prefer(Slices::Long);
    let surplus = backlog().take_surplus(Instant::now());
    // The lock is not held for this.
    drop(surplus);
}

/// A region of up to about this length, which may hold another session's bytes. The caller must overwrite all of them.
pub(crate) fn reuse(most_bytes: usize) -> io::Result<Region> {
    let kept = backlog().take(most_bytes);
    kept.map_or_else(|| Region::new(0), Ok)
}

fn backlog() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The oldest first.
struct Backlog(VecDeque<Disused>);

impl Backlog {
    fn release_step(&mut self) {
        if self.0.front_mut().is_some_and(|oldest| oldest.release(STEP) == 0) {
            self.0.pop_front();
        }
    }

    fn take_surplus(&mut self, now: Instant) -> Vec<Disused> {
        let old = self.0.iter().rposition(|region| region.since + KEEP_FOR <= now).map_or(0, |last| last + 1);
        self.0.drain(..old.max(self.0.len().saturating_sub(MOST_KEPT))).collect()
    }

    /// The newest has lost the fewest pages. One that is much too large would free the rest all at once.
    fn take(&mut self, most_bytes: usize) -> Option<Region> {
        let newest = self.0.iter().rposition(|region| region.size() <= most_bytes + most_bytes / 16)?;
        self.0.remove(newest).map(Disused::into_region)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn backlog_of(steps: &[usize]) -> Backlog {
        Backlog(steps.iter().map(|steps| Disused::new(Region::new(steps * STEP).unwrap())).collect())
    }

    #[test]
    fn the_oldest_region_is_freed_a_step_at_a_time() {
        let mut backlog = backlog_of(&[3, 1]);
        let left = [(); 5].map(|()| {
            backlog.release_step();
            backlog.0.len()
        });
        assert_eq!(left, [2, 2, 1, 0, 0]);
    }

    #[test]
    fn only_the_newest_regions_are_kept_and_not_for_long() {
        let (before, mut backlog) = (Instant::now(), backlog_of(&[1, 2, 3]));
        let mut freed = |now| Vec::from_iter(backlog.take_surplus(now).iter().map(|it| it.size() / STEP));
        assert_eq!((freed(before), freed(Instant::now() + KEEP_FOR)), (vec![1], vec![2, 3]));
    }

    #[test]
    fn a_cut_gets_the_newest_region_that_is_not_too_large_and_can_write_all_of_it() {
        let mut backlog = backlog_of(&[2, 1, 4]);
        backlog.release_step();
        let mut taken = [(); 3].map(|()| backlog.take(3 * STEP));
        assert_eq!(
            taken.each_ref().map(|it| it.as_ref().map(|it| it.len() / STEP)),
            [Some(1), Some(2), None]
        );
        for region in taken.iter_mut().flatten() {
            region.fill(7);
            assert!(region.iter().all(|&byte| byte == 7));
        }
    }
}
