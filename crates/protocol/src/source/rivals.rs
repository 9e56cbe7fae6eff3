//! Whether a recovered crew is the session's newest, as far as the other hosts show.

use std::time::Duration;

use crate::census::Census;
use crate::context::Context;
use crate::{Crew, HostId};

/// How long even an operator's word waits for hosts to say that the session is running elsewhere.
const ANSWERS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rivals {
    /// The hosts that have not answered. Any one of them may hold the last disk of a later crew.
    pub silent: Vec<HostId>,
    /// The hosts that know of a commit which the recovered log lacks.
    pub ahead: Vec<HostId>,
    /// One of those that is a member of a crew which may serve.
    pub running: Option<HostId>,
    /// Some hosts have not had time to answer.
    pub is_early: bool,
}

impl Rivals {
    pub fn found_by(ctx: &mut Context, census: &Census, crew: &Crew) -> Self {
        let Some(silent) = census.silent(ctx, crew) else {
            return Self { is_early: true, ..Self::default() };
        };
        let ahead: Vec<_> = census.evidence().filter(|(_, it)| crew.is_contradicted_by(it)).collect();
        let running = ahead.iter().find(|(host, it)| {
            it.is_running && it.crew.is_confirmed() && census.has_answered_lately(ctx.now, *host)
        });
        Self {
            is_early: !silent.is_empty() && !census.has_lasted(ctx, ANSWERS_WITHIN),
            silent,
            running: running.map(|&(host, _)| host),
            ahead: ahead.iter().map(|&(host, _)| host).collect(),
        }
    }

    pub fn are_ruled_out(&self) -> bool {
        !self.is_early && self.silent.is_empty() && self.ahead.is_empty()
    }
}
