//! Appends that reach a follower by way of other hosts, to keep traffic off a busy link. To Raft this is only a
//! slower link.
//!
//! A member that is nearer to the follower is sent the append without its entries, and fills them in from its own log. Two
//! logs that hold the same position are equal up to it, so the follower gets exactly what the leader would have sent.

use std::collections::VecDeque;

use statite_sky::LinkId;

use super::log::Log;
use super::outline::Verdict;
use crate::context::Context;
use crate::wire::{Forwarded, MemberMessage, PeerBody, RaftMessage, Relay};
use crate::{MemberId, Position};

/// A relay waits for the entries that it names. The leader sent those entries first, so few relays have to wait.
const MOST_WAITING: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Via {
    Member(MemberId),
    Link(LinkId),
}

pub(super) fn send(ctx: &mut Context, from: MemberId, to: MemberId, mut append: RaftMessage, via: Via) {
    match via {
        Via::Member(member) => {
            let last = std::mem::take(&mut append.entries).last().map_or(append.log, |entry| entry.position);
            ctx.tell(from, member, MemberMessage::Relay(Relay { to, append, last }));
        }
        Via::Link((near, far)) => forward(ctx, Forwarded { by: vec![near, far], from, to, append }),
    }
}

/// Sends it to the next host on its way.
pub(crate) fn forward(ctx: &mut Context, mut forwarded: Forwarded) {
    forwarded.by.retain(|&host| host != ctx.host.id);
    let next = forwarded.by.first().copied().unwrap_or(forwarded.to.host());
    ctx.send(next, PeerBody::Forwarded(Box::new(forwarded)));
}

/// The waiting relays, each with the leader that sent it.
#[derive(Default)]
pub(super) struct Relays(VecDeque<(MemberId, Relay)>);

impl Relays {
    pub fn add(&mut self, leader: MemberId, relay: Relay) {
        if self.0.len() == MOST_WAITING {
            self.0.pop_front();
        }
        self.0.push_back((leader, relay));
    }

    /// Forwards the relays whose entries have arrived. A relay is dropped if this log has other entries there, or
    /// has evicted them from memory. The leader then sends them itself.
    pub fn flush(&mut self, ctx: &mut Context, log: &Log) {
        let is_decided = |(_, relay): &mut (_, Relay)| log.outline.judge(relay.last) != Verdict::NotYet;
        while let Some((from, Relay { to, mut append, last })) = self.0.pop_front_if(is_decided) {
            let cached = log.cached(append.log.index.next(), usize::MAX);
            append.entries = cached.take_while(|entry| entry.position.index <= last.index).cloned().collect();
            let end: Position = append.entries.last().map_or(append.log, |entry| entry.position);
            if end == last {
                forward(ctx, Forwarded { by: Vec::new(), from, to, append });
            }
        }
    }
}
