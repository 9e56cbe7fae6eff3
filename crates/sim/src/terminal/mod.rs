//! A client on the ground: the real [`Client`], an application that offers inputs on a schedule, and
//! the checks of what that application is told and when.

mod excuses;
mod impostors;
mod live;
mod losses;
mod refusals;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::{ClientMessage, HostMessage, Refusal};
use statite_protocol::{
    Client, ClientEvent, ClientId, ClientSettings, Digest, Holder, HostId, Input, Seq, Start, Term,
};
use statite_simhost::Alarm;

use crate::app;
use crate::event::{Event, HostEvent, TerminalEvent};
use crate::host::Clock;
use crate::network::{End, Topic};
use crate::plan::Plan;
use crate::report::{Checked, ensure};
use crate::rng::{ms, us};
use crate::station::STATIONS;
use crate::trace::trace;
use crate::world::World;

const MOST_CONNECTED: usize = 16;
pub const RESUMPTION: Duration = ms(2_000);
/// With no fault, a source has heard from a client this long after it has started.
const GREETS_WITHIN: Duration = ms(200);
/// A session stops running inputs for a client that leaves 4 MiB of output unconfirmed, bookkeeping included.
const NEARLY_HELD_BACK: usize = 4032 << 10;

/// A nonce is the terminal's number, and above that how often it has restarted.
const NONCE_STEP: u64 = 32;
/// Clients that join during a run offer inputs this much less often, since a plan's load leaves little room.
const GUEST_SLOWDOWN: u32 = 8;

