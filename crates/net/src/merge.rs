//! One lane's messages, of which some also arrive as copies by a second route.
//!
//! Every message arrives on the lane, in order. A copy may come sooner, or late, twice or never. Each message
//! is delivered once, by whichever comes first, and never before the message that its copy names.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

/// Copies beyond this are dropped, and their messages still arrive on the lane.
const MOST_WAITING_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Merge {
    /// How many messages have arrived on the lane.
    received: u64,
    /// Later messages that have already been delivered from copies.
    ahead: BTreeSet<u64>,
    /// Copies and their numbers, by the message that each waits for.
    waiting: BTreeMap<u64, (u64, Bytes)>,
    waiting_bytes: usize,
}

impl Merge {
    /// Returns false, and drops the message, if an earlier one has yet to arrive on the lane. A repeat is ignored.
    pub fn on_message(&mut self, number: u64, message: Bytes, mut deliver: impl FnMut(Bytes)) -> bool {
        if number != self.received {
            return number < self.received;
        }
        self.received += 1;
        if !self.ahead.remove(&number) {
            deliver(message);
            self.release(number, deliver);
        }
        true
    }

    pub fn on_copy(&mut self, number: u64, after: u64, message: Bytes, deliver: impl FnMut(Bytes)) {
        let has_room = self.waiting_bytes < MOST_WAITING_BYTES || self.is_delivered(after);
        if self.is_delivered(number) || self.waiting.contains_key(&after) || !has_room {
            return;
        }
        self.waiting_bytes += message.len();
        self.waiting.insert(after, (number, message));
        if self.is_delivered(after) {
            self.release(after, deliver);
        }
    }

    fn is_delivered(&self, number: u64) -> bool {
        number < self.received || self.ahead.contains(&number)
    }

    fn release(&mut self, mut delivered: u64, mut deliver: impl FnMut(Bytes)) {
        while let Some((number, message)) = self.waiting.remove(&delivered) {
            self.waiting_bytes -= message.len();
            self.ahead.insert(number);
            deliver(message);
            delivered = number;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// `arrivals` interleaves the lane's next message (`None`) with any copy at all.
        #[test]
        fn each_flow_is_delivered_once_and_in_order_whatever_becomes_of_the_copies(
            flows in prop::collection::vec(0..3u8, 40),
            arrivals in prop::collection::vec(prop::option::weighted(0.8, 0..40usize), 0..200),
        ) {
            let message = |number: usize| Bytes::from(vec![flows[number], number as u8]);
            let (mut merge, mut delivered, mut lane) = (Merge::default(), Vec::new(), 0..flows.len());
            for arrival in arrivals.into_iter().chain([None; 40]) {
                let deliver = |message| delivered.push(message);
                if let Some(number) = arrival {
                    let Some(after) = flows[..number].iter().rposition(|&it| it == flows[number]) else { continue };
                    merge.on_copy(number as u64, after as u64, message(number), deliver);
                } else if let Some(number) = lane.next() {
                    prop_assert!(merge.on_message(number as u64, message(number), deliver));
                }
            }
            let mut sent: Vec<_> = (0..flows.len()).map(message).collect();
            sent.sort_by_key(|message| message[0]);
            delivered.sort_by_key(|message| message[0]);
            prop_assert_eq!(delivered, sent);
            prop_assert!(merge.ahead.is_empty() && merge.waiting.is_empty() && merge.waiting_bytes == 0);
        }
    }
}
