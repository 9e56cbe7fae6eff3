//! One host's notice to another that its key is retired.
//!
//! A refusal shuts a host out only if two hosts make it, since anybody can end a handshake. A notice comes from a host that
//! has proved a credential of a later key, so one is enough.

use statite_net::{Endpoint, Identity, ProcessId};

use super::Gossip;

impl Gossip {
    /// Nothing is sent unless `host` turns out to claim a retired key.
    pub(super) fn tell_of_retirement(&mut self, host: ProcessId, endpoint: &Endpoint) {
        if self.credential_problem.is_none() {
            let credential = self.configurator.credential.lock().clone();
            let (bind, instance) = (Some(endpoint.local_address()), Some(endpoint.instance()));
            self.retirement_notices.send(host, &self.cluster, &credential, bind, instance);
        }
    }

    /// Whether `host` is connected with a credential of another key than this configuration's first.
    pub(super) fn is_renewed(&self, host: ProcessId, endpoint: &Endpoint) -> bool {
        let first = self.cluster.file.authority.fingerprint();
        let mut own = endpoint.certificates().filter(|it| it.identity == Identity::Host(host));
        own.any(|it| it.issuer.is_some_and(|issuer| issuer != first))
    }
}