/// A client that has heard no source through one station for this long tries the other.
const CHANGE_STATION_AFTER: Duration = ms(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClientKind {
    /// One of the plan's clients, which stay to the end.
    Regular,
    Guest,
    /// It has opened a token that another process uses.
    Twin,
    /// It has made up its record, and must never be served.
    Liar,
}

/// What an application would start again from.
#[derive(Default)]
struct Saved {
    acknowledged: Seq,
    delivered: Seq,
    digest: Digest,
    /// The inputs that have been acknowledged since.
    inputs: Vec<(Duration, Bytes)>,
}

pub struct Terminal {
    pub index: usize,
    pub session: usize,
    pub id: ClientId,
    pub client_kind: ClientKind,
    /// The station that holds its connection, if one does, and since when.
    station: Option<(usize, Duration)>,
    pub has_left: bool,
    /// It has been told that the session goes on without it.
    pub is_removed: bool,
    /// The kind of its inputs, and of the next few if they are different.
    ordinary: u8,
    pub specials: VecDeque<u8>,
    /// The inputs that it has been told the app failed on.
    failed: BTreeSet<Seq>,
    client: Client,
    live: live::Live,
    pub restarts: u64,
    clock: Clock,
    alarm: Alarm,
    /// The inputs after `acknowledged`, each with the time when it was offered.
    unacknowledged: VecDeque<(Duration, Bytes)>,
    pub acknowledged: Seq,
    pub delivered: Seq,
    digest: Digest,
    saved: Saved,
    term: Term,
    pub refusal: Option<Refusal>,
    /// When it was last acknowledged or asked to confirm its outputs, or a refusal ended.
    answered_at: Duration,
    /// When a source's message last arrived.
    heard_at: Duration,
    /// When the newest input that has been acknowledged was offered.
    served_offer: Option<Duration>,
    /// When its session lost a voter, each time that neither a refusal nor a newer input's acknowledgement has followed.
    losses: VecDeque<Duration>,
    /// The size of the outputs that the application has taken and not confirmed.
    unsaved_bytes: usize,
    congested: bool,
    /// When the session was waiting for the application to confirm. The last may not have ended.
    withheld: Vec<Range<Duration>>,
    /// When the last fault on this client ends. Waiting before then does not count against the session.
    pub excused_until: Duration,
    /// How long the inputs that it collected meanwhile may take to run.
    backlog_work: Duration,
    /// No wait before this counts towards the limit on service, though the client must still be told of it.
    limit_from: Duration,
    /// A source has taken this process as one of its connected clients.
    pub has_place: bool,
    pub asleep_until: Duration,
    pub poisons: bool,
}

impl Terminal {
    pub fn new(
        (index, session, id): (usize, usize, ClientId),
        client_kind: ClientKind,
        plan: &Plan,
        clock: Clock,
        joins: Duration,
    ) -> Self {
        Self {
            index,
            session,
            id,
            client_kind,
            station: plan.first_station_of(index).map(|station| (station, joins)),
            has_left: false,
            is_removed: false,
            ordinary: app::ORDINARY,
            specials: VecDeque::new(),
            failed: BTreeSet::new(),
            client: Client::new(Start::Fresh, plan.client_settings.clone(), index as u64, clock.read(joins)),
            live: live::Live::default(),
            restarts: 0,
            clock,
            alarm: Alarm::default(),
            unacknowledged: VecDeque::new(),
            acknowledged: Seq(0),
            delivered: Seq(0),
            digest: Digest::default(),
            saved: Saved::default(),
            term: Term(0),
            refusal: None,
            answered_at: joins,
            heard_at: joins,
            served_offer: None,
            losses: VecDeque::new(),
            unsaved_bytes: 0,
            congested: false,
            withheld: Vec::new(),
            excused_until: Duration::ZERO,
            backlog_work: Duration::ZERO,
            limit_from: joins,
            has_place: false,
            asleep_until: joins,
            poisons: false,
        }
    }

    /// It has never joined, and a source need not have heard of it by `when`.
    pub fn is_too_late_for(&self, when: Duration) -> bool {
        !self.has_place && when < self.asleep_until + GREETS_WITHIN
    }

    pub fn end(&self) -> End {
        let terminal = self.index;
        self.station.map_or(End::Terminal(terminal), |(station, _)| End::AtStation { terminal, station })
    }

    pub fn nonce(&self) -> u64 {
        self.client.nonce()
    }

    pub fn offered(&self) -> Seq {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    pub fn is_finished(&self) -> bool {
        self.refusal.as_ref().is_some_and(|refusal| !refusal.can_reopen())
    }

    pub fn wants_service(&self) -> bool {
        !self.has_left && !self.is_finished() && self.client_kind != ClientKind::Liar
    }

    fn unacknowledged_through(&self, through: Seq) -> impl Iterator<Item = (Seq, &Bytes)> {
        let numbers = (self.acknowledged.next().0..=through.0).map(Seq);
        numbers.zip(self.unacknowledged.iter().map(|(_, payload)| payload))
    }

    pub fn save(&mut self) {
        let Self { acknowledged, delivered, digest, .. } = *self;
        self.saved = Saved { acknowledged, delivered, digest, inputs: Vec::new() };
        self.client.confirm(delivered);
        self.unsaved_bytes = 0;
    }

    /// The application starts again at `when`, from what it had saved, and offers the rest anew.
    pub fn restart(&mut self, plan: &Plan, when: Duration) {
        if plan.client_settings.confirm_on_delivery {
            self.save();
        }
        (self.acknowledged, self.delivered, self.digest) =
            (self.saved.acknowledged, self.saved.delivered, self.saved.digest);
        self.saved.inputs.drain(..).rev().for_each(|input| self.unacknowledged.push_front(input));
        if plan.has_live_data() && self.restarts.is_multiple_of(2) {
            self.lose_record();
        }
        self.reopen(plan, when);
    }

    /// A new process takes over from exactly where this one is.
    fn reopen(&mut self, plan: &Plan, when: Duration) {
        let Self { acknowledged, delivered, digest, .. } = *self;
        self.saved = Saved { acknowledged, delivered, digest, inputs: Vec::new() };
        self.failed.clear();
        self.served_offer = None;
        self.restarts += 1;
        self.live = self.live.of_next_process();
        let start = match self.live.is_afresh {
            true => Start::Afresh,
            false => Start::At { acknowledged, outputs: delivered, digest: Some(digest) },
        };
        let settings = ClientSettings { buffer_bytes: usize::MAX, ..plan.client_settings.clone() };
        let nonce = self.restarts * NONCE_STEP + self.index as u64;
        self.client = Client::new(start, settings, nonce, self.clock.read(when));
        self.offer_again();
        (self.refusal, self.term, self.asleep_until) = (None, Term(0), when);
        (self.unsaved_bytes, self.congested, self.has_place) = (0, false, false);
    }

    fn offer_again(&mut self) {
        let accepted = self.unacknowledged.iter().take_while(|(_, it)| self.client.offer(it.clone()).is_ok());
        let accepted = accepted.count();
        self.unacknowledged.truncate(accepted);
    }

    pub fn excuse(&mut self, now: Duration, until: Duration) {
        if now > self.excused_until + self.backlog_work {
            self.backlog_work = Duration::ZERO;
        }
        // A full session may give its place to another meanwhile.
        (self.excused_until, self.has_place) = (self.excused_until.max(until), false);
    }

    fn waited(&self, now: Duration, grace: Duration) -> Duration {
        let since = self.unacknowledged.front().map_or(now, |(offered, _)| *offered);
        now.saturating_sub(since.max(self.excused_until + grace))
    }

    /// How much of the time since `since` the session has had to wait for the application.
    fn withheld_since(&self, since: Duration, now: Duration) -> Duration {
        self.withheld.iter().map(|span| span.end.min(now).saturating_sub(span.start.max(since))).sum()
    }

    fn note_withholding(&mut self, now: Duration) {
        let withholds = self.congested && self.unsaved_bytes > NEARLY_HELD_BACK;
        match self.withheld.last_mut().filter(|span| span.end == Duration::MAX) {
            Some(span) if !withholds => span.end = now,
            None if withholds => self.withheld.push(now..Duration::MAX),
            _ => {}
        }
    }
}

impl World {
    pub(crate) fn is_liar(&self, holder: Holder) -> bool {
        self.terminals
            .get((holder.nonce % NONCE_STEP) as usize)
            .is_some_and(|it| it.client_kind == ClientKind::Liar)
    }

    pub(crate) fn on_terminal_event(&mut self, index: usize, event: TerminalEvent) -> Checked {
        let now = self.agenda.now();
        let terminal = &mut self.terminals[index];
        let awake = terminal.asleep_until <= now;
        match event {
            _ if terminal.has_left => return Ok(()),
            TerminalEvent::Wake if !terminal.alarm.rings(now) => return Ok(()),
            TerminalEvent::Wake => {}
            TerminalEvent::Offer => self.offer(index),
            TerminalEvent::Message { from, message } if awake => {
                let message = *message;
                trace!(self, Everything, "client {index} <- host {} {message:?}", from.0);
                if let HostMessage::Emit(emit) = &message {
                    terminal.heard_at = now;
                    // Its inputs wait until it has taken and confirmed a burst, and it has just been told so.
                    let has_more = !emit.outputs.is_empty() || terminal.unsaved_bytes > NEARLY_HELD_BACK;
                    if emit.congested && has_more && self.sessions[terminal.session].has_burst {
                        terminal.answered_at = now;
                    }
                }
                terminal.client.handle(terminal.clock.read(now), from, message);
            }
            TerminalEvent::Message { .. } => {}
        }
        self.poll_terminal(index)
    }

    fn offer(&mut self, index: usize) {
        let terminal = &mut self.terminals[index];
        if self.rng.percent(20) {
            terminal.save();
        }
        let burst = self.rng.pick(&[1, 1, 1, 1, 1, 1, 2, 8]);
        let pace = self.plan.input_gap
            * if terminal.client_kind == ClientKind::Regular { 1 } else { GUEST_SLOWDOWN };
        for _ in 0..burst {
            let terminal = &mut self.terminals[index];
            let usual = if terminal.poisons { app::POISON } else { terminal.ordinary };
            let (kind, length) =
                (terminal.specials.pop_front().unwrap_or(usual), self.rng.below(self.plan.longest_input));
            self.offer_one(index, length, kind);
        }
        self.offer_live(index);
        let gap = self.rng.span(Duration::ZERO, pace * 2 * burst).min(self.plan.input_gap * 16);
        self.agenda.after(gap, Event::Terminal { terminal: index, event: TerminalEvent::Offer });
    }

    pub(crate) fn offer_one(&mut self, index: usize, length: usize, kind: u8) {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let payload = app::input(terminal.offered().next(), length, kind);
        if terminal.client.offer(payload.clone()).is_ok() {
            terminal.unacknowledged.push_back((now, payload));
            if now < terminal.excused_until {
                // The time on a host of half speed that also runs the session's steady load.
                terminal.backlog_work += self.plan.turn_cost * 3;
            }
        }
    }

    pub(crate) fn tell_host(&mut self, index: usize, host: HostId, message: ClientMessage) {
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        if let Some((station, since)) = &mut terminal.station {
            if now > terminal.heard_at.max(*since) + CHANGE_STATION_AFTER {
                (*station, *since) = ((*station + 1) % STATIONS, now);
            }
            let station = &self.stations[*station];
            if !station.process.is_up() || station.frozen_until > now {
                return;
            }
        }
        let (session, client, end) = (self.sessions[terminal.session].id, terminal.id, terminal.end());
        let site = self.station_id(0).site;
        self.post(end, End::Host(host), Topic::Other, message, |message| {
            let input = Input::Client { site, session, client, message };
            Event::Host { host, boot: None, event: HostEvent::Input(input) }
        });
    }

    pub(crate) fn poll_terminal(&mut self, index: usize) -> Checked {
        let now = self.agenda.now();
        let terminal = &mut self.terminals[index];
        if terminal.has_left {
            return Ok(());
        }
        let mut wake = Some(terminal.asleep_until);
        if terminal.asleep_until <= now {
            let mut sent = Vec::new();
            terminal.client.set_hosts_in_range(self.network.in_range());
            terminal.client.poll(terminal.clock.read(now), &mut sent);
            sent.into_iter().for_each(|(host, message)| self.tell_host(index, host, message));
            self.check_wait(index)?;
            while let Some(event) = self.terminals[index].client.next_event() {
                self.on_client_event(index, event)?;
            }
            self.terminals[index].check_stale_inputs_are_reported(now)?;
            if !self.plan.client_settings.confirm_on_delivery {
                self.terminals[index].note_withholding(now);
            }
            let terminal = &self.terminals[index];
            wake = terminal.clock.reaches(terminal.client.deadline());
        }
        if let Some(wake) = wake.map(|wake| wake.max(now + us(1)))
            && self.terminals[index].alarm.set(wake)
        {
            self.agenda.at(wake, Event::Terminal { terminal: index, event: TerminalEvent::Wake });
        }
        Ok(())
    }

    fn check_wait(&mut self, index: usize) -> Checked {
        self.note_excuse(index);
        self.check_losses(index)?;
        let (now, terminal) = (self.agenda.now(), &self.terminals[index]);
        let (waited, input) = (terminal.waited(now, terminal.backlog_work), terminal.acknowledged.next());
        if self.is_owed_service(terminal) {
            let waited = waited.min(now.saturating_sub(terminal.limit_from));
            let waited = waited - terminal.withheld_since(now - waited, now);
            ensure!(
                waited <= RESUMPTION,
                Resumption,
                "client {index} has waited {waited:.2?} for input {input}"
            );
            self.tally.longest_wait = self.tally.longest_wait.max(waited);
        }
        let silence = terminal.waited(now, Duration::ZERO).min(now.saturating_sub(terminal.answered_at));
        let told = terminal.refusal.is_some();
        ensure!(
            told || silence <= RESUMPTION,
            Resumption,
            "client {index} has been told nothing for {silence:.2?}"
        );
        Ok(())
    }

    fn on_client_event(&mut self, index: usize, event: ClientEvent) -> Checked {
        if !matches!(
            event,
            ClientEvent::Acknowledged(_)
                | ClientEvent::Output { .. }
                | ClientEvent::Transient(_)
                | ClientEvent::LiveSent { .. }
        ) {
            trace!(self, Story, "client {index}: {event:?}");
        }
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let session = &mut self.sessions[terminal.session];
        let oracle = &mut session.oracle;
        match event {
            ClientEvent::Moved { term, .. } => {
                ensure!(
                    term > terminal.term,
                    OneEmitter,
                    "client {index} went from term {} to {term}",
                    terminal.term
                );
                ensure!(
                    terminal.client_kind != ClientKind::Liar,
                    HonestRefusal,
                    "client {index} is served on a false record"
                );
                ensure!(
                    !terminal.is_removed || oracle.rollbacks() > 0,
                    HonestRefusal,
                    "client {index} is served after its removal"
                );
                (terminal.term, terminal.has_place) = (term, true);
            }
            ClientEvent::Acknowledged(through) => {
                let fits = through > terminal.acknowledged && through <= terminal.offered();
                ensure!(
                    fits,
                    Order,
                    "client {index} had {} acknowledged, and now {through}",
                    terminal.acknowledged
                );
                oracle.acknowledged((index, terminal.id), terminal.term, through)?;
                for (number, payload) in terminal.unacknowledged_through(through) {
                    let failed = oracle.holds(terminal.id, terminal.term, number, payload)?;
                    ensure!(
                        failed == terminal.failed.contains(&number),
                        NoDivergence,
                        "client {index} was wrongly told whether the app failed on its input {number}"
                    );
                }
                terminal
                    .saved
                    .inputs
                    .extend(terminal.unacknowledged.drain(..through.beyond(terminal.acknowledged) as usize));
                terminal.served_offer = terminal.saved.inputs.last().map(|&(offered, _)| offered);
                (terminal.acknowledged, terminal.answered_at, terminal.has_place) = (through, now, true);
            }
            ClientEvent::Output { number, payload } => {
                ensure!(
                    number == terminal.delivered.next(),
                    Order,
                    "client {index} got output {number} after {}",
                    terminal.delivered
                );
                oracle.delivered((index, terminal.id), terminal.term, number, &payload)?;
                (terminal.delivered, terminal.digest) = (number, terminal.digest.chain(&payload));
                terminal.unsaved_bytes += payload.len();
                self.fingerprint = self.fingerprint.chain(&payload);
            }
            ClientEvent::Refused(refusal) => {
                self.on_refusal(index, refusal)?;
                self.return_if_removed(index);
            }
            ClientEvent::Failed(failed) => _ = terminal.failed.insert(failed.number),
            ClientEvent::Pending(_) | ClientEvent::Settled(_) => {}
            ClientEvent::Reopened => {
                (terminal.refusal, terminal.answered_at, terminal.has_place) = (None, now, true)
            }
            ClientEvent::Congested(congested) => terminal.congested = congested,
            ClientEvent::Position { acknowledged, outputs, digest, missed } => {
                self.on_position(index, (acknowledged, outputs, digest), missed)?
            }
            ClientEvent::LiveSent { ticket, input, is_last } => {
                self.on_live_sent(index, ticket, input, is_last)?
            }
            ClientEvent::LiveDropped { ticket } => self.on_live_dropped(index, ticket)?,
            ClientEvent::Transient(output) => self.on_transient(index, &output)?,
        }
        Ok(())
    }
}
