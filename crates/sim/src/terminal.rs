//! A client on the ground: the real [`Client`], an application that offers inputs on a schedule, and
//! the checks of what that application is told and when.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use statite_protocol::wire::{HostMessage, Reason, Refusal};
use statite_protocol::{
    Client, ClientEvent, ClientId, ClientSettings, Digest, Ending, HostId, Input, Seq, Start, Term,
};

use crate::agenda::Alarm;
use crate::app;
use crate::dice::{ms, us};
use crate::host::{Clock, HostEvent};
use crate::network::{End, Topic};
use crate::plan::{Finale, Plan, Weather};
use crate::report::{Checked, ensure};
use crate::trace::tell;
use crate::world::{Event, World};

const RESUMPTION: Duration = ms(2_000);
/// A session stops running inputs for a client that leaves 4 MiB of output unconfirmed, bookkeeping included.
const NEARLY_A_BRAKE: usize = 4032 << 10;

#[derive(Debug)]
pub enum TerminalEvent {
    Wake,
    Offer,
    Message { from: HostId, message: HostMessage },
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
    pub session: usize,
    pub id: ClientId,
    client: Client,
    restarts: u64,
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
    /// When it was last acknowledged or refused, or a refusal ended.
    answered_at: Duration,
    /// The size of the outputs that the application has taken and not confirmed.
    unsaved_bytes: usize,
    congested: bool,
    /// When the session was waiting for the application to confirm. The last may not have ended.
    withheld: Vec<Range<Duration>>,
    /// When the last fault on this client ends. No wait is held against the session before then.
    pub excused_until: Duration,
    /// How long the inputs that it collected meanwhile may take to run.
    backlog_work: Duration,
    pub asleep_until: Duration,
    pub poisons: bool,
}

impl Terminal {
    pub fn new(session: usize, id: ClientId, plan: &Plan, clock: Clock, joins: Duration) -> Self {
        Self {
            session,
            id,
            client: Client::new(Start::Fresh, plan.client_settings.clone(), 0, clock.read(joins)),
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
            unsaved_bytes: 0,
            congested: false,
            withheld: Vec::new(),
            excused_until: Duration::ZERO,
            backlog_work: Duration::ZERO,
            asleep_until: joins,
            poisons: false,
        }
    }

    pub fn offered(&self) -> Seq {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    pub fn is_finished(&self) -> bool {
        self.refusal.as_ref().is_some_and(|refusal| !refusal.can_reopen())
    }

    fn save(&mut self) {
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

        self.restarts += 1;
        let start =
            Start::At { acknowledged: self.acknowledged, outputs: self.delivered, digest: Some(self.digest) };
        let settings = ClientSettings { buffer_bytes: usize::MAX, ..plan.client_settings.clone() };
        self.client = Client::new(start, settings, self.restarts, self.clock.read(when));
        self.unacknowledged.iter().for_each(|(_, payload)| _ = self.client.offer(payload.clone()));
        (self.refusal, self.term, self.asleep_until) = (None, Term(0), when);
        (self.unsaved_bytes, self.congested) = (0, false);
    }

    pub fn excuse(&mut self, now: Duration, until: Duration) {
        if now > self.excused_until + self.backlog_work {
            self.backlog_work = Duration::ZERO;
        }
        self.excused_until = self.excused_until.max(until);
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
        let withholds = self.congested && self.unsaved_bytes > NEARLY_A_BRAKE;
        match self.withheld.last_mut().filter(|span| span.end == Duration::MAX) {
            Some(span) if !withholds => span.end = now,
            None if withholds => self.withheld.push(now..Duration::MAX),
            _ => {}
        }
    }
}

impl World {
    /// Whether every input must be acknowledged within two seconds, with no refusal.
    fn is_gentle(&self, terminal: usize) -> bool {
        let ending = self.sessions[self.terminals[terminal].session].finale.is_some();
        self.plan.weather <= Weather::Single && self.plan.always_standby && !ending
    }

    pub(crate) fn on_terminal_event(&mut self, index: usize, event: TerminalEvent) -> Checked {
        let now = self.agenda.now();
        let terminal = &mut self.terminals[index];
        let awake = terminal.asleep_until <= now;
        match event {
            TerminalEvent::Wake if !terminal.alarm.rings(now) => return Ok(()),
            TerminalEvent::Wake => {}
            TerminalEvent::Offer => self.offer(index),
            TerminalEvent::Message { from, message } if awake => {
                tell!(self, Everything, "client {index} <- host {} {message:?}", from.0);
                terminal.client.handle(terminal.clock.read(now), from, message);
            }
            TerminalEvent::Message { .. } => {}
        }
        self.poll_terminal(index)
    }

