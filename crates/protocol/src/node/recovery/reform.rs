//! Which log a stopped crew carries on from, and who the new crew is.

use std::collections::BTreeMap;
use std::time::Duration;

use super::vouching::Obstacle;
use super::{Finding, Recovery};
use crate::context::Context;
use crate::wire::{HeldLog, Holding};
use crate::{Crew, Evidence, HostId, Index, MemberId, Position, Rank, Term};

/// How long the census holds up re-forming. The new source takes another, and serves nothing until that is complete.
const CENSUS_WITHIN: Duration = Duration::from_millis(200);

/// What the voters' hosts have said, the asker included.
struct Voters {
    logs: Logs,
    ranks: BTreeMap<HostId, Rank>,
    /// The identity that takes each one's place in a new crew.
    fresh: BTreeMap<HostId, MemberId>,
}

impl Recovery {
    pub(super) fn decide_recovery(&mut self, ctx: &mut Context, own: HeldLog) -> Option<Finding> {
        let me = ctx.host.id;
        let Voters { logs, ranks, mut fresh } = self.voters(own)?;

        // A majority is not enough. Any one disk may be old, and only another host's log or the stations can reveal that.
        let is_any_silent = !self.silent_hosts().is_empty();
        let are_most_whole = self.crew.majority(|voter| is_whole(&logs, voter));
        if !self.does_without_silent_voters(ctx, are_most_whole) && is_any_silent {
            return None;
        }
        let may_be_unmounted = !self.hosts_lacking_a_disk(ctx).is_empty();
        if may_be_unmounted && !are_most_whole && !self.vouching.is_requested(ctx.now) {
            return None;
        }
        let latest_term = logs.values().map(|log| log.end.term).fold(self.crew.since.term, Term::max);
        let may_lead = |host: HostId| !is_outranked_attempt(&self.crew, &ranks, host, &logs[&host]);
        let census = self.census.as_ref()?;
        let have_all_answered = census.silent(ctx, &self.crew).is_some_and(|silent| silent.is_empty());

        let has_every_commit = |best: &HostId| {
            logs.iter().all(|(&host, log)| !may_lead(host) || log.committed <= logs[best].end)
        };
        let certain = best_log(&self.crew, &logs, may_lead).filter(|_| !is_any_silent);
        let likely =
            || most_advanced(&logs, may_lead).filter(|it| can_carry_on(&self.crew, &logs, &logs[it]));
        let best = certain.or_else(likely).filter(has_every_commit);
        let needs_stations = certain.and(best).is_none();
        let is_allowed =
            !needs_stations || self.vouching.allows(ctx, Some(census), best.map(|it| ranks[&it]));
        let Some(best) = best.filter(|_| is_allowed) else {
            if best.is_none() && !self.is_closed() {
                self.vouching.obstacle = Some(Obstacle::NoUsableLog);
            }
            // Clients give up for good on hearing this, so nobody may be left who could know better.
            let knows_better = |(_, it): (_, &Evidence)| it.is_running || it.crew.since > self.crew.since;
            let are_all_disks_there = have_all_answered && !is_any_silent && !may_be_unmounted;
            let is_final = self.vouching.obstacle.is_some_and(|it| !matches!(it, Obstacle::Silent(_)));
            return (are_all_disks_there && is_final && !census.evidence().any(knows_better))
                .then_some(Finding::Lost);
        };
        if best != me || own.awaits_disk || !(have_all_answered || census.has_lasted(ctx, CENSUS_WITHIN)) {
            return None;
        }

        let has_stations = ctx.host.stations.at(self.site).next().is_some();
        let first = if has_stations { Term::least_generation_at(ctx.host.sky_time) } else { Term(0) };
        let known = latest_term.max(self.shut_out_by);
        let term = if needs_stations {
            self.needs_substitutes = !self.substitute(ctx, own.end, &mut fresh);
            if self.needs_substitutes {
                return None;
            }
            self.vouching.granted_generation(ctx, (known, first), ranks[&me])?
        } else {
            known.max(self.vouching.latest_generation()).max(first).jump(ctx.host.random())
        };
        fresh.insert(me, MemberId::new(me, ctx.host.random()));
        let rename = |half: &[MemberId]| half.iter().map(|member| fresh[&member.host()]).collect();
        let earlier = self.crew_of_own_log(own.end);
        let is_unshown = needs_stations && !self.vouching.accepts_loss(ctx.now);
        let unshown_gaps = earlier.unshown_gaps.range(..=own.end.term).copied();
        let crew = Crew {
            since: Position { term, index: Index(own.end.index.0 + 1) },
            voters: rename(&self.crew.voters),
            outgoing: rename(&self.crew.outgoing),
            learners: Vec::new(),
            reformed: term,
            stopped_at: self.stopped_at,
            gaps: earlier.gaps_after_recovery(own.end, term),
            unshown_gaps: unshown_gaps.chain(is_unshown.then_some(term)).collect(),
            ..self.crew.clone()
        };
        crew.is_well_formed().then_some(Finding::Reform(crew))
    }

