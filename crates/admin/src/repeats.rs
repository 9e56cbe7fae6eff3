//! Creating a session once, however often and wherever that is asked for.
//!
//! The request's digest is recorded with the session's name, at every station of its site and before it is founded. Stations
//! keep that record after the session has closed.

use std::time::Duration;

use statite_protocol::wire::{StationRequest, Wanted};
use statite_protocol::{End, RequestDigest, SessionId, SiteName};

use super::{NameError, NewSession, Operator, OperatorError, Records};

/// Two attempts that meet may both withdraw.
const ATTEMPTS: usize = 3;
/// How long another attempt is given to start its session, before it is suspected of having been cut short.
const RIVAL_TIME: Duration = Duration::from_secs(2);

pub enum Created {
    Now(SessionId),
    Earlier(SessionId),
}

impl Records {
    /// The session that this request has started. One that was withdrawn can have a mark too, if it was founded late.
    pub(super) fn started_by(&self, request: RequestDigest) -> Option<SessionId> {
        let mut own =
            self.sessions().into_iter().filter(|(_, it)| it.request == Some(request) && !it.is_withdrawn);
        own.find(|(id, it)| it.end != End::Open || self.has_mark(*id)).map(|(id, _)| id)
    }
}

impl Operator {
    /// `describe` is called only if the session has yet to be created. Its site must have stations.
    pub fn create_once<E: From<OperatorError>>(
        &mut self,
        request: RequestDigest,
        (site, name): (SiteName, &str),
        describe: impl Fn(&mut Self) -> Result<NewSession, E>,
    ) -> Result<Created, E> {
        let mut rival = None;
        for attempt in 0.. {
            let records = self.settled_records(request, site, name);
            if let Some(id) = records.started_by(request) {
                return Ok(Created::Earlier(id));
            }
            if let Some(&station) = records.silent().first() {
                return Err(OperatorError::StationNeeded(station).into());
            }
            let keeps_name =
                |&id: &_| records.get(id).is_none_or(|it| it.end == End::Open && it.request != Some(request));
            if let Some(id) = rival.filter(keeps_name) {
                return Err(OperatorError::from(NameError::Taken { name: name.into(), id }).into());
            }
            if attempt == ATTEMPTS {
                break;
            }
            let mut survey = self.catch_up()?;
            let new = NewSession { request: Some(request), claims_name: true, ..describe(self)? };
            match self.check_name(&mut survey, name, false, |_, _| false).and_then(|()| self.create(&new)) {
                Err(OperatorError::Name(NameError::Taken { id, .. })) => rival = Some(id),
                created => return Ok(Created::Now(created?.id())),
            }
        }
        Err(OperatorError::Contended(name.into()).into())
    }

    /// The site's records of the name, once no other attempt at the request is under way, or that has taken too long.
    fn settled_records(&mut self, request: RequestDigest, site: SiteName, name: &str) -> Records {
        let (stations, mut records) = (self.stations_at(site), Records::default());
        self.within(RIVAL_TIME, |operator| {
            records = operator.ask_for_records(&stations, StationRequest::Read(Wanted::Named(name.into())));
            let is_under_way =
                records.sessions().values().any(|it| it.request == Some(request) && it.end == End::Open);
            (!is_under_way || records.started_by(request).is_some()).then_some(())
        });
        records
    }
}
