//! What a tombstone keeps so that a client which returns after a close is told whether it has all its outputs.

use serde::{Deserialize, Serialize};

use super::Clients;
use crate::{ClientId, Ending, Seq};

/// A tombstone is kept for good, and travels in one message.
const MOST_LISTED: usize = 64;
/// More outputs than any client has.
const UNKNOWN: Seq = Seq(u64::MAX);

/// The last output of each client that may lack some. `None` if that is not known, or too many do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undelivered(Option<Vec<(ClientId, Seq)>>);

impl Undelivered {
    pub(crate) fn of(clients: &Clients) -> Self {
        let owed = clients.with_expected().filter_map(|(client, account)| {
            let outputs = clients.outputs(account);
            // A report that an acknowledged input failed counts as an output, and no hello shows that it has arrived.
            let may_lack_a_report = account.last_late_failure().is_some();
            let last = if may_lack_a_report { UNKNOWN } else { outputs.last() };
            (last > outputs.settled()).then_some((client, last))
        });
        // Their outputs were deleted, and are no longer counted.
        let removed = clients.removed().map(|client| (client, UNKNOWN));
        let listed: Vec<_> = owed.chain(removed).take(MOST_LISTED + 1).collect();
        Self((listed.len() <= MOST_LISTED).then_some(listed))
    }

    /// How the close has ended for a client that has this many outputs.
    pub(crate) fn ending(&self, client: ClientId, outputs: Seq) -> Ending {
        let lacks_some = |&(listed, last): &(ClientId, Seq)| listed == client && outputs < last;
        let has_all = self.0.as_ref().is_some_and(|listed| !listed.iter().any(lacks_some));
        if has_all { Ending::Closed } else { Ending::Discarded }
    }
}
