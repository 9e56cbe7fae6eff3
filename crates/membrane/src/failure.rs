//! Why a turn ended early, in words for the app's author and its clients.

use std::time::Duration;

use statite_protocol::Trap;
use wasmtime::WasmBacktrace;

use crate::limits;

const FRAMES_SHOWN: usize = 4;
/// The reason is logged and sent to clients, and the app chooses some of its words.
const LONGEST_REASON: usize = 800;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("the app aborted: {0}")]
    Aborted(String),
    #[error("the app exited with status {0}")]
    Exited(u32),
    #[error("a turn ran for over {0:?}; do less in one turn, or raise the manifest's time limit")]
    TooSlow(Duration),
    #[error("the host discarded this copy in mid-turn")]
    Discarded,
    #[error("the app overflowed its call stack")]
    StackOverflow,
    #[error("this host's stack ran out before the app reached its limit; report this as a bug in Statite")]
    RealStackOverflow,
    #[error("the app passed {len} bytes at address {at}, outside its memory, to a host call")]
    BadPointer { at: u32, len: u32 },
    #[error("a turn read over {} bytes of clocks, probes and randomness", limits::TURN_TAPE_BYTES)]
    TapeFull,
    #[error("replay diverged: {0}")]
    Diverged(&'static str),
    #[error("the session's first turn must be its start, and only its first")]
    OutOfOrder,
    #[error("an earlier turn failed, so this copy's state cannot be used")]
    Broken,
}

/// `refused_growth` is the memory limit, if the turn ran into it: most apps then trap without saying why.
pub(crate) fn explain(error: &wasmtime::Error, refused_growth: Option<u64>) -> Trap {
    let mut reason = match refused_growth {
        Some(limit) => format!("the app ran out of memory at its limit of {} MiB, and ", limit >> 20),
        None => String::new(),
    };
    reason += &match (error.downcast_ref::<Failure>(), error.downcast_ref::<wasmtime::Trap>()) {
        (Some(failure), _) => failure.to_string(),
        (None, Some(wasmtime::Trap::StackOverflow)) => Failure::RealStackOverflow.to_string(),
        (None, Some(trap)) => {
            format!("the app trapped: {}", trap.to_string().trim_start_matches("wasm trap: "))
        }
        (None, None) => format!("the host could not finish the turn: {}", error.root_cause()),
    };
    let frames = error.downcast_ref::<WasmBacktrace>().map_or(&[][..], WasmBacktrace::frames);
    let names: Vec<_> = frames.iter().filter_map(|frame| frame.func_name()).take(FRAMES_SHOWN).collect();
    if !names.is_empty() {
        reason += &format!(" (in {})", names.join(" < "));
    }
    reason.truncate(reason.floor_char_boundary(LONGEST_REASON));
    // Whatever is not known to be the app's doing may be this host's.
    let depends_on_host = match (error.downcast_ref::<Failure>(), error.downcast_ref::<wasmtime::Trap>()) {
        (Some(failure), _) => matches!(failure, Failure::TooSlow(_) | Failure::Broken),
        (None, trap) => trap.is_none_or(|&trap| trap == wasmtime::Trap::StackOverflow),
    };
    Trap { why: reason, depends_on_host }
}
