//! What the `app!` macro expands to calls of.

use std::cell::RefCell;

use crate::upgrade::Exporter;
use crate::{App, Export, Import, sys};

/// The app, and a buffer for each turn's payload.
pub struct Slot<A>(RefCell<(Option<A>, Vec<u8>)>);

impl<A: App> Slot<A> {
    #[expect(clippy::new_without_default, reason = "it is only made in constants")]
    pub const fn new() -> Self {
        Self(RefCell::new((None, Vec::new())))
    }

    pub fn start(&self, len: usize) {
        initialize();
        let (app, buffer) = &mut *self.0.borrow_mut();
        *app = Some(A::start(payload(buffer, len)));
    }

    pub fn turn(&self, len: usize, handle: impl FnOnce(&mut A, &[u8])) {
        let (app, buffer) = &mut *self.0.borrow_mut();
        handle(app.as_mut().expect("start is the first turn"), payload(buffer, len));
    }
}

impl<A: Export> Slot<A> {
    pub fn export(&self) {
        self.turn(0, |app, _| app.export(&mut Exporter).unwrap_or_else(|error| abort(&error.to_string())))
    }
}

impl<A: Import> Slot<A> {
    /// The data gets a buffer of its own. Memory that is freed is still sent with every snapshot, unless it is all zeroes.
    pub fn import(&self, len: usize) {
        initialize();
        let mut buffer = Vec::new();
        let app = A::import(payload(&mut buffer, len)).unwrap_or_else(|error| abort(&error.to_string()));
        buffer.fill(0);
        // Otherwise the compiler would drop writes that nothing reads.
        std::hint::black_box(&mut buffer);
        self.0.borrow_mut().0 = Some(app);
    }
}

pub(crate) fn initialize() {
    // Unless something calls the constructors, the linker has every handler run them, and the destructors too.
    #[cfg(target_os = "wasi")]
    {
        unsafe extern "C" {
            safe fn __wasm_call_ctors();
        }
        __wasm_call_ctors();
    }
    // A panic fails the turn, and this makes its message the reason that is given.
    std::panic::set_hook(Box::new(|panic| abort(&panic.to_string())));
}

fn abort(message: &str) -> ! {
    // SAFETY: the host only reads the string.
    unsafe { sys::abort(message.as_ptr(), message.len()) }
}

pub(crate) fn payload(buffer: &mut Vec<u8>, len: usize) -> &[u8] {
    if buffer.len() < len {
        buffer.resize(len, 0);
    }
    // SAFETY: the host writes at most `len` bytes, which the buffer has.
    unsafe { sys::payload(buffer.as_mut_ptr(), len) };
    &buffer[..len]
}
