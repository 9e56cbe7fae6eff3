//! Calls to stations. Nobody can dial a station, so each goes through a host that the station has dialled.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_cluster::Stamp;
use statite_net::{HostId, ProcessId, SiteName, StationId};
use statite_protocol::wire::{self, StationAnswer, StationRequest};
use statite_protocol::{HeldCounts, StationReadiness};

use super::{Call, Departure, Operator, OperatorError, Reply};

/// A station that works answers within a round trip and a sync.
const TIMEOUT: Duration = Duration::from_secs(1);
/// A running station has stored a change, copied the others and been refilled well within this.
pub(super) const SETTLING_TIME: Duration = Duration::from_secs(5);
/// A station with another clock or another sky dials other hosts. So this many are asked beside those in range.
const OUT_OF_RANGE_ASKED: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationCall {
    Info,
    Request(StationRequest),
    /// From now on the station gives its present version to any host that lacks it. Answered with `Info`.
    SpreadConfiguration,
    /// Asks whether it has copied the records of its site's station with this number.
    HasCopied(u32),
    /// The station is being added, so its directory is the only one that it has had. Answered with `Info`.
    Init,
    Departure(Departure),
    /// What these revoked stations had is confirmed without them. Answered with `Info`.
    AnswerFor(BTreeSet<StationId>),
    /// What a host makes of a `Request` from a server of the HTTP API.
    ApiRequest(StationRequest),
    /// Its revocation is about to be signed, so it is to serve no crew again. Answered with `HasWithdrawn`. Version 7.
    Withdraw,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StationReply {
    Info(StationInfo),
    Answer(StationAnswer),
    HasCopied(bool),
    IsLeaving(bool),
    /// Whether its disk has that.
    HasWithdrawn(bool),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StationInfo {
    pub build: crate::Build,
    pub stamp: Stamp,
    /// It has a version that may have been confirmed, and that the host which passes this on has yet to take.
    pub is_spreading: bool,
    pub certificate: Vec<u8>,
    /// How many sessions it has a record of, closed ones included.
    pub sessions: u64,
    /// Its sync is so late that it notes and grants nothing.
    pub is_disk_stalled: bool,
    /// Its directory records that it may be refilled there.
    pub is_initialized: bool,
    pub readiness: StationReadiness,
    /// Another process has its credential. Only the host that passes the reply on can tell, and sets it.
    pub is_duplicated: bool,
    /// It has found damage in its records, and no operator has deleted the damaged file yet.
    pub has_kept_damage: bool,
    /// The revoked stations that had no confirmed change which is now lost. `None` if it may have lost one itself.
    pub answers_for: Option<BTreeSet<StationId>>,
    /// To each of its site's other stations, by number.
    pub links: BTreeMap<u32, LinkState>,
    pub messages: HeldCounts,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkState {
    Up,
    /// The station has only just started, or learnt of the other.
    Connecting,
    /// With the address that is being called, if one is known.
    Cut(Option<SocketAddr>),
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
        self.ask_each_station(stations, |_| request.clone())
    }

    pub(super) fn ask_each_station(
        &mut self,
        stations: &[StationId],
        request: impl Fn(StationId) -> StationRequest,
    ) -> Vec<Result<StationAnswer, OperatorError>> {
        let answer = |reply| match reply {
            StationReply::Answer(answer) if !answer.is_refusal => Some(answer),
            _ => None,
        };
        self.call_each_station(stations, &|station| StationCall::Request(request(station)), answer)
    }

    pub fn info_of_stations(&mut self, stations: &[StationId]) -> Vec<Result<StationInfo, OperatorError>> {
        self.info_after(stations, &StationCall::Info)
    }

    /// See [`StationRequest::DiscardLostRecords`]. If none of the site's stations answers, its sessions ask again.
    pub fn discard_lost_records(&mut self, site: SiteName) {
        self.ask_for_records(&self.stations_at(site), StationRequest::DiscardLostRecords);
    }

    /// Initialises the directories of stations that are about to be listed. Returns those that have not answered in time.
    pub fn init_new_stations(&mut self, stations: &[StationId], time: Duration) -> Vec<StationId> {
        let silent = self.await_stations(stations, time);
        let running = Vec::from_iter(stations.iter().copied().filter(|it| !silent.contains(it)));
        [silent, self.await_info(&running, SETTLING_TIME, &StationCall::Init, |info| info.is_initialized)]
            .concat()
    }

    /// Gives these stations a few seconds in which to become able to serve their sites alone.
    pub fn await_readiness(&mut self, stations: &[StationId]) {
        self.await_info(stations, SETTLING_TIME, &StationCall::Info, |info| {
            info.readiness == StationReadiness::Ready
        });
    }

    /// Repeats the call to each station until its answer `is_final`. Returns those for which the time ran out.
    pub(super) fn await_info(
        &mut self,
        stations: &[StationId],
        time: Duration,
        call: &StationCall,
        is_final: fn(&StationInfo) -> bool,
    ) -> Vec<StationId> {
        let mut left = stations.to_vec();
        self.within(time, |operator| {
            let mut infos = operator.info_after(&left, call).into_iter();
            left.retain(|_| !matches!(infos.next(), Some(Ok(info)) if is_final(&info)));
            left.is_empty().then_some(())
        });
        left
    }

    pub(super) fn info_after(
        &mut self,
        stations: &[StationId],
        call: &StationCall,
    ) -> Vec<Result<StationInfo, OperatorError>> {
        let info = |reply| if let StationReply::Info(info) = reply { Some(info) } else { None };
        self.call_stations(stations, call, info)
    }

    pub(super) fn call_stations<T>(
        &mut self,
        stations: &[StationId],
        call: &StationCall,
        expected: impl Fn(StationReply) -> Option<T>,
    ) -> Vec<Result<T, OperatorError>> {
        self.call_each_station(stations, &|_| call.clone(), expected)
    }

    fn call_each_station<T>(
        &mut self,
        stations: &[StationId],
        call: &dyn Fn(StationId) -> StationCall,
        expected: impl Fn(StationReply) -> Option<T>,
    ) -> Vec<Result<T, OperatorError>> {
        let usual = self.timeout;
        self.timeout = usual.min(self.patience).min(TIMEOUT);
        let mut doubtful = self.guess_relays(stations);
        let mut replies = self.call_through_relays(&doubtful, call);
        doubtful.retain(|station| !replies.contains_key(station));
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
        call: &dyn Fn(StationId) -> StationCall,
    ) -> BTreeMap<StationId, StationReply> {
        let relays: Vec<_> = stations.iter().filter_map(|&it| Some((it, *self.relays.get(&it)?))).collect();
        let answers = self
            .call_all(relays.iter().map(|&(station, host)| (host, Call::Station(station, call(station)))));
        let mut replies = BTreeMap::new();
        for ((station, _), answer) in relays.into_iter().zip(answers) {
            match answer {
                Ok(Reply::Station(reply)) => _ = replies.insert(station, reply),
                _ => _ = self.relays.remove(&station),
            }
        }
        replies
    }

    /// Gives each station that has no relay the first host in range that says it is connected. Returns the stations that
    /// may be within reach.
    fn guess_relays(&mut self, stations: &[StationId]) -> BTreeSet<StationId> {
        let (mut connected, unknown): (BTreeSet<_>, BTreeSet<StationId>) =
            stations.iter().partition(|it| self.relays.contains_key(it));
        let sites = BTreeSet::from_iter(unknown.iter().map(|it| it.site));
        let over = BTreeMap::from_iter(sites.into_iter().map(|site| (site, self.hosts_over(site))));
        let mut wanted = BTreeMap::from_iter(unknown.into_iter().map(|it| (it, &over[&it.site])));
        if wanted.is_empty() {
            return connected;
        }
        let calls =
            self.to_possible_relays(&over.values().flatten().copied().collect(), &Call::ConnectedStations);
        let mut found = Vec::new();
        self.exchange_until(&calls, |process, answer| {
            let Ok(Reply::ConnectedStations(listed)) = answer else { return false };
            for station in listed {
                let Some(in_range) = wanted.get(station) else { continue };
                connected.insert(*station);
                if in_range.contains(&process.host) {
                    found.push((*station, process));
                    wanted.remove(station);
                }
            }
            wanted.is_empty()
        });
        self.relays.extend(found);
        connected
    }

    /// Any number of hosts may have lost their connections without knowing it yet. So the station is called through all
    /// at once, with a call that changes nothing, and the first through which it answers is taken.
    fn prove_relay(&mut self, station: StationId) {
        let calls = self
            .to_possible_relays(&self.hosts_over(station.site), &Call::Station(station, StationCall::Info));
        let answers = self.exchange_until(&calls, |_, answer| answer.is_ok());
        self.relays.extend(answers.iter().position(Result::is_ok).map(|at| (station, calls[at].0)));
    }

    fn hosts_over(&self, site: SiteName) -> BTreeSet<HostId> {
        let (sky, now) = (&self.cluster.sky, self.cluster.sky_time(Instant::now()));
        sky.site_named(&site).into_iter().flat_map(|site| sky.hosts_over(site, now)).collect()
    }

    fn to_possible_relays(&self, in_range: &BTreeSet<HostId>, call: &Call) -> Vec<(ProcessId, Bytes)> {
        let (near, far): (Vec<_>, Vec<_>) =
            self.cluster.file.book.processes().into_iter().partition(|it| in_range.contains(&it.host));
        let asked = near.into_iter().chain(far.into_iter().take(OUT_OF_RANGE_ASKED));
        asked.map(|process| (process, wire::encode(call))).collect()
    }
}
