//! The collection of garbage that comes before an event's second try.
//!
//! A collection is a turn like any other: it may leave steps, hold inputs or move a timer. So the second try may come
//! many turns later, and this remembers that its collection has been made. Only the source's choice of turns depends on
//! that. A new source is told that there has been a collection, and picks an event for it.

use super::{Machine, Subject};
use crate::{App, ClientId, Event, Failure};

#[derive(Default)]
pub(super) struct Collections {
    /// Events that have had their collection on this copy, and have yet to run.
    made_for: Vec<Subject>,
    /// Events that have lost a collection to another's turn.
    overtaken: Vec<Subject>,
    /// Events whose last attempt ran out of time, unless that was before this copy's base.
    lacked_time: Vec<Subject>,
}

impl Collections {
    pub fn is_made_for(&self, event: &Event) -> bool {
        self.made_for.contains(&Subject::of(event))
    }

    /// The sender of the latest input among those.
    pub fn made_for_client(&self) -> Option<ClientId> {
        self.made_for
            .iter()
            .rev()
            .find_map(|it| if let Subject::NextInput(client) = *it { Some(client) } else { None })
    }

    pub fn note_made_for(&mut self, event: &Event) {
        self.made_for.push(Subject::of(event));
    }

    pub fn on_run(&mut self, event: &Event) {
        self.made_for.retain(|&it| it != Subject::of(event));
        self.overtaken.retain(|&it| it != Subject::of(event));
    }

    /// An input can be held back as its collection ends. It gets one more, and no third, or it might never be run.
    fn on_other_turn(&mut self) {
        let first: Vec<_> = self.made_for.extract_if(.., |it| !self.overtaken.contains(it)).collect();
        self.overtaken.extend(first);
    }

    /// Another source's turns may have filled the memory again.
    pub fn on_replay(&mut self) {
        self.made_for.clear();
    }

    /// So could events that came between a collection and its own.
    pub fn put_first(&self, events: &mut [Event]) {
        if let Some(place) = events.iter().position(|event| self.is_made_for(event)) {
            events[..=place].rotate_right(1);
        }
    }
}

impl<A: App> Machine<A> {
    fn was_attempted(&self, event: &Event) -> bool {
        self.base_metadata.attempts.iter().any(|it| it.0 == Subject::of(event))
    }

    /// An earlier source's collection came after every attempt, so it serves any one of them.
    pub(super) fn inherit_collection(&mut self, queued: &[Event]) {
        if !self.base_metadata.is_collected || !self.collections.made_for.is_empty() {
            return;
        }
        let timer = self.app.next_timer().map(|(id, _)| Event::Timer { id });
        if let Some(event) = queued.iter().chain(&timer).find(|event| self.was_attempted(event)) {
            self.collections.note_made_for(event);
        }
    }

    /// Call it before the event's attempt is forgotten.
    pub(super) fn note_run(&mut self, event: &Event) {
        self.collections.on_run(event);
        if matches!(*event, Event::Timer { id } if Some(id) == self.app.collection_timer()) {
            self.base_metadata.is_collected = true;
        } else if self.was_attempted(event) || matches!(event, Event::Upgrade { .. }) {
            self.base_metadata.is_collected = false;
        } else if !self.base_metadata.is_collected {
            self.collections.on_other_turn();
        }
    }

    /// Garbage is collected before an attempt is repeated, unless a collection has failed since that attempt.
    pub(super) fn prepare_collection(&mut self, event: &Event) -> Option<Event> {
        let place = |event| self.base_metadata.attempts.iter().position(|it| it.0 == Subject::of(event));
        let attempt = place(event).filter(|_| !self.collections.is_made_for(event))?;
        let collection = Event::Timer { id: self.app.collection_timer()? };
        if place(&collection) >= Some(attempt) {
            return None;
        }
        self.app.set_lacked_time(self.collections.lacked_time.contains(&Subject::of(event)));
        Some(collection)
    }

    /// Whether this event has had its collection, and waits for nothing else.
    pub(super) fn can_try_again(&self, queued: Option<&Event>) -> bool {
        queued.is_some_and(|event| self.collections.is_made_for(event)) && !self.app.holds_inputs()
    }

    /// Call it once the attempt is in the base's metadata.
    pub(super) fn note_cause(&mut self, failure: &Failure) {
        self.collections.on_run(&failure.event);
        let (subject, attempts) = (Subject::of(&failure.event), &self.base_metadata.attempts);
        let lacked_time = &mut self.collections.lacked_time;
        lacked_time.retain(|&other| other != subject && attempts.iter().any(|it| it.0 == other));
        lacked_time.extend(self.app.is_lack_of_time(&failure.why).then_some(subject));
    }
}
