//! Reading the cluster's configuration from hosts, and giving them a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_cluster::{
    Cluster, ClusterFile, Configuration, Heard, LayoutOrigin, Quorum, Signed, Stamp, TooFew,
};
use statite_net::{CellId, Certificate, Endpoint, HostAddress, HostId, ProcessId, StationId, Trust};

use statite_protocol::{ProtocolVersion, SiteName};

use super::{
    Call, HostInfo, Operator, OperatorError, Reply, Reservation, StationCall, StationInfo, Survey, done,
};

const CATCHING_UP_TIME: Duration = Duration::from_secs(2);

impl Operator {
    /// The answers are in the order of `hosts`.
    pub fn info_of(&mut self, hosts: &[ProcessId]) -> Vec<Result<HostInfo, OperatorError>> {
        let info = |(host, reply): (&ProcessId, Result<_, _>)| match reply? {
            Reply::HostInfo(info) => Ok(info),
            _ => Err(OperatorError::Garbled(host.host)),
        };
        let infos = Vec::from_iter(hosts.iter().zip(self.call_each(hosts, &Call::HostInfo)).map(info));
        for (process, info) in
            hosts.iter().zip(&infos).filter_map(|(it, info)| Some((it, info.as_ref().ok()?)))
        {
            self.catching_up.extend(info.is_catching_up.then_some(process.host));
            self.in_doubt.extend(info.is_in_doubt.then_some(process.host));
        }
        infos
    }

    /// Gives hosts with empty disks a moment to catch up, if without them `answering` are too few, or a bare majority.
    pub fn await_catching_up(&mut self, answering: &[ProcessId]) {
        let quorum = self.quorum();
        let verdicts = |hosts: &[ProcessId], left_out: &BTreeSet<_>| {
            (quorum.check(hosts, left_out).is_ok(), quorum.overlaps_twice(hosts, left_out))
        };
        let with_all = verdicts(answering, &BTreeSet::new());
        if verdicts(answering, &self.catching_up) != with_all {
            self.within(CATCHING_UP_TIME, |operator| {
                operator.catching_up.clear();
                operator.in_doubt.clear();
                let seen = operator.collect_from(answering);
                (verdicts(&seen, &operator.catching_up) == with_all).then_some(())
            });
        }
    }

    /// Has every station that answers pass the operator's configuration on to hosts that lack it, now or later. One that has
    /// more gives that to `hosts`, and the operator learns it from them. Returns whether any that counts has stored it.
    ///
    /// A bare majority needs a station, so it gives those that have only just started a moment to connect.
    pub fn spread_through_stations(&mut self, hosts: &[ProcessId]) -> bool {
        let (mut stations, mut is_stored) = (Vec::from_iter(self.cluster.file.stations()), false);
        let (needs_station, quorum) = (self.is_bare_majority(hosts), self.quorum());
        self.within(CATCHING_UP_TIME, |operator| {
            let (own, infos) = (
                operator.cluster.configuration.stamp,
                operator.info_after(&stations, &StationCall::SpreadConfiguration),
            );
            if infos.iter().flatten().any(|it| own.may_lack(&it.stamp)) {
                operator.collect_from(hosts);
            }
            is_stored |= stations.iter().zip(&infos).any(|(&station, info)| {
                quorum.counts_station(station) && info.as_ref().is_ok_and(|it| it.stamp == own)
            });
            let mut infos = infos.into_iter();
            stations.retain(|_| match infos.next() {
                Some(Ok(info)) => info.stamp != own,
                _ => needs_station && !is_stored,
            });
            stations.is_empty().then_some(())
        });
        is_stored
    }

    /// Those of the sites' first stations that do not show the operator's version. If there are none, it is at a station
    /// that every rival knows of, whichever stations it has added.
    pub fn first_stations_lacking_configuration(&mut self) -> Vec<StationId> {
        let (mut stations, own) =
            (Vec::from_iter(self.cluster.file.stations()), self.cluster.configuration.stamp);
        stations.dedup_by_key(|it| it.site);
        let mut infos = self.info_of_stations(&stations).into_iter();
        stations.retain(|_| !matches!(infos.next(), Some(Ok(info)) if !info.stamp.may_lack(&own)));
        stations
    }

