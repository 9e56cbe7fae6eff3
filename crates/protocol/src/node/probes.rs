//! The questions that hosts ask each other about a session that may need a recovery.

use super::Node;
use super::offers::Purpose;
use crate::census::Census;
use crate::context::Host;
use crate::wire::{CensusAnswer, Holding, PeerBody, ProbeReply, RecoveryProbe, Tombstone};
use crate::{HostId, Needs, SessionId, Time};

impl Node {
    pub(super) fn on_census_reply(
        &mut self,
        now: Time,
        from: HostId,
        session: SessionId,
        round: u64,
        answer: CensusAnswer,
    ) {
        self.look_for_later_owner(now, from, session, &answer);
        if let Some(evidence) = &answer.evidence {
            // One tombstone is enough once the close is known to have succeeded.
            let discarded = evidence.ended.clone().filter(|_| self.discarded.contains(&session));
            if let Some(tombstone) = self.superseded_by(evidence, session).or(discarded) {
                return self.retire(now, session, tombstone);
            }
            if let Some(it) = self.recovered_replicas.get_mut(&session).filter(|_| evidence.ended.is_some()) {
                it.station_facts.refresh(&mut self.host.at(now, session), it.metadata.spec.site);
            }
            self.on_contradiction(now, from, session, evidence);
        }
        if let Some(census) = self.census(now, session) {
            census.on_reply(now, from, round, answer);
        }
    }

    /// The census that this host is taking of the session, which is about to be told something.
    pub(super) fn census(&mut self, now: Time, session: SessionId) -> Option<&mut Census> {
        if let Some(recovered) = self.recovered_replicas.get_mut(&session) {
            recovered.wake = now;
            return recovered.recovery.census.as_mut();
        }
        let Some(replica) = self.replicas.get_mut(&session) else {
            return self.doubted_closes.census(now, session);
        };
        replica.wake = now;
        replica.source.as_mut()?.census.as_mut()
    }

    pub(super) fn on_recovery_probe(
        &mut self,
        now: Time,
        from: HostId,
        session: SessionId,
        probe: &RecoveryProbe,
    ) {
        let mut spare =
            |host: &mut Host| self.offers.make(now, host, Purpose::Reforming(session), Needs::default());
        let has_news =
            |tombstone: &&Tombstone| tombstone.ending.is_some() || tombstone.crew.since > probe.about;
        let holding = if let Some(replica) = self.replicas.get_mut(&session) {
            if let Some(source) = replica.source.as_mut().filter(|_| probe.member.host() == from) {
                source.on_recovery_probe(&mut self.host.at(now, session), &replica.member, probe);
            }
            replica.holding()
        } else if let Some(recovered) = self.recovered_replicas.get(&session) {
            recovered.holding(spare(&mut self.host))
        } else if let Some(tombstone) = self.tombstones.get(&session).filter(has_news) {
            Holding::Retired(tombstone.clone())
        } else {
            Holding::Nothing { spare: spare(&mut self.host) }
        };
        let reply =
            Box::new(ProbeReply { round: probe.round, holding, lacks_a_disk: self.host.lacks_a_disk });
        self.host.at(now, session).send(from, PeerBody::ProbeReply(reply));
    }
}
