//! Time limits on turns.
//!
//! A turn is charged for the ticks that found it running, not for time on a clock. So a process that is
//! frozen in mid-turn, or a thread that the scheduler starves, is charged one tick however long it waits,
//! and is never mistaken for an endless loop.

use std::{
    io,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(25);

/// A replayed turn is known to end, since it did on the source. Only a copy that has diverged can loop,
/// and a slow engine must not be mistaken for one.
const REPLAY_FACTOR: u32 = 40;

/// The ticks that the running turn has left.
#[derive(Default)]
pub(crate) struct Patience(u32);

impl Patience {
    pub fn recording(limit: Duration) -> Self {
        // The first tick may come at once, so it is free.
        Self((limit.as_millis() as u32).div_ceil(TICK.as_millis() as u32) + 1)
    }

    pub fn replaying(limit: Duration) -> Self {
        Self(Self::recording(limit).0 * REPLAY_FACTOR)
    }

    /// Charges one tick, and says whether the turn may go on.
    pub fn spend(&mut self) -> bool {
        self.0 = self.0.saturating_sub(1);
        self.0 > 0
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
                crate::engine::interrupt_all();
            }
        })?;
        *running = Arc::downgrade(&alive);
        Ok(Self { _alive: alive })
    }
}
