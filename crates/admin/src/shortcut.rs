//! Finds a session that is being served without asking every host, which takes as long as a dead one is dialled.
//!
//! This is only for commands that read. Those that change a session's fate must hear of every disk that holds it.

use statite_net::ProcessId;
use statite_protocol::wire::{self, State, StationRequest, Wanted};
use statite_protocol::{End, SessionId};

use super::{Call, Operator, OperatorError, SessionSurvey};

impl Operator {
    /// As [`find`](Self::find), but the result may lack holders that have left its crew.
    pub fn find_for_reading(&mut self, name: &str) -> Result<SessionSurvey, OperatorError> {
        self.find_by_stations(name).map_or_else(|| self.find(name), Ok)
    }

    /// `None` unless every station answers, they know one such session, and its crew shows that it is served.
    pub fn find_by_stations(&mut self, name: &str) -> Option<SessionSurvey> {
        let wanted =
            name.parse().map_or_else(|_| Wanted::Named(name.into()), |id| Wanted::Sessions(vec![id]));
        let stations = Vec::from_iter(self.cluster.file.stations());
        let mut open = Vec::new();
        for answer in self.ask_stations(&stations, &StationRequest::Read(wanted)) {
            let records = answer.ok().filter(|it| !it.may_lack_sessions)?.records;
            open.extend(records.into_iter().filter(|(_, it)| it.facts.end == End::Open));
        }
        let (id, newest) = open.iter().max_by_key(|(_, it)| &it.facts.crew)?;
        let (crew, cell) = (newest.facts.crew.as_ref()?, newest.facts.cell?);
        let sky = &self.cluster.sky;
        let mut sites = sky.sites().filter_map(|site| sky.stable_name(site));
        if open.iter().any(|(other, _)| other != id) || sites.any(|site| self.stations_at(site).is_empty()) {
            return None;
        }
        self.served_on(&Vec::from_iter(crew.voters.iter().map(|it| it.in_cell(cell))), *id)
    }

    /// Stations note the commits of only one crew, so no other host has a better answer than a source that serves. The
    /// session's cell becomes the current one.
    pub(super) fn served_on(&mut self, hosts: &[ProcessId], id: SessionId) -> Option<SessionSurvey> {
        let session = self.survey_of(hosts).get(id)?;
        let is_served = session.source().is_some()
            && session.status().has_lease
            && session.state() == Some(&State::Serving);
        is_served.then(|| self.cell = session.cell).map(|()| session)
    }

    /// Up to `count` of `hosts` that answer. The others are not waited for once there are so many.
    pub fn first_to_answer(&mut self, hosts: &[ProcessId], count: usize) -> Vec<ProcessId> {
        let (call, mut answering) = (wire::encode(&Call::HostInfo), Vec::new());
        self.exchange_until(&Vec::from_iter(hosts.iter().map(|&it| (it, call.clone()))), |host, answer| {
            answering.extend(answer.is_ok().then_some(host));
            answering.len() >= count
        });
        answering
    }
}
