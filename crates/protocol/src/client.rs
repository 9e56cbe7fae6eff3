//! A client's side of a session. It numbers inputs and keeps them until they are acknowledged,
//! follows the term from host to host, and delivers outputs once and in order.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::backlog::ITEM_OVERHEAD;
use crate::stream::{Inbound, LossGauge, Outbound};
use crate::wire::{ClientMessage, Emit, Hello, HostMessage, Inputs, Reason, Received, Refusal};
use crate::{Digest, Ending, FailedInput, Holder, HostId, MAX_PAYLOAD, Removal, Seq, Term, Time};

const HELLO_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without service, every host in range is asked.
const SEARCH_AFTER: Duration = Duration::from_millis(250);
/// After this long, the other members are told. An election would have been over by now.
const COMPLAIN_AFTER: Duration = Duration::from_millis(600);
/// After this long, the client reports a refusal itself, within the two seconds promised.
const REFUSE_AFTER: Duration = Duration::from_millis(1800);
/// An outage may have begun this long before the last service, if that was of older inputs.
const TRAILING: Duration = Duration::from_millis(400);
/// Of the time that [`REFUSE_AFTER`] leaves to spare, this much is for how long any input takes to be served.
const USUAL_DELAY: Duration = Duration::from_millis(100);
/// Charged for each unacknowledged input beside its bytes.
const INPUT_OVERHEAD: usize = 32;
/// With less output than this unconfirmed, congestion is not the client's own doing. A source brakes at four times as much.
const HOARD: usize = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Start {
    /// This client has never used the session. If it has, it is refused as out of step.
    #[default]
    Fresh,
    /// Carry on where an earlier process stopped. Inputs after `acknowledged` must be offered
    /// again, with the same bytes, since the session may hold them already. If they differ, it is refused.
    At { acknowledged: Seq, outputs: Seq, digest: Option<Digest> },
}

