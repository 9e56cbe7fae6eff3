//! Whether this machine can hold a scenario, asked before anything starts.

use std::fs;
use std::path::Path;

use nix::sys::statvfs::statvfs;
use statite_protocol::Settings;

use crate::error::{Doing, Error};
use crate::fleet::Layout;
use crate::scenario::{Scenario, SessionPlan};

const MIB: u64 = 1 << 20;
const IDLE_HOST_BYTES: u64 = 16 * MIB;
/// Three voters and a member that is joining.
const MEMBERS: u64 = 4;

/// An estimate, in bytes.
#[derive(Debug, PartialEq)]
struct Needs {
    memory: u64,
    logs: u64,
    bases: u64,
}

impl Needs {
    /// Hosts are spread to even out their load, so a machine's share is proportional to its number of processes.
    /// A machine with a cell of its own has all the copies of its sessions.
    fn of(scenario: &Scenario, sessions: &[SessionPlan], layout: &Layout, machine: usize) -> Self {
        let (own, here) = (
            Vec::from_iter(layout.sessions_on(machine, sessions).map(|(_, plan)| plan)),
            layout.processes_on(machine).count(),
        );
        let (sessions, processes) = match layout.has_a_cell_per_machine() {
            true => (own.clone(), here),
            false => (sessions.iter().collect(), layout.process_count()),
        };
        let mut needs = Self { memory: processes as u64 * IDLE_HOST_BYTES, logs: 0, bases: 0 };
        for SessionPlan { load, site, .. } in &sessions {
            let state = load.state_bytes_after(load.active_during(scenario.duration));
            // One copy for each member, and one for a base that is being written.
            needs.memory += (MEMBERS + 1) * state;
            needs.bases += (MEMBERS + 1) * (state as f64 * load.incompressible) as u64;
            // A process holds its cell's share of a site's sessions, and the more it holds, the shorter their logs.
            let neighbours = sessions.iter().filter(|other| other.site == *site).count();
            let longest =
                Settings::default().longest_log_bytes(state, neighbours / usize::from(scenario.hosts.cells));
            let offered = (load.bytes_per_second() * scenario.duration.as_secs_f64()) as u64;
            needs.logs += MEMBERS * offered.min(longest);
        }
        let part = |all: u64| all / processes.max(1) as u64 * here as u64;
        let references: u64 = own.iter().map(|plan| plan.load.state_bytes()).sum();
        Self { memory: part(needs.memory) + references, logs: part(needs.logs), bases: part(needs.bases) }
    }
}

pub(crate) fn check(
    scenario: &Scenario,
    sessions: &[SessionPlan],
    layout: &Layout,
    machine: usize,
) -> Result<(), Error> {
    let needs = Needs::of(scenario, sessions, layout, machine);
    if let Some(available) = available_memory() {
        fits("memory".into(), needs.memory, available, "")?;
    }
    let [logs, bases] = scenario.lab.data_parents();
    let [on_logs, on_bases] = [&logs, &bases].map(|directory| {
        let existing = directory.ancestors().find(|directory| directory.exists()).unwrap_or(Path::new("/"));
        statvfs(existing).doing(format_args!("ask for the space in {}", directory.display()))
    });
    let (on_logs, on_bases) = (on_logs?, on_bases?);
    let shared = if on_logs.filesystem_id() == on_bases.filesystem_id() { needs.bases } else { 0 };
    for (directory, needed, space) in [(logs, needs.logs + shared, on_logs), (bases, needs.bases, on_bases)] {
        let hint = ", or name other directories with `--set lab.log_dir=DIR` and `--set lab.base_dir=DIR`";
        let available = space.blocks_available() * space.fragment_size();
        fits(format!("disk in {}", directory.display()), needed, available, hint)?;
    }
    Ok(())
}

fn fits(what: String, needed: u64, available: u64, hint: &'static str) -> Result<(), Error> {
    if needed <= available {
        return Ok(());
    }
    Err(Error::TooLarge { what, needed_mib: needed / MIB, available_mib: available / MIB, hint })
}

/// What the kernel could give without swapping, within the limit of the container if there is one.
fn available_memory() -> Option<u64> {
    let meminfo = fs::read_to_string("/proc/meminfo").ok()?;
    let line = meminfo.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    let kib: u64 = line.split_whitespace().next()?.parse().ok()?;
    let limit =
        fs::read_to_string("/sys/fs/cgroup/memory.max").ok().and_then(|text| text.trim().parse().ok());
    Some((kib << 10).min(limit.unwrap_or(u64::MAX)))
}
