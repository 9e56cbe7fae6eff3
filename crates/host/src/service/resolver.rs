//! Remembers a service's addresses. Looking them up can take longer than a whole lease, and the HTTP client asks
//! for them before every request.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ureq::Error;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::NextTimeout;

use super::gate;

/// A service that moves to another address is found there after this long.
const REMEMBER_FOR: Duration = Duration::from_secs(10);

/// For an agent that calls one service only.
#[derive(Debug)]
pub(super) struct RememberingResolver<R> {
    inner: R,
    found: Mutex<Option<(ResolvedSocketAddrs, Instant)>>,
}

impl<R> RememberingResolver<R> {
    pub fn new(inner: R) -> Self {
        Self { inner, found: Mutex::new(None) }
    }
}

impl<R: Resolver> Resolver for RememberingResolver<R> {
    fn resolve(&self, uri: &Uri, config: &Config, _: NextTimeout) -> Result<ResolvedSocketAddrs, Error> {
        let mut found = self.found.lock();
        if let Some((addresses, _)) = found.as_ref().filter(|(_, at)| at.elapsed() < REMEMBER_FOR) {
            gate::note_addresses(addresses);
            return Ok(addresses.clone());
        }
        // An answer that is too late for this call serves the next, so only the system's own timeout applies.
        let addresses = self.inner.resolve(uri, config, NextTimeout::default())?;
        *found = Some((addresses.clone(), Instant::now()));
        gate::note_addresses(&addresses);
        Ok(addresses)
    }
}