    /// The sites, or the one site, at which no station shows the operator's version.
    pub fn sites_lacking_configuration(&mut self, only: Option<SiteName>) -> BTreeSet<SiteName> {
        let own = self.cluster.configuration.stamp;
        let is_concerned = |it: &StationId| {
            only.is_none_or(|site| site == it.site) && self.cluster.sky.site_named(&it.site).is_some()
        };
        let stations = Vec::from_iter(self.cluster.file.stations().filter(is_concerned));
        let mut sites = BTreeSet::from_iter(stations.iter().map(|it| it.site));
        for (station, info) in stations.iter().zip(self.info_of_stations(&stations)) {
            if info.is_ok_and(|it| !it.stamp.may_lack(&own)) {
                sites.remove(&station.site);
            }
        }
        sites
    }

    /// Whether `hosts` may have only one host in common with another majority, so that stations must cover for its disk.
    pub fn is_bare_majority(&self, hosts: &[ProcessId]) -> bool {
        !self.quorum().overlaps_twice(hosts, &self.catching_up)
    }

    /// Whether the majority `hosts` may all lack a confirmed change, with only one of them on an old disk.
    pub fn may_lack_a_change(&self, hosts: &[ProcessId]) -> bool {
        !self.quorum().overlaps_twice(hosts, &self.in_doubt)
    }

    /// The stations that may have had a confirmed change which all of the majority `hosts` lack. They are silent, have yet
    /// to pass it on, or have been emptied or revoked.
    pub fn stations_missing_beside(
        &mut self,
        hosts: &[ProcessId],
        gives_up_silent_hosts: bool,
    ) -> Vec<StationId> {
        if !self.may_lack_a_change(hosts) {
            return Vec::new();
        }
        let missing = self.await_stations_beside(hosts, gives_up_silent_hosts);
        // Hosts that had only just restarted may have compared with their peers meanwhile.
        self.ask_those_in_doubt(hosts);
        if self.may_lack_a_change(hosts) { missing } else { Vec::new() }
    }

    /// The silent hosts that may be the only ones with a confirmed change, if those of `hosts` that have restarted are on
    /// old disks.
    pub fn hosts_missing_beside(&mut self, hosts: &[ProcessId]) -> BTreeSet<HostId> {
        self.within(CATCHING_UP_TIME, |operator| {
            operator.ask_those_in_doubt(hosts);
            operator.awaited_beside(hosts).is_empty().then_some(())
        });
        self.awaited_beside(hosts)
    }

    fn awaited_beside(&self, hosts: &[ProcessId]) -> BTreeSet<HostId> {
        self.quorum().awaited_beside(&Heard::of(hosts, &self.in_doubt))
    }

    /// Ends the doubt of `hosts` if they are a majority, and nobody is missing. In a large sky they may never hear every station.
    pub fn end_doubt(&mut self, hosts: &[ProcessId], gives_up_silent_hosts: bool) {
        let mut in_doubt = self.ask_those_in_doubt(hosts);
        in_doubt.retain(|(_, info)| info.build.protocol.newest >= ProtocolVersion::SEVEN.0);
        let has_heard_enough = !in_doubt.is_empty()
            && self.check_majority(&self.quorum(), hosts).is_ok()
            && (gives_up_silent_hosts || self.awaited_beside(hosts).is_empty())
            && self.stations_missing_beside(hosts, gives_up_silent_hosts).is_empty()
            && self.collect_from(hosts) == hosts;
        if !has_heard_enough {
            return;
        }
        let hosts = Vec::from_iter(in_doubt.into_iter().map(|(host, _)| host));
        self.tell_each(&hosts, &Call::EndDoubt(self.cluster.configuration.offer()));
    }

    /// Returns those that answer, and are still in doubt.
    fn ask_those_in_doubt(&mut self, hosts: &[ProcessId]) -> Vec<(ProcessId, HostInfo)> {
        let is_asked = |it: &ProcessId| it.cell.is_first() && self.in_doubt.contains(&it.host);
        let asked = Vec::from_iter(hosts.iter().copied().filter(is_asked));
        let answers = asked.iter().zip(self.info_of(&asked)).filter_map(|(&it, info)| Some((it, info.ok()?)));
        let (in_doubt, sure): (Vec<_>, Vec<_>) = answers.partition(|(_, info)| info.is_in_doubt);
        sure.iter().for_each(|(it, _)| _ = self.in_doubt.remove(&it.host));
        in_doubt
    }

