//! What the lab's own threads use, so that a run shows what the lab cost and how close it came to saturation.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use statite_emulator::IdleTimes;

/// Threads are named after their group. Any other is counted as `other`.
const GROUPS: [&str; 7] = ["relay-live", "relay-bulk", "load", "check", "disk-core", "bare-path", "station"];

/// The threads that do one kind of work, while load was offered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadGroup {
    pub threads: u32,
    /// Processor time divided by elapsed time.
    pub cores: f64,
    /// The same without polling that found nothing to do.
    pub busy_cores: f64,
    /// The share of its time for which the busiest thread worked. Near 1, the lab is the bottleneck.
    pub busiest: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadGroups(pub BTreeMap<String, ThreadGroup>);

impl ThreadGroups {
    pub(crate) fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(name, group)| self.add(&name, group));
    }

    fn add(&mut self, name: &str, more: ThreadGroup) {
        let group = self.0.entry(name.to_owned()).or_default();
        group.threads += more.threads;
        group.cores += more.cores;
        group.busy_cores += more.busy_cores;
        group.busiest = group.busiest.max(more.busiest);
    }
}

/// The clocks of all this process's threads at one moment.
pub(crate) struct Reading {
    at: Instant,
    threads: BTreeMap<i32, Times>,
}

#[derive(Clone, Copy, Default)]
struct Times {
    group: &'static str,
    run: Duration,
    idle: Duration,
}

impl Reading {
    pub fn take(idle_times: &IdleTimes) -> Self {
        let read = |entry: fs::DirEntry| {
            let thread = entry.file_name().to_str()?.parse().ok()?;
            let name = fs::read_to_string(entry.path().join("comm")).ok()?;
            let group = GROUPS.into_iter().find(|group| name.starts_with(group)).unwrap_or("other");
            let run = statite_sys::time_run_by(thread)?;
            Some((thread, Times { group, run, idle: idle_times.of(thread).unwrap_or_default() }))
        };
        let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        Self { at: Instant::now(), threads: entries.filter_map(read).collect() }
    }

    /// Threads that have ended in between are left out.
    pub fn since(&self, earlier: &Self) -> ThreadGroups {
        let span = (self.at - earlier.at).max(Duration::from_nanos(1));
        let mut groups = ThreadGroups::default();
        for (thread, now) in &self.threads {
            let before = earlier.threads.get(thread).copied().unwrap_or_default();
            let cores = now.run.saturating_sub(before.run).div_duration_f64(span);
            // Idle time is elapsed time, so it includes waits for the core. Those waits affect work and polling
            // equally.
            let idle = now.idle.saturating_sub(before.idle).div_duration_f64(span).min(1.0);
            let busy_cores = cores * (1.0 - idle);
            groups.add(now.group, ThreadGroup { threads: 1, cores, busy_cores, busiest: busy_cores });
        }
        groups
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_is_processor_time_but_not_work() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let reading = |at, threads: &[(i32, &'static str, u32, u32)]| Reading {
            at: start + at * second,
            threads: (threads.iter())
                .map(|&(id, group, run, idle)| (id, Times { group, run: run * second, idle: idle * second }))
                .collect(),
        };
        let before = reading(2, &[(1, "load", 2, 2), (2, "load", 2, 1)]);
        let after = reading(6, &[(1, "load", 6, 5), (2, "load", 6, 3), (3, "check", 1, 0)]);
        let ThreadGroups(groups) = after.since(&before);
        assert_eq!(groups["load"], ThreadGroup { threads: 2, cores: 2.0, busy_cores: 0.75, busiest: 0.5 });
        assert_eq!(groups["check"], ThreadGroup { threads: 1, cores: 0.25, busy_cores: 0.25, busiest: 0.25 });
    }
}
