//! A restored session sends the effects that it inherited under its ancestor's term. If that has risen since, the
//! service rejects them, and need not say how far. A guess that was too high would shut the ancestor out for good, so
//! the source asks the hosts over its site.

use std::time::Duration;

use crate::context::Context;
use crate::member::Member;
use crate::wire::PeerBody;
use crate::{EffectKey, HostId, Seq, Time};

const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct AncestorInquiry {
    /// The inherited effect that is unanswered, and when to ask about it.
    awaited: Option<(Seq, Time)>,
}

impl AncestorInquiry {
    pub fn poll(&mut self, ctx: &mut Context, member: &Member, hosts: impl Iterator<Item = HostId>) {
        let Some(ledger) = member.ledger().filter(|it| it.may_call() && it.owes_effects()) else { return };
        let effect = ledger.effects.settled().next();
        let ancestor = EffectKey::of(effect, ctx.session, &member.consensus.spec.ancestors).session;
        match self.awaited {
            _ if ancestor == ctx.session => return,
            Some((awaited, ask_at)) if awaited == effect && ctx.now < ask_at => return,
            Some((awaited, _)) if awaited == effect => {
                let me = ctx.host.id;
                hosts.filter(|&host| host != me).for_each(|host| ctx.send(host, PeerBody::AskTerm(ancestor)));
            }
            _ => {}
        }
        self.awaited = Some((effect, ctx.now + ASK_EVERY));
    }
}
