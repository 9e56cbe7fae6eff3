//! Signals that end a process, for one that is the first of its container.
//!
//! The kernel spares that process every signal for which it has no handler, so it would outlast `docker stop` and Ctrl-C.

#![allow(unsafe_code)]

use std::{mem, process, ptr};

use libc::{SIG_DFL, SIGHUP, SIGINT, SIGQUIT, SIGTERM, c_int, sighandler_t};

/// Has those signals end this process as they would any other: unless it ignores them, or installs a handler later.
pub fn obey_signals_as_first_process() {
    for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM] {
        if process::id() == 1 && handler_of(signal) == SIG_DFL {
            // SAFETY: the handler does only what a handler may.
            unsafe { libc::signal(signal, own_handler()) };
        }
    }
}

extern "C" fn on_signal(signal: c_int) {
    // A later handler may call the one that it has replaced, as those of `signal-hook` do.
    if handler_of(signal) == own_handler() {
        // SAFETY: it runs no handlers. The status is how a shell reports a process that a signal has ended.
        unsafe { libc::_exit(128 + signal) }
    }
}

#[inline(never)]
fn own_handler() -> sighandler_t {
    on_signal as extern "C" fn(_) as sighandler_t
}

fn handler_of(signal: c_int) -> sighandler_t {
    // SAFETY: zeroes are a valid action, and the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action);
        action.sa_sigaction
    }
}
