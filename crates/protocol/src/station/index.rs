//! Finds records by name and by origin. Closed sessions' are kept for good, and clients wait while one is looked for.

use std::collections::BTreeSet;

use crate::{Facts, SessionId};

const FIRST: SessionId = SessionId([0; 16]);

#[derive(Default)]
pub(super) struct RecordIndex {
    names: BTreeSet<(String, SessionId)>,
    /// Each restored session, after the one in which its state began.
    copies: BTreeSet<(SessionId, SessionId)>,
}

impl RecordIndex {
    /// Neither fact ever changes once it is known.
    pub fn add(&mut self, session: SessionId, facts: &Facts) {
        self.names.extend(facts.label.as_ref().map(|label| (label.name.clone(), session)));
        self.copies.extend(facts.origin.map(|origin| (origin, session)));
    }

    pub fn named(&self, name: &str) -> impl Iterator<Item = &SessionId> {
        let from_here = self.names.range((name.to_owned(), FIRST)..);
        from_here.take_while(move |(it, _)| it == name).map(|(_, session)| session)
    }

    pub fn restored_from(&self, origin: SessionId) -> impl Iterator<Item = &SessionId> {
        let from_here = self.copies.range((origin, FIRST)..);
        from_here.take_while(move |(it, _)| *it == origin).map(|(_, session)| session)
    }
}
