//! Ending a process whose last steps may block.

#![allow(unsafe_code)]

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;
use std::{mem, ptr};

const UNSET: i32 = -1;

static STATUS: AtomicI32 = AtomicI32::new(UNSET);

/// Has the process exit with `status` in `seconds`, whatever its threads are doing then. Only the first call counts.
///
/// It neither allocates, nor locks, nor starts a thread, so it works when memory has run out.
pub fn exit_after(seconds: u32, status: u8) {
    if STATUS.compare_exchange(UNSET, status.into(), SeqCst, SeqCst).is_err() {
        return;
    }
    // SAFETY: the set is initialised before it is read, and the handler does only what a handler may.
    unsafe {
        // The signal's default action would spare the first process of a container.
        libc::signal(libc::SIGALRM, on_alarm as extern "C" fn(_) as libc::sighandler_t);
        let mut alarm = mem::zeroed();
        libc::sigemptyset(&mut alarm);
        libc::sigaddset(&mut alarm, libc::SIGALRM);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &alarm, ptr::null_mut());
        libc::alarm(seconds);
    }
}

extern "C" fn on_alarm(_: libc::c_int) {
    // SAFETY: it runs no handlers, so it is safe whatever the other threads are doing.
    unsafe { libc::_exit(STATUS.load(SeqCst)) }
}
