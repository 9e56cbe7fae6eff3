//! What a client needs of the station that it runs in.

use std::os::fd::BorrowedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use statite_net::{Credential, Slot, Waker};
use statite_protocol::SessionId;
use statite_protocol::wire::{Released, Shown, Unreleased};

use crate::Arrival;

/// A station's clients share its connections to hosts.
pub trait LocalStation: Send + Sync {
    /// It opens those connections.
    fn credential(&self) -> Credential;

    /// Whether hosts reject that credential.
    fn is_rejected(&self) -> bool;

    /// Takes these messages. Each is put into `outlet` once it may be shown, which may be at once or never.
    ///
    /// Returns whether the caller is to call again, with or without messages, when [`link`](Self::link) can be read.
    fn hold(&self, outlet: &Arc<Outlet>, messages: &mut Vec<(SessionId, Slot, Arrival, Unreleased)>) -> bool;

    /// The socket on which the site's other stations vouch.
    fn link(&self) -> BorrowedFd<'_>;
}

/// Where any of a station's threads leaves the messages that it has released for one transport's clients.
pub struct Outlet {
    pub(crate) released: Mutex<Vec<(Slot, Arrival, Shown, Released)>>,
    pub(crate) waker: Waker,
}

impl Outlet {
    /// Follow it with `wake`, once no lock is held.
    pub fn put(&self, slot: Slot, arrival: Arrival, shown: Shown, word: Released) {
        self.released.lock().push((slot, arrival, shown, word));
    }

    pub fn wake(&self) {
        self.waker.wake();
    }
}
