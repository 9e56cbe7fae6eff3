//! The connections of each client: at most one that the session serves, and for each of its tokens a newer one that waits.
//!
//! Only the session can say whether a new connection fits, so the one that is served stays until then. It must be told
//! here, since a host answers a station's client only on the connection that spoke last.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use statite_client::Credential;
use statite_net::Identity;

use crate::messages::{Code, Fault};

const MAX_HEADSETS: usize = 256;

#[derive(Default)]
pub(crate) struct Registry(Mutex<Connections>);

#[derive(Default)]
struct Connections {
    last_number: u64,
    /// By the whole token, secret included, so that one which is forged or has expired disturbs nobody.
    opened: Newest<String>,
    served: Newest<Identity>,
}

/// The number of each key's newest connection, for as long as a [`Registration`] holds it.
struct Newest<K>(Vec<(K, Weak<AtomicU64>)>);

pub(crate) struct Registration {
    number: u64,
    newest_opened: Arc<AtomicU64>,
    newest_served: Arc<AtomicU64>,
    was_served: bool,
}

impl Registry {
    /// Returns nothing if the terminal is full.
    pub fn take(&self, token: &Credential) -> Option<Registration> {
        let mut all = self.0.lock();
        let (newest_opened, newest_served) =
            (all.opened.of(token.to_string())?, all.served.of(token.identity())?);
        all.last_number += 1;
        newest_opened.store(all.last_number, Relaxed);
        Some(Registration { number: all.last_number, newest_opened, newest_served, was_served: false })
    }
}

impl<K> Default for Newest<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: PartialEq> Newest<K> {
    /// Returns nothing if there is no room for another key.
    fn of(&mut self, key: K) -> Option<Arc<AtomicU64>> {
        self.0.retain(|(_, number)| number.strong_count() > 0);
        let known = self.0.iter().find(|(it, _)| *it == key).and_then(|(_, number)| number.upgrade());
        if known.is_some() || self.0.len() >= MAX_HEADSETS {
            return known;
        }
        let number = Arc::default();
        self.0.push((key, Arc::downgrade(&number)));
        Some(number)
    }
}

impl Registration {
    pub fn mark_served(&mut self) {
        if self.check().is_ok() {
            self.newest_served.fetch_max(self.number, Relaxed);
            self.was_served = true;
        }
    }

    /// Fails once another connection has taken this one's place.
    pub fn check(&self) -> Result<(), Fault> {
        let is_newer = |newest: &AtomicU64| newest.load(Relaxed) > self.number;
        match (self.was_served, is_newer(&self.newest_served)) {
            (true, true) => {
                Err(Code::Displaced.because("the session serves a newer connection of this client"))
            }
            (false, is_overtaken) if is_overtaken || is_newer(&self.newest_opened) => {
                Err(Code::Unavailable.because("a newer connection has opened for this client"))
            }
            _ => Ok(()),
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
    fn another_token_of_the_client_ends_connections_only_once_it_is_served() {
        let (key, registry) = (ClusterKey::generate(), Registry::default());
        let [mut served, waiting, mut newest] = [(); 3].map(|()| registry.take(&key.operator()).unwrap());
        served.mark_served();
        assert_eq!([&served, &waiting, &newest].map(ending), [None; 3]);
        newest.mark_served();
        assert_eq!(
            [&served, &waiting, &newest].map(ending),
            [Some(Code::Displaced), Some(Code::Unavailable), None]
        );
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
