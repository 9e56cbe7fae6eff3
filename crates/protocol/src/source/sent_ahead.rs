//! Messages that go to their client's station together with the note, which saves them a round trip.
//!
//! The source keeps each as it does [any other](super::unnoted), and sends it once it is noted, unless it has heard of its
//! release. That word comes a little after the stations' answers, so it is waited for, but only from a station that has
//! been giving it. So a site whose stations have no link is served as if nothing were sent ahead.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::Source;
use super::unnoted::Message;
use crate::context::Context;
use crate::member::LocalClients;
use crate::wire::{Emit, Released, Unreleased};
use crate::{Action, ClientId, Rank, Time};

/// The word takes a hop at the site, and may wait for the station's tick.
const WORD_WITHIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct SentAhead {
    last_number: u64,
    /// The clients whose stations have given word since any was last overdue.
    releasing: BTreeSet<ClientId>,
    /// Those that are noted, each with the time until which its word is waited for.
    pub noted: VecDeque<(Time, Message)>,
}

/// What has become of a message's copy at the station.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AtStation {
    NotSent,
    Held(u64),
    Released,
}

impl SentAhead {
    pub fn send(
        &mut self,
        ctx: &mut Context,
        client: ClientId,
        rank: Rank,
        awaited: Vec<u32>,
        emit: Emit,
    ) -> AtStation {
        self.last_number += 1;
        let message = Box::new(Unreleased { number: self.last_number, rank, awaited, emit });
        ctx.act(Action::SendAhead { session: ctx.session, client, message, not_after: ctx.lease });
        AtStation::Held(self.last_number)
    }

    /// Takes a message that is noted. Returns it, after any earlier ones to its client, unless its word is waited for.
    pub fn on_noted(&mut self, now: Time, message: Message, leaving: &mut Vec<Message>) {
        if matches!(message.at_station, AtStation::Held(_)) && self.releasing.contains(&message.client) {
            return self.noted.push_back((now + WORD_WITHIN, message));
        }
        while let Some(place) = self.noted.iter().position(|(_, it)| it.client == message.client) {
            leaving.extend(self.noted.remove(place).map(|(_, it)| it));
        }
        leaving.push(message);
    }

    /// Takes those whose word has come or is overdue.
    pub fn take_due(&mut self, ctx: &mut Context, clients: &LocalClients, leaving: &mut Vec<Message>) {
        self.releasing.retain(|client| clients.contains_key(client));
        while let Some((_, message)) = self.noted.pop_front_if(|(until, it)| {
            it.at_station == AtStation::Released || !self.releasing.contains(&it.client) || ctx.is_due(*until)
        }) {
            if message.at_station != AtStation::Released {
                self.releasing.remove(&message.client);
            }
            leaving.push(message);
        }
    }
}

impl Source {
    /// Call it only with a word of this term.
    pub fn on_released(&mut self, client: ClientId, Released { number, held_for, .. }: Released) {
        let (unnoted, sent_ahead) = self.unnoted.messages_and_sent_ahead();
        sent_ahead.releasing.insert(client);
        let mut kept = sent_ahead.noted.iter_mut().map(|(_, it)| it).chain(unnoted);
        if let Some(message) = kept.find(|it| (it.client, it.at_station) == (client, AtStation::Held(number)))
        {
            message.at_station = AtStation::Released;
            let wait = message.since..message.since + held_for.min(Duration::from_secs(1));
            self.pipeline
                .iter_mut()
                .for_each(|it| it.connections.on_held(client, &message.shown, wait.clone()));
        }
    }
}
