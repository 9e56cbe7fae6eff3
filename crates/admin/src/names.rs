//! Which sessions exist, and which has a name, even while their crews are silent.
//!
//! A name is recorded at every station of its session's site. So any one station of each site can say whether a name is
//! taken, unless it has restarted, and has yet to hear from hosts that could hold a crew. At a site without stations, only
//! those hosts can say.

use std::collections::BTreeSet;
use std::time::Duration;

use statite_net::SiteName;
use statite_protocol::wire::{StationRequest, Wanted};
use statite_protocol::{End, Facts, HostId, RequestDigest, SessionId, SessionSpec};
use statite_sky::CellId;

use super::{NameError, Operator, OperatorError, Records, Survey};

/// Stations write a session's name with each of its marks.
pub(super) const LONGEST_NAME: usize = 1024;

const WITHDRAWING_TIME: Duration = Duration::from_secs(2);
/// A command founds its session within this time of naming it, even if another site's station is silent.
const FOUNDING_TIME: Duration = Duration::from_secs(5);

/// An open session that stations have recorded, and that no host which answers holds.
#[derive(Clone, Debug)]
pub struct Unheld {
    pub id: SessionId,
    pub name: String,
    pub site: SiteName,
    pub cell: Option<CellId>,
    /// The session in which its state began.
    pub origin: SessionId,
    /// The hosts of its last crew that do not answer.
    pub silent: Vec<HostId>,
    /// Its name was recorded, but its founders have nothing of it, and no station has a mark. So nobody has seen it run.
    pub is_unstarted: bool,
}

impl Unheld {
    pub fn state_name(&self) -> &'static str {
        match () {
            () if self.is_unstarted => "unstarted",
            () if self.silent.is_empty() => "missing",
            () => "silent",
        }
    }

    pub fn waits_for(&self) -> String {
        if self.is_unstarted {
            "the command that named it to found it, or to be repeated".into()
        } else if self.silent.is_empty() {
            "an operator, because the hosts that last held it have none of its data".into()
        } else {
            format!("{}, which last held it, to answer", listed(&self.silent))
        }
    }
}

impl Survey {
    pub fn add_records(&mut self, records: &Records) {
        self.recorded = records.sessions();
        self.unmarked = records.unmarked();
    }

    /// In order of name. There are none until records have been added.
    pub fn unheld(&self) -> Vec<Unheld> {
        let held: BTreeSet<_> =
            self.answering().flat_map(|(_, it)| &it.sessions).map(|it| it.session).collect();
        let describe = |(&id, facts): (&SessionId, &Facts)| {
            let label = facts.label.clone().filter(|_| facts.end == End::Open && !held.contains(&id))?;
            let is_silent = |host: &HostId| {
                let mut own = self
                    .hosts
                    .iter()
                    .filter(|(it, _)| it.host == *host && facts.cell.is_none_or(|cell| cell == it.cell));
                own.any(|(_, status)| status.is_err())
            };
            let silent: Vec<_> =
                facts.crew.iter().flat_map(|crew| crew.voters.iter().copied()).filter(is_silent).collect();
            let origin = facts.origin.unwrap_or(id);
            let is_unstarted = silent.is_empty() && self.unmarked.contains(&id);
            Some(Unheld {
                id,
                name: label.name,
                site: label.site,
                cell: facts.cell,
                origin,
                silent,
                is_unstarted,
            })
        };
        let mut unheld: Vec<_> = self.recorded.iter().filter_map(describe).collect();
        unheld.sort_by(|one, other| one.name.cmp(&other.name));
        unheld
    }
}

impl Operator {
    /// Fails if an open session has the name, other than those that `may_share` it. Unless it `is_known_unused`, this also
    /// fails if there may be one that nobody can show.
    pub fn check_name(
        &mut self,
        survey: &mut Survey,
        name: &str,
        is_known_unused: bool,
        may_share: impl Fn(&Survey, SessionId) -> bool,
    ) -> Result<(), OperatorError> {
        check_form_of_name(name)?;
        self.consult_stations(survey, &Wanted::Named(name.into()));
        self.free_if_abandoned(survey, name)?;
        let held =
            survey.sessions().into_iter().filter(|it| it.status().name == name && survey.holds_its_name(it));
        let mut namesakes = held.map(|it| it.id()).chain(survey.unheld().into_iter().map(|it| it.id));
        let name = name.into();
        match (namesakes.find(|&id| !may_share(survey, id)), survey.gaps.first()) {
            (Some(id), _) => Err(NameError::Taken { name, id }.into()),
            (None, Some(gap)) if !is_known_unused => {
                Err(NameError::Unsure { name, gap: gap.clone().into() }.into())
            }
            _ => Ok(()),
        }
    }

