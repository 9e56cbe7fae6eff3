//! Transient outputs, and why a client has left.

use crate::{Client, Error, checked};

#[link(wasm_import_module = "statite_v1")]
unsafe extern "C" {
    fn send_transient(client: u32, track: u32, dependent: u32, payload: *const u8, len: usize) -> i32;
    fn broadcast_transient(track: u32, dependent: u32, payload: *const u8, len: usize) -> i32;
}

/// An output of up to 1 MiB that a slow or absent client simply misses. It reaches only clients that have asked for its
/// track. Needs `output`.
///
/// ```ignore
/// Transient::on(VIDEO).dependent(!is_key_frame).broadcast(frame)?;
/// ```
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Transient {
    track: u32,
    is_dependent: bool,
}

impl Transient {
    /// Tracks are numbered from 0 to 15. Each keeps its order, and gets an equal share of a slow link.
    pub const fn on(track: u32) -> Self {
        Self { track, is_dependent: false }
    }

    /// A client gets a dependent output only if it got the one before it on the track.
    pub const fn dependent(self, is_dependent: bool) -> Self {
        Self { is_dependent, ..self }
    }

    pub fn send(self, to: Client, payload: impl AsRef<[u8]>) -> Result<(), Error> {
        let (payload, dependent) = (payload.as_ref(), self.is_dependent.into());
        // SAFETY: the host only reads the slice.
        checked(unsafe { send_transient(to.0, self.track, dependent, payload.as_ptr(), payload.len()) })
            .map(drop)
    }

    pub fn broadcast(self, payload: impl AsRef<[u8]>) -> Result<(), Error> {
        let (payload, dependent) = (payload.as_ref(), self.is_dependent.into());
        // SAFETY: the host only reads the slice.
        checked(unsafe { broadcast_transient(self.track, dependent, payload.as_ptr(), payload.len()) })
            .map(drop)
    }
}

/// Why a client has left. After any but the first, it can only join again as a new stream, or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// It has been silent for 2 s, and may return. Its outputs are kept meanwhile.
    Away,
    /// It has been away for longer than the manifest's `client_expiry`.
    Expired,
    /// It left too much output unconfirmed.
    FellBehind,
    /// An operator has barred it.
    Barred,
}

impl From<u32> for Departure {
    fn from(why: u32) -> Self {
        match why {
            0 => Self::Away,
            1 => Self::Expired,
            2 => Self::FellBehind,
            _ => Self::Barred,
        }
    }
}
