//! Closing a session by force, and deciding whether that has succeeded.
//!
//! Until it has, the session may be acknowledging inputs out of the operator's reach. So stations are first told only to
//! stop it, and are told to have it deleted once nothing more of it can be acknowledged.

use std::collections::BTreeSet;

use statite_protocol::wire::{StationRequest, Trace, Wanted};
use statite_protocol::{End, Facts, LastCrew, SessionId, SiteName};

use super::{Discarded, Operator, OperatorError, Records, SessionSurvey, Unheld};

/// How far a forced close has got.
pub struct ForcedClose {
    /// Some host that answers had the session.
    pub was_held: bool,
    pub hosts: Discarded,
    pub stations: Records,
}

impl ForcedClose {
    /// A running crew needs only one station, and any one station's disk can be lost. So all must have the close.
    pub fn is_closed(&self) -> bool {
        self.stations.silent().is_empty()
    }
}

impl Operator {
    /// Unless a source has logged the close, each host that answers deletes the session.
    pub fn close_by_force(
        &mut self,
        session: &SessionSurvey,
        is_logged: bool,
    ) -> Result<ForcedClose, OperatorError> {
        let (id, site) = (session.id(), session.status().site);
        let stations = self.record_end(site, id, End::Closed);
        if is_logged {
            return Ok(ForcedClose { was_held: true, hosts: Discarded::default(), stations });
        }
        let hosts = self.discard(session)?;
        Ok(self.discard_if_closed(site, id, ForcedClose { was_held: true, hosts, stations }))
    }

    /// Only stations can close it, so nothing is changed unless all of them answer.
    pub fn close_unheld(&mut self, &Unheld { id, site, ref silent, .. }: &Unheld) -> ForcedClose {
        let read = StationRequest::Read(Wanted::Sessions(vec![id]));
        let mut stations = self.ask_for_records(&self.stations_at(site), read);
        if stations.silent().is_empty() {
            stations = self.record_end(site, id, End::Closed);
        }
        let hosts = Discarded { unreached: silent.iter().copied().collect(), may_serve: !silent.is_empty() };
        self.discard_if_closed(site, id, ForcedClose { was_held: false, hosts, stations })
    }

    /// For a session that no host shows, and whose close every station has. An earlier attempt may have deleted it on the
    /// hosts that answer, and failed before it had the rest told to. `None` if a log has committed the close.
    pub fn finish_forced_close(&mut self, id: SessionId) -> Result<Option<ForcedClose>, OperatorError> {
        let (survey, records) = (self.survey()?, self.read_records(Wanted::Sessions(vec![id])));
        let Some(Facts { label: Some(label), mut cell, mut crew, .. }) =
            records.get(id).filter(|_| records.is_closed_for_good(id))
        else {
            return Ok(None);
        };
        let traces = self.traces(&survey, id);
        for (process, trace) in &traces {
            let Trace::Retired(tombstone) = trace else { continue };
            if tombstone.progress.is_some() {
                return Ok(None);
            }
            (cell, crew) = (Some(process.cell), crew.max(Some(LastCrew::of(&tombstone.crew))));
        }
        let voters = BTreeSet::from_iter(crew.into_iter().flat_map(|it| it.voters));
        let mut silent = self.unrevoked_processes();
        silent.retain(|process| Some(process.cell) == cell && traces.iter().all(|(it, _)| it != process));
        let unreached = &silent.iter().map(|it| it.host).collect::<BTreeSet<_>>() & &voters;
        let hosts = Discarded { may_serve: unreached.len() > voters.len() / 2, unreached };
        let stations = self.record_end(label.site, id, End::Discarded);
        Ok(Some(ForcedClose { was_held: false, hosts, stations }))
    }

    fn discard_if_closed(&mut self, site: SiteName, id: SessionId, close: ForcedClose) -> ForcedClose {
        if close.is_closed() {
            self.record_end(site, id, End::Discarded);
        }
        close
    }
}
