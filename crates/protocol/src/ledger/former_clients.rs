//! What is kept of clients apart from their accounts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Departed;
use crate::{ClientId, Seq};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FormerClients {
    pub departed: BTreeMap<ClientId, Departed>,
    /// Each client's last input in the state from which this session was restored, until it joins this one.
    pub restored: BTreeMap<ClientId, Seq>,
    /// The tickets of unfinished inputs that no account has: they came before a restore, or their client has departed.
    pub tickets: BTreeSet<(ClientId, u64)>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Clients, Handling, Removal};

    #[test]
    fn a_ticket_outlasts_its_client_and_a_restore_until_it_is_ended() {
        let (mut clients, client) = (Clients::default(), ClientId(1));
        clients.join(client);
        clients.note_handling(&Handling::Continues { client, ticket: 1 });
        clients.remove(client, Removal::Expired);
        clients.note_handling(&Handling::Continues { client, ticket: 2 });
        let mut clients = clients.expected_after_restore();
        assert_eq!(clients.tickets().count(), 2);
        clients.note_handling(&Handling::Ended { client, ticket: 1, failure: None });
        assert_eq!(Vec::from_iter(clients.tickets()), [(client, 2)]);
    }
}
