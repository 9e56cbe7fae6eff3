//! The one history that the outside world may see, run again by a reference instance of the app. It reads the log's
//! entries, and uses none of the code that hosts apply them with.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use statite_protocol::{
    App, BundleHash, ClientId, Closure, Digest, Emission, EndedStream, Entry, EntryKind, Event, Failure,
    HostId, Index, Note, Policy, Position, Presence, Recording, Seq, Trap, Upgrade, wire,
};

use super::calls::CallHistory;
use super::jobs::JobHistory;
use super::live::LiveHistory;
use super::stream::Stream;
use crate::app::{LIVE, SimulatedApp, input_number, is_broken};
use crate::report::{Checked, Promise, ensure};
use crate::sink::Sink;

/// All that an operator has ever asked of the session.
#[derive(Debug, Default)]
pub struct OperatorRequests {
    pub closed: bool,
    pub forced: bool,
    pub resumes: u64,
    pub accepted_loss: bool,
    pub barred: BTreeSet<ClientId>,
    pub upgrades: BTreeSet<Upgrade>,
}

#[derive(Debug, Default)]
pub struct Streams {
    pub inputs: Stream<Taken>,
    pub outputs: Stream<Bytes>,
    pub live: LiveHistory,
    /// The last output that any host has sent.
    pub sent: Seq,
    /// Where the log says that they ended, if the client may join again.
    pub readmitted: Option<EndedStream>,
    /// It had joined the original, and has yet to join this restored session.
    pub is_expected: bool,
    /// It gets no outputs until it joins again.
    pub is_removed: bool,
}

#[derive(Debug)]
pub struct Taken {
    pub digest: Digest,
    pub failed: bool,
}

#[derive(Default)]
pub struct History {
    app: SimulatedApp,
    end: Position,
    pub clients: BTreeMap<ClientId, Streams>,
    pub effects: Stream<Bytes>,
    pub jobs: JobHistory,
    pub calls: CallHistory,
    started: bool,
    pub(super) answered: Seq,
    /// Turns that one host could not finish, and that no other has run since.
    attempts: Vec<(Event, HostId)>,
    /// Since the last suspension was lifted.
    failures: u32,
    resumes: u64,
    upgrades: u64,
    pub is_suspended: bool,
    pub closure: Closure,
    /// It is closing, and no turn can follow.
    pub is_final: bool,
    is_finishing: bool,
    /// See [`Note::KeepTracks`].
    pub keeps_tracks: bool,
}

impl History {
    pub fn new(policy: Policy) -> Self {
        Self { app: SimulatedApp::restore(Default::default(), Default::default(), policy), ..Self::default() }
    }

    /// That of a session which begins with the state that the `original` log leaves. Its clients' streams begin again.
    pub fn after(policy: Policy, original: &[Entry]) -> Checked<Self> {
        let mut history = Self::new(policy);
        original.iter().try_for_each(|entry| history.extend(entry, &OperatorRequests::default()))?;
        for streams in history.clients.values_mut() {
            *streams =
                Streams { live: LiveHistory::after_restore(), is_expected: true, ..Streams::default() };
        }
        history.calls.doubt_all();
        history.keeps_tracks = false;
        history.end = if original.is_empty() { Position::GENESIS } else { Position::RESTORED };
        Ok(history)
    }

    /// The session's own entries begin at this version.
    pub fn at(mut self, version: statite_protocol::ProtocolVersion) -> Self {
        self.jobs.on_version(version);
        self
    }

    pub fn end(&self) -> Position {
        self.end
    }

    pub fn inputs(&self, client: ClientId) -> Seq {
        self.clients.get(&client).map_or(Seq(0), |streams| streams.inputs.last())
    }

    pub fn outputs(&self, client: ClientId) -> Seq {
        self.clients.get(&client).map_or(Seq(0), |streams| streams.outputs.last())
    }

    /// Returns the index of the entry that made the output.
    pub fn check_output(&self, client: ClientId, number: Seq, payload: &Bytes) -> Checked<Index> {
        let outputs = self.clients.get(&client).map(|streams| &streams.outputs);
        let agrees =
            |all: &&Stream<Bytes>| number <= all.last() && all.get(number).is_none_or(|ours| ours == payload);
        match outputs.filter(agrees) {
            Some(outputs) => Ok(outputs.index_of(number)),
            None => Promise::OneValuePerNumber
                .broken(format!("output {number} of {client:?} differs from history's")),
        }
    }

