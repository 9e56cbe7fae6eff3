//! The bases on this host's disk, and for each session the one that is being fetched or saved.
//!
//! The node waits for one base at a time. One that it has stopped waiting for is never reported, and is deleted if it
//! arrives all the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{Action, Fetch, HostId, Position, Priority, SessionId, Stored, TransferId};

#[derive(Default)]
pub(super) struct Transfers {
    sessions: BTreeMap<SessionId, Held>,
    last: TransferId,
    /// One base is saved at a time, since each takes a second copy of its state.
    saving: Option<TransferId>,
    waiting_saves: VecDeque<(SessionId, TransferId)>,
    /// Sessions that may have something to delete.
    changed: BTreeSet<SessionId>,
    ended_fetches: Vec<SessionId>,
}

#[derive(Default)]
struct Held {
    /// The bases that the node knows of.
    known: BTreeSet<Position>,
    /// To be deleted once no transfer could be bringing one of the same name.
    unwanted: BTreeSet<Position>,
    /// With what was asked of a donor, unless it is a save.
    awaited: Option<(TransferId, Option<Request>)>,
}

#[derive(Clone, Copy, PartialEq)]
struct Request {
    donor: HostId,
    takes_stored: bool,
}

impl Transfers {
    pub fn new(stored: &[Stored]) -> Self {
        let held = |stored: &Stored| match stored {
            Stored::Member { session, bases, .. } => {
                Some((*session, Held { known: bases.iter().copied().collect(), ..Held::default() }))
            }
            Stored::Retired { .. } => None,
        };
        Self { sessions: stored.iter().filter_map(held).collect(), ..Self::default() }
    }

    /// Replaces a transfer in progress, unless that asked the same of the same donor: then it only hurries it.
    pub fn fetch(&mut self, fetch: Fetch, actions: &mut Vec<Action>) {
        let request = Some(Request { donor: fetch.donor, takes_stored: fetch.base.may_be_stored() });
        if self.held(fetch.session).awaited.is_some_and(|(_, asked)| asked == request) {
            return actions.push(Action::HurryFetch(fetch));
        }
        let transfer = self.begin(fetch.session, request, actions);
        actions.push(Action::FetchBase(transfer, fetch));
    }

    /// A session that has no base here goes first.
    pub fn save(&mut self, session: SessionId, priority: Priority, actions: &mut Vec<Action>) {
        let transfer = self.begin(session, None, actions);
        let place = if priority == Priority::Repair { 0 } else { self.waiting_saves.len() };
        self.waiting_saves.insert(place, (session, transfer));
    }

    /// A save is abandoned when the copy that it is cut from is dropped.
    pub fn copy_dropped(&mut self, session: SessionId, actions: &mut Vec<Action>) {
        if self.held(session).awaited.is_some_and(|(_, request)| request.is_none()) {
            self.abandon(session, actions);
        }
    }

    /// Returns whether the node is waiting for this.
    pub fn on_end(&mut self, session: SessionId, transfer: TransferId, base: Option<Position>) -> bool {
        self.saving.take_if(|saving| *saving == transfer);
        let held = self.held(session);
        let awaited = held.awaited.take_if(|(awaited, _)| *awaited == transfer);
        if awaited.is_some() { &mut held.known } else { &mut held.unwanted }.extend(base);
        self.ended_fetches.extend(awaited.and_then(|(_, request)| request).map(|_| session));
        awaited.is_some()
    }

    /// Takes charge of a base that an operator uploaded.
    pub fn adopt(&mut self, session: SessionId, base: Position) {
        self.held(session).known.insert(base);
    }

    pub fn drop_base(&mut self, session: SessionId, base: Position) {
        let held = self.held(session);
        held.known.remove(&base);
        held.unwanted.insert(base);
    }

    pub fn forget(&mut self, session: SessionId, actions: &mut Vec<Action>) {
        self.abandon(session, actions);
        let held = self.held(session);
        held.unwanted.append(&mut held.known);
    }

    /// Deletes what can be deleted, and begins the next save.
    pub fn poll(&mut self, actions: &mut Vec<Action>) {
        actions.extend(self.ended_fetches.drain(..).map(|session| Action::EndFetch { session }));
        while let Some(session) = self.changed.pop_first() {
            self.delete_unwanted(session, actions);
        }
        if self.saving.is_none()
            && let Some((session, transfer)) = self.waiting_saves.pop_front()
        {
            self.saving = Some(transfer);
            actions.push(Action::SaveBase { session, transfer });
        }
    }

