//! The contents of a log entry that holds turns.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BundleHash, Digest, Entry, EntryKind, Event, Note, wire};

/// The data of an entry of kind [`EntryKind::Turns`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recording {
    /// Each turn's event, and the length of its part of `tape`.
    pub turns: Vec<(Event, u32)>,
    #[serde(deserialize_with = "wire::shared::deserialize")]
    pub tape: Bytes,
    pub notes: Vec<Note>,
    /// Two bytes of the digest after each turn, so that a divergence can name its turn.
    pub marks: Vec<[u8; 2]>,
    /// Chained over every emission and state slice since the session began.
    pub digest: Digest,
    /// The bytes that its outputs, effects and calls take. It comes last, so that it can be read without decoding the rest.
    pub weight: [u8; 4],
}

impl Entry {
    /// The bytes that replaying this entry will emit, which can be thousands of times its own size.
    pub(crate) fn emitted_bytes(&self) -> usize {
        let weight = self.data.last_chunk().filter(|_| self.kind == EntryKind::Turns);
        weight.map_or(0, |&weight| u32::from_le_bytes(weight) as usize)
    }

    /// The version that this entry upgrades the app to, if it does. Only the first turn's event is decoded.
    pub fn upgrade(&self) -> Option<BundleHash> {
        let data = Some(&self.data).filter(|_| self.kind == EntryKind::Turns)?;
        wire::decode_first::<usize>(data).ok().filter(|&(turns, _)| turns > 0)?;
        let ((_, event), _) = wire::decode_first::<(usize, Event)>(data).ok()?;
        if let Event::Upgrade { bundle } = event { Some(bundle) } else { None }
    }
}
