//! Keeps revocations of a site's stations from relying on each other.
//!
//! Rival versions of the configuration are merged, so nothing there can refuse one. Instead each command marks its station
//! as leaving, and then looks for another that is not. Of two such commands, at least one sees the other's mark.

use serde::{Deserialize, Serialize};
use statite_net::StationId;

use super::stations::SETTLING_TIME;
use super::{Operator, StationCall, StationReply};

/// Each command draws a number for its mark, so that it cannot remove another's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// These two are answered with whether the station's disk has that mark.
    Mark(u64),
    Unmark(u64),
    /// Answered with whether it has any.
    Ask,
}

impl Operator {
    /// Returns the mark's number once it is on the station's disk. It stays there, since a revocation that has been
    /// signed can reach the hosts at any later time.
    pub fn mark_as_leaving(&mut self, station: StationId) -> Option<u64> {
        let mark = rand::random();
        let stored =
            self.within(SETTLING_TIME, |it| it.departure(station, Departure::Mark(mark))?.then_some(mark));
        if stored.is_none() {
            self.unmark_as_leaving(station, mark);
        }
        stored
    }

    pub fn unmark_as_leaving(&mut self, station: StationId, mark: u64) {
        self.within(SETTLING_TIME, |it| it.departure(station, Departure::Unmark(mark)).filter(|has| !has));
    }

    /// Whether another station of its site is sure to stay.
    ///
    /// A silent station gets no mark, and may be leaving. So only a silent one with a higher number may rely on it, and
    /// no two rely on each other.
    pub fn is_survived(&mut self, station: StationId, is_running: bool) -> bool {
        self.departures_beside(station).into_iter().any(|(other, is_leaving)| match is_leaving {
            Some(is_leaving) => !is_leaving,
            None => !is_running && other.number < station.number,
        })
    }

    /// Whether another station of its site answers that it is not leaving, and has copied the records of this one and of
    /// any other that is.
    pub fn is_survived_with_records(&mut self, station: StationId) -> bool {
        let answers = self.departures_beside(station);
        let those = |answer| answers.iter().filter(move |it| it.1 == answer).map(|it| it.0);
        those(Some(false))
            .any(|other| those(Some(true)).chain([station]).all(|it| self.has_copied(other, it)))
    }

    fn departures_beside(&mut self, station: StationId) -> Vec<(StationId, Option<bool>)> {
        let others = self.stations_at(station.site).into_iter().filter(|&it| it != station);
        others.map(|it| (it, self.departure(it, Departure::Ask))).collect()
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
