//! What a server of the HTTP API may change at a station: it may name a session that has never run, and withdraw that
//! name. Anything else could stop a session's recovery, or make one copy of a state pass for its owner.

use super::{Station, StationRecord};
use crate::wire::{StationRequest, Wanted};
use crate::{End, Facts, Position, Seq, SessionId, Term};

impl<P> Station<P> {
    /// The part of `request` that is allowed. The answer shows the caller what has not been recorded.
    pub(super) fn within_rights_of_api(&self, request: StationRequest) -> StationRequest {
        let is_allowed = |session: SessionId, facts: &Facts| {
            are_of_a_new_session(facts) && self.records.get(&session).is_none_or(has_never_run)
        };
        match request {
            StationRequest::Read(_) => request,
            StationRequest::Announce(session, ref facts) if is_allowed(session, facts) => request,
            StationRequest::Announce(_, facts) => {
                StationRequest::Read(Wanted::Named(facts.label.map(|it| it.name).unwrap_or_default()))
            }
            StationRequest::Record(mut all) => {
                for (_, facts) in all.iter_mut().filter(|(session, facts)| !is_allowed(*session, facts)) {
                    // No host knows this, so a station that has lost it learns it only from its twin's answer.
                    *facts = Facts { request: facts.request, ..Facts::default() };
                }
                StationRequest::Record(all)
            }
        }
    }
}

fn has_never_run(record: &StationRecord) -> bool {
    record.mark.is_none() && are_of_a_new_session(&record.facts)
}

fn are_of_a_new_session(facts: &Facts) -> bool {
    let Facts { label, cell, crew, end, last_rejected, request, is_withdrawn, .. } = facts.clone();
    crew.iter().all(|it| (it.generation, it.since) == (Term(0), Position::GENESIS))
        && end != End::Discarded
        && last_rejected <= Some(Seq(0))
        && *facts
            == Facts { label, cell, crew, end, last_rejected, request, is_withdrawn, ..Facts::default() }
}
