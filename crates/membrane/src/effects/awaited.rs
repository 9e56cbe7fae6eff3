//! What every copy of an app knows of the effects whose answers it awaits.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use statite_protocol::{
    AnswerDetails, EffectChange, EffectQueues, Event, Seq, ServiceName, continues_answer,
};

use crate::limits;

/// The nanoseconds between two pieces of lent bodies.
const PIECE_INTERVAL: u64 = 1_000_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AwaitedEffects {
    last: u64,
    awaited: BTreeMap<u64, Awaited>,
    /// By the app's clock.
    next_piece_at: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Awaited {
    pub service: ServiceName,
    /// What it counts towards the limits on bytes.
    pub bytes: u32,
    /// By the app's clock, until the app has been told that it has passed.
    pub deadline: Option<u64>,
    pub loan: Option<Loan>,
    /// How much of its answer has come in parts.
    pub received: u32,
    /// The app lacks one of those parts: its turn failed, or the app has no handler for it.
    pub has_gap: bool,
}

/// The part of a body that is still to be copied from the app's memory.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Loan {
    pub at: u32,
    pub left: u32,
}

impl AwaitedEffects {
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    pub fn services(&self) -> impl Iterator<Item = &ServiceName> {
        self.awaited.values().map(|it| &it.service)
    }

    /// How many effects have been made, and up to which none is awaited.
    pub fn counts(&self) -> (u64, u64) {
        (self.last, self.awaited.keys().next().map_or(self.last, |first| first - 1))
    }

    /// Whether the counts say all there is to say.
    pub fn is_plain(&self) -> bool {
        let (made, answered) = self.counts();
        self.awaited.len() as u64 == made - answered
            && self.awaited.values().all(|it| *it == Awaited::default())
    }

    pub fn is_possible(&self, memory_len: usize) -> bool {
        let mut loans = self.awaited.values().filter_map(|it| it.loan.as_ref());
        self.last < i64::MAX as u64
            && self.awaited.keys().all(|number| (1..=self.last).contains(number))
            && loans.all(|loan| loan.at as usize + loan.left as usize <= memory_len)
    }

    /// A service that never answers can use up its own share, and half of what all have.
    pub(super) fn has_room(&self, service: &ServiceName, bytes: usize) -> bool {
        let own = || self.awaited.values().filter(|it| it.service == *service);
        let add = |sum, it: &Awaited| sum + it.bytes as usize;
        (own().count() as u64) < limits::UNANSWERED_EFFECTS
            && own().fold(bytes, add) <= limits::UNANSWERED_BYTES
            && self.awaited.values().fold(bytes, add) <= 2 * limits::UNANSWERED_BYTES
    }

    pub(super) fn push(&mut self, awaited: Awaited) -> u64 {
        self.last += 1;
        self.awaited.insert(self.last, awaited);
        self.last
    }

    pub(super) fn remove(&mut self, effect: u64) -> Option<Awaited> {
        self.awaited.remove(&effect)
    }

    /// The earliest deadline, and its effect.
    pub fn next_deadline(&self) -> Option<(u64, u64)> {
        self.awaited.iter().filter_map(|(&effect, it)| Some((it.deadline?, effect))).min()
    }

    /// When a deadline passes or a piece is to be copied.
    pub fn next_due(&self) -> Option<u64> {
        let times = |it: &Awaited| [it.deadline, it.loan.as_ref().map(|_| self.next_piece_at)];
        self.awaited.values().flat_map(times).flatten().min()
    }

    /// Copies the next piece of the lent body that has least left, so that a short one does not wait for a long one.
    pub fn copy_piece(&mut self, clock: u64, memory: &[u8]) -> Option<EffectChange> {
        let lent = self.awaited.iter_mut().filter(|(_, it)| it.loan.is_some());
        let (&effect, awaited) = lent.min_by_key(|(_, it)| it.loan.as_ref().map(|loan| loan.left))?;
        let Loan { at, left } = awaited.loan.take()?;
        let length = left.min(limits::PIECE_BYTES as u32);
        awaited.loan = (left > length).then(|| Loan { at: at + length, left: left - length });
        self.next_piece_at = clock.saturating_add(PIECE_INTERVAL);
        Some(EffectChange::Piece(
            Seq(effect),
            Bytes::copy_from_slice(&memory[at as usize..][..length as usize]),
        ))
    }

    /// Applies an event about an effect, and says whether the app is to hear of it. It may have given the effect up.
    pub fn admit(&mut self, event: &Event) -> bool {
        match *event {
            Event::Answer { effect, .. } | Event::DetailedAnswer { effect, .. } => {
                self.is_next(effect.0, event.answer_offset()) && self.remove(effect.0).is_some()
            }
            Event::AnswerPart(ref part) => {
                let is_next = self.is_next(part.effect.0, part.offset);
                let awaited = self.awaited.get_mut(&part.effect.0).filter(|_| is_next);
                awaited
                    .map(|it| (it.received, it.has_gap) = (part.end(), it.has_gap && part.offset > 0))
                    .is_some()
            }
            Event::Overdue { effect } => {
                self.awaited.get_mut(&effect.0).and_then(|it| it.deadline.take()).is_some()
            }
            _ => false,
        }
    }

    /// The app has not had this event, although it was admitted.
    pub fn note_missed(&mut self, event: &Event) {
        if let Event::AnswerPart(part) = event {
            self.awaited.entry(part.effect.0).and_modify(|it| it.has_gap = true);
        }
    }

    /// What the app gets in place of the end of a body of which it lacks a part.
    pub fn substitute_for(&self, event: &Event) -> Option<Event> {
        let &Event::DetailedAnswer { effect, status, .. } = event else { return None };
        self.awaited.get(&effect.0).filter(|it| it.has_gap && event.answer_offset() > 0)?;
        let details = AnswerDetails { offset: 0, is_cut: true, ..event.answer_details()?.clone() };
        Some(Event::answer(effect, status, Bytes::new(), details))
    }

    fn is_next(&self, effect: u64, offset: u32) -> bool {
        self.awaited.get(&effect).is_some_and(|awaited| {
            continues_answer(awaited.received, offset)
                && self.awaited.range(..effect).all(|(_, earlier)| earlier.service != awaited.service)
        })
    }

    /// Lets an event be admitted again, so that its failed turn can be shown.
    pub fn undo(&mut self, event: &Event) {
        match *event {
            Event::Answer { effect, .. } | Event::DetailedAnswer { effect, .. } => {
                // Its service is forgotten. One that no manifest can name is behind no other effect.
                let is_first = self.awaited.range(..effect.0).next().is_none();
                let service = ServiceName::new(if is_first { "" } else { "?" });
                self.awaited.insert(
                    effect.0,
                    Awaited { service, received: event.answer_offset(), ..Awaited::default() },
                );
            }
            Event::AnswerPart(ref part) => {
                self.awaited.entry(part.effect.0).or_default().received = part.offset
            }
            Event::Overdue { effect } => self.awaited.entry(effect.0).or_default().deadline = Some(0),
            _ => {}
        }
    }

    /// For a new version, whose memory has none of them.
    pub fn forget_parts(&mut self) {
        self.awaited.values_mut().for_each(|it| it.received = 0);
    }

    /// A base that an earlier release cut during a close counts the answers that its app was never given.
    pub fn await_all(&mut self, ledger: &EffectQueues) {
        ledger.awaited_by_app().for_each(|(number, _)| _ = self.awaited.entry(number.0).or_default());
    }
}