    fn offer(&mut self, index: usize) {
        let terminal = &mut self.terminals[index];
        if self.dice.percent(20) {
            terminal.save();
        }
        let burst = self.dice.pick(&[1, 1, 1, 1, 1, 1, 2, 8]);
        for _ in 0..burst {
            let kind = if terminal.poisons { app::POISON } else { app::ORDINARY };
            let payload =
                app::input(terminal.offered().next(), self.dice.below(self.plan.longest_input), kind);
            if terminal.client.offer(payload.clone()).is_ok() {
                let now = self.agenda.now();
                terminal.unacknowledged.push_back((now, payload));
                if now < terminal.excused_until {
                    // On a host of half speed, beside the session's steady load.
                    terminal.backlog_work += self.plan.turn_cost * 3;
                }
            }
        }
        let gap = self.dice.span(Duration::ZERO, self.plan.input_gap * 2 * burst);
        self.agenda.after(gap, Event::Terminal { terminal: index, event: TerminalEvent::Offer });
    }

    pub(crate) fn poll_terminal(&mut self, index: usize) -> Checked {
        let now = self.agenda.now();
        let terminal = &mut self.terminals[index];
        let mut wake = Some(terminal.asleep_until);
        if terminal.asleep_until <= now {
            let (client, session, mut sent) = (terminal.id, self.sessions[terminal.session].id, Vec::new());
            terminal.client.set_hosts_in_range(self.network.in_range());
            terminal.client.poll(terminal.clock.read(now), &mut sent);
            for (host, message) in sent {
                self.post(End::Terminal(index), End::Host(host), Topic::Other, message, |message| {
                    Event::Host {
                        host,
                        life: None,
                        event: HostEvent::Input(Input::Client { session, client, message }),
                    }
                });
            }
            self.check_wait(index)?;
            while let Some(event) = self.terminals[index].client.next_event() {
                self.on_client_event(index, event)?;
            }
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
        let (now, terminal) = (self.agenda.now(), &self.terminals[index]);
        let (waited, input) = (terminal.waited(now, terminal.backlog_work), terminal.acknowledged.next());
        if self.is_gentle(index) {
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
        if !matches!(event, ClientEvent::Acknowledged(_) | ClientEvent::Output { .. }) {
            tell!(self, Story, "client {index}: {event:?}");
        }
        let (now, terminal) = (self.agenda.now(), &mut self.terminals[index]);
        let oracle = &mut self.sessions[terminal.session].oracle;
        match event {
            ClientEvent::Moved { term, .. } => {
                ensure!(
                    term > terminal.term,
                    OneEmitter,
                    "client {index} went from term {} to {term}",
                    terminal.term
                );
                terminal.term = term;
            }
            ClientEvent::Acknowledged(through) => {
                let fits = through > terminal.acknowledged && through <= terminal.offered();
                ensure!(
                    fits,
                    Order,
                    "client {index} had {} acknowledged, and now {through}",
                    terminal.acknowledged
                );
                oracle.acknowledged(terminal.id, terminal.term, through)?;
                terminal
                    .saved
                    .inputs
                    .extend(terminal.unacknowledged.drain(..through.beyond(terminal.acknowledged) as usize));
                (terminal.acknowledged, terminal.answered_at) = (through, now);
            }
            ClientEvent::Output { number, payload } => {
                ensure!(
                    number == terminal.delivered.next(),
                    Order,
                    "client {index} got output {number} after {}",
                    terminal.delivered
                );
                oracle.delivered(terminal.id, terminal.term, number, &payload)?;
                (terminal.delivered, terminal.digest) = (number, terminal.digest.chain(&payload));
                terminal.unsaved_bytes += payload.len();
                self.fingerprint = self.fingerprint.chain(&payload);
            }
            ClientEvent::Refused(refusal) => self.on_refusal(index, refusal)?,
            ClientEvent::Failed(failed) => {
                ensure!(terminal.poisons, HonestRefusal, "client {index} was told, untruly, of {failed:?}")
            }
            ClientEvent::Reopened => (terminal.refusal, terminal.answered_at) = (None, now),
            ClientEvent::Congested(congested) => terminal.congested = congested,
        }
        Ok(())
    }

    fn on_refusal(&mut self, index: usize, refusal: Refusal) -> Checked {
        let terminal = &self.terminals[index];
        let session = &self.sessions[terminal.session];
        let reason = &refusal.reason;
        let (truthful, kind) = match reason {
            Reason::NoHostInRange => (self.network.in_range().is_empty(), "refusals: no host in range"),
            Reason::Unreachable | Reason::Recovering => (true, "refusals: unreachable or recovering"),
            Reason::Ended(Ending::Closed) => (session.finale == Some(Finale::Close), "refusals: closed"),
            Reason::Suspended(_) => (session.finale == Some(Finale::Trap), "refusals: trapped"),
            Reason::Ended(Ending::Lost) | Reason::Disputed { .. } | Reason::OutOfStep { .. } => {
                (session.oracle.may_lose, "refusals: lost")
            }
            Reason::Removed(_) | Reason::Displaced { .. } | Reason::TooManyClients => (false, ""),
        };
        ensure!(truthful, HonestRefusal, "client {index} was told, untruly, that {reason}");
        let excused = self.agenda.now() < terminal.excused_until + ms(500);
        ensure!(excused || !self.is_gentle(index), RefusalIsRare, "client {index} was told that {reason}");
        self.tally.count(kind);
        self.terminals[index].refusal = Some(refusal);
        Ok(())
    }
}
