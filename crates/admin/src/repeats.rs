//! Creating a session once, however often and wherever that is asked for.
//!
//! The request's digest is recorded with the session's name, at every station of its site and before it is founded. Stations
//! keep that record after the session has closed.

use std::time::Duration;

use statite_protocol::wire::{StationRequest, Wanted};
use statite_protocol::{End, RequestDigest, SessionId, SiteName};

use super::{NameError, NewSession, Operator, OperatorError, Records, Survey};

/// Two attempts that meet may both withdraw.
const ATTEMPTS: usize = 3;
/// How long another attempt is given to start its session, before it is suspected of having been cut short.
const RIVAL_TIME: Duration = Duration::from_secs(2);

pub enum Created {
    Now(SessionId),
    Earlier(SessionId),
}

impl Records {
    /// The session that this request has started. An attempt that was withdrawn or abandoned has never run.
    pub(super) fn started_by(&self, request: RequestDigest) -> Option<SessionId> {
        self.started().into_iter().find(|&id| self.is_named_by(id, request))
    }

    fn is_named_by(&self, session: SessionId, request: RequestDigest) -> bool {
        self.records().any(|(id, it)| *id == session && it.request == Some(request))
    }

    /// For each session that holds the name, whether it is an attempt at this request.
    fn holders(&self, request: RequestDigest) -> impl Iterator<Item = (SessionId, bool)> {
        let open = self.sessions().into_iter().filter(|(_, it)| it.end == End::Open);
        open.map(move |(id, _)| (id, self.is_named_by(id, request)))
    }
}

impl Operator {
    /// `describe` is called only if the session has yet to be created.
    pub fn create_once<E: From<OperatorError>>(
        &mut self,
        request: RequestDigest,
        (site, name): (SiteName, &str),
        describe: impl Fn(&mut Self, &Survey) -> Result<NewSession, E>,
    ) -> Result<Created, E> {
        self.ensure_site_has_stations(site)?;
        let mut rival = None;
        for attempt in 0.. {
            let records = self.settled_records(request, site, name);
            if let Some(id) = records.started_by(request) {
                return Ok(Created::Earlier(id));
            }
            records.ensure_all_answered()?;
            let keeps_name =
                |&id: &_| records.get(id).is_none() || records.holders(request).any(|it| it == (id, false));
            if let Some(id) = rival.filter(keeps_name) {
                return Err(OperatorError::from(NameError::Taken { name: name.into(), id }).into());
            }
            if attempt == ATTEMPTS {
                break;
            }
            let mut survey = self.survey()?;
            self.pass_over_silent_hosts(&survey);
            let new = NewSession { request: Some(request), claims_name: true, ..describe(self, &survey)? };
            let created = (self.check_name(&mut survey, name, false, |_, _| false))
                .and_then(|abandoned| self.close_abandoned(&survey, &abandoned))
                .and_then(|()| self.create(&new));
            match created {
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
            let is_under_way = records.holders(request).any(|(_, is_own)| is_own);
            (!is_under_way || records.started_by(request).is_some()).then_some(())
        });
        records
    }
}
