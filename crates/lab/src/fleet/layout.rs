//! Which machine each host process and each session's clients live on.
//!
//! The first few machines are the ground machines, which run clients, checkers and sinks. The rest run the host
//! processes. Each process is placed separately, so a host's cells may all be on different machines.
//!
//! With [one cell for each machine](FleetLayout::CellPerMachine), all are ground machines, and cell `n` is on machine `n`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_protocol::{HostId, SiteId};
use statite_sky::forecast::Placement;
use statite_sky::{CellId, ProcessId, Sky};

use super::cell_per_machine;
use crate::error::Error;
use crate::scenario::{ClientPath, FleetLayout, Scenario, SessionPlan, Stations};
use crate::sizing;

/// The sky is sampled in steps of this much orbit time, or in longer steps if that would take more than [`MOST_STEPS`].
const STEP_S: f64 = 20.0;
const MOST_STEPS: f64 = 500.0;
/// Seeding starts before a host rises, so look a little past the end.
const STEPS_PAST_THE_END: u32 = 4;
/// How many sessions' crews are tried at each site and step.
const CREWS_TRIED: u64 = 4;
/// A fault or a tie can move a session to any host near its site. This multiple of its weight is spread over those
/// hosts, in addition to what the forecast puts on its crew.
const UNFORESEEN: f64 = 1.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// The number of ground machines.
    pub ground: usize,
    /// How many processes each cell has.
    hosts: u32,
    /// By [`ProcessId::index`]. Empty with one cell for each machine.
    processes: Vec<usize>,
    /// With one cell for each machine: by machine, the hosts whose processes are started before any session.
    foreseen: Vec<BTreeSet<HostId>>,
    /// By session.
    pub sessions: Vec<usize>,
    /// By session, the cell that the layout assumes. Empty on one machine, where the operator chooses.
    pub cells: Vec<CellId>,
    /// The machines with hosts, in falling order of their busiest process. Empty on one machine.
    pub busiest: Vec<usize>,
}

/// The expected load of each of a scenario's processes. It does not depend on the number of machines.
pub(crate) struct LoadForecast {
    hosts: u32,
    plans: Vec<SessionPlan>,
    stations: Stations,
    cells: Vec<CellId>,
    /// By [`ProcessId::index`].
    processes: Vec<Expected>,
    step: Duration,
    steps: usize,
}

#[derive(Clone, Default)]
struct Expected {
    /// The weight of its sessions, by step.
    load: BTreeMap<usize, f64>,
    /// The processes that it may share a crew with, with the weight of the sessions that they would share.
    mates: BTreeMap<usize, f64>,
}

impl Layout {
    pub fn new(machines: usize, ground: usize, scenario: &Scenario, sky: &Sky) -> Self {
        if scenario.fleet.layout == FleetLayout::CellPerMachine {
            Self::cell_per_machine(machines, scenario, sky)
        } else if machines == 1 {
            Self::alone(scenario, sky)
        } else {
            LoadForecast::of(scenario, sky).lay_out(machines, ground)
        }
    }

    /// The layout for one machine, which runs both the clients and all the hosts.
    pub fn alone(scenario: &Scenario, sky: &Sky) -> Self {
        let (hosts, sessions) = (sky.host_count(), scenario.session_plans(sky).len());
        let processes = vec![0; hosts as usize * usize::from(scenario.hosts.cells)];
        Self {
            ground: 1,
            hosts,
            processes,
            foreseen: Vec::new(),
            sessions: vec![0; sessions],
            cells: Vec::new(),
            busiest: Vec::new(),
        }
    }

    pub fn cell_per_machine(machines: usize, scenario: &Scenario, sky: &Sky) -> Self {
        let plans = scenario.session_plans(sky);
        let sessions = cell_per_machine::share_sessions(&plans, machines);
        let (mut foreseen, mut works) = (vec![BTreeSet::new(); machines], vec![0.0; machines]);
        let mut by_site = BTreeMap::new();
        for (plan, &machine) in plans.iter().zip(&sessions) {
            let hosts = by_site
                .entry(plan.site)
                .or_insert_with(|| cell_per_machine::likely_hosts(scenario, sky, plan.site));
            foreseen[machine].extend(&*hosts);
            works[machine] += work(plan);
        }
        let mut busiest: Vec<_> = (0..machines).collect();
        busiest.sort_by(|&a, &b| works[b].total_cmp(&works[a]));
        Self {
            ground: machines,
            hosts: sky.host_count(),
            processes: Vec::new(),
            foreseen,
            cells: sessions.iter().map(|&machine| CellId(machine as u16)).collect(),
            sessions,
            busiest,
        }
    }

