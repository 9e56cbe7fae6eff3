//! What a session is, and who votes on its log.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_sky::{HostId, SiteName, SkyTime};

use crate::{Index, MemberId, Position, ProtocolVersion, Seq, SessionId, Term, wire};

/// Everything about a session that never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionSpec {
    pub name: String,
    pub site: SiteName,
    /// The BLAKE3 hash of the app's bundle.
    pub bundle: [u8; 32],
    /// Given to the app's first turn.
    pub args: Bytes,
    /// The first crew. The first of them is the first source.
    pub founders: [MemberId; 3],
    /// The sessions through which its state was saved and restored, oldest first. Empty if it began afresh.
    pub ancestors: Vec<Ancestor>,
    /// The session's id, if a migration has changed the bytes that it was made from.
    pub kept_id: Option<SessionId>,
    /// The cluster's version when the session was created, which is its first crew's.
    #[serde(default, with = "wire::since7")]
    pub first_version: ProtocolVersion,
}

/// A session whose state another has taken over.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ancestor {
    pub session: SessionId,
    /// The last effect that the app had made when it was saved from there, by the app's count.
    pub effects: Seq,
    /// The latest term that it was known to have reached when it was restored.
    pub term: Term,
}

impl SessionSpec {
    /// The identity covers the founders, so a creation that is retried with others makes another
    /// session, never a second crew for this one.
    pub fn id(&self) -> SessionId {
        let Self { name, site, bundle, args, founders, ancestors, kept_id, first_version: _ } = self;
        kept_id.unwrap_or_else(|| {
            SessionId::hash_of(&wire::encode_for_hash(&(name, site, bundle, args, founders, ancestors)))
        })
    }
}

/// A session's members from one log position on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Crew {
    /// The entry that made this the crew. A later position means a newer crew.
    pub since: Position,
    pub voters: Vec<MemberId>,
    /// The former voters, while the crew is joint. Every decision then needs a majority of both.
    pub outgoing: Vec<MemberId>,
    pub learners: Vec<MemberId>,
    /// The term in which the session was last recovered from disks; zero if it never was.
    pub reformed: Term,
    /// For each recovery, oldest first, where the recovered log ended and the term in which it carried on.
    /// Nothing between the two is in this crew's log.
    pub gaps: Vec<(Position, Term)>,
    /// A gap before this term may stand for several recoveries, and then covers work that is in the log.
    pub exact_from: Term,
    /// The hosts that have proved that the session went on beyond its recovered log. A source would forget, and the
    /// disk that showed it may not be there to ask again.
    pub hosts_ahead: BTreeSet<HostId>,
    /// The latest recovery that has been confirmed. It is logged before any turn, so that every disk which holds
    /// acknowledged work says so, without the log being replayed.
    pub confirmed: Term,
    /// The latest recovery for which an operator has accepted that something may have been lost.
    pub loss_accepted: Term,
    /// When the session was last known to be served before its latest recovery. It may have moved on from then.
    pub stopped_at: SkyTime,
    /// What `loss_accepted` was when this crew was read from an earlier release's record. Only such a consent can have
    /// reopened a closed session.
    pub earlier_loss_accepted: Term,
    /// Once this crew is committed, the session may use that version's messages and records. No later crew has a lower one.
    #[serde(default)]
    pub version: ProtocolVersion,
    /// The latest recovery that had to do without a voter's disk, or that followed an unconfirmed one which had to.
    #[serde(default, with = "wire::since7")]
    pub short_of_a_disk: Term,
    /// No replay compares the [checks](crate::StateCheck) up to this entry, since a copy with a wrong state logged one.
    #[serde(default, with = "wire::since7")]
    pub checks_void_through: Index,
}

impl Crew {
    pub(crate) fn founding(spec: &SessionSpec) -> Self {
        Self {
            since: Position::GENESIS,
            voters: spec.founders.to_vec(),
            outgoing: Vec::new(),
            learners: Vec::new(),
            reformed: Term(0),
            gaps: Vec::new(),
            exact_from: Term(0),
            hosts_ahead: BTreeSet::new(),
            confirmed: Term(0),
            loss_accepted: Term(0),
            stopped_at: SkyTime::ZERO,
            earlier_loss_accepted: Term(0),
            version: spec.first_version,
            short_of_a_disk: Term(0),
            checks_void_through: Index(0),
        }
    }

