//! What inputs would wait for if this member were the source. The source [compares](crate::source) that with its own
//! waits.

use std::time::Duration;

use super::Member;
use crate::context::Context;
use crate::delays::RecentMax;
use crate::wire::{MemberDelays, MemberMessage};
use crate::{MemberId, Time, Usage};

/// What a turn takes one copy by the clock, so including its waits for a core.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnTime {
    /// Each order counts for less as more work follows it.
    seconds: f32,
    /// The part of that in which it waited for a core.
    waiting: f32,
    turns: f32,
    longest: RecentMax,
}

impl TurnTime {
    /// The mean is over about this many seconds of work.
    const SPAN: f32 = 0.05;
    /// A host whose copies already wait for cores gets worse with each session that moves there. So in what it
    /// reports, such a wait counts this many times more.
    const CROWDING: f32 = 2.0;

    pub fn note(&mut self, now: Time, Usage { busy, running, .. }: Usage, turns: u32) {
        let kept = Self::SPAN / (Self::SPAN + busy.as_secs_f32());
        self.seconds = self.seconds * kept + busy.as_secs_f32();
        self.waiting = self.waiting * kept + busy.saturating_sub(running).as_secs_f32();
        self.turns = self.turns * kept + turns as f32;
        let crowded = (self.seconds + Self::CROWDING * self.waiting) / self.turns;
        self.longest.note(now, Duration::try_from_secs_f32(crowded).unwrap_or_default());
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
