//! An operator works in one cell at a time, where a host's number means that cell's process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use statite_protocol::{HostId, Needs, SessionId, SiteId};
use statite_sky::{CellId, Occupancy, ProcessId, rank_cells};

use super::{NewSession, Operator};

/// No creation takes longer.
const CHOICE_LASTS: Duration = Duration::from_secs(120);

/// The cells that an operator and its forks have lately chosen, by each new session's salt. Hosts show a session only once
/// it is founded, so creations that run at once would otherwise all choose the same.
pub(super) type Choices = Arc<Mutex<BTreeMap<u64, Choice>>>;

pub(super) struct Choice {
    site: SiteId,
    needs: Needs,
    cell: CellId,
    session: Option<SessionId>,
    /// A status that is asked for after this has the session, if it exists.
    until: Instant,
}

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

    /// The cells in the order in which a new session should try them, by what the hosts near its site have measured. The
    /// first counts as its own until [`end_choice`](Self::end_choice).
    pub(super) fn cells_for(&mut self, new: &NewSession) -> Vec<CellId> {
        let (site, count, asked_at) = (new.site, self.cluster.file.book.cells(), Instant::now());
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
        let mut choices = self.choices.lock();
        choices.retain(|_, it| it.until.elapsed() < CHOICE_LASTS);
        let is_unseen =
            |it: &&Choice| it.until >= asked_at && it.session.is_none_or(|id| !counted.contains(&id));
        for choice in choices.values().filter(is_unseen).filter(|it| it.site == site) {
            if let Some(cell) = cells.get_mut(usize::from(choice.cell.0)) {
                cell.add(true, choice.needs.state_bytes as f64, choice.needs.cores.into());
            }
        }
        let (ranked, until) = (rank_cells(&cells), asked_at + CHOICE_LASTS);
        choices.insert(new.salt, Choice { site, needs: new.needs, cell: ranked[0], session: None, until });
        ranked
    }

    /// Call it before the session is founded, in the current cell.
    pub(super) fn name_choice(&self, new: &NewSession, session: SessionId) {
        self.choices
            .lock()
            .entry(new.salt)
            .and_modify(|it| (it.cell, it.session) = (self.cell, Some(session)));
    }

    /// The session has been founded, or will not be.
    pub(super) fn end_choice(&self, new: &NewSession) {
        self.choices.lock().entry(new.salt).and_modify(|it| it.until = Instant::now());
    }
}
