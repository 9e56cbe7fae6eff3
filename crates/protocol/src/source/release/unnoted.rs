//! Note, then show: what a source holds back until the stations have noted the commit that it comes from.
//!
//! A fence leaves a round trip's worth of messages held. The successor's own cover them, but wait for a new note, which
//! would add that round trip to the pause. So it is given the held ones and the stations' answers, and sends each in its
//! own term once that is noted.

use std::collections::VecDeque;
use std::time::Duration;

use super::input_reports::InputReports;
use super::sent_ahead::{AtStation, SentAhead};
use crate::context::Context;
use crate::member::Member;
use crate::source::stations::Stations;
use crate::source::{Handover, Source};
use crate::stream::Hold;
use crate::wire::{Emit, HostMessage, MemberMessage, PeerBody, Request, Shown};
use crate::{ClientId, Closure, MemberId, Rank, Time};

/// A message that has been held for this long is lost, and its client's stream repeats what it had.
const MESSAGE_LIFE: Duration = Duration::from_secs(1);
/// A fence passes on no message that has been held for longer, and no answer that comes later than this after it.
const PASS_ON_WITHIN: Duration = Duration::from_millis(50);
/// An operator repeats a request sooner than this.
const OUTCOME_LIFE: Duration = Duration::from_secs(10);
/// A note that takes less is no reason to send a client more messages.
const SLOW_NOTE: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(in crate::source) struct Unnoted {
    messages: VecDeque<Message>,
    /// Those before `messages`, which their stations have released. No poll need look through them.
    released: VecDeque<Message>,
    sent_ahead: SentAhead,
    /// What the source before this one was holding at its fence.
    inherited: VecDeque<(Rank, ClientId, Emit)>,
    /// The operators' requests whose outcomes are committed.
    outcomes: Vec<(Held, Request)>,
    reports: InputReports,
    /// Whether the last message that was held had to wait for [`SLOW_NOTE`].
    was_slow: bool,
}

struct Held {
    rank: Rank,
    since: Time,
}

pub(super) struct Message {
    pub rank: Rank,
    pub since: Time,
    pub client: ClientId,
    pub shown: Shown,
    pub at_station: AtStation,
}

impl Message {
    pub fn is_released(&self) -> bool {
        matches!(self.at_station, AtStation::Released { .. })
    }
}

impl Unnoted {
    /// Sends or holds what has just been shown to clients, and sends what has now been noted. Without a lease, all of
    /// that is lost, unless the lease is about to be renewed. `on_held` is told of each message that leaves after a wait.
    pub fn send_messages(
        &mut self,
        ctx: &mut Context,
        stations: &mut Stations,
        member: &Member,
        lease: Option<Time>,
        mut on_held: impl FnMut(ClientId, &Shown, Hold),
    ) {
        let (now, shown, clients) = (ctx.now, std::mem::take(&mut ctx.shown), member.local_clients());
        let Some(lease) = lease else {
            if member.consensus.awaits_renewal(now) {
                return;
            }
            self.sent_ahead.noted.clear();
            self.released.clear();
            return self.messages.clear();
        };
        ctx.lease = lease;
        self.released.extend(std::iter::from_fn(|| self.messages.pop_front_if(|it| it.is_released())));
        let mut leaving = Vec::new();
        for queue in [&mut self.released, &mut self.messages] {
            while queue.pop_front_if(|it| now.since(it.since) > MESSAGE_LIFE).is_some() {}
            while let Some(message) = queue.pop_front_if(|it| stations.is_noted(it.rank)) {
                self.was_slow = !message.is_released() && now.since(message.since) >= SLOW_NOTE;
                self.sent_ahead.on_noted(now, message, &mut leaving);
            }
        }
        self.sent_ahead.take_due(ctx, clients, &mut leaving);
        self.send_each(ctx, &mut leaving, &mut on_held);
        // Only a log that was closed serves without a confirmation. No other history can follow it.
        let Some(rank) = stations.committed() else {
            return shown.into_iter().for_each(|(client, message)| ctx.reply(client, message.into()));
        };
        for (client, shown) in shown {
            if let Shown::Emit(emit) = &shown {
                self.reports.on_made(client, emit);
            }
            let message = Message { rank, since: now, client, shown, at_station: AtStation::NotSent };
            if stations.await_vouches(rank) {
                self.sent_ahead.on_noted(now, message, &mut leaving);
                self.send_each(ctx, &mut leaving, &mut on_held);
            } else {
                self.messages.push_back(message);
            }
        }
        if member.ledger().is_some_and(|it| it.closure == Closure::Open) {
            self.sent_ahead.send(ctx, &mut self.messages, || stations.to_vouch());
        }
        if let Some(message) = self.messages.iter().rfind(|it| !self.sent_ahead.is_left_to_station(it)) {
            stations.await_note(message.rank);
        }
        self.send_inherited(ctx, stations);
        // With no station answering, a client must hear nothing.
        self.reports.retain(|client| clients.contains_key(&client) && stations.all_silent(now).is_none());
        let oldest = self.messages.iter().find(|it| !it.is_released());
        if oldest.is_some_and(|it| self.was_slow || ctx.is_due(it.since + SLOW_NOTE)) {
            self.reports.take_unsent().for_each(|(client, emit)| ctx.reply(client, HostMessage::Emit(emit)));
        }
    }

