//! Which of this machine's cores the lab keeps for its own timekeeping.
//!
//! A thread that sleeps wakes late, and whoever wakes it pays for the interrupt. Both would be put
//! down to the system under test. So where there are cores to spare, the threads that relay live
//! packets and offer inputs each get one to themselves and poll, and all else keeps off them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};
use statite_sky::Sky;

use crate::scenario::{Scenario, SessionPlan};

/// With fewer, polling would take cores that hosts need.
const CORES_TO_SPARE: usize = 16;
/// The inputs a second that one thread offers, or relays all the packets for, while idle most of
/// the time. It must be, or one session's work would often wait behind another's.
const INPUTS_PER_LOAD_THREAD: f64 = 24_000.0;
const INPUTS_PER_RELAY_THREAD: f64 = 16_000.0;

/// Dropping it gives the cores back.
#[derive(Default)]
pub(crate) struct Cores {
    /// One for each of the relay's live threads. Empty if they sleep.
    pub relay: Vec<usize>,
    /// One for each load thread. Empty if they sleep.
    pub load: Vec<usize>,
    /// The one that takes the disk's interrupts, if it is kept from the hosts.
    pub disk: Option<usize>,
    reservation: Option<Reservation>,
}

struct Reservation {
    thread: Pid,
    allowed: CpuSet,
    /// A name that only one process can hold, so that two labs never poll on the same cores.
    _claim: UnixDatagram,
}

impl Cores {
    /// Threads and processes that the caller starts from now on stay off the reserved cores.
    pub fn reserve(scenario: &Scenario, sky: &Sky) -> Self {
        Self::try_reserve(scenario, sky).unwrap_or_default()
    }

    fn try_reserve(scenario: &Scenario, sky: &Sky) -> Option<Self> {
        // This heeds a container's quota, which the set of allowed cores does not.
        let usable = std::thread::available_parallelism().ok()?.get();
        let (relay, load) = polling_threads(scenario, &scenario.session_plans(sky), usable)?;
        let allowed = sched_getaffinity(None).ok()?;
        let mut others: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        // A disk's interrupts often all go to one core, which then also sends it every flush. Whatever
        // ran there would delay every host's syncs, so that core is kept for the disk.
        let interrupts = device_interrupts(&std::fs::read_to_string("/proc/interrupts").unwrap_or_default());
        others.sort_by_key(|core| Reverse(interrupts.get(core).copied()));
        let disk = others.remove(0);
        let mut take = |count: usize| {
            let left = others.len().checked_sub(count.max(1)).filter(|&left| left > 0)?;
            Some(others.split_off(left))
        };
        let (relay, load) = (take(relay)?, take(load)?);
        let _claim =
            UnixDatagram::bind_addr(&SocketAddr::from_abstract_name("statite-lab-cores").ok()?).ok()?;
        keep_to(&others).ok()?;
        let reservation = Reservation { thread: gettid(), allowed, _claim };
        Some(Self { relay, load, disk: Some(disk), reservation: Some(reservation) })
    }

    /// How many threads should offer so many inputs a second.
    pub fn load_threads(&self, scenario: &Scenario, rate: f64) -> usize {
        match self.load.len() {
            0 => scenario.lab.load_threads.unwrap_or(threads_for(rate, INPUTS_PER_LOAD_THREAD)).max(1),
            reserved => reserved,
        }
    }
}

impl Drop for Cores {
    fn drop(&mut self) {
        if let Some(Reservation { thread, allowed, .. }) = &self.reservation {
            let _ = sched_setaffinity(Some(*thread), allowed);
        }
    }
}

/// How many relay and load threads poll on a machine with so many cores. `None` if they sleep.
pub(crate) fn polling_threads(
    scenario: &Scenario,
    plans: &[SessionPlan],
    usable: usize,
) -> Option<(usize, usize)> {
    let (lab, rate) = (&scenario.lab, plans.iter().map(|plan| plan.load.input_rate()).sum());
    let relay = lab.live_threads.unwrap_or(threads_for(rate, INPUTS_PER_RELAY_THREAD).min(usable / 5));
    let load = lab.load_threads.unwrap_or(threads_for(rate, INPUTS_PER_LOAD_THREAD).min(usable / 8));
    let polls = lab.poll.unwrap_or(scenario.expect.timing && usable >= CORES_TO_SPARE && rate > 0.0);
    polls.then_some((relay, load.min(plans.len())))
}

/// Confines the calling thread.
pub(crate) fn keep_to(cores: &[usize]) -> rustix::io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set)
}

fn threads_for(rate: f64, each: f64) -> usize {
    (rate / each).ceil() as usize
}

/// How many each core has had, from the text of `/proc/interrupts`. Devices' rows have numbers.
fn device_interrupts(table: &str) -> BTreeMap<usize, u64> {
    let mut rows = table.lines().map(str::split_whitespace);
    let heads = rows.next().into_iter().flatten();
    let cores: Vec<usize> = heads.filter_map(|head| head.strip_prefix("CPU")?.parse().ok()).collect();
    let mut counts = BTreeMap::new();
    for mut row in rows {
        if row.next().is_some_and(|label| label.starts_with(|first: char| first.is_ascii_digit())) {
            for (&core, count) in cores.iter().zip(row) {
                *counts.entry(core).or_default() += count.parse().unwrap_or(0);
            }
        }
    }
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_devices_count_and_offline_cores_have_no_column() {
        let table = "      CPU0  CPU2
                      36:    5   900  PCI-MSIX 1-edge virtio1-req.0
                      38:    7     0  PCI-MSIX 1-edge virtio2-input.0
                     LOC: 4000  4000  Local timer interrupts";
        assert_eq!(device_interrupts(table), BTreeMap::from([(0, 12), (2, 900)]));
    }
}
