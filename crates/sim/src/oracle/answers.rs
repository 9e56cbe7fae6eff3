//! Checks that the app gets each service's answers once, in order and whole.

use std::collections::{BTreeMap, BTreeSet};

use statite_protocol::{Event, Seq, ServiceName};

use crate::report::{Checked, ensure};
use crate::sink::Sink;

#[derive(Default)]
pub struct Answers {
    /// With each one's service, and the parts of its answer so far.
    awaited: BTreeMap<Seq, (ServiceName, Vec<u8>)>,
    /// Those that were given up. An answer may have been on its way.
    abandoned: BTreeSet<Seq>,
    pub given_up: u64,
    pub long: u64,
}

impl Answers {
    pub fn awaited(&self) -> impl Iterator<Item = (Seq, &ServiceName)> {
        self.awaited.iter().map(|(&effect, (service, _))| (effect, service))
    }

    pub fn expect(&mut self, effect: Seq, service: ServiceName) {
        self.awaited.insert(effect, (service, Vec::new()));
    }

    pub fn give_up(&mut self, effect: Seq) {
        self.awaited.remove(&effect);
        self.abandoned.insert(effect);
        self.given_up += 1;
    }

    pub fn take(&mut self, event: &Event) -> Checked {
        let (effect, offset, bytes) = match event {
            Event::Answer { effect, body, .. } | Event::DetailedAnswer { effect, body, .. } => {
                (*effect, event.answer_offset() as usize, body)
            }
            Event::AnswerPart(part) => (part.effect, part.offset as usize, &part.bytes),
            _ => return Ok(()),
        };
        let Some((service, body)) = self.awaited.get_mut(&effect) else { return self.settle(effect) };
        // These bytes were on their way to the version before an upgrade.
        if offset > 0 && body.is_empty() {
            return Ok(());
        }
        ensure!(
            [0, body.len()].contains(&offset),
            EffectsOnce,
            "the answer to effect {effect} goes on at {offset}"
        );
        body.truncate(offset);
        body.extend_from_slice(bytes);
        if let Event::AnswerPart(_) = event {
            return Ok(());
        }
        ensure!(
            *body == Sink::answer_to(service, effect),
            EffectsOnce,
            "effect {effect} has another's answer"
        );
        self.long += u64::from(offset > 0);
        self.settle(effect)
    }

    pub fn forget_parts(&mut self) {
        self.awaited.values_mut().for_each(|(_, body)| body.clear());
    }

    pub fn settle(&mut self, effect: Seq) -> Checked {
        let is_due = match self.awaited.remove(&effect) {
            Some((service, _)) => self.awaited.range(..effect).all(|(_, (other, _))| *other != service),
            None => self.abandoned.contains(&effect),
        };
        ensure!(is_due, EffectsOnce, "effect {effect} is answered out of turn");
        Ok(())
    }
}
