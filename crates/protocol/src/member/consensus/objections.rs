//! What a disagreement between copies means for this crew, in which only some hosts vote.

use super::Consensus;
use crate::context::Context;
use crate::wire::{MemberMessage, Replay, ReplayObjection};
use crate::{HostId, MemberId, Time};

impl Consensus {
    pub fn on_objection(&mut self, ctx: &mut Context, from: MemberId, mut objection: ReplayObjection) {
        if self.is_leader() {
            let witnesses = &self.divergences.witnesses;
            let outvoted =
                objection.open.extract_if(.., |it| !self.votes(from.host()) || witnesses.outvote(it));
            outvoted.for_each(|replay| ctx.tell(self.me, from, MemberMessage::Outvoted(replay.at)));
        }
        if self.divergences.hear(ctx.now, from.host(), objection) {
            self.record_divergences(ctx);
        }
    }

    pub fn on_open_objection(&mut self, ctx: &mut Context, objector: HostId, objection: ReplayObjection) {
        if self.divergences.hear_of(ctx.now, objector, objection) {
            self.record_divergences(ctx);
        }
    }

    /// Whether a voter disagrees with an entry, and has not been outvoted.
    pub fn has_open_objection(&self, now: Time) -> bool {
        self.objectors(now).next().is_some()
    }

    /// The hosts of those voters.
    pub fn objectors(&self, now: Time) -> impl Iterator<Item = HostId> {
        let hosts = self.divergences.open_objections(now, self.me.host()).map(|(host, _)| host);
        hosts.filter(|&host| self.votes(host))
    }

    /// How the voters that object have failed a check that is not void.
    pub fn failed_checks(&self, now: Time) -> Vec<(HostId, Replay)> {
        let objections = self.divergences.open_objections(now, self.me.host()).filter(|it| self.votes(it.0));
        let failed = objections.flat_map(|(host, it)| it.open.into_iter().map(move |replay| (host, replay)));
        let void_through = self.crew().checks_void_through;
        failed.filter(|(_, it)| it.provenance.has_failed_check && it.at.index > void_through).collect()
    }

    /// For a leader. The members' answers may outvote an objection, and whichever leads next must know of it.
    pub fn pass_on_open_objections(&mut self, ctx: &mut Context, own: Option<Replay>) {
        own.into_iter().for_each(|it| self.divergences.witnesses.note(ctx.host.id, it));
        self.divergences.close_objections(|host| ctx.host.revoked.contains(&host));
        for (objector, objection) in self.divergences.open_objections(ctx.now, self.me.host()) {
            for member in self.crew().members().filter(|&it| it != self.me && it.host() != objector) {
                ctx.tell(self.me, member, MemberMessage::OpenObjection(objector, objection.clone()));
            }
        }
    }

    /// A follower leaves the open ones to its source, which repeats them.
    pub fn drop_outvoted_objections(&mut self, ctx: &mut Context, hot: &[HostId]) {
        let may_drop = !(self.is_leader() && self.has_open_objection(ctx.now));
        if may_drop && self.divergences.drop_outvoted(ctx.now, &self.voting(hot)) {
            self.record_divergences(ctx);
        }
    }

    /// Whether no disagreement keeps this host's state from being copied. `hot` have got to the log's end.
    pub fn allows_donor(&self, host: HostId, hot: &[HostId]) -> bool {
        self.divergences.is_empty()
            || (self.votes(host) && self.divergences.allow_donor(host, self.voting(hot).len()))
    }

    /// A learner has only just been given its state, perhaps by the host that is objected to.
    fn voting(&self, hosts: &[HostId]) -> Vec<HostId> {
        hosts.iter().copied().filter(|&host| self.votes(host)).collect()
    }

    fn votes(&self, host: HostId) -> bool {
        self.crew().electors().any(|it| it.host() == host)
    }
}