#[derive(Clone, Debug, PartialEq)]
pub struct ClientSettings {
    pub datagram_bytes: usize,
    /// The least time between two datagrams of new inputs.
    pub batch_interval: Duration,
    /// How much unacknowledged input is kept before [`Client::offer`] pushes back.
    pub buffer_bytes: usize,
    /// Whether taking an output confirms it. Otherwise call [`Client::confirm`].
    pub confirm_on_delivery: bool,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self {
            datagram_bytes: 1380,
            batch_interval: Duration::from_millis(1),
            buffer_bytes: 128 << 20,
            confirm_on_delivery: true,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum ClientEvent {
    /// The session is served by this host now. Comes first, and again at each change of host.
    Moved {
        term: Term,
        host: HostId,
    },
    /// The app failed on this input, and the session carried on from the state before it. The acknowledgement follows.
    Failed(FailedInput),
    /// Inputs up to this one will never be lost.
    Acknowledged(Seq),
    Output {
        number: Seq,
        payload: Bytes,
    },
    /// The source began or stopped pushing back. Inputs are kept meanwhile.
    Congested(bool),
    Refused(Refusal),
    /// Service is back after a refusal.
    Reopened,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum OfferError {
    #[error("the input is {0} bytes and the limit is {MAX_PAYLOAD}: split it")]
    TooLarge(usize),
    #[error("too many inputs await acknowledgement: offer this one again later")]
    Full,
    #[error("the session refused this client for good: {}", .0.reason)]
    Refused(Refusal),
}

pub struct Client {
    settings: ClientSettings,
    fresh: bool,
    holder: Holder,
    /// The term of the source from which it learned what generation to claim.
    claimed_in: Option<Term>,
    term: Term,
    /// See [`Emit::since`].
    since: Time,
    /// The source has said that the session runs no turns.
    halted: bool,
    /// Something has been acknowledged or has arrived since the last refusal was reported.
    has_advanced: bool,
    heard_of: Term,
    recovery: Term,
    source: Option<HostId>,
    crew: Vec<HostId>,
    in_range: Vec<HostId>,

    acknowledged: Seq,
    unacknowledged: VecDeque<Bytes>,
    buffered: usize,
    outbound: Outbound,
    congested: bool,
    loss: LossGauge,

    inbound: Inbound,
    digest: Option<Digest>,
    confirmed: Seq,
    /// What each output after `confirmed` weighs at the source, and their sum.
    unconfirmed: VecDeque<usize>,
    unconfirmed_weight: usize,
    /// The source has not been told of `confirmed`, as far as its messages show.
    owes_confirmation: bool,

    events: VecDeque<ClientEvent>,
    served_at: Time,
    /// Everything offered before this has been served, so no earlier fault can still matter.
    caught_up_at: Time,
    /// The last input that had been offered at some instant, and that instant.
    marker: Option<(Seq, Time)>,
    /// When inputs were last acknowledged, if no output has come since.
    owed_outputs_since: Option<Time>,
    /// When service last came back after a gap.
    resumed_at: Time,
    /// An input offered well into an outage, and when that began. Faults in quick
    /// succession can let older inputs trickle through, and that is not yet service.
    outage: Option<(Seq, Time)>,
    hello_at: Time,
    send_at: Time,
    /// Whether inputs were waiting for service when last polled.
    waiting: bool,
    /// The most hopeful thing that a host which does not serve the session has lately said.
    refusal_hint: Option<(Reason, Time)>,
    refusal: Option<Refusal>,
    /// See [`Hello::behind`].
    behind: bool,
    /// When a source last sent anything.
    heard_at: Time,
    /// Whether it was holding back its inputs and their repeats when last polled.
    is_quiet: bool,
}

impl Client {
    /// `nonce` must be fresh randomness, since it tells this process from any other with the same token.
    pub fn new(start: Start, settings: ClientSettings, nonce: u64, now: Time) -> Self {
        let (acknowledged, outputs, digest) = match start {
            Start::Fresh => (Seq(0), Seq(0), Some(Digest::default())),
            Start::At { acknowledged, outputs, digest } => (acknowledged, outputs, digest),
        };
        Self {
            settings,
            fresh: start == Start::Fresh,
            holder: Holder { nonce, generation: 1 },
            claimed_in: None,
            since: Time::ZERO,
            halted: false,
            has_advanced: false,
            term: Term(0),
            heard_of: Term(0),
            recovery: Term(0),
            source: None,
            crew: Vec::new(),
            in_range: Vec::new(),
            acknowledged,
            unacknowledged: VecDeque::new(),
            buffered: 0,
            outbound: Outbound::after(acknowledged),
            congested: false,
            loss: LossGauge::default(),
            inbound: Inbound::after(outputs),
            digest,
            confirmed: outputs,
            unconfirmed: VecDeque::new(),
            unconfirmed_weight: 0,
            owes_confirmation: false,
            events: VecDeque::new(),
            served_at: now,
            caught_up_at: now,
            marker: None,
            owed_outputs_since: None,
            resumed_at: now,
            outage: None,
            hello_at: now,
            send_at: now,
            waiting: false,
            refusal_hint: None,
            refusal: None,
            behind: false,
            heard_at: now,
            is_quiet: false,
        }
    }

    /// Numbers an input and keeps it until it is acknowledged, through any refusal that can reopen.
    pub fn offer(&mut self, payload: Bytes) -> Result<Seq, OfferError> {
        if let Some(refusal) = self.final_refusal() {
            return Err(OfferError::Refused(refusal.clone()));
        }
        if payload.len() > MAX_PAYLOAD {
            return Err(OfferError::TooLarge(payload.len()));
        }
        if self.buffered >= self.settings.buffer_bytes {
            return Err(OfferError::Full);
        }
        self.buffered += payload.len() + INPUT_OVERHEAD;
        self.unacknowledged.push_back(payload);
        Ok(self.offered())
    }

    pub fn next_event(&mut self) -> Option<ClientEvent> {
        let event = self.events.pop_front()?;
        if let (ClientEvent::Output { number, .. }, true) = (&event, self.settings.confirm_on_delivery) {
            self.confirm(*number);
        }
        Some(event)
    }

    /// Lets the session forget outputs up to `through`. A client that stops confirming is pushed back.
    pub fn confirm(&mut self, through: Seq) {
        let through = through.min(self.inbound.through());
        // The source may be waiting for this, and no input is going that it could ride on.
        if through > self.confirmed && self.congested && !self.settings.confirm_on_delivery {
            self.inbound.report_now(Time::ZERO);
        }
        let newly = through.beyond(self.confirmed) as usize;
        self.unconfirmed_weight -= self.unconfirmed.drain(..newly).sum::<usize>();
        self.confirmed = self.confirmed.max(through);
    }

    pub fn set_hosts_in_range(&mut self, hosts: &[HostId]) {
        if self.in_range != hosts {
            self.in_range = hosts.to_vec();
            self.hello_at = Time::ZERO;
        }
    }

    pub fn handle(&mut self, now: Time, from: HostId, message: HostMessage) {
        if self.final_refusal().is_some() {
            return;
        }
        match message {
            HostMessage::Emit(Emit { holder, .. }) | HostMessage::Refused { holder, .. }
                if holder != self.holder => {}
            HostMessage::Emit(emit)
                if emit.term >= self.recovery && (emit.term, emit.since) >= (self.term, self.since) =>
            {
                self.on_emit(now, from, emit)
            }
            HostMessage::Emit(_) => {}
            HostMessage::Crew { term, hosts, recovery } => {
                // A client that is being served has no use for a crew that came back from old disks.
                if recovery > self.recovery && self.is_searching(now) {
                    (self.recovery, self.hello_at) = (recovery, now);
                    // Outputs that wait behind a hole may be of a history that was lost.
                    self.inbound = Inbound::after(self.inbound.through());
                }
                if term > self.heard_of || (term >= self.term && self.source == Some(from)) {
                    if hosts.iter().any(|host| !self.crew.contains(host)) {
                        self.hello_at = now;
                    }
                    self.crew = hosts;
                }
                self.heard_of = self.heard_of.max(term);
                self.hear(now, Reason::Unreachable);
            }
            HostMessage::Refused {
                term,
                refusal: Refusal { reason: Reason::Displaced { generation }, .. },
                ..
            } if self.may_claim(term, generation) => {
                self.claimed_in = Some(term);
                (self.holder.generation, self.hello_at) = (generation.saturating_add(1), now);
            }
            // Nothing is emitted in a term until its dispute is over, so this one was overtaken.
            HostMessage::Refused {
                term, refusal: Refusal { reason: Reason::Disputed { .. }, .. }, ..
            } if term <= self.term => {}
            // A host that holds an old disk may not know that the session lives on elsewhere.
            HostMessage::Refused { term, refusal, .. }
                if refusal.can_reopen()
                    || (refusal.reason == Reason::Ended(Ending::Lost) && term <= self.term) =>
            {
                self.hear(now, refusal.reason);
            }
            HostMessage::Refused { term, refusal, .. } if term >= self.term.max(self.recovery) => {
                self.refuse(refusal)
            }
            HostMessage::Refused { .. } => {}
        }
    }

    pub fn poll(&mut self, now: Time, out: &mut Vec<(HostId, ClientMessage)>) {
        if self.final_refusal().is_some() {
            return;
        }
        self.waiting = !self.unacknowledged.is_empty();
        self.marker.get_or_insert((self.offered(), now));
        let unserved = now.since(self.served_at);
        if self.waiting && self.source.is_some() && self.refusal.is_none() && unserved >= SEARCH_AFTER {
            let trailed = self.served_at.since(self.caught_up_at + USUAL_DELAY).min(TRAILING);
            let began = Time::at(self.served_at.since(Time::ZERO) - trailed);
            self.outage.get_or_insert((self.offered(), began));
        }
        if now >= self.refuse_at() {
            self.outage = None;
            let reason = match &self.refusal_hint {
                _ if self.in_range.is_empty() => Reason::NoHostInRange,
                Some((reason, at)) if now.since(*at) < COMPLAIN_AFTER => reason.clone(),
                _ => Reason::Unreachable,
            };
            self.refuse(Refusal { reason, saved_through: self.acknowledged });
        }
        if now >= self.hello_at {
            self.say_hello(now, unserved, out);
        }
        // A refused client only says hello, until a source answers that.
        self.is_quiet = self.refusal.is_some() && now.since(self.heard_at) >= SEARCH_AFTER;
        if let Some(source) = self.source.filter(|_| !self.is_quiet) {
            self.send_inputs(now, source, out);
        }
    }

    /// When [`poll`](Self::poll) must next be called, if nothing else happens first.
    pub fn deadline(&self) -> Time {
        if self.final_refusal().is_some() {
            return Time::NEVER;
        }
        let refuse_at = if self.refusal.is_none() { self.refuse_at() } else { Time::NEVER };
        let mut deadline = self.hello_at.min(refuse_at);
        if self.source.is_some() && !self.is_quiet {
            deadline = deadline.min(self.outbound.deadline()).min(self.inbound.report_by());
            if self.outbound.next_unsent() <= self.offered()
                && self.outbound.has_room()
                && !self.congested
                && !self.halted
            {
                deadline = deadline.min(self.send_at);
            }
        }
        deadline
    }

    pub fn acknowledged(&self) -> Seq {
        self.acknowledged
    }

    /// The refusal that is in force, if any.
    pub fn refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref()
    }

    fn refuse_at(&self) -> Time {
        self.outage.map_or(self.served_at, |(_, began)| began) + REFUSE_AFTER
    }

    fn offered(&self) -> Seq {
        self.acknowledged + self.unacknowledged.len() as u64
    }

    fn is_searching(&self, now: Time) -> bool {
        self.source.is_none() || now.since(self.served_at) >= SEARCH_AFTER
    }

    fn final_refusal(&self) -> Option<&Refusal> {
        self.refusal.as_ref().filter(|refusal| !refusal.can_reopen())
    }

    fn on_emit(&mut self, now: Time, from: HostId, emit: Emit) {
        if emit.confirmed > self.inbound.through() {
            let reason = Reason::OutOfStep { outputs: emit.confirmed };
            return self.refuse(Refusal { reason, saved_through: emit.acknowledged });
        }
        if (emit.term, emit.since) > (self.term, self.since) {
            // Whatever the source had received and not yet run is gone.
            (self.outbound, self.since) = (Outbound::after(self.acknowledged), emit.since);
        }
        if emit.term > self.term {
            (self.term, self.source) = (emit.term, Some(from));
            self.refusal_hint.take_if(|(reason, _)| matches!(reason, Reason::Disputed { .. }));
            self.events.push_back(ClientEvent::Moved { term: emit.term, host: from });
        }

        (self.halted, self.heard_at, self.is_quiet) = (emit.halt.is_some(), now, false);

        // A source that is congested drops inputs on purpose.
        let has_gap = !emit.inputs.holes.is_empty() || self.inbound.skips_to(emit.first);
        if has_gap && !emit.congested && !self.halted {
            self.loss.saw_loss(now);
        }
        let through = emit.inputs.through.max(emit.acknowledged).min(self.offered());
        self.outbound.on_received(now, &Received { through, holes: emit.inputs.holes });
        let saved = emit.acknowledged.min(self.offered()).beyond(self.acknowledged);
        let own_fault = emit.congested && self.unconfirmed_weight > HOARD;
        // An input is served by its acknowledgement and its outputs, and either can stall without the other.
        if saved > 0 {
            self.owed_outputs_since = Some(now);
        }
        let next = self.inbound.through().next();
        let brings_next = emit.first <= next && next.beyond(emit.first) < emit.outputs.len() as u64;
        let outputs_flow = brings_next || emit.produced < next;
        // Outputs that come late show that the session served then, and not that it still does.
        let progress = self.owed_outputs_since.take_if(|_| outputs_flow);
        let is_content = (outputs_flow && !self.waiting) || own_fault || self.halted;
        if let Some(served_at) = if is_content { Some(now) } else { progress } {
            self.on_service(now, served_at);
        }
        if saved > 0 {
            for payload in self.unacknowledged.drain(..saved as usize) {
                self.buffered -= payload.len() + INPUT_OVERHEAD;
            }
            let newly_saved = self.acknowledged.next()..=self.acknowledged + saved;
            let failed = emit.failed.into_iter().filter(|failed| newly_saved.contains(&failed.number));
            self.events.extend(failed.map(ClientEvent::Failed));
            self.acknowledged = self.acknowledged + saved;
            self.waiting = !self.unacknowledged.is_empty();
            // A caller that only sends must not make the queue grow.
            self.events.pop_back_if(|event| matches!(event, ClientEvent::Acknowledged(_)));
            self.events.push_back(ClientEvent::Acknowledged(self.acknowledged));
        }
        if std::mem::replace(&mut self.congested, emit.congested) != emit.congested {
            self.events.push_back(ClientEvent::Congested(emit.congested));
        }

        self.owes_confirmation = emit.confirmed < self.inbound.through() || !emit.outputs.is_empty();
        self.inbound.accept(now, emit.first, emit.outputs, |number, payload| {
            self.digest = self.digest.map(|digest| digest.chain(&payload));
            self.unconfirmed.push_back(payload.len() + ITEM_OVERHEAD);
            self.unconfirmed_weight += payload.len() + ITEM_OVERHEAD;
            self.events.push_back(ClientEvent::Output { number, payload });
        });
        self.has_advanced |= saved > 0 || self.inbound.through() >= next;
        let is_answered = |input| emit.acknowledged >= input && self.inbound.through() >= emit.produced;
        if let Some((_, at)) = self.marker.take_if(|&mut (input, _)| is_answered(input)) {
            self.caught_up_at = at;
            self.behind &= now.since(at) >= SEARCH_AFTER;
        }
        // Behind a long backlog a new input is far off, and steady progress must do. But only progress
        // that is still being made when the refusal falls due: an earlier spell may have been the last.
        let is_steady = progress.is_some()
            && now.since(self.resumed_at) >= SEARCH_AFTER
            && self.outage.is_some_and(|(_, began)| now + SEARCH_AFTER >= began + REFUSE_AFTER);
        let is_over = |&mut (input, _): &mut (Seq, Time)| {
            own_fault || self.halted || is_answered(input) || (is_steady && !self.inbound.has_holes())
        };
        self.outage.take_if(is_over);
        // Outputs that are still on their way would look like service after the refusal.
        let is_early =
            |reason: &Reason| *reason == Reason::Overloaded && self.inbound.through() < emit.produced;
        if let Some(reason) = emit.halt.filter(|reason| !is_early(reason)) {
            self.refuse(Refusal { reason: *reason, saved_through: self.acknowledged });
        }
    }

    fn on_service(&mut self, now: Time, served_at: Time) {
        if now.since(self.served_at) >= SEARCH_AFTER {
            self.resumed_at = now;
        }
        self.served_at = self.served_at.max(served_at);
        if now < self.served_at + REFUSE_AFTER && !self.halted && self.refusal.take().is_some() {
            self.events.push_back(ClientEvent::Reopened);
        }
    }

    fn hear(&mut self, now: Time, reason: Reason) {
        let hope = |reason: &Reason| match reason {
            Reason::Disputed { .. } | Reason::Suspended(_) | Reason::TooManyClients | Reason::Overloaded => 3,
            Reason::Recovering => 2,
            Reason::Ended(_) => 0,
            _ => 1,
        };
        let outranked =
            |(old, at): &(Reason, Time)| hope(old) > hope(&reason) && now.since(*at) < SEARCH_AFTER;
        if !self.refusal_hint.as_ref().is_some_and(outranked) {
            self.refusal_hint = Some((reason, now));
        }
    }

    /// Whether to take the token from its holder. So that two processes cannot go on displacing each other,
    /// one gives way once it has been served, or once a source has let another outbid it. A tie is not enough:
    /// the other claim may be from a process that had ended before this one began.
    fn may_claim(&self, term: Term, held_by: u32) -> bool {
        let is_outbid = self.claimed_in == Some(term) && held_by > self.holder.generation;
        self.source.is_none() && !is_outbid
    }

    /// Reports the first refusal of an outage, any that makes it final, and any that needs an operator.
    /// An overloaded source may first serve what its predecessor left, so its refusal is repeated after that.
    fn refuse(&mut self, mut refusal: Refusal) {
        let needs_operator = matches!(refusal.reason, Reason::Suspended(_) | Reason::Disputed { .. });
        let follows_service = refusal.reason == Reason::Overloaded && self.has_advanced;
        let is_news = |told: &Refusal| {
            !refusal.can_reopen() || follows_service || (needs_operator && told.reason != refusal.reason)
        };
        if self.refusal.as_ref().is_none_or(is_news) {
            refusal.saved_through = match refusal.reason {
                Reason::Disputed { held } => held.min(self.acknowledged),
                // An operator bars a client in order to carry on without what it saw.
                Reason::Removed(Removal::Barred) => refusal.saved_through.min(self.acknowledged),
                // The session may hold another process's inputs under the numbers after these.
                Reason::Displaced { .. } | Reason::OutOfStep { .. } => self.acknowledged,
                _ => refusal.saved_through.max(self.acknowledged),
            };
            self.events.push_back(ClientEvent::Refused(refusal.clone()));
            (self.refusal, self.behind, self.has_advanced) = (Some(refusal), true, false);
        }
    }

    fn say_hello(&mut self, now: Time, unserved: Duration, out: &mut Vec<(HostId, ClientMessage)>) {
        self.hello_at = now + HELLO_INTERVAL;
        let searching = self.is_searching(now);
        // Moving the session would not help a client that its source has turned away.
        let is_turned_away = matches!(&self.refusal_hint, Some((Reason::TooManyClients | Reason::Suspended(_) | Reason::Overloaded, at)) if now.since(*at) < COMPLAIN_AFTER);
        let hello = Hello {
            holder: self.holder,
            fresh: self.fresh && self.source.is_none(),
            lossy: self.loss.is_lossy(now),
            behind: self.behind,
            term: self.term,
            acknowledged: self.acknowledged,
            outputs: self.inbound.through(),
            digest: self.digest,
            recovery: self.recovery,
            unserved: unserved >= COMPLAIN_AFTER && !self.congested && !is_turned_away,
        };
        let concerned = |host: &&HostId| searching || self.source == Some(**host) || self.crew.contains(host);
        out.extend(self.in_range.iter().filter(concerned).map(|&host| (host, ClientMessage::Hello(hello))));
        if self.owes_confirmation {
            self.inbound.report_now(now);
        }
    }

    fn send_inputs(&mut self, now: Time, source: HostId, out: &mut Vec<(HostId, ClientMessage)>) {
        let fresh = now >= self.send_at && !self.congested && !self.halted;
        if fresh && self.loss.is_lossy(now) && self.outbound.next_unsent() <= self.offered() {
            self.outbound.send_spares(now);
        }
        let input = |number: Seq| {
            self.unacknowledged.get(number.beyond(self.acknowledged.next()) as usize).map(Bytes::as_ref)
        };
        loop {
            let (first, payloads) =
                match self.outbound.next_run(now, self.settings.datagram_bytes, fresh, input) {
                    Some(run) => run,
                    None if now >= self.inbound.report_by() => (self.outbound.next_unsent(), Vec::new()),
                    None => return,
                };
            if fresh && !payloads.is_empty() {
                self.send_at = now + self.settings.batch_interval;
            }
            let inputs = Inputs {
                holder: self.holder,
                first,
                payloads,
                outputs: self.inbound.report(),
                confirmed: self.confirmed,
            };
            out.push((source, ClientMessage::Inputs(inputs)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers an input every 10 ms. After a first answer at zero, the client hears only `answers`: their
    /// time, term and acknowledgement, and how many outputs there are, none of which arrives.
    fn is_refused_in_time(answers: &[(u64, u64, u64, u64)]) -> bool {
        let [unsent, lost] = [false, true].map(|were_sent| {
            let answer = |&(ms, term, saved, produced): &_| {
                let first = if were_sent { Seq(produced).next() } else { Seq(1) };
                (ms, Emit { first, ..emit(term, saved, produced) })
            };
            is_refused(answers.iter().map(answer))
        });
        assert_eq!(unsent, lost, "outputs that were lost count as much as outputs that were never sent");
        lost
    }

    fn emit(term: u64, saved: u64, produced: u64) -> Emit {
        Emit {
            term: Term(term),
            since: Time::ZERO,
            holder: Holder { nonce: 0, generation: 1 },
            failed: vec![],
            halt: None,
            acknowledged: Seq(saved),
            inputs: Received::default(),
            confirmed: Seq(0),
            produced: Seq(produced),
            congested: false,
            first: Seq(1),
            outputs: vec![],
        }
    }

    fn is_refused(answers: impl Iterator<Item = (u64, Emit)>) -> bool {
        let at = |ms| Time::at(Duration::from_millis(ms));
        let mut answers = [(0, emit(1, 0, 0))].into_iter().chain(answers).peekable();
        let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
        let mut refused = false;
        for ms in (0..=1900).step_by(10) {
            client.offer(Bytes::new()).unwrap();
            if let Some((_, emit)) = answers.next_if(|&(due, _)| due == ms) {
                client.handle(at(ms), HostId(0), HostMessage::Emit(emit));
            }
            client.poll(at(ms), &mut Vec::new());
            let was_refused =
                std::mem::replace(&mut refused, client.refusal().is_some_and(Refusal::can_reopen));
            assert!(ms > 1000 || !refused);
            assert!(refused || !was_refused, "a refusal was taken back at {ms} ms");
        }
        refused
    }

    /// One old input and its output at each of these times, out of a backlog.
    fn trickle(times: impl Iterator<Item = u64>) -> impl Iterator<Item = (u64, Emit)> {
        let answer = |n| Emit { first: Seq(n), outputs: vec![Bytes::new()], ..emit(2, n, 1000) };
        times.zip((1..).map(answer))
    }

    /// The simulator met this after a recovery from old disks: outputs of the lost history came, or were let
    /// through a hole, after the client had confirmed the recovered log.
    #[test]
    fn a_client_that_has_heard_of_a_recovery_delivers_nothing_more_from_before_it() {
        let output = |term, number, payload: &'static str| {
            let emit = Emit { first: Seq(number), outputs: vec![payload.into()], ..emit(term, 0, number) };
            HostMessage::Emit(emit)
        };
        let recovery = HostMessage::Crew { term: Term(9), hosts: Vec::new(), recovery: Term(9) };
        let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, Time::ZERO);
        client.handle(Time::ZERO, HostId(0), output(1, 2, "lost"));
        for message in [recovery, output(1, 1, "lost"), output(9, 1, "kept")] {
            client.handle(Time::at(SEARCH_AFTER), HostId(0), message);
        }
        let events = std::iter::from_fn(|| client.next_event());
        let outputs: Vec<_> = events.filter(|event| matches!(event, ClientEvent::Output { .. })).collect();
        assert_eq!(outputs, [ClientEvent::Output { number: Seq(1), payload: "kept".into() }]);
    }

    /// The audit met each of these between faults that came in quick succession.
    #[test]
    fn only_service_of_a_new_input_puts_off_a_refusal() {
        assert!(is_refused_in_time(&[(1000, 2, 3, 0)]), "a new source inherited a few inputs");
        assert!(is_refused_in_time(&[(1000, 1, 1, 0)]), "an old acknowledgement came late");
        assert!(is_refused_in_time(&[(1000, 2, 90, 50)]), "the outputs did not come");
        assert!(
            is_refused(trickle((400..=1000).step_by(100))),
            "old outputs came for a while, and then no more"
        );
        assert!(is_refused(trickle((100..=300).step_by(100))), "old outputs trailed the fault");
        assert!(!is_refused_in_time(&[(1000, 2, 90, 0)]));
    }

    /// The audit met this in hosts that were killed one after another.
    #[test]
    fn a_source_that_outlives_its_crew_for_a_moment_does_not_put_off_a_refusal() {
        let old_inputs = (1..=3).map(|n| (100 * n, emit(1, n, 0)));
        assert!(is_refused(old_inputs), "it acknowledged inputs from before the fault");
    }

    /// The simulator met this in outputs that were held up after every host had lost power.
    #[test]
    fn outputs_that_come_late_do_not_put_off_a_refusal() {
        let late = Emit { outputs: vec![Bytes::new()], ..emit(1, 5, 1) };
        assert!(is_refused([(50, emit(1, 5, 1)), (240, late)].into_iter()));
    }

    /// The audit met this on links that lost most large packets.
    #[test]
    fn steady_acknowledgements_without_their_outputs_are_not_service() {
        let answers: Vec<_> = (1..19).map(|tenth| (100 * tenth, 1, 10 * tenth - 1, tenth)).collect();
        assert!(is_refused_in_time(&answers));
    }

    /// The simulator met this after a liar was barred. The client reported inputs as lost that had been
    /// acknowledged since.
    #[test]
    fn a_dispute_is_not_reported_once_its_term_has_served() {
        let at = |ms| Time::at(Duration::from_millis(ms));
        let refusal = Refusal { reason: Reason::Disputed { held: Seq(0) }, saved_through: Seq(0) };
        let disputed = HostMessage::Refused { term: Term(2), holder: emit(2, 0, 0).holder, refusal };
        let served = HostMessage::Emit(emit(2, 1, 1));
        for messages in [[disputed.clone(), served.clone()], [served, disputed]] {
            let mut client = Client::new(Start::Fresh, ClientSettings::default(), 0, at(0));
            client.set_hosts_in_range(&[HostId(0)]);
            client.offer(Bytes::new()).unwrap();
            messages.into_iter().for_each(|message| client.handle(at(1700), HostId(0), message));
            client.poll(at(1800), &mut Vec::new());
            assert_eq!(
                client.refusal(),
                Some(&Refusal { reason: Reason::Unreachable, saved_through: Seq(1) })
            );
        }
    }

    /// The simulator met this at a source that ran no turns, and was congested by the inputs that waited.
    #[test]
    fn congestion_excuses_silence_only_to_a_client_that_leaves_much_unconfirmed() {
        let is_refused_with = |count: u64| {
            let outputs = vec![Bytes::from(vec![0; MAX_PAYLOAD]); count as usize];
            let congested = Emit { congested: true, outputs, ..emit(1, 0, count) };
            is_refused((1..19).map(|tenth| (100 * tenth, congested.clone())))
        };
        assert!(is_refused_with(1) && !is_refused_with(64));
    }

    /// The simulator met this in a client that came back with half a minute of inputs.
    #[test]
    fn steady_progress_through_a_backlog_is_service() {
        assert!(!is_refused(trickle((400..=1800).step_by(200))));
        let silent: Vec<_> = (2..10).map(|fifth| (200 * fifth, 2, fifth - 1, 0)).collect();
        assert!(!is_refused_in_time(&silent), "the app has no outputs");
    }
}