    fn await_stations_beside(&mut self, hosts: &[ProcessId], gives_up_silent_hosts: bool) -> Vec<StationId> {
        let Cluster { file, sky, .. } = &self.cluster;
        let stations = Vec::from_iter(file.stations());
        let heard = Heard::of(hosts, &self.in_doubt);
        // No silent host has what a station has lost, or is waited for, so only the stations that are left are.
        if !self.is_bare_majority(hosts)
            && (gives_up_silent_hosts || self.quorum().needs_no_other_host(&heard, &file.revoked.hosts))
        {
            return self.await_info(&stations, CATCHING_UP_TIME, &StationCall::Info, |it| !it.is_spreading);
        }
        // The change that removed a site has heard from its stations.
        let revoked = file.revoked.stations.iter().filter(|it| sky.site_named(&it.site).is_some());
        let mut missing = BTreeSet::from_iter(stations.iter().chain(revoked).copied());
        self.within(CATCHING_UP_TIME, |operator| {
            missing = &missing - &operator.answered_for_by(&stations);
            missing.is_empty().then_some(())
        });
        Vec::from_iter(missing)
    }

    /// Learns what a station has before it is revoked. Returns the stations that it answers for, itself included.
    pub fn take_configuration_from(&mut self, station: StationId) -> BTreeSet<StationId> {
        let heard = self.within(CATCHING_UP_TIME, |operator| {
            let info = operator.info_of_stations(&[station]).pop()?.ok().filter(|it| !it.is_spreading)?;
            let relay = *operator.relays.get(&station)?;
            (!operator.collect_from(&[relay]).is_empty()).then(|| answered_for(station, info))
        });
        heard.unwrap_or_default()
    }

    /// Tells the stations that the change which has just been confirmed has all that `revoked` had.
    pub fn have_stations_answer_for(&mut self, revoked: BTreeSet<StationId>) {
        let stations = Vec::from_iter(self.cluster.file.stations());
        self.info_after(&stations, &StationCall::AnswerFor(revoked));
    }

    fn answered_for_by(&mut self, stations: &[StationId]) -> BTreeSet<StationId> {
        let infos = stations.iter().zip(self.info_of_stations(stations));
        infos.filter_map(|(&station, info)| Some(answered_for(station, info.ok()?))).flatten().collect()
    }

    /// Returns those that have not answered in time.
    pub fn await_stations(&mut self, stations: &[StationId], time: Duration) -> Vec<StationId> {
        self.await_info(stations, time, &StationCall::Info, |_| true)
    }

    /// `hosts` must have been asked for their [info](Self::info_of).
    pub fn check_majority(&self, quorum: &Quorum, hosts: &[ProcessId]) -> Result<(), TooFew> {
        quorum.check(hosts, &self.catching_up)
    }

    /// Learns what `hosts` know of the configuration. Returns whether the operator's has changed. Edits to the
    /// operator's own file are set aside, since they are not in force.
    pub fn catch_up_with(&mut self, hosts: &[ProcessId]) -> bool {
        let before = self.cluster.configuration.stamp;
        self.collect_from(hosts);
        self.cluster.configuration.stamp != before
    }

    /// The same, but returns those whose configuration it has seen.
    pub fn collect_from(&mut self, hosts: &[ProcessId]) -> Vec<ProcessId> {
        let infos = self.info_of(hosts);
        let stamps: Vec<_> = infos.iter().map(|info| info.as_ref().ok().map(|it| it.stamp)).collect();
        let mut seen = BTreeSet::from([self.cluster.configuration.stamp]);
        for (&host, stamp) in hosts.iter().zip(stamps.clone()) {
            if let Some(stamp) = stamp.filter(|stamp| stamp.is_versioned() && !seen.contains(stamp))
                && let Ok((offer, _)) = self.configuration_of(host)
            {
                seen.insert(stamp);
                // `statite cluster show` names a host whose version this operator cannot use.
                let _ = self.cluster.learn(&offer);
            }
        }
        let newest = self.cluster.newest();
        let signed = newest.configuration.as_signed().filter(|_| newest.configuration.stamp.is_unsigned);
        self.use_cluster(signed.and_then(|signed| Cluster::build(signed).ok()).unwrap_or(newest));
        let own = self.cluster.configuration.stamp;
        self.is_ahead = stamps.iter().any(Option::is_some).then(|| !stamps.contains(&Some(own)));
        let is_seen = |stamp: &Stamp| !stamp.is_versioned() || seen.contains(stamp);
        // A host that has this record also has the revocations that the former hosts had confirmed.
        let origin = self.cluster.configuration.layout_origin();
        if infos.iter().flatten().any(|it| it.confirmed_layout == origin && is_seen(&it.stamp)) {
            self.confirmed_layout = origin;
        }
        hosts.iter().zip(stamps).filter_map(|(&host, stamp)| stamp.filter(is_seen).map(|_| host)).collect()
    }

