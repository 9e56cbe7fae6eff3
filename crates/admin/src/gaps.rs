//! Which silent hosts may hide something from a command.
//!
//! A station that has restarted cannot tell whether its disk is old, and knows for sure only what hosts have listed to it
//! since. A constellation always has dead satellites, which never will. Those count only if they could have taken a session
//! while no station that answers was listening.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use statite_net::{ProcessId, SiteName, StationId};
use statite_protocol::HostId;
use statite_protocol::wire::Wanted;
use statite_sky::CellId;

use super::names::listed;
use super::{CREW, Operator, Records, SessionSurvey, Survey};

const HOSTS_NAMED: usize = 16;
/// A host is called by this many on each side of it in the book, at most.
const NEIGHBOURS: usize = 2;
/// No pass that ended longer ago than this makes a host a possible holder.
const AN_ORBIT: Duration = Duration::from_secs(7200);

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
        let (site, (named, more)) = (self.site, self.hosts.split_at(self.hosts.len().min(HOSTS_NAMED)));
        let (verb, them, those) =
            if self.hosts.len() == 1 { ("does", "it", "that host") } else { ("do", "them", "those hosts") };
        write!(f, "{}", listed(named))?;
        if !more.is_empty() {
            write!(f, " and {} more", more.len())?;
        }
        write!(f, " {verb} not answer, and ")?;
        if self.has_stations {
            write!(f, "no station of site {site} that does has heard from {them} since it started")?;
        } else {
            write!(f, "site {site} has no station to ask")?;
        }
        write!(f, ". Start or revoke {those}")?;
        self.silent_stations.iter().try_for_each(|station| write!(f, ", or start station {station}"))
    }
}

impl Operator {
    /// Where a whole session of one site or of any can hide, which takes a majority of a crew.
    pub(super) fn gaps_at(&mut self, site: Option<SiteName>, survey: &Survey, records: &Records) -> Vec<Gap> {
        let sites = self.sites(site).into_iter();
        let gap = |site| {
            let unheard = self.unheard(survey, records, site, &[]).into_values();
            self.gap(records, site, unheard.filter(|it| it.len() > CREW / 2).flatten().collect())
        };
        sites.filter_map(gap).collect()
    }

    /// Where a save of the session can hide. One host is enough to have given it, unless a station knows all that it holds.
    pub fn gap_hiding_a_save(&mut self, survey: &Survey, session: &SessionSurvey) -> Option<Gap> {
        self.gap_around(survey, &Records::default(), session)?;
        let (site, wanted) = (session.status().site, Wanted::Sessions(vec![session.id()]));
        let records = self.read_records_in_haste(Some(site), wanted);
        self.gap_around(survey, &records, session)
    }

    /// Where a tombstone of the session can hide, or a restored copy. A station with its mark would know of those.
    pub fn gap_hiding_an_end(&mut self, survey: &Survey, session: &SessionSurvey) -> Option<Gap> {
        let records = self.read_records(Wanted::Sessions(vec![session.id()]));
        if records.has_mark(session.id()) {
            return None;
        }
        self.gap_around(survey, &records, session).or_else(|| self.gaps_at(None, survey, &records).pop())
    }

    fn gap_around(&mut self, survey: &Survey, records: &Records, session: &SessionSurvey) -> Option<Gap> {
        let (site, crew) = (session.status().site, Vec::from_iter(session.holders.iter().map(|it| it.0)));
        let hosts = self.unheard(survey, records, site, &crew).remove(&session.cell)?;
        self.gap(records, site, hosts)
    }

    fn gap(&self, records: &Records, site: SiteName, hosts: Vec<ProcessId>) -> Option<Gap> {
        let silent_stations = records.silent().into_iter().filter(|it| it.site == site).collect();
        let has_stations = !self.stations_at(site).is_empty();
        (!hosts.is_empty()).then_some(Gap { site, hosts, has_stations, silent_stations })
    }

    /// The silent processes that could hold a session of the site, and for which no station can speak.
    fn unheard(
        &mut self,
        survey: &Survey,
        records: &Records,
        site: SiteName,
        crew: &[HostId],
    ) -> BTreeMap<CellId, Vec<ProcessId>> {
        let mut unheard = BTreeMap::<_, Vec<_>>::new();
        // A silent station may be the only one that knows of a crew, which may have died anywhere.
        let is_station_missed =
            !self.asks_everybody() && records.is_any_silent_at(site) && records.unaccounted(site).is_none();
        if records.covers_all(site) && !is_station_missed {
            return unheard;
        }
        let asked = BTreeMap::from_iter(survey.hosts.iter().map(|(it, status)| (*it, status.is_err())));
        let had_to_be_asked = |it: &ProcessId| {
            records.unaccounted(site).is_none_or(|left| left.silent.contains(it) || left.holders.contains(it))
        };
        let mut silent = self.unrevoked_processes();
        silent.retain(|it| {
            asked.get(it).copied().unwrap_or_else(|| had_to_be_asked(it))
                && (is_station_missed || !records.covers(site, *it))
        });
        if silent.is_empty() {
            return unheard;
        }
        let (sky, now) = (self.cluster.sky.clone(), self.cluster.sky_time(Instant::now()));
        let near = |ago| {
            sky.site_named(&site).map_or_else(Vec::new, |it| sky.hosts_near(it, now.saturating_sub(ago)))
        };
        let (stations, near_now) = (records.answering_at(site), near(Duration::ZERO));
        if !is_station_missed {
            let holders =
                sky.possible_holders(&site, if crew.is_empty() { &near_now } else { crew }, now, now);
            silent.retain(|it| holders.contains(&it.host));
        }
        if !self.asks_everybody() && !is_station_missed && !stations.is_empty() && !silent.is_empty() {
            let listening_for = self.info_of_stations(&stations).iter().flatten().map(|it| it.uptime).max();
            silent.retain(|&it| {
                let ago = self.silent_for(it).max(listening_for.unwrap_or_default());
                if near_now.contains(&it.host) { near(ago).contains(&it.host) } else { ago < AN_ORBIT }
            });
        }
        silent.into_iter().for_each(|process| unheard.entry(process.cell).or_default().push(process));
        unheard
    }

    /// For how long none of a process's neighbours has had a connection to it, at least.
    fn silent_for(&mut self, process: ProcessId) -> Duration {
        let all = BTreeSet::from_iter(self.unrevoked_processes());
        let ring = all.range(process..).chain(all.range(..process));
        let ring = ring.copied().filter(|it| it.cell == process.cell && it.host != process.host);
        let neighbours = Vec::from_iter(ring.clone().take(NEIGHBOURS).chain(ring.rev().take(NEIGHBOURS)));
        let silences = self.info_of(&neighbours).into_iter().flatten().flat_map(|info| info.silences);
        silences.filter(|&(it, _)| it == process).map(|(_, time)| time).min().unwrap_or_default()
    }
}
