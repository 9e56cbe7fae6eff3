//! What a session is, and who votes on its log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_sky::{HostId, SiteName};

use crate::{MemberId, Position, Seq, SessionId, Term, wire};

const MOST_GAPS: usize = 16;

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
        let mut id = [0; 16];
        id.copy_from_slice(&blake3::hash(&wire::encode(self)).as_bytes()[..16]);
        SessionId(id)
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
    #[serde(alias = "refounded")]
    pub reformed: Term,
    /// For each recovery, oldest first, where the recovered log ended and the term in which it carried on.
    /// Nothing between the two is in this crew's log.
    pub gaps: Vec<(Position, Term)>,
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

    /// The term of the last recovery before this position of the crew's log; zero if there was none.
    pub(crate) fn recovery_before(&self, position: Position) -> Term {
        self.gaps.iter().map(|&(_, term)| term).rfind(|&term| term <= position.term).unwrap_or_default()
    }

    /// Moves a position back to the end of the recovered log, if a recovery up to `term` has cut it off.
    pub(crate) fn without_gaps(&self, position: Position, term: Term) -> Position {
        let later = self.gaps.iter().filter(|&&(_, recovery)| position.term < recovery && recovery <= term);
        later.map(|&(end, _)| end).fold(position, Position::min)
    }

    /// Whether this crew was recovered without an entry that was `committed` after the given `recovery`. It then
    /// came from old disks, and any host that holds that entry may hold the only copy of acknowledged inputs.
    ///
    /// Two live crews of one session can end up using the same terms, so only their recoveries tell them apart.
    pub(crate) fn was_recovered_without(&self, committed: Position, recovery: Term) -> bool {
        let is_known = recovery == Term(0) || self.gaps.iter().any(|&(_, term)| term == recovery);
        !is_known || self.gaps.iter().any(|&(end, term)| term > recovery && committed > end)
    }

    /// The gaps of a crew that is recovered now. Earlier gaps are kept, because recovering a crew from old disks a
    /// second time does not make it current. The oldest gaps are merged, which at worst makes a host keep data that
    /// it could delete.
    pub(crate) fn gaps_after_recovery(&self, end: Position, term: Term) -> Vec<(Position, Term)> {
        let mut gaps = self.gaps.clone();
        // An earlier recovery that started from this same end wrote nothing to the log, so this one replaces it.
        gaps.pop_if(|&mut (earlier_end, _)| earlier_end == end);
        gaps.push((end, term));
        if gaps.len() > MOST_GAPS {
            gaps[0].1 = gaps.remove(1).1;
        }
        gaps
    }

    /// Whether `holds` is true of a majority of each half.
    pub fn majority(&self, holds: impl Fn(MemberId) -> bool) -> bool {
        let most = |half: &[MemberId]| half.iter().filter(|&&m| holds(m)).count() > half.len() / 2;
        most(&self.voters) && (!self.is_joint() || most(&self.outgoing))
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

    #[test]
    fn the_oldest_gaps_are_merged_and_none_is_forgotten() {
        let mut crew = crew(at(1, 1), &[0, 1, 2]);
        for term in (10..).step_by(10).take(MOST_GAPS + 1) {
            crew.gaps = crew.gaps_after_recovery(at(term - 5, 1), Term(term));
        }
        let gaps: Vec<_> = crew.gaps.iter().map(|(end, term)| (end.term.0, term.0)).collect();
        assert_eq!((gaps.len(), &gaps[..3]), (MOST_GAPS, &[(5, 20), (25, 30), (35, 40)][..]));
    }

    /// Simulator seed 21015796, in which such recoveries pushed an earlier one out of the list, and its members
    /// were never released.
    #[test]
    fn recoveries_that_add_nothing_to_the_log_count_as_one() {
        let mut crew = Crew { gaps: vec![(at(1, 1), Term(9))], ..crew(at(9, 2), &[0, 1, 2]) };
        (10..99).for_each(|term| crew.gaps = crew.gaps_after_recovery(at(9, 7), Term(term)));
        assert_eq!(crew.gaps, [(at(1, 1), Term(9)), (at(9, 7), Term(98))]);
        assert!(
            !crew.was_recovered_without(at(9, 7), Term(9)) && crew.was_recovered_without(at(12, 8), Term(12))
        );
    }

    #[test]
    fn a_recovery_lacks_what_was_committed_after_its_log_and_before_its_term() {
        let recovered = Crew { gaps: vec![(at(2, 5), Term(9))], ..crew(at(9, 6), &[0, 1, 2]) };
        let lacks = [at(2, 4), at(2, 5), at(2, 6), at(8, 1), at(9, 6), at(10, 7)];
        assert_eq!(
            lacks.map(|it| recovered.was_recovered_without(it, recovered.recovery_before(it))),
            [false, false, true, true, false, false]
        );
    }

    #[test]
    fn a_recovery_lacks_whatever_follows_another_crews_recovery_even_in_terms_that_it_uses_too() {
        let recovered = Crew { gaps: vec![(at(2, 5), Term(9))], ..crew(at(12, 6), &[0, 1, 2]) };
        assert!(recovered.was_recovered_without(at(12, 6), Term(11)));
        assert!(recovered.was_recovered_without(at(12, 6), Term(0)));
    }
}
