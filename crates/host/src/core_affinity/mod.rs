//! Gives a busy live thread a core of its own, while the machine has room.
//!
//! Linux often wakes a thread on a busy core while others are idle, and each input waits for a live thread five
//! times on its way. So the affinity thread [`claims`] a core for the live thread, keeps the process's other
//! threads off all claimed cores, and runs a [`stall_watchdog`] in case other work takes the core. This is only
//! an optimisation, so errors are ignored.

mod claims;
mod cpu_set;
mod stall_watchdog;

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::thread::Pid;
use statite_sys::{Slices, prefer, time_run_by};

use self::claims::Claims;
use self::cpu_set::{confine, given_cores};
use self::stall_watchdog::StallWatchdog;
use crate::machine::idle_ticks;

/// On a machine with fewer cores, none is claimed.
const LEAST_CORES: usize = 8;
const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The interval between reviews on an idle host.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// A live thread that runs for less than this share of the time counts as idle.
const IDLE_BELOW: f32 = 0.003;
// An idle host is not considered for a claim, so a thread that is busy enough for one must not count as idle.
const _: () = assert!(IDLE_BELOW < claims::LEAST_BUSY);

/// Keeps the calling thread off the cores that hosts with the same CPU affinity may claim.
pub fn keep_off_live_cores() {
    confine(None, divide(&given_cores()).1);
}

/// This changes the affinity of every thread, so the process must run one host and nothing else.
pub(crate) fn start(live: Pid) -> io::Result<()> {
    let cores = given_cores();
    if !divide(&cores).0.is_empty() {
        thread::Builder::new().name("core-affinity".into()).spawn(move || serve(live, &cores))?;
    }
    Ok(())
}

fn serve(live: Pid, cores: &[usize]) -> Option<()> {
    let (claimable, others) = divide(cores);
    let mut claims = Claims::new("statite-core", claimable);
    let (mut reviewed_at, mut ran, mut idle) = (Instant::now(), Duration::ZERO, None);
    let (mut affinity, mut pause) = (Affinity { own: None, open: cores.to_vec() }, IDLE_INTERVAL);
    let mut watchdog = StallWatchdog::new(live)?;
    prefer(Slices::Short);
    loop {
        if claims.qualifies() {
            watchdog.watch(pause, affinity.home(), &affinity.open);
        } else {
            thread::sleep(pause);
        }
        let span = std::mem::replace(&mut reviewed_at, Instant::now()).elapsed();
        let ran_before = std::mem::replace(&mut ran, time_run_by(live.as_raw_nonzero().get())?);
        let busy = (ran - ran_before).div_duration_f32(span);
        let is_idle = busy < IDLE_BELOW && !claims.qualifies();
        pause = if is_idle { IDLE_INTERVAL } else { REVIEW_EVERY };
        let table = if is_idle { None } else { fs::read_to_string("/proc/stat").ok() };
        let idle_before = std::mem::replace(&mut idle, table.map(|table| idle_time(&table, others)));
        let Some((now, before)) = idle.zip(idle_before) else { continue };

        claims.review(busy, now.saturating_sub(before).div_duration_f32(span));
        let open = cores.iter().copied().filter(|&core| !claims.is_taken(core)).collect();
        let wanted = Affinity { own: claims.own(), open };
        if wanted != affinity {
            affinity = wanted;
            for thread in threads() {
                confine(Some(thread), if thread == live { affinity.home() } else { &affinity.open });
            }
        }
    }
}

#[derive(PartialEq)]
struct Affinity {
    own: Option<usize>,
    /// The cores that no host has claimed.
    open: Vec<usize>,
}

impl Affinity {
    /// Where the live thread runs.
    fn home(&self) -> &[usize] {
        if self.own.is_some() { self.own.as_slice() } else { &self.open }
    }
}

/// Splits the cores into those that may be claimed and the rest.
fn divide(cores: &[usize]) -> (&[usize], &[usize]) {
    cores.split_at(if cores.len() < LEAST_CORES { 0 } else { cores.len() / 3 })
}

fn threads() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

/// The mean over `cores`, from the text of `/proc/stat`.
fn idle_time(table: &str, cores: &[usize]) -> Duration {
    const TICK: Duration = Duration::from_millis(10);
    TICK.mul_f64(idle_ticks(table, |core| cores.contains(&core)) as f64 / cores.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_read_for_the_given_cores_only() {
        let table = "cpu  9 9 9 999 9\ncpu0 9 9 9 500 9\ncpu1 9 9 9 30 10 9\ncpu2 9 9 9 20 0 9\nintr 1";
        assert_eq!(idle_time(table, &[1, 2]), Duration::from_millis(300));
    }
}
