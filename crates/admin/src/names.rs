//! Which sessions exist, and which has a name, even while their crews are silent.
//!
//! A name is recorded at every station of its session's site. So any one station of each site can say whether a name is
//! taken, unless it has restarted, and has yet to hear from hosts that could hold a crew. Its disk may then be old, so
//! [other hosts](super::keepers) keep names too.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use statite_net::{ProcessId, SiteName, StationId};
use statite_protocol::wire::{Request, Response, StationRequest, Trace, Wanted};
use statite_protocol::{End, Facts, HostId, LastCrew, RequestDigest, SessionId, SessionSpec};
use statite_sky::CellId;

use super::{CREW, Call, NameError, Operator, OperatorError, Records, Reply, SessionSurvey, Survey};

/// A station that has just started needs this long to dial its hosts and to be refilled by them.
const STARTING_TIME: Duration = Duration::from_secs(3);

/// For a few rounds of calls to hosts and stations that have just answered.
const FOLLOW_UP_TIME: Duration = Duration::from_secs(3);

const WITHDRAWING_TIME: Duration = Duration::from_secs(2);

/// An open session that stations have recorded, and that no host which answers holds.
#[derive(Clone, Debug)]
pub struct Unheld {
    pub id: SessionId,
    pub name: String,
    pub site: SiteName,
    pub cell: Option<CellId>,
    /// The session in which its state began.
    pub origin: SessionId,
    /// The hosts of its last crew that do not answer. A revoked one counts as an empty disk, here and in `removed`.
    pub silent: Vec<HostId>,
    /// The hosts of its last crew that have been taken out of the configuration, or whose cell has. Nobody has asked them.
    pub removed: Vec<HostId>,
    /// Its name was recorded, but its founders have nothing of it, and no station has ever noted it.
    pub is_unstarted: bool,
}

impl Unheld {
    pub fn state_name(&self) -> &'static str {
        match () {
            () if self.is_unstarted => "unstarted",
            () if !self.silent.is_empty() => "silent",
            () if !self.removed.is_empty() => "stranded",
            () => "missing",
        }
    }

    pub fn waits_for(&self) -> String {
        if self.is_unstarted {
            "the command that named it to found it, or to be repeated".into()
        } else if !self.silent.is_empty() {
            format!("{}, which last held it, to answer", listed(&self.silent))
        } else if !self.removed.is_empty() {
            let cell = self.cell.map(|cell| format!(" in cell {cell}")).unwrap_or_default();
            format!(
                "{}, which last held it{cell}, to be put back in the configuration",
                listed(&self.removed)
            )
        } else {
            "an operator, because the hosts that last held it have none of its data".into()
        }
    }
}

/// Silent hosts that are enough to hide something of which no station that answers knows.
#[derive(Clone, Debug)]
pub struct Gap {
    pub site: SiteName,
    pub hosts: Vec<ProcessId>,
    has_stations: bool,
    silent_stations: Vec<StationId>,
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (site, hosts) = (self.site, listed(&self.hosts));
        let (verb, them, those) =
            if self.hosts.len() == 1 { ("does", "it", "that host") } else { ("do", "them", "those hosts") };
        write!(f, "{hosts} {verb} not answer, and ")?;
        if self.has_stations {
            write!(f, "no station of site {site} that does has heard from {them} since it started")?;
        } else {
            write!(f, "site {site} has no station to ask")?;
        }
        write!(f, ". Start or revoke {those}")?;
        self.silent_stations.iter().try_for_each(|station| write!(f, ", or start station {station}"))
    }
}

