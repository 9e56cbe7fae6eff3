//! Calls to stations. Nobody can dial a station, so each goes through a host that the station has dialled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_cluster::Stamp;
use statite_net::{HostId, ProcessId, SiteName, StationId};
use statite_protocol::wire::{self, StationAnswer, StationRequest};

use super::{Call, Operator, OperatorError, Reply, Unaccounted};

/// A station that works answers within a round trip and a sync.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A station with another clock or another sky dials other hosts. So this many are asked beside those in range.
const OUT_OF_RANGE_ASKED: usize = 16;
/// In haste, a station is taken to be down once this many hosts in range have said that it has not dialled them.
const DENIALS: usize = 3;
/// A host that has set may take a call and never answer, so a relay that has not been used for this long is chosen anew.
const RELAY_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(super) struct Relay {
    host: ProcessId,
    used_at: Instant,
}

impl Relay {
    fn new(host: ProcessId) -> Self {
        Self { host, used_at: Instant::now() }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Effort {
    /// Every host in range is waited for before a station counts as silent.
    Thorough,
    Hasty,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationCall {
    Info,
    Request(StationRequest),
    /// From now on the station gives its present version to any host that lacks it. Answered with `Info`.
    SpreadConfiguration,
    /// What a host makes of a `Request` from a server of the HTTP API.
    ApiRequest(StationRequest),
    /// The station gives it with each later answer, if it has run since before that survey began. Answered with `Info`.
    KeepUnaccounted {
        unaccounted: Unaccounted,
        age: Duration,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationReply {
    Info(StationInfo),
    Answer(StationAnswer, Option<Unaccounted>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationInfo {
    pub stamp: Stamp,
    pub certificate: Vec<u8>,
    /// How many sessions it has a record of, closed ones included.
    pub sessions: u64,
    /// Its sync is so late that it notes and grants nothing.
    pub is_disk_stalled: bool,
    /// Another process has its credential. Only the host that passes the reply on can tell, and sets it.
    pub is_duplicated: bool,
    /// It has found damage in its records, and no operator has deleted the damaged file yet.
    pub has_kept_damage: bool,
    pub headsets: super::HeadsetReport,
    pub uptime: Duration,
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
        let answers = self.ask_stations_with(Effort::Thorough, stations, request).into_iter();
        answers.map(|answer| Ok(answer?.0)).collect()
    }

    pub(super) fn ask_stations_with(
        &mut self,
        effort: Effort,
        stations: &[StationId],
        request: &StationRequest,
    ) -> Vec<Result<(StationAnswer, Option<Unaccounted>), OperatorError>> {
        let answer = |reply| match reply {
            StationReply::Answer(answer, unaccounted) => Some((answer, unaccounted)),
            _ => None,
        };
        self.call_stations(effort, stations, &StationCall::Request(request.clone()), answer)
    }

    pub fn info_of_stations(&mut self, stations: &[StationId]) -> Vec<Result<StationInfo, OperatorError>> {
        self.info_after(stations, &StationCall::Info)
    }

    pub(super) fn info_after(
        &mut self,
        stations: &[StationId],
        call: &StationCall,
    ) -> Vec<Result<StationInfo, OperatorError>> {
        let info = |reply| if let StationReply::Info(info) = reply { Some(info) } else { None };
        self.call_stations(Effort::Thorough, stations, call, info)
    }

    pub(super) fn call_stations<T>(
        &mut self,
        effort: Effort,
        stations: &[StationId],
        call: &StationCall,
        expected: impl Fn(StationReply) -> Option<T>,
    ) -> Vec<Result<T, OperatorError>> {
        let usual = self.timeout;
        self.timeout = usual.min(self.patience).min(TIMEOUT);
        let mut doubtful = self.guess_relays(effort, stations);
        let mut replies = self.call_through_relays(&doubtful, call);
        doubtful.retain(|station| !replies.contains_key(station));
        if effort == Effort::Hasty {
            doubtful.retain(|station| replies.keys().all(|other| other.site != station.site));
        }
        doubtful.iter().for_each(|&station| self.prove_relay(station));
        replies.append(&mut self.call_through_relays(&doubtful, call));
        self.timeout = usual;
        let answer = |station: &StationId| {
            replies.get(station).cloned().and_then(&expected).ok_or(OperatorError::SilentStation(*station))
        };
        stations.iter().map(answer).collect()
    }

    /// A relay through which no reply comes is forgotten.
    fn call_through_relays(
        &mut self,
        stations: &BTreeSet<StationId>,
        call: &StationCall,
    ) -> BTreeMap<StationId, StationReply> {
        let relays: Vec<_> =
            stations.iter().filter_map(|&it| Some((it, self.relays.get(&it)?.host))).collect();
        let answers =
            self.call_all(relays.iter().map(|&(station, host)| (host, Call::Station(station, call.clone()))));
        let mut replies = BTreeMap::new();
        for ((station, host), answer) in relays.into_iter().zip(answers) {
            match answer {
                Ok(Reply::Station(reply)) => {
                    self.relays.insert(station, Relay::new(host));
                    replies.insert(station, reply);
                }
                _ => _ = self.relays.remove(&station),
            }
        }
        replies
    }

    /// Gives each station that has no relay a host in range that says it is connected. Returns the stations that may be
    /// within reach.
    fn guess_relays(&mut self, effort: Effort, stations: &[StationId]) -> BTreeSet<StationId> {
        self.relays.retain(|_, relay| relay.used_at.elapsed() < RELAY_LIFE);
        let (mut connected, unknown): (BTreeSet<_>, BTreeSet<StationId>) =
            stations.iter().partition(|it| self.relays.contains_key(it));
        if unknown.is_empty() {
            return connected;
        }
        let sites = BTreeSet::from_iter(unknown.iter().map(|it| it.site));
        let over = BTreeMap::from_iter(sites.into_iter().map(|site| (site, self.hosts_over(site))));
        let calls = self.to_possible_relays(over.values(), &Call::ConnectedStations);
        let mut offers = BTreeMap::<StationId, Vec<ProcessId>>::new();
        let mut denials = BTreeMap::from_iter(unknown.iter().map(|&it| (it, 0)));
        self.exchange_until(&calls, |process, answer| {
            let Ok(Reply::ConnectedStations(listed)) = answer else { return false };
            connected.extend(listed.iter().filter(|it| unknown.contains(it)));
            for (station, denied) in
                denials.iter_mut().filter(|(it, _)| over[&it.site].contains(&process.host))
            {
                match listed.contains(station) {
                    true => offers.entry(*station).or_default().push(process),
                    false => *denied += 1,
                }
            }
            let is_given_up = |denied: usize| effort == Effort::Hasty && denied >= DENIALS;
            denials.iter().all(|(station, &denied)| offers.contains_key(station) || is_given_up(denied))
        });
        // A host passes on one call at a time.
        for (station, hosts) in offers {
            let load = |host: &ProcessId| self.relays.values().filter(|it| it.host == *host).count();
            let host = hosts.into_iter().min_by_key(load);
            self.relays.extend(host.map(|host| (station, Relay::new(host))));
        }
        connected
    }

    /// Any number of hosts may have lost their connections without knowing it yet. So the station is called through all
    /// at once, with a call that changes nothing, and the first through which it answers is taken.
    fn prove_relay(&mut self, station: StationId) {
        let calls = self
            .to_possible_relays([&self.hosts_over(station.site)], &Call::Station(station, StationCall::Info));
        let answers = self.exchange_until(&calls, |_, answer| answer.is_ok());
        let found = answers.iter().position(Result::is_ok);
        self.relays.extend(found.map(|at| (station, Relay::new(calls[at].0))));
    }

    /// `in_range` has the hosts over each of some sites. The first few calls reach one host over each.
    fn to_possible_relays<'a>(
        &self,
        in_range: impl IntoIterator<Item = &'a Vec<HostId>>,
        call: &Call,
    ) -> Vec<(ProcessId, Bytes)> {
        let mut places = BTreeMap::<HostId, usize>::new();
        for (place, &host) in in_range.into_iter().flat_map(|hosts| hosts.iter().enumerate()) {
            places.entry(host).and_modify(|it| *it = place.min(*it)).or_insert(place);
        }
        let (mut near, far): (Vec<_>, Vec<_>) =
            self.cluster.file.book.processes().into_iter().partition(|it| places.contains_key(&it.host));
        near.sort_by_cached_key(|&it| (!self.is_connected(it), it.cell, places[&it.host]));
        let asked = near.into_iter().chain(far.into_iter().take(OUT_OF_RANGE_ASKED));
        asked.map(|process| (process, wire::encode(call))).collect()
    }
}
