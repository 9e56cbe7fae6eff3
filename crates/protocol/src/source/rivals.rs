//! Whether a recovered crew is the session's newest, as far as the other hosts show.

use std::time::Duration;

use crate::census::Census;
use crate::context::Context;
use crate::member::Member;
use crate::{Evidence, HostId};

/// How long even an operator's word waits for hosts to say that the session is running elsewhere.
const ANSWERS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rivals {
    /// The hosts that have not answered. Any one of them may hold the last disk of a later crew.
    pub silent: Vec<HostId>,
    /// The hosts that know of a commit which the recovered log lacks, or hold a base from beyond it.
    pub ahead: Vec<HostId>,
    /// One of those that is a member of a crew which may serve.
    pub running: Option<HostId>,
    /// Some hosts have not had time to answer.
    pub is_early: bool,
}

impl Rivals {
    pub fn found_by(ctx: &mut Context, census: &Census, member: &Member) -> Self {
        let (crew, term) = (member.consensus.crew(), member.consensus.term());
        let Some(silent) = census.silent(ctx, crew) else {
            return Self { is_early: true, ..Self::default() };
        };
        // The voters' logs were weighed when the crew was re-formed.
        let contradicts = |host, it: &Evidence| {
            crew.electors().all(|voter| voter.host() != host) && crew.is_contradicted_by(it)
        };
        let running = census.evidence().find(|&(host, it)| {
            let may_serve = it.is_running && it.crew.is_confirmed();
            may_serve && contradicts(host, it) && census.has_answered_lately(ctx.now, host)
        });
        let is_beyond = |base| crew.may_lack(base, term);
        let ahead =
            census.evidence().filter(|&(host, it)| contradicts(host, it) || is_beyond(it.unexpected_base));
        let own = is_beyond(member.consensus.unexpected_base()).then_some(ctx.host.id);
        Self {
            is_early: !silent.is_empty() && !census.has_lasted(ctx, ANSWERS_WITHIN),
            silent,
            running: running.map(|(host, _)| host),
            ahead: own.into_iter().chain(ahead.map(|(host, _)| host)).collect(),
        }
    }

    pub fn are_ruled_out(&self) -> bool {
        !self.is_early && self.silent.is_empty() && self.ahead.is_empty()
    }
}