    /// Whether no client is waiting for anything here.
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty() && self.sent_ahead.noted.is_empty()
    }

    /// They must be noted.
    fn send_each(
        &mut self,
        ctx: &mut Context,
        leaving: &mut Vec<Message>,
        on_held: &mut impl FnMut(ClientId, &Shown, Hold),
    ) {
        for message in leaving.drain(..) {
            let is_certain = message.at_station == AtStation::NotSent;
            let (is_released, Message { since, client, mut shown, .. }) = (message.is_released(), message);
            if !is_released && since < ctx.now {
                on_held(client, &shown, Hold { wait: since..ctx.now, is_certain });
            }
            match &mut shown {
                Shown::Emit(emit) => self.reports.on_leaving(client, emit),
                Shown::Refused { .. } => self.reports.retain(|it| it != client),
                Shown::Transients(_) | Shown::Standing(_) => {}
            }
            if !is_released {
                ctx.reply(client, shown.into());
            }
        }
    }

    pub(super) fn messages_and_sent_ahead(&mut self) -> (&mut VecDeque<Message>, &mut SentAhead) {
        (&mut self.messages, &mut self.sent_ahead)
    }

    /// Each takes the place of this source's own first message to its client. Once that is sent, it adds nothing.
    fn send_inherited(&mut self, ctx: &mut Context, stations: &Stations) {
        self.inherited.retain(|(rank, client, earlier)| {
            let own = || {
                self.messages.iter().find_map(|it| match &it.shown {
                    Shown::Emit(emit) if it.client == *client => Some(emit),
                    _ => None,
                })
            };
            let Some(own) = stations.is_noted(*rank).then(own).flatten() else {
                return stations.committed().is_some_and(|it| !stations.is_noted(it));
            };
            in_term_of(own, earlier).into_iter().for_each(|it| ctx.reply(*client, HostMessage::Emit(it)));
            false
        });
    }

    pub fn inherit(&mut self, held: Vec<(Rank, ClientId, Emit)>) {
        self.inherited.extend(held);
    }

    /// Those that the successor may have to send, unless nothing recent is held.
    fn take_emits(&mut self, now: Time) -> Option<Vec<(Rank, ClientId, Emit)>> {
        let recent = self.messages.drain(..).take_while(|it| now.since(it.since) < PASS_ON_WITHIN);
        let mut recent = recent.filter(|it| matches!(it.shown, Shown::Emit(_))).peekable();
        recent.peek()?;
        let emit = |Message { rank, client, shown, .. }| match shown {
            Shown::Emit(emit) => Some((rank, client, emit)),
            Shown::Refused { .. } | Shown::Transients(_) | Shown::Standing(_) => None,
        };
        Some(recent.filter(|it| !self.sent_ahead.is_left_to_station(it)).filter_map(emit).collect())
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

impl Source {
    /// Call it once the fence has been sent.
    pub fn pass_on_unnoted(
        &mut self,
        ctx: &mut Context,
        handover: &mut Handover,
        me: MemberId,
        to: MemberId,
    ) {
        self.stations.announce_fence(ctx);
        let late = self.stations.late();
        if !late.is_empty() {
            ctx.tell(me, to, MemberMessage::LateStations(late));
        }
        if let Some(held) = self.unnoted.take_emits(ctx.now) {
            ctx.tell(me, to, MemberMessage::Unnoted(held));
            for (station, report) in self.stations.answers_within(ctx.now, PASS_ON_WITHIN) {
                ctx.send(to.host(), PeerBody::FromStation(station, report.into()));
            }
            handover.awaits_answers = Some((to.host(), ctx.now + PASS_ON_WITHIN));
        }
    }

    pub(in crate::source) fn inherit_unnoted(
        &mut self,
        ctx: &Context,
        member: &Member,
        handover: &mut Handover,
    ) {
        self.unnoted.inherit(std::mem::take(&mut handover.unnoted));
        self.stations.inherit_late(std::mem::take(&mut handover.late_stations));
        if handover.early_answers.is_empty() {
            return;
        }
        // No answer counts as a note until there is a commit.
        self.stations.observe(ctx, member);
        while self.stations.committed().is_some()
            && let Some((from, (at, report, relay))) = handover.early_answers.pop_first()
        {
            if ctx.now.since(at) < PASS_ON_WITHIN && self.stations.unread().contains(&from) {
                self.on_record(ctx, from, report, relay);
            }
        }
    }
}

/// What `earlier` says of the session, with what `own` says of this source and its channel.
fn in_term_of(own: &Emit, earlier: &Emit) -> Option<Emit> {
    let is_alike = (own.holder, own.round, &own.halt) == (earlier.holder, earlier.round, &earlier.halt);
    let &Emit { term, since, seal, echo, probe, window, .. } = own;
    (is_alike && earlier.term.next() == term).then(|| Emit {
        term,
        since,
        seal,
        echo,
        probe,
        window,
        inputs: own.inputs.clone(),
        ..earlier.clone()
    })
}
