//! Effects, from the call that makes one until its answer.

mod awaited;
mod text;

use bytes::Bytes;
use statite_protocol::{Effect, EffectChange, Emission, MAX_PAYLOAD, Seq, ServiceName};

pub(crate) use self::awaited::AwaitedEffects;
use self::awaited::{Awaited, Loan};
pub(crate) use self::text::{checked_header, checked_path};
use crate::{abi::Declined, limits, membrane::Membrane};

/// A body in the app's memory.
pub(crate) struct Body<'a> {
    pub bytes: &'a [u8],
    /// Its address, if the app leaves it there so that it can be copied a piece at a time.
    pub lent_at: Option<u32>,
}

impl Membrane {
    /// `effect` has everything but its body. Returns its number.
    pub fn effect(&mut self, mut effect: Effect, body: Body, deadline: Option<u64>) -> Result<u64, Declined> {
        if !self.bundle.manifest().capabilities.has_service(&effect.service) {
            return Err(Declined::NotFound);
        }
        let headers: usize = effect.headers.iter().map(|(name, value)| name.len() + value.len()).sum();
        // Those of `effect` are bounded by their number alone.
        let bytes = effect.answer_limit.map_or(0, |_| effect.path.len() + headers + body.bytes.len());
        if body.bytes.len() > limits::BODY_BYTES {
            return Err(Declined::TooLarge);
        }
        if !self.state.effects.has_room(&effect.service, bytes) {
            return Err(Declined::TooMany);
        }
        let first = effect.answer_limit.map_or(body.bytes.len(), |_| body.bytes.len().min(MAX_PAYLOAD));
        let (start, rest) = body.bytes.split_at(first);
        self.charge_emission(start)?;
        effect.body = Bytes::copy_from_slice(start);
        let loan = body.lent_at.filter(|_| rest.len() > limits::PIECE_BYTES);
        let loan = loan.map(|at| Loan { at: at + first as u32, left: rest.len() as u32 });
        match &loan {
            Some(loan) => effect.missing = loan.left,
            None => effect.rest = rest.chunks(limits::PIECE_BYTES).map(Bytes::copy_from_slice).collect(),
        }
        let service = effect.service.clone();
        self.turn.emitted.push(Emission::Effect(effect.into()));
        Ok(self.state.effects.push(Awaited {
            service,
            bytes: bytes as u32,
            deadline,
            loan,
            ..Awaited::default()
        }))
    }

    pub fn give_up(&mut self, effect: u64) -> Result<(), Declined> {
        self.state.effects.remove(effect).ok_or(Declined::NotFound)?;
        self.turn.emitted.push(Emission::EffectChange(EffectChange::GivenUp(Seq(effect))));
        Ok(())
    }

    /// What a version's first turn emits. A recovery must ask every service, even one that its log has no effect for.
    pub fn services(&self, had_named_services: bool) -> Option<Emission> {
        let capabilities = &self.bundle.manifest().capabilities;
        let unnamed = capabilities.service.iter().map(|_| ServiceName::default());
        let all = unnamed.chain(capabilities.services.iter().map(|name| ServiceName::new(name)));
        let is_news = had_named_services || !capabilities.services.is_empty();
        is_news.then(|| Emission::EffectChange(EffectChange::Services(all.collect())))
    }
}
