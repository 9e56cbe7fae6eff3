//! The connections of each token: at most one that the session serves, and a newer one that waits to be served.
//!
//! Only the session can say whether a new connection fits, so the one that is served stays until then.

use std::collections::HashMap;

use parking_lot::Mutex;
use statite_client::Credential;

use crate::messages::{Code, Fault};

const MAX_HEADSETS: usize = 256;

#[derive(Default)]
pub(crate) struct Registry(Mutex<Tokens>);

#[derive(Default)]
struct Tokens {
    /// Keyed by the whole token, secret included, so that a forgery disturbs nobody.
    connections: HashMap<String, Connections>,
    last_number: u64,
}

#[derive(Default, PartialEq)]
struct Connections {
    served: Option<u64>,
    waiting: Option<u64>,
}

pub(crate) struct Registration<'a> {
    registry: &'a Registry,
    token: String,
    number: u64,
    was_served: bool,
}

impl Registry {
    /// Returns nothing if the terminal is full.
    pub fn take(&self, token: &Credential) -> Option<Registration<'_>> {
        let (token, mut tokens) = (token.to_string(), self.0.lock());
        if tokens.connections.len() >= MAX_HEADSETS && !tokens.connections.contains_key(&token) {
            return None;
        }
        tokens.last_number += 1;
        let number = tokens.last_number;
        tokens.connections.entry(token.clone()).or_default().waiting = Some(number);
        Some(Registration { registry: self, token, number, was_served: false })
    }
}

impl Registration<'_> {
    pub fn mark_served(&mut self) {
        if let Some(connections) = self.registry.0.lock().connections.get_mut(&self.token)
            && connections.waiting == Some(self.number)
        {
            (connections.served, self.was_served) = (connections.waiting.take(), true);
        }
    }

    /// Fails once another connection has taken this one's place.
    pub fn check(&self) -> Result<(), Fault> {
        let tokens = self.registry.0.lock();
        match tokens.connections.get(&self.token) {
            Some(it) if [it.served, it.waiting].contains(&Some(self.number)) => Ok(()),
            _ if self.was_served => Err(Code::Displaced.because("a newer connection holds this token")),
            _ => Err(Code::Unavailable.because("another connection is opening with this token")),
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut tokens = self.registry.0.lock();
        let Some(connections) = tokens.connections.get_mut(&self.token) else { return };
        connections.served.take_if(|number| *number == self.number);
        connections.waiting.take_if(|number| *number == self.number);
        if *connections == Connections::default() {
            tokens.connections.remove(&self.token);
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
