//! Raft's messages, in and out.
//!
//! They leave at once, with two exceptions that wait for the log's sync: an acknowledgement of entries, and a request
//! for votes.

use std::time::Duration;

use raft::eraftpb::{self as pb, MessageType};

use super::Consensus;
use crate::context::Context;
use crate::member::redundancy::Redundancy;
use crate::member::relay::{self, Via};
use crate::member::timeouts::Timeouts;
use crate::member::translate;
use crate::wire::{MemberMessage, RaftMessage, Relay, Timeout};
use crate::{Entry, Index, MemberId, Rank, Ticket, Time};

const HELD_LIMIT: usize = 16_384;

/// How a leader's entries leave.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sending<'a> {
    /// The followers whose appends are delayed and batched.
    pub deferred: &'a [MemberId],
    pub indirect: &'a [(MemberId, Via)],
    /// See [`RaftMessage::offer`].
    pub offer: Option<Rank>,
}

impl Consensus {
    pub fn step(&mut self, ctx: &mut Context, from: MemberId, message: RaftMessage) {
        let RaftMessage { term, stamp, timeout, promised, can_rebuild, .. } = message;
        let Some(message) = translate::to_raft(from, self.me, message, self.end().index) else { return };
        let kind = message.msg_type;
        if kind == MessageType::MsgAppend && (self.is_disk_behind(ctx) || self.held.len() > HELD_LIMIT) {
            return;
        }
        // A message that a later one has overtaken does not show that its leader is still alive.
        let is_overtaken = is_from_leader(kind) && stamp.is_some() && stamp < self.lease.echo(term);
        // Raft would end the pre-vote for it. This member would then grant a rival's, and the two would split the vote.
        if is_overtaken && self.raft.state == raft::StateRole::PreCandidate {
            return;
        }
        if is_from_leader(kind) && self.timers.awaits_candidate(ctx.now, term) {
            return;
        }
        if self.election_ignores(ctx.now, &message, timeout) || self.is_outdated_rejection(&message) {
            return;
        }
        if let Some(left) = promised.filter(|_| !message.reject) {
            self.lease.must_wait(ctx.now, left);
        }
        let is_in_vain = is_overtaken || (is_from_leader(kind) && timeout == Timeout::NONE);
        let (silence, led) = (self.raft.election_elapsed, self.is_leader());
        if !self.absorbs(&message, stamp) {
            self.step_raft(ctx, message);
        }
        if is_in_vain {
            self.raft.election_elapsed = silence;
        }
        if led && !self.is_leader() {
            self.on_deposed(ctx);
        }
        match kind {
            MessageType::MsgRequestPreVote => self.note_answer_to_pre_vote(ctx.now, from),
            MessageType::MsgRequestVote | MessageType::MsgRequestVoteResponse => self.timers.on_vote(term),
            _ => {}
        }

        if is_echo(kind) && term == self.term() && self.is_leader() {
            self.note_disk(ctx.now, from, can_rebuild.then_some(self.progress(from).0));
        }
        let Some(stamp) = stamp.filter(|_| term == self.term()) else { return };
        if is_from_leader(kind) && self.leader() == Some(from) {
            self.lease.heard_leader(ctx.now, term, stamp, timeout);
            if !is_in_vain {
                self.timers.heard_leader(ctx.now, term, timeout);
            }
            self.last_followed = Some(from);
        } else if is_echo(kind) && self.is_leader() && self.crew().contains(from) {
            self.lease.echoed(ctx.now, from, stamp, timeout);
            let crew = &self.raft.store().crew;
            self.timeouts.on_echo(ctx, stamp, |timed| self.lease.answered(self.me, crew) >= timed);
        }
    }

    /// Whether a follower that is being probed has since acknowledged what it says here that it lacks. `raft` 0.7.0 would
    /// send that again, and then nothing new until the next heartbeat (fixed upstream in tikv/raft-rs#557).
    fn is_outdated_rejection(&self, message: &pb::Message) -> bool {
        let (Index(matched), is_streaming) = self.progress(MemberId(message.from));
        message.msg_type == MessageType::MsgAppendResponse
            && message.reject
            && message.term == self.raft.term
            && !is_streaming
            && (message.index <= matched || message.reject_hint < matched)
    }

    pub(in crate::member) fn step_raft(&mut self, ctx: &mut Context, message: pb::Message) {
        let led = self.is_leader();
        // Raft only fails to step proposals and local messages, and neither comes this way.
        let _ = self.raft.step(message);
        if self.is_leader() && !led {
            self.lease.began_leading();
            (self.redundancy, self.timeouts) = (Redundancy::default(), Timeouts::default());
        }
        self.store_raft_changes(ctx);
    }

