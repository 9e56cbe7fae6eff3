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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::Host;
    use crate::fixtures::{at, crew, member_with, ms, spec};
    use crate::{Action, Ancestor, Effect, Ledger, SessionId, SessionSpec, Settings, Step, Term};

    const ANCESTOR: SessionId = SessionId([1; 16]);

    /// Whom host 0 asks at each time, by which so many of three effects are answered. The first two are inherited.
    fn asked<const N: usize>(steps: [(u64, usize); N]) -> [Vec<u32>; N] {
        let (mut host, mut inquiry) =
            (Host::new(HostId(0), Settings::default(), 0), AncestorInquiry::default());
        let ancestors = vec![Ancestor { session: ANCESTOR, effects: Seq(2), term: Term(1) }];
        let spec = SessionSpec { ancestors, ..spec() };
        steps.map(|(now, answered)| {
            let mut ledger = Ledger::default();
            (0..3)
                .for_each(|_| ledger.then(Step::Effect(Effect { path: "/".into(), body: "".into() }.into())));
            (0..answered).for_each(|_| ledger.then(Step::Answered));
            let ctx = &mut host.at(ms(now), spec.id());
            let member = member_with(ctx, spec.clone(), crew(at(1, 1), &[0, 1, 2]), ledger);
            inquiry.poll(ctx, &member, [0, 5].map(HostId).into_iter());
            let mut actions = Vec::new();
            host.drain(&mut actions);
            let asked = actions.into_iter().filter_map(|action| match action {
                Action::Send { to, message } => {
                    assert_eq!(message.body, PeerBody::AskTerm(ANCESTOR));
                    Some(to.0)
                }
                _ => None,
            });
            asked.collect()
        })
    }

    #[test]
    fn the_other_hosts_are_asked_for_each_second_that_one_inherited_effect_stays_unanswered() {
        let asked =
            asked([(0, 0), (999, 0), (1000, 0), (1500, 1), (2499, 1), (2501, 1), (4000, 2), (6000, 2)]);
        assert_eq!(asked, [&[][..], &[], &[5], &[], &[], &[5], &[], &[]]);
    }

    #[test]
    fn none_is_asked_while_inherited_effects_are_being_answered() {
        assert!(asked([(0, 0), (5000, 1)]).iter().all(Vec::is_empty));
    }
}
