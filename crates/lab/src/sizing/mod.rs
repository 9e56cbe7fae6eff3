//! How many cells a scenario needs, how many machines, and what a run on them will use.
//!
//! The sky's forecast says where each copy is and when. [`costs`] prices that for each process, and
//! the fleet's own layout puts the processes on machines.

mod cell_per_machine;
mod costs;
mod demand;
mod machine;
mod sizer;
mod summary;
mod timeline;

use serde::Serialize;
use statite_emulator::MAX_PROCESSES;
use statite_sky::Sky;
use statite_sky::forecast::{Demand, Forecast};

pub(crate) use self::costs::{TURN_TIME, app_cores, longest_log_mib};
pub use self::demand::demand;
pub use self::machine::Machine;
use self::machine::USABLE_CORES;
use self::sizer::Sizer;
use self::timeline::Timeline;
pub use self::timeline::{Traffic, Use};

use crate::error::Error;

use crate::scenario::{FleetLayout, Scenario};

/// The most sources in one process. Its event loop saturates at about this many.
const MOST_SOURCES: f64 = 25.0;
/// The largest share of a machine's usable resources for one process. The rest is for the lab and other processes.
const LARGEST_PROCESS: f64 = 0.8;

#[derive(Clone, Debug, Serialize)]
pub struct Sizing {
    pub layout: FleetLayout,
    /// The fewest cells with which every process fits its event loop, and the machine if one was given. `None` if no
    /// number does.
    pub least_cells: Option<u16>,
    /// The scenario's, or `least_cells` if that is more. All other figures are for this many.
    pub cells: u16,
    pub busiest_process: Use,
    /// All its processes together.
    pub busiest_host: Use,
    pub machine: Option<Machine>,
    /// On one machine if none was given, and `None` if no number of them is enough.
    pub run: Option<Run>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Run {
    pub machines: usize,
    pub ground_machines: usize,
    /// The busiest host machine, including what the lab and the kernel use.
    pub busiest_machine: Use,
    /// The busiest machine without hosts. Its `lab_cores` include its stations.
    pub busiest_ground_machine: Use,
    /// For 95% of its time, a copy is on a machine with no more cores busy than this.
    pub busy_cores_p95: f64,
    pub busiest_pair_mbit: Traffic,
    /// For each minute of the load, from 0, the machine with the most copies and sources at about that time. An outage
    /// that is meant to hit many sessions should name it.
    pub fullest_by_minute: Vec<usize>,
    /// On one large machine the lab's threads poll, on cores that `busiest_machine` leaves out.
    pub polling_cores: usize,
    /// These are named as in a report's `usage`, and mean the same.
    pub cores: f64,
    pub mean_memory_mib: f64,
    pub peak_memory_mib: f64,
    pub peak_disk_mib: f64,
    /// Without the stations, which a report counts as the lab's unless they are separate.
    pub lab_cores: f64,
    pub station_cores: f64,
}

impl Sizing {
    /// Sizes a run from the `forecast` of the unmodified scenario. With `machines`, uses that number instead of finding
    /// the fewest.
    pub fn of(
        scenario: &Scenario,
        sky: &Sky,
        forecast: &Forecast,
        machine: Option<Machine>,
        machines: Option<usize>,
    ) -> Result<Self, Error> {
        if scenario.fleet.layout == FleetLayout::CellPerMachine {
            return Self::with_a_cell_per_machine(scenario, sky, forecast, machine, machines);
        }
        let plans = scenario.session_plans(sky);
        // With too few cells, hosts' limits decline sessions and hide part of the load. So forecast again without
        // limits.
        let unlimited = (forecast.declined > 0)
            .then(|| sky.forecast(&Demand { admission: None, ..demand(scenario, sky, 0) }));
        let timeline = |cells, forecast| {
            Timeline::of(scenario, &plans, &demand::deal_cells(&plans, sky, cells), forecast)
        };
        let fits = |&cells: &u16| {
            let busiest = timeline(cells, unlimited.as_ref().unwrap_or(forecast)).busiest();
            busiest.sources <= MOST_SOURCES
                && machine.is_none_or(|machine| machine.strain(&busiest).1 <= LARGEST_PROCESS)
        };
        let most_cells = (MAX_PROCESSES / sky.host_count() as usize).min(plans.len()).max(1);
        let least_cells = (1..=most_cells as u16).find(fits);

        let mut sized = scenario.clone();
        sized.hosts.cells = scenario.hosts.cells.max(least_cells.unwrap_or(1));
        let another =
            (sized != *scenario && unlimited.is_some()).then(|| sky.forecast(&demand(&sized, sky, 0)));
        let forecast = another.as_ref().unwrap_or(forecast);
        let sizer = Sizer {
            scenario: &sized,
            sky,
            plans: &plans,
            timeline: timeline(sized.hosts.cells, forecast),
            machine,
        };
        let run = match (machines, machine) {
            (Some(machines), _) => Some(sizer.on_so_many(machines)?),
            (None, Some(machine)) => sizer.on_fewest(&machine),
            (None, None) => Some(sizer.alone()),
        };
        Ok(Self {
            layout: FleetLayout::Spread,
            least_cells,
            cells: sized.hosts.cells,
            busiest_process: sizer.timeline.busiest(),
            busiest_host: sizer.busiest_host(),
            machine,
            run,
        })
    }

    pub fn fits(&self) -> bool {
        let run = self.run.as_ref();
        self.least_cells.is_some()
            && self.machine.is_none_or(|machine| run.is_some_and(|run| run.fits(&machine)))
    }
}

impl Run {
    fn strain(&self, machine: &Machine) -> (&'static str, f64) {
        // Size for the 95th percentile, since some machine always has a brief peak. The peak may use all cores, but no
        // more.
        let cores = self.busy_cores_p95.max(self.busiest_machine.cores() * USABLE_CORES);
        let used = Use { host_cores: cores, lab_cores: 0.0, system_cores: 0.0, ..self.busiest_machine };
        machine.less_cores(self.polling_cores as f64).strain(&used)
    }

    fn fits(&self, machine: &Machine) -> bool {
        self.hosts_fit(machine) && machine.holds(&self.busiest_ground_machine)
    }

    fn hosts_fit(&self, machine: &Machine) -> bool {
        self.strain(machine).1 <= 1.0 && machine.carries(self.busiest_pair_mbit.logs)
    }
}
