//! Which history a crew continues.
//!
//! Old disks can bring back a crew that the session has left. Two crews of one session can then use the same terms,
//! so positions do not say which of them holds more. Their recoveries do: each crew lists its own.

use serde::{Deserialize, Serialize};

use crate::wire::Tombstone;
use crate::{Crew, MemberId, Position, Rank, Term};

/// What one host can show of a session, from its log or its tombstone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// The newest crew on its disk.
    pub crew: Crew,
    /// The newest position in that crew's log that it knows to be committed, or that a recovery has set out to commit.
    pub committed: Position,
    /// The same without such a recovery, whose log may end in entries that nobody was told of.
    pub least_end: Position,
    /// It has a base, and is a member of a crew that has a source.
    pub is_running: bool,
    /// Its tombstone, if the session has been closed.
    pub ended: Option<Tombstone>,
}

impl Evidence {
    /// A rank that every later recovery must reach. A crew that is not committed may have a confirmation which the next
    /// recovery rightly drops, and generations that no station has granted are in no order.
    pub(crate) fn least_mark(&self) -> Option<Rank> {
        let rank = self.crew.rank_at(self.least_end);
        let is_ordered = rank.generation == Term(0) || rank.generation >= Term::FIRST_GENERATION;
        (is_ordered && self.least_end >= self.crew.since && rank.end > Position::RESTORED).then_some(rank)
    }
}

