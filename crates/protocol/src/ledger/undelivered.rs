//! What a tombstone keeps so that a client which returns after a close is told whether it has all its outputs.

use serde::{Deserialize, Serialize};

use super::Clients;
use crate::{ClientId, Ending, Seq};

/// A tombstone is kept for good, and travels in one message.
const MOST_LISTED: usize = 64;

/// Each client that may lack something. `None` if that is not known, or too many do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undelivered(Option<Vec<Owed>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Owed {
    client: ClientId,
    /// `None` if the client may lack something however many outputs it has had.
    last_output: Option<Seq>,
    /// A report that an input failed counts as an output. It comes with that input's acknowledgement.
    last_failed_input: Seq,
}

impl Undelivered {
    pub(crate) fn of(clients: &Clients) -> Self {
        let owed = clients.with_expected().filter_map(|(client, account)| {
            let outputs = clients.outputs(account);
            // No hello shows that the report of an acknowledged input's failure has arrived.
            let may_lack_a_report = account.last_late_failure().is_some() || account.has_unfinished_inputs();
            let last_output = (!may_lack_a_report).then(|| outputs.last());
            let last_failed_input = account.failed.back().map_or(Seq(0), |it| it.number);
            let may_lack_some =
                last_output.is_none_or(|it| it > outputs.settled()) || last_failed_input > Seq(0);
            may_lack_some.then_some(Owed { client, last_output, last_failed_input })
        });
        // Their outputs were deleted, and are no longer counted.
        let removed =
            clients.removed().map(|client| Owed { client, last_output: None, last_failed_input: Seq(0) });
        let listed: Vec<_> = owed.chain(removed).take(MOST_LISTED + 1).collect();
        Self((listed.len() <= MOST_LISTED).then_some(listed))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.as_ref().is_some_and(Vec::is_empty)
    }

    /// How the close has ended for a client that has had so many acknowledgements and outputs.
    pub(crate) fn ending(&self, client: ClientId, acknowledged: Seq, outputs: Seq) -> Ending {
        let lacks_some = |it: &Owed| {
            it.client == client
                && (it.last_output.is_none_or(|last| outputs < last) || acknowledged < it.last_failed_input)
        };
        let has_all = self.0.as_ref().is_some_and(|listed| !listed.iter().any(lacks_some));
        if has_all { Ending::Closed } else { Ending::Discarded }
    }
}
