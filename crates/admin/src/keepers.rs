//! A few hosts outside each session's crew keep its name, in case its stations go back to before it while the crew is silent.
//!
//! Nothing waits for a keeper: any host that answers will do. And keepers need not hear of a close, since a name counts only
//! while no station has a close of its session and most of that session's last crew are silent.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use statite_net::{ProcessId, SiteName, StationId};
use statite_protocol::wire::{StationRequest, Wanted};
use statite_protocol::{Digest, End, Facts, ProtocolVersion, SessionId, SessionSpec};

use super::{Call, Operator, Records, Reply, Survey};

const KEEPERS: usize = 3;
/// A creation passes over its founders and over silent hosts, so more are read than were written.
const READ_FROM: usize = 12;
/// The names of closed sessions are dropped each time that a keeper has this many more.
const DROP_EVERY: usize = 256;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NamesCall {
    /// Answered with `NameCount`. The host stores it soon afterwards.
    Keep(SessionId, Box<Facts>),
    /// Answered with `Names`.
    Read(Wanted),
    /// Answered with `NameCount`.
    Drop(Vec<SessionId>),
}

impl Operator {
    /// For a session whose name its stations have recorded.
    pub(super) fn give_name_to_keepers(&mut self, spec: &SessionSpec) {
        // Only a station that has had the announcement may say that nothing was rejected.
        let facts = Facts { last_rejected: None, ..Facts::of_new(spec, self.cell) };
        let is_free = |it: &ProcessId| {
            !self.passed_over.contains(it) && spec.founders.iter().all(|founder| founder.host() != it.host)
        };
        let keepers = Vec::from_iter(self.candidates(spec.site).into_iter().filter(is_free).take(KEEPERS));
        let replies = self.call_each(&keepers, &Call::Names(NamesCall::Keep(spec.id(), facts.into())));
        for (keeper, reply) in keepers.into_iter().zip(replies) {
            if matches!(reply, Ok(Reply::NameCount(count)) if count % DROP_EVERY == 0) {
                let mut kept = self.read_names(&[keeper], &Wanted::Open);
                self.add_stations_facts(&mut kept, &[]);
                let closed = kept.into_iter().filter(|(_, it)| !self.may_be_open(it));
                let closed = closed.map(|(session, _)| session).collect();
                self.tell_each(&[keeper], &Call::Names(NamesCall::Drop(closed)));
            }
        }
    }

    /// The wanted sessions that only keepers know of, and whose close no station has. A station that fails to say counts
    /// as silent in `records`, so its site has a gap if a crew could be hiding there.
    pub(super) fn known_only_to_keepers(
        &mut self,
        survey: &Survey,
        records: &mut Records,
        wanted: &Wanted,
    ) -> BTreeMap<SessionId, Facts> {
        let answering = BTreeSet::from_iter(survey.answering_in(None));
        if self.unrevoked_processes().iter().all(|it| answering.contains(it)) {
            return BTreeMap::new();
        }
        let sites = BTreeSet::from_iter(self.cluster.file.stations().map(|it| it.site));
        let of_site =
            |site| self.candidates(site).into_iter().filter(|it| answering.contains(it)).take(READ_FROM);
        let keepers = Vec::from_iter(BTreeSet::from_iter(sites.into_iter().flat_map(of_site)));
        let mut kept = self.read_names(&keepers, wanted);
        kept.retain(|session, _| !survey.recorded.contains_key(session));
        let failed = self.add_stations_facts(&mut kept, &records.silent());
        records.count_as_silent(&failed);
        kept.retain(|_, it| self.may_be_open(it));
        kept
    }

    /// A site is removed only once its sessions are closed, and its stations then no longer say so.
    fn may_be_open(&self, facts: &Facts) -> bool {
        let is_in_sky =
            facts.label.as_ref().is_some_and(|it| self.cluster.sky.site_named(&it.site).is_some());
        facts.end == End::Open && is_in_sky
    }

    /// In an order that every operator finds, and that a change of other hosts leaves as it is.
    fn candidates(&self, site: SiteName) -> Vec<ProcessId> {
        let (mut hosts, seed) =
            (self.unrevoked_processes(), Digest::default().chain(site.to_string().as_bytes()));
        hosts.retain(|it| it.cell.is_first() && self.cluster.file.protocol >= ProtocolVersion::SEVEN);
        hosts.sort_by_cached_key(|it| seed.chain(&it.host.0.to_le_bytes()).0);
        hosts
    }

    fn read_names(&mut self, keepers: &[ProcessId], wanted: &Wanted) -> BTreeMap<SessionId, Facts> {
        let replies = self.call_each(keepers, &Call::Names(NamesCall::Read(wanted.clone())));
        replies
            .into_iter()
            .flat_map(|it| if let Ok(Reply::Names(names)) = it { names } else { Vec::new() })
            .collect()
    }

    /// Asks all sites in one round, except for the `silent` stations. Returns those that were asked and did not answer.
    fn add_stations_facts(
        &mut self,
        kept: &mut BTreeMap<SessionId, Facts>,
        silent: &[StationId],
    ) -> Vec<StationId> {
        let mut by_site = BTreeMap::<_, Vec<_>>::new();
        // Stations that are left of a removed site may be gone, and would only be waited for.
        for (&session, facts) in kept.iter().filter(|(_, it)| self.may_be_open(it)) {
            facts.label.iter().for_each(|it| by_site.entry(it.site).or_default().push(session));
        }
        let is_asked = |it: &StationId| by_site.contains_key(&it.site) && !silent.contains(it);
        let stations = Vec::from_iter(self.cluster.file.stations().filter(is_asked));
        let request = |it: StationId| StationRequest::Read(Wanted::Sessions(by_site[&it.site].clone()));
        let records = self.ask_each_for_records(&stations, request);
        for (session, facts) in records.sessions() {
            kept.entry(session).and_modify(|it| it.merge(facts));
        }
        records.silent()
    }
}