    fn delete_unwanted(&mut self, session: SessionId, actions: &mut Vec<Action>) {
        let Some(held) = self.sessions.get_mut(&session).filter(|held| held.awaited.is_none()) else {
            return;
        };
        let unwanted = std::mem::take(&mut held.unwanted);
        actions.extend(unwanted.difference(&held.known).map(|&base| Action::DropBase { session, base }));
        if held.known.is_empty() {
            self.sessions.remove(&session);
        }
    }

    /// Deletions go first, or they would wait for the whole of this transfer.
    fn begin(
        &mut self,
        session: SessionId,
        request: Option<Request>,
        actions: &mut Vec<Action>,
    ) -> TransferId {
        self.abandon(session, actions);
        self.delete_unwanted(session, actions);
        self.last.0 += 1;
        self.held(session).awaited = Some((self.last, request));
        self.last
    }

    fn abandon(&mut self, session: SessionId, actions: &mut Vec<Action>) {
        self.waiting_saves.retain(|&(other, _)| other != session);
        let was_fetching = self.held(session).awaited.take().is_some_and(|(_, request)| request.is_some());
        let had_ended = self.ended_fetches.extract_if(.., |other| *other == session).count() > 0;
        actions.extend((was_fetching || had_ended).then_some(Action::EndFetch { session }));
    }

    fn held(&mut self, session: SessionId) -> &mut Held {
        self.changed.insert(session);
        self.sessions.entry(session).or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{BaseKind, Index, Term, Urgency};

    const A: SessionId = SessionId([1; 16]);
    const B: SessionId = SessionId([2; 16]);
    const BASE: Position = Position { term: Term(1), index: Index(9) };

    fn poll(transfers: &mut Transfers) -> Vec<Action> {
        let mut actions = Vec::new();
        transfers.poll(&mut actions);
        actions
    }

    #[test]
    fn a_late_base_is_deleted_unless_the_next_transfer_brings_the_same_one() {
        for (second, deletions) in [(Some(BASE), 0), (None, 1)] {
            let mut transfers = Transfers::default();
            for donor in [1, 2].map(HostId) {
                transfers.fetch(
                    Fetch { session: A, donor, base: BaseKind::Cut, urgency: Urgency::default() },
                    &mut Vec::new(),
                );
            }
            assert!(!transfers.on_end(A, TransferId(1), Some(BASE)));
            assert!(poll(&mut transfers).is_empty());
            assert!(transfers.on_end(A, TransferId(2), second));
            let deletes = |action: &&Action| matches!(action, Action::DropBase { base: BASE, .. });
            assert_eq!(poll(&mut transfers).iter().filter(deletes).count(), deletions);
        }
    }

    #[test]
    fn the_first_fetch_of_a_stored_base_is_hurried_and_not_begun_again() {
        let (mut transfers, mut actions) = (Transfers::default(), Vec::new());
        for within in [10, 0].map(Duration::from_secs) {
            let urgency = Urgency { priority: Priority::Repair, within };
            let fetch =
                Fetch { session: A, donor: HostId(1), base: BaseKind::StoredFrom(BASE.index), urgency };
            transfers.fetch(fetch, &mut actions);
        }
        assert!(matches!(actions[..], [Action::FetchBase(..), Action::HurryFetch(_)]), "{actions:?}");
    }

    #[test]
    fn a_missing_base_is_saved_before_one_that_only_shortens_a_log() {
        let mut transfers = Transfers::default();
        transfers.save(A, Priority::Spare, &mut Vec::new());
        transfers.save(B, Priority::Repair, &mut Vec::new());
        assert!(matches!(poll(&mut transfers)[..], [Action::SaveBase { session: B, .. }]));
    }

    #[test]
    fn a_save_waits_for_the_one_before_even_if_that_was_given_up() {
        let mut transfers = Transfers::default();
        [A, B].into_iter().for_each(|session| transfers.save(session, Priority::Spare, &mut Vec::new()));
        assert!(matches!(poll(&mut transfers)[..], [Action::SaveBase { session: A, .. }]));
        transfers.copy_dropped(A, &mut Vec::new());
        assert!(poll(&mut transfers).is_empty());
        assert!(!transfers.on_end(A, TransferId(1), None));
        assert!(matches!(poll(&mut transfers)[..], [Action::SaveBase { session: B, .. }]));
    }

    #[test]
    fn a_save_that_is_given_up_while_it_waits_is_never_begun() {
        let mut transfers = Transfers::default();
        transfers.save(A, Priority::Spare, &mut Vec::new());
        transfers.copy_dropped(A, &mut Vec::new());
        assert!(poll(&mut transfers).is_empty());
    }
}