    /// The joint crew in which `learner` takes the place of `voter`.
    pub(crate) fn swapping(&self, voter: MemberId, learner: MemberId) -> Self {
        let mut next = Self { outgoing: self.voters.clone(), ..self.clone() };
        next.voters.retain(|&member| member != voter);
        next.voters.push(learner);
        next.learners.retain(|&member| member != learner);
        next
    }

    /// Whether this history may lack work that was acknowledged after the recovery in the term `reformed`, which is zero for
    /// the session's start. A recovery's term can be below those of the history that it gives up.
    pub fn has_loss_after(&self, reformed: Term) -> bool {
        let is_in_history = self.gaps.iter().any(|&(_, term)| term == reformed);
        self.loss_accepted > reformed || (self.loss_accepted > Term(0) && !is_in_history)
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// The voters of both halves, each once.
    pub fn electors(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.voters.iter().chain(self.outgoing.iter().filter(|m| !self.voters.contains(m))).copied()
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.electors().chain(self.learners.iter().copied())
    }

    pub fn contains(&self, member: MemberId) -> bool {
        self.members().any(|m| m == member)
    }

    pub fn hosts(&self) -> Vec<HostId> {
        let mut hosts: Vec<_> = self.members().map(MemberId::host).collect();
        hosts.sort();
        hosts.dedup();
        hosts
    }

    /// Whether `holds` is true of a majority of each half.
    pub fn majority(&self, holds: impl Fn(MemberId) -> bool) -> bool {
        let most = |half: &[MemberId]| half.iter().filter(|&&m| holds(m)).count() > half.len() / 2;
        most(&self.voters) && (!self.is_joint() || most(&self.outgoing))
    }

    /// Whether Raft can go from this crew to `next` in one change. Voters change only by way of a joint crew.
    pub(crate) fn can_become(&self, next: &Self) -> bool {
        let are_same = |these: &[MemberId], those: &[MemberId]| {
            these.len() == those.len() && these.iter().all(|it| those.contains(it))
        };
        match (self.is_joint(), next.is_joint()) {
            (true, true) => false,
            (true, false) => are_same(&self.voters, &next.voters) && are_same(&self.learners, &next.learners),
            (false, true) => are_same(&self.voters, &next.outgoing),
            (false, false) => are_same(&self.voters, &next.voters),
        }
    }

    /// Whether Raft would accept this crew. One from the network or a disk is checked before use.
    pub(crate) fn is_well_formed(&self) -> bool {
        let distinct = |half: &[MemberId]| (0..half.len()).all(|i| !half[..i].contains(&half[i]));
        !self.voters.is_empty()
            && self.members().all(|m| m.0 != 0)
            && [&self.voters, &self.outgoing, &self.learners].into_iter().all(|half| distinct(half))
            && self.electors().all(|m| !self.learners.contains(&m))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{at, crew, joint_crew, member, members, restarted, spec};

    #[test]
    fn other_founders_make_another_session() {
        let retried = SessionSpec { founders: [member(0), member(1), restarted(2)], ..spec() };
        assert_ne!(retried.id(), spec().id());
    }

    #[test]
    fn a_joint_crew_needs_a_majority_of_each_half() {
        let joint = joint_crew(at(1, 1));
        assert_eq!(joint.electors().collect::<Vec<_>>(), members(&[0, 1, 3, 2]));
        let suffice = |hosts: &[u32]| joint.majority(|it| members(hosts).contains(&it));
        assert!(suffice(&[0, 1]) && suffice(&[0, 2, 3]));
        assert!(!suffice(&[0, 2]) && !suffice(&[0, 3]) && !suffice(&[2, 3]));
    }

    #[test]
    fn half_is_no_majority() {
        let four = crew(at(1, 1), &[0, 1, 2, 3]);
        assert!(!four.majority(|it| it.host().0 < 2) && four.majority(|it| it.host().0 < 3));
    }

    #[test]
    fn a_crew_that_raft_would_refuse_is_not_well_formed() {
        let good = Crew { learners: members(&[4]), ..joint_crew(at(1, 1)) };
        assert!(good.is_well_formed());
        for bad in [
            Crew { voters: Vec::new(), ..good.clone() },
            Crew { learners: vec![MemberId(0)], ..good.clone() },
            Crew { voters: members(&[0, 1, 1]), ..good.clone() },
            Crew { outgoing: members(&[0, 2, 2]), ..good.clone() },
            Crew { learners: members(&[4, 4]), ..good.clone() },
            Crew { learners: members(&[2]), ..good.clone() },
        ] {
            assert!(!bad.is_well_formed(), "{bad:?}");
        }
    }
}
