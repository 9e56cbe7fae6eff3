//! What this host holds, over all of its sessions.

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use super::replica::Replica;
use crate::member::Versions;
use crate::{BundleHash, Crew, HostId, Position, SessionId};

impl Node {
    /// The crew of every session that this host holds data of.
    pub fn crews(&self) -> impl Iterator<Item = &Crew> {
        let joined = self.replicas.values().map(|replica| replica.member.consensus.crew());
        joined.chain(self.recovered_replicas.values().map(|recovered| recovered.recovery.crew()))
    }

    pub fn bundle_of(&self, session: SessionId) -> Option<BundleHash> {
        self.replicas.get(&session).map(|replica| replica.member.bundle())
    }

    pub fn wanted_bundle(&self, session: SessionId) -> Option<BundleHash> {
        self.replicas.get(&session)?.member.preparation.wanted()
    }

    pub fn bundles(&self) -> impl Iterator<Item = BundleHash> {
        let joined = self.replicas.values().map(|replica| replica.member.consensus.versions());
        joined
            .chain(self.recovered_replicas.values().map(|it| &it.metadata.versions))
            .flat_map(Versions::iter)
    }

    pub fn stored_bundles(&self) -> BTreeMap<BundleHash, BTreeSet<HostId>> {
        let joined = self.replicas.values().map(|Replica { member, .. }| {
            (member.consensus.versions(), member.preparation.pending(), member.consensus.crew())
        });
        let recovered =
            self.recovered_replicas.values().map(|it| (&it.metadata.versions, None, it.recovery.crew()));
        let mut stored = BTreeMap::<_, BTreeSet<_>>::new();
        for (versions, pending, crew) in joined.chain(recovered).filter(|(it, ..)| it.unseen.is_none()) {
            for bundle in versions.iter().filter(|&bundle| Some(bundle) != pending) {
                stored
                    .entry(bundle)
                    .or_default()
                    .extend(crew.hosts().into_iter().filter(|&it| it != self.host.id));
            }
        }
        stored
    }

    /// Whether this host holds the session's data or its tombstone.
    pub fn knows(&self, session: SessionId) -> bool {
        self.identity(session).is_some() || self.tombstones.contains_key(&session)
    }

    pub fn held_bases(&self) -> Vec<(SessionId, Position)> {
        let held = self.replicas.iter().filter_map(|(&session, it)| Some((session, it.member.base()?)));
        held.filter(|&(_, base)| base != Position::GENESIS).collect()
    }
}
