//! Each frame says whose records the few before it hold. If only those are lost, the other sessions are known to have
//! lost nothing.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use statite_protocol::SessionId;

use super::record::Record;
use super::segment::Span;
use crate::disk::ALIGNMENT;

/// Where the last frames with a session's records begin. Zero stands for none.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct LastWrites {
    pub any: u64,
    /// The last that holds anything but entries.
    pub fact: u64,
}

/// The last frame, and those that reach into the block where it begins. One bad block can take them all.
#[derive(Default)]
pub(super) struct Recent {
    frames: VecDeque<Span>,
    sessions: BTreeMap<SessionId, LastWrites>,
}

impl Recent {
    /// Notes a frame, and returns the record by which the next describes it and its neighbours.
    pub fn add(&mut self, span: &Span, records: &[(SessionId, Record)]) -> Record<'static> {
        if self.frames.back().is_some_and(|last| last.segment != span.segment) {
            *self = Self::default();
        }
        let at = span.bytes.start;
        for (session, record) in records {
            match record {
                Record::Nothing | Record::Previous { .. } => {}
                Record::Append(_) | Record::Carried(_) => self.sessions.entry(*session).or_default().any = at,
                _ => _ = self.sessions.insert(*session, LastWrites { any: at, fact: at }),
            }
        }
        self.frames.push_back(span.clone());
        self.frames.retain(|frame| frame.bytes.end > at - at % ALIGNMENT as u64);
        let offset = self.frames[0].bytes.start;
        self.sessions.retain(|_, last| last.any >= offset);
        Record::Previous {
            segment: span.segment,
            offset,
            sessions: self.sessions.iter().map(|(&session, &last)| (session, last)).collect(),
        }
    }
}
