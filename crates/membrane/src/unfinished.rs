//! Inputs that an app handles over several turns.
//!
//! They are acknowledged with their first turn, so a failure is reported to the client by itself. And they may be
//! waiting for a timer or an answer whose turn fails. That event is then not dropped, but given to the app again to be
//! handled in steps, a turn for each, so that only the step at fault fails. An app without `statite_retry` is given the
//! event again in one turn.
//!
//! An input cannot be given again, since its client has been told that it failed. So an app whose input wakes others
//! ends that turn first, and has the rest run as steps.

use std::{collections::VecDeque, mem};

use serde::{Deserialize, Serialize};
use statite_protocol::{BundleHash, Event};

use crate::clock::PULSE;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unfinished {
    pub inputs: u32,
    /// Events to be retried. Each has suspended the session, so they are few. An upgrade comes first
    /// while its import has steps left, and is not retried.
    events: VecDeque<Event>,
    /// The app has taken an event again, and has steps left.
    has_steps: bool,
    /// How often the next turn of the retry has failed.
    failures: u32,
}

/// The next turn of a retry.
pub(crate) enum Retry {
    Begin(Event),
    /// The event is dropped, and the app is not told.
    GiveUp,
    Step {
        failures: u32,
    },
}

impl Unfinished {
    pub fn is_retrying(&self) -> bool {
        self.has_steps || !self.events.is_empty()
    }

    /// A retry's turns are those of the one timer that no app can set.
    pub fn is_retry(&self, event: &Event) -> bool {
        *event == Event::Timer { id: PULSE } && self.is_retrying()
    }

    /// Inputs that come later may wait for the event too. But an app that held them back for it fails them itself.
    pub fn on_failure(&mut self, event: &Event, held_inputs: bool) {
        let is_awaited = matches!(
            event,
            Event::Joined { .. }
                | Event::Presence { .. }
                | Event::Timer { .. }
                | Event::Answer { .. }
                | Event::CutAnswer { .. }
                | Event::JobDone(_)
                | Event::CallDone(_)
        );
        if self.is_retry(event) {
            self.failures = self.failures.saturating_add(1);
        } else if is_awaited && (self.inputs > 0 || !held_inputs) {
            self.keep(event);
        }
    }

    pub fn keep(&mut self, event: &Event) {
        self.events.push_back(event.clone());
    }

    /// This version is not given it again.
    pub fn keep_for_next_version(&mut self, event: &Event) {
        self.keep(event);
        self.failures = 1;
    }

    /// The kept event that the app is given in the turn of `event`, if any.
    pub fn taken_again_by(&self, event: &Event) -> Option<&Event> {
        self.events.front().filter(|_| self.is_retry(event) && !self.has_steps && self.failures == 0)
    }

    pub fn has_steps(&self) -> bool {
        self.has_steps
    }

    /// Not if a step has failed since, such as one of an import.
    pub fn has_failed_on_kept_event(&self) -> bool {
        self.find_next_event().is_some() && !(self.has_steps && self.failures > 0)
    }

    /// Only a collection or an import can leave steps while an event is kept.
    pub fn collects_for_kept_event(&self) -> bool {
        self.has_steps && self.find_next_event() == Some(0)
    }

    /// The place of the kept event that the app is to be given next.
    fn find_next_event(&self) -> Option<usize> {
        self.events.iter().position(|event| !matches!(event, Event::Upgrade { .. }))
    }

    pub fn drop_next_event(&mut self) {
        if let Some(place) = self.find_next_event() {
            self.withdraw(place);
        }
        // While there are steps, the failures are theirs.
        if !self.has_steps {
            self.failures = 0;
        }
    }

    /// The timer's place among the kept events.
    pub fn find_timer(&self, id: u64) -> Option<usize> {
        self.events.iter().position(|event| *event == Event::Timer { id })
    }

    pub fn withdraw(&mut self, place: usize) {
        self.events.remove(place);
    }

    /// What the app's next version takes over: the events that this one has not taken, each with a fresh attempt.
    pub fn for_next_version(mut self, has_timers: bool) -> Self {
        self.events.retain(|event| match event {
            Event::Timer { .. } => has_timers,
            Event::Upgrade { .. } => false,
            _ => true,
        });
        Self { events: self.events, ..Self::default() }
    }

    pub fn undo_failure(&mut self, event: &Event) {
        if self.is_retry(event) {
            self.failures = self.failures.saturating_sub(1);
        } else {
            self.events.pop_back_if(|last| last == event);
            self.failures = 0;
        }
    }

    pub fn continue_in_steps(&mut self) {
        self.has_steps = true;
    }

    pub fn note_import(&mut self, bundle: BundleHash) {
        self.events.push_front(Event::Upgrade { bundle });
    }

    pub fn is_importing(&self) -> bool {
        matches!(self.events.front(), Some(Event::Upgrade { .. }))
    }

    pub fn next_turn(&self) -> Retry {
        match self.events.front() {
            Some(event) if !self.has_steps && self.failures == 0 => Retry::Begin(event.clone()),
            Some(_) if !self.has_steps => Retry::GiveUp,
            _ => Retry::Step { failures: self.failures },
        }
    }

    pub fn end_turn(&mut self, has_steps: bool) {
        if !mem::replace(&mut self.has_steps, has_steps) || (!has_steps && self.is_importing()) {
            self.events.pop_front();
        }
        self.failures = 0;
    }
}
