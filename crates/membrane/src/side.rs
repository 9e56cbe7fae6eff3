//! Gives a host's live thread a core of its own, while the machine has room.
//!
//! Linux often wakes a thread onto a busy core though others are idle, and every session on a host waits
//! for its live thread several times over. So a busy one claims a core, under a name that all processes
//! can see, and the threads that do the rest of the work keep off every core that is claimed. A machine
//! that is nearly full cannot afford that, so no claim is made while the other cores have no time to spare.

use std::cell::Cell;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::{Slices, prefer};

/// With fewer, none can be spared.
const LEAST_CORES: usize = 8;
const LOOK_EVERY: Duration = Duration::from_millis(50);
const JUDGE_EVERY: Duration = Duration::from_millis(250);
/// The share of the time that a live thread must be running to keep its claim. Making one takes twice that.
const BUSY: f32 = 0.06;
/// The same for how much of their time the other cores must be idle.
const ROOM: f32 = 0.1;

/// The process's cores. They are read by the first thread to take a side, before any is confined.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let given = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
});

static SEATING: LazyLock<Mutex<Seating>> =
    LazyLock::new(|| Seating::new(Instant::now(), "statite-core").into());

thread_local!(static PLACE: Cell<Option<Place>> = const { Cell::new(None) });

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    /// The one thread that all of a host's sessions share.
    Live,
    /// Other work that a client is waiting for.
    Urgent,
    Background,
}

impl Side {
    /// Puts this thread on this side. It must then be called often, or [`give_way`](crate::give_way) must.
    /// Like any hint to the scheduler, it may do nothing.
    pub fn take(self) {
        if PLACE.get().is_none() {
            prefer(if self == Self::Background { Slices::Long } else { Slices::Short });
            PLACE.set(Some(Place { side: self, look_at: Instant::now(), cores: None }));
        }
        look_around();
    }

    /// The live thread may now sleep for long, so it gives up its core.
    pub fn retire_live() {
        SEATING.lock().claim = None;
    }
}

/// One thread's.
#[derive(Clone, Copy)]
struct Place {
    side: Side,
    look_at: Instant,
    /// Unknown at first, since a thread starts with the cores of whichever made it.
    cores: Option<CpuSet>,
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
    // The live thread must not wait for the lock, and can as well report next time.
    let Some(mut seating) = SEATING.try_lock() else { return };
    if place.side == Side::Live {
        seating.live_ran = time_run();
    } else if now >= seating.judged_at + JUDGE_EVERY {
        let (claimable, others) = CORES.split_at(CORES.len() / 3);
        let idle = idle_time(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), others);
        seating.judge(now, idle, claimable);
    }
    let mut cores = CpuSet::new();
    seating.cores_for(place.side, &CORES).for_each(|core| cores.set(core));
    drop(seating);

    PLACE.set(Some(Place { cores: Some(cores), ..place }));
    if place.cores != Some(cores) {
        sched_setaffinity(None, &cores).ok();
    }
}

/// The processor time that this thread has had.
pub fn time_run() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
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

/// One process's.
struct Seating {
    /// What claims' names begin with.
    prefix: &'static str,
    live_ran: Duration,
    judged_at: Instant,
    /// How long the live thread had run by then, and the other cores had been idle.
    judged_by: (Duration, Duration),
    /// The socket holds the core's name, and the claim ends with the process however that ends.
    claim: Option<(usize, UnixDatagram)>,
    claimed: Vec<usize>,
}

impl Seating {
    fn new(now: Instant, prefix: &'static str) -> Self {
        let (live_ran, judged_by, claim, claimed) = Default::default();
        Self { prefix, live_ran, judged_at: now, judged_by, claim, claimed }
    }

    fn cores_for(&self, side: Side, cores: &[usize]) -> impl Iterator<Item = usize> {
        let own = self.claim.as_ref().map(|&(core, _)| core).filter(|_| side == Side::Live);
        let is_open = move |core: &usize| own.map_or(!self.claimed.contains(core), |own| own == *core);
        cores.iter().copied().filter(is_open)
    }

    fn judge(&mut self, now: Instant, idle: Duration, claimable: &[usize]) {
        let span = now - std::mem::replace(&mut self.judged_at, now);
        let (ran_before, idle_before) = std::mem::replace(&mut self.judged_by, (self.live_ran, idle));
        let bar = if self.claim.is_some() { span } else { 2 * span };
        let is_busy = self.live_ran.saturating_sub(ran_before) > bar.mul_f32(BUSY);
        let has_room = idle.saturating_sub(idle_before) > bar.mul_f32(ROOM);

        let name = |core: usize| SocketAddr::from_abstract_name(format!("{}-{core}", self.prefix));
        let take = |&core: &usize| Some((core, UnixDatagram::bind_addr(&name(core).ok()?).ok()?));
        let held = self.claim.take();
        self.claim =
            (is_busy && has_room).then(|| held.or_else(|| claimable.iter().find_map(take))).flatten();

        let asker = UnixDatagram::unbound();
        let is_claimed = |&core: &usize| {
            asker.as_ref().is_ok_and(|asker| name(core).and_then(|name| asker.connect_addr(&name)).is_ok())
        };
        self.claimed = claimable.iter().copied().filter(is_claimed).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CORES: [usize; 6] = [0, 1, 2, 3, 4, 5];

    /// Passes a second, and returns where the live thread and the others may then run.
    fn after(seating: &mut Seating, ran_ms: u64, idle_ms: u64) -> [Vec<usize>; 2] {
        let ms = Duration::from_millis;
        seating.live_ran += ms(ran_ms);
        seating.judge(seating.judged_at + ms(1000), seating.judged_by.1 + ms(idle_ms), &CORES[..2]);
        [Side::Live, Side::Urgent].map(|side| seating.cores_for(side, &CORES).collect())
    }

    fn hosts<const N: usize>() -> [Seating; N] {
        let prefix = format!("statite-test-{}-{N}", std::process::id()).leak();
        [&*prefix; N].map(|prefix| Seating::new(Instant::now(), prefix))
    }

    #[test]
    fn busy_live_threads_each_get_a_core_until_none_is_left_to_claim() {
        let [mut a, mut b, mut c] = hosts();
        assert_eq!(after(&mut a, 10, 500), [CORES, CORES]);
        assert_eq!(after(&mut a, 300, 500), [&[0], &CORES[1..]]);
        assert_eq!(after(&mut b, 300, 500), [&[1], &CORES[2..]]);
        assert_eq!(after(&mut c, 300, 500), [&CORES[2..]; 2]);
        drop(a);
        assert_eq!(after(&mut c, 300, 500), [&[0], &CORES[2..]]);
    }

    #[test]
    fn a_full_machine_takes_the_core_back_until_it_has_clearly_more_room() {
        let [mut host] = hosts();
        let claims = [500, 150, 50, 150, 250].map(|idle| after(&mut host, 300, idle)[0] == [0]);
        assert_eq!(claims, [true, true, false, false, true]);
    }

    #[test]
    fn idle_time_is_read_for_the_given_cores_only() {
        let table = "cpu  9 9 9 999 9\ncpu0 9 9 9 500 9\ncpu1 9 9 9 30 10 9\ncpu2 9 9 9 20 0 9\nintr 1";
        assert_eq!(idle_time(table, &[1, 2]), Duration::from_millis(300));
    }
}
