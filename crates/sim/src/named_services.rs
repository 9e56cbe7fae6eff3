//! The simulated app's effects, if it has named services. It gives up some calls to one of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{Effect, EffectChange, Emission, Event, Seq, ServiceName, continues_answer};

/// The arguments of a session that has them.
pub const ARGS: &[u8] = b"named services";
const NAMES: [&str; 2] = ["orders", "hints"];
const MOST_UNANSWERED: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NamedServices {
    last: Seq,
    /// For each service's effects, how much of the answer has come.
    awaited: [BTreeMap<Seq, u32>; 2],
}

impl NamedServices {
    pub fn start(emitted: &mut Vec<Emission>) -> Self {
        emitted.push(Emission::EffectChange(EffectChange::Services(NAMES.map(ServiceName::new).into())));
        Self::default()
    }

    pub fn call(&mut self, roll: u64, body: Bytes, emitted: &mut Vec<Emission>) {
        let which = (roll >> 32) as usize % 2;
        if self.awaited[which].len() < MOST_UNANSWERED {
            self.last = self.last.next();
            self.awaited[which].insert(self.last, 0);
            let effect = Effect { service: ServiceName::new(NAMES[which]), ..Effect::post("/mix", body) };
            emitted.push(Emission::Effect(effect.into()));
        }
        let [_, hints] = &mut self.awaited;
        if hints.len() > 1 && (roll >> 40).is_multiple_of(4) {
            emitted
                .extend(hints.pop_first().map(|(it, _)| Emission::EffectChange(EffectChange::GivenUp(it))));
        }
    }

    pub fn hear(&mut self, event: &Event) {
        for awaited in &mut self.awaited {
            awaited.retain(|number, received| {
                match event {
                    Event::Answer { effect, .. } | Event::DetailedAnswer { effect, .. }
                        if effect == number =>
                    {
                        return !continues_answer(*received, event.answer_offset());
                    }
                    Event::AnswerPart(it)
                        if it.effect == *number && continues_answer(*received, it.offset) =>
                    {
                        *received = it.end()
                    }
                    Event::Upgrade { .. } => *received = 0,
                    _ => {}
                }
                true
            });
        }
    }
}