impl Survey {
    /// In order of name. There are none until records have been added.
    pub fn unheld(&self) -> Vec<Unheld> {
        let held: BTreeSet<_> =
            self.answering().flat_map(|(_, it)| &it.sessions).map(|it| it.session).collect();
        let describe = |(&id, facts): (&SessionId, &Facts)| {
            let label = facts.label.clone().filter(|_| facts.end == End::Open && !held.contains(&id))?;
            let asked = |host: HostId| {
                let is_own =
                    move |it: &ProcessId| it.host == host && facts.cell.is_none_or(|cell| cell == it.cell);
                self.hosts.iter().filter(move |(it, _)| is_own(it))
            };
            let voters = || {
                facts
                    .crew
                    .iter()
                    .flat_map(|crew| &crew.voters)
                    .copied()
                    .filter(|it| !self.revoked.contains(it))
            };
            let silent = Vec::from_iter(voters().filter(|&it| asked(it).any(|(_, status)| status.is_err())));
            let removed = Vec::from_iter(voters().filter(|&it| asked(it).next().is_none()));
            let origin = facts.origin.unwrap_or(id);
            let is_unstarted = silent.is_empty() && self.never_noted.contains(&id);
            Some(Unheld {
                id,
                name: label.name,
                site: label.site,
                cell: facts.cell,
                origin,
                silent,
                removed,
                is_unstarted,
            })
        };
        let mut unheld: Vec<_> = self.recorded.iter().filter_map(describe).collect();
        unheld.sort_by(|one, other| one.name.cmp(&other.name));
        unheld
    }
}

impl Operator {
    /// Adds what stations know of the wanted sessions to a survey, and where some may be that nobody has shown.
    pub fn consult_stations(&mut self, survey: &mut Survey, wanted: &Wanted) {
        self.within(STARTING_TIME, |operator| {
            operator.add_records_and_gaps(survey, wanted.clone());
            survey.gaps.is_empty().then_some(())
        });
    }

    /// The same, without waiting for stations that have just started.
    pub fn add_records_and_gaps(&mut self, survey: &mut Survey, wanted: Wanted) {
        let records = self.add_records(survey, wanted);
        survey.gaps = self.gaps(survey, &records);
    }

    /// Adds what stations know of the wanted sessions to a survey, without waiting for any to be refilled.
    pub fn add_records(&mut self, survey: &mut Survey, wanted: Wanted) -> Records {
        let mut records = self.read_records(wanted.clone());
        (survey.recorded, survey.never_noted) = (records.sessions(), records.never_noted(&self.cluster.file));
        survey.revoked.clone_from(&self.cluster.file.revoked.hosts);
        // Silent stations may have used up the time. Only those who have just answered are called from here on, and a
        // call that had no time would show them as silent, or hide a name.
        let give_up = self.give_up.replace(Instant::now() + FOLLOW_UP_TIME);
        let mut kept = self.known_only_to_keepers(survey, &mut records, &wanted);
        survey.silent_witnesses = records.silent_witnesses().collect();
        // A gap already stops commands, and says what to do.
        let gaps = if kept.is_empty() { Vec::new() } else { self.gaps(survey, &records) };
        kept.retain(|_, it| it.label.as_ref().is_some_and(|it| gaps.iter().all(|gap| gap.site != it.site)));
        survey.recorded.extend(kept.clone());
        if !survey.unheld().is_empty() {
            // Those sessions may have been founded since the hosts answered.
            let mut newer = BTreeMap::from_iter(self.survey_of(&survey.answering_in(None)).hosts);
            for (process, status) in &mut survey.hosts {
                newer.remove(process).into_iter().for_each(|it| *status = it);
            }
            while self.follow_tombstones(survey) {}
        }
        self.give_up = give_up;
        // Keepers do not hear of closes, so their word counts only if the crew may be hiding.
        let hiding = BTreeSet::from_iter(
            survey.unheld().iter().filter(|it| it.silent.len() > CREW / 2).map(|it| it.id),
        );
        survey.recorded.retain(|id, _| !kept.contains_key(id) || hiding.contains(id));
        records
    }

