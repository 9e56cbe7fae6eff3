//! Whether a recovered crew is the session's newest, as far as the other hosts show.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::SkyTime;

use crate::census::{Census, Finding};
use crate::context::Context;
use crate::member::Member;
use crate::wire::{CensusAnswer, Hello};
use crate::{ClientId, Crew, DiskId, Evidence, HostId, Ledger, Tenure, Term};

/// How long even an operator's word waits for hosts to say that the session is running elsewhere.
const ANSWERS_WITHIN: Duration = Duration::from_millis(500);
/// The time that an idle crew has written down can be 3 s behind its last service, and more if its disks are slow.
const STOPPED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Rivals {
    /// The hosts that have not answered. Any one of them may hold the last disk of a later crew.
    pub silent: Vec<HostId>,
    /// The hosts that know of a commit which the recovered log lacks, or hold a base from beyond it, or a copy
    /// that has taken its state over.
    pub ahead: Vec<HostId>,
    /// The hosts whose disks are too new to show that the session did not go on.
    pub emptied: Vec<HostId>,
    /// One of those ahead that is a member of a crew which may serve.
    pub running: Option<HostId>,
    /// `Some` if any host has shown work that the log lacks, with the waivers of all that have.
    pub waivers: Option<BTreeSet<Term>>,
    /// A client has a newer configuration, which may list other hosts.
    pub lacks_configuration: bool,
    /// Some hosts have not had time to answer, or to make themselves known.
    pub is_early: bool,
    /// What must be remembered of the present answers.
    pub findings: Vec<Finding>,
}

impl Rivals {
    pub fn found_by(ctx: &mut Context, census: &Census, member: &Member) -> Self {
        let (crew, term) = (member.consensus.crew(), member.consensus.term());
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
        let has_stations = ctx.host.stations.at(member.consensus.spec.site).next().is_some();
        let is_beyond = |base| !has_stations && crew.may_lack(base, term);
        // An original that has given its state away runs no turns, so it need not wait for its copies.
        let owner = member.ledger().map(|it| it.ownership).filter(|it| it.tenure == Tenure::Current);
        let own_epoch = owner.map_or(u64::MAX, |it| it.recorded.map_or(0, |owner| owner.epoch));
        let is_ahead = |&(host, answer): &(HostId, &CensusAnswer)| {
            let knows_more = |it: &Evidence| contradicts(host, it) || is_beyond(it.unexpected_base);
            answer.evidence.as_ref().is_some_and(knows_more)
                || answer.copy_epoch.is_some_and(|it| it > own_epoch)
        };
        // A later crew is older than this census, so a disk that is lost after it has shown none takes no proof with it.
        let has_answered = |host, known| {
            let earlier = || census.answers_of_replaced_disks(host);
            (census.findings.contains(&Finding::Clear(host)) || earlier().any(|it| it.disk == Some(known)))
                && !earlier().any(|it| is_ahead(&(host, it)))
        };
        let answers = || census.answers(ctx.host.id);
        let is_revoked = |host: &HostId| ctx.host.revoked.contains(host);
        let gone = census.findings.iter().filter_map(|it| it.unknown_host()).filter(is_revoked);
        let is_asked = |host| census.asks(crew, host) && !is_revoked(&host);
        let emptied = member.ledger().map_or_else(Vec::new, |it| {
            doubtful_new_disks(answers(), gone, it, crew.stopped_at, has_answered, is_asked)
        });
        let finding = |(host, answer): (HostId, &CensusAnswer)| {
            // A rival recovery may yet join this one, and a copy may only be loading.
            if answer.evidence.as_ref().is_some_and(|it| crew.has_lost(it) || is_beyond(it.unexpected_base)) {
                return Some(Finding::Ahead(host));
            }
            let is_known = answer.disk == Some(member.ledger()?.disks.of(host)?);
            (is_known && !emptied.is_empty() && !is_ahead(&(host, answer))).then_some(Finding::Clear(host))
        };
        let mut ahead: BTreeSet<_> = answers().filter(is_ahead).map(|(host, _)| host).collect();
        ahead.extend(census.findings.iter().filter_map(|it| it.host_ahead()));
        let others = census.evidence().filter(|(_, it)| crew.lacks_work_of(&it.crew, it.committed));
        Self {
            waivers: others.map(|(_, it)| it.crew.waivers()).reduce(|all, more| &all | &more),
            running: running.map(|(host, _)| host),
            ahead: ahead.into_iter().collect(),
            findings: answers()
                .filter_map(finding)
                .chain(emptied.iter().copied().map(Finding::Unknown))
                .collect(),
            emptied,
            lacks_configuration: census.lacks_configuration(),
            is_early: census.awaits_callers(ctx)
                || (!silent.is_empty() && !census.has_lasted(ctx, ANSWERS_WITHIN)),
            silent,
        }
    }

    pub fn are_ruled_out(&self) -> bool {
        !self.is_early
            && !self.lacks_configuration
            && self.silent.is_empty()
            && self.ahead.is_empty()
            && self.emptied.is_empty()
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

/// A later crew that could serve beside this one has two disks that the crew's own do not speak for. One new disk
/// cannot hide that, unless the configuration that lists the others was lost with it. Hosts that are `gone` have been
/// revoked without their known disks having answered.
fn doubtful_new_disks<'a>(
    answers: impl Iterator<Item = (HostId, &'a CensusAnswer)>,
    gone: impl Iterator<Item = HostId>,
    ledger: &Ledger,
    stopped_at: SkyTime,
    has_answered: impl Fn(HostId, DiskId) -> bool,
    is_asked: impl Fn(HostId) -> bool,
) -> Vec<HostId> {
    // This build logs disks before it runs a turn, so a log that has served without any is an earlier one's.
    let is_of_protocol_3 = ledger.started && !ledger.is_as_restored();
    let is_new = |&(host, it): &(HostId, &CensusAnswer)| {
        if ledger.disks.is_empty() {
            // That build kept no sign of a log's having lost all its records, so a disk without any shows nothing.
            let may_have_forgotten =
                it.is_newer_than_protocol_3 || (it.disk.is_some() && it.evidence.is_none());
            it.disk_since > stopped_at + STOPPED_WITHIN || (is_of_protocol_3 && may_have_forgotten)
        } else {
            it.disk != ledger.disks.of(host)
        }
    };
    let answered = answers.filter(is_new).map(|(host, it)| (host, it.has_just_started));
    let new: BTreeMap<_, _> = answered.chain(gone.map(|host| (host, false))).collect();
    let may_hide = |host| !ledger.disks.of(host).is_some_and(|known| has_answered(host, known));
    let may_hide_a_crew = new.keys().filter(|&&host| may_hide(host)).count() > 1;
    // A host that is no longer asked can never say that its wait is over.
    let must_wait = |host| new[&host] && is_asked(host);
    new.keys().copied().filter(|&host| may_hide_a_crew || must_wait(host)).collect()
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
