//! What a member tells its source of how long work waits here.

use super::Member;
use crate::HostId;
use crate::context::Context;
use crate::wire::{MemberDelays, PeerBody};

impl Member {
    pub fn delays(&self, ctx: &Context) -> MemberDelays {
        let (now, delays) = (ctx.now, &ctx.host.delays);
        MemberDelays {
            stall: delays.stall(now),
            sync: delays.sync(now),
            turn: self.copy().map(|copy| copy.meter.turn_time.longest(now)).unwrap_or_default(),
            to_other_voter: self.other_voter().and_then(|host| delays.round_trip(now, host)),
        }
    }

    pub fn ping_other_voter(&self, ctx: &mut Context) {
        if let Some(host) = self.other_voter().filter(|&host| ctx.host.delays.take_ping(ctx.now, host)) {
            ctx.send(host, PeerBody::Ping(ctx.now));
        }
    }

    /// For a follower that votes: the other one.
    fn other_voter(&self) -> Option<HostId> {
        let (me, voters) = (self.consensus.me, &self.consensus.crew().voters);
        let leader = self.consensus.leader().filter(|&it| it != me && voters.contains(&me))?;
        voters.iter().find(|&&it| it != me && it != leader).map(|it| it.host())
    }
}
