//! What inputs would wait for if this member were the source. The source [compares](crate::source) that with its own
//! waits.

use std::time::Duration;

use super::Member;
use crate::context::Context;
use crate::delays::RecentMax;
use crate::wire::{MemberDelays, MemberMessage};
use crate::{MemberId, Time};

/// What a turn takes one copy by the clock, so including its waits for a core.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnTime {
    /// Each order counts for less as more work follows it.
    seconds: f32,
    turns: f32,
    longest: RecentMax,
}

impl TurnTime {
    /// The mean is over about this many seconds of work.
    const SPAN: f32 = 0.05;

    pub fn note(&mut self, now: Time, took: Duration, turns: u32) {
        let kept = Self::SPAN / (Self::SPAN + took.as_secs_f32());
        (self.seconds, self.turns) =
            (self.seconds * kept + took.as_secs_f32(), self.turns * kept + turns as f32);
        self.longest.note(now, self.latest());
    }

    pub fn latest(&self) -> Duration {
        Duration::try_from_secs_f32(self.seconds / self.turns).unwrap_or_default()
    }
}

impl Member {
    pub fn delays(&self, ctx: &Context) -> MemberDelays {
        let turn_time = self.copy().map(|copy| copy.meter.turn_time).unwrap_or_default();
        MemberDelays {
            stall: ctx.host.delays.stall(ctx.now),
            turn: turn_time.longest.get(ctx.now).unwrap_or(turn_time.latest()),
            to_other_voter: self.pings.get(ctx.now),
        }
    }

    /// Times the round trip from this voter to any other that is not the `source`.
    pub fn ping_other_voters(&self, ctx: &mut Context, source: MemberId) {
        let (me, voters) = (self.consensus.me, &self.consensus.crew().voters);
        for &other in voters.iter().filter(|&&it| it != me && it != source && voters.contains(&me)) {
            ctx.tell(me, other, MemberMessage::Ping(ctx.now));
        }
    }

    pub fn on_pong(&mut self, now: Time, sent: Time) {
        self.pings.note(now, now.since(sent));
    }
}