    /// Who must take a change of the operator's configuration.
    pub fn quorum(&self) -> Quorum {
        self.cluster.configuration.quorum_given(self.confirmed_layout)
    }

    /// The hosts of the [`quorum`](Self::quorum) that are no longer in the book.
    pub fn removed_hosts(&self) -> Vec<ProcessId> {
        self.quorum().removed().into_keys().map(ProcessId::from).collect()
    }

    /// The processes that have answered `survey`, and the removed hosts that answer now.
    pub fn answering_with_removed(&mut self, survey: &Survey) -> Vec<ProcessId> {
        let (mut answering, mut removed) = (survey.answering_in(None), self.removed_hosts());
        removed.retain(|it| !answering.contains(it));
        answering.extend(
            removed.iter().zip(self.info_of(&removed)).filter_map(|(&it, info)| info.ok().map(|_| it)),
        );
        answering
    }

    /// Whether [`catch_up_with`](Self::catch_up_with) found that the operator has a version which hosts lack.
    /// `None` if no host answered.
    pub fn is_ahead(&self) -> Option<bool> {
        self.is_ahead
    }

    /// The newest configuration that any of `hosts` is using, with what the others have that it lacks. The operator's own
    /// is later, if it was signed while no host answered.
    pub fn in_force_on(&mut self, hosts: &[ProcessId]) -> Result<Cluster, OperatorError> {
        let stamps = self.info_of(hosts).into_iter().map(|info| info.ok().map(|it| it.stamp));
        let mut by_stamp: BTreeMap<_, _> = stamps.zip(hosts.iter().copied()).collect();
        let (stamp, host) = by_stamp.pop_last().ok_or(OperatorError::NoHostAnswers)?;
        if stamp == Some(self.cluster.configuration.stamp) {
            return Ok(self.cluster.clone());
        }
        let theirs = match self.configuration_of(host)? {
            (_, Some(text)) => toml::from_str(&text).ok().map(Configuration::unsigned),
            (signed, None) => {
                let unversioned = ClusterFile { version: 0, ..ClusterFile::clone(&self.cluster.file) };
                Configuration::unsigned(unversioned).recall(signed).ok()
            }
        };
        let mut theirs = theirs.ok_or(OperatorError::Garbled(host.host))?;
        // Hosts that are cut off from each other can have the newest number and the latest layout between them.
        for (_, other) in by_stamp.into_iter().filter(|(stamp, _)| stamp.is_some()) {
            let offer = self.configuration_of(other).map(|(signed, _)| signed).unwrap_or_default();
            theirs = theirs.merge(&offer).unwrap_or(theirs);
        }
        Cluster::build(theirs).map_err(|_| OperatorError::Garbled(host.host))
    }

    /// Asks every process in another configuration's address book, which may have some that the operator's lacks.
    pub fn survey_under(&mut self, other: &Cluster) -> Survey {
        let (own, book) = (self.cluster.clone(), &other.file.book);
        self.net.set_cluster(book.clone(), own.file.trust());
        self.endpoints.iter_mut().for_each(Endpoint::flush);
        let survey = self.survey_of(&book.processes());
        self.use_cluster(own);
        survey
    }

    /// The signed versions that a host holds, and the text of its file if it is using an unsigned one.
    pub fn configuration_of(
        &mut self,
        host: ProcessId,
    ) -> Result<(Vec<Signed>, Option<String>), OperatorError> {
        match self.call(host, &Call::GetConfiguration)? {
            Reply::Configuration { signed, unsigned } => Ok((signed, unsigned)),
            _ => Err(OperatorError::Garbled(host.host)),
        }
    }

    /// Succeeds for each host that has it in force and on disk. They pass it on to the others.
    pub fn publish(
        &mut self,
        hosts: &[ProcessId],
        configuration: &Configuration,
    ) -> Vec<Result<(), OperatorError>> {
        let replies = self.call_each(hosts, &Call::PutConfiguration(configuration.offer()));
        hosts.iter().zip(replies).map(|(host, reply)| done(host.host, reply)).collect()
    }