    /// `None` if the asker is not among them, or some log may still change.
    fn voters(&self, own: HeldLog) -> Option<Voters> {
        let me = self.member.host();
        self.crew.electors().find(|member| member.host() == me)?;
        let mut logs = BTreeMap::from([(me, self.judged(own, &self.own.0, self.member))]);
        let mut ranks = BTreeMap::from([(me, self.own.0.rank_at(own.end))]);
        let mut fresh = BTreeMap::new();
        for host in self.crew.electors().map(MemberId::host).filter(|&host| host != me) {
            let spare = match self.answer(host) {
                Some(Holding::Recovered { log, spare, stored, .. }) => {
                    ranks.insert(host, stored.0.rank_at(log.end));
                    logs.insert(host, self.judged(*log, &stored.0, stored.1));
                    *spare
                }
                Some(Holding::Nothing { spare }) => *spare,
                Some(Holding::Replica { .. } | Holding::Retired(_)) => return None,
                // Nobody takes this one.
                None => MemberId::new(host, self.nonce),
            };
            fresh.insert(host, Some(spare).filter(|spare| spare.host() == host)?);
        }
        Some(Voters { logs, ranks, fresh })
    }

    /// Gives the places of silent and revoked voters to other hosts, until most of the new crew can vote. That crew replaces
    /// the rest as it would any lost voter. Returns whether there were enough.
    fn substitute(&self, ctx: &Context, end: Position, fresh: &mut BTreeMap<HostId, MemberId>) -> bool {
        let is_revoked = |host: &HostId| ctx.host.revoked.contains(host);
        let mut gone = self.silent_hosts();
        gone.extend(fresh.keys().filter(|host| is_revoked(host)));
        let is_fit = |host: &HostId| {
            !(fresh.contains_key(host)
                || is_revoked(host)
                || self.draining.contains(host)
                || self.given_up.contains(host))
        };
        let offered = self.answers.iter().filter(|(host, _)| is_fit(host));
        let offered = offered.filter_map(|(&host, (holding, _))| match holding {
            Holding::Nothing { spare } => Some((host, *spare)),
            Holding::Recovered { log, spare, .. } if log.end <= end => Some((host, *spare)),
            _ => None,
        });
        let mut offered = Vec::from_iter(offered.filter(|(host, spare)| spare.host() == *host));
        while !self.crew.majority(|voter| !gone.contains(&voter.host())) {
            let Some((place, (_, spare))) = gone.pop().zip(offered.pop()) else { return false };
            fresh.insert(place, spare);
        }
        true
    }

    /// A disk that its host has since done without lacks whatever the host acknowledged meanwhile, as an empty one does.
    fn judged(&self, log: HeldLog, stored: &Crew, writer: MemberId) -> HeldLog {
        HeldLog { is_incomplete: log.is_incomplete || self.crew.has_outlived(stored, writer), ..log }
    }

    /// The crew that lists the recoveries in the asker's log. A later attempt, which that log never joined, may have
    /// begun from another one.
    fn crew_of_own_log(&self, end: Position) -> &Crew {
        let is_unlisted = |term| term <= end.term && self.crew.recoveries().all(|(_, it)| it != term);
        let is_rival =
            self.crew.since.term > end.term && self.own.0.recoveries().any(|(_, term)| is_unlisted(term));
        if is_rival { &self.own.0 } else { &self.crew }
    }
}

type Logs = BTreeMap<HostId, HeldLog>;

/// Whether the log is that of an unconfirmed recovery which no majority would join, since their logs have a higher rank.
/// That happens when newer disks are mounted again, and its term must not make it the best. The disk is whole all the
/// same: its host may only have missed the confirmation.
fn is_outranked_attempt(crew: &Crew, ranks: &BTreeMap<HostId, Rank>, host: HostId, log: &HeldLog) -> bool {
    let rank = ranks[&host];
    rank.end < log.end && !crew.majority(|voter| ranks.get(&voter.host()).is_none_or(|&it| it <= rank))
}

/// The host whose log the crew carries on from, unless too little is left to be sure of any.
///
/// Every committed entry is on two disks. So if the most advanced log cannot be read to its end, and all of the others
/// can, the best of those holds all that was committed.
fn best_log(crew: &Crew, logs: &Logs, may_lead: impl Fn(HostId) -> bool) -> Option<HostId> {
    let most_advanced = |logs: &Logs| {
        most_advanced(logs, &may_lead).filter(|_| crew.majority(|member| is_whole(logs, member)))
    };
    let first = most_advanced(logs)?;
    if can_carry_on(crew, logs, &logs[&first]) {
        return Some(first);
    }
    let mut others = logs.clone();
    others.remove(&first).filter(|log| log.is_damaged)?;
    let are_all_whole = crew.electors().all(|member| member.host() == first || is_whole(&others, member));
    most_advanced(&others).filter(|second| are_all_whole && can_carry_on(crew, &others, &others[second]))
}

fn most_advanced(logs: &Logs, may_lead: impl Fn(HostId) -> bool) -> Option<HostId> {
    let leaders = logs.iter().filter(|&(&host, _)| may_lead(host));
    leaders.max_by_key(|&(&host, log)| (log.end, !log.awaits_disk, log.has_base, host)).map(|(&host, _)| host)
}

/// A disk that is empty or has lost its end does not count towards a majority: it may have held a newer log.
fn is_whole(logs: &Logs, member: MemberId) -> bool {
    logs.get(&member.host()).is_some_and(|log| !log.is_incomplete)
}

/// Whether some base leads to the end of this log, and a majority can be sent what they lack of it.
fn can_carry_on(crew: &Crew, logs: &Logs, best: &HeldLog) -> bool {
    let joins_on = |log: &HeldLog| log.end.index >= best.readable_after;
    logs.values().any(|log| log.has_base && joins_on(log))
        && (!best.is_damaged || crew.majority(|member| logs.get(&member.host()).is_some_and(joins_on)))
}
