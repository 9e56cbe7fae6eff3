//! The connections of each token: at most one that the session serves, and a newer one that waits to be served.
//!
//! Only the session can say whether a new connection fits, so the one that is served stays until then.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use statite_client::Credential;

use crate::messages::{Code, Fault};

const MAX_HEADSETS: usize = 256;

/// Keyed by the whole token, secret included, so that a forgery disturbs nobody.
#[derive(Default)]
pub(crate) struct Registry(Mutex<HashMap<String, Weak<Mutex<Connections>>>>);

#[derive(Default)]
struct Connections {
    served: Option<u64>,
    waiting: Option<u64>,
    last_number: u64,
}

pub(crate) struct Registration {
    connections: Arc<Mutex<Connections>>,
    number: u64,
    was_served: bool,
}

impl Registry {
    /// Returns nothing if the terminal is full.
    pub fn take(&self, token: &Credential) -> Option<Registration> {
        let (token, mut tokens) = (token.to_string(), self.0.lock());
        tokens.retain(|_, connections| connections.strong_count() > 0);
        if tokens.len() >= MAX_HEADSETS && !tokens.contains_key(&token) {
            return None;
        }
        let connections = tokens.get(&token).and_then(Weak::upgrade).unwrap_or_default();
        tokens.insert(token, Arc::downgrade(&connections));
        let mut held = connections.lock();
        held.last_number += 1;
        held.waiting = Some(held.last_number);
        Some(Registration { connections: connections.clone(), number: held.last_number, was_served: false })
    }
}

impl Registration {
    pub fn mark_served(&mut self) {
        let mut connections = self.connections.lock();
        if connections.waiting == Some(self.number) {
            (connections.served, self.was_served) = (connections.waiting.take(), true);
        }
    }

    /// Fails once another connection has taken this one's place.
    pub fn check(&self) -> Result<(), Fault> {
        match &*self.connections.lock() {
            it if [it.served, it.waiting].contains(&Some(self.number)) => Ok(()),
            _ if self.was_served => Err(Code::Displaced.because("a newer connection holds this token")),
            _ => Err(Code::Unavailable.because("another connection is opening with this token")),
        }
    }
}

#[cfg(test)]
mod tests {
    use statite_client::ClusterKey;

    use super::*;

    fn ending(registration: &Registration) -> Option<Code> {
        registration.check().err().map(|fault| fault.code)
    }

    #[test]
    fn a_full_terminal_still_lets_its_headsets_reconnect() {
        let (key, registry) = (ClusterKey::generate(), Registry::default());
        let tokens: Vec<_> = (0..=MAX_HEADSETS).map(|_| key.operator()).collect();
        let mut taken: Vec<_> = tokens.iter().map_while(|token| registry.take(token)).collect();
        assert_eq!(taken.len(), MAX_HEADSETS);
        taken[0].mark_served();

        let mut again = registry.take(&tokens[0]).unwrap();
        again.mark_served();
        assert_eq!(ending(&taken[0]), Some(Code::Displaced));
        taken.pop();
        assert!(registry.take(&tokens[MAX_HEADSETS]).is_some());
    }

    #[test]
    fn a_connection_that_is_not_served_ends_none_for_good() {
        let (token, registry) = (ClusterKey::generate().operator(), Registry::default());
        let [mut served, waiting, newest] = [true, false, false].map(|is_served| {
            let mut registration = registry.take(&token).unwrap();
            if is_served {
                registration.mark_served();
            }
            registration
        });
        served.mark_served();
        assert_eq!([&served, &waiting, &newest].map(ending), [None, Some(Code::Unavailable), None]);
    }
}
