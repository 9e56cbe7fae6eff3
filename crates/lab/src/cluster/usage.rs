//! What the operating system says that a process uses.

use std::fs;
use std::time::Duration;

use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::{Pid, SysconfVar, sysconf};
use serde::{Deserialize, Serialize};

/// Of one host, or summed over several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Since the run began, processes that have been killed included.
    pub cpu_s: f64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Belongs to the machine, and to no one host.
    #[serde(default)]
    #[serde(alias = "scrap_bytes")]
    pub file_pool_bytes: u64,
    pub open_files: u64,
}

impl std::iter::Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            cpu_s: a.cpu_s + b.cpu_s,
            memory_bytes: a.memory_bytes + b.memory_bytes,
            disk_bytes: a.disk_bytes + b.disk_bytes,
            file_pool_bytes: a.file_pool_bytes + b.file_pool_bytes,
            open_files: a.open_files + b.open_files,
        })
    }
}

/// User and kernel time of all threads, those that have ended included. It can be read until the
/// process is reaped.
pub(crate) fn cpu(pid: Pid) -> Duration {
    clock_getcpuclockid(pid).and_then(clock_gettime).map_or(Duration::ZERO, Duration::from)
}

pub(super) fn resident_bytes(pid: Pid) -> Option<u64> {
    // Unlike `smaps`, this takes no lock that the process could be waiting for.
    let pages: u64 =
        fs::read_to_string(format!("/proc/{pid}/statm")).ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * sysconf(SysconfVar::PAGE_SIZE).ok()?? as u64)
}

pub(super) fn open_files(pid: Pid) -> Option<u64> {
    Some(fs::read_dir(format!("/proc/{pid}/fd")).ok()?.count() as u64)
}
