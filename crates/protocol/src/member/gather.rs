//! Appends for followers that no client is waiting on. A message costs its sender and its receiver
//! far more than the entries in it, so these are held back for a moment and joined into one.
//!
//! To Raft this is only a slower link.

use raft::eraftpb::{self as pb, MessageType};

use crate::Time;

/// Beyond this, joining saves nothing more and the burst would delay other traffic.
const MOST_BYTES: usize = 32 << 10;

struct Held {
    message: pb::Message,
    bytes: usize,
    due: Time,
}

/// At most one append for each follower.
#[derive(Default)]
pub(super) struct Gathering(Vec<Held>);

impl Gathering {
    /// Takes an append, to be sent by `due`. Returns an earlier one that it could not be joined to.
    pub fn add(&mut self, mut message: pb::Message, due: Time) -> Option<pb::Message> {
        debug_assert_eq!(message.msg_type, MessageType::MsgAppend);
        let bytes = message.entries.iter().map(|entry| entry.data.len()).sum();
        let continues = |held: &&mut Held| {
            let earlier = &held.message;
            (earlier.to, earlier.term) == (message.to, message.term)
                && earlier.index + earlier.entries.len() as u64 == message.index
                && held.bytes < MOST_BYTES
        };
        if let Some(held) = self.0.iter_mut().find(continues) {
            message.take_entries().into_iter().for_each(|entry| held.message.entries.push(entry));
            (held.message.commit, held.bytes) = (message.commit, held.bytes + bytes);
            return None;
        }
        let earlier = self.take_for(message.to);
        self.0.push(Held { message, bytes, due });
        earlier
    }

    /// Takes this follower's held append, which must be sent before any other message to it.
    pub fn take_for(&mut self, follower: u64) -> Option<pb::Message> {
        self.take(|to, _| to == follower)
    }

    /// Takes one append for which `ready(follower, due)` is true.
    pub fn take(&mut self, mut ready: impl FnMut(u64, Time) -> bool) -> Option<pb::Message> {
        let place = self.0.iter().position(|held| ready(held.message.to, held.due))?;
        Some(self.0.swap_remove(place).message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(term: u64, after: u64, entries: u64) -> pb::Message {
        let entries = (1..=entries).map(|n| pb::Entry { index: after + n, ..Default::default() }).collect();
        let msg_type = MessageType::MsgAppend;
        pb::Message { msg_type, to: 2, term, index: after, commit: after, entries, ..Default::default() }
    }

    #[test]
    fn only_an_append_that_continues_another_in_the_same_term_is_joined_to_it() {
        let mut gathering = Gathering::default();
        let mut add = |message| gathering.add(message, Time::ZERO);
        assert_eq!((add(append(1, 10, 2)), add(append(1, 12, 1))), (None, None));
        assert_eq!(add(append(1, 11, 1)), Some(pb::Message { commit: 12, ..append(1, 10, 3) }));
        assert_eq!(add(append(2, 12, 1)), Some(append(1, 11, 1)));
    }
}
