//! Where a shard puts what is to happen: on its own agenda, or in a list that the world carries out after the round.

use std::time::Duration;

use statite_simhost::Agenda;

use crate::environment::Shared;
use crate::event::{Event, StreamId};
use crate::world::World;

/// It is given the time at which the shard asked for it.
pub(crate) type Deferred = Box<dyn FnOnce(&mut World, Duration) + Send>;

/// What a shard does to anything but itself.
pub(crate) enum Effect {
    Post { at: Duration, letter: Letter },
    Send { stream: StreamId, bytes: u64, spread: Duration, letter: Letter },
    Other(Deferred),
}

/// An event, and the shard that it is for.
pub(crate) struct Letter {
    pub shard: usize,
    pub event: Box<Event>,
}

pub(crate) struct Schedule<'a> {
    pub now: Duration,
    pub shard: usize,
    pub shared: &'a Shared<'a>,
    pub own: &'a mut Agenda<Box<Event>>,
    pub effects: &'a mut Vec<(Duration, Effect)>,
}

impl Schedule<'_> {
    pub fn at(&mut self, at: Duration, event: Event) {
        let (at, letter) = (at.max(self.now), self.shared.address(event));
        if letter.shard == self.shard {
            self.own.at(at, letter.event);
        } else {
            self.effects.push((self.now, Effect::Post { at, letter }));
        }
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Sends `bytes` over the links, evenly over `spread`. The event happens when they arrive.
    pub fn send(&mut self, stream: StreamId, bytes: u64, spread: Duration, event: Event) {
        let letter = self.shared.address(event);
        self.effects.push((self.now, Effect::Send { stream, bytes, spread, letter }));
    }

    pub fn defer(&mut self, act: impl FnOnce(&mut World, Duration) + Send + 'static) {
        self.effects.push((self.now, Effect::Other(Box::new(act))));
    }
}
