//! Messages that go to their client's station together with the note, which saves them a round trip.
//!
//! The source keeps each as it does [any other](super::unnoted), and sends it once it is noted, unless it has heard of its
//! release. That word comes a little after the stations' answers, so it is waited for, but only from a station that has
//! been giving it. One that has not is only tried now and then. So a site whose stations have no link is served as if
//! nothing were sent ahead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::unnoted::Message;
use crate::context::Context;
use crate::member::LocalClients;
use crate::source::Source;
use crate::stream::Hold;
use crate::wire::{Released, Shown, Unreleased};
use crate::{Action, ClientId, Time};

/// The word takes a hop at the site, and may wait for the station's tick.
const WORD_WITHIN: Duration = Duration::from_millis(5);
/// Each try of a station that releases nothing sends a round trip's worth of messages twice.
const TRY_EVERY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct SentAhead {
    last_number: u64,
    /// A client that is not here is to be tried.
    clients: BTreeMap<ClientId, Word>,
    /// Those that are noted, each with the time until which its word is waited for.
    pub noted: VecDeque<(Time, Message)>,
}

/// Whether word of release comes from a client's station.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    Comes,
    /// None has come since the source sent a message again at this time.
    MissingSince(Time),
}

/// What has become of a message's copy at the station.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AtStation {
    NotSent,
    Held { number: u64, sent: Time },
    Released { sent: Time },
}

impl SentAhead {
    /// Sends those of an open session's `unnoted` messages that may go. None overtakes an earlier one to its client.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        unnoted: &mut VecDeque<Message>,
        to_vouch: impl Fn() -> Option<Vec<u32>>,
    ) {
        let mut blocked = BTreeSet::new();
        for message in unnoted.iter_mut().filter(|it| it.at_station == AtStation::NotSent) {
            let client = message.client;
            if self.is_given_up(ctx.now, client) || blocked.contains(&client) {
                continue;
            }
            if !may_go_ahead(&message.shown) {
                blocked.insert(client);
                continue;
            }
            let Some(awaited) = to_vouch() else { return };
            self.last_number += 1;
            let number = self.last_number;
            message.at_station = AtStation::Held { number, sent: ctx.now };
            let copy = Unreleased { number, rank: message.rank, awaited, shown: message.shown.clone() };
            let (session, not_after) = (ctx.session, ctx.lease);
            ctx.act(Action::SendAhead { session, client, message: copy.into(), not_after });
        }
    }

    fn is_given_up(&self, now: Time, client: ClientId) -> bool {
        matches!(self.clients.get(&client), Some(&Word::MissingSince(then)) if now.since(then) > WORD_WITHIN)
    }

    /// Whether the message has been released, or is at a station that has been releasing its client's.
    pub fn is_left_to_station(&self, message: &Message) -> bool {
        message.at_station != AtStation::NotSent && self.clients.get(&message.client) == Some(&Word::Comes)
    }

    /// Takes a message that is noted. Returns it, after any earlier ones to its client, unless its word is waited for.
    pub fn on_noted(&mut self, now: Time, message: Message, leaving: &mut Vec<Message>) {
        if let AtStation::Held { sent, .. } | AtStation::Released { sent } = message.at_station
            && self.is_left_to_station(&message)
        {
            // The word is later still if the message left after its note.
            return self.noted.push_back((now + sent.since(message.since) + WORD_WITHIN, message));
        }
        while let Some(place) = self.noted.iter().position(|(_, it)| it.client == message.client) {
            self.noted.remove(place).into_iter().for_each(|(_, it)| self.leave(now, it, leaving));
        }
        self.leave(now, message, leaving);
    }

    /// Takes those whose word has come or is overdue.
    pub fn take_due(&mut self, ctx: &mut Context, clients: &LocalClients, leaving: &mut Vec<Message>) {
        let now = ctx.now;
        self.clients.retain(|client, word| match *word {
            Word::Comes => clients.contains_key(client),
            Word::MissingSince(then) => now.since(then) < TRY_EVERY,
        });
        while let Some((_, message)) = self.noted.pop_front_if(|(until, it)| {
            it.is_released() || self.clients.get(&it.client) != Some(&Word::Comes) || ctx.is_due(*until)
        }) {
            self.leave(now, message, leaving);
        }
    }

    fn leave(&mut self, now: Time, message: Message, leaving: &mut Vec<Message>) {
        if let AtStation::Held { .. } = message.at_station {
            let word = self.clients.entry(message.client).or_insert(Word::Comes);
            if *word == Word::Comes {
                *word = Word::MissingSince(now);
            }
        }
        leaving.push(message);
    }
}

/// Whatever tells a client that it is not served, or where it stands, comes only from the source.
fn may_go_ahead(shown: &Shown) -> bool {
    match shown {
        Shown::Emit(emit) => emit.halt.is_none(),
        Shown::Transients(_) => true,
        Shown::Refused { .. } | Shown::Standing(_) => false,
    }
}

impl Source {
    /// Call it only with a word of this term.
    pub fn on_released(&mut self, client: ClientId, word: Released) {
        let (unnoted, sent_ahead) = self.unnoted.messages_and_sent_ahead();
        sent_ahead.clients.insert(client, Word::Comes);
        for message in sent_ahead.noted.iter_mut().map(|(_, it)| it).chain(unnoted) {
            if let AtStation::Held { number, sent } = message.at_station
                && (message.client, number) == (client, word.number)
            {
                message.at_station = AtStation::Released { sent };
                let wait = message.since..sent + word.held_for.min(Duration::from_secs(1));
                let hold = Hold { wait, is_certain: true };
                let connections = self.pipeline.iter_mut().map(|it| &mut it.connections);
                return connections.for_each(|it| it.on_held(client, &message.shown, hold.clone()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Host;
    use crate::fixtures::{ms, spec};
    use crate::wire::{Reason, Refusal, Transients};
    use crate::{Holder, HostId, Rank, Seq, Term};

    fn unnoted(client: u32, shown: Shown) -> Message {
        let (rank, client) = (Rank::default(), ClientId(client));
        Message { rank, since: ms(0), client, shown, at_station: AtStation::NotSent }
    }

    /// The client would take the refusal for the later of the two.
    #[test]
    fn nothing_overtakes_a_refusal_and_other_clients_do_not_wait_for_it() {
        let (term, holder) = (Term(1), Holder::default());
        let refusal = Refusal { reason: Reason::TooManyClients, saved_through: Seq(0) };
        let (stream, first, pieces) = ((term, ms(0)), Seq(1), Vec::new());
        let live =
            Shown::Transients(Transients { stream, holder, round: 0, first, pieces, probe: 0, window: 0 });
        let mut queue = VecDeque::from([
            unnoted(1, Shown::Refused { term, holder, refusal }),
            unnoted(1, live.clone()),
            unnoted(2, live),
        ]);
        let (mut host, mut sent_ahead) = (Host::new(HostId(0), <_>::default(), 0), SentAhead::default());
        let mut send = |queue: &mut VecDeque<Message>| {
            sent_ahead.send(&mut host.at(ms(0), spec().id()), queue, || Some(vec![1, 2]));
            Vec::from_iter(queue.iter().map(|it| it.at_station != AtStation::NotSent))
        };
        assert_eq!(send(&mut queue), [false, false, true]);
        queue.pop_front();
        assert_eq!(send(&mut queue), [true, true]);
    }
}
