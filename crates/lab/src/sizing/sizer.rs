//! Sums the processes' use by machine, and finds how many machines are enough.

use std::collections::BTreeMap;

use statite_sky::{ProcessId, Sky};

use super::timeline::Timeline;
use super::{Machine, Run, Traffic, Use, costs};
use crate::cluster::StationPlace;
use crate::cores;
use crate::error::Error;
use crate::fleet::{Layout, LoadForecast};
use crate::scenario::{ClientPath, Scenario, SessionPlan};

pub(super) const MOST_MACHINES: usize = 1000;
/// With fewer machines for hosts, losing one could take two members of a crew.
const LEAST_HOST_MACHINES: usize = 4;

pub(super) struct Sizer<'a> {
    pub scenario: &'a Scenario,
    pub sky: &'a Sky,
    pub plans: &'a [SessionPlan],
    pub timeline: Timeline,
    pub machine: Option<Machine>,
}

impl Sizer<'_> {
    pub fn alone(&self) -> Run {
        self.run(1, &Layout::alone(self.scenario, self.sky))
    }

    pub fn on_so_many(&self, machines: usize) -> Result<Run, Error> {
        let ground = self.scenario.fleet.ground_among(machines);
        match machines {
            1 => Ok(self.alone()),
            _ if ground < machines => {
                Ok(self.run(machines, &LoadForecast::of(self.scenario, self.sky).lay_out(machines, ground)))
            }
            _ => Err(Error::failed(
                "size the run",
                format!("{ground} of {machines} machines would be ground machines, leaving none for hosts"),
            )),
        }
    }

    pub fn on_fewest(&self, machine: &Machine) -> Option<Run> {
        let alone = self.alone();
        if self.scenario.fleet.outages.is_empty() && alone.fits(machine) {
            return Some(alone);
        }
        let load_forecast = LoadForecast::of(self.scenario, self.sky);
        let ground_fits = |&ground: &usize| {
            let homes = load_forecast.spread_sessions(ground);
            let stations = self.stations(&homes, None);
            (0..ground).all(|home| {
                machine.holds(&with_stations(self.ground_use(&homes, home, true), stations.get(&home), true))
            })
        };
        let ground = self.scenario.fleet.ground_machines.or_else(|| (1..MOST_MACHINES).find(ground_fits))?;
        // Adding a machine does not always help, so a size is accepted only if the next size fits too.
        let sizes = std::iter::successors(Some(LEAST_HOST_MACHINES), |size| Some(size + 1 + size / 20));
        let needed_at_least = machine.strain(&Use::mean(&self.sum_of(|_| true))).1 as usize;
        let sizes = sizes
            .skip_while(|&size| size < needed_at_least)
            .take_while(|size| ground + size <= MOST_MACHINES);
        let mut earlier = None;
        for run in sizes.map(|size| self.run(ground + size, &load_forecast.lay_out(ground + size, ground))) {
            match (run.hosts_fit(machine), earlier.take()) {
                (true, Some(earlier)) => return Some(earlier),
                (fits, _) => earlier = fits.then_some(run),
            }
        }
        earlier
    }

    pub fn run(&self, machines: usize, layout: &Layout) -> Run {
        let polling_cores = self.polling_cores().filter(|_| machines == 1).unwrap_or(0);
        let mut run = Run {
            machines,
            ground_machines: layout.ground,
            polling_cores,
            lab_cores: polling_cores as f64,
            busiest_pair_mbit: self.busiest_pair(layout),
            ..Run::default()
        };
        let stations = if layout.has_a_cell_per_machine() {
            (0..machines).flat_map(|cell| self.stations(&layout.sessions, Some(cell))).collect()
        } else {
            self.stations(&layout.sessions, None)
        };
        run.station_cores = stations.values().sum();
        let (mut with_hosts, mut without_hosts) = (Vec::new(), Vec::new());
        for machine in 0..machines {
            let (mut hosts, mut lab) =
                (self.hosts_use(layout, machine), self.ground_use(&layout.sessions, machine, machines > 1));
            if polling_cores > 0 {
                // Relaying and load have their own cores. That leaves the reference runs, of which the disk's core
                // takes one core's worth.
                hosts.iter_mut().for_each(|used| used.lab_cores = 0.0);
                let checking: f64 = self.plans.iter().map(|plan| costs::app_cores(&plan.load)).sum();
                lab.lab_cores = (checking - 1.0).max(0.0);
            }
            if machines > 1 {
                hosts.iter_mut().for_each(|used| used.system_cores = used.host_cores * costs::SYSTEM_TIME);
            }
            let mean = Use::mean(&hosts);
            run.cores += mean.host_cores;
            run.lab_cores += mean.lab_cores + lab.lab_cores;
            run.mean_memory_mib += mean.memory_mib;
            run.peak_memory_mib += Use::peak(hosts.iter().copied()).memory_mib;
            run.peak_disk_mib += hosts.iter().map(|used| used.log_mib + used.base_mib).fold(0.0, f64::max);
            let has_hosts = machines == 1 || machine >= layout.ground || layout.has_a_cell_per_machine();
            let lab = with_stations(lab, stations.get(&machine), !has_hosts);
            if has_hosts {
                with_hosts.push((machine, hosts.into_iter().map(|used| used.plus(lab)).collect::<Vec<_>>()));
            } else {
                without_hosts.push(lab);
            }
        }
        let fullest_by_minute = self.fullest_by_minute(&with_hosts);
        let with_hosts: Vec<Use> = with_hosts.into_iter().flat_map(|(_, steps)| steps).collect();
        let programs_mib = layout.process_count() as f64 * costs::PROGRAM_MIB;
        Run {
            mean_memory_mib: run.mean_memory_mib + programs_mib,
            peak_memory_mib: run.peak_memory_mib + programs_mib,
            busiest_machine: Use::peak(with_hosts.iter().copied()),
            busiest_ground_machine: Use::peak(without_hosts),
            busy_cores_p95: p95_by_copies(with_hosts),
            fullest_by_minute,
            ..run
        }
    }

    /// A run never follows its forecast exactly, so each machine is ranked by the least that it holds near that time.
    fn fullest_by_minute(&self, machines: &[(usize, Vec<Use>)]) -> Vec<usize> {
        const NEAR_S: f64 = 15.0;
        let step_s = self.scenario.duration.as_secs_f64() / self.timeline.steps() as f64;
        let fullest = |minute: u64| {
            let [first, last] = [-NEAR_S, NEAR_S].map(|off| ((60.0 * minute as f64 + off) / step_s) as usize);
            let least = |steps: &[Use]| {
                let near = steps.iter().take(last + 1).skip(first);
                near.map(|used| (used.copies + used.sources) as u32).min()
            };
            machines.iter().max_by_key(|(_, steps)| least(steps)).map(|&(machine, _)| machine)
        };
        (0..self.scenario.duration.as_secs().div_ceil(60)).filter_map(fullest).collect()
    }

    /// The use of all of a machine's processes, idle ones included, at each step.
    fn hosts_use(&self, layout: &Layout, machine: usize) -> Vec<Use> {
        let count = layout.processes_on(machine).count() as f64;
        let idle = Use {
            host_cores: count * costs::IDLE_PROCESS_CORES,
            memory_mib: count * costs::IDLE_PROCESS_MIB,
            ..Use::default()
        };
        self.sum_of(|process| layout.machine_of(process) == machine)
            .into_iter()
            .map(|used| used.plus(idle))
            .collect()
    }

    /// What a machine's lab takes besides relaying for its hosts. `homes` is by session.
    fn ground_use(&self, homes: &[usize], machine: usize, is_fleet: bool) -> Use {
        let lab =
            Use { lab_cores: if is_fleet { costs::FLEET_MACHINE_CORES } else { 0.0 }, ..Use::default() };
        let here = self.plans.iter().zip(homes).filter(|&(_, &home)| home == machine);
        here.fold(lab, |sum, (SessionPlan { load, .. }, _)| {
            let memory_mib = f64::from(load.state_mib) * costs::COPY_MEMORY;
            sum.plus(Use { lab_cores: costs::ground_cores(load), memory_mib, ..Use::default() })
        })
    }

    /// By machine, the cores that its stations take. The arguments are those of [`StationPlace::all`].
    fn stations(&self, homes: &[usize], cell: Option<usize>) -> BTreeMap<usize, f64> {
        let mut cores = BTreeMap::new();
        for place in StationPlace::all(self.scenario, self.sky, (homes, cell), &mut Vec::new()) {
            let sessions = self.plans.iter().zip(homes);
            let noted =
                sessions.filter(|&(plan, &home)| plan.site == place.site && cell.is_none_or(|it| it == home));
            let batches = noted.map(|(plan, _)| costs::batch_rate(self.scenario, &plan.load)).sum();
            *cores.entry(place.machine).or_default() += costs::station_cores(batches);
        }
        for (number, (plan, &home)) in (0..).zip(self.plans.iter().zip(homes)) {
            if self.scenario.stations.path_of(number) == ClientPath::WebSocket
                && cell.is_none_or(|it| it == home)
            {
                *cores.entry(home).or_default() += costs::headset_cores(&plan.load);
            }
        }
        cores
    }

    fn polling_cores(&self) -> Option<usize> {
        let (relay, load) = cores::polling_threads(self.scenario, self.plans, self.machine?.cores as usize)?;

        // One more keeps the disk's core awake.
        Some(relay + load + 1)
    }

    fn sum_of(&self, counts: impl Fn(ProcessId) -> bool) -> Vec<Use> {
        let mut sum = vec![Use::default(); self.timeline.steps()];
        for (_, series) in self.timeline.processes.iter().filter(|&(&process, _)| counts(process)) {
            sum.iter_mut().zip(series).for_each(|(sum, &used)| *sum = sum.plus(used));
        }
        sum
    }

    pub fn busiest_host(&self) -> Use {
        let mut hosts: Vec<_> = self.timeline.processes.keys().map(|process| process.host).collect();
        hosts.dedup();
        Use::peak(hosts.into_iter().flat_map(|host| self.sum_of(|process| process.host == host)))
    }

    fn busiest_pair(&self, layout: &Layout) -> Traffic {
        let mut most = Traffic::default();
        for flows in &self.timeline.flows {
            let mut pairs = BTreeMap::<_, Traffic>::new();
            for &(from, to, traffic) in flows {
                let ends = (layout.machine_of(from), layout.machine_of(to));
                if ends.0 != ends.1 {
                    let sum = pairs.entry(ends).or_default();
                    *sum = Traffic {
                        logs: sum.logs + traffic.logs,
                        with_bases: sum.with_bases + traffic.with_bases,
                    };
                    most = Traffic {
                        logs: most.logs.max(sum.logs),
                        with_bases: most.with_bases.max(sum.with_bases),
                    };
                }
            }
        }
        most
    }
}

/// Adds a machine's stations to its lab's use. On a machine that `is_ground` all their packets cross the real network.
fn with_stations(lab: Use, station_cores: Option<&f64>, is_ground: bool) -> Use {
    let lab_cores = lab.lab_cores + station_cores.unwrap_or(&0.0);
    let system_cores = if is_ground { lab_cores * costs::GROUND_SYSTEM_TIME } else { 0.0 };
    Use { lab_cores, system_cores, ..lab }
}

/// The 95th percentile of busy cores, with each step weighted by the number of copies on the machine.
fn p95_by_copies(mut steps: Vec<Use>) -> f64 {
    steps.sort_by(|a, b| b.cores().total_cmp(&a.cores()));
    let mut left = 0.05 * steps.iter().map(|used| used.copies).sum::<f64>();
    let is_past = |used: &&Use| {
        left -= used.copies;
        left <= 0.0
    };
    steps.iter().find(is_past).map_or(0.0, Use::cores)
}