    /// Fails if some of so many machines would have a cell with no session.
    pub fn check_cell_count(machines: usize, sessions: usize) -> Result<(), Error> {
        let problem = format!("{sessions} sessions leave some of {machines} cells empty; use fewer machines");
        if machines <= sessions.max(1) {
            Ok(())
        } else {
            Err(Error::failed("give each machine a cell", problem))
        }
    }

    pub fn has_a_cell_per_machine(&self) -> bool {
        !self.foreseen.is_empty()
    }

    /// How many processes are started before any session, on all machines.
    pub fn process_count(&self) -> usize {
        self.processes.len() + self.foreseen.iter().map(BTreeSet::len).sum::<usize>()
    }

    /// By [`ProcessId::index`], the machine of each process that `machine` has an address for.
    pub fn homes_seen_from(&self, machine: usize) -> Vec<usize> {
        if self.has_a_cell_per_machine() {
            vec![machine; self.hosts as usize]
        } else {
            self.processes.clone()
        }
    }

    /// The plans of the sessions whose clients run on `machine`, each with its session's number.
    pub fn sessions_on<'a>(
        &self,
        machine: usize,
        plans: &'a [SessionPlan],
    ) -> impl Iterator<Item = (u32, &'a SessionPlan)> {
        (0..).zip(plans).filter(move |&(number, _)| self.sessions[number as usize] == machine)
    }

    /// The machines that need hosts' notices of a session. A notice can overtake the news of its session's number.
    pub fn who_follows(&self, session: Option<u32>) -> Range<usize> {
        match session.map(|number| self.sessions[number as usize]) {
            // The session's own machine has heard them from its hosts.
            _ if self.has_a_cell_per_machine() => 0..0,
            Some(home) => home..home + 1,
            None => 0..self.ground,
        }
    }

    pub fn processes_on(&self, machine: usize) -> impl Iterator<Item = ProcessId> {
        let here = self.processes.iter().enumerate().filter(move |&(_, &home)| home == machine);
        let own_cell = self
            .foreseen
            .get(machine)
            .into_iter()
            .flatten()
            .map(move |host| host.in_cell(CellId(machine as u16)));
        here.map(|(index, _)| ProcessId::at_index(index, self.hosts)).chain(own_cell)
    }

    pub fn machine_of(&self, process: ProcessId) -> usize {
        if self.has_a_cell_per_machine() {
            process.cell.0.into()
        } else {
            self.processes[process.index(self.hosts)]
        }
    }
}

impl LoadForecast {
    pub fn of(scenario: &Scenario, sky: &Sky) -> Self {
        let step = (STEP_S / sky.speedup()).max(scenario.duration.as_secs_f64() / MOST_STEPS);
        let step = Duration::from_secs_f64(step);
        let steps = scenario.duration.div_duration_f64(step) as u32 + STEPS_PAST_THE_END;
        // Use a different random draw from the one that sizes the run, so that sizing does not test the layout on its
        // own input.
        let mut demand = sizing::demand(scenario, sky, 1);
        demand.duration = step * steps;
        let mut load_forecast = Self {
            hosts: sky.host_count(),
            plans: scenario.session_plans(sky),
            stations: scenario.stations.clone(),
            cells: demand.sessions.iter().map(|session| session.cell).collect(),
            processes: vec![
                Expected::default();
                sky.host_count() as usize * usize::from(scenario.hosts.cells)
            ],
            step,
            steps: steps as usize,
        };
        let weights = weights(&load_forecast.plans);
        load_forecast.expect_forecast(sky.forecast(&demand).placements, &weights);
        load_forecast.expect_unforeseen(sky, &weights);
        load_forecast
    }

    fn expect_forecast(&mut self, mut placements: Vec<Placement>, weights: &[f64]) {
        placements.sort_by_key(|placement| placement.session);
        for of_session in placements.chunk_by(|a, b| a.session == b.session) {
            for Placement { session, host, from, until, .. } in of_session {
                let (cell, weight) = (self.cells[*session], weights[*session]);
                let [first, last] = [from, until].map(|at| at.div_duration_f64(self.step) as usize);
                (first..self.steps.min(last + 1))
                    .for_each(|step| self.add_load(host.in_cell(cell), step, weight));
                for mate in of_session.iter().filter(|mate| (*from..*until).contains(&mate.from)) {
                    self.add_mates(cell, [*host, mate.host], weight);
                }
            }
        }
    }

