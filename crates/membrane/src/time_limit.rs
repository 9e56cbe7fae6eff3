//! Time limits on turns.
//!
//! A new turn is charged the processor time of its own thread, so waiting for a core, or being frozen, costs it
//! nothing. Reading that clock takes a system call, so it is read only when a tick finds the turn running,
//! and most turns never read it. What a turn used before its first tick is free.
//!
//! A committed turn is known to end, since it did on the source, and only a copy that has diverged can loop in it.
//! No factor covers every engine and processor, so replay has only the limit that its host [chooses](crate::Bindings).

use std::{
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU32, Ordering},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use statite_sys::LongTurn;

use crate::failure::Failure;

const TICK: Duration = Duration::from_millis(25);

/// The most that one tick can cost. When a virtual machine is paused, its kernel may count the pause as
/// processor time of whichever thread was running.
const MOST_PER_TICK: Duration = Duration::from_millis(100);

/// One long instruction or host call can last for many ticks, and is charged for all of them.
static TICKS: AtomicU32 = AtomicU32::new(0);

/// The processor time that the running turn may use. The default is no limit.
#[derive(Default)]
pub(crate) struct TimeLimit {
    limit: Option<Duration>,
    used: Duration,
    /// The thread's processor time and the count of ticks, when this turn was last charged.
    last_tick: Option<(Duration, u32)>,
    long_turn: LongTurn,
}

impl TimeLimit {
    pub fn of(limit: Duration) -> Self {
        Self { limit: Some(limit), ..Self::default() }
    }

    /// For the replay of a turn that had `limit` on the source, where it may have overrun by its first tick.
    pub fn for_replay(limit: Duration, factor: Option<u32>) -> Self {
        Self { limit: factor.map(|factor| (limit + MOST_PER_TICK).saturating_mul(factor)), ..Self::default() }
    }

    /// Charges the time since the last tick, given the processor time of the turn's thread. A long turn may sleep here.
    pub fn tick(&mut self, thread_time: Duration) -> Result<(), Failure> {
        self.long_turn.make_room();
        self.charge(thread_time, TICKS.load(Ordering::Relaxed))
    }

    fn charge(&mut self, thread_time: Duration, ticks: u32) -> Result<(), Failure> {
        let (time_then, ticks_then) =
            self.last_tick.replace((thread_time, ticks)).unwrap_or((thread_time, ticks));
        let most = MOST_PER_TICK * ticks.wrapping_sub(ticks_then).max(1);
        self.used += thread_time.saturating_sub(time_then).min(most);
        match self.limit {
            Some(limit) if self.used > limit => Err(Failure::TooSlow(limit)),
            _ => Ok(()),
        }
    }
}

/// Keeps the ticks coming. Their thread ends with the last instance, so an idle host never wakes for it.
pub(crate) struct Ticker {
    _alive: Arc<()>,
}

impl Ticker {
    pub fn join() -> io::Result<Self> {
        static RUNNING: Mutex<Weak<()>> = Mutex::new(Weak::new());

        let mut running = RUNNING.lock();
        if let Some(alive) = running.upgrade() {
            return Ok(Self { _alive: alive });
        }
        let alive = Arc::new(());
        let watched = Arc::downgrade(&alive);
        thread::Builder::new().name("turn-limit".into()).spawn(move || {
            while watched.strong_count() > 0 {
                thread::sleep(TICK);
                TICKS.fetch_add(1, Ordering::Relaxed);
                crate::engine::interrupt_all();
            }
        })?;
        *running = Arc::downgrade(&alive);
        Ok(Self { _alive: alive })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The index of the tick that ends a turn with a limit of one second.
    fn ended_at(thread_ms: impl IntoIterator<Item = u64>) -> Option<usize> {
        let mut limit = TimeLimit::of(Duration::from_secs(1));
        thread_ms
            .into_iter()
            .zip(0..)
            .position(|(ms, tick)| limit.charge(Duration::from_millis(ms), tick).is_err())
    }

    #[test]
    fn a_turn_ends_once_it_has_used_its_time_however_many_ticks_that_takes() {
        assert_eq!(ended_at((7000..).step_by(25)), Some(41));
        assert_eq!(ended_at(7000..), Some(1001));
    }

    #[test]
    fn a_call_that_lasts_for_many_ticks_is_charged_in_full() {
        let mut limit = TimeLimit::of(Duration::from_secs(1));
        limit.charge(Duration::ZERO, 0).unwrap();
        assert!(limit.charge(Duration::from_secs(2), 80).is_err());
    }

    #[test]
    fn a_paused_machine_does_not_end_a_turn() {
        assert_eq!(ended_at([0, 25, 60_000, 60_025]), None);
    }
}
