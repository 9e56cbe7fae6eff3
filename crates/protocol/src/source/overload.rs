//! When a source stops running turns for want of processor time, and when it tells its clients so.

use std::time::Duration;

use super::strain::Load;
use crate::Time;

/// A source that its host has paused tells nobody for this long, if a follower is about to take over.
const HANDOVER_WITHIN: Duration = Duration::from_millis(1200);
/// A host that is too slow goes on pushing back, if a faster one is due to take over within this.
const RELIEF_WITHIN: Duration = Duration::from_secs(20);
/// A client that sends as fast as it may keeps any host at a whole core. So a host is too slow only if its trial
/// says that the session's known needs are clearly more than that.
const TOO_SLOW: f32 = 1.1;
/// The session may need less by now, which only running it will show.
const RETRY_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Overload {
    paused_since: Option<Time>,
    too_slow_since: Option<Time>,
    refuses: bool,
}

pub(super) struct Outlook {
    pub is_paused: bool,
    pub load: Load,
    /// The share of a core that the session is predicted to need here.
    pub busy_share: f32,
    /// The time until a host that can run the session is due to take over, if one is.
    pub relief: Option<Duration>,
    /// That host is ready, or it is not known yet whether there is one.
    pub may_leave_now: bool,
}

impl Overload {
    pub fn observe(
        &mut self,
        now: Time,
        Outlook { is_paused, load, busy_share, relief, may_leave_now }: Outlook,
    ) {
        self.paused_since = is_paused.then(|| self.paused_since.unwrap_or(now));
        self.too_slow_since.take_if(|since| busy_share < 1.0 || now.since(*since) > RETRY_AFTER);
        if load == Load::Outrun && busy_share >= TOO_SLOW && relief.is_none_or(|after| after > RELIEF_WITHIN)
        {
            self.too_slow_since.get_or_insert(now);
        }
        let is_leaving = may_leave_now && self.paused_since.is_some_and(|it| now.since(it) < HANDOVER_WITHIN);
        self.refuses = self.stops_turns() && (self.refuses || !is_leaving);
    }

    pub fn stops_turns(&self) -> bool {
        self.paused_since.is_some() || self.too_slow_since.is_some()
    }

    pub fn refuses(&self) -> bool {
        self.refuses
    }
}
