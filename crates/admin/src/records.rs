//! Reading and adding to the facts that stations keep of sessions.
//!
//! Any one station may have missed or forgotten something. So every answer here is what
//! several say together, and names those that were silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_cluster::ClusterFile;
use statite_net::{Identity, ProcessId, SiteName, StationId};
use statite_protocol::wire::{Coverage, StationAnswer, StationRequest, Wanted};
use statite_protocol::{End, Facts, Rank, Seq, SessionId, SiteRecords, StationRecord, Term};

use super::{Operator, OperatorError, SessionSurvey, Survey};

/// A station needs this long to dial a host that has just started. A command waits that long only once for each.
const DIALLING_TIME: Duration = Duration::from_millis(1500);
/// A source notes every second.
const NOTING_TIME: Duration = Duration::from_millis(1200);

/// Each station that was asked, in order, with its answer.
#[derive(Debug, Default)]
pub struct Records(Vec<(StationId, Option<StationAnswer>)>);

impl Records {
    pub fn silent(&self) -> Vec<StationId> {
        self.0.iter().filter(|(_, answer)| answer.is_none()).map(|&(station, _)| station).collect()
    }

    pub(super) fn ensure_all_answered(&self) -> Result<(), OperatorError> {
        self.silent().first().map_or(Ok(()), |&station| Err(OperatorError::StationNeeded(station)))
    }

    pub fn has_any_answer(&self) -> bool {
        self.answers().next().is_some()
    }

    pub fn sessions(&self) -> BTreeMap<SessionId, Facts> {
        let mut merged = BTreeMap::<_, Facts>::new();
        for (session, record) in self.records() {
            merged.entry(*session).or_default().merge(record.facts.clone());
        }
        merged
    }

    pub fn get(&self, session: SessionId) -> Option<Facts> {
        self.sessions().remove(&session)
    }

    /// A mark alone does not show this, since an emptied station takes one from the hosts' disks.
    pub(super) fn has_whole_record(&self, session: SessionId) -> bool {
        self.records().any(|(id, record)| *id == session && record.mark.is_some() && record.is_whole())
    }

    /// See [`SiteRecords::is_any_lost`]. The record of a silent station counts as lost.
    pub(super) fn is_any_lost(&self, session: SessionId, file: &ClusterFile) -> bool {
        let records = self.answers().flat_map(|(station, it)| it.records.iter().map(move |it| (station, it)));
        let own =
            Vec::from_iter(records.filter(|(_, it)| it.0 == session).map(|(station, it)| (station, &it.1)));
        let site = own.iter().find_map(|(_, it)| Some(it.facts.label.as_ref()?.site));
        let number = |station: &StationId| (Some(station.site) == site).then_some(station.number);
        let configured = file.book.stations.union(&file.revoked.stations).filter_map(number).collect();
        let records = own.iter().filter_map(|(station, it)| Some((number(station)?, *it))).collect();
        SiteRecords { configured, records, ..Default::default() }.is_any_lost()
    }

    fn highest_mark(&self, session: SessionId) -> Option<Rank> {
        self.records().filter(|(id, _)| *id == session).filter_map(|(_, record)| record.mark).max()
    }

    pub(super) fn started(&self) -> BTreeSet<SessionId> {
        self.records().filter(|(_, it)| it.may_have_run()).map(|&(id, _)| id).collect()
    }

    /// The sessions that no station has noted. Either every station of their site has known them since they were named,
    /// or one has, and was never told of their founders.
    pub(super) fn never_noted(&self, file: &ClusterFile) -> BTreeSet<SessionId> {
        // The announcement sets this. A station that has lost it gets it back from neither a station nor a host's disk.
        let has_announcement = |facts: &Facts| facts.last_rejected == Some(Seq(0));
        let announced: BTreeSet<_> =
            self.records().filter(|(_, it)| has_announcement(&it.facts)).map(|&(id, _)| id).collect();
        let is_unfounded = |facts: &Facts| facts.cell.is_none() && facts.crew.is_none();
        let is_proven = |id: &SessionId| {
            (self.all_at_its_site(*id, has_announcement) && !self.is_any_lost(*id, file))
                || self.all_at_its_site(*id, is_unfounded)
        };
        announced.difference(&self.started()).copied().filter(is_proven).collect()
    }

    /// Whether every station of the session's site has its close. No crew of it can then be confirmed again.
    pub fn is_closed_for_good(&self, session: SessionId) -> bool {
        self.all_at_its_site(session, |facts| facts.end != End::Open)
    }

    /// False unless the session's site is known, and all of its stations have answered.
    pub(super) fn all_at_its_site(&self, session: SessionId, holds: impl Fn(&Facts) -> bool) -> bool {
        let Some(label) = self.get(session).and_then(|facts| facts.label) else { return false };
        let agrees = |answer: &StationAnswer| {
            answer.records.iter().any(|(it, record)| *it == session && holds(&record.facts))
        };
        self.0
            .iter()
            .filter(|(station, _)| station.site == label.site)
            .all(|(_, it)| it.as_ref().is_some_and(agrees))
    }