    /// The same for a change of the layout `from`, which a host that has taken another change of it declines.
    pub fn publish_change_of(
        &mut self,
        from: LayoutOrigin,
        hosts: &[ProcessId],
        configuration: &Configuration,
    ) -> Vec<Result<(), OperatorError>> {
        let (to, offer) = (configuration.layout_origin().unwrap_or(from), configuration.offer());
        let replies = self.call_each(hosts, &Call::ChangeLayout { from, to, offer });
        let result = |(&host, reply): (&ProcessId, _)| match reply {
            Ok(Reply::RivalLayout) => Err(OperatorError::RivalLayout(host)),
            reply => done(host.host, reply),
        };
        hosts.iter().zip(replies).map(result).collect()
    }

    /// Reserves the number of `configuration`'s layout for it. The answers are in the order of `hosts`.
    pub fn reserve_change_of(
        &mut self,
        from: LayoutOrigin,
        hosts: &[ProcessId],
        configuration: &Configuration,
    ) -> Vec<Reservation> {
        let (to, offer) = (configuration.layout_origin().unwrap_or(from), configuration.offer());
        let reservation = |(host, reply): (&ProcessId, Result<_, OperatorError>)| match reply {
            Ok(Reply::Reservation(it)) => it,
            Ok(_) => Reservation::Failed(OperatorError::Garbled(host.host).to_string()),
            Err(error) => Reservation::Failed(error.to_string()),
        };
        let replies = self.call_each(hosts, &Call::ReserveLayout { from, to, offer });
        hosts.iter().zip(replies).map(reservation).collect()
    }

    /// One host that records it is enough, and without any the former hosts merely go on counting, and new stations do not.
    pub fn record_confirmation(&mut self, layout: LayoutOrigin, hosts: &[ProcessId]) {
        self.tell_each(
            hosts,
            &Call::RecordConfirmation { layout, offer: self.cluster.configuration.offer() },
        );
    }

    /// Returns those that have it on disk.
    pub fn announce_retirement(&mut self, hosts: &[ProcessId]) -> Vec<ProcessId> {
        self.tell_each(hosts, &Call::AnnounceRetirement)
    }

    /// Returns those that have done it.
    pub(super) fn tell_each(&mut self, hosts: &[ProcessId], call: &Call) -> Vec<ProcessId> {
        let replies = hosts.iter().zip(self.call_each(hosts, call));
        replies.filter(|(_, it)| matches!(it, Ok(Reply::Done))).map(|(&host, _)| host).collect()
    }

    /// The certificates of all who are connected to those of `hosts` that answer.
    pub fn certificates_at(&mut self, hosts: &[ProcessId]) -> Vec<Certificate> {
        let replies = self.call_each(hosts, &Call::Certificates).into_iter();
        let all =
            replies.flat_map(|reply| if let Ok(Reply::Certificates(all)) = reply { all } else { Vec::new() });
        all.collect::<BTreeSet<_>>().iter().filter_map(|bytes| Certificate::parse(bytes)).collect()
    }

    pub fn use_cluster(&mut self, cluster: Cluster) {
        let mut book = cluster.file.book.clone();
        // An operator dials only live ports.
        let entry = |(host, live)| HostAddress { host, cell: CellId::FIRST, live, bulk: live };
        book.hosts.extend(cluster.configuration.quorum().removed().into_iter().map(entry));
        self.net.set_cluster(book, trust_of(&cluster));
        self.endpoints.iter_mut().for_each(Endpoint::flush);
        self.cluster = cluster;
    }
}

/// An edit of the operator's own file has raised nothing, so only a signed version says which builds are too old.
pub(super) fn trust_of(cluster: &Cluster) -> Trust {
    let protocol = match cluster.configuration.stamp.is_unsigned {
        true => cluster.configuration.as_signed().map_or(ProtocolVersion::OLDEST, |it| it.file.protocol),
        false => cluster.file.protocol,
    };
    Trust { protocol: protocol.0, ..cluster.file.trust() }
}

/// The stations that, by the answer of `station`, have had no confirmed change which its relay lacks.
fn answered_for(station: StationId, info: StationInfo) -> BTreeSet<StationId> {
    match info.answers_for {
        Some(revoked) if !info.is_spreading => revoked.into_iter().chain([station]).collect(),
        _ => BTreeSet::new(),
    }
}
