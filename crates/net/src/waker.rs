//! Waking an endpoint's thread from another, with a system call only if it is really asleep.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;

use nix::sys::eventfd::{EfdFlags, EventFd};

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const WOKEN: u8 = 2;

/// Ends an endpoint's current `wait`, or else its next one.
///
/// Put the work in a queue first and wake second; look at the queue after every `wait`.
#[derive(Clone, Debug)]
pub struct Waker(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    state: AtomicU8,
    event_fd: EventFd,
}

impl Waker {
    pub(crate) fn new() -> io::Result<Self> {
        let event_fd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self(Arc::new(Inner { state: AtomicU8::new(AWAKE), event_fd })))
    }

    pub fn wake(&self) {
        if self.0.state.swap(WOKEN, AcqRel) == ASLEEP {
            // Fails only if the counter is full, and then the descriptor is readable already.
            let _ = self.0.event_fd.write(1);
        }
    }

    /// Marks the thread as asleep. Returns false if it has been woken already, and so must not sleep.
    pub fn begin_wait(&self) -> bool {
        self.0.state.swap(ASLEEP, AcqRel) != WOKEN
    }

    /// `is_signalled` says that the descriptor has become readable.
    pub fn end_wait(&self, is_signalled: bool) {
        self.0.state.swap(AWAKE, AcqRel);
        if is_signalled {
            let _ = self.0.event_fd.read();
        }
    }

    /// For an owner that has a wait of its own, between `begin_wait` and `end_wait`.
    pub fn event_fd(&self) -> BorrowedFd<'_> {
        self.0.event_fd.as_fd()
    }
}