impl Crew {
    /// Whether it may serve: it was never recovered, or its last recovery has been confirmed.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed >= self.reformed
    }

    /// The highest rank that its log has, or will reach without another recovery.
    pub(crate) fn rank(&self) -> Rank {
        // The crew may only have heard of a confirmation, and carry on from a log that had no part in that recovery.
        let generation = if self.has_recovery(self.confirmed) { self.confirmed } else { Term(0) };
        Rank { generation, end: self.gap_after(generation).map_or(Position::LAST, |(end, _)| end) }
    }

    /// The rank of a log of this crew that ends here. It may not have reached the crew's latest recoveries.
    pub(crate) fn rank_at(&self, end: Position) -> Rank {
        let highest = self.rank();
        Rank { generation: highest.generation.min(self.recovery_before(end)), end: highest.end.min(end) }
    }

    /// Whether a recovery made this crew. Its members are told of it before its first entry is committed.
    pub(crate) fn is_made_by_recovery(&self) -> bool {
        self.gaps.last().is_some_and(|&(end, term)| self.since == Position { term, index: end.index.next() })
    }

    /// The crew once an operator has accepted that its latest recovery may have lost something.
    pub(crate) fn accepting_loss(&self) -> Self {
        Self { loss_accepted: self.reformed, ..self.clone() }
    }

    pub(crate) fn recoveries(&self) -> impl Iterator<Item = (Position, Term)> {
        self.gaps.iter().copied()
    }

    /// Whether this crew's log lacks something that `other` may have acknowledged, up to `position` in its own.
    /// Whoever holds that may hold the only copy.
    pub fn lacks_work_of(&self, other: &Self, position: Position) -> bool {
        self.lacks(other, other.work_through(position))
    }

    /// The same, whether or not an operator has accepted the loss.
    pub(crate) fn has_left_out_work_of(&self, other: &Self, position: Position) -> bool {
        self.has_left_out(other, other.work_through(position))
    }

    fn work_through(&self, position: Position) -> Position {
        self.served_end().map_or(position, |end| end.min(position))
    }

    /// Whether a position may be of a history that this crew's recoveries left out, as that of a base is when logs
    /// were put back and bases were not. `term` is one that the crew has reached.
    pub(crate) fn may_lack(&self, it: Position, term: Term) -> bool {
        self.is_beyond_any(self.unaccepted_gaps(), it, term)
    }

    /// The same, whether or not an operator has accepted the loss.
    pub(crate) fn may_have_left_out(&self, it: Position, term: Term) -> bool {
        self.is_beyond_any(self.recoveries(), it, term)
    }

    fn is_beyond_any(
        &self,
        mut gaps: impl Iterator<Item = (Position, Term)>,
        it: Position,
        term: Term,
    ) -> bool {
        let is_close = self.is_close_to(it.term, term);
        let follows = |recovery| is_close && (recovery..=term).contains(&it.term);
        gaps.any(|(end, recovery)| end < it && !follows(recovery))
    }

    /// Whether a confirmed recovery has left out this mark, and no operator has accepted that. Its rank does not show it.
    pub(crate) fn has_lost_mark(&self, mark: Rank) -> bool {
        mark.generation < self.confirmed
            && mark.end.term >= self.exact_from
            && self.omits(mark.generation, mark.end)
            && !self.accepts_omitting(mark.generation, mark.generation)
    }

    /// Whether the log is known to descend from this mark of an earlier generation.
    pub(crate) fn holds_earlier_mark(&self, mark: Rank) -> bool {
        mark.generation < self.confirmed
            && mark.end.term >= self.exact_from
            && !self.omits(mark.generation, mark.end)
    }

    /// Whether a host with this evidence shows that the session went on beyond this crew's recovered log, or that
    /// another recovery of that log is under way.
    pub fn is_contradicted_by(&self, evidence: &Evidence) -> bool {
        let Evidence { crew: other, committed, is_running, .. } = evidence;
        // A rival recovery from before the last confirmation has lost, unless it acknowledged something.
        let is_settled = committed.term < self.confirmed && !is_running && !self.has_lost(evidence);
        let is_behind = !self.lacks_work_of(other, *committed)
            && self.served_end().is_some_and(|end| other.lacks(self, end));
        !is_settled && !is_behind && self.lacks(other, *committed)
    }

    /// Whether it comes from a recovery, so that another crew may be running. An operator's word stops no such crew.
    pub(crate) fn may_have_rivals(&self) -> bool {
        self.reformed > Term(0)
    }

    /// Whether this crew may serve, although a host with this evidence shows that it should not.
    pub(crate) fn serves_without(&self, evidence: &Evidence) -> bool {
        self.is_confirmed() && self.has_lost(evidence)
    }

    /// Whether the evidence is of a commit that this crew's log lacks, and that no operator has given up.
    pub(crate) fn has_lost(&self, evidence: &Evidence) -> bool {
        let Evidence { crew: other, least_end, .. } = evidence;
        (least_end.term >= self.exact_from && self.lacks_work_of(other, *least_end))
            || self.has_lost_close(evidence)
    }

    /// A tombstone does not say where the close was logged. But a log that was closed never serves again, so a
    /// confirmed recovery that it does not list began from an older one. Only a close that has the totals was committed.
    /// No operator can accept this loss.
    pub(crate) fn has_lost_close(&self, Evidence { crew: other, ended, .. }: &Evidence) -> bool {
        ended.as_ref().is_some_and(|it| it.progress.is_some() && !self.has_given_up_close(it))
            && !other.has_recovery(self.confirmed)
    }

    /// Whether an operator reopened the session after this close, under a release that allowed it. Those had no stations.
    pub(crate) fn has_given_up_close(&self, tombstone: &Tombstone) -> bool {
        let is_accepted = |term| term < Term::FIRST_GENERATION && term <= self.earlier_loss_accepted;
        tombstone.is_in_doubt()
            && self.has_recovery(tombstone.crew.loss_accepted)
            && self.recoveries().any(|(_, term)| is_accepted(term) && !tombstone.crew.has_recovery(term))
    }

    /// Whether the tombstone proves that this crew is closed, given which voters have shown one. A close by force may have
    /// reached only a minority, while the others served on. A copy is made only on this proof.
    ///
    /// Ask it of the latest crew that any of those tombstones names: the voters of an earlier one may have been replaced.
    pub(crate) fn is_closed_by(&self, tombstone: &Tombstone, has_shown: impl Fn(MemberId) -> bool) -> bool {
        tombstone.ending.is_some()
            && (tombstone.progress.is_some() || tombstone.is_copy() || self.majority(has_shown))
    }

    /// Whether the close knows nothing of this crew's confirmed recovery. One by force may have been meant for this crew
    /// all the same, but an operator can repeat a close, and cannot undo a deletion.
    pub(crate) fn has_outlived_close(&self, tombstone: &Tombstone) -> bool {
        !tombstone.crew.has_recovery(self.confirmed)
    }

    /// Whether an operator has accepted a loss in each history that the other does not know of, and no station says
    /// which came last.
    pub fn is_accepted_apart_from(&self, other: &Self) -> bool {
        self.loss_accepted.max(other.loss_accepted) < Term::FIRST_GENERATION
            && !other.has_recovery(self.loss_accepted)
            && !self.has_recovery(other.loss_accepted)
    }

    /// A term does not name its recoveries. But terms rise by one between jumps, so this crew's own are all close to one
    /// that it lists, or to one that it has `reached`.
    fn is_close_to(&self, term: Term, reached: Term) -> bool {
        let mut known = self.recoveries().flat_map(|(end, recovery)| [end.term, recovery]).chain([reached]);
        known.any(|known| known.0.abs_diff(term.0) < Term::LEAST_JUMP)
    }

    /// Whether this crew's log has left out this position of `other`'s, with or without an operator's consent.
    pub(crate) fn has_left_out(&self, other: &Self, position: Position) -> bool {
        self.omits(other.recovery_before(position), position)
    }

    /// `recovery` is the last one before `position` in the log that has it.
    fn omits(&self, recovery: Term, position: Position) -> bool {
        !self.has_recovery(recovery) || self.gap_after(recovery).is_some_and(|(end, _)| position > end)
    }

    /// Whether it has done so with an operator's consent, so that `other`'s history is over whatever its term.
    ///
    /// That consent covers another recovery only if it came later. Stations grant generations in order, and without
    /// them the terms of two histories say nothing of theirs.
    pub(crate) fn has_given_up(&self, other: &Self, position: Position) -> bool {
        let recovery = other.recovery_before(position);
        self.accepts_omitting(recovery, other.rank().generation) && self.omits(recovery, position)
    }

    /// Whether an operator's consent covers what followed `recovery` in a log that reached `generation`.
    fn accepts_omitting(&self, recovery: Term, generation: Term) -> bool {
        if self.has_recovery(recovery) {
            self.gap_after(recovery).is_some_and(|(_, term)| term <= self.loss_accepted)
        } else {
            self.loss_accepted > generation.max(Term::FIRST_GENERATION)
        }
    }

    /// Whether `writer`'s host has become a voter of this crew under an identity that its disk, on which `stored` is
    /// the newest crew, has never heard of. A learner syncs its metadata before it can vote, so it did that on another
    /// disk. Only a recovery makes voters without waiting for their disks.
    pub(crate) fn has_outlived(&self, stored: &Self, writer: MemberId) -> bool {
        let is_unknown = |voter: MemberId| voter.host() == writer.host() && !stored.contains(voter);
        let is_earlier = stored.since < self.since && stored.reformed == self.reformed;
        is_earlier
            && !self.learners.contains(&writer)
            && self.electors().any(|it| it != writer && is_unknown(it))
    }

    /// Where the log ended before the recoveries that are not confirmed. Nothing after that has been acknowledged.
    pub(crate) fn served_end(&self) -> Option<Position> {
        self.gaps.iter().find(|&&(_, term)| term > self.confirmed).map(|&(end, _)| end)
    }

    /// How much of a log that ends at `end` may have been acknowledged. A host can know of a recovery that it has no
    /// part in, and its log then ends in an earlier term.
    pub(crate) fn served_part(&self, end: Position) -> Position {
        let joined = self.gaps.iter().find(|&&(_, term)| self.confirmed < term && term <= end.term);
        joined.map_or(end, |&(recovered, _)| recovered)
    }

    /// Whether this crew's log will never hold this position of `other`'s, and no operator has accepted that.
    fn lacks(&self, other: &Self, position: Position) -> bool {
        self.has_left_out(other, position) && !self.has_given_up(other, position)
    }

    pub(crate) fn has_recovery(&self, term: Term) -> bool {
        term == Term(0) || self.recoveries().any(|(_, own)| own == term)
    }

    /// Only this one can have cut off what followed that recovery. Later ones end in terms of this crew's own.
    fn gap_after(&self, recovery: Term) -> Option<(Position, Term)> {
        self.recoveries().find(|&(_, term)| term > recovery)
    }

    fn unaccepted_gaps(&self) -> impl Iterator<Item = (Position, Term)> {
        self.gaps.iter().copied().filter(|&(_, term)| term > self.loss_accepted)
    }

    /// The term of the last recovery before this position of the crew's log; zero if there was none.
    fn recovery_before(&self, position: Position) -> Term {
        self.gaps.iter().map(|&(_, term)| term).rfind(|&term| term <= position.term).unwrap_or_default()
    }

    /// The gaps of a crew that is recovered now. Earlier gaps are kept, because recovering a crew from old disks a
    /// second time does not make it current. None is ever dropped or merged: a disk of any age may return, and only the
    /// exact list tells whether this log holds what that one does.
    pub(crate) fn gaps_after_recovery(&self, end: Position, term: Term) -> Vec<(Position, Term)> {
        let mut gaps = self.gaps.clone();
        // An earlier recovery whose term the log has not reached has left nothing in it, and has cut nothing off.
        gaps.retain(|&(_, earlier)| earlier <= end.term);
        gaps.push((end, term));
        gaps
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{
        at, converted_close, crew, evidence, member, recovered_crew, reopened_crew, restarted,
    };

    fn unrecovered() -> Crew {
        crew(at(1, 1), &[0, 1, 2])
    }

    fn confirmed(crew: Crew) -> Crew {
        Crew { confirmed: crew.reformed, ..crew }
    }

    fn contradicts(other: &Crew, committed: Position, crew: &Crew) -> bool {
        crew.is_contradicted_by(&evidence(other, committed))
    }

    /// Simulator seed 21015796, in which such recoveries pushed an earlier one out of the list, and its members
    /// were never released.
    #[test]
    fn recoveries_that_add_nothing_to_the_log_count_as_one() {
        let first = recovered_crew(at(1, 1), 9);
        let mut crew = first.clone();
        (10..99).for_each(|term| crew.gaps = crew.gaps_after_recovery(at(9, 7), Term(term)));
        assert_eq!(crew.gaps, [(at(1, 1), Term(9)), (at(9, 7), Term(98))]);
        assert!(!crew.lacks(&first, at(9, 7)) && crew.lacks(&recovered_crew(at(9, 7), 12), at(12, 8)));
    }

    /// Simulator seed 79004582. Full disks synced one more entry between two attempts, and the hosts that held it
    /// declined every crew from then on.
    #[test]
    fn a_recovery_holds_what_an_earlier_attempt_would_have_cut_off() {
        let mut crew = recovered_crew(at(3, 191), 9);
        crew.gaps = crew.gaps_after_recovery(at(3, 192), Term(20));
        assert!(!crew.lacks_work_of(&unrecovered(), at(3, 192)), "it lacks the end of its own log");
        assert!(crew.lacks_work_of(&unrecovered(), at(3, 193)));
    }

    #[test]
    fn a_recovery_lacks_what_was_committed_after_its_log_and_before_its_term() {
        let recovered = recovered_crew(at(2, 5), 9);
        let lacks = [at(2, 4), at(2, 5), at(2, 6), at(8, 1), at(9, 6), at(10, 7)];
        assert_eq!(lacks.map(|it| recovered.lacks(&recovered, it)), [false, false, true, true, false, false]);
    }

    #[test]
    fn a_recovery_lacks_whatever_follows_another_crews_recovery_even_in_terms_that_it_uses_too() {
        let recovered = recovered_crew(at(2, 5), 9);
        assert!(recovered.lacks(&recovered_crew(at(2, 5), 11), at(12, 6)));
        assert!(recovered.lacks(&unrecovered(), at(12, 6)));
    }

    /// Harsh simulator seed 3235, in which a source jumped past the term of a lost history, and deleted its base.
    #[test]
    fn a_base_of_another_recovery_is_not_taken_for_the_crews_own_once_it_has_jumped_past_it() {
        let (recovered, term) = (recovered_crew(at(1, 5), 5_000_000), Term(20_000_003));
        let bases =
            [at(1, 5), at(1, 6), at(5_000_002, 9), at(9_000_000, 9), at(20_000_001, 9), at(30_000_000, 9)];
        assert_eq!(bases.map(|base| recovered.may_lack(base, term)), [false, true, false, true, false, true]);
    }

    #[test]
    fn only_a_confirmed_crew_has_done_work_that_must_be_kept() {
        let stale = recovered_crew(at(2, 5), 9);
        assert!(!unrecovered().lacks_work_of(&stale, at(9, 7)));
        assert!(unrecovered().lacks_work_of(&confirmed(stale), at(9, 7)));
    }

    #[test]
    fn of_two_unconfirmed_crews_only_one_that_recovered_more_may_go_on() {
        let (stale, twin, real) =
            (recovered_crew(at(2, 5), 20), recovered_crew(at(2, 5), 30), recovered_crew(at(2, 8), 10));
        assert!(contradicts(&real, at(10, 9), &stale) && !contradicts(&stale, at(20, 6), &real));
        assert!(contradicts(&twin, at(30, 6), &stale) && contradicts(&stale, at(20, 6), &twin));
        assert!(contradicts(&confirmed(stale), at(20, 7), &real), "it has served");
    }

    #[test]
    fn after_any_number_of_recoveries_only_work_that_was_left_out_stops_a_crew() {
        let (mut crew, mut earlier) = (unrecovered(), Vec::new());
        for term in (10..).step_by(10).take(48) {
            earlier.push(evidence(&crew, at(term - 5, term)));
            (crew.gaps, crew.reformed) =
                (crew.gaps_after_recovery(at(term - 5, term), Term(term)), Term(term));
            crew = confirmed(crew);
            assert!(!earlier.iter().any(|it| crew.serves_without(it)), "after {} recoveries", earlier.len());
            for Evidence { crew: other, committed: end, .. } in &earlier {
                assert!(!crew.lacks_work_of(other, *end), "{end} is not in the log");
                assert!(crew.serves_without(&evidence(other, Position { index: end.index.next(), ..*end })));
            }
        }
    }

    #[test]
    fn a_tombstone_from_a_gap_that_stands_for_several_stops_nothing() {
        let tombstone = evidence(&fork(10), at(10, 7));
        let later = (4..19).map(|it| (at(10 * it - 10, 20 + it), Term(10 * it)));
        let gaps = [(at(2, 5), Term(30))].into_iter().chain(later).collect();
        let mut crew = confirmed(Crew { gaps, exact_from: Term(40), reformed: Term(180), ..unrecovered() });
        for term in [190, 200] {
            assert!(!crew.serves_without(&tombstone), "a serving crew is stopped");
            (crew.gaps, crew.reformed) =
                (crew.gaps_after_recovery(at(term - 10, term), Term(term)), Term(term));
            assert!(!crew.is_contradicted_by(&tombstone), "the recovery is held up");
            crew = confirmed(crew);
        }
    }

    /// A crew that has served since it was recovered in this term from the first log.
    fn fork(term: u64) -> Crew {
        confirmed(recovered_crew(at(2, 5), term))
    }

    fn stops(crew: &Crew, other: &Crew) -> bool {
        other.serves_without(&evidence(crew, at(crew.reformed.0, 9)))
    }

    #[test]
    fn a_loss_that_is_accepted_with_the_stations_grant_gives_up_earlier_generations_for_good() {
        let [theirs, own] = [10, 90].map(|it| Term::FIRST_GENERATION.0 + it);
        let (mut kept, given_up) = (fork(own).accepting_loss(), fork(theirs).accepting_loss());
        assert!(stops(&kept, &given_up) && !stops(&given_up, &kept) && !stops(&fork(10), &kept));
        (kept.gaps, kept.reformed) = (kept.gaps_after_recovery(at(own, 9), Term(own + 1)), Term(own + 1));
        assert!(!contradicts(&given_up, at(theirs, 9), &kept), "a later recovery has forgotten it");
    }

    #[test]
    fn of_two_histories_that_were_accepted_without_stations_neither_serves() {
        let (one, other) = (fork(10).accepting_loss(), fork(90).accepting_loss());
        assert!(stops(&one, &other) && stops(&other, &one) && one.is_accepted_apart_from(&other));
    }

    /// O915.
    #[test]
    fn only_a_consent_from_before_stations_gives_up_a_converted_close() {
        let is_stopped = |crew: &Crew, ended: Tombstone| {
            crew.serves_without(&Evidence {
                ended: Some(ended.clone()),
                ..evidence(&ended.crew, ended.crew.since)
            })
        };
        let (mut crew, generation) = (reopened_crew(), Term::FIRST_GENERATION + 5);
        assert!(!is_stopped(&crew, converted_close()));
        assert!(is_stopped(&crew, Tombstone { is_settled: true, ..converted_close() }));
        let with_stations = Crew { earlier_loss_accepted: generation, ..fork(generation.0).accepting_loss() };
        assert!(is_stopped(&with_stations, converted_close()));
        let of_a_later_fork = Tombstone { crew: fork(90).accepting_loss(), ..converted_close() };
        assert!(
            crew.has_lost_close(&Evidence { ended: Some(of_a_later_fork), ..evidence(&fork(90), at(90, 6)) })
        );

        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 9), generation), generation);
        assert!(!is_stopped(&confirmed(crew).accepting_loss(), converted_close()), "it was accepted again");
    }

    #[test]
    fn only_a_confirmation_of_its_own_log_raises_a_crews_rank() {
        let first = Rank { generation: Term(0), end: at(2, 5) };
        let mut crew = recovered_crew(first.end, 9);
        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 8), Term(20)), Term(20));
        let ranks = [0, 9, 15].map(|term| Crew { confirmed: Term(term), ..crew.clone() }.rank());
        assert_eq!(ranks, [first, Rank { generation: Term(9), end: at(9, 8) }, first]);
    }

    #[test]
    fn an_accepted_loss_does_not_give_up_what_was_done_after_it() {
        let earlier = fork(10).accepting_loss();
        let gaps = earlier.gaps_after_recovery(at(10, 8), Term(20));
        assert!(stops(&confirmed(Crew { gaps, reformed: Term(20), ..earlier.clone() }), &earlier));
    }

    #[test]
    fn a_tombstone_from_before_the_last_confirmation_contradicts_no_later_recovery() {
        let mut crew = confirmed(recovered_crew(at(2, 5), 9));
        (crew.gaps, crew.reformed) = (crew.gaps_after_recovery(at(9, 20), Term(15)), Term(15));
        assert!(!contradicts(&unrecovered(), at(2, 5), &crew));
        assert!(!contradicts(&recovered_crew(at(2, 5), 7), at(7, 6), &crew));
        assert!(contradicts(&unrecovered(), at(2, 8), &crew), "it shows a commit that the log lacks");
        crew.loss_accepted = Term(9);
        assert!(!contradicts(&unrecovered(), at(2, 8), &crew));
        assert!(contradicts(&confirmed(recovered_crew(at(2, 5), 9)), at(9, 21), &crew));
    }

    #[test]
    fn only_the_first_crew_after_a_recovery_was_made_by_it() {
        let first = recovered_crew(at(2, 5), 9);
        let next = Crew { since: at(9, 7), ..first.clone() };
        assert_eq!([&unrecovered(), &first, &next].map(Crew::is_made_by_recovery), [false, true, false]);
    }

    #[test]
    fn only_a_log_that_has_joined_an_unconfirmed_recovery_has_an_end_that_was_never_served() {
        let crew = recovered_crew(at(2, 5), 9);
        assert_eq!([at(2, 7), at(9, 8)].map(|end| crew.served_part(end)), [at(2, 7), at(2, 5)]);
        assert_eq!(confirmed(crew).served_part(at(9, 8)), at(9, 8));
    }

    #[test]
    fn a_base_that_an_operator_has_given_up_is_not_lacked() {
        let crew = fork(9);
        assert!(crew.may_lack(at(2, 6), Term(9)) && !crew.accepting_loss().may_lack(at(2, 6), Term(9)));
    }

    #[test]
    fn a_disk_is_outlived_only_if_its_host_has_since_voted_under_an_identity_that_it_never_knew() {
        let (stored, writer, again) = (unrecovered(), member(0), restarted(0));
        let later = Crew { voters: vec![again, stored.voters[1], stored.voters[2]], ..crew(at(1, 9), &[]) };
        assert!(later.has_outlived(&stored, writer));
        assert!(!crew(at(1, 9), &[0, 1, 3]).has_outlived(&stored, writer), "another host is new");
        assert!(!Crew { reformed: Term(1), ..later.clone() }.has_outlived(&stored, writer));
        assert!(!Crew { since: stored.since, ..later }.has_outlived(&stored, writer));
    }
}
