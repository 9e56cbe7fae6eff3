//! How a client that has expired or fallen behind can join afresh.
//!
//! Its inputs carry on from the last that was run. Its outputs skip one number, which stands for all that the app sent
//! after the removal. So no number gets a second value, and no record from before can pass for a current one.

use serde::{Deserialize, Serialize};

use super::Removal;
use crate::Seq;

/// Where a removed client's outputs had got to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndedStream {
    pub confirmed: Seq,
    pub last: Seq,
    /// That of the last process to hold the token.
    pub generation: u32,
}

impl EndedStream {
    /// For a client that a release before version 6 removed, and kept none of this for. No stream can have got so far: it
    /// would take nine years at a million outputs a second. JavaScript's numbers are exact for 32 times as many.
    pub const UNRECORDED: Self = Self { confirmed: Seq(0), last: Seq(1 << 48), generation: 1 << 30 };

    /// The new stream's outputs follow this number.
    pub fn skipped(self) -> Seq {
        self.last.next()
    }
}

/// What a client lost by being removed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Missed {
    pub why: Removal,
    /// The last output that it is known to have confirmed. It may lack any later one, until it joined again.
    pub after: Seq,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientId, Clients, Holder};

    #[test]
    fn a_client_whose_stream_was_not_recorded_is_given_no_number_again() {
        let (mut clients, client) = (Clients::default(), ClientId(1));
        clients.join(client);
        clients.claim(client, Holder { nonce: 1, generation: 7 });
        (0..50).for_each(|_| clients.send(client, b"output"));
        clients.remove(client, Removal::Expired);
        clients.ended_streams.clear();

        clients.readmit(client, clients.ended_stream(client));
        clients.join(client);
        let account = clients.get(client).unwrap();
        assert!(clients.outputs(account).settled() > Seq(50) && account.holder.generation >= 7);
    }
}
