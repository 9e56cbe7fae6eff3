//! A command may take several turns over one line, if it sleeps or prints much. Once the first is committed there is no
//! way back to before that line, so a program that then exits could never run again. The source therefore runs the
//! later turns on a duplicate first, and if one of them fails, so does the turn that read the line.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use statite_protocol::{Event, Trap};
use statite_sys::thread_time;

use super::Wasm;
use crate::{Bindings, LogLevel, process::Reading, time_limit::TimeLimit};

/// A program may never read again. This many turns are 4 GiB of output.
const MOST_TURNS: usize = 4096;
/// How far the first duplicate may grow. If that is too little, the next may grow four times as far.
const FIRST_GROWTH: usize = 16 << 20;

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
    /// Call it after a turn. No further turn begins after `turn_time`, which counts only this thread's processor time.
    pub(super) fn rehearse_rest_of_line(&mut self) -> Result<(), Trap> {
        let (mut growth, mut ends_at) = (FIRST_GROWTH, None);
        while let Some((mut duplicate, skipped)) = self.duplicate_within_a_line(growth) {
            let time = self.program.bundle().manifest().limits.turn_time;
            let ends_at = *ends_at.get_or_insert_with(|| thread_time() + time);
            if let Err(trap) = duplicate.run_rest_of_line(&skipped, ends_at) {
                self.broken = true;
                return Err(Trap { why: format!("in a later turn for this line, {}", trap.why), ..trap });
            }
            if !duplicate.membrane().lacks_memory || thread_time() > ends_at {
                break;
            }
            growth *= 4;
        }
        Ok(())
    }

    /// Sleeps only move the clocks on.
    fn run_rest_of_line(&mut self, skipped: &AtomicU64, ends_at: Duration) -> Result<(), Trap> {
        let time = self.program.bundle().manifest().limits.turn_time;
        for _ in 0..MOST_TURNS {
            let Some((deadline, id)) = self.membrane().state.timers.earliest() else { break };
            let sleep = deadline.saturating_sub(self.membrane().clock_estimate.now());
            skipped.store(skipped.load(Relaxed).saturating_add(sleep), Relaxed);
            self.membrane().advance_clock(deadline);
            self.membrane().tape.record();
            let outcome = self.turn(&Event::Timer { id }, TimeLimit::of(time), &mut Vec::new());
            // From there on it depends on inputs that have yet to come.
            if self.membrane().reading == Reading::AskedForMore || self.membrane().lacks_memory {
                break;
            }
            outcome?;
            if thread_time() > ends_at {
                break;
            }
        }
        Ok(())
    }

    /// `None` unless the last turn has left a line unfinished, and the host has room.
    fn duplicate_within_a_line(&mut self, growth: usize) -> Option<(Self, Arc<AtomicU64>)> {
        let limit = self.program.outline.summary.max_memory as usize;
        let (held, most_bytes) = (self.memory_held(), limit.min(self.memory_len() + growth));
        let membrane = self.membrane();
        if membrane.reading != Reading::TookSome
            || (membrane.process().has_client && membrane.state.timers.earliest().is_none())
        {
            return None;
        }
        membrane.reserve_memory(held + most_bytes).ok()?;
        let skipped = Arc::<AtomicU64>::default();
        let bindings = Silent { most_bytes: most_bytes as u64, skipped: skipped.clone() };
        let mut duplicate = self.twin(self.image().ok()?, Box::new(bindings)).ok()?;
        // A write that waits for the first client goes on as it will once one has joined.
        let membrane = duplicate.membrane();
        if !std::mem::replace(&mut membrane.process().has_client, true) {
            membrane.resume_at(membrane.state.clock);
        }
        Some((duplicate, skipped))
    }
}
