//! The clients that a close waits for, because they are still collecting their outputs.

use std::collections::BTreeMap;

use crate::member::LocalClients;
use crate::timing::AWAY_AFTER;
use crate::{ClientId, Clients, Time};

/// When each was last known to lack outputs. A client that has not been heard for a moment, or not yet by a new source,
/// is still connected.
pub(super) struct Collectors(BTreeMap<ClientId, Time>);

impl Collectors {
    pub fn new(now: Time, clients: &Clients) -> Self {
        let present = clients.iter().filter(|(_, account)| account.away_since.is_none());
        let owed = present.filter(|&(client, _)| clients.unconfirmed(client) > 0);
        Self(owed.map(|(client, _)| (client, now)).collect())
    }

    pub fn update(&mut self, now: Time, clients: &Clients, local_clients: &LocalClients) {
        for (&client, local_client) in local_clients {
            if local_client.hello.lacks_outputs(clients, client) {
                self.0.insert(client, now);
            } else {
                self.0.remove(&client);
            }
        }
    }

    /// Silence counts only while the source could have served a client.
    pub fn are_done(&self, now: Time, serving_since: Option<Time>) -> bool {
        let since = serving_since.unwrap_or(now);
        self.0.values().all(|&heard_at| now.since(heard_at.max(since)) > AWAY_AFTER)
    }
}
