//! Keeps revocations of a site's stations from relying on each other.
//!
//! Rival versions of the configuration are merged, so nothing there can refuse one. Instead each command marks its station
//! as leaving, and then looks for another that is not. Of two such commands, at least one sees the other's mark.
//!
//! A station keeps its own marks. Hosts keep them too, because a silent station can neither take one nor show one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use statite_net::{ProcessId, StationId};

use super::stations::SETTLING_TIME;
use super::{Call, Operator, Reply, StationCall, StationReply};

/// Each command draws a number for its mark, so that it cannot remove another's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// A station answers these two with whether its disk has that mark.
    Mark(u64),
    Unmark(u64),
    /// A station answers with whether it has any.
    Ask,
}

impl Departure {
    pub fn new_mark() -> u64 {
        rand::random()
    }
}

/// What the hosts said as they stored a command's mark.
#[derive(Clone, Debug, Default)]
pub struct MarksOnHosts {
    /// Those that have stored it.
    pub hosts: Vec<ProcessId>,
    /// Then any other command that has marked a majority either shows in `leaving`, or sees this one's mark.
    pub are_a_majority: bool,
    pub leaving: BTreeSet<StationId>,
}

/// The other stations of a site, as a command that revokes one sees them.
#[derive(Debug, Default, PartialEq)]
pub struct OtherStations {
    leaving: Vec<StationId>,
    staying_and_answering: Vec<StationId>,
    /// Only a majority of the hosts can tell, since a rival may revoke even a station that has just answered.
    is_any_staying: bool,
}

impl OtherStations {
    /// Each station comes with whether it has a mark, if it has answered.
    fn sort(answers: impl IntoIterator<Item = (StationId, Option<bool>)>, marks: &MarksOnHosts) -> Self {
        let mut others = Self::default();
        for (station, answer) in answers {
            if answer == Some(true) || marks.leaving.contains(&station) {
                others.leaving.push(station);
            } else {
                others.staying_and_answering.extend(answer.map(|_| station));
                others.is_any_staying = marks.are_a_majority;
            }
        }
        others
    }

    pub fn is_any_staying(&self) -> bool {
        self.is_any_staying
    }

    pub fn leaving(&self) -> &[StationId] {
        &self.leaving
    }
}

impl Operator {
    /// Returns whether the mark is on the station's disk. It stays there, since a revocation that has been signed can
    /// reach the hosts at any later time.
    pub fn mark_as_leaving(&mut self, station: StationId, mark: u64) -> bool {
        self.within(SETTLING_TIME, |it| it.departure(station, Departure::Mark(mark))?.then_some(())).is_some()
    }

    pub fn unmark_as_leaving(&mut self, station: StationId, mark: u64) {
        self.within(SETTLING_TIME, |it| it.departure(station, Departure::Unmark(mark)).filter(|has| !has));
    }

    /// Returns whether the station has stored that it serves no crew again. Hosts that have its revocation refuse it, so it
    /// can be told only before that is sent.
    pub fn withdraw(&mut self, station: StationId) -> bool {
        let has_withdrawn = |reply| (reply == StationReply::HasWithdrawn(true)).then_some(());
        let ask =
            |it: &mut Self| it.call_stations(&[station], &StationCall::Withdraw, has_withdrawn).pop()?.ok();
        self.within(SETTLING_TIME, ask).is_some()
    }

    pub fn mark_on_hosts(&mut self, hosts: &[ProcessId], station: StationId, mark: u64) -> MarksOnHosts {
        let replies = self.call_each(hosts, &Call::Departure(station, Departure::Mark(mark)));
        let mut marks = MarksOnHosts::default();
        for (&host, reply) in hosts.iter().zip(replies) {
            if let Ok(Reply::LeavingStations(leaving)) = reply {
                marks.hosts.push(host);
                marks.leaving.extend(leaving);
            }
        }
        marks.are_a_majority = self.check_majority(&self.quorum(), &marks.hosts).is_ok();
        marks
    }

    pub fn unmark_on_hosts(&mut self, hosts: &[ProcessId], station: StationId, mark: u64) {
        self.call_each(hosts, &Call::Departure(station, Departure::Unmark(mark)));
    }

    /// Those that have a mark. It outlasts a command that was interrupted.
    pub fn leaving_among(&mut self, stations: &[StationId]) -> Vec<StationId> {
        let has_mark = |reply| (reply == StationReply::IsLeaving(true)).then_some(());
        let answers = self.call_stations(stations, &StationCall::Departure(Departure::Ask), has_mark);
        stations.iter().zip(answers).filter_map(|(&station, it)| it.ok().map(|()| station)).collect()
    }

    pub fn stations_beside(&mut self, station: StationId, marks: &MarksOnHosts) -> OtherStations {
        let others = self.stations_at(station.site).into_iter().filter(|&it| it != station);
        OtherStations::sort(others.map(|it| (it, self.departure(it, Departure::Ask))), marks)
    }

    /// Whether one of `others` that stays has copied the records of `station`, and of any other that is leaving.
    pub fn are_records_kept(&mut self, station: StationId, others: &OtherStations) -> bool {
        let leaving = || others.leaving.iter().copied().chain([station]);
        others.staying_and_answering.iter().any(|&other| leaving().all(|it| self.has_copied(other, it)))
    }

    fn has_copied(&mut self, station: StationId, other: StationId) -> bool {
        let has_copied = |reply| (reply == StationReply::HasCopied(true)).then_some(());
        self.call_stations(&[station], &StationCall::HasCopied(other.number), has_copied)[0].is_ok()
    }

    fn departure(&mut self, station: StationId, departure: Departure) -> Option<bool> {
        let is_leaving = |reply| if let StationReply::IsLeaving(is) = reply { Some(is) } else { None };
        self.call_stations(&[station], &StationCall::Departure(departure), is_leaving).pop()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_station_stays_only_if_no_mark_is_seen_and_a_majority_was_asked() {
        let other: StationId = "farm/2".parse().unwrap();
        let stays = |answer, are_a_majority, is_marked_on_a_host: bool| {
            let leaving = is_marked_on_a_host.then_some(other).into_iter().collect();
            let marks = MarksOnHosts { hosts: Vec::new(), are_a_majority, leaving };
            OtherStations::sort([(other, answer)], &marks).is_any_staying()
        };
        assert!(!stays(Some(false), false, false));
        assert!(stays(Some(false), true, false) && stays(None, true, false));
        assert!(!stays(None, false, false) && !stays(Some(true), true, false));
        assert!(!stays(None, true, true) && !stays(Some(false), true, true));
    }
}
