//! Sizes a run in which each machine has a cell of its own.

use statite_sky::Sky;
use statite_sky::forecast::Forecast;

use super::sizer::{MOST_MACHINES, Sizer};
use super::timeline::Timeline;
use super::{MOST_SOURCES, Machine, Sizing};
use crate::error::Error;
use crate::fleet::Layout;
use crate::scenario::{FleetLayout, Scenario};

impl Sizing {
    pub(super) fn with_a_cell_per_machine(
        scenario: &Scenario,
        sky: &Sky,
        forecast: &Forecast,
        machine: Option<Machine>,
        machines: Option<usize>,
    ) -> Result<Self, Error> {
        let plans = scenario.session_plans(sky);
        let on = |machines: usize| {
            let layout = Layout::cell_per_machine(machines, scenario, sky);
            let timeline = Timeline::of(scenario, &plans, &layout.cells, forecast);
            let sizer = Sizer { scenario, sky, plans: &plans, timeline, machine };
            let (cells, busiest_process) = (machines as u16, sizer.timeline.busiest());
            Self {
                layout: FleetLayout::CellPerMachine,
                least_cells: (busiest_process.sources <= MOST_SOURCES).then_some(cells),
                cells,
                busiest_process,
                busiest_host: sizer.busiest_host(),
                machine,
                run: Some(sizer.run(machines, &layout)),
            }
        };
        if let Some(machines) = machines {
            return Layout::check_cell_count(machines, plans.len()).map(|()| on(machines));
        }
        let most = plans.len().clamp(1, MOST_MACHINES);
        let sizes =
            std::iter::successors(Some(1), |&size| (size < most).then(|| most.min(size + 1 + size / 10)));
        Ok(sizes.map(on).find(Self::fits).unwrap_or_else(|| Self { run: None, ..on(most) }))
    }
}
