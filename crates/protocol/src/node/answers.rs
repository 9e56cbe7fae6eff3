//! Passes the service's answers from former sources to the present one. `attempts/kept.rs` decides which.

use crate::context::Context;
use crate::wire::{KeptAnswer, PeerBody};
use crate::{HostId, Ledger, Seq};

/// For a source that has the answers up to `answered`.
pub(super) fn fetch(ctx: &mut Context, answered: Seq) {
    let (now, mut questions) = (ctx.now, Vec::new());
    let next = ctx.attempts().kept.fetch(now, answered, |host, effect| questions.push((host, effect)));
    questions.into_iter().for_each(|(host, effect)| ctx.send(host, PeerBody::AskAnswer(effect)));
    ctx.wake_at(next);
}

pub(super) fn on_asked(ctx: &mut Context, by: HostId, effect: Seq) {
    let kept = ctx.host.attempts.get(&ctx.session).and_then(|it| it.kept.first_from(effect));
    ctx.send(by, PeerBody::Answer(effect, kept.cloned().map(Box::new)));
}

pub(super) fn on_reply(ctx: &mut Context, from: HostId, asked: Seq, answer: Option<Box<KeptAnswer>>) {
    if let Some(attempts) = ctx.host.attempts.get_mut(&ctx.session) {
        attempts.kept.on_reply(from, asked, answer.map(|it| *it));
    }
}

pub(super) fn forget(ctx: &mut Context, committed: &Ledger) {
    if let Some(attempts) = ctx.host.attempts.get_mut(&ctx.session) {
        attempts.kept.forget_through(committed.effects.settled());
    }
}
