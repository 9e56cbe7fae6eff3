//! What the ledger says of calls to a turn. It changes only with a whole entry, so a batch looks ahead of it.

use super::Machine;
use crate::{App, Calls, Event, Note, Outcome, Step};

/// The calls as they will be once the batch's steps so far are applied.
#[derive(Default)]
pub(super) struct CallsAhead {
    /// `None` while they are the ledger's.
    calls: Option<Calls>,
    steps_seen: usize,
}

impl<A: App> Machine<A> {
    /// Catches up with the batch's turns so far.
    pub(super) fn follow_calls(&mut self, ahead: &mut CallsAhead, outcome: &Outcome) {
        let steps = &outcome.steps[std::mem::replace(&mut ahead.steps_seen, outcome.steps.len())..];
        let is_about_calls =
            |it: &Step| matches!(it, Step::Call(_) | Step::CallGivenUp(_) | Step::Upgraded(_));
        if steps.iter().any(is_about_calls) {
            self.change_calls(ahead, steps);
        }
    }

    /// A call is no longer open during the turn that tells of its end.
    pub(super) fn tell_ahead(&mut self, ahead: &mut CallsAhead, event: &Event) {
        if let Event::CallDone(result) = event {
            self.change_calls(ahead, &[Step::CallTold(result.call)]);
        }
    }

    fn change_calls(&mut self, ahead: &mut CallsAhead, steps: &[Step]) {
        let calls = ahead.calls.get_or_insert_with(|| self.base_metadata.ledger.calls.clone());
        steps.iter().for_each(|step| calls.step(step));
        self.app.set_open_calls(calls.summary());
    }

    /// The source queues results by the committed ledger, and the app may have given the call up since.
    pub(super) fn is_given_up(&self, ahead: &CallsAhead, event: &Event) -> bool {
        let calls = ahead.calls.as_ref().unwrap_or(&self.base_metadata.ledger.calls);
        matches!(event, Event::CallDone(it) if it.call <= calls.last() && calls.get(it.call).is_none())
    }

    /// What the ledger must learn of the upgrade that has just been run.
    pub(super) fn notes_on_upgrade(&self) -> Vec<Note> {
        let earlier = self.base_metadata.ledger.calls.last();
        let replaced =
            self.app.replaced_version().map(|(version, exported)| (version, earlier + exported as u64));
        let kept = match self.app.kept_event() {
            Some(Event::CallDone(result)) => Some(Note::ResultKept(result.call)),
            _ => None,
        };
        let replaced = replaced.filter(|(_, last)| last.0 > 0).map(|it| Note::CallsOf(it.into()));
        replaced.into_iter().chain(kept).collect()
    }
}
