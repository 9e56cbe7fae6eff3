//! A growable buffer that starts on a page boundary, as direct I/O demands.

use std::io;
use std::ops::{Deref, DerefMut};

pub(crate) const ALIGNMENT: usize = 4096;

#[derive(Default)]
pub(crate) struct Aligned {
    /// Never grows in place: a reallocation would move `start` off the boundary.
    storage: Vec<u8>,
    start: usize,
}

impl Aligned {
    pub fn zeroed(len: usize) -> Self {
        let mut buffer = Self::default();
        buffer.resize(len);
        buffer
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.reserve(self.len() + bytes.len());
        self.storage.extend_from_slice(bytes);
    }

    /// Cuts the buffer short, or fills it up with zeros.
    pub fn resize(&mut self, len: usize) {
        self.reserve(len);
        self.storage.resize(self.start + len, 0);
    }

    fn reserve(&mut self, len: usize) {
        if self.start + len <= self.storage.capacity() {
            return;
        }
        let mut storage = Vec::<u8>::with_capacity(len.max(2 * self.len()) + ALIGNMENT);
        let start = storage.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        storage.resize(start, 0);
        storage.extend_from_slice(self);
        *self = Self { storage, start };
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}

impl io::Write for Aligned {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.extend(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
