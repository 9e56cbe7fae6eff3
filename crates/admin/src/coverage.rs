//! Finding the sessions that stations may have forgotten.
//!
//! A station that has started hears only from the hosts that pass over it, and a session that has stopped may be anywhere.
//! So the first command after that gives it what the site's other stations know, asks every host, and leaves it a list of those
//! that later commands must ask too.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use statite_net::{ProcessId, SiteName};
use statite_protocol::wire::Wanted;

use super::stations::Effort;
use super::{Operator, Records, SessionSurvey, StationCall, Survey};

/// Allows for the time that a call takes to reach the station.
const MARGIN: Duration = Duration::from_secs(1);

/// What a survey of every host could not account for by one site's records. A station keeps it until it restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unaccounted {
    /// They held something of which the station may not know.
    pub holders: BTreeSet<ProcessId>,
    pub silent: BTreeSet<ProcessId>,
}

impl Operator {
    /// Asks the hosts that may hold a session of which no station that has answered knows.
    pub(super) fn ask_uncovered(&mut self, survey: &mut Survey, site: Option<SiteName>, records: &Records) {
        if self.asks_everybody() {
            return self.ask_everybody(survey);
        }
        let (mut holders, mut silent, mut unsurveyed) = (Vec::new(), BTreeSet::new(), Vec::new());
        for site in self.sites(site) {
            let Some(unaccounted) = records.unaccounted(site) else {
                unsurveyed.push(site);
                continue;
            };
            holders.extend(&unaccounted.holders);
            silent.extend(unaccounted.silent.iter().filter(|&&it| !records.covers(site, it)));
        }
        if unsurveyed.is_empty() {
            self.memory.note_silent(&silent);
            holders.extend(silent);
            return self.ask(survey, holders);
        }
        self.ask_everybody(survey);
        unsurveyed.retain(|&site| !records.answering_at(site).is_empty() && !records.is_any_silent_at(site));
        if !unsurveyed.is_empty() {
            self.leave_unaccounted(survey, site);
        }
    }

    fn leave_unaccounted(&mut self, survey: &Survey, site: Option<SiteName>) {
        let (records, sessions) = (self.read_records_in_haste(site, Wanted::Open), survey.sessions());
        let silent = survey.hosts.iter().filter(|(_, status)| status.is_err()).map(|&(it, _)| it);
        let (silent, began) = (BTreeSet::from_iter(silent), survey.began.unwrap_or_else(Instant::now));
        for site in self.sites(site).into_iter().filter(|&site| records.are_alike_at(site)) {
            let stations = records.answering_at(site);
            let is_known = |it: &SessionSurvey| {
                it.is_current()
                    && stations.iter().all(|&station| records.has_at(station, it.id()))
                    && it.holders.iter().all(|(_, held)| !held.has_unlogged_save)
            };
            let unknown =
                sessions.iter().filter(|it| it.status().site == site && it.is_open() && !is_known(it));
            let holders = unknown.flat_map(SessionSurvey::processes).collect();
            let call = StationCall::KeepUnaccounted {
                unaccounted: Unaccounted { holders, silent: silent.clone() },
                age: began.elapsed() + MARGIN,
            };
            self.call_stations(Effort::Hasty, &stations, &call, Some);
        }
    }
}
