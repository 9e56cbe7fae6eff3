//! What the `app!` macro expands to calls of.

use std::cell::RefCell;

use crate::{App, sys};

/// The app, and a buffer for each turn's payload.
pub struct Slot<A>(RefCell<(Option<A>, Vec<u8>)>);

impl<A: App> Slot<A> {
    #[expect(clippy::new_without_default, reason = "it is only made in constants")]
    pub const fn new() -> Self {
        Self(RefCell::new((None, Vec::new())))
    }

    pub fn start(&self, len: usize) {
        // A panic ends the session, and this makes its message the reason that clients are given.
        std::panic::set_hook(Box::new(|panic| {
            let message = panic.to_string();
            // SAFETY: the host only reads the string.
            unsafe { sys::abort(message.as_ptr(), message.len()) }
        }));
        let (app, buffer) = &mut *self.0.borrow_mut();
        *app = Some(A::start(payload(buffer, len)));
    }

    pub fn turn(&self, len: usize, handle: impl FnOnce(&mut A, &[u8])) {
        let (app, buffer) = &mut *self.0.borrow_mut();
        handle(app.as_mut().expect("start is the first turn"), payload(buffer, len));
    }
}

fn payload(buffer: &mut Vec<u8>, len: usize) -> &[u8] {
    if buffer.len() < len {
        buffer.resize(len, 0);
    }
    // SAFETY: the host writes at most `len` bytes, which the buffer has.
    unsafe { sys::payload(buffer.as_mut_ptr(), len) };
    &buffer[..len]
}
