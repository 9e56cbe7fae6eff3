//! When a member stands for election. Raft's random timeouts are switched off, and members stand in a fixed order.

use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{self as pb, MessageType};

use super::consensus::Consensus;
use super::translate;
use crate::context::Context;
use crate::timing::{
    DEFAULT_TIMEOUT, ELECTION_TICKS, OUTGOING_DELAY_TICKS, SPLIT_VOTE_TICKS, STANDBY_DELAY_TICKS, TICK,
    VOTER_DELAY_TICKS,
};
use crate::wire::{Duty, Report, Timeout};
use crate::{MemberId, Term, Time};

/// An unanswered pre-vote is repeated this often, since the others may time out a little later.
const PRE_VOTE_TICKS: usize = 2;
const PRECEDENCE_TICKS: usize = 16;
/// A member that has granted a pre-vote gives that candidate this long to ask for the real one.
const YIELD_TICKS: usize = 12;

#[derive(Default)]
pub(super) struct ElectionTimers {
    /// For a leader: the latest stamp that a majority has answered, and for how many ticks it has had no timely one.
    unanswered: (Time, usize),
    /// How many ticks ago this member first granted a pre-vote, since it last heard a leader.
    yielded: Option<usize>,
    /// Since then it has refused one, for a log that is shorter than its own.
    has_longer_log: bool,
    /// When it first granted one since then.
    granted_at: Option<Time>,
    ticked_at: Option<Time>,
    heard: Option<Heard>,
    /// How long the silence had lasted when this member last stood.
    stood_after: Option<Duration>,
    /// When it last heard a leader that an election has since replaced.
    lost_leader_at: Option<Time>,
}

/// The last message that showed a leader to be working.
#[derive(Clone, Copy)]
struct Heard {
    at: Time,
    after_tick: Duration,
    term: Term,
    timeout: Timeout,
}

impl ElectionTimers {
    pub fn heard_leader(&mut self, now: Time, term: Term, timeout: Timeout) {
        self.heard = Some(Heard { at: now, after_tick: self.since_tick(now), term, timeout });
        (self.has_longer_log, self.granted_at, self.stood_after) = (false, None, None);
    }

    /// A fence needs no such message.
    pub fn on_vote(&mut self, term: Term) {
        let replaced = self.heard.filter(|it| it.term < term);
        self.lost_leader_at = replaced.map(|it| it.at).max(self.lost_leader_at);
    }

    /// A candidate that has won its pre-vote deposes the leader in any case. If this member went back to that leader
    /// meanwhile, it would refuse its vote, and nobody would lead.
    pub fn awaits_candidate(&self, now: Time, leaders_term: Term) -> bool {
        self.heard.is_some_and(|it| it.term == leaders_term)
            && self.granted_at.is_some_and(|at| now < at + 2 * TICK)
    }

    fn since_tick(&self, now: Time) -> Duration {
        self.ticked_at.map_or(Duration::ZERO, |at| now.since(at).min(TICK))
    }
}

impl Consensus {
    /// `duty` decides who stands first.
    pub fn tick(&mut self, ctx: &mut Context, duty: Duty) {
        if let Some(before) = self.timers.ticked_at.replace(ctx.now) {
            let late = ctx.now.since(before + TICK);
            if 3 * late > ctx.host.unsteadiness.margin(ctx.now) && late.as_millis() > 25 {
                ctx.notice(crate::Notice::CopyFailed(format!("LATE {} stall{}", late.as_millis(), ctx.host.delays.stall(ctx.now).as_millis())));
            }
            ctx.host.unsteadiness.on_late_tick(ctx.now, ctx.now.since(before + TICK));
        }
        self.step_down_if_unanswered(ctx.now);
        let is_starting = self.is_first_term() || !self.crew().is_confirmed();
        let has_sent = self.raft.tick();
        if self.is_leader() && self.timeouts.on_tick(ctx, &self.raft.store().crew, is_starting) && !has_sent {
            self.raft.ping();
        }
        let has_leader = self.hears_leader() && self.stands_by_leader(ctx.now);
        self.timers.yielded = self.timers.yielded.filter(|_| !has_leader).map(|ticks| ticks + 1);
        self.stand_if_due(ctx, duty);
    }

    /// Call it at every poll, since a short timeout cannot wait for a tick.
    pub fn stand_if_due(&mut self, ctx: &mut Context, duty: Duty) {
        if self.is_leader() || self.raft.election_elapsed == 0 {
            return;
        }
        let (silence, first) = (self.silence(ctx.now), self.election_timeout(ctx, duty));
        self.timers.stood_after.take_if(|after| *after > silence);
        let again = self.timers.stood_after.map(|after| after + self.scaled(PRE_VOTE_TICKS));
        let left = first.max(again.unwrap_or_default()).saturating_sub(silence);
        let yields = self.timers.yielded.is_some_and(|ticks| ticks <= YIELD_TICKS);
        if !left.is_zero() {
            ctx.wake_at(ctx.now + left);
        // A member whose log has not reached its own crew's entry may lack what that crew holds.
        } else if self.end() >= self.crew().since && !yields && self.is_synced() {
            if self.timers.stood_after.is_none() {
                let t = format!("STAND {} first{} asked{:?} {:?} joint{} promise{}", silence.as_millis(), first.as_millis(), self.heard_in_term().map(|it| it.timeout.0), self.raft.state, self.crew().is_joint() as u8, self.lease.promise_left(ctx.now).as_millis());
                ctx.notice(crate::Notice::CopyFailed(t));
            }
            self.timers.stood_after = Some(silence);
            self.stand(ctx);
        }
    }

