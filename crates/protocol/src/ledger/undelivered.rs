//! What a tombstone keeps so that a client which returns after a close is told whether it has all its outputs and
//! acknowledgements.

use serde::{Deserialize, Serialize};

use super::Clients;
use crate::{ClientId, Ending, Seq};

/// A tombstone is kept for good, and travels in one message.
const MOST_LISTED: usize = 1024;

/// Each client that may lack something. `None` if that is not known, or too many do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undelivered(Option<Vec<Owed>>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Owed {
    client: ClientId,
    /// `None` if the client may lack something however many outputs it has had. Zero if it can lack none.
    last_output: Option<Seq>,
    /// The log does not say which acknowledgements have arrived. Each also brings the report of its input's failure.
    /// Earlier releases stored the last input that failed.
    last_input: Seq,
}

impl Undelivered {
    pub(crate) fn of(clients: &Clients) -> Self {
        let owed = clients.with_expected().filter_map(|(client, account)| {
            let outputs = clients.outputs(account);
            // No hello shows that the report of an acknowledged input's failure has arrived.
            let may_lack_a_report = account.last_late_failure().is_some() || account.has_unfinished_inputs();
            let has_all = outputs.last() <= outputs.settled() && account.failed.is_empty();
            let last_output = (!may_lack_a_report).then(|| if has_all { Seq(0) } else { outputs.last() });
            let may_lack_some = last_output != Some(Seq(0)) || account.inputs > Seq(0);
            may_lack_some.then_some(Owed { client, last_output, last_input: account.inputs })
        });
        // Their outputs were deleted, and are no longer counted.
        let removed = clients.removed().map(|client| Owed {
            client,
            last_output: None,
            last_input: clients.saved_through(client),
        });
        let listed: Vec<_> = owed.chain(removed).take(MOST_LISTED + 1).collect();
        Self((listed.len() <= MOST_LISTED).then_some(listed))
    }

    pub(crate) fn owes_no_output(&self) -> bool {
        self.0.as_ref().is_some_and(|listed| listed.iter().all(|it| it.last_output == Some(Seq(0))))
    }

    /// How many of the session's `total` inputs are not listed, and so could be any client's.
    pub(crate) fn unlisted_inputs(&self, total: u64) -> u64 {
        self.0.iter().flatten().fold(total, |left, it| left.saturating_sub(it.last_input.0))
    }

    /// How the close has ended for a client that has had so many acknowledgements and outputs.
    pub(crate) fn ending(
        &self,
        client: ClientId,
        acknowledged: Seq,
        outputs: Seq,
        unlisted_inputs: u64,
    ) -> Ending {
        let lacks_some = |it: &Owed| {
            it.client == client
                && (it.last_output.is_none_or(|last| outputs < last)
                    || acknowledged < it.last_input + unlisted_inputs)
        };
        let has_all = self.0.as_ref().is_some_and(|listed| !listed.iter().any(lacks_some));
        if has_all && acknowledged >= Seq(unlisted_inputs) { Ending::Closed } else { Ending::Discarded }
    }
}
