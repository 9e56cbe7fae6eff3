//! A command may take several turns over one line, if it sleeps or prints much. Once the first is committed there is no
//! way back to before that line, so a program that then exits could never run again. The source therefore runs the
//! later turns on a duplicate first, and if one of them fails, so does the turn that read the line.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use statite_protocol::{App, Event, Trap};

use super::Wasm;
use crate::{Bindings, LogLevel, command::Reading, time_limit::TimeLimit};

/// A program may never read again. This many turns are 4 GiB of output.
const MOST_TURNS: usize = 4096;
/// How far the duplicate may grow.
const GROWTH: usize = 16 << 20;

struct Silent {
    most_bytes: u64,
    /// The nanoseconds of sleep that have been skipped. A program may time its sleeps by the date.
    skipped: Arc<AtomicU64>,
}

impl Bindings for Silent {
    fn probe(&mut self) -> u64 {
        0
    }

    fn log(&mut self, _: LogLevel, _: &str) {}

    fn wall_clock(&mut self) -> SystemTime {
        SystemTime::now() + Duration::from_nanos(self.skipped.load(Relaxed))
    }

    fn reserve_memory(&mut self, bytes: u64, _: bool) -> bool {
        bytes <= self.most_bytes
    }
}

impl Wasm {
    /// Call it after a turn. Sleeps only move the clocks on, and no further turn begins after `turn_time`.
    pub(super) fn rehearse_rest_of_line(&mut self) -> Result<(), Trap> {
        let Some((mut duplicate, skipped)) = self.duplicate_within_a_line() else { return Ok(()) };
        let (began, time) = (Instant::now(), self.program.bundle().manifest().limits.turn_time);
        for _ in 0..MOST_TURNS {
            let Some((deadline, id)) = duplicate.membrane().state.timers.earliest() else { break };
            let sleep = deadline.saturating_sub(duplicate.membrane().clock_estimate.now());
            skipped.store(skipped.load(Relaxed).saturating_add(sleep), Relaxed);
            duplicate.membrane().advance_clock(deadline);
            duplicate.membrane().tape.record();
            let outcome = duplicate.turn(&Event::Timer { id }, TimeLimit::of(time), &mut Vec::new());
            // From there on it depends on inputs that have yet to come.
            if duplicate.membrane().reading == Reading::AskedForMore || duplicate.lacks_memory() {
                break;
            }
            if let Err(trap) = outcome {
                self.broken = true;
                return Err(Trap { why: format!("in a later turn for this line, {}", trap.why), ..trap });
            }
            if began.elapsed() > time {
                break;
            }
        }
        Ok(())
    }

    /// `None` unless the last turn has left a line unfinished, and the host has room.
    fn duplicate_within_a_line(&mut self) -> Option<(Self, Arc<AtomicU64>)> {
        let (held, most_bytes) = (self.memory_held(), self.memory_len() + GROWTH);
        let membrane = self.membrane();
        if membrane.reading != Reading::TookSome || membrane.state.timers.earliest().is_none() {
            return None;
        }
        membrane.reserve_memory(held + most_bytes).ok()?;
        let skipped = Arc::<AtomicU64>::default();
        let bindings = Silent { most_bytes: most_bytes as u64, skipped: skipped.clone() };
        Some((Self::restore(&self.program, self.image().ok()?, Box::new(bindings)).ok()?, skipped))
    }
}