    /// The latest term in which the session is known to have been free to call its service.
    pub(super) fn last_term(&self, session: SessionId) -> Term {
        let own = self.records().filter(|(it, _)| *it == session);
        own.map(|(_, it)| it.generation.max(it.mark.unwrap_or_default().end.term)).max().unwrap_or_default()
    }

    /// Whether some station that answered knows every session of `site` that this process holds.
    pub(super) fn covers(&self, site: SiteName, process: ProcessId) -> bool {
        self.answers().filter(|(station, _)| station.site == site).any(|(_, answer)| match &answer.coverage {
            Coverage::Whole => true,
            Coverage::Of(processes) => processes.contains(&process),
        })
    }

    /// Whether the site may have a session of which no station has told. See [`StationAnswer::may_lack_sessions`].
    pub(super) fn may_lack_sessions(&self, site: SiteName) -> bool {
        self.answers().any(|(station, answer)| station.site == site && answer.may_lack_sessions)
            || self.silent_witnesses().any(|station| station.site == site)
    }

    /// The silent stations for which no other of their site can speak. While there is one, a missing record shows nothing.
    pub(super) fn silent_witnesses(&self) -> impl Iterator<Item = StationId> {
        let is_spoken_for =
            |site| self.answers().any(|(it, answer)| it.site == site && !answer.may_lack_sessions);
        self.silent().into_iter().filter(move |station| !is_spoken_for(station.site))
    }

    pub(super) fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub(super) fn count_as_silent(&mut self, stations: &[StationId]) {
        self.0.iter_mut().filter(|(it, _)| stations.contains(it)).for_each(|(_, answer)| *answer = None);
    }

    fn keep_starts_of(&mut self, later: &Self) {
        for (station, answer) in &mut self.0 {
            answer
                .take_if(|it| !later.answers().any(|(same, now)| same == *station && now.start == it.start));
        }
    }

    fn answers(&self) -> impl Iterator<Item = (StationId, &StationAnswer)> {
        self.0.iter().filter_map(|(station, answer)| Some((*station, answer.as_ref()?)))
    }

    pub(super) fn records(&self) -> impl Iterator<Item = &(SessionId, StationRecord)> {
        self.answers().flat_map(|(_, answer)| &answer.records)
    }
}

impl Operator {
    /// Asks the stations of every site. One that lacks what another of its site has is given that.
    pub fn read_records(&mut self, wanted: Wanted) -> Records {
        let stations: Vec<_> = self.cluster.file.stations().collect();
        let mut records = self.ask_for_records(&stations, StationRequest::Read(wanted));
        let (merged, started) = (records.sessions(), records.started());
        let is_operator = self.credential.identity() == Identity::Operator;
        // Stations would refuse the API any other.
        let may_give = |(session, facts): &(SessionId, Facts)| {
            is_operator || (!started.contains(session) && facts.are_of_a_new_session())
        };
        for (station, answer) in &mut records.0 {
            let Some(answer) = answer else { continue };
            let own: BTreeMap<_, _> =
                answer.records.iter().map(|(session, it)| (*session, &it.facts)).collect();
            let shared = merged.iter().map(|(&session, it)| (session, it.for_another_station()));
            let lacks = |(session, facts): &(SessionId, Facts)| {
                facts.label.as_ref().is_some_and(|it| it.site == station.site)
                    && own.get(session).is_none_or(|it| !it.include(facts))
            };
            let (given, reread): (Vec<_>, Vec<_>) = shared.filter(lacks).partition(may_give);
            // Either also finds a close that kept a session out of its first answer.
            let reread = Vec::from_iter(reread.into_iter().map(|(session, _)| session));
            let give = (!given.is_empty()).then_some(StationRequest::Record(given));
            let reread = (!reread.is_empty()).then_some(StationRequest::Read(Wanted::Sessions(reread)));
            for request in give.into_iter().chain(reread) {
                answer.records.extend(self.ask_for_records(&[*station], request).records().cloned());
            }
        }
        records
    }

    /// Adds to a session's facts at all of its site's stations at once. Those that answer have them on disk.
    pub fn record(&mut self, site: SiteName, session: SessionId, facts: Facts) -> Records {
        self.ask_for_records(&self.stations_at(site), StationRequest::Record(vec![(session, facts)]))
    }

    /// Records a session's end at all of its site's stations. Those that may not have kept it count as silent.
    pub fn record_end(&mut self, site: SiteName, session: SessionId, end: End) -> Records {
        let written = self.record(site, session, Facts { end, ..Facts::default() });
        self.without_restarted(written)
    }

    /// Gives these sites' stations each close that one has and another lacks. Returns those that may still lack one.
    pub fn spread_closes(&mut self, is_at_site: impl Fn(SiteName) -> bool) -> BTreeSet<StationId> {
        // Only what some station has as open is read, and the others are then asked about that.
        let records = self.read_records(Wanted::Open);
        let mut silent = BTreeSet::from_iter(records.silent().into_iter().filter(|it| is_at_site(it.site)));
        for (session, Facts { label, end, .. }) in records.sessions() {
            if let Some(label) = label.filter(|it| end != End::Open && is_at_site(it.site)) {
                silent.extend(self.record_end(label.site, session, end).silent());
            }
        }
        silent
    }

