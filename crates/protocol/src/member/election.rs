//! When a member stands for election. Raft's random timeouts are switched off, and members stand in a fixed order.

use raft::StateRole;
use raft::eraftpb::{self as pb, MessageType};

use super::consensus::Consensus;
use super::translate;
use crate::context::Context;
use crate::timing::{
    ELECTION_TICKS, OUTGOING_DELAY_TICKS, SPLIT_VOTE_TICKS, STANDBY_DELAY_TICKS, VOTER_DELAY_TICKS,
};
use crate::wire::Duty;
use crate::{MemberId, Term, Time};

/// An unanswered pre-vote is repeated this often, since the others may time out a little later.
const PRE_VOTE_TICKS: usize = 2;
const PRECEDENCE_TICKS: usize = 16;
/// A member that has granted a pre-vote gives that candidate this long to ask for the real one.
const YIELD_TICKS: usize = 12;

#[derive(Default)]
pub(super) struct ElectionTimers {
    /// For a leader: the end of its lease, and for how many ticks no majority has extended that into the future.
    unanswered: (Time, usize),
    /// How many ticks ago this member first granted a pre-vote, since it last heard a leader.
    yielded: Option<usize>,
}

impl Consensus {
    /// `duty` decides who stands first.
    pub fn tick(&mut self, ctx: &mut Context, duty: Duty) {
        self.step_down_if_unanswered(ctx.now);
        self.raft.tick();
        self.timers.yielded = self.timers.yielded.filter(|_| !self.hears_leader()).map(|ticks| ticks + 1);
        let yields = self.timers.yielded.is_some_and(|ticks| ticks <= YIELD_TICKS);
        // A member whose log has not reached its own crew's entry may lack what that crew holds.
        let eligible = self.end() >= self.crew().since && !self.is_leader() && !yields;
        let overdue = self.raft.election_elapsed.checked_sub(self.election_timeout(duty));
        if eligible && overdue.is_some_and(|ticks| ticks % PRE_VOTE_TICKS == 0) {
            self.stand(ctx);
        }
    }

    /// The heartbeats of a leader that hears nobody keep its followers from standing. Raft looks for that only once in
    /// each election timeout, and so can take two. Answers that come too late to give a lease count as none.
    fn step_down_if_unanswered(&mut self, now: Time) {
        let (expiry, (before, ticks)) = (self.lease.expiry(self.me, self.crew()), self.timers.unanswered);
        self.timers.unanswered =
            (expiry, if self.is_leader() && (expiry == before || expiry <= now) { ticks + 1 } else { 0 });
        if self.timers.unanswered.1 >= ELECTION_TICKS {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    /// In a joint crew a candidate needs several answers. Over long hops this member's own turn to stand comes before it
    /// has them, and the two would split the vote. A leader that has just stepped down may hear nobody, and is not waited for.
    pub(super) fn note_answer_to_pre_vote(&mut self, candidate: MemberId) {
        let is_grant = |it: &pb::Message| {
            it.msg_type == MessageType::MsgRequestPreVoteResponse && it.to == candidate.0 && !it.reject
        };
        let may_win = self.last_followed() != Some(candidate);
        if self.crew().is_joint() && may_win && self.raft.msgs.last().is_some_and(is_grant) {
            self.timers.yielded.get_or_insert(0);
        }
    }

    /// Ticks without a leader before this member stands.
    fn election_timeout(&self, duty: Duty) -> usize {
        let rank = self.crew().electors().position(|member| member == self.me).unwrap_or(0);
        let by_duty = match duty {
            // A member that is being removed would have to step down again at once.
            _ if !self.log().newest_crew().voters.contains(&self.me) => OUTGOING_DELAY_TICKS + rank,
            Duty::Standby | Duty::Successor { standby: true, .. } => STANDBY_DELAY_TICKS,
            Duty::Successor { .. } | Duty::Follower => VOTER_DELAY_TICKS + rank,
        };
        // After a split vote the same order would only split it again.
        let split = self.raft.state == StateRole::Candidate;
        let shuffle = xxhash_rust::xxh3::xxh3_64_with_seed(&self.me.0.to_le_bytes(), self.raft.term);
        if split { SPLIT_VOTE_TICKS + shuffle as usize % SPLIT_VOTE_TICKS } else { ELECTION_TICKS + by_duty }
    }

    /// Begins a pre-vote, which has no effect on a member that still hears a leader.
    pub fn stand(&mut self, ctx: &mut Context) {
        if self.raft.promotable() && self.is_synced() {
            self.step_raft(ctx, pb::Message { msg_type: MessageType::MsgHup, ..Default::default() });
        }
    }

    /// A new crew's first entry must have the term that was chosen for it. So its founder asks for the votes again,
    /// where another candidate would begin the next term.
    pub fn stand_for_first_term(&mut self, ctx: &mut Context) {
        if !self.is_campaigning() {
            return self.stand(ctx);
        }
        if self.raft.election_elapsed.is_multiple_of(SPLIT_VOTE_TICKS) {
            let request = |voter: MemberId| pb::Message {
                msg_type: MessageType::MsgRequestVote,
                from: self.me.0,
                to: voter.0,
                term: self.raft.term,
                log_term: self.end().term.0,
                index: self.end().index.0,
                ..Default::default()
            };
            let requests = Vec::from_iter(self.crew().electors().filter(|&it| it != self.me).map(request));
            self.raft.msgs.extend(requests);
        }
    }

    /// Two members whose pre-votes cross would grant each other's, and then split the real vote. So
    /// of two with equal logs, the lower identity ignores the other, though only for a while:
    /// it may be unable to win.
    pub(super) fn takes_precedence(&self, rival: MemberId, request: &pb::Message) -> bool {
        let equal = translate::position(request.log_term, request.index) == self.end();
        let lately = self.raft.election_elapsed < ELECTION_TICKS + PRECEDENCE_TICKS;
        self.raft.state == StateRole::PreCandidate && equal && lately && self.me < rival
    }

    pub fn is_campaigning(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    /// Steps down, so that the next leader's term is above one that the outside world has seen.
    pub fn step_down_beyond(&mut self, seen: Term) {
        if seen >= self.term() && seen.0 < translate::SANE / 2 {
            self.raft.become_follower(seen.jump(self.me.0).0, raft::INVALID_ID);
        }
    }
}