    fn expect_unforeseen(&mut self, sky: &Sky, weights: &[f64]) {
        let mut sites = BTreeMap::<SiteId, BTreeMap<CellId, f64>>::new();
        for ((plan, &cell), weight) in self.plans.iter().zip(&self.cells).zip(weights) {
            *sites.entry(plan.site).or_default().entry(cell).or_default() += UNFORESEEN * weight;
        }
        for (site, cells) in sites {
            let mut before = BTreeSet::new();
            for step in 0..self.steps {
                let at = self.step * step as u32;
                let crews = (0..CREWS_TRIED).filter_map(|salt| sky.first_crew(site, salt, &[], at)).flatten();
                let near: BTreeSet<HostId> =
                    sky.in_range(site, at).iter().map(|it| it.host).chain(crews).collect();
                for (&cell, weight) in &cells {
                    let share = weight / near.len() as f64;
                    for &host in &near {
                        self.add_load(host.in_cell(cell), step, share);
                        // A crew changes one member at a time, so the previous step's hosts may share a crew with these
                        // too.
                        near.union(&before).for_each(|&mate| self.add_mates(cell, [host, mate], share));
                    }
                }
                before = near;
            }
        }
    }

    fn add_load(&mut self, process: ProcessId, step: usize, weight: f64) {
        *self.processes[process.index(self.hosts)].load.entry(step).or_default() += weight;
    }

    fn add_mates(&mut self, cell: CellId, hosts: [HostId; 2], weight: f64) {
        let [a, b] = hosts.map(|host| host.in_cell(cell).index(self.hosts));
        for (one, other) in [(a, b), (b, a)].into_iter().filter(|_| a != b) {
            *self.processes[one].mates.entry(other).or_default() += weight;
        }
    }

    pub fn lay_out(&self, machines: usize, ground: usize) -> Layout {
        let processes: Vec<_> =
            self.spread_processes(machines - ground).into_iter().map(|machine| ground + machine).collect();
        Layout {
            ground,
            hosts: self.hosts,
            busiest: self.busiest(ground..machines, &processes),
            processes,
            foreseen: Vec::new(),
            sessions: self.spread_sessions(ground),
            cells: self.cells.clone(),
        }
    }

    fn busiest(&self, machines: Range<usize>, homes: &[usize]) -> Vec<usize> {
        let mut most = vec![0.0; machines.end];
        for (Expected { load, .. }, &home) in self.processes.iter().zip(homes) {
            most[home] = load.values().sum::<f64>().max(most[home]);
        }
        let mut machines: Vec<_> = machines.collect();
        machines.sort_by(|&a, &b| most[b].total_cmp(&most[a]));
        machines
    }

    /// Assigns sessions to ground machines. Sessions of one site and cell talk to the same processes, so on one machine
    /// their packets share datagrams. Sessions are therefore sorted by site and cell, and split into runs of equal
    /// work.
    pub fn spread_sessions(&self, machines: usize) -> Vec<usize> {
        let mut order: Vec<usize> = (0..self.plans.len()).collect();
        order.sort_by_key(|&session| (self.plans[session].site, self.cells[session]));
        let part = self.plans.iter().map(work).sum::<f64>() / machines as f64;
        let (mut homes, mut before) = (vec![0; self.plans.len()], 0.0);
        for session in order {
            let work = work(&self.plans[session]);
            homes[session] = (((before + work / 2.0) / part) as usize).min(machines - 1);
            before += work;
        }
        // Headsets reach their stations over loopback, and those run beside the site's first session.
        let mut firsts = BTreeMap::new();
        for (session, plan) in self.plans.iter().enumerate() {
            let first = *firsts.entry(plan.site).or_insert(homes[session]);
            if self.stations.path_of(session as u32) == ClientPath::WebSocket {
                homes[session] = first;
            }
        }
        homes
    }

