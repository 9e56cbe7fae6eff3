//! What this host can show of a session, and what it must not give up to a crew that holds less.

use std::time::Duration;

use super::Node;
use crate::member::ReplicaMetadata;
use crate::wire::{CensusAnswer, Tombstone};
use crate::{Crew, Evidence, Position, SessionId, SessionSpec, StoredLog, Time};

/// A host that has been added brings the configuration that lists it. This allows for its being down or cut off for a while.
const CONFIGURED_WITHIN: Duration = Duration::from_secs(10);

impl Node {
    pub(super) fn census_answer(&mut self, now: Time, session: SessionId) -> CensusAnswer {
        CensusAnswer {
            evidence: self.evidence(session),
            copy_epoch: self.copy_epoch(now, session),
            has_just_started: now.since(self.started_at) < CONFIGURED_WITHIN,
        }
    }

    /// A copy whose epoch cannot be found out may have any, unless this host's log of it is known to name no owner.
    fn copy_epoch(&mut self, now: Time, session: SessionId) -> Option<u64> {
        let is_copy = |spec: &SessionSpec| spec.ancestors.iter().any(|ancestor| ancestor.session == session);
        let joined = self.replicas.values().map(|it| &it.member).filter(|it| is_copy(&it.consensus.spec));
        let joined = joined
            .map(|member| member.ledger().map_or(Some(u64::MAX), |it| Some(it.ownership.recorded?.epoch)));
        let recovered = self.recovered_replicas.iter_mut().filter(|(_, it)| is_copy(&it.metadata.spec));
        let recovered = recovered.map(|(&copy, it)| {
            let site = it.metadata.spec.site;
            it.station_facts.refresh(&mut self.host.at(now, copy), site);
            let unknown = if it.ends_before_any_owner() { 0 } else { u64::MAX };
            it.station_facts.epoch(self.host.stations.at(site)).unwrap_or(unknown)
        });
        joined.flatten().chain(recovered).max()
    }

    pub(super) fn evidence(&self, session: SessionId) -> Option<Evidence> {
        if let Some(member) = self.replicas.get(&session).map(|replica| &replica.member) {
            let consensus = &member.consensus;
            let is_running = consensus.hears_leader() && member.base().is_some();
            Some(Evidence { is_running, ..evidence_of(&consensus.metadata(), &consensus.log().outline) })
        } else if let Some(recovered) = self.recovered_replicas.get(&session) {
            Some(evidence_of(&recovered.metadata, &recovered.log))
        } else {
            let tombstone = self.tombstones.get(&session)?;
            Some(Evidence {
                crew: tombstone.crew.clone(),
                committed: tombstone.crew.since,
                least_end: tombstone.crew.since,
                is_running: false,
                ended: tombstone.ending.map(|_| tombstone.clone()),
            })
        }
    }

    /// Whether joining `crew` would overwrite entries that it lacks, or the proof that there are such entries.
    ///
    /// Against a crew of a lower rank the whole log counts, but for what a full disk has never synced: a member is not
    /// told of a commit at once, and forgets it when it restarts. A crew of a higher rank has been found to hold all that
    /// was shown, so only a known commit counts against it. The rest is [set aside](Self::set_aside).
    pub(super) fn has_more_log_than(&self, crew: &Crew, session: SessionId) -> bool {
        let Some(evidence) = self.evidence(session) else { return false };
        if crew.has_lost_close(&evidence) {
            return true;
        }
        let end = self.log_end(session);
        let outranks = |&end: &Position| evidence.crew.rank_at(end) > crew.rank();
        // A tombstone is worth keeping only as proof.
        (end.is_some() || crew.is_contradicted_by(&evidence))
            && end
                .filter(outranks)
                .into_iter()
                .chain([evidence.committed])
                .any(|it| crew.lacks_work_of(&evidence.crew, it))
    }

    /// The tombstone to leave if this host's crew came back from old disks, and the real one has all that it holds and
    /// is running or closed. It would otherwise follow the site for ever, and take the hosts that the real one needs.
    pub(super) fn superseded_by(&self, later: &Evidence, session: SessionId) -> Option<Tombstone> {
        let own = self.identity(session).and_then(|_| self.evidence(session))?.crew;
        if own.is_confirmed() || self.holds_more_than(&later.crew, session) {
            return None;
        }
        let has_gone_on = later.is_running && later.crew.is_confirmed() && own.is_contradicted_by(later);
        let released = Tombstone::released_by(later.crew.clone());
        // A close by force may have reached only a minority, which this crew replaced before it served on.
        let is_final =
            |it: &Tombstone| it.progress.is_some() || own.served_end().is_some_and(|end| end < it.crew.since);
        later
            .ended
            .clone()
            .filter(|it| is_final(it) && !own.has_given_up_close(it))
            .or(has_gone_on.then_some(released))
    }

    /// Whether this host can rebuild the session as it was before `crew`'s unconfirmed recoveries. Entries that those
    /// left out cannot be replayed on any later base.
    pub(super) fn holds_state_from_before(&self, crew: &Crew, session: SessionId) -> bool {
        let joined = self.replicas.get(&session).map(|replica| replica.member.base());
        let base = joined.unwrap_or_else(|| self.recovered_replicas.get(&session)?.base());
        base.zip(crew.served_end()).is_some_and(|(base, end)| base <= end)
    }

    /// Whether deleting the session here could delete work that `crew` lacks. A base that the log leads to holds no
    /// more than the log, whose crew says whether that may have been acknowledged.
    pub(super) fn holds_more_than(&self, crew: &Crew, session: SessionId) -> bool {
        let is_needed = |base| !crew.is_confirmed() && crew.may_lack(base, crew.since.term);
        self.has_more_log_than(crew, session) || self.stray_bases(session).into_iter().any(is_needed)
    }

    pub(super) fn log_end(&self, session: SessionId) -> Option<Position> {
        let joined = self.replicas.get(&session).map(|replica| replica.member.consensus.end());
        joined.or(self.recovered_replicas.get(&session).map(|it| it.held_log().end))
    }

    /// `None` if this disk may lack something that its host has acknowledged. Only one that has not restarted can tell.
    pub(super) fn end_of_whole_log(&self, session: SessionId) -> Option<Position> {
        let consensus = &self.replicas.get(&session)?.member.consensus;
        Some(consensus.end()).filter(|&end| end >= consensus.metadata().bounds.whole_from)
    }

    /// Those that the log does not lead to.
    pub(super) fn stray_bases(&self, session: SessionId) -> Vec<Position> {
        let joined = self.replicas.get(&session).map(|replica| replica.member.stray_bases());
        let recovered = || self.recovered_replicas.get(&session).map(|it| it.log.lacking(&it.bases));
        joined.or_else(recovered).unwrap_or_default()
    }
}

fn evidence_of(metadata: &ReplicaMetadata, log: &StoredLog) -> Evidence {
    Evidence {
        crew: metadata.newest_crew.clone(),
        committed: metadata.committed(log),
        least_end: metadata.least_end(log),
        is_running: false,
        ended: None,
    }
}
