//! Tells a source that is too slow from one that is only working off a backlog.
//!
//! Both run at full speed with a long queue. But after an outage the queue shrinks, and the rate of turns says
//! nothing about what the session needs. Judged by that rate, every host would be too slow.

use std::time::Duration;

use crate::Time;

/// A queue is judged by how it changes over this long.
const SPAN: Duration = Duration::from_millis(700);
/// Measured rates return to normal about this long after a backlog has ended.
const RATES_SETTLE_AFTER: Duration = Duration::from_secs(1);
/// After an outage, clients keep the queue full from their own backlog, so at first it cannot shrink.
const INHERITED: Duration = Duration::from_secs(3);
/// That may go on for this long, if the source is running turns faster than the session has been known to need
/// them, and until the clients' backlog grows.
const LONGEST_INHERITED: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Load {
    Ordinary,
    CatchingUp,
    /// Inputs arrive faster than this host can run them.
    Saturated,
}

pub(super) struct LoadMonitor {
    /// When the source began to serve, until it has been seen without a backlog.
    inherited_since: Option<Time>,
    /// The fewest inputs that the clients have had waiting, since they have had time to report their backlog.
    least_waiting: u64,
    /// When the present span began, how many inputs clients then had waiting, and the longest that the queue has been in it.
    span: Option<(Time, u64, usize)>,
    saturated: bool,
    catching_up_until: Time,
}

impl LoadMonitor {
    pub fn new(now: Time) -> Self {
        Self {
            inherited_since: Some(now),
            least_waiting: u64::MAX,
            span: None,
            saturated: false,
            catching_up_until: Time::ZERO,
        }
    }

    /// `backlog` is the length of the queue, if that is long and the copy is busy. `is_gaining` says that it runs
    /// turns faster than the session's usual rate. `waiting` is how many inputs the clients say await acknowledgement.
    pub fn observe(&mut self, now: Time, backlog: Option<usize>, is_gaining: bool, waiting: u64) -> Load {
        if backlog.is_some() && self.inherited_since.is_some_and(|since| now.since(since) > INHERITED - SPAN)
        {
            self.least_waiting = self.least_waiting.min(waiting);
        }
        let is_falling_behind = waiting - waiting / 10 > self.least_waiting;
        let excused_for = if is_gaining && !is_falling_behind { LONGEST_INHERITED } else { INHERITED };
        self.inherited_since
            .take_if(|since| now.since(*since) > if backlog.is_some() { excused_for } else { INHERITED });
        match backlog {
            None => (self.span, self.saturated) = (None, false),
            Some(queued) => {
                let (since, were_waiting, longest) = self.span.get_or_insert((now, waiting, queued));
                *longest = queued.max(*longest);
                if now.since(*since) >= SPAN {
                    // Back-pressure makes a full queue rise and fall, and by more on a longer round trip.
                    let is_shrinking = queued * 10 <= *longest * 9 && waiting - waiting / 10 <= *were_waiting;
                    self.saturated = !is_shrinking && self.inherited_since.is_none();
                    self.span = Some((now, waiting, queued));
                }
                self.catching_up_until = now + RATES_SETTLE_AFTER;
            }
        }
        match () {
            () if self.saturated => Load::Saturated,
            () if now < self.catching_up_until => Load::CatchingUp,
            () => Load::Ordinary,
        }
    }
}
