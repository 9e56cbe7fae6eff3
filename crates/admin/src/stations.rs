//! Calls to stations. Nobody can dial a station, so each goes through a host that the station has dialled.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use statite_cluster::Stamp;
use statite_net::{ProcessId, SiteName, StationId};
use statite_protocol::wire::{self, StationAnswer, StationRequest};

use super::{Call, Operator, OperatorError, Reply};

/// A station that works answers within a round trip and a sync.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A host may have lost its connection without knowing it yet, so a call is tried through a second one.
const ATTEMPTS: usize = 2;
/// A station with another clock or another sky dials other hosts. So this many are asked beside those in range.
const OUT_OF_RANGE_ASKED: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationCall {
    Info,
    Request(StationRequest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationReply {
    Info(StationInfo),
    Answer(StationAnswer),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationInfo {
    pub stamp: Stamp,
    pub certificate: Vec<u8>,
    /// How many sessions it has a record of, closed ones included.
    pub sessions: u64,
    /// Its sync is so late that it notes and grants nothing.
    pub is_disk_stalled: bool,
    /// Its connections keep being closed, as they are when another process has its credential.
    pub is_flapping: bool,
    /// It has found damage in its records, and no operator has deleted the damaged file yet.
    pub has_kept_damage: bool,
}

/// A call or a reply between the host and the station.
#[derive(Debug, Serialize, Deserialize)]
pub struct Relayed<T> {
    /// The host's number for the operator's connection. An operator that gives up on a call closes that.
    pub operator: u64,
    pub message: T,
}

impl Operator {
    /// Those that are listed and not revoked, in order.
    pub fn stations_at(&self, site: SiteName) -> Vec<StationId> {
        self.cluster.file.stations_at(site).collect()
    }

    pub fn ask_station(
        &mut self,
        station: StationId,
        request: &StationRequest,
    ) -> Result<StationAnswer, OperatorError> {
        self.ask_stations(&[station], request).pop().expect("one answer for each station")
    }

    /// Asks the stations at once. The answers are in their order.
    pub fn ask_stations(
        &mut self,
        stations: &[StationId],
        request: &StationRequest,
    ) -> Vec<Result<StationAnswer, OperatorError>> {
        let answer = |reply| if let StationReply::Answer(answer) = reply { Some(answer) } else { None };
        self.call_stations(stations, &StationCall::Request(request.clone()), answer)
    }

    pub fn info_of_stations(&mut self, stations: &[StationId]) -> Vec<Result<StationInfo, OperatorError>> {
        let info = |reply| if let StationReply::Info(info) = reply { Some(info) } else { None };
        self.call_stations(stations, &StationCall::Info, info)
    }

    fn call_stations<T>(
        &mut self,
        stations: &[StationId],
        call: &StationCall,
        expected: impl Fn(StationReply) -> Option<T>,
    ) -> Vec<Result<T, OperatorError>> {
        let mut replies: Vec<_> = stations.iter().map(|&it| Err(OperatorError::SilentStation(it))).collect();
        let (usual, mut failed) = (self.timeout, BTreeSet::new());
        self.timeout = usual.min(self.patience).min(TIMEOUT);
        let mut left: Vec<_> = stations.iter().copied().enumerate().collect();
        for _ in 0..ATTEMPTS {
            self.find_relays(left.iter().map(|&(_, station)| station).collect(), &failed);
            left.retain(|(_, station)| self.relays.contains_key(station));
            let through_relay = |&(_, station): &(_, StationId)| {
                (self.relays[&station], Call::Station(station, call.clone()))
            };
            let mut answers = self.call_all(Vec::from_iter(left.iter().map(through_relay))).into_iter();
            left.retain(|&(at, station)| {
                match answers.next() {
                    Some(Ok(Reply::Station(reply))) => {
                        replies[at] = expected(reply).ok_or(OperatorError::SilentStation(station))
                    }
                    _ => failed.extend(self.relays.remove_entry(&station)),
                }
                replies[at].is_err()
            });
        }
        self.timeout = usual;
        replies
    }

    /// Finds a host that each station is connected to, other than those through which it has just `failed` to answer.
    fn find_relays(&mut self, mut wanted: BTreeSet<StationId>, failed: &BTreeSet<(StationId, ProcessId)>) {
        wanted.retain(|station| !self.relays.contains_key(station));
        if wanted.is_empty() {
            return;
        }
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        let sites = wanted.iter().filter_map(|station| sky.site_named(&station.site));
        let in_range: BTreeSet<_> =
            sites.flat_map(|site| sky.in_range(site, now)).map(|it| it.host).collect();
        let (near, far): (Vec<_>, Vec<_>) =
            self.cluster.file.book.processes().into_iter().partition(|it| in_range.contains(&it.host));
        let asked = near.into_iter().chain(far.into_iter().take(OUT_OF_RANGE_ASKED));
        let calls: Vec<_> = asked.map(|process| (process, wire::encode(&Call::ConnectedStations))).collect();

        let mut found = Vec::new();
        self.exchange_until(&calls, |process, answer| {
            if let Ok(Reply::ConnectedStations(connected)) = answer {
                let relays = connected.iter().map(|&station| (station, process));
                found.extend(relays.filter(|relay| !failed.contains(relay) && wanted.remove(&relay.0)));
            }
            wanted.is_empty()
        });
        self.relays.extend(found);
    }
}
