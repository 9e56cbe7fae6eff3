//! The clients that are in touch with this host, and what their hellos said.

use std::collections::BTreeMap;

use super::{Member, SealKey};
use crate::timing::{COMPLAINT_LIFE, HELLO_LIFE};
use crate::wire::Hello;
use crate::{ClientId, StationId, Time};

/// Beyond this many, a hello is kept only if its client is known to have been served.
const MAX_LOCAL_CLIENTS: usize = 1024;

pub(crate) type LocalClients = BTreeMap<ClientId, LocalClient>;

/// A client that is in touch with this host.
pub(crate) struct LocalClient {
    pub hello: Hello,
    pub at: Time,
    /// The station that holds its connection, and so notes what it is sent.
    pub station: Option<StationId>,
    pub answered: bool,
    /// The client has been told that the recovered log is unconfirmed. Its hello must still be answered after the
    /// confirmation.
    pub warned: bool,
    /// The nonce of a process with this token that has just said that it is not served, and when. Only that process
    /// can withdraw the complaint. Otherwise the hellos of a second process with the token would hide it.
    pub complaint: Option<(u64, Time)>,
}

impl Member {
    pub fn local_clients(&self) -> &LocalClients {
        &self.local_clients
    }

    /// Whether some client says that the source is not serving it.
    pub fn hears_complaint(&self) -> bool {
        self.local_clients.values().any(|local_client| local_client.complaint.is_some())
    }

    /// Has every local client's hello answered again.
    pub fn reopen_hellos(&mut self) {
        self.local_clients.values_mut().for_each(|local_client| local_client.answered = false);
    }

    pub fn on_goodbye(&mut self, client: ClientId) {
        self.local_clients.remove(&client);
    }

    pub fn on_hello(&mut self, now: Time, client: ClientId, hello: Hello, station: Option<StationId>) {
        let has_room =
            self.local_clients.len() < MAX_LOCAL_CLIENTS || self.local_clients.contains_key(&client);
        let is_known = || self.ledger().is_some_and(|ledger| ledger.clients.get(client).is_some());
        // A recovered log may have lost the joining of a client that must be heard.
        if has_room || is_known() || SealKey::of(&self.consensus.spec).proves(client, &hello) {
            let stands = |&(by, at): &(u64, Time)| by != hello.holder.nonce && now.since(at) < COMPLAINT_LIFE;
            let anothers = self
                .local_clients
                .get(&client)
                .and_then(|local_client| local_client.complaint)
                .filter(stands);
            let complaint = hello.unserved.then_some((hello.holder.nonce, now)).or(anothers);
            self.local_clients.insert(
                client,
                LocalClient { hello, at: now, station, answered: false, warned: false, complaint },
            );
        }
    }

    pub fn forget_absent_local_clients(&mut self, now: Time) {
        self.local_clients.retain(|_, local_client| now.since(local_client.at) < HELLO_LIFE);
    }
}
