//! Entries and bases from beyond a recovered log.
//!
//! A power cut can leave them on a learner or in a base, uncommitted. But the disks look the same if they were
//! acknowledged, and the crew's disks and the stations' were then put back. So the host makes a save of them before it
//! joins that crew or is released by it.

use std::time::Duration;

use super::Node;
use super::recovered_replica::RecoveredReplica;
use crate::{Action, Crew, LeftOut, Position, SessionId, Time};

const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The saves that one recovered replica has asked for. Each is named by where it ends.
#[derive(Default)]
pub(super) struct SetAside {
    done: Vec<Position>,
    /// [`Time::NEVER`] while one is being made.
    next_at: Time,
}

impl Node {
    /// Returns whether all that `crew` has left out of this host's data is safe. If not, it is being saved.
    pub(super) fn set_aside(&mut self, now: Time, session: SessionId, crew: &Crew) -> bool {
        if self.ends_left_out_by(crew, session).is_empty() {
            return true;
        }
        self.seal(now, session);
        let ends = self.ends_left_out_by(crew, session);
        let Some(recovered) = self.recovered_replicas.get_mut(&session) else { return false };
        let Some(&end) = ends.iter().find(|end| !recovered.set_aside.done.contains(end)) else { return true };
        if now >= recovered.set_aside.next_at && !self.host.disk_failing {
            recovered.set_aside.next_at = Time::NEVER;
            self.host.act(Action::SetAside(Box::new(recovered.left_out(end))));
        }
        false
    }

    pub(super) fn on_set_aside(&mut self, now: Time, session: SessionId, end: Option<Position>) {
        if let Some(RecoveredReplica { set_aside, .. }) = self.recovered_replicas.get_mut(&session) {
            set_aside.done.extend(end);
            set_aside.next_at = if end.is_some() { now } else { now + RETRY_AFTER };
        }
    }

    /// The log's end, and the bases that the log does not lead to, if `crew` lacks them. That holds even after an accepted
    /// loss, which the operator may have accepted only because this host was silent.
    fn ends_left_out_by(&self, crew: &Crew, session: SessionId) -> Vec<Position> {
        let is_lacked = |&end: &Position| {
            self.evidence(session).is_some_and(|it| crew.has_left_out_work_of(&it.crew, end))
        };
        let bases =
            self.stray_bases(session).into_iter().filter(|&it| crew.may_have_left_out(it, crew.since.term));
        self.log_end(session).filter(is_lacked).into_iter().chain(bases).collect()
    }
}

impl RecoveredReplica {
    fn left_out(&self, end: Position) -> LeftOut {
        let is_log = end == self.held_log().end;
        let base = if is_log { self.base_for_a_save() } else { Some(end) };
        let base = base.filter(|&base| base <= end);
        LeftOut {
            spec: self.metadata.spec.clone(),
            start: base.unwrap_or(self.log.start),
            has_base: base.is_some(),
            end,
            readable_after: self.damage.readable_after(&self.log),
            bundles: self.metadata.versions.iter().collect(),
            reformed: self.metadata.newest_crew.reformed,
        }
    }
}
