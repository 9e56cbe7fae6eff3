//! Note, then show: what a source holds back until a station has noted the commit that it comes from.

use std::collections::VecDeque;
use std::time::Duration;

use super::stations::Stations;
use crate::context::Context;
use crate::member::LocalClients;
use crate::wire::{HostMessage, Request, Shown};
use crate::{ClientId, Rank, Time};

/// A message that has been held for this long is lost, and its client's stream repeats what it had.
const MESSAGE_LIFE: Duration = Duration::from_secs(1);
/// An operator repeats a request sooner than this.
const OUTCOME_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Unnoted {
    messages: VecDeque<(Held, ClientId, Shown)>,
    /// The operators' requests whose outcomes are committed.
    outcomes: Vec<(Held, Request)>,
}

struct Held {
    rank: Rank,
    since: Time,
}

impl Unnoted {
    /// Sends or holds what has just been shown to clients, and sends what has now been noted. Without a lease, all of
    /// that is lost.
    pub fn send_messages(
        &mut self,
        ctx: &mut Context,
        stations: &mut Stations,
        clients: &LocalClients,
        lease: Option<Time>,
    ) {
        let (now, shown) = (ctx.now, std::mem::take(&mut ctx.shown));
        let Some(lease) = lease else { return self.messages.clear() };
        ctx.lease = lease;
        while self.messages.pop_front_if(|(held, ..)| now.since(held.since) > MESSAGE_LIFE).is_some() {}
        while let Some((_, client, message)) =
            self.messages.pop_front_if(|(held, ..)| stations.is_noted(held.rank))
        {
            ctx.reply(client, message.into());
        }
        // Only a log that was closed serves without a confirmation. No other history can follow it.
        let Some(rank) = stations.committed() else {
            return shown.into_iter().for_each(|(client, message)| ctx.reply(client, message.into()));
        };
        for (client, message) in shown {
            let station = clients.get(&client).and_then(|it| it.station);
            if station.is_some_and(|it| stations.lists(it)) && !stations.is_noted(rank) {
                ctx.reply(client, HostMessage::ToNote { rank, message });
            } else if stations.await_note(rank) {
                ctx.reply(client, message.into());
            } else {
                self.messages.push_back((Held { rank, since: now }, client, message));
            }
        }
    }

    /// Whether an operator may be told that this request's outcome is committed, as it is by now.
    pub fn may_answer(&mut self, now: Time, stations: &mut Stations, request: Request) -> bool {
        self.outcomes.retain(|(held, _)| now.since(held.since) < OUTCOME_LIFE);
        let earlier =
            self.outcomes.extract_if(.., |(_, it)| *it == request).next().map(|(held, _)| held.rank);
        let Some(rank) = earlier.or(stations.committed()) else { return false };
        let is_noted = stations.await_note(rank);
        self.outcomes.extend((!is_noted).then_some((Held { rank, since: now }, request)));
        is_noted
    }
}
