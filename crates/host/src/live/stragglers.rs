//! Waits a moment for the rest of a tick.
//!
//! One tick's work comes from several stations or sources, each over a link with its own jitter. If each part went on by
//! itself, it would cause its own packets, syncs and wake-ups all the way to the commit, and the later parts would wait for
//! the first one's sync.

use std::time::{Duration, Instant};

use statite_protocol::SessionId;

/// A session is about to have work again if its last came between so long ago. Ticks are a millisecond apart.
const DUE_AFTER: Duration = Duration::from_micros(650);
const OVERDUE_AFTER: Duration = Duration::from_micros(1350);

#[derive(Default)]
pub(crate) struct Stragglers {
    /// When each session last had work, if that was lately.
    heard: Vec<(SessionId, Instant)>,
    /// When the first of the work came that is waiting.
    since: Option<Instant>,
}

impl Stragglers {
    pub fn note(&mut self, session: SessionId, now: Instant) {
        self.since.get_or_insert(now);
        match self.heard.iter_mut().find(|(other, _)| *other == session) {
            Some((_, at)) => *at = now,
            None => self.heard.push((session, now)),
        }
    }

    /// Until when the work should wait for more. With `None`, the caller must start it.
    pub fn wait_until(&mut self, now: Instant, longest: Duration) -> Option<Instant> {
        let since = self.since?;
        self.heard.retain(|&(_, at)| now < at + OVERDUE_AFTER);
        let is_any_due = self.heard.iter().any(|&(_, at)| at + DUE_AFTER <= since);
        self.since.take_if(|_| !is_any_due || now >= since + longest);
        Some(self.since? + longest)
    }

    /// The work that is waiting, and the next to come, wait for nothing.
    pub fn forget(&mut self) {
        self.heard.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_waits_only_for_sessions_that_had_some_in_the_last_tick_and_not_for_long() {
        let (mut stragglers, start) = (Stragglers::default(), Instant::now());
        let mut waits_until = |micros, sessions: &[u8]| {
            let now = start + Duration::from_micros(micros);
            sessions.iter().for_each(|&it| stragglers.note(SessionId([it; 16]), now));
            stragglers.wait_until(now, Duration::from_micros(300)).map(|it| (it - start).as_micros())
        };
        assert_eq!([waits_until(0, &[1]), waits_until(200, &[2])], [None; 2]);
        assert_eq!([waits_until(1000, &[2]), waits_until(1100, &[1])], [Some(1300), None]);
        assert_eq!([waits_until(2000, &[2]), waits_until(2300, &[])], [Some(2300), None]);
        assert_eq!(waits_until(3000, &[2]), None);
    }
}
