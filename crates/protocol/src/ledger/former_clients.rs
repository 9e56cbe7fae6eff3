//! What is kept of clients apart from their accounts, and how that is stored.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Departed, Removal};
use crate::{ClientId, Seq};

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct FormerClients {
    pub departed: BTreeMap<ClientId, Departed>,
    /// Each client's last input in the state from which this session was restored, until it joins this one.
    pub restored: BTreeMap<ClientId, Seq>,
}

/// Both maps are stored as one list, which without a restore has the bytes of `departed` alone, as in earlier bases.
type Row = (ClientId, Seq, Kind, Option<[u8; 4]>);

#[derive(Serialize, Deserialize)]
enum Kind {
    Expired,
    FellBehind,
    Barred,
    Restored,
}

impl Serialize for FormerClients {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let departed = self.departed.iter().map(|(&client, it)| {
            let kind = match it.why {
                Removal::Expired => Kind::Expired,
                Removal::FellBehind => Kind::FellBehind,
                Removal::Barred => Kind::Barred,
            };
            (client, it.inputs, kind, it.sender)
        });
        let restored = self.restored.iter().map(|(&client, &inputs)| (client, inputs, Kind::Restored, None));
        departed.chain(restored).collect::<Vec<Row>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FormerClients {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut all = Self::default();
        for (client, inputs, kind, sender) in Vec::<Row>::deserialize(deserializer)? {
            let why = match kind {
                Kind::Expired => Removal::Expired,
                Kind::FellBehind => Removal::FellBehind,
                Kind::Barred => Removal::Barred,
                Kind::Restored => {
                    all.restored.insert(client, inputs);
                    continue;
                }
            };
            all.departed.insert(client, Departed { inputs, why, sender });
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire;

    #[test]
    fn earlier_bases_have_the_same_bytes_and_a_client_can_be_in_both_maps() {
        let reasons = [Removal::Expired, Removal::FellBehind, Removal::Barred];
        let departed = reasons.map(|why| Departed { inputs: Seq(300), why, sender: Some([7; 4]) });
        let mut all =
            FormerClients { departed: (1..).map(ClientId).zip(departed).collect(), ..<_>::default() };
        assert_eq!(wire::encode(&all), wire::encode(&all.departed));
        all.restored.insert(ClientId(2), Seq(9));
        assert_eq!(wire::decode::<FormerClients>(&wire::encode(&all)).unwrap(), all);
    }
}
