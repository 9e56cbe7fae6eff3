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
        let owed = present.filter(|&(client, account)| {
            clients.unconfirmed(client) > 0 || account.last_late_failure().is_some()
        });
        Self(owed.map(|(client, _)| (client, now)).collect())
    }

    /// For while the source cannot serve clients, so that their silence says nothing of them.
    pub fn restart_waits(&mut self, now: Time) {
        self.0.values_mut().for_each(|heard_at| *heard_at = now);
    }

    pub fn awaited(&self, now: Time) -> impl Iterator<Item = ClientId> {
        self.0
            .iter()
            .filter(move |&(_, &heard_at)| now.since(heard_at) <= AWAY_AFTER)
            .map(|(&client, _)| client)
    }

    pub fn are_done(&mut self, now: Time, clients: &Clients, local_clients: &LocalClients) -> bool {
        for (&client, local_client) in local_clients {
            let hello = &local_client.hello;
            if hello.is_collecting(clients, client) {
                self.0.insert(client, now);
            } else if hello.may_lack_a_late_failure(clients, client)
                || hello.has_unrepeated_inputs(clients, client)
            {
                // Perhaps no hello will ever show that it has caught up, so hellos do not prolong this wait.
                self.0.entry(client).or_insert(now);
            } else {
                self.0.remove(&client);
            }
        }
        // One that has been given up is not waited for again, unless it returns.
        self.0.retain(|client, heard_at| {
            now.since(*heard_at) <= AWAY_AFTER || local_clients.contains_key(client)
        });
        self.awaited(now).next().is_none()
    }
}
