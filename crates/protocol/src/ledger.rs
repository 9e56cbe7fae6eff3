//! The part of a session's state that lies outside the app: what each client has sent and has yet
//! to confirm, and which effects await an answer.
//!
//! It is a pure function of the log. A copy keeps one that travels in its bases. The member keeps
//! another, advanced only as far as is committed, and that is the only thing a source emits from.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Backlog, ClientId, Effect, Position, Seq, Term};

/// A client with this much unconfirmed output gets no more inputs run.
const BACKLOG_BRAKE: usize = 4 << 20;
/// A client with this much is dropped, since timers and other clients can go on producing it.
const BACKLOG_LIMIT: usize = 32 << 20;

/// What one entry did to the ledger.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Outcome {
    pub position: Position,
    pub turns: u32,
    pub(crate) steps: Vec<Step>,
    /// The bytes of every output, end to end.
    pub(crate) outputs: Vec<u8>,
}

impl Outcome {
    /// Each step, with its bytes if it is an output.
    pub fn steps(&self) -> impl Iterator<Item = (&Step, &[u8])> {
        self.steps.iter().scan(&self.outputs[..], |rest, step| {
            let length = if let Step::Output { length, .. } = step { *length } else { 0 };
            Some((step, rest.split_off(..length as usize)?))
        })
    }
}

/// One change to the ledger.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Started,
    Joined(ClientId),
    Took(ClientId),
    Confirmed(ClientId, Seq),
    Output { to: Option<ClientId>, length: u32 },
    Effect(Box<Effect>),
    Answered,
    Vouched(Term),
    Ended(Box<Ending>),
}

/// Why a session is over for good.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Closed,
    Trapped(String),
    /// Recovery found less than the outside world had already seen.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub started: bool,
    pub clients: BTreeMap<ClientId, Account>,
    /// The bodies of the effects that await an answer, and their paths.
    pub effects: Backlog,
    effect_paths: VecDeque<String>,
    /// The latest recovery that a client and the sink have confirmed to be complete.
    pub vouched: Term,
    pub ending: Option<Ending>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// The last input that has been run.
    pub inputs: Seq,
    pub outputs: Backlog,
    /// The client left too much unconfirmed, and its outputs were discarded.
    pub dropped: bool,
}

impl Account {
    pub(crate) fn is_braked(&self) -> bool {
        self.outputs.weight() > BACKLOG_BRAKE
    }

    fn push(&mut self, payload: &[u8]) {
        if !self.dropped {
            self.outputs.push(payload);
        }
        if self.outputs.weight() > BACKLOG_LIMIT {
            self.dropped = true;
            self.outputs.settle(self.outputs.last());
        }
    }
}

impl Ledger {
    pub fn apply(&mut self, outcome: &Outcome) {
        outcome.steps().for_each(|(step, output)| self.step(step, output));
    }

    /// The unanswered effect with this number.
    pub fn effect(&self, number: Seq) -> Option<Effect> {
        let body = Bytes::copy_from_slice(self.effects.get(number)?);
        let path = self.effect_paths.get(number.beyond(self.effects.settled().next()) as usize)?;
        Some(Effect { path: path.clone(), body })
    }

    fn step(&mut self, step: &Step, output: &[u8]) {
        match step {
            Step::Started => self.started = true,
            Step::Joined(client) => _ = self.clients.entry(*client).or_default(),
            Step::Took(client) => {
                let account = self.clients.entry(*client).or_default();
                account.inputs = account.inputs.next();
            }
            Step::Confirmed(client, through) => {
                self.clients.entry(*client).and_modify(|account| account.outputs.settle(*through));
            }
            Step::Output { to: Some(client), .. } => {
                self.clients.entry(*client).and_modify(|account| account.push(output));
            }
            Step::Output { to: None, .. } => {
                self.clients.values_mut().for_each(|account| account.push(output))
            }
            Step::Effect(effect) => {
                self.effects.push(&effect.body);
                self.effect_paths.push_back(effect.path.clone());
            }
            Step::Answered => {
                self.effects.settle(self.effects.settled().next());
                self.effect_paths.pop_front();
            }
            Step::Vouched(term) => self.vouched = *term,
            Step::Ended(ending) => self.ending = Some(Ending::clone(ending)),
        }
    }
}
