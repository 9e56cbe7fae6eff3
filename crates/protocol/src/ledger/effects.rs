//! The effects that await an answer. They have one numbering, and a queue for each service.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::PastRejections;
use super::rejections::ServiceRecord;
use crate::{Digest, Effect, EffectChange, Rejected, Seq, ServiceName, ServicePosition, continues_answer};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EffectQueues {
    last: Seq,
    /// Effects up to this one were made in other sessions, so services do not count them for this one.
    inherited: Seq,
    queues: BTreeMap<ServiceName, Queue>,
    /// See [`EffectChange::Services`].
    services: Option<Vec<ServiceName>>,
    /// Those whose answers came during a close, so that the app never had them.
    untold: BTreeMap<Seq, Unanswered>,
    pub(crate) past_rejections: PastRejections,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Queue {
    unanswered: BTreeMap<Seq, Unanswered>,
    record: ServiceRecord,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unanswered {
    pub effect: Effect,
    /// The app has yet to be given this, and the effect is not called again.
    pub rejection: Option<Rejected>,
    /// How much of a long answer the app has had, and the last part's digest.
    pub received: Option<(u32, Digest)>,
}

impl Unanswered {
    fn is_continued_at(&self, offset: u32) -> bool {
        continues_answer(self.received.map_or(0, |(bytes, _)| bytes), offset)
    }
}

impl EffectQueues {
    pub fn last(&self) -> Seq {
        self.last
    }

    /// No effect up to this one is unanswered.
    pub fn settled(&self) -> Seq {
        self.unanswered().map(|(number, _)| number - 1).min().unwrap_or(self.last)
    }

    pub fn get(&self, number: Seq) -> Option<&Unanswered> {
        self.queues.values().find_map(|queue| queue.unanswered.get(&number))
    }

    fn get_mut(&mut self, number: Seq) -> Option<&mut Unanswered> {
        self.queues.values_mut().find_map(|queue| queue.unanswered.get_mut(&number))
    }

    /// Service by service.
    pub fn unanswered(&self) -> impl Iterator<Item = (Seq, &Unanswered)> {
        self.queues.values().flat_map(|queue| &queue.unanswered).map(|(&number, it)| (number, it))
    }

    pub(super) fn count(&self) -> usize {
        self.queues.values().map(|queue| queue.unanswered.len()).sum()
    }

    /// Those whose answers the app has not had.
    pub fn awaited_by_app(&self) -> impl Iterator<Item = (Seq, &Unanswered)> {
        self.untold.iter().map(|(&number, it)| (number, it)).chain(self.unanswered())
    }

    pub(crate) fn used_services(&self) -> impl Iterator<Item = &ServiceName> {
        self.queues.keys()
    }

    pub(crate) fn next_after(&self, service: &ServiceName, number: Seq) -> Option<(Seq, &Unanswered)> {
        self.queues.get(service)?.unanswered.range(number.next()..).next().map(|(&next, it)| (next, it))
    }

    /// Those that a recovery asks for their positions.
    pub(crate) fn services(&self) -> Vec<ServiceName> {
        self.services.clone().unwrap_or_else(|| vec![ServiceName::default()])
    }

    /// If the service cannot have got to this position by this history, how many effects that has for it.
    pub(crate) fn contradiction(&self, service: &ServiceName, position: ServicePosition) -> Option<Seq> {
        let unused = Queue::default();
        let Queue { unanswered, record } = self.queues.get(service).unwrap_or(&unused);
        let own = Vec::from_iter(unanswered.range(self.inherited.next()..).map(|(_, it)| it));
        (!record.allows(&own, position)).then(|| record.settled() + own.len() as u64)
    }

    /// Whether a position that is not contradicted shows that the service has had no other effects.
    pub(crate) fn is_exact_for(&self, service: &ServiceName) -> bool {
        self.queues.get(service).is_none_or(|queue| queue.record.is_exact())
    }

    pub(super) fn push(&mut self, effect: Effect) {
        self.last = self.last.next();
        self.insert(self.last, Unanswered { effect, rejection: None, received: None });
    }

    fn insert(&mut self, number: Seq, unanswered: Unanswered) {
        self.queues
            .entry(unanswered.effect.service.clone())
            .or_default()
            .unanswered
            .insert(number, unanswered);
    }

    pub(super) fn change(&mut self, change: &EffectChange) {
        match change {
            EffectChange::Piece(number, bytes) => {
                if let Some(Unanswered { effect, .. }) = self.get_mut(*number) {
                    effect.missing = effect.missing.saturating_sub(bytes.len() as u32);
                    effect.rest.push(bytes.clone());
                }
            }
            EffectChange::GivenUp(number) => {
                // Later effects go ahead, so no other session may call this one.
                self.past_rejections.add(*number, &Rejected::given_up());
                self.remove(*number, |record, _| record.give_up());
            }
            EffectChange::Services(names) => self.services = Some(names.clone()),
        }
    }

    pub(super) fn reject(&mut self, number: Seq, rejection: &Rejected) {
        self.past_rejections.add(number, rejection);
        if let Some(unanswered) = self.get_mut(number) {
            unanswered.rejection = Some(rejection.clone());
        }
    }

    pub(super) fn receive_part(&mut self, number: Seq, offset: u32, received: (u32, Digest)) {
        if let Some(unanswered) = self.get_mut(number).filter(|it| it.is_continued_at(offset)) {
            unanswered.received = Some(received);
        }
    }

    /// The parts were in the memory of the version that has been replaced.
    pub(super) fn forget_parts(&mut self) {
        self.queues.values_mut().flat_map(|it| it.unanswered.values_mut()).for_each(|it| it.received = None);
    }

    pub(super) fn answer(&mut self, number: Seq, offset: u32) {
        if self.get(number).is_some_and(|it| it.is_continued_at(offset)) {
            self.remove(number, ServiceRecord::settle);
        }
    }

    pub(super) fn answer_untold(&mut self, number: Seq) {
        let removed = self.remove(number, ServiceRecord::settle);
        self.untold.extend(removed.map(|it| (number, it)));
    }

    fn remove(&mut self, number: Seq, note: impl Fn(&mut ServiceRecord, &Unanswered)) -> Option<Unanswered> {
        self.queues.values_mut().find_map(|queue| {
            let removed = queue.unanswered.remove(&number)?;
            if number > self.inherited {
                note(&mut queue.record, &removed);
            }
            Some(removed)
        })
    }

    /// For a session that takes over the app. It inherits every effect whose answer the app lacks.
    pub(crate) fn restored(&self) -> Self {
        let mut restored = Self {
            last: self.last,
            inherited: self.last,
            services: self.services.clone(),
            ..Self::default()
        };
        self.awaited_by_app().for_each(|(number, it)| restored.insert(number, it.clone()));
        restored
    }
}
