//! Deleting a session that has no source to log its close.

use std::collections::BTreeSet;

use statite_protocol::wire::{Request, Trace};
use statite_protocol::{HostId, MemberId};

use super::{Call, Operator, OperatorError, SessionSurvey, done};

#[derive(Default)]
pub struct Discarded {
    /// The hosts of its crew that did not answer.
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
        let traces = self.traces(&survey, id);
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
}
