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
pub(crate) struct Registry(Mutex<HashMap<String, Weak<Registration>>>);

#[derive(Default)]
pub(crate) struct Registration {
    displaced: AtomicBool,
}

impl Registry {
    /// Returns nothing if the terminal is full.
    pub fn take(&self, token: &Credential) -> Option<Arc<Registration>> {
        let (registration, mut registry) = (Arc::new(Registration::default()), self.0.lock());
        registry.retain(|_, registration| registration.strong_count() > 0);
        if registry.len() >= MAX_HEADSETS && !registry.contains_key(&token.to_string()) {
            return None;
        }
        if let Some(earlier) =
            registry.insert(token.to_string(), Arc::downgrade(&registration)).and_then(|s| s.upgrade())
        {
            earlier.displaced.store(true, Ordering::Relaxed);
        }
        Some(registration)
    }
}

impl Registration {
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
        let (key, registry) = (ClusterKey::generate(), Registry::default());
        let tokens: Vec<_> = (0..=MAX_HEADSETS).map(|_| key.operator()).collect();
        let mut taken: Vec<_> = tokens.iter().map_while(|token| registry.take(token)).collect();
        assert_eq!(taken.len(), MAX_HEADSETS);

        let _again = registry.take(&tokens[0]).unwrap();
        assert!(taken[0].is_displaced());
        taken.pop();
        assert!(registry.take(&tokens[MAX_HEADSETS]).is_some());
    }
}
