//! Deleting a session that has no source to log its close.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_protocol::wire::{Request, Response, Trace};
use statite_protocol::{HostId, MemberId, SessionId};
use statite_sky::ProcessId;

use super::{Call, Operator, OperatorError, Reply, SessionSurvey, Survey, done};

/// A disk that takes longer than this counts as failing.
const STORING_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Discarded {
    /// The hosts of its crew that did not answer, or could not store its tombstone.
    pub unreached: BTreeSet<HostId>,
    /// Those are a majority, so the session may be serving out of the operator's reach.
    pub may_serve: bool,
}

impl Operator {
    /// Deletes a session from every host that answers and holds it.
    pub fn discard(&mut self, session: &SessionSurvey) -> Result<Discarded, OperatorError> {
        let (id, survey) = (session.id(), self.survey()?);
        let holders = survey.get(id).map_or_else(Vec::new, |it| it.processes());
        let replies = self.call_each(&holders, &Call::Node(Request::Discard(id)));
        holders.into_iter().zip(replies).try_for_each(|(holder, reply)| done(holder.host, reply))?;

        // Those that held it may have been left behind, and another host may know where it went.
        let traces = self.stored_traces(&survey, id);
        let known = traces.iter().filter_map(|(_, trace)| match trace {
            Trace::Retired(tombstone) => Some(&tombstone.crew),
            Trace::Held { .. } | Trace::Nothing => None,
        });
        let crews = known.max_by_key(|crew| crew.since).into_iter().chain([&session.status().crew]);
        let is_unreached = |member: MemberId| {
            let process = member.host().in_cell(session.cell);
            !traces.iter().any(|(it, trace)| *it == process && !matches!(trace, Trace::Held { .. }))
        };
        let unreached = crews.clone().flat_map(|crew| crew.members()).filter(|&it| is_unreached(it));
        Ok(Discarded {
            unreached: unreached.map(MemberId::host).collect(),
            may_serve: crews.into_iter().any(|crew| crew.majority(is_unreached)),
        })
    }

    /// Whether a session's close was committed, or no majority of its crew is left that could take it back by a restart.
    pub fn is_close_stored(&mut self, survey: &Survey, session: SessionId) -> bool {
        let traces = self.stored_traces(survey, session);
        let is_silent = |process| traces.iter().all(|&(it, _)| it != process);
        let closes = traces.iter().filter_map(|(process, trace)| match trace {
            Trace::Retired(it) if it.ending.is_some() => Some((process.cell, it)),
            _ => None,
        });
        // An earlier crew's voters may have been replaced.
        closes.max_by_key(|(_, it)| (it.progress.is_some(), it.crew.since)).is_some_and(|(cell, it)| {
            it.progress.is_some() || !it.crew.majority(|voter| is_silent(voter.host().in_cell(cell)))
        })
    }

    /// Whether every host that has deleted the session by force has that on disk.
    pub fn are_tombstones_stored(&mut self, survey: &Survey, session: SessionId) -> bool {
        let retired =
            self.traces(survey, session).into_iter().filter(|(_, it)| matches!(it, Trace::Retired(_)));
        self.with_unstored_tombstones(&Vec::from_iter(retired.map(|(host, _)| host))).is_empty()
    }

    /// Without the tombstones of a forced close that do not reach their disks in time. A restart would bring the
    /// session back on those hosts.
    fn stored_traces(&mut self, survey: &Survey, session: SessionId) -> Vec<(ProcessId, Trace)> {
        let mut traces = self.traces(survey, session);
        let is_forced = |trace: &Trace| matches!(trace, Trace::Retired(it) if it.ending.is_some() && it.progress.is_none());
        let mut unstored: Vec<_> =
            traces.iter().filter(|(_, it)| is_forced(it)).map(|&(host, _)| host).collect();
        self.within(STORING_TIME, |operator| {
            unstored = operator.with_unstored_tombstones(&unstored);
            unstored.is_empty().then_some(())
        });
        traces.retain(|(host, _)| !unstored.contains(host));
        traces
    }

    /// Those of `hosts` that do not confirm that every tombstone which they have shown is on disk.
    pub(super) fn with_unstored_tombstones(&mut self, hosts: &[ProcessId]) -> Vec<ProcessId> {
        let replies = self.call_each(hosts, &Call::Node(Request::AwaitTombstones));
        let is_stored = |reply: &_| matches!(reply, Ok(Reply::Node(Response::Done)));
        hosts.iter().zip(replies).filter(|(_, reply)| !is_stored(reply)).map(|(&host, _)| host).collect()
    }
}
