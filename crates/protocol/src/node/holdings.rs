//! What this host can show of a session, and what it must not give up to a crew that holds less.

use super::Node;
use crate::{Crew, Evidence, Position, SessionId};

impl Node {
    pub(super) fn evidence(&self, session: SessionId) -> Option<Evidence> {
        if let Some(consensus) = self.replicas.get(&session).map(|replica| &replica.member.consensus) {
            let metadata = consensus.metadata();
            let committed = metadata.committed(&consensus.log().outline).max(consensus.committed_position());
            Some(Evidence { crew: metadata.newest_crew, committed, is_live: true })
        } else if let Some(recovered) = self.recovered_replicas.get(&session) {
            let committed = recovered.metadata.committed(&recovered.log);
            Some(Evidence { crew: recovered.metadata.newest_crew.clone(), committed, is_live: false })
        } else {
            let crew = self.tombstones.get(&session)?.crew.clone();
            Some(Evidence { committed: crew.since, crew, is_live: false })
        }
    }

    /// Whether joining `crew` would overwrite entries that it lacks, or the proof that there are such entries.
    ///
    /// The whole log counts. A member is not told of a commit at once, and forgets it when it restarts.
    pub(super) fn has_more_log_than(&self, crew: &Crew, session: SessionId) -> bool {
        let Some(Evidence { crew: own, committed, .. }) = self.evidence(session) else { return false };
        let joined = self.replicas.get(&session).map(|replica| replica.member.consensus.end());
        let end = joined.or(self.recovered_replicas.get(&session).map(|recovered| recovered.log.end()));
        end.into_iter().chain([committed]).any(|position| crew.lacks_work_of(&own, position))
    }

    /// Whether deleting the session here could delete work that `crew` lacks.
    pub(super) fn holds_more_than(&self, crew: &Crew, session: SessionId) -> bool {
        let joined = self.replicas.get(&session).map(|replica| replica.member.stored_bases());
        let bases = joined.or(self.recovered_replicas.get(&session).map(|recovered| &recovered.bases[..]));
        let is_beyond = |&base: &Position| crew.may_lack_base(base, crew.since.term);
        self.has_more_log_than(crew, session) || bases.unwrap_or_default().iter().any(is_beyond)
    }
}
