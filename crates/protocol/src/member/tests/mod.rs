//! Raft, the lease and the fence, one message and one sync at a time. The stories in `tests/` run whole
//! nodes, whose timeouts hide some of these rules and never reach others' limits.

mod election;
mod fence;
mod lease;
mod log;
mod relay;
mod replication;
mod translate;

use std::sync::Arc;
use std::time::Duration;

use raft::eraftpb::MessageType;

use super::Consensus;
use crate::context::{Context, Host};
use crate::fixtures::{crew, member, members, ms, spec};
use crate::wire::{Duty, MemberMessage, PeerBody, PeerMessage, RaftMessage};
use crate::{Action, Crew, EntryKind, HostId, Index, MemberId, Position, SessionId, Settings, StoredLog};
use crate::{Ticket, Time, Write};

const EVERYONE: &[u32] = &[0, 1, 2, 3];

/// One member, and what it has asked of its host.
struct Replica {
    host: Host,
    consensus: Consensus,
    /// The last batch that was handed to the disk.
    ticket: Ticket,
    writes: Vec<Write>,
    reads: Vec<Index>,
}

/// Voters on hosts 0, 1 and 2, and a learner on host 3. Nothing happens until the test says so.
struct Group {
    now: u64,
    replicas: Vec<Replica>,
    deferred: Vec<MemberId>,
    /// Sent and not yet delivered: from, to and what.
    sent: Vec<(u32, u32, RaftMessage)>,
}

impl Group {
    fn new(crew: &Crew) -> Self {
        let replica = |&id: &u32| {
            let mut host = Host::new(HostId(id), Settings::default(), 0);
            let (ctx, log) = (&mut host.at(Time::ZERO, SessionId::default()), StoredLog::default());
            let consensus = Consensus::new(
                ctx,
                Arc::new(spec()),
                member(id),
                crew.clone(),
                log,
                super::Versions::only(spec().bundle),
                super::LogBounds::default(),
            );
            Replica { host, consensus, ticket: Ticket(0), writes: Vec::new(), reads: Vec::new() }
        };
        let replicas = EVERYONE.iter().map(replica).collect();
        let mut group = Self { now: 1000, replicas, deferred: Vec::new(), sent: Vec::new() };
        group.settle(EVERYONE);
        group
    }

    fn leaderless() -> Self {
        Self::new(&Crew { learners: members(&[3]), ..crew(Position::GENESIS, &[0, 1, 2]) })
    }

    /// Host 0 leads term 1, and everyone has its first entry. The time is 1000 ms.
    fn led() -> Self {
        let mut group = Self::leaderless();
        group.elect(0, EVERYONE);
        group
    }

    fn of(&self, host: u32) -> &Consensus {
        &self.replicas[host as usize].consensus
    }

    /// Does something to one member, and collects what it sends and writes.
    fn on<R>(&mut self, host: u32, action: impl FnOnce(&mut Consensus, &mut Context) -> R) -> R {
        let replica = &mut self.replicas[host as usize];
        let ctx = &mut replica.host.at(ms(self.now), SessionId::default());
        let result = action(&mut replica.consensus, ctx);
        replica.consensus.flush(
            ctx,
            Duration::ZERO,
            super::Sending { deferred: &self.deferred, indirect: &[], offer: None },
        );
        let mut actions = Vec::new();
        replica.host.drain(&mut actions);
        for action in actions {
            match action {
                Action::Send { to, message: PeerMessage { body: PeerBody::Member { message, .. }, .. } } => {
                    let MemberMessage::Raft(message) = message else { unreachable!() };
                    self.sent.push((host, to.0, message));
                }
                Action::Write { ticket, writes, .. } => {
                    replica.ticket = ticket;
                    replica.writes.extend(writes.into_iter().map(|(_, write)| write));
                }
                Action::ReadLog { from, .. } => replica.reads.push(from),
                _ => {}
            }
        }
        result
    }

    fn sync(&mut self, host: u32) {
        self.on(host, |_, _| {});
        let ticket = self.replicas[host as usize].ticket;
        self.on(host, |it, ctx| it.on_synced(ctx, ticket));
    }

    fn tell(&mut self, from: u32, to: u32, message: RaftMessage) {
        self.on(to, |it, ctx| it.step(ctx, member(from), message));
    }

    /// Takes one link's messages off the network.
    fn take(&mut self, from: u32, to: u32) -> Vec<RaftMessage> {
        self.sent.extract_if(.., |it| (it.0, it.1) == (from, to)).map(|(.., message)| message).collect()
    }

    fn deliver(&mut self, from: u32, to: u32) {
        self.take(from, to).into_iter().for_each(|message| self.tell(from, to, message));
    }

    /// These hosts sync and talk until they have nothing more to say. Other messages are lost.
    fn settle(&mut self, hosts: &[u32]) {
        for _ in 0..100 {
            hosts.iter().for_each(|&host| self.sync(host));
            self.sent.retain(|(from, to, _)| hosts.contains(from) && hosts.contains(to));
            if self.sent.is_empty() {
                return;
            }
            std::mem::take(&mut self.sent).into_iter().for_each(|(from, to, it)| self.tell(from, to, it));
        }
        panic!("they never fell silent: {:?}", self.sent);
    }

    /// An election among `hosts`, without waiting for their timeouts.
    fn elect(&mut self, winner: u32, hosts: &[u32]) {
        for &host in hosts {
            self.on(host, |it, _| it.raft.become_follower(it.raft.term, raft::INVALID_ID));
        }
        self.on(winner, Consensus::stand);
        self.settle(hosts);
        assert!(self.of(winner).is_leader());
    }

    fn tick(&mut self, host: u32, duty: Duty) {
        self.on(host, |it, ctx| it.tick(ctx, duty));
    }

    fn heartbeat(&mut self, leader: u32) {
        self.on(leader, |it, _| it.raft.bcast_heartbeat());
    }

    fn propose(&mut self, leader: u32, bytes: usize) {
        self.on(leader, |it, ctx| it.propose(ctx, EntryKind::Turns, vec![0; bytes].into()));
    }

    fn lease(&mut self, host: u32, now: u64) -> Option<Time> {
        self.now = now;
        self.on(host, |it, ctx| it.lease(ctx))
    }
}

/// A leader that has committed in its term, with its host and the millisecond at which its predecessor's lease ends.
pub(crate) fn winner_before_a_lease_ends(crew: &Crew) -> (Host, Consensus, u64) {
    let mut group = Group::new(crew);
    [1, 0].into_iter().for_each(|winner| group.elect(winner, &[0, 1, 2]));
    let Replica { host, consensus, .. } = group.replicas.swap_remove(0);
    (host, consensus, group.now + crate::timing::PROMISE.as_millis() as u64)
}

fn message(kind: MessageType, term: u64) -> RaftMessage {
    RaftMessage { kind: kind as u8, term: crate::Term(term), ..RaftMessage::default() }
}
