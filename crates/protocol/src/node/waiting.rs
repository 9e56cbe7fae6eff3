//! Tells from how long copies' work waits whether this host is short of processor time.
//!
//! Utilisation is a poor signal, because the live thread looks fully busy long before it is overloaded. One long
//! wait is a poor signal too, because a stall of the machine causes one. A host is overloaded only if it keeps
//! doing work and still falls behind.

use std::time::Duration;

use crate::Time;
use crate::member::Activity;

const WINDOW: Duration = Duration::from_millis(250);
/// A host with copies is polled every tick. After a longer gap than this, it was the whole process that waited.
const STALL: Duration = Duration::from_millis(100);
/// A long wait or a shortfall counts once it has been seen in this many windows in a row.
const WINDOWS: u32 = 3;
/// The same for a host whose own cores would be enough. Something else has taken them, and may soon give them back.
const WINDOWS_IF_CONTENDED: u32 = 16;
/// With orders waiting this long on average, the host accepts no more sessions. Replay gathers for a few
/// milliseconds by design.
const LONG_WAIT: Duration = Duration::from_millis(10);
/// Copies that get less of a core than this between them are not the cause of the host's load.
const LEAST_USED: f32 = 0.25;

#[derive(Default)]
pub(super) struct Waiting {
    opened: Time,
    polled: Time,
    was_stalled: bool,
    long_waits: u32,
    shortfalls: u32,
}

impl Waiting {
    /// Returns whether a window is over, and must be judged.
    pub fn poll(&mut self, now: Time) -> bool {
        self.was_stalled |= now.since(std::mem::replace(&mut self.polled, now)) > STALL;
        now >= self.opened + WINDOW
    }

    /// Each copy comes with the share of a core that it needs.
    pub fn judge(&mut self, now: Time, copies: impl Iterator<Item = (f32, Activity)>) {
        let span = now.since(std::mem::replace(&mut self.opened, now));
        let (mut used, mut waited, mut orders) = (0.0, Duration::ZERO, 0);
        // Summed over the copies that always had work and often had no core. A copy that is catching up gets more
        // than it needs.
        let (mut needed, mut got) = (0.0, 0.0);
        for (need, it) in copies.filter(|(_, it)| it.orders > 0) {
            let [running, occupied] = [it.running, it.occupied].map(|time| time.div_duration_f32(span));
            (used, orders) = (used + running, orders + it.orders);
            waited += it.occupied.saturating_sub(it.running);
            if occupied > 0.9 && occupied - running > 0.25 {
                (needed, got) = (needed + need, got + running);
            }
        }
        let counts = !std::mem::take(&mut self.was_stalled) && used >= LEAST_USED;
        let count = |so_far: u32, is_seen: bool| if counts && is_seen { so_far + 1 } else { 0 };
        self.long_waits = count(self.long_waits, waited > LONG_WAIT * orders);
        self.shortfalls = count(self.shortfalls, got < 0.95 * needed);
    }

    /// Whether orders wait so long that more work would delay the sessions already here.
    pub fn is_long(&self) -> bool {
        self.long_waits >= WINDOWS
    }

    /// Whether copies have just begun to fall behind for lack of a core.
    pub fn shortfall_has_begun(&self) -> bool {
        self.shortfalls == 1
    }

    /// Whether copies have been falling behind for several windows in a row.
    pub fn falls_short(&self, has_enough_cores: bool) -> bool {
        self.shortfalls >= if has_enough_cores { WINDOWS_IF_CONTENDED } else { WINDOWS }
    }

    /// Starts counting again, now that something has been done about it.
    pub fn reset(&mut self) {
        self.shortfalls = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four copies that need half a core each, in windows of which so many milliseconds went to each.
    /// The host's polls in a window are `gap` apart.
    fn after(windows: &[(u64, u64)], gap: u64) -> (bool, bool) {
        let (mut waiting, mut now, ms) = (Waiting::default(), Time::ZERO, Duration::from_millis);
        for &(running, occupied) in windows {
            while !waiting.poll(now) {
                now = now + ms(gap);
            }
            let it = Activity {
                orders: running.div_ceil(10) as u32,
                running: ms(running),
                occupied: ms(occupied),
            };
            waiting.judge(now, [(0.5, it); 4].into_iter());
        }
        (waiting.is_long(), waiting.falls_short(false))
    }

    #[test]
    fn a_host_declines_when_work_waits_long_and_sheds_only_when_it_is_not_done() {
        assert_eq!(after(&[(125, 140); 8], 25), (false, false));
        assert_eq!(after(&[(100, 215); 8], 25), (true, false));
        assert_eq!(after(&[(80, 250); 3], 25), (true, true));
    }

    #[test]
    fn a_stall_is_no_overload() {
        assert_eq!(after(&[(80, 250), (80, 250), (125, 140), (80, 250), (80, 250)], 25), (false, false));
        assert_eq!(after(&[(80, 250); 8], 125), (false, false), "the whole process keeps stopping");
        assert_eq!(after(&[(0, 250); 8], 25), (false, false), "every copy is stuck");
        assert_eq!(after(&[(160, 250); 8], 25), (false, false), "they work off what built up");
    }

    #[test]
    fn a_slow_core_is_no_overload() {
        assert_eq!(after(&[(245, 250); 8], 25), (false, false));
    }
}
