//! Reading and setting the cores that a thread may run on.

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

pub(super) fn given_cores() -> Vec<usize> {
    let given = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| given.is_set(core)).collect()
}

pub(super) fn confine(thread: Option<Pid>, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(thread, &set).ok();
}
