//! Whether a recovered crew is the session's newest, as far as the other hosts show.

use std::time::Duration;

use crate::census::Census;
use crate::context::Context;
use crate::member::Member;
use crate::wire::{CensusAnswer, Hello, Tombstone};
use crate::{ClientId, Crew, Evidence, HostId, Tenure};

/// How long even an operator's word waits for hosts to say that the session is running elsewhere.
const ANSWERS_WITHIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Rivals {
    /// The hosts that have not answered. Any one of them may hold the last disk of a later crew.
    pub silent: Vec<HostId>,
    /// The hosts that know of a commit which the recovered log lacks, or hold a copy that has taken its state over.
    pub ahead: Vec<HostId>,
    /// One of those ahead that is a member of a crew which may serve.
    pub running: Option<HostId>,
    /// One of those ahead that would stop this crew even after an accepted loss, and whether it shows a close.
    pub irreconcilable: Option<(HostId, bool)>,
    /// A client has a newer configuration, which may list other hosts.
    pub lacks_configuration: bool,
    /// Some hosts have not had time to answer, or to make themselves known.
    pub is_early: bool,
}

impl Rivals {
    pub fn found_by(ctx: &mut Context, census: &Census, member: &Member) -> Self {
        let crew = member.consensus.crew();
        let Some(silent) = census.silent(ctx, crew) else {
            return Self { is_early: true, ..Self::default() };
        };
        // The voters' logs were weighed when the crew was re-formed, but by position, which does not show a commit of
        // another history.
        let contradicts = |host, it: &Evidence| {
            let is_voter = crew.electors().any(|voter| voter.host() == host);
            crew.has_lost(it) || (!is_voter && is_contradicted(crew, it, census, ctx.host.id))
        };
        let running = census.evidence().find(|&(host, it)| {
            let may_serve = it.is_running && it.crew.is_confirmed();
            may_serve && contradicts(host, it) && census.has_answered_lately(ctx.now, host)
        });
        // An original that has given its state away runs no turns, so it need not wait for its copies.
        let owner = member.ledger().map(|it| it.ownership).filter(|it| it.tenure == Tenure::Current);
        let own_epoch = owner.map_or(u64::MAX, |it| it.recorded.map_or(0, |owner| owner.epoch));
        let is_ahead = |&(host, answer): &(HostId, &CensusAnswer)| {
            answer.evidence.as_ref().is_some_and(|it| contradicts(host, it))
                || answer.copy_epoch.is_some_and(|it| it > own_epoch)
        };
        let mut ahead = census.proven_ahead.clone();
        ahead.extend(census.answers(ctx.host.id).filter(is_ahead).map(|(host, _)| host));
        let resumed = Crew { confirmed: crew.reformed, ..crew.accepting_loss() };
        // Only a consent that has already been given can have reopened a closed session.
        let stays_closed = |it: &Tombstone| {
            it.progress.is_some() && !it.crew.has_recovery(crew.reformed) && !crew.has_given_up_close(it)
        };
        let irreconcilable = census
            .evidence()
            .find(|(_, it)| resumed.has_lost(it) || it.ended.as_ref().is_some_and(stays_closed));
        Self {
            running: running.map(|(host, _)| host),
            irreconcilable: irreconcilable.map(|(host, it)| (host, it.ended.is_some())),
            ahead: ahead.into_iter().collect(),
            lacks_configuration: census.lacks_configuration(),
            is_early: census.awaits_callers(ctx)
                || (!silent.is_empty() && !census.has_lasted(ctx, ANSWERS_WITHIN)),
            silent,
        }
    }

    pub fn are_ruled_out(&self) -> bool {
        !self.is_early && !self.lacks_configuration && self.silent.is_empty() && self.ahead.is_empty()
    }
}

/// An attempt to recover that has lost most of its hosts to this crew can never lead or re-form. So only what it
/// committed counts, and not what it set out to commit.
fn is_contradicted(crew: &Crew, evidence: &Evidence, census: &Census, me: HostId) -> bool {
    let has_joined = |host| {
        host == me || census.evidence().any(|(by, it)| by == host && it.crew.reformed == crew.reformed)
    };
    let is_over = evidence.crew.majority(|voter| has_joined(voter.host()));
    let committed = if is_over { evidence.least_end } else { evidence.committed };
    crew.is_contradicted_by(&Evidence { committed, ..evidence.clone() })
}

/// Those of the clients that could confirm the log. A stranger's word must not hold a recovery up.
pub(super) fn hellos_of_known_clients(member: &Member) -> impl Iterator<Item = (ClientId, &Hello)> {
    let could_confirm = |client| {
        member.ledger().is_some_and(|it| it.clients.get(client).is_some() || it.clients.iter().count() == 0)
    };
    let clients = member.local_clients().iter().filter(move |&(&client, _)| could_confirm(client));
    clients.map(|(&client, it)| (client, &it.hello))
}

#[cfg(test)]
mod tests;
