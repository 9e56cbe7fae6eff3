//! The order of each copy's jobs and reports, and how many copies load from disk at once.
//!
//! A ledger is built from reports, and no digest would show that two had been applied in the wrong order. So each
//! report carries its job's number, and one that overtakes another waits for it here.

use std::collections::{BTreeMap, VecDeque};

use crate::{Action, CopyId, CopySpec, Job, JobReport, Order, Origin, SessionId};

/// A few loads are enough to keep a disk busy. With more, all would finish late and together, and no copy could
/// replay while the others load.
const LOADS_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Copies {
    live: BTreeMap<SessionId, Live>,
    /// Copies that wait to load a base from this host's disk, oldest first.
    waiting: VecDeque<CopySpec>,
}

struct Live {
    id: CopyId,
    is_loading: bool,
    /// Building the copy is job 0.
    last_job: u64,
    next_report: u64,
    /// Bounded by the jobs that the node lets a copy have at once.
    early: BTreeMap<u64, JobReport>,
}

impl Copies {
    /// The session's earlier copy must have been dropped.
    pub fn build(&mut self, copy_spec: CopySpec, actions: &mut Vec<Action>) {
        match copy_spec.from {
            Origin::Base(_) => self.waiting.push_back(copy_spec),
            Origin::Genesis | Origin::Fetch => self.start(copy_spec, false, actions),
        }
    }

    pub fn start_loads(&mut self, actions: &mut Vec<Action>) {
        while let Some(copy_spec) = self
            .waiting
            .pop_front_if(|_| self.live.values().filter(|it| it.is_loading).count() < LOADS_AT_ONCE)
        {
            self.start(copy_spec, true, actions);
        }
    }

    fn start(&mut self, copy_spec: CopySpec, is_loading: bool, actions: &mut Vec<Action>) {
        let live =
            Live { id: copy_spec.copy, is_loading, last_job: 0, next_report: 0, early: BTreeMap::new() };
        self.live.insert(copy_spec.session, live);
        actions.push(Action::Build(copy_spec));
    }

    pub fn order(&mut self, session: SessionId, copy: CopyId, order: Order, actions: &mut Vec<Action>) {
        if let Some(live) = self.live.get_mut(&session).filter(|live| live.id == copy) {
            live.last_job += 1;
            actions.push(Action::Order { session, job: Job { number: live.last_job, order } });
        }
    }

    pub fn drop(&mut self, session: SessionId, actions: &mut Vec<Action>) {
        self.waiting.retain(|copy_spec| copy_spec.session != session);
        actions.extend(self.live.remove(&session).map(|_| Action::DropCopy { session }));
    }

    /// Delivers the reports that are now in order. One from a copy that has been dropped is ignored.
    pub fn on_report(&mut self, report: JobReport, mut deliver: impl FnMut(JobReport)) {
        let Some(live) = self.live.get_mut(&report.session).filter(|live| live.id == report.copy) else {
            return;
        };
        if report.job != live.next_report {
            live.early.insert(report.job, report);
            return;
        }
        live.is_loading = false;
        let mut next = Some(report);
        while let Some(report) = next {
            deliver(report);
            live.next_report += 1;
            next = live.early.remove(&live.next_report);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CopyReport, Position, fixtures};

    fn copy_spec(number: u8, from: Origin) -> CopySpec {
        let (session, copy) = (SessionId([number; 16]), CopyId(number.into()));
        CopySpec {
            session,
            copy,
            tag: 0,
            spec: fixtures::spec().into(),
            from,
            bundle: [0; 32],
            peers: Vec::new(),
        }
    }

    fn report(number: u8, job: u64) -> JobReport {
        let report = CopyReport::Failed(String::new());
        JobReport { session: SessionId([number; 16]), copy: CopyId(number.into()), job, report }
    }

    /// A racing thread pool once swapped two reports, and a client got another history's outputs.
    #[test]
    fn a_report_that_overtakes_another_waits_for_it() {
        let (mut copies, mut delivered) = (Copies::default(), Vec::new());
        copies.build(copy_spec(1, Origin::Genesis), &mut Vec::new());
        for job in [0, 3, 2, 1, 4] {
            copies.on_report(report(1, job), |report| delivered.push(report.job));
        }
        copies.on_report(JobReport { copy: CopyId(0), ..report(1, 5) }, |report| delivered.push(report.job));
        assert_eq!(delivered, [0, 1, 2, 3, 4]);
    }

    #[test]
    fn a_load_begins_when_an_earlier_one_ends_or_is_dropped() {
        let started = |copies: &mut Copies| {
            let mut actions = Vec::new();
            copies.start_loads(&mut actions);
            let copy = |action| if let Action::Build(copy_spec) = action { copy_spec.copy.0 } else { 0 };
            actions.into_iter().map(copy).collect::<Vec<_>>()
        };
        let mut copies = Copies::default();
        (1..=8).for_each(|it| copies.build(copy_spec(it, Origin::Base(Position::GENESIS)), &mut Vec::new()));
        assert_eq!(started(&mut copies), [1, 2, 3, 4]);
        copies.on_report(report(1, 0), drop);
        [2, 5].into_iter().for_each(|it| copies.drop(SessionId([it; 16]), &mut Vec::new()));
        assert_eq!(started(&mut copies), [6, 7]);
    }
}
