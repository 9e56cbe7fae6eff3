//! An answer that is too long for one entry. It is logged a part at a time, between other events.

use crate::{ANSWER_PART, AnswerDetails, AnswerPart, Digest, EffectQueues, Event, Rejected, Seq, Time};

pub(super) struct LongAnswer {
    pub effect: Seq,
    pub served_at: Time,
    answer: Rejected,
    digests: Vec<Digest>,
    /// How many of its events the app has had or are queued. `None` until the ledger has been consulted.
    queued: Option<usize>,
}

impl LongAnswer {
    pub fn new(effect: Seq, answer: Rejected, digests: Vec<Digest>) -> Self {
        Self { effect, served_at: Time::ZERO, answer, digests, queued: None }
    }

    /// Whether even its end has been queued.
    pub fn is_queued(&self) -> bool {
        self.queued > Some(self.digests.len())
    }

    pub fn restart(&mut self) {
        self.queued = Some(0);
    }

    pub fn next(&mut self, now: Time, ledger: &EffectQueues) -> Event {
        let Self { effect, answer: Rejected { status, ref body, ref headers, is_cut, .. }, .. } = *self;
        let place = self.queued.or_else(|| self.parts_logged(ledger)).unwrap_or(0);
        (self.queued, self.served_at) = (Some(place + 1), now);
        let (start, total) = (place * ANSWER_PART, body.len() as u32);
        let offset = start as u32;
        match self.digests.get(place) {
            Some(&digest) => {
                let bytes = body.slice(start..start + ANSWER_PART);
                Event::AnswerPart(AnswerPart { effect, offset, total, bytes, digest }.into())
            }
            None => {
                let details = AnswerDetails { headers: headers.clone(), offset, is_cut };
                Event::answer(effect, status, body.slice(start..), details)
            }
        }
    }

    /// How many parts earlier sources have given the app, if those were of this same body.
    fn parts_logged(&self, ledger: &EffectQueues) -> Option<usize> {
        let (bytes, digest) = ledger.get(self.effect)?.received?;
        let parts = bytes as usize / ANSWER_PART;
        (self.digests.get(parts.checked_sub(1)?) == Some(&digest)).then_some(parts)
    }
}
