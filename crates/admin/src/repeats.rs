//! Creating a session once, however often and wherever that is asked for.
//!
//! The request's digest is recorded with the session's name, at every station of its site and before it is founded. Stations
//! keep that record after the session has closed. A refusal is recorded there too, as a name that was withdrawn, so that an
//! attempt which was held up cannot create a session after it.

use std::time::Duration;

use statite_protocol::wire::{StationRequest, Wanted};
use statite_protocol::{End, Facts, Label, RequestDigest, SessionId, SiteName};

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

    pub(super) fn has_refused(&self, request: RequestDigest) -> bool {
        self.is_named_by(id_of_refusal(request), request)
    }

    /// Whether an attempt at the request holds the name.
    fn is_under_way(&self, request: RequestDigest) -> bool {
        self.sessions().into_iter().any(|(id, it)| it.end == End::Open && self.is_named_by(id, request))
    }
}

/// No session has it, since a session's id is the hash of its spec.
fn id_of_refusal(request: RequestDigest) -> SessionId {
    SessionId(request.0)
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
            // An attempt reads after it has written, as a refusal does. So one that is not under way now will see this.
            if records.has_refused(request) && !records.is_under_way(request) {
                let refusal = rival.map_or(NameError::WasTaken(name.into()), |id| NameError::Taken {
                    name: name.into(),
                    id,
                });
                return Err(OperatorError::from(refusal).into());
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
                Err(OperatorError::Name(NameError::Taken { id, .. }))
                    if self.keeps_name(&survey, id, request) =>
                {
                    rival = Some(id);
                    self.record_refusal(request, site, name)?;
                    let mut cut_short = survey.unstarted();
                    cut_short.retain(|&it| records.is_named_by(it, request));
                    self.close_abandoned(&survey, &cut_short)?;
                }
                Err(OperatorError::Name(NameError::Taken { .. } | NameError::WasTaken(_))) => {}
                created => return Ok(Created::Now(created?.id())),
            }
        }
        Err(OperatorError::Contended(name.into()).into())
    }

    /// Whether the session is another request's, and is past the point at which it could withdraw. It may be at any site.
    fn keeps_name(&mut self, survey: &Survey, session: SessionId, request: RequestDigest) -> bool {
        let is_held = survey.get(session).is_some();
        let verdict = self.within(RIVAL_TIME, |operator| {
            let records = operator.read_records(Wanted::Sessions(vec![session]));
            let facts = records.get(session).unwrap_or_default();
            match facts.end != End::Open || records.is_named_by(session, request) {
                true => Some(false),
                false => {
                    (is_held || facts.crew.is_some() || records.started().contains(&session)).then_some(true)
                }
            }
        });
        verdict == Some(true)
    }

    fn record_refusal(
        &mut self,
        request: RequestDigest,
        site: SiteName,
        name: &str,
    ) -> Result<(), OperatorError> {
        let facts =
            Facts { label: Some(Label { name: name.into(), site }), end: End::Closed, ..Facts::default() };
        let refusal = StationRequest::AnnounceFor(id_of_refusal(request), facts.into(), request);
        self.ask_for_records(&self.stations_at(site), refusal).ensure_all_answered()
    }

    /// The site's records of the name, once no other attempt at the request is under way, or that has taken too long.
    fn settled_records(&mut self, request: RequestDigest, site: SiteName, name: &str) -> Records {
        let mut records = Records::default();
        self.within(RIVAL_TIME, |operator| {
            let read = StationRequest::Read(Wanted::Named(name.into()));
            records = operator.ask_for_records(&operator.stations_at(site), read);
            (!records.is_under_way(request) || records.started_by(request).is_some()).then_some(())
        });
        // A silent station may have been revoked, which a survey would learn.
        let stations = self.stations_at(site);
        if !records.silent().is_empty() && self.survey().is_ok() && self.stations_at(site) != stations {
            return self.settled_records(request, site, name);
        }
        records
    }
}
