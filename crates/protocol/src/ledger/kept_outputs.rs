//! The outputs that a closed session keeps for a recipient which left without confirming them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Holder, Ledger};
use crate::ClientId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Keeping {
    /// The process whose recipient left. The time begins again only for another.
    pub holder: Holder,
    /// Only time in which the recipient could have returned is taken off.
    pub left: Duration,
}

impl Ledger {
    /// The clients for whose outputs a closed session must stay.
    pub(crate) fn kept_clients(&self) -> impl Iterator<Item = ClientId> {
        let kept = self.kept.iter().filter(|(_, it)| !it.left.is_zero());
        kept.map(|(&client, _)| client).filter(|&client| self.clients.unconfirmed(client) > 0)
    }
}