    /// Frees the name of a session whose command was cut short before it founded that. The command may only be slow, so the
    /// session is closed, and will never run if it is founded after all.
    pub fn free_if_abandoned(&mut self, survey: &mut Survey, name: &str) -> Result<(), OperatorError> {
        let unstarted =
            |survey: &Survey| Vec::from_iter(survey.unheld().into_iter().filter(|it| it.is_unstarted));
        let (earlier, wanted) = (unstarted(survey), Wanted::Named(name.into()));
        if earlier.is_empty() {
            return Ok(());
        }
        std::thread::sleep(FOUNDING_TIME);
        *survey = self.catch_up()?;
        self.consult_stations(survey, &wanted);
        for session in
            unstarted(survey).into_iter().filter(|it| earlier.iter().any(|other| other.id == it.id))
        {
            self.record(
                session.site,
                session.id,
                Facts { end: End::Closed, is_withdrawn: true, ..Facts::default() },
            );
        }
        self.consult_stations(survey, &wanted);
        Ok(())
    }

    /// For a session that has not been founded, and will not be.
    pub(super) fn withdraw_name(&mut self, spec: &SessionSpec) {
        self.record(
            spec.site,
            spec.id(),
            Facts { end: End::Closed, is_withdrawn: true, ..Facts::of_spec(spec) },
        );
    }

    /// Fails unless every station of the site answers, so that a command which needs them can stop before it does anything.
    pub fn ensure_stations_answer(&mut self, site: SiteName) -> Result<(), OperatorError> {
        let request = StationRequest::Read(Wanted::Sessions(Vec::new()));
        let silent = self.ask_for_records(&self.stations_at(site), request).silent();
        silent.first().map_or(Ok(()), |&station| Err(OperatorError::StationNeeded(station)))
    }

    /// Records the name of a session that is about to be founded, and fails if another has it. Rivals at one site meet at
    /// its first station. Of rivals at two sites, at least one sees the other, since each reads after it has written.
    ///
    /// Sessions that are restored from one state may share a name, since only one of them becomes its owner.
    pub(super) fn claim_name(
        &mut self,
        spec: &SessionSpec,
        digest: Option<RequestDigest>,
    ) -> Result<(), OperatorError> {
        let (session, facts) = (spec.id(), Facts { request: digest, ..Facts::of_new(spec, self.cell) });
        let origin = facts.origin.unwrap_or(session);
        let ensure_alone = |records: Records| {
            let is_rival = |(id, it): &(SessionId, Facts)| {
                it.name_held().is_some() && it.origin.unwrap_or(*id) != origin
            };
            // Another attempt's session may have started, and been closed, since this one looked.
            let earlier = digest.and_then(|it| records.started_by(it));
            match records.sessions().into_iter().find(is_rival).map(|(id, _)| id).or(earlier) {
                Some(id) => Err(NameError::Taken { name: spec.name.clone(), id }.into()),
                None => Ok(()),
            }
        };
        let request = StationRequest::Announce(session, facts.into());
        let claimed = self.stations_at(spec.site).into_iter().enumerate().try_for_each(|(place, station)| {
            match self.ask_for_records(&[station], request.clone()) {
                records if !records.has_any_answer() => Err(OperatorError::StationNeeded(station)),
                records if place == 0 => ensure_alone(records),
                _ => Ok(()),
            }
        });
        // Rivals that came second at the first station show until they have withdrawn.
        let look = |operator: &mut Self| {
            ensure_alone(operator.read_records_in_haste(None, Wanted::Named(spec.name.clone())))
        };
        let claimed = claimed
            .and_then(|()| self.within(WITHDRAWING_TIME, |it| look(it).ok()).map_or_else(|| look(self), Ok));
        claimed.inspect_err(|_| self.withdraw_name(spec))
    }
}

pub fn check_form_of_name(name: &str) -> Result<(), NameError> {
    if name.parse::<SessionId>().is_ok() {
        return Err(NameError::LikeAnId(name.into()));
    }
    if name.len() > LONGEST_NAME {
        return Err(NameError::TooLong(name.len()));
    }
    Ok(())
}

pub(super) fn listed(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