    pub fn on_log_read(&mut self, now: Time, from: Index, entries: Vec<Entry>) {
        self.log_mut().on_read(now, from, entries);
        let waiting = self.raft.prs().iter().find(|(id, p)| **id != self.me.0 && p.next_idx == from.0);
        if self.is_leader() && waiting.is_some() {
            self.raft.bcast_append();
        }
    }

    pub fn relay(&mut self, leader: MemberId, relay: Relay) {
        self.relays.add(leader, relay);
    }

    /// Sends the messages that are ready, and asks for unsynced writes to be synced within `longest_delay`.
    pub fn flush(&mut self, ctx: &mut Context, longest_delay: Duration, sending: Sending) {
        self.relays.flush(ctx, self.raft.store());
        let newest = self.unsynced.back().map(|write| write.ticket);
        if newest.is_some_and(|ticket| ctx.is_open(ticket)) {
            ctx.sync_within(longest_delay);
        }
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let ahead = match message.msg_type {
                MessageType::MsgAppendResponse | MessageType::MsgRequestVote => {
                    self.held.push_back((newest.unwrap_or_default(), message));
                    continue;
                }
                // Due times are rounded up to a common interval, so that all of a host's sessions share packets and
                // the follower's sync.
                MessageType::MsgAppend => {
                    let due = ctx.now.round_up(ctx.host.settings.gather_interval);
                    [self.gathering.add(message, due), None]
                }
                _ => [self.gathering.take_for(message.to), Some(message)],
            };
            ahead.iter().flatten().for_each(|message| self.send(ctx, message, sending));
        }
        self.raft.msgs = messages;
        while let Some(append) =
            self.gathering.take(|to, due| !sending.deferred.contains(&MemberId(to)) || ctx.is_due(due))
        {
            self.send(ctx, &append, sending);
        }

        let oldest = self.unsynced.front().map(|write| write.ticket);
        let is_free = |ticket: Ticket| oldest.is_none_or(|oldest| ticket < oldest);
        while let Some((_, message)) = self.held.pop_front_if(|(ticket, _)| is_free(*ticket)) {
            let superseded =
                self.held.front().is_some_and(|(ticket, next)| is_free(*ticket) && covers(next, &message));
            if !superseded {
                self.send(ctx, &message, sending);
            }
        }

        self.log_mut().read_for_followers(ctx);
    }

    fn send(&mut self, ctx: &mut Context, message: &pb::Message, sending: Sending) {
        let (mut translated, to) = (translate::from_raft(message), MemberId(message.to));
        match message.msg_type {
            kind if is_from_leader(kind) => {
                translated.stamp = Some(ctx.now);
                let fitted = self.timeouts.ask(ctx, to);
                // When a route through the site ends, messages stop for as long as it was quicker than the mesh.
                translated.timeout =
                    if ctx.site_route_to(to.host()).is_some() { Timeout::default() } else { fitted };
            }
            kind if is_echo(kind) => {
                translated.timeout = self.lease.echoed_timeout();
                (translated.stamp, translated.can_rebuild) =
                    (self.lease.echo(translated.term), self.can_rebuild())
            }
            MessageType::MsgRequestVoteResponse => {
                translated.promised = Some(self.lease.promise_left(ctx.now))
            }
            _ => {}
        }
        if translated.is_append() {
            self.limited.entry(to).and_modify(|appended| *appended = ctx.now);
            translated.offer =
                sending.offer.filter(|_| !sending.deferred.contains(&to) && self.crew().voters.contains(&to));
        }
        match sending.indirect.iter().find(|&&(member, _)| member == to && translated.is_append()) {
            Some(&(_, via)) => relay::send(ctx, self.me, to, translated, via),
            None => ctx.tell(self.me, to, MemberMessage::Raft(translated)),
        }

        if message.msg_type == MessageType::MsgSnapshot
            && let Some(progress) = self.raft.mut_prs().get_mut(message.to)
        {
            // No log flows while a snapshot is outstanding, and this one may be lost. Go back to
            // probing at the next heartbeat.
            progress.become_probe();
            progress.pause();
        }
    }
}

fn is_from_leader(kind: MessageType) -> bool {
    matches!(kind, MessageType::MsgAppend | MessageType::MsgHeartbeat)
}

fn is_echo(kind: MessageType) -> bool {
    matches!(kind, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse)
}

/// Whether acknowledgement `later` says everything that `earlier` does.
fn covers(later: &pb::Message, earlier: &pb::Message) -> bool {
    let accepts = |m: &pb::Message| m.msg_type == MessageType::MsgAppendResponse && !m.reject;
    accepts(later)
        && accepts(earlier)
        && (later.to, later.term) == (earlier.to, earlier.term)
        && later.index >= earlier.index
}
