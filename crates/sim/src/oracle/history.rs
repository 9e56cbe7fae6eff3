//! The one history that the outside world may see, replayed on a copy that never moves.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use statite_protocol::{
    Bookmark, ClientId, Entry, EntryKind, Event, Index, Machine, Note, Position, Recording, Seq, Step, wire,
};

use crate::app::{Mixer, input_number};
use crate::report::{Checked, Promise, ensure};
use crate::sink::Sink;

/// A numbered stream, with the log index at which each item came about.
#[derive(Debug)]
pub struct Stream<T> {
    forgotten: u64,
    items: VecDeque<(Index, T)>,
}

impl<T> Default for Stream<T> {
    fn default() -> Self {
        Self { forgotten: 0, items: VecDeque::new() }
    }
}

impl<T> Stream<T> {
    pub fn last(&self) -> Seq {
        Seq(self.forgotten + self.items.len() as u64)
    }

    pub fn get(&self, number: Seq) -> Option<&T> {
        self.item(number).map(|(_, item)| item)
    }

    /// The log index that whoever has seen this item depends on.
    pub fn index_of(&self, number: Seq) -> Index {
        self.item(number).map_or(Index(0), |(index, _)| *index)
    }

    fn item(&self, number: Seq) -> Option<&(Index, T)> {
        self.items.get(number.0.checked_sub(self.forgotten + 1)? as usize)
    }

    fn push(&mut self, index: Index, item: T) {
        self.items.push_back((index, item));
    }

    fn forget(&mut self, before: Index) {
        while self.items.pop_front_if(|(index, _)| *index < before).is_some() {
            self.forgotten += 1;
        }
    }
}

#[derive(Debug, Default)]
pub struct Streams {
    pub inputs: Stream<()>,
    pub outputs: Stream<Bytes>,
}

pub struct History {
    machine: Machine<Mixer>,
    pub clients: BTreeMap<ClientId, Streams>,
    pub effects: Stream<Bytes>,
    started: bool,
    taken: BTreeMap<ClientId, Seq>,
    answered: Seq,
}

impl History {
    pub fn new() -> Self {
        let machine = Machine::new(Mixer::default(), Bookmark::default());
        Self {
            machine,
            clients: BTreeMap::new(),
            effects: Stream::default(),
            started: false,
            taken: BTreeMap::new(),
            answered: Seq(0),
        }
    }

    pub fn end(&self) -> Position {
        self.machine.bookmark.position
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

    pub fn extend(&mut self, entry: &Entry) -> Checked {
        let index = entry.position.index;
        let outcome =
            self.machine.replay(entry).or_else(|why| Promise::NoDivergence.broken(why.to_string()))?;
        if entry.kind == EntryKind::Turns && !entry.data.is_empty() {
            let recording = wire::decode::<Recording>(&entry.data).unwrap_or_default();
            recording.turns.iter().try_for_each(|(event, _)| self.check_event(index, event))?;
            if let Some(Note::Failed { failure, .. }) = outcome.unfinished_turn() {
                self.check_event(index, &failure.event)?;
            }
        }
        for (step, output) in outcome.steps() {
            match step.clone() {
                Step::Joined(client) => _ = self.clients.entry(client).or_default(),
                Step::Effect(effect) => self.effects.push(index, effect.body),
                Step::Output { to, .. } => {
                    let payload = Bytes::copy_from_slice(output);
                    // A client that joins later in this entry does not get this broadcast.
                    let addressed =
                        self.clients.iter_mut().filter(|(client, _)| to.is_none_or(|to| to == **client));
                    addressed.for_each(|(_, streams)| streams.outputs.push(index, payload.clone()));
                }
                Step::Took(client, _) => self.clients.entry(client).or_default().inputs.push(index, ()),
                _ => {}
            }
        }
        Ok(())
    }

    /// Called for all of an entry's events before its steps are taken, so it keeps its own counts.
    fn check_event(&mut self, index: Index, event: &Event) -> Checked {
        match event {
            Event::Start { .. } => {
                ensure!(
                    !std::mem::replace(&mut self.started, true),
                    NoDivergence,
                    "entry {index} starts the app again"
                );
            }
            Event::Joined { client } => {
                let again = self.taken.insert(*client, Seq(0)).is_some();
                ensure!(!again, NoDivergence, "{client:?} joins again in entry {index}");
            }
            Event::Input { client, payload } => {
                let due = self.taken.get_mut(client).map(|taken| {
                    *taken = taken.next();
                    *taken
                });
                let number = input_number(payload);
                ensure!(
                    number == due,
                    AcknowledgedMeansKept,
                    "entry {index} runs input {number:?} of {client:?} for {due:?}"
                );
            }
            Event::Answer { effect, body, .. } => {
                self.answered = self.answered.next();
                let genuine = *effect == self.answered && *body == Sink::answer_to(*effect);
                ensure!(
                    genuine,
                    EffectsOnce,
                    "entry {index} does not hold the answer to effect {}",
                    self.answered
                );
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