    /// A station that was down names a crew that the session has left, whose hosts know a later one. Returns whether any
    /// session was followed to a later crew.
    fn follow_tombstones(&mut self, survey: &mut Survey) -> bool {
        let (answering, mut asked) = (survey.answering_in(None), Vec::new());
        for Unheld { id, cell, .. } in survey.unheld() {
            let Some(crew) = &survey.recorded[&id].crew else { continue };
            let is_voter =
                |it: &&ProcessId| crew.voters.contains(&it.host) && cell.is_none_or(|cell| cell == it.cell);
            asked.extend(answering.iter().filter(is_voter).map(|&process| (process, id)));
        }
        let replies =
            self.call_all(asked.iter().map(|&(process, id)| (process, Call::Node(Request::Inspect(id)))));
        let mut has_followed = false;
        for ((_, id), reply) in asked.into_iter().zip(replies) {
            let Ok(Reply::Node(Response::Trace(Trace::Retired(tombstone)))) = reply else { continue };
            let known = &mut survey.recorded.get_mut(&id).expect("it was found there").crew;
            let named = Some(LastCrew::of(&tombstone.crew));
            if tombstone.crew.is_confirmed() && named > *known {
                (*known, has_followed) = (named, true);
                survey.never_noted.remove(&id);
            }
        }
        has_followed
    }

    /// For a session that has not been founded, and will not be.
    pub(super) fn withdraw_name(&mut self, spec: &SessionSpec) {
        self.record(spec.site, spec.id(), Facts { end: End::Closed, ..Facts::of_spec(spec) });
    }

    /// Stations that are added later would not know of an owner or a close. A site that is not in the sky gets none.
    pub fn ensure_site_has_stations(&self, site: SiteName) -> Result<(), OperatorError> {
        if self.cluster.sky.site_named(&site).is_some() && self.stations_at(site).is_empty() {
            Err(OperatorError::NoStations(site))
        } else {
            Ok(())
        }
    }

    /// Fails unless every station of the site answers, so that a command which needs them can stop before it does anything.
    pub fn ensure_stations_answer(&mut self, site: SiteName) -> Result<(), OperatorError> {
        self.ensure_site_has_stations(site)?;
        let request = StationRequest::Read(Wanted::Sessions(Vec::new()));
        self.ask_for_records(&self.stations_at(site), request).ensure_all_answered()
    }

    /// Begins the records of a session that claims no name. Stations could not otherwise tell it from one that they have
    /// forgotten. One that is silent is refilled from another.
    pub(super) fn announce(&mut self, spec: &SessionSpec) -> Result<(), OperatorError> {
        let request = StationRequest::Announce(spec.id(), Box::default());
        let records = self.ask_for_records(&self.stations_at(spec.site), request);
        if records.has_any_answer() { Ok(()) } else { records.ensure_all_answered() }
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
        let (session, facts) = (spec.id(), Facts::of_new(spec, self.cell));
        let origin = facts.origin.unwrap_or(session);
        let rivals = |records: &Records| {
            let mut sessions = records.sessions();
            sessions.retain(|id, it| it.name_held().is_some() && it.origin.unwrap_or(*id) != origin);
            sessions
        };
        let ensure_alone = |records: Records| {
            // Another attempt at the request may have had its final answer since this one looked.
            let earlier = || records.started_by(digest?);
            match rivals(&records).into_keys().next().or_else(earlier) {
                Some(id) => Err(NameError::Taken { name: spec.name.clone(), id }.into()),
                None if digest.is_some_and(|it| records.has_refused(it)) => {
                    Err(NameError::WasTaken(spec.name.clone()).into())
                }
                None => Ok(()),
            }
        };
        let named = Facts { cell: None, crew: None, ..facts.clone() }.into();
        let request = match digest {
            Some(digest) => StationRequest::AnnounceFor(session, named, digest),
            None => StationRequest::Announce(session, named),
        };
        let claimed = self.stations_at(spec.site).into_iter().enumerate().try_for_each(|(place, station)| {
            match self.ask_for_records(&[station], request.clone()) {
                records if !records.has_any_answer() => Err(OperatorError::StationNeeded(station)),
                records if place == 0 => ensure_alone(records),
                _ => Ok(()),
            }
        });
        // Rivals that came second at the first station show until they have withdrawn. Of rivals at two sites, the higher
        // id withdraws at once, so that the other can go ahead.
        let goes_first =
            |(id, it): (SessionId, Facts)| id < session && it.label.is_some_and(|it| it.site != spec.site);
        let claimed = claimed.and_then(|()| {
            let mut verdict = Ok(());
            self.within(WITHDRAWING_TIME, |operator| {
                let records = operator.read_records(Wanted::Named(spec.name.clone()));
                let has_lost = rivals(&records).into_iter().any(goes_first);
                verdict = ensure_alone(records);
                (verdict.is_ok() || has_lost).then_some(())
            });
            verdict
        });
        // Only now, so that a record without founders proves that the session was never founded.
        let claimed = claimed.and_then(|()| self.record(spec.site, session, facts).ensure_all_answered());
        claimed.inspect_err(|_| self.withdraw_name(spec))?;
        self.give_name_to_keepers(spec);
        Ok(())
    }

