//! Why a turn ended early, in words for the app's author and its clients.

use std::time::Duration;

use statite_protocol::Trap;
use wasmtime::WasmBacktrace;

use crate::limits;

const FRAMES_SHOWN: usize = 4;
/// A panic passes through more of their functions than are shown.
const RUST_LIBRARIES: [&str; 5] = ["core::", "alloc::", "std::", "__rustc::", "statite_sdk::"];
/// The reason is logged and sent to clients, and the app chooses some of its words.
const LONGEST_REASON: usize = 800;
/// Other copies know only the words of a failure, and tell a lack of time by these.
pub(crate) const TOO_SLOW: &str = "a turn ran for over";

#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("the app aborted: {0}")]
    Aborted(String),
    #[error("the app exited with status {0}")]
    Exited(u32),
    #[error("the app exited with status {0} after writing: {1}")]
    ExitedAfter(u32, String),
    #[error(
        "the program has over {} bytes of input still to read; send more later",
        limits::UNREAD_INPUT_BYTES
    )]
    InputUnread,
    #[error(
        "the program blocked with over {} bytes of locals on its call stack",
        limits::BLOCKED_STACK_BYTES
    )]
    BlockedTooDeep,
    #[error("the program blocked outside `_start`, where it cannot be resumed")]
    BlockedOutsideMain,
    #[error("{TOO_SLOW} {0:?}; do less in one turn, or raise the manifest's time limit")]
    TooSlow(Duration),
    #[error("the host cannot spare {0} MiB of memory for the app; use less, or give the hosts more")]
    HostMemory(u64),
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
    #[error("the job returned over {} bytes", limits::MESSAGE_BYTES)]
    ResultTooLarge,
    #[error("replay diverged: {0}")]
    Diverged(&'static str),
    #[error("the session's first turn must be its start, and only its first")]
    OutOfOrder,
    #[error("an earlier turn failed, so this copy's state cannot be used")]
    Broken,
}

impl Failure {
    /// Whether the same turn, from the same state and with the same readings, could end otherwise elsewhere.
    fn depends_on_host(&self) -> bool {
        match self {
            Self::TooSlow(_)
            | Self::HostMemory(_)
            | Self::Discarded
            | Self::RealStackOverflow
            | Self::Diverged(_)
            | Self::Broken => true,
            Self::Aborted(_)
            | Self::Exited(_)
            | Self::ExitedAfter(..)
            | Self::InputUnread
            | Self::BlockedTooDeep
            | Self::BlockedOutsideMain
            | Self::StackOverflow
            | Self::BadPointer { .. }
            | Self::TapeFull
            | Self::ResultTooLarge
            | Self::OutOfOrder => false,
        }
    }
}

/// `refused_growth` is the memory limit, if the turn ran into it: most apps then trap without saying why.
pub(crate) fn explain(error: &wasmtime::Error, refused_growth: Option<u64>) -> Trap {
    let mut reason = match refused_growth {
        Some(limit) => format!("the app ran out of memory at its limit of {} MiB, and ", limit >> 20),
        None => String::new(),
    };
    let (what, depends_on_host) = cause(error);
    reason += &what;
    let frames = error.downcast_ref::<WasmBacktrace>().map_or(&[][..], WasmBacktrace::frames);
    let names = innermost(frames.iter().filter_map(|frame| frame.func_name()));
    if !names.is_empty() {
        reason += &format!(" (in {})", names.join(" < "));
    }
    reason.truncate(reason.floor_char_boundary(LONGEST_REASON));
    Trap { why: reason, depends_on_host }
}

/// The names to show from a backtrace. The linker has already demangled those of C++.
fn innermost<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let names: Vec<_> = names.map(|name| format!("{:#}", rustc_demangle::demangle(name))).collect();
    let is_library =
        |name: &String| RUST_LIBRARIES.iter().any(|it| name.trim_start_matches('<').starts_with(it));
    let library_frames = names.iter().position(|name| !is_library(name)).unwrap_or(0);
    names.into_iter().skip(library_frames).take(FRAMES_SHOWN).collect()
}

/// What went wrong, and whether another host might have finished the turn.
fn cause(error: &wasmtime::Error) -> (String, bool) {
    let of = |failure: &Failure| (failure.to_string(), failure.depends_on_host());
    match (error.downcast_ref::<Failure>(), error.downcast_ref::<wasmtime::Trap>()) {
        (Some(failure), _) => of(failure),
        (None, Some(wasmtime::Trap::StackOverflow)) => of(&Failure::RealStackOverflow),
        (None, Some(trap)) => {
            (format!("the app trapped: {}", trap.to_string().trim_start_matches("wasm trap: ")), false)
        }
        // Whatever is not known to be the app's doing may be this host's, such as a lack of memory.
        (None, None) => (format!("the host could not finish the turn: {}", error.root_cause()), true),
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    #[test]
    fn a_backtrace_is_demangled_and_starts_in_the_apps_own_code() {
        let panic = "_ZN4core9panicking9panic_fmt17h0123456789abcdefE";
        let names = [panic, "_RNvNtCscxaiVxwwFfe_5notes5store3add", "statite_input"];
        assert_eq!(innermost(names.into_iter()), ["notes::store::add", "statite_input"]);
        assert_eq!(innermost([panic].into_iter()), ["core::panicking::panic_fmt"]);
    }

    /// No app can bring these about, so `tests/containment.rs` does not cover them.
    #[test]
    fn an_app_is_not_blamed_for_what_its_host_lacks() {
        let no_memory = io::Error::from_raw_os_error(libc::ENOMEM);
        for (error, reason) in [
            (wasmtime::Error::from(wasmtime::Trap::StackOverflow), "this host's stack ran out"),
            (no_memory.into(), "the host could not finish the turn"),
        ] {
            let trap = explain(&error, None);
            assert!(trap.depends_on_host && trap.why.starts_with(reason), "{trap:?}");
        }
    }
}