    /// For how long it has had no leader. A stall of this host counts as one tick, since its peers may have stalled too.
    fn silence(&self, now: Time) -> Duration {
        let before = self.heard_in_term().map_or(Duration::ZERO, |it| it.after_tick);
        (TICK * self.raft.election_elapsed as u32 + self.timers.since_tick(now)).saturating_sub(before)
    }

    fn heard_in_term(&self) -> Option<Heard> {
        self.timers.heard.filter(|it| it.term == self.term())
    }

    /// So many ticks under the default timeout, and in proportion under the one that the leader has asked for.
    fn scaled(&self, ticks: usize) -> Duration {
        let timeout = self.heard_in_term().map_or(DEFAULT_TIMEOUT, |it| it.timeout.span());
        timeout * ticks as u32 / ELECTION_TICKS as u32
    }

    fn stands_by_leader(&self, now: Time) -> bool {
        self.is_leader() || (self.leader().is_some() && self.silence(now) < self.scaled(ELECTION_TICKS))
    }

    /// When this member last heard a leader that was then replaced by an election.
    pub fn lost_leader_at(&self) -> Option<Time> {
        self.timers.lost_leader_at
    }

    /// One member that hears nothing must not depose a working leader. Nor may a leader that hears nothing end every
    /// pre-vote with its appends. Its heartbeats are still answered, in case no election can succeed.
    pub(super) fn election_ignores(&self, now: Time, message: &pb::Message, timeout: Timeout) -> bool {
        let would_depose = || message.term > self.raft.term && self.stands_by_leader(now);
        match message.msg_type {
            MessageType::MsgRequestPreVote => {
                would_depose() || self.takes_precedence(MemberId(message.from), message)
            }
            MessageType::MsgRequestVote => would_depose(),
            MessageType::MsgAppend => timeout == Timeout::NONE && self.raft.state == StateRole::PreCandidate,
            _ => false,
        }
    }

    pub fn fit_timeouts_to(&mut self, follower: MemberId, report: &Report) {
        self.timeouts.on_report(follower, report);
    }

    pub(super) fn on_deposed(&mut self, ctx: &mut Context) {
        if ctx.now < self.lease.answered(self.me, self.crew()) + DEFAULT_TIMEOUT {
            ctx.host.unsteadiness.on_false_alarm(ctx.now);
        }
    }

    /// The heartbeats of a leader that hears nobody can keep its followers from electing another. Answers that come too
    /// late to give any lease count as none.
    fn step_down_if_unanswered(&mut self, now: Time) {
        let (answered, (before, ticks)) = (self.lease.answered(self.me, self.crew()), self.timers.unanswered);
        let is_unanswered = self.is_leader() && (answered == before || !self.is_answered(now));
        self.timers.unanswered = (answered, if is_unanswered { ticks + 1 } else { 0 });
        if TICK * self.timers.unanswered.1 as u32 >= self.timeouts.limit().span() {
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        }
    }

    /// In a joint crew a candidate needs several answers. Over long hops this member's own turn to stand comes before it
    /// has them, and the two would split the vote. A leader that has just stepped down may hear nobody, and is not waited for.
    pub(super) fn note_answer_to_pre_vote(&mut self, now: Time, candidate: MemberId) {
        let is_answer =
            |it: &&pb::Message| it.msg_type == MessageType::MsgRequestPreVoteResponse && it.to == candidate.0;
        let Some(is_refusal) = self.raft.msgs.last().filter(is_answer).map(|it| it.reject) else { return };
        self.timers.granted_at = self.timers.granted_at.or((!is_refusal).then_some(now));
        if !self.crew().is_joint() {
            self.timers.has_longer_log |= is_refusal;
        } else if !is_refusal && self.last_followed() != Some(candidate) {
            self.timers.yielded.get_or_insert(0);
        }
    }

    /// The silence after which this member stands.
    fn election_timeout(&self, ctx: &Context, duty: Duty) -> Duration {
        // After a split vote the same order would only split it again.
        if self.raft.state == StateRole::Candidate {
            let shuffle = xxhash_rust::xxh3::xxh3_64_with_seed(&self.me.0.to_le_bytes(), self.raft.term);
            let least = (TICK * SPLIT_VOTE_TICKS as u32).max(ctx.host.unsteadiness.round_trip(ctx.now));
            return least + TICK * (shuffle as usize % SPLIT_VOTE_TICKS) as u32;
        }
        let rank = || self.crew().electors().position(|member| member == self.me).unwrap_or(0);
        let is_standby = matches!(duty, Duty::Standby | Duty::Successor { standby: true, .. });
        // The others' delays are not scaled, since the standby may be further from them than the leader was.
        let by_duty = if !self.log().newest_crew().voters.contains(&self.me) {
            // A member that is being removed would have to step down again at once.
            TICK * (OUTGOING_DELAY_TICKS + rank()) as u32
        } else if is_standby || self.timers.has_longer_log {
            self.scaled(STANDBY_DELAY_TICKS)
        } else {
            TICK * (VOTER_DELAY_TICKS + rank()) as u32
        };
        self.scaled(ELECTION_TICKS) + by_duty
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
    fn takes_precedence(&self, rival: MemberId, request: &pb::Message) -> bool {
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
