//! What is kept of clients apart from their accounts, and how that is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Departed, Removal};
use crate::{ClientId, Seq};

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct FormerClients {
    pub departed: BTreeMap<ClientId, Departed>,
    /// Each client's last input in the state from which this session was restored, until it joins this one.
    pub restored: BTreeMap<ClientId, Seq>,
    /// The tickets of unfinished inputs that no account has: they came before a restore, or their client has departed.
    pub tickets: BTreeSet<(ClientId, u64)>,
}

/// All are stored as one map, in which a client may come more than once. Earlier versions have `departed` alone in its
/// place, and their migration goes by the names of [`Departed`].
#[derive(Serialize, Deserialize)]
struct Row {
    /// A ticket, or else the client's last input.
    #[serde(rename = "inputs")]
    number: u64,
    #[serde(rename = "why")]
    kind: Kind,
    sender: Option<[u8; 4]>,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    Expired,
    FellBehind,
    Barred,
    Restored,
    Ticket,
}

impl Serialize for FormerClients {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let departed = self.departed.iter().map(|(&client, it)| {
            let kind = match it.why {
                Removal::Expired => Kind::Expired,
                Removal::FellBehind => Kind::FellBehind,
                Removal::Barred => Kind::Barred,
            };
            (client, Row { number: it.inputs.0, kind, sender: it.sender })
        });
        let row = |number, kind| Row { number, kind, sender: None };
        let restored = self.restored.iter().map(|(&client, &inputs)| (client, row(inputs.0, Kind::Restored)));
        let tickets = self.tickets.iter().map(|&(client, ticket)| (client, row(ticket, Kind::Ticket)));
        serializer.collect_map(departed.chain(restored).chain(tickets))
    }
}

impl<'de> Deserialize<'de> for FormerClients {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Rows)
    }
}

struct Rows;

impl<'de> Visitor<'de> for Rows {
    type Value = FormerClients;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a map of former clients")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut rows: A) -> Result<FormerClients, A::Error> {
        let mut all = FormerClients::default();
        while let Some((client, Row { number, kind, sender })) = rows.next_entry()? {
            let why = match kind {
                Kind::Expired => Removal::Expired,
                Kind::FellBehind => Removal::FellBehind,
                Kind::Barred => Removal::Barred,
                Kind::Restored => {
                    all.restored.insert(client, Seq(number));
                    continue;
                }
                Kind::Ticket => {
                    all.tickets.insert((client, number));
                    continue;
                }
            };
            all.departed.insert(client, Departed { inputs: Seq(number), why, sender });
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Clients, Handling, wire};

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

    #[test]
    fn earlier_bases_have_the_same_bytes_and_a_client_can_be_in_both_maps() {
        let reasons = [Removal::Expired, Removal::FellBehind, Removal::Barred];
        let departed = reasons.map(|why| Departed { inputs: Seq(300), why, sender: Some([7; 4]) });
        let mut all =
            FormerClients { departed: (1..).map(ClientId).zip(departed).collect(), ..<_>::default() };
        assert_eq!(wire::encode(&all), wire::encode(&all.departed));
        all.restored.insert(ClientId(2), Seq(9));
        all.tickets.extend([0, u64::MAX].map(|ticket| (ClientId(2), ticket)));
        assert_eq!(wire::decode::<FormerClients>(&wire::encode(&all)).unwrap(), all);
    }
}