    pub fn extend(&mut self, entry: &Entry, requests: &OperatorRequests) -> Checked {
        self.end = entry.position;
        if let (EntryKind::Crew, Ok(crew)) = (entry.kind, wire::decode::<statite_protocol::Crew>(&entry.data))
        {
            self.jobs.on_version(crew.version);
        }
        if entry.kind != EntryKind::Turns || entry.data.is_empty() {
            return Ok(());
        }
        let Ok(recording) = wire::decode::<Recording>(&entry.data) else {
            return Promise::NoDivergence.broken(format!("{} is not a recording", self.end));
        };
        if let [(Event::Upgrade { bundle }, _)] = recording.turns[..] {
            self.try_upgrade(bundle, requests)?;
        }
        let is_upgrade = entry.upgrade().is_some();
        ensure!(
            !is_upgrade || recording.turns.len() == 1,
            Contract,
            "{} holds more than an upgrade",
            self.end
        );
        ensure!(
            recording.turns.is_empty()
                || ((is_upgrade || !self.is_suspended) && self.closure == Closure::Open),
            OnlyAnOperatorDiscards,
            "{} runs a turn of a session that is suspended or closing",
            self.end
        );
        ensure!(
            !self.is_finishing
                || !(is_upgrade || recording.turns.iter().any(|it| matches!(it.0, Event::Input { .. }))),
            OnlyAnOperatorDiscards,
            "{} runs an input or an upgrade of a session that is closing",
            self.end
        );
        let mut tape = &recording.tape[..];
        for (event, length) in &recording.turns {
            self.run(event, tape.split_off(..*length as usize).unwrap_or_default())?;
        }
        recording.notes.iter().try_for_each(|note| self.note(note, requests))?;
        // A turn that failed is noted last, but was tried before any of these.
        recording.notes.iter().for_each(|note| self.note_presence(note));
        Ok(())
    }

    fn run(&mut self, event: &Event, tape: &[u8]) -> Checked {
        let (index, mut emitted) = (self.end.index, Vec::new());
        if let Err(trap) = self.app.replay(event, tape, &mut emitted) {
            return Promise::NoDivergence.broken(format!("entry {index} fails on {event}: {trap}"));
        }
        self.use_up(event, false)?;
        for emission in emitted {
            match emission {
                Emission::Handling(_) => {}
                Emission::Transient(output) => self.emit_transient(index, &output),
                Emission::Job(job) => self.jobs.submit(job),
                Emission::Call(call) => self.calls.make(*call),
                Emission::GiveUp(call) => self.calls.give_up(call)?,
                Emission::Effect(effect) => self.effects.push(index, effect.body),
                Emission::Output { to, payload } => {
                    let addressed = self.clients.iter_mut().filter(|(id, _)| to.is_none_or(|to| to == **id));
                    for (_, streams) in addressed.filter(|(_, it)| !it.is_removed) {
                        streams.outputs.push(index, payload.clone());
                    }
                }
            }
        }
        Ok(())
    }

    fn try_upgrade(&mut self, bundle: BundleHash, requests: &OperatorRequests) -> Checked {
        self.upgrades += 1;
        let is_requested = requests.upgrades.contains(&Upgrade { number: self.upgrades, bundle });
        ensure!(
            is_requested,
            OnlyAnOperatorDiscards,
            "no operator asked for the upgrade in {}, or it is a repeat",
            self.end
        );
        Ok(())
    }

    fn note(&mut self, note: &Note, requests: &OperatorRequests) -> Checked {
        let is_requested = match note {
            Note::Failed { failure, suspends } => return self.fail(failure, *suspends),
            Note::Attempted { failure, host } => {
                let trap = self.fails_again(failure)?;
                ensure!(
                    trap.depends_on_host,
                    NoDivergence,
                    "{} leaves a turn to another host, though it fails on every host",
                    self.end
                );
                self.attempts.push((failure.event.clone(), *host));
                true
            }
            Note::Answered(effect) => {
                self.answered = self.answered.next();
                ensure!(
                    *effect == self.answered,
                    EffectsOnce,
                    "{} answers effect {effect} out of turn",
                    self.end
                );
                self.closure != Closure::Open
            }
            Note::Resumed => {
                (self.is_suspended, self.failures, self.resumes) = (false, 0, self.resumes + 1);
                self.resumes <= requests.resumes
            }
            Note::Closure(closure) => {
                self.closure = self.closure.max(*closure);
                requests.closed
            }
            Note::UpgradeFailed { bundle, .. } => {
                ensure!(is_broken(**bundle), NoDivergence, "{} fails an upgrade that works", self.end);
                return self.try_upgrade(**bundle, requests);
            }
            Note::Finishing => {
                self.is_finishing = true;
                requests.closed
            }
            Note::Final => {
                self.is_final = true;
                requests.closed
            }
            Note::Readmitted(client, stream) => {
                self.clients.entry(*client).and_modify(|it| it.readmitted = Some(**stream));
                true
            }
            Note::Sending(claim) => return self.calls.claim(claim, self.end),
            Note::CallEnded(result) => return self.calls.end(result),
            Note::CallsInDoubt => {
                self.calls.doubt_all();
                true
            }
            Note::Barred(client) => requests.barred.contains(client),
            _ => true,
        };
        ensure!(is_requested, OnlyAnOperatorDiscards, "no operator asked for {note:?} in {}", self.end);
        Ok(())
    }

