//! What inputs would wait for if this member were the source. The source [compares](crate::source) that with its own
//! waits.

use std::time::Duration;

use super::Member;
use crate::context::Context;
use crate::delays::RecentMax;
use crate::wire::{MemberDelays, MemberMessage};
use crate::{MemberId, Time, Usage};

/// What a turn has lately taken one copy.
#[derive(Clone, Copy, Default)]
pub(crate) struct TurnTime {
    /// Seconds of processor time, seconds by the clock, and turns. Each order counts for less as more work follows it.
    sums: [f32; 3],
    longest_running: RecentMax,
}

impl TurnTime {
    /// The mean is over about this many seconds of work.
    const SPAN: f32 = 0.05;

    pub fn note(&mut self, now: Time, Usage { busy, running, .. }: Usage, turns: u32) {
        let kept = Self::SPAN / (Self::SPAN + busy.as_secs_f32());
        let order = [running.as_secs_f32(), busy.as_secs_f32(), turns as f32];
        self.sums = std::array::from_fn(|at| self.sums[at] * kept + order[at]);
        self.longest_running.note(now, self.running().unwrap_or_default());
    }

    /// Without its waits for a core.
    pub fn running(&self) -> Option<Duration> {
        self.per_turn(self.sums[0])
    }

    /// The source leaves if its own turns take twice this. So it must need twice the processor time that this copy
    /// lately has at most, and more than this copy now takes by the clock.
    fn for_comparison(&self, now: Time) -> Option<Duration> {
        let running = self.longest_running.get(now).or(self.running())?;
        Some(running.max(self.per_turn(self.sums[1])? / 2))
    }

    fn per_turn(&self, seconds: f32) -> Option<Duration> {
        Duration::try_from_secs_f32(seconds / self.sums[2]).ok()
    }
}

impl Member {
    pub fn delays(&self, ctx: &Context) -> MemberDelays {
        MemberDelays {
            stall: ctx.host.delays.stall(ctx.now),
            turn: self.copy().and_then(|copy| copy.meter.turn_time.for_comparison(ctx.now)),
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
