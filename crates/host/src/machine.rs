//! The machine's memory, disks and cores. They are a host's limits unless it is configured with others.

use std::path::Path;
use std::time::Instant;
use std::{fs, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity};
use statite_protocol::{Cores, Limits};
use statite_store::Disk;

/// Sets each limit that was not configured to what the machine has. Processes that share a machine each see all of it.
pub(crate) fn cap(limits: &mut Limits, disk: &dyn Disk, [logs, bases]: [&Path; 2]) {
    let memory = rustix::system::sysinfo();
    let memory = (memory.totalram as u64).saturating_mul(memory.mem_unit.into());
    let container = container_memory(|path| fs::read_to_string(path).ok());
    for (limit, has) in [
        (&mut limits.memory_bytes, Some(container.map_or(memory, |most| most.min(memory)))),
        (&mut limits.log_disk_bytes, disk.capacity(logs)),
        (&mut limits.base_disk_bytes, disk.capacity(bases)),
    ] {
        if *limit == u64::MAX {
            *limit = has.unwrap_or(u64::MAX);
        }
    }
}

/// The usual soft limit of 1,024 is too few for a host with hundreds of sessions.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

pub(crate) fn open_file_limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The least limit of this process's control group and those above it, under either version of control groups.
fn container_memory(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let least_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            _ if controllers.split(',').any(|it| it == "memory") => "memory.limit_in_bytes",
            _ => return None,
        };
        let limit = |group| read(&Path::new("/sys/fs/cgroup").join(controllers).join(group).join(file));
        Path::new(group).ancestors().filter_map(|group| limit(group)?.trim().parse().ok()).min()
    };
    read(Path::new("/proc/self/cgroup"))?.lines().filter_map(least_of).min()
}

/// Counts the cores that this process may use, and those that nothing is using.
pub(crate) struct CoreCounter {
    allowed: CpuSet,
    /// Fewer than are allowed, if a container has a quota.
    total: f32,
    /// The allowed cores' idle seconds at the last count.
    last: Option<(Instant, f64)>,
}

impl CoreCounter {
    /// Call this before any thread's affinity is narrowed.
    pub fn new() -> Self {
        let total = thread::available_parallelism().map_or(f32::INFINITY, |cores| cores.get() as f32);
        Self { allowed: sched_getaffinity(None).unwrap_or_default(), total, last: None }
    }

    /// The idle cores are a mean since the last count. If they cannot be counted, none is taken to be idle.
    pub fn count(&mut self) -> Cores {
        let statistics = fs::read_to_string("/proc/stat").unwrap_or_default();
        let ticks = idle_ticks(&statistics, |core| core < CpuSet::MAX_CPU && self.allowed.is_set(core));
        let seconds = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
        let last = self.last.replace((Instant::now(), seconds));
        let idle = last.map_or(0.0, |(then, before)| (seconds - before) / then.elapsed().as_secs_f64());
        Cores { total: self.total, idle: idle.max(0.0) as f32 }
    }
}

/// Sums the idle time of some cores in the text of `/proc/stat`. Waiting for a disk counts as idle. Work at a low
/// priority does not, because it gets a share of even a fully loaded machine.
fn idle_ticks(statistics: &str, is_allowed: impl Fn(usize) -> bool) -> u64 {
    let of_core = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let idle = times.split_whitespace().skip(3).take(2).filter_map(|it| it.parse::<u64>().ok());
        is_allowed(core.parse().ok()?).then(|| idle.sum::<u64>())
    };
    statistics.lines().filter_map(of_core).sum()
}

#[cfg(test)]
mod tests {
    use statite_store::RealDisk;

    use super::*;

    #[test]
    fn only_the_allowed_cores_idle_time_counts() {
        let statistics =
            "cpu  9 9 9 900 90 9\ncpu0 1 1 1 100 10 1\ncpu1 2 2 2 200 20 2\ncpu2 3 3 3 300 30 3\nctxt 5";
        assert_eq!(idle_ticks(statistics, |core| core != 1), 440);
    }

    #[test]
    fn a_containers_limit_is_found_under_either_version_of_control_groups() {
        for (groups, file) in [
            ("0::/pod/app", "pod/memory.max"),
            ("5:cpu,cpuacct:/pod\n4:memory:/pod/app\n0::/pod", "memory/pod/app/memory.limit_in_bytes"),
            ("4:memory:/docker/1f", "memory/memory.limit_in_bytes"),
        ] {
            let read = |path: &Path| match path.strip_prefix("/sys/fs/cgroup") {
                Ok(path) => (path == Path::new(file)).then(|| "4096\n".to_owned()),
                Err(_) => Some(groups.to_owned()),
            };
            assert_eq!(container_memory(read), Some(4096), "{groups}");
        }
    }

    #[test]
    fn limits_that_are_not_given_are_the_machines() {
        let (mut limits, here) = (Limits { base_disk_bytes: 7, ..Limits::default() }, Path::new("."));
        cap(&mut limits, &RealDisk, [here; 2]);
        assert!(limits.memory_bytes < 1 << 50 && limits.log_disk_bytes < u64::MAX, "{limits:?}");
        assert_eq!(limits.base_disk_bytes, 7);
    }
}
