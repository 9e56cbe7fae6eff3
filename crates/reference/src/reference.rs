//! The reference run: the same module, never moved, driven only by what the clients and the sink saw.
//!
//! Outputs say which turn emitted them, what it handled and what its host calls returned. Merging the
//! clients' outputs by turn gives the session's history; payloads come from the clients' own inputs.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use maintenance_format::OVERLAY_TIMER;
use statite_membrane::{Bindings, Bundle, Engine, LogLevel, Program, Wasm};
use statite_protocol::{App, ClientId, Emission, Event, Seq};

use crate::{Kind, Output, Settings};

/// How far one observer may be ahead of another: many minutes of the reference load.
const MOST_WAITING: usize = 4 << 20;
/// One turn in this many is timed. It is prime, so that it does not fall into step with the pattern of inputs.
const TIMED_EVERY: u64 = 31;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the reference run could not start: {0}")]
    Setup(String),
    #[error("client {} got an output that is not the app's", .0.0)]
    Malformed(ClientId),
    #[error("client {} got an output of turn {turn} that the reference run did not emit", client.0)]
    Output { client: ClientId, turn: u64 },
    #[error("the reference run cannot repeat turn {turn}: {why}")]
    Turn { turn: u64, why: String },
    #[error("the sink's effect {0} differs from the reference run's")]
    Effect(u64),
    #[error("the app was given another answer to effect {0} than the sink gave")]
    Answer(u64),
    #[error("too much is waiting for turn {0}, of which no client has heard")]
    Stalled(u64),
}

/// What has been found equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Verified {
    pub turns: u64,
    pub outputs: u64,
    pub effects: u64,
    /// Effects that the reference run has emitted, whether or not the sink has seen them yet.
    pub effects_emitted: u64,
    /// The digest of the whole state, if a client asked for it and got the reference run's.
    pub final_digest: Option<u64>,
    /// Outputs, effects and answers that were seen but could not be compared, because evidence of an
    /// earlier turn is missing. After a run in which every client was served to the end, it is zero.
    pub unverified: u64,
    /// Of those, answers that the app was given and the sink has not recorded giving.
    pub unexplained_answers: u64,
}

/// The observed and the expected version of one sequence, which arrive independently.
struct Pair<T> {
    seen: VecDeque<T>,
    expected: VecDeque<T>,
    equal: u64,
}

impl<T> Default for Pair<T> {
    fn default() -> Self {
        Self { seen: VecDeque::new(), expected: VecDeque::new(), equal: 0 }
    }
}

impl<T: PartialEq> Pair<T> {
    /// Drops the common prefix, or returns the first observed item that differs.
    fn settle(&mut self) -> Result<(), &T> {
        while !self.seen.is_empty() && !self.expected.is_empty() {
            if self.seen[0] != self.expected[0] {
                return Err(&self.seen[0]);
            }
            self.seen.pop_front();
            self.expected.pop_front();
            self.equal += 1;
        }
        Ok(())
    }

    fn waiting(&self) -> usize {
        self.seen.len() + self.expected.len()
    }
}

#[derive(Default)]
struct Observer {
    joined: bool,
    outputs: Pair<Bytes>,
}

/// It holds as much memory as the session, and does as much work. After a [`Mismatch`] it is of no more use.
pub struct Reference {
    app: Wasm,
    turns: u64,
    clients: BTreeMap<ClientId, Observer>,
    effects: Pair<Bytes>,
    /// For answers, `seen` comes from the app and `expected` from the sink.
    answers: Pair<(u16, Bytes)>,
    final_digest: Option<u64>,
    /// The times of sampled input turns since [`take_turn_time`](Self::take_turn_time) was last called.
    turn_times: Vec<Duration>,
    tape: Vec<u8>,
    emitted: Vec<Emission>,
}

/// Bindings for the reference run, which only replays and so never calls them.
struct Unbound;

impl Bindings for Unbound {
    fn probe(&mut self) -> u64 {
        unreachable!("replay binds nothing")
    }

    fn log(&mut self, _: LogLevel, _: &str) {}
}

impl Reference {
    pub fn new(bundle: &Bundle, settings: &Settings) -> Result<Self, Mismatch> {
        let start = || -> Result<Wasm, Box<dyn std::error::Error>> {
            let mut app = Wasm::new(&Program::load(bundle, Engine::Cranelift)?, Box::new(Unbound))?;
            app.replay(&Event::Start { args: settings.encode() }, &[], &mut Vec::new())?;
            Ok(app)
        };
        Ok(Self {
            app: start().map_err(|error| Mismatch::Setup(error.to_string()))?,
            turns: 0,
            clients: BTreeMap::new(),
            effects: Pair::default(),
            answers: Pair::default(),
            final_digest: None,
            turn_times: Vec::new(),
            tape: Vec::new(),
            emitted: Vec::new(),
        })
    }

    /// Takes the next output that `client` was delivered. `payload` gives an input that a client offered,
    /// and is asked once for each, in each client's order.
    pub fn output(
        &mut self,
        client: ClientId,
        output: Bytes,
        mut payload: impl FnMut(ClientId, Seq) -> Bytes,
    ) -> Result<(), Mismatch> {
        Output::parse(&output).ok_or(Mismatch::Malformed(client))?;
        self.clients.entry(client).or_default().outputs.seen.push_back(output);
        while let Some(evidence) = self.evidence_of_next_turn()? {
            self.run(parsed(&evidence), &mut payload)?;
        }
        self.settle_effects()
    }

