//! Handing an app's data to its next version. An app that is never upgraded needs none of this.

use std::io;

use crate::{App, sys};

/// Lets `statite session upgrade` move a session on from this version. Name it in the macro: `app!(Counter, export)`.
pub trait Export: App {
    /// Writes all that the next version needs, in a format of the app's choosing.
    /// If this fails, so does the upgrade, and this version carries on.
    fn export(&self, data: &mut dyn io::Write) -> io::Result<()>;
}

/// Lets a session be upgraded to this version. Name it in the macro: `app!(Counter, import)`.
pub trait Import: App {
    /// Takes the place of [`App::start`], with what the running version exported. Timers that are set stay set, and
    /// effects that are unanswered are answered here. If this fails, the old version carries on.
    fn import(data: &[u8]) -> Result<Self, Box<dyn std::error::Error>>;
}

pub(crate) struct Exporter;

impl io::Write for Exporter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // SAFETY: the host only reads the slice.
        match unsafe { sys::export_data(bytes.as_ptr(), bytes.len()) } {
            0 => Ok(bytes.len()),
            _ => Err(io::Error::other("the data is more than the new version's memory can hold")),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