    /// Where a whole session can hide, which takes a majority of a crew.
    pub(super) fn gaps(&self, survey: &Survey, records: &Records) -> Vec<Gap> {
        let sky = &self.cluster.sky;
        let sites = sky.sites().filter_map(|site| sky.site_name(site)?.parse().ok());
        let gap = |site| {
            let unheard = self.unheard(survey, records, site, &[]).into_values();
            self.gap(records, site, unheard.filter(|it| it.len() > CREW / 2).flatten().collect())
        };
        sites.filter_map(gap).collect()
    }

    /// Where a tombstone of the session can hide, or a restored copy. A station with its whole record would know of those.
    pub fn gap_hiding_an_end(&mut self, survey: &Survey, session: &SessionSurvey) -> Option<Gap> {
        let records = self.read_records(Wanted::Sessions(vec![session.id()]));
        if records.has_whole_record(session.id()) {
            return None;
        }
        self.gap_around(survey, &records, session).or_else(|| self.gaps(survey, &records).pop())
    }

    fn gap_around(&self, survey: &Survey, records: &Records, session: &SessionSurvey) -> Option<Gap> {
        let (site, crew) = (session.status().site, Vec::from_iter(session.holders.iter().map(|it| it.0)));
        self.gap(records, site, self.unheard(survey, records, site, &crew).remove(&session.cell)?)
    }

    fn gap(&self, records: &Records, site: SiteName, hosts: Vec<ProcessId>) -> Option<Gap> {
        let silent_stations = records.silent().into_iter().filter(|it| it.site == site).collect();
        let has_stations = !self.stations_at(site).is_empty();
        (!hosts.is_empty()).then_some(Gap { site, hosts, has_stations, silent_stations })
    }

    /// The silent processes that could hold a session of the site, and for which no station can speak.
    fn unheard(
        &self,
        survey: &Survey,
        records: &Records,
        site: SiteName,
        crew: &[HostId],
    ) -> BTreeMap<CellId, Vec<ProcessId>> {
        let (file, sky, now) = (&self.cluster.file, &self.cluster.sky, self.cluster.sky_time(Instant::now()));
        let answering = BTreeSet::from_iter(survey.answering_in(None));
        let is_unheard =
            |it: &ProcessId| !answering.contains(it) && !records.covers(site, *it) && file.is_usable(*it);
        // Where each host has been takes long to work out for a large sky.
        if !file.book.processes().iter().any(is_unheard) {
            return BTreeMap::new();
        }
        let near = sky.site_named(&site).map_or_else(Vec::new, |site| sky.hosts_near(site, now));
        let holders = sky.possible_holders(&site, if crew.is_empty() { &near } else { crew }, now, now);
        let mut holders = BTreeSet::from_iter(holders);
        if let Some(id) = sky.site_named(&site).filter(|_| crew.is_empty()) {
            // A crew can also fail to hand over under unbroken cover, but stations that have their records know of it.
            let may_lack = records.may_lack_sessions(site);
            holders.extend(if may_lack {
                sky.departed_hosts(id, now)
            } else {
                sky.hosts_before_a_gap(id, now)
            });
        }
        let mut unheard = BTreeMap::<_, Vec<_>>::new();
        for process in holders.into_iter().flat_map(|host| host.processes(file.book.cells())) {
            if is_unheard(&process) {
                unheard.entry(process.cell).or_default().push(process);
            }
        }
        unheard
    }
}

fn listed(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
