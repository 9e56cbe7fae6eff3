//! An operator works in one cell at a time, where a host's number means that cell's process.

use std::collections::BTreeSet;
use std::time::Instant;

use statite_protocol::{HostId, SiteId};
use statite_sky::{CellId, Occupancy, ProcessId, rank_cells};

use super::Operator;

/// Whom an operator can call: a host in the current cell, or any process.
pub trait Callee: Copy {
    fn resolve(self, current: CellId) -> ProcessId;
}

impl Callee for HostId {
    fn resolve(self, current: CellId) -> ProcessId {
        self.in_cell(current)
    }
}

impl Callee for ProcessId {
    fn resolve(self, _: CellId) -> ProcessId {
        self
    }
}

impl Operator {
    /// The current cell: that of the session which was last created or found.
    pub fn cell(&self) -> CellId {
        self.cell
    }

    pub fn set_cell(&mut self, cell: CellId) {
        self.cell = cell;
    }

    pub(super) fn process(&self, callee: impl Callee) -> ProcessId {
        callee.resolve(self.cell)
    }

    /// The cells in the order in which a new session at `site` should try them, by what the hosts
    /// near the site have measured.
    pub(super) fn cells_for(&mut self, site: SiteId) -> Vec<CellId> {
        let count = self.cluster.file.book.cells();
        if count == 1 {
            return vec![CellId::FIRST];
        }
        let name = self.cluster.sky.stable_name(site);
        let near = self.cluster.sky.hosts_near(site, self.cluster.sky_time(Instant::now()));
        let (silent, processes): (Vec<_>, Vec<_>) =
            near.iter().flat_map(|host| host.processes(count)).partition(|it| self.passed_over.contains(it));
        let (mut cells, mut counted) = (vec![Occupancy::default(); count.into()], BTreeSet::new());
        silent.iter().for_each(|it| cells[usize::from(it.cell.0)].unavailable += 1);
        for (process, status) in processes.iter().zip(self.status_of(&processes)) {
            let cell = &mut cells[usize::from(process.cell.0)];
            cell.unavailable += usize::from(!status.as_ref().is_ok_and(|status| !status.draining));
            let held = status.iter().flat_map(|status| &status.sessions);
            for held in held.filter(|held| !held.is_closed() && counted.insert(held.session)) {
                cell.add(Some(held.site) == name, held.needs.state_bytes as f64, held.needs.cores.into());
            }
        }
        rank_cells(&cells)
    }
}