    /// Assigns processes to machines, the busiest first. Each goes to the machine with the fewest likely crew mates.
    /// Ties go to the least load while it is busy, and then to the fewest processes.
    fn spread_processes(&self, machines: usize) -> Vec<usize> {
        let peak = |expected: &Expected| expected.load.values().copied().fold(0.0, f64::max);
        let mut order: Vec<_> = self.processes.iter().map(peak).enumerate().collect();
        order.sort_by(|(_, a), (_, b)| b.total_cmp(a));

        let mut homes: Vec<Option<usize>> = vec![None; self.processes.len()];
        let (mut loads, mut counts) = (vec![vec![0.0; self.steps]; machines], vec![0.0; machines]);
        for (process, _) in order {
            let Expected { load, mates } = &self.processes[process];
            let mut mates_on = vec![0.0; machines];
            mates.iter().for_each(|(&mate, weight)| {
                homes[mate].into_iter().for_each(|home| mates_on[home] += weight)
            });
            let home = least(machines, |machine| {
                // Cubes, so that one high peak costs more than several low ones.
                let growth = |(&step, ours): (&usize, &f64)| {
                    let theirs: f64 = loads[machine][step];
                    (theirs + ours).powi(3) - theirs.powi(3)
                };
                [mates_on[machine], load.iter().map(growth).sum(), counts[machine]]
            });
            homes[process] = Some(home);
            counts[home] += 1.0;
            load.iter().for_each(|(&step, ours)| loads[home][step] += ours);
        }
        homes.into_iter().flatten().collect()
    }
}

/// Roughly the cores that a session takes wherever it is run or checked.
pub(super) fn work(plan: &SessionPlan) -> f64 {
    const HANDLING_US: f64 = 20.0;
    plan.load.input_rate() * (plan.load.compute_us + HANDLING_US) / 1e6
}

/// Each session's part of all the work, plus its part of all the state: a machine can run short of either.
fn weights(plans: &[SessionPlan]) -> Vec<f64> {
    let state = |plan: &SessionPlan| f64::from(plan.load.state_mib);
    let (all_work, all_state): (f64, f64) = (plans.iter().map(work).sum(), plans.iter().map(state).sum());
    plans.iter().map(|plan| work(plan) / all_work + state(plan) / all_state).collect()
}

/// The first of the machines whose costs are least, compared in order.
fn least<const N: usize>(machines: usize, costs: impl Fn(usize) -> [f64; N]) -> usize {
    let all = (0..machines).map(|machine| (machine, costs(machine)));
    all.reduce(|best, next| if next.1 < best.1 { next } else { best }).map_or(0, |(machine, _)| machine)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lay_out(machines: usize, sessions: u32, cells: u16) -> (Layout, Sky) {
        let text = format!(
            r#"
            duration = "1500s"
            sky = {{ sites = ["north"], train = {{ hosts = 24, window_s = [83, 242], in_range = 2 }} }}
            hosts.cells = {cells}
            sessions = [{{ site = "north", count = {sessions} }}]"#
        );
        let scenario: Scenario = toml::from_str(&text).unwrap();
        let sky = scenario.sky.build().unwrap();
        (Layout::new(machines, 2, &scenario, &sky), sky)
    }

    fn crews(sky: &Sky) -> impl Iterator<Item = [HostId; 3]> {
        let crew_at = |second| sky.first_crew(SiteId(0), second, &[], Duration::from_secs(second)).unwrap();
        (0..1500).step_by(7).map(crew_at)
    }

    #[test]
    fn crews_are_split_and_the_ground_holds_no_host() {
        let (layout, sky) = lay_out(8, 6, 1);
        assert_eq!(layout.sessions, [0, 0, 0, 1, 1, 1]);
        assert_eq!(BTreeSet::from_iter(layout.processes.iter().copied()), BTreeSet::from_iter(2..8));
        for crew in crews(&sky) {
            assert_eq!(BTreeSet::from(crew.map(|host| layout.machine_of(host.into()))).len(), 3, "{crew:?}");
        }
    }

    #[test]
    fn notices_go_to_their_sessions_machine_and_to_all_the_ground_until_that_is_known() {
        let (layout, _) = lay_out(8, 6, 1);
        assert_eq!([Some(0), Some(5), None].map(|it| layout.who_follows(it)), [0..1, 1..2, 0..2]);
    }

    #[test]
    fn the_busy_processes_of_one_host_get_different_machines() {
        let (layout, sky) = lay_out(22, 48, 3);
        assert_eq!(layout.cells, [[CellId(0); 16], [CellId(1); 16], [CellId(2); 16]].concat());
        for crew in crews(&sky) {
            let machines =
                crew.iter().flat_map(|host| host.processes(3)).map(|process| layout.machine_of(process));
            assert_eq!(BTreeSet::from_iter(machines).len(), 9, "{crew:?}");
        }
    }
}
