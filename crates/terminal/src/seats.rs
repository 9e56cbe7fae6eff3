//! One connection per token. A headset that reconnects displaces what is left of its last connection,
//! which would otherwise compete with the new one for the hosts' answers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use statite_client::Credential;

/// Keyed by the whole token, secret included, so that a forgery displaces nobody.
#[derive(Default)]
pub(crate) struct Seats(Mutex<HashMap<String, Weak<Seat>>>);

#[derive(Default)]
pub(crate) struct Seat {
    displaced: AtomicBool,
}

impl Seats {
    pub fn take(&self, token: &Credential) -> Arc<Seat> {
        let (seat, mut seats) = (Arc::new(Seat::default()), self.0.lock());
        seats.retain(|_, seat| seat.strong_count() > 0);
        if let Some(earlier) =
            seats.insert(token.to_string(), Arc::downgrade(&seat)).and_then(|s| s.upgrade())
        {
            earlier.displaced.store(true, Ordering::Relaxed);
        }
        seat
    }
}

impl Seat {
    pub fn is_displaced(&self) -> bool {
        self.displaced.load(Ordering::Relaxed)
    }
}
