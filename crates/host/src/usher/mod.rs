//! Gives a busy live thread a core of its own, while the machine has room.
//!
//! Linux often wakes a thread onto a busy core though others are idle, and every input waits for a live
//! thread five times over. So the usher claims a core for it, under a name that all processes can see, and
//! keeps the process's other threads off every core that is claimed. All of this is a hint to the
//! scheduler, and whatever fails is left undone.

mod lookout;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use statite_membrane::{Slices, prefer, time_run_by};

use self::lookout::Lookout;

/// With fewer, none can be spared.
const LEAST_CORES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The same on a host that has nothing to do.
const DOZE: Duration = Duration::from_secs(2);
/// The share of the time that a live thread must be running to keep its claim. Making one takes twice that.
const BUSY: f32 = 0.06;
/// The same for how much of the time the cores that cannot be claimed must be idle.
const ROOM: f32 = 0.1;

/// Keeps the calling thread off the cores that hosts which were given the same ones may claim.
pub fn keep_off_live_cores() {
    confine(None, divide(&given_cores()).1);
}

/// The process must be one host's alone.
pub(crate) fn start(live: Pid) -> io::Result<()> {
    let cores = given_cores();
    if !divide(&cores).0.is_empty() {
        thread::Builder::new().name("usher".into()).spawn(move || serve(live, &cores))?;
    }
    Ok(())
}

fn serve(live: Pid, cores: &[usize]) -> Option<()> {
    let (claimable, others) = divide(cores);
    let mut claims = Claims::new("statite-core", claimable);
    let (mut looked_at, mut ran, mut idle) = (Instant::now(), Duration::ZERO, None);
    let (mut seated, mut pause) = ((None, cores.to_vec()), DOZE);
    let mut lookout = Lookout::new(live)?;
    prefer(Slices::Short);
    loop {
        match &seated {
            (Some(own), open) => lookout.watch(pause, *own, open),
            (None, _) => thread::sleep(pause),
        }
        let span = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
        let ran_before = std::mem::replace(&mut ran, time_run_by(live.as_raw_nonzero().get())?);
        let busy = (ran - ran_before).div_duration_f32(span);
        let is_dozing = busy < BUSY / 20.0 && claims.own().is_none();
        pause = if is_dozing { DOZE } else { LOOK_EVERY };
        let table = if is_dozing { None } else { fs::read_to_string("/proc/stat").ok() };
        let idle_before = std::mem::replace(&mut idle, table.map(|table| idle_time(&table, others)));
        let Some((now, before)) = idle.zip(idle_before) else { continue };

        claims.review(busy, now.saturating_sub(before).div_duration_f32(span));
        let seating = (claims.own(), cores.iter().copied().filter(|&core| !claims.is_taken(core)).collect());
        if seating != seated {
            seated = seating;
            let (own, open) = &seated;
            for thread in threads() {
                confine(Some(thread), if thread == live && own.is_some() { own.as_slice() } else { open });
            }
        }
    }
}

struct Claims<'a> {
    prefix: &'a str,
    claimable: &'a [usize],
    /// The socket holds the core's name, so the claim ends with the process however that ends.
    held: Option<(usize, UnixDatagram)>,
}

impl<'a> Claims<'a> {
    fn new(prefix: &'a str, claimable: &'a [usize]) -> Self {
        Self { prefix, claimable, held: None }
    }

    fn own(&self) -> Option<usize> {
        self.held.as_ref().map(|&(core, _)| core)
    }

    fn is_taken(&self, core: usize) -> bool {
        let answers = || UnixDatagram::unbound()?.connect_addr(&self.name(core)?);
        self.claimable.contains(&core) && answers().is_ok()
    }

    /// `busy` and `room` are shares of the time since the last review.
    fn review(&mut self, busy: f32, room: f32) {
        let held = self.held.take();
        let bar = if held.is_some() { 1.0 } else { 2.0 };
        let take = |&core: &usize| Some((core, UnixDatagram::bind_addr(&self.name(core).ok()?).ok()?));
        if busy > bar * BUSY && room > bar * ROOM {
            self.held = held.or_else(|| self.claimable.iter().find_map(take));
        }
    }

    fn name(&self, core: usize) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("{}-{core}", self.prefix))
    }
}

/// Into those that may be claimed, and the others.
fn divide(cores: &[usize]) -> (&[usize], &[usize]) {
    cores.split_at(if cores.len() < LEAST_CORES { 0 } else { cores.len() / 3 })
}

fn given_cores() -> Vec<usize> {
    let given = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
}

fn confine(thread: Option<Pid>, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(thread, &set).ok();
}

fn threads() -> impl Iterator<Item = Pid> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
}

/// The mean over `cores`, from the text of `/proc/stat`.
fn idle_time(table: &str, cores: &[usize]) -> Duration {
    const TICK: Duration = Duration::from_millis(10);
    let idle = |row: &str| {
        let mut words = row.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(|core| cores.contains(core))?;
        // Waiting for a disk is idle too.
        words.skip(3).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()
    };
    TICK.mul_f64(table.lines().filter_map(idle).sum::<u64>() as f64 / cores.len() as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(claims: &mut Claims, busy: f32, room: f32) -> Option<usize> {
        claims.review(busy, room);
        claims.own()
    }

    #[test]
    fn busy_live_threads_each_get_a_core_until_none_is_left_to_claim() {
        let prefix = format!("statite-test-{}-each", std::process::id());
        let [mut a, mut b, mut c] = [(); 3].map(|()| Claims::new(&prefix, &[4, 5]));
        assert_eq!(after(&mut a, 0.01, 0.5), None);
        assert_eq!([&mut a, &mut b, &mut c].map(|host| after(host, 0.3, 0.5)), [Some(4), Some(5), None]);
        assert!(c.is_taken(4) && !c.is_taken(6));
        drop(a);
        assert_eq!(after(&mut c, 0.3, 0.5), Some(4));
    }

    #[test]
    fn a_full_machine_takes_the_core_back_until_it_has_clearly_more_room() {
        let prefix = format!("statite-test-{}-full", std::process::id());
        let mut host = Claims::new(&prefix, &[0]);
        let claimed = [0.5, 0.15, 0.05, 0.15, 0.25].map(|room| after(&mut host, 0.3, room).is_some());
        assert_eq!(claimed, [true, true, false, false, true]);
    }

    #[test]
    fn idle_time_is_read_for_the_given_cores_only() {
        let table = "cpu  9 9 9 999 9\ncpu0 9 9 9 500 9\ncpu1 9 9 9 30 10 9\ncpu2 9 9 9 20 0 9\nintr 1";
        assert_eq!(idle_time(table, &[1, 2]), Duration::from_millis(300));
    }
}
