//! Where changes of [presence](crate::Presence) go among a batch's events.

use std::collections::BTreeSet;

use super::Machine;
use crate::{App, ClientId, Event};

impl<A: App> Machine<A> {
    /// Puts those that are due ahead of the batch's own.
    pub(super) fn add_presence(&self, events: &mut Vec<Event>) {
        if self.app.follows_presence() {
            events.splice(..0, self.due_presence(events));
        }
    }

    /// The source queues a client's events by the committed ledger, and a later entry may have removed the client. None of
    /// its inputs here has been acknowledged. One that was removed and has come back may have had two joins queued.
    pub(super) fn drop_outdated(&self, events: &mut Vec<Event>) {
        let clients = &self.base_metadata.ledger.clients;
        let mut joining = BTreeSet::new();
        events.retain(|event| match *event {
            Event::Input { client, .. } => clients.departed(client).is_none(),
            Event::Joined { client } => clients.may_join(client) && joining.insert(client),
            _ => true,
        });
    }

    /// While garbage is being collected for a second try, a change waits unless the batch needs it. Its turn could fill the
    /// memory again.
    pub(super) fn due_presence(&self, batch: &[Event]) -> Vec<Event> {
        let is_in_batch = |client| batch.iter().any(|it| sender(it) == Some(client));
        let is_collecting = self.base_metadata.is_collected && self.app.holds_inputs();
        let changes = self.base_metadata.presence.due(&self.base_metadata.ledger.clients, is_in_batch);
        let events = changes.map(|(client, change)| (client, Event::Presence { client, change }));
        events
            .filter(|(client, it)| !is_collecting || is_in_batch(*client) || self.collections.is_made_for(it))
            .map(|(_, event)| event)
            .collect()
    }
}

/// An event that has been moved to the front for its second try still comes after the news of its own sender.
pub(super) fn put_senders_first(events: &mut [Event]) {
    let Some(sender) = events.first().and_then(sender) else { return };
    let is_news = |it: &Event| matches!(*it, Event::Presence { client, .. } if client == sender);
    if let Some(place) = events.iter().position(is_news) {
        events[..=place].rotate_right(1);
    }
}

fn sender(event: &Event) -> Option<ClientId> {
    match *event {
        Event::Input { client, .. } | Event::Joined { client } => Some(client),
        _ => None,
    }
}
