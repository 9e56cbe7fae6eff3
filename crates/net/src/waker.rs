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
pub struct Waker(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    state: AtomicU8,
    bell: EventFd,
}

impl Waker {
    pub(crate) fn new() -> io::Result<Self> {
        let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self(Arc::new(Shared { state: AtomicU8::new(AWAKE), bell })))
    }

    pub fn wake(&self) {
        if self.0.state.swap(WOKEN, AcqRel) == ASLEEP {
            // Fails only if the counter is full, and then the bell is ringing already.
            let _ = self.0.bell.write(1);
        }
    }

    /// Announces sleep. False if a wake came first, and the thread must stay up.
    pub(crate) fn lie_down(&self) -> bool {
        self.0.state.swap(ASLEEP, AcqRel) != WOKEN
    }

    pub(crate) fn get_up(&self, bell_rang: bool) {
        self.0.state.swap(AWAKE, AcqRel);
        if bell_rang {
            let _ = self.0.bell.read();
        }
    }

    pub(crate) fn bell(&self) -> BorrowedFd<'_> {
        self.0.bell.as_fd()
    }
}
