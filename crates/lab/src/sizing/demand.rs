//! What a scenario asks of its sky, and the cell that each session would be given.

use std::time::Duration;

use statite_sky::forecast::{Demand, Drain, Drained, Resources, SessionDemand};
use statite_sky::{CellId, HostId, Occupancy, Sky, rank_cells};

use super::costs::{self, MIB};
use crate::scenario::{Fault, Kind, Role, Scenario, SessionPlan, Target};

/// `draw` varies the choices that sessions make between equally good hosts, as two runs would.
pub fn demand(scenario: &Scenario, sky: &Sky, draw: u64) -> Demand {
    let plans = scenario.session_plans(sky);
    let session = |((plan, cell), number): ((&SessionPlan, CellId), u64)| {
        let load = &plan.load;
        let (base_mib, log_bytes) = (costs::base_mib(load), costs::log_bytes_per_second(load));
        // Limits matter on a busy host. Its logs are short, and only one copy at a time has a second base.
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
    let limits = &scenario.hosts.limits;
    let mib = |limit: Option<u64>| limit.map_or(f64::INFINITY, |mib| mib as f64);
    Demand {
        sessions: plans
            .iter()
            .zip(deal_cells(&plans, sky, scenario.hosts.cells))
            .zip(0..)
            .map(session)
            .collect(),
        duration: scenario.duration,
        host_limit: Resources {
            cores: limits.cores.map_or(f64::INFINITY, f64::from),
            memory_mib: mib(limits.memory_mib),
            disk_mib: mib(limits.disk_mib),
            log_disk_mib: mib(limits.log_disk_mib),
            base_disk_mib: mib(limits.base_disk_mib),
        },
        drains: scenario.faults.iter().filter_map(|fault| drain(scenario, &plans, fault)).collect(),
    }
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