    /// Asks the stations that have answered a write again, and drops the answer of any that has restarted since. It may be
    /// on an old disk, and have copied the others' records before they had the write.
    pub(super) fn without_restarted(&mut self, mut written: Records) -> Records {
        let stations = Vec::from_iter(written.answers().map(|(station, _)| station));
        let again = self.ask_for_records(&stations, StationRequest::Read(Wanted::Sessions(Vec::new())));
        written.keep_starts_of(&again);
        written
    }

    /// Whether only a silent host could know that the session has been saved. Ask before its stations are refilled.
    pub fn may_hide_a_save(&mut self, survey: &Survey, session: &SessionSurvey) -> bool {
        let answering = survey.answering_in(None);
        let mut silent = self.unrevoked_processes();
        silent.retain(|it| it.cell == session.cell && !answering.contains(it));
        if silent.is_empty() {
            return false;
        }
        let records = self.read_records(Wanted::Sessions(vec![session.id()]));
        records.is_any_lost(session.id(), &self.cluster.file)
            && silent.into_iter().any(|it| !records.covers(session.status().site, it))
    }

    /// A plain close then deletes nothing that a save could lack. Unless every station has recorded that, as at a site that has
    /// none yet, the session's hosts are told. Returns whether it is stored.
    pub fn assume_a_save(&mut self, session: &SessionSurvey) -> bool {
        let facts = Facts { is_saved: true, ..Facts::default() };
        let records = self.record(session.status().site, session.id(), facts);
        (records.has_any_answer() && records.silent().is_empty()) || self.remember_save(session, self.timeout)
    }

    pub fn highest_mark(&mut self, session: SessionId) -> Option<Rank> {
        self.read_records(Wanted::Sessions(vec![session])).highest_mark(session)
    }

    /// Whether stations go on noting new commits of another crew than the surveyed one. An idle crew is not seen.
    pub fn is_served_elsewhere(&mut self, session: &SessionSurvey) -> bool {
        let mut read =
            || self.highest_mark(session.id()).filter(|it| it.generation != session.status().crew.reformed);
        let mut mark = read();
        // One rise may only be a station's refill from a disk that has returned.
        mark.is_some()
            && (0..2).all(|_| {
                std::thread::sleep(NOTING_TIME);
                std::mem::replace(&mut mark, read()) < mark
            })
    }

    /// A host's configuration goes back with its disk. A recovered source that lists none of its site's stations would
    /// take an operator's word against all that they have recorded.
    pub fn ensure_source_lists_stations(&mut self, session: &SessionSurvey) -> Result<(), OperatorError> {
        let stations = self.stations_at(session.status().site);
        let Some(source) = session.source() else { return Ok(()) };
        let host = source.in_cell(session.cell);
        let theirs = self.in_force_on(&[host])?;
        let listed: BTreeSet<_> =
            theirs.file.stations().chain(theirs.file.revoked.stations.iter().copied()).collect();
        let unlisted = stations.into_iter().find(|station| !listed.contains(station));
        unlisted.map_or(Ok(()), |station| Err(OperatorError::UnlistedStation { host, station }))
    }

    pub(super) fn ask_for_records(&mut self, stations: &[StationId], request: StationRequest) -> Records {
        self.ask_each_for_records(stations, |_| request.clone())
    }

    pub(super) fn ask_each_for_records(
        &mut self,
        stations: &[StationId],
        request: impl Fn(StationId) -> StationRequest,
    ) -> Records {
        let mut records = Records(stations.iter().map(|&station| (station, None)).collect());
        self.within(DIALLING_TIME, |operator| {
            let answers = operator.ask_each_station(&records.silent(), &request);
            let unanswered = records.0.iter_mut().filter(|(_, answer)| answer.is_none());
            unanswered.zip(answers).for_each(|((_, place), answer)| *place = answer.ok());
            records.silent().iter().all(|station| operator.silent_stations.contains(station)).then_some(())
        });
        self.silent_stations.extend(records.silent());
        records
    }
}

#[cfg(test)]
mod tests {
    use statite_protocol::wire::StartId;

    use super::*;

    #[test]
    fn a_station_that_restarts_or_falls_silent_after_a_write_does_not_count() {
        let station = |number| StationId { site: "farm".parse().unwrap(), number };
        let answer = |start| StationAnswer {
            records: Vec::new(),
            coverage: Coverage::Of([].into()),
            may_lack_sessions: false,
            start: StartId(start),
            is_refusal: false,
        };
        let answers = |starts: [Option<_>; 3]| {
            Records((1..).map(station).zip(starts.map(|it| it.map(answer))).collect())
        };
        let mut written = answers([Some(1), Some(2), Some(3)]);
        written.keep_starts_of(&answers([Some(1), Some(3), None]));
        assert_eq!(written.silent(), [2, 3].map(station));
    }
}
