//! An entry that holds turns.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use super::{ClientId, Closure, Digest, Dispute, Hash, Holder, HostId, Owner, Rejected, Saving, Seq, Term};

#[derive(Serialize, Deserialize)]
pub struct Recording {
    pub turns: Vec<(Event, u32)>,
    pub tape: Bytes,
    #[serde(serialize_with = "without_disks")]
    pub notes: Vec<Note>,
    pub marks: Vec<[u8; 2]>,
    pub digest: Digest,
    pub weight: [u8; 4],
}

impl Recording {
    /// A copy that is built without a base learns from this which release began its app.
    pub fn with_marked_start(mut self) -> Self {
        if let Some(start) = self.turns.iter().position(|(event, _)| matches!(event, Event::Start { .. })) {
            let end: usize = self.turns[..=start].iter().map(|&(_, length)| length as usize).sum();
            let (before, after) = self.tape.split_at(end.min(self.tape.len()));
            self.tape = [before, &[statite_membrane::EARLY_START], after].concat().into();
            self.turns[start].1 = self.turns[start].1.saturating_add(1);
        }
        self
    }
}

fn without_disks<S: Serializer>(notes: &[Note], to: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(notes.iter().filter(|note| !matches!(note, Note::Disks(_)))).serialize(to)
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Start { args: Bytes },
    Joined { client: ClientId },
    Input { client: ClientId, payload: Bytes },
    Timer { id: u64 },
    Answer { effect: Seq, status: u16, body: Bytes },
    Upgrade { bundle: Hash },
}

#[derive(Serialize, Deserialize)]
pub enum Note {
    Confirmed(ClientId, Seq),
    Claimed(ClientId, Holder),
    Left(ClientId),
    Returned(ClientId),
    Expired(ClientId),
    Barred(ClientId),
    Served { millis: u32 },
    Failed { failure: Failure, suspends: bool },
    Attempted { failure: Failure, host: HostId },
    Resumed,
    Disputed(Dispute),
    Vouched(Term),
    Answered(Seq),
    Closure(Closure),
    Final,
    Owner { owner: Owner, is_own: bool },
    UpgradeFailed { bundle: Hash, why: String },
    Saving(Saving),
    Rejected(Seq, Rejected),
    Disks(BTreeMap<HostId, u64>),
}

#[derive(Serialize, Deserialize)]
pub struct Failure {
    pub event: Event,
    pub tape: Bytes,
    pub why: String,
}