    /// The event stays in the history, and its turn is discarded.
    fn fail(&mut self, failure: &Failure, suspends: bool) -> Checked {
        let (trap, event, at) = (self.fails_again(failure)?, &failure.event, self.end);
        ensure!(
            !trap.depends_on_host || self.attempts.iter().any(|(tried, _)| tried == event),
            NoDivergence,
            "{at} logs {event} as failed, though only one host has tried it"
        );
        self.failures += 1;
        let may_suspend = self.failures >= self.app.policy().suspend_after_failures;
        let fits = if matches!(event, Event::Input { .. }) { may_suspend || !suspends } else { suspends };
        ensure!(fits, HonestRefusal, "{at} is wrong about whether to suspend the session after {event}");
        self.is_suspended |= suspends;
        self.app.discard(event);
        self.use_up(event, true)
    }

    fn fails_again(&self, Failure { event, tape, why }: &Failure) -> Checked<Trap> {
        match self.app.clone().replay(event, tape, &mut Vec::new()) {
            Err(trap) if trap.why == *why => Ok(trap),
            other => Promise::NoDivergence.broken(format!(
                "{} says that {event} failed with \"{why}\", but it gives {other:?}",
                self.end
            )),
        }
    }

    fn use_up(&mut self, event: &Event, failed: bool) -> Checked {
        let index = self.end.index;
        self.attempts.retain(|(tried, _)| tried != event);
        match event {
            Event::Start { .. } => {
                let again = std::mem::replace(&mut self.started, true);
                ensure!(!again, NoDivergence, "entry {index} starts the app again");
            }
            Event::Joined { client } => match self.clients.get_mut(client) {
                Some(streams) => streams.join_again(*client, index, self.keeps_tracks)?,
                None => _ = self.clients.insert(*client, Streams::default()),
            },
            Event::Presence { client, change } => {
                let streams = self.clients.entry(*client).or_default();
                streams.is_removed |= matches!(change, Presence::Removed(_));
                streams.live.on_presence(*change)?
            }
            Event::Input { client, payload } => {
                self.clients.get_mut(client).map_or(Ok(()), |streams| streams.live.on_input(payload))?;
                let due = self.clients.get_mut(client).map(|streams| {
                    streams.inputs.push(index, Taken { digest: Digest::default().chain(payload), failed });
                    streams.inputs.last()
                });
                let number = input_number(payload);
                ensure!(
                    number == due || (due.is_some() && payload.last() == Some(&LIVE)),
                    AcknowledgedMeansKept,
                    "entry {index} runs input {number:?} of {client:?} where {due:?} is due"
                );
            }
            Event::Answer { effect, body, .. } | Event::CutAnswer { effect, body, .. } => {
                self.answered = self.answered.next();
                ensure!(
                    *effect == self.answered && *body == Sink::answer_to(*effect),
                    EffectsOnce,
                    "entry {index} does not hold the answer to effect {}",
                    self.answered
                );
            }
            Event::JobDone(result) => self.jobs.answer(result)?,
            Event::Upgrade { .. } => {
                self.jobs.on_upgrade();
                self.calls.on_upgrade();
            }
            Event::CallDone(result) => self.calls.tell(result)?,
            Event::Closing { .. } => {
                let is_due = self.is_finishing && !std::mem::replace(&mut self.calls.has_had_last_turn, true);
                ensure!(is_due, OnlyAnOperatorDiscards, "entry {index} runs a last turn that is not due");
            }
            Event::Timer { .. } => {}
        }
        Ok(())
    }

    pub fn forget(&mut self, before: Index) {
        self.effects.forget(before);
        for streams in self.clients.values_mut() {
            streams.inputs.forget(before);
            streams.outputs.forget(before);
        }
    }
}
