//! What a scenario asks of its sky, and the cell that each session would be given.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use statite_sky::forecast::{Admission, Demand, Drain, Drained, Resources, SessionDemand};
use statite_sky::{CellId, HostId, Occupancy, Sky, rank_cells};

use super::costs::{self, MIB};
use crate::scenario::{Fault, FleetLayout, Kind, Role, Scenario, SessionPlan, Target};

/// `draw` varies the choices that sessions make between equally good hosts, as two runs would.
pub fn demand(scenario: &Scenario, sky: &Sky, draw: u64) -> Demand {
    let plans = scenario.session_plans(sky);
    let session = |((plan, cell), number): ((&SessionPlan, CellId), u64)| {
        let load = &plan.load;
        let (base_mib, log_bytes) = (costs::base_mib(load), costs::log_bytes_per_second(load));
        // Peaks are on a busy host. Its logs are short, and only one copy at a time has a second base.
        let log_mib = costs::longest_log_mib(scenario, load, plans.len())
            .min(log_bytes / MIB * scenario.duration.as_secs_f64());
        let copy = Resources {
            cores: costs::app_cores(load),
            memory_mib: f64::from(load.state_mib),
            disk_mib: base_mib + log_mib,
            log_disk_mib: log_mib,
            base_disk_mib: base_mib,
        };
        let salt = scenario.seed.wrapping_add(draw).rotate_left(32) ^ number;
        SessionDemand { site: plan.site, salt, cell, copy, base_mib, log_mbit: log_bytes * 8.0 / 1e6 }
    };
    let cells = match scenario.fleet.layout {
        FleetLayout::Spread => deal_cells(&plans, sky, scenario.hosts.cells),
        // The number of machines is not known yet, and so few sessions never fill a process.
        FleetLayout::CellPerMachine => CellId::all(plans.len() as u16).collect(),
    };
    Demand {
        sessions: plans.iter().zip(cells).zip(0..).map(session).collect(),
        duration: scenario.duration,
        admission: Some(admission(scenario, sky, &plans)),
        drains: scenario.faults.iter().filter_map(|fault| drain(scenario, &plans, fault)).collect(),
    }
}

/// The hosts' own rule for memory and disks, which keeps more room than copies usually take. A host must also keep up.
fn admission(scenario: &Scenario, sky: &Sky, plans: &[SessionPlan]) -> Admission {
    let hosts = scenario.hosts.clone();
    let settings = hosts.protocol.settings(&hosts.limits);
    let loads: Vec<_> = plans.iter().map(|plan| plan.load.clone()).collect();
    let speeds: BTreeMap<_, _> = sky.hosts().map(|host| (host, sky.traits(host).speed)).collect();
    Arc::new(move |host, sessions| {
        let loads = || sessions.iter().map(|&session| &loads[session]);
        // Hosts count the whole memory, which also has the app's stack and data.
        let states: Vec<_> =
            loads().map(|load| statite_protocol::Charge::of_state(load.state_bytes() + (1 << 20))).collect();
        let cores = loads().map(costs::app_cores).sum::<f64>() / speeds[&host];
        let least_turn_s = hosts.least_turn_time(host).as_secs_f64();
        let capped_cores = || loads().map(|load| load.input_rate() * least_turn_s);
        settings.lacks_room_for(&states).is_none()
            && cores <= f64::from(settings.limits.cores)
            && capped_cores().all(|cores| cores < 1.0)
            && hosts.cores(host).is_none_or(|most| capped_cores().sum::<f64>() <= f64::from(most.get()))
    })
}

/// Only a drain whose time and hosts the scenario gives can be forecast.
fn drain(scenario: &Scenario, plans: &[SessionPlan], fault: &Fault) -> Option<Drain> {
    let from = scenario.warm_up + fault.at.filter(|_| fault.kind == Kind::Drain {})?;
    let hosts = match fault.target.as_ref()? {
        Target::Host(host) => Drained::Hosts(vec![HostId(*host)]),
        Target::Hosts(hosts) => Drained::Hosts(hosts.iter().copied().map(HostId).collect()),
        Target::Role(Role::Plane) => {
            Drained::PlaneOf(plans.iter().position(|plan| Some(&plan.name) == fault.session.as_ref())?)
        }
        Target::Role(_) => return None,
    };
    Some(Drain { hosts, during: from..fault.lasts.map_or(Duration::MAX, |lasts| from + lasts) })
}

/// By session, the cell that an operator's rule gives it if all are created in order at the start.
pub(super) fn deal_cells(plans: &[SessionPlan], sky: &Sky, cells: u16) -> Vec<CellId> {
    let mut created: Vec<(&SessionPlan, Option<[HostId; 3]>, CellId)> = Vec::new();
    for (plan, salt) in plans.iter().zip(0..) {
        let near = sky.hosts_near(plan.site, Duration::ZERO);
        let mut occupancies = vec![Occupancy::default(); cells.into()];
        for (other, crew, cell) in &created {
            if crew.is_some_and(|crew| crew.iter().any(|host| near.contains(host))) {
                let (state, cores) = (other.load.state_bytes() as f64, costs::app_cores(&other.load));
                occupancies[usize::from(cell.0)].add(other.site == plan.site, state, cores);
            }
        }
        created.push((
            plan,
            sky.first_crew(plan.site, salt, &[], Duration::ZERO),
            rank_cells(&occupancies)[0],
        ));
    }
    created.into_iter().map(|(.., cell)| cell).collect()
}
