//! One connection per token. A headset that reconnects displaces what is left of its last connection,
//! which would otherwise compete with the new one for the hosts' answers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use statite_client::Credential;

const MAX_HEADSETS: usize = 256;

/// Keyed by the whole token, secret included, so that a forgery displaces nobody.
#[derive(Default)]
pub(crate) struct Seats(Mutex<HashMap<String, Weak<Seat>>>);

#[derive(Default)]
pub(crate) struct Seat {
    displaced: AtomicBool,
}

impl Seats {
    /// Returns nothing if the terminal is full.
    pub fn take(&self, token: &Credential) -> Option<Arc<Seat>> {
        let (seat, mut seats) = (Arc::new(Seat::default()), self.0.lock());
        seats.retain(|_, seat| seat.strong_count() > 0);
        if seats.len() >= MAX_HEADSETS && !seats.contains_key(&token.to_string()) {
            return None;
        }
        if let Some(earlier) =
            seats.insert(token.to_string(), Arc::downgrade(&seat)).and_then(|s| s.upgrade())
        {
            earlier.displaced.store(true, Ordering::Relaxed);
        }
        Some(seat)
    }
}

impl Seat {
    pub fn is_displaced(&self) -> bool {
        self.displaced.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use statite_client::ClusterKey;

    use super::*;

    #[test]
    fn a_full_terminal_still_lets_its_headsets_reconnect() {
        let (key, seats) = (ClusterKey::generate(), Seats::default());
        let tokens: Vec<_> = (0..=MAX_HEADSETS).map(|_| key.operator()).collect();
        let mut taken: Vec<_> = tokens.iter().map_while(|token| seats.take(token)).collect();
        assert_eq!(taken.len(), MAX_HEADSETS);

        let _again = seats.take(&tokens[0]).unwrap();
        assert!(taken[0].is_displaced());
        taken.pop();
        assert!(seats.take(&tokens[MAX_HEADSETS]).is_some());
    }
}
