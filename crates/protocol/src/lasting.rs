//! What a session has done to the outside world, and must not repeat or undo even if its log goes back.
//!
//! Its stations record this before a call leaves or a revocation is confirmed, together with a mark for the log that has it.
//! So a recovery finds any lack by the marks, and one whose loss is accepted takes this over.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{ClientId, Seq};

/// It only grows, so records can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lasting {
    /// No later call to a named service has been sent.
    pub last_call: Seq,
    /// How often the numbers of transient outputs have jumped, which they do at each accepted loss.
    pub track_jumps: u32,
    /// The clients that are refused for good, up to the first [`MOST_BARRED`](Self::MOST_BARRED) by number.
    pub barred: BTreeSet<ClientId>,
}

impl Lasting {
    /// A station's record must fit a datagram.
    pub const MOST_BARRED: usize = 64;
    /// More than any lost history can have sent on one track.
    pub const TRACK_JUMP: u64 = 1 << 32;

    pub fn merge(&mut self, other: Self) {
        self.last_call = self.last_call.max(other.last_call);
        self.track_jumps = self.track_jumps.max(other.track_jumps);
        self.barred.extend(other.barred);
        while self.barred.len() > Self::MOST_BARRED {
            self.barred.pop_last();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_many_barred_clients_leave_the_same_ones_in_any_order() {
        let barring = |clients: std::ops::Range<u32>| Lasting {
            barred: clients.map(ClientId).collect(),
            ..Lasting::default()
        };
        for [mut first, second] in [[0..50, 50..100], [50..100, 0..50]].map(|it| it.map(barring)) {
            first.merge(second);
            assert_eq!(first, barring(0..64));
        }
    }
}