    /// Takes the next effect that the sink applied, and the answer that it gave.
    pub fn effect(&mut self, body: Bytes, status: u16, answer: Bytes) -> Result<(), Mismatch> {
        self.effects.seen.push_back(body);
        self.answers.expected.push_back((status, answer));
        self.settle_effects()
    }

    /// The median time of an input's turn since the last call. The median ignores turns that were descheduled.
    pub fn take_turn_time(&mut self) -> Option<Duration> {
        let mut times = std::mem::take(&mut self.turn_times);
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }

    /// The tally so far.
    pub fn finish(&self) -> Result<Verified, Mismatch> {
        let outputs = || self.clients.values().map(|observer| &observer.outputs);
        let waiting = outputs().map(|pair| pair.seen.len()).sum::<usize>();
        // With no turn missing, an effect that the reference run has not emitted was never emitted.
        if waiting == 0 && self.final_digest.is_some() && !self.effects.seen.is_empty() {
            return Err(Mismatch::Effect(self.effects.equal + 1));
        }
        Ok(Verified {
            turns: self.turns,
            outputs: outputs().map(|pair| pair.equal).sum(),
            effects: self.effects.equal,
            effects_emitted: self.effects.equal + self.effects.expected.len() as u64,
            final_digest: self.final_digest,
            unverified: (waiting + self.effects.seen.len() + self.answers.seen.len()) as u64,
            unexplained_answers: self.answers.seen.len() as u64,
        })
    }

    /// Compares all the outputs that can be, and finds one from the turn that must run next.
    fn evidence_of_next_turn(&mut self) -> Result<Option<Bytes>, Mismatch> {
        let mut evidence = None;
        for (&client, Observer { outputs, .. }) in &mut self.clients {
            outputs.settle().map_err(|seen| Mismatch::Output { client, turn: parsed(seen).turn })?;
            if outputs.waiting() > MOST_WAITING {
                return Err(Mismatch::Stalled(self.turns + 1));
            }
            let Some(seen) = outputs.seen.front() else { continue };
            match parsed(seen).turn {
                turn if turn <= self.turns => return Err(Mismatch::Output { client, turn }),
                turn if turn == self.turns + 1 => evidence = Some(seen.clone()),
                _ => {}
            }
        }
        Ok(evidence)
    }

    fn run(
        &mut self,
        evidence: Output,
        payload: impl FnOnce(ClientId, Seq) -> Bytes,
    ) -> Result<(), Mismatch> {
        let event = match evidence.kind {
            Kind::Welcome { client } => {
                self.clients.entry(client).or_default().joined = true;
                Event::Joined { client }
            }
            Kind::Receipt { client, input } | Kind::Final { client, input } => {
                Event::Input { client, payload: payload(client, input) }
            }
            Kind::Overlay => Event::Timer { id: OVERLAY_TIMER },
            Kind::Answered { effect, status } => {
                let body = Bytes::copy_from_slice(evidence.body);
                self.answers.seen.push_back((status, body.clone()));
                Event::Answer { effect, status, body }
            }
        };
        self.tape.clear();
        evidence.readings().for_each(|reading| reading.append_to(&mut self.tape));
        self.turns += 1;
        let is_timed = self.turns % TIMED_EVERY == 1 && matches!(evidence.kind, Kind::Receipt { .. });
        let began = is_timed.then(Instant::now);
        // Replay also refuses a monotonic clock that goes back, or that is short of a fired timer's deadline.
        let outcome = self.app.replay(&event, &self.tape, &mut self.emitted);
        self.turn_times.extend(began.map(|began| began.elapsed()));
        outcome.map_err(|trap| Mismatch::Turn { turn: self.turns, why: trap.why })?;

        for emission in self.emitted.drain(..) {
            match emission {
                Emission::Handling(_)
                | Emission::Transient(_)
                | Emission::Job(_)
                | Emission::Call(_)
                | Emission::GiveUp(_) => {}
                Emission::Effect(effect) => self.effects.expected.push_back(effect.body),
                Emission::Output { to, payload } => {
                    if matches!(evidence.kind, Kind::Final { .. })
                        && parsed(&payload).digest == evidence.digest
                    {
                        self.final_digest = Some(evidence.digest);
                    }
                    for (&client, observer) in &mut self.clients {
                        if observer.joined && to.is_none_or(|to| to == client) {
                            observer.outputs.expected.push_back(payload.clone());
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn settle_effects(&mut self) -> Result<(), Mismatch> {
        if self.effects.settle().is_err() {
            Err(Mismatch::Effect(self.effects.equal + 1))
        } else if self.answers.settle().is_err() {
            Err(Mismatch::Answer(self.answers.equal + 1))
        } else if self.effects.waiting().max(self.answers.waiting()) > MOST_WAITING {
            Err(Mismatch::Stalled(self.turns + 1))
        } else {
            Ok(())
        }
    }
}

fn parsed(output: &[u8]) -> Output<'_> {
    Output::parse(output).expect("outputs are parsed as they arrive")
}
