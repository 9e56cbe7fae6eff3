//! Finding out what has become of a session, and whether it must be recovered from disks.
//!
//! A member without a leader, or a host that restarted, asks the hosts of the newest crew that it
//! has heard of, and follows any newer one that they name. Usually that leads to a source, which
//! replaces or releases the asker. If instead a majority of identities are dead, no election can
//! ever succeed, and the survivors give up theirs too. Once every host of that crew has answered
//! with a log that can no longer change, the one with the most advanced log re-forms the crew.
//!
//! The crew's hosts may all have lost what they knew of a newer one. So a recovered replica that finds no leader
//! also takes a census of the other hosts, and follows any newer crew that it finds there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use statite_sky::SkyTime;

use crate::census::Census;
use crate::context::Context;
use crate::member::ReplicaMetadata;
use crate::wire::{HeldLog, Holding, PeerBody, ProbeReply, RecoveryProbe, Tombstone};
use crate::{
    Crew, Evidence, HostId, Index, MemberId, Position, ProtocolVersion, Rank, SiteName, StoredLog, Term, Time,
};

const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// After this long the session is probably far away, and probes are sent less often.
const ASK_OFTEN_FOR: Duration = Duration::from_secs(20);
const ANSWER_LIFE: Duration = Duration::from_secs(1);
const _: () = assert!(
    5 * ASK_INTERVAL.as_millis() < ANSWER_LIFE.as_millis(),
    "an answer must last until the next round, even at the slow rate"
);
/// If everyone answers and still nobody leads after this long, no election is going to work.
const STALEMATE: Duration = Duration::from_secs(2);
/// A census begins once the crew's hosts have answered, or have had this long to.
const CENSUS_AFTER: Duration = Duration::from_millis(500);
/// How long it holds up re-forming. The new source takes another, and serves nothing until that is complete.
const CENSUS_WITHIN: Duration = Duration::from_millis(200);

pub(super) enum Finding {
    Ended(Tombstone),
    /// The asker is alive, and should give up its identity.
    NoMajority,
    /// The asker has the most advanced log, and should lead this crew of fresh identities.
    Reform(Crew),
    /// Too few disks are left to be sure of the log.
    Lost,
}

pub(super) struct Recovery {
    member: MemberId,
    alive: bool,
    committed: Position,
    /// The newest crew on the asker's disk, and how much of that crew's log it knows to be committed.
    own: (Crew, Position),
    site: SiteName,
    stopped_at: SkyTime,
    crew: Crew,
    /// The rank of the asker's log, once most of its own crew have been found to outrank an unconfirmed recovery.
    passes_over: Option<Rank>,
    /// Some unconfirmed crew has less than the asker's log, so the asker's own crew is asked too.
    outranks: bool,
    pub census: Option<Census>,
    /// A generation that a station is known to have granted.
    pub shut_out_by: Term,
    /// Rounds are readings of the clock plus this, which no earlier process will have used.
    nonce: u64,
    /// When `crew` became the newest known. Earlier answers may predate their host's joining it.
    since: Time,
    /// When the asker last woke from a pause. A host that it has not asked meanwhile is not silent.
    asking_since: Time,
    ask_at: Time,
    answers: BTreeMap<HostId, (Holding, Time)>,
    /// The hosts that last said that they lack a disk.
    lacking: BTreeSet<HostId>,
    /// The hosts that are revoked, or whose last answer was of a history that the crew has given up.
    given_up: BTreeSet<HostId>,
    /// Since when every host has answered and none has had a leader.
    stalemate_since: Option<Time>,
    /// The hosts that have shown the tombstone of a close.
    closed_on: BTreeSet<HostId>,
    /// The hosts whose last answer was such a tombstone, even of a close that the crew has outlived. Each comes with the end
    /// of [the log that it deleted](Tombstone::deleted_log), if that is known and was of this crew's history.
    deleted_on: BTreeMap<HostId, Option<Position>>,
    pub ended: Option<Tombstone>,
}

impl Recovery {
    pub fn new(ctx: &mut Context, metadata: &ReplicaMetadata, log: &StoredLog, alive: bool) -> Self {
        Self {
            member: metadata.member,
            alive,
            committed: metadata.committed_crew,
            own: (metadata.newest_crew.clone(), metadata.committed(log)),
            site: metadata.spec.site,
            stopped_at: metadata.bounds.served_at,
            census: None,
            shut_out_by: Term(0),
            crew: metadata.newest_crew.clone(),
            passes_over: None,
            outranks: false,
            nonce: ctx.host.random(),
            since: ctx.now,
            asking_since: ctx.now,
            ask_at: ctx.now,
            answers: BTreeMap::new(),
            lacking: BTreeSet::new(),
            given_up: BTreeSet::new(),
            stalemate_since: None,
            closed_on: BTreeSet::new(),
            deleted_on: BTreeMap::new(),
            ended: None,
        }
    }

    pub fn crew(&self) -> &Crew {
        &self.crew
    }

    /// The voters' hosts that have not answered lately.
    pub fn silent_hosts(&self) -> Vec<HostId> {
        let hosts = self.crew.electors().map(MemberId::host);
        hosts.filter(|&host| host != self.member.host() && self.answer(host).is_none()).collect()
    }

    fn hosts_lacking_a_disk(&self, ctx: &Context) -> Vec<HostId> {
        let lacks = |host: &HostId| {
            if *host == ctx.host.id { ctx.host.lacks_a_disk } else { self.lacking.contains(host) }
        };
        self.crew.electors().map(MemberId::host).filter(lacks).collect()
    }

    /// The voters' hosts that are silent, or else the hosts outside the crew that are, or else those that lack a disk.
    pub fn awaited_hosts(&self, ctx: &Context) -> Vec<HostId> {
        let outside = || self.census.as_ref()?.silent(ctx, &self.crew);
        let awaited = [self.silent_hosts(), outside().unwrap_or_default(), self.hosts_lacking_a_disk(ctx)];
        awaited.into_iter().find(|hosts| !hosts.is_empty()).unwrap_or_default()
    }

    /// Whether an election cannot bring the session back, as far as the answers show. A host that has had no time to
    /// answer may yet name a newer crew.
    pub fn is_needed(&self, now: Time) -> bool {
        let votes = |member: MemberId| matches!(self.answer(member.host()), Some(Holding::Replica { member: joined, .. }) if *joined == member);
        let is_early =
            now < self.since.max(self.asking_since) + CENSUS_AFTER && !self.silent_hosts().is_empty();
        !is_early && !self.hears_of_leader() && !self.crew.majority(votes)
    }

    /// The members of a re-formed crew whose logs go on beyond its own. They keep those, and do not join it.
    pub fn left_out_of(&self, crew: &Crew) -> Vec<MemberId> {
        let is_left_out = |member: &MemberId| match self.answer(member.host()) {
            Some(Holding::Recovered { log, .. }) => crew.may_lack(log.end, crew.since.term),
            _ => self.given_up.contains(&member.host()),
        };
        crew.electors().filter(is_left_out).collect()
    }

    /// Whether the answers so far show the session going on without the asker.
    pub fn hears_of_leader(&self) -> bool {
        self.answers.values().any(|(holding, _)| matches!(holding, Holding::Replica { leader: Some(_), .. }))
    }

    /// Whether the host has lately answered as a member of that crew, and so has not restarted since it joined.
    pub fn is_live_in(&self, crew: &Crew, host: HostId) -> bool {
        matches!(self.answer(host), Some(Holding::Replica { member, .. }) if crew.contains(*member))
    }

    /// Whether so many voters have deleted the session by a close that the others are no majority. In a joint crew
    /// that takes fewer than it takes to prove the close.
    pub fn has_lost_majority_to_a_close(&self) -> bool {
        !self.crew.majority(|voter| !self.closed_on.contains(&voter.host()))
    }

    pub fn has_lost_a_voter_to_a_close(&self) -> bool {
        self.crew.electors().any(|voter| self.deleted_on.contains_key(&voter.host()))
    }

    pub fn on_probe_reply(&mut self, now: Time, from: HostId, reply: ProbeReply) {
        let asked_at = Time::at(Duration::from_micros(reply.round.wrapping_sub(self.nonce)));
        if asked_at < self.since || asked_at > now {
            return;
        }
        let crew = match &reply.holding {
            Holding::Replica { crew, .. } => {
                self.closed_on.remove(&from);
                Some(crew)
            }
            Holding::Recovered { crew, .. } => Some(crew),
            Holding::Retired(tombstone) if self.crew.has_outlived_close(tombstone) => None,
            Holding::Retired(tombstone) => {
                self.closed_on.extend(tombstone.ending.map(|_| from));
                let latest = if self.may_follow(&tombstone.crew) { &tombstone.crew } else { &self.crew };
                if latest.is_closed_by(tombstone, |voter| self.closed_on.contains(&voter.host())) {
                    self.ended = Some(tombstone.clone());
                }
                Some(&tombstone.crew)
            }
            Holding::Nothing { .. } => None,
        };
        if let Some(newer) = crew.filter(|crew| self.may_follow(crew)) {
            self.follow(now, newer.clone());
        } else if self.answers.get(&from).is_none_or(|&(_, earlier)| earlier <= asked_at) {
            let spare = self.spare_if_given_up(from, &reply.holding);
            self.given_up.remove(&from);
            self.given_up.extend(spare.map(|_| from));
            self.deleted_on.remove(&from);
            if let Holding::Retired(Tombstone { ending: Some(_), crew, deleted_log, .. }) = &reply.holding {
                let own = deleted_log
                    .as_deref()
                    .filter(|&&(host, end)| host == from && !self.crew.has_left_out(crew, end));
                self.deleted_on.insert(from, own.map(|&(_, end)| end));
            }
            let holding = spare.map_or(reply.holding, |spare| Holding::Nothing { spare });
            self.answers.insert(from, (holding, asked_at));
            self.lacking.remove(&from);
            self.lacking.extend(reply.lacks_a_disk.then_some(from));
        }
    }

    /// A history that an operator has given up counts as an empty disk, or its term would make it the best log. Its host
    /// joins only once the crew runs, so one that is live or closed in that history gets an identity that nobody takes.
    /// So does a host that has deleted the session by a close which has not reached a majority.
    fn spare_if_given_up(&self, host: HostId, holding: &Holding) -> Option<MemberId> {
        match holding {
            Holding::Replica { crew, .. } | Holding::Retired(Tombstone { crew, ending: None, .. })
                if self.is_passed_over(crew) =>
            {
                Some(MemberId::new(host, self.nonce))
            }
            Holding::Recovered { log, stored, spare, .. } if log.end > self.crew.since => {
                self.crew.has_given_up(&stored.0, log.end).then_some(*spare)
            }
            Holding::Replica { crew, .. } => {
                self.crew.has_given_up(crew, crew.since).then(|| MemberId::new(host, self.nonce))
            }
            Holding::Retired(tombstone) => {
                let is_empty = tombstone.ending.is_some() || self.crew.has_outlived_close(tombstone);
                is_empty.then(|| MemberId::new(host, self.nonce))
            }
            _ => None,
        }
    }

    /// A crew that was recovered from old disks has a later term, and is not where the session has gone.
    fn may_follow(&self, crew: &Crew) -> bool {
        let (own, committed) = &self.own;
        crew.since > self.crew.since
            && crew.is_well_formed()
            && !crew.lacks_work_of(own, *committed)
            && !self.is_passed_over(crew)
    }

    fn is_passed_over(&self, crew: &Crew) -> bool {
        !crew.is_confirmed() && Some(crew.rank()) < self.passes_over
    }

    /// A crew that was recovered from old disks goes on moving while it waits for the newer ones, and would never ask
    /// their hosts again. So if those are most of the asker's own crew, they recover that, and the stations choose.
    fn pass_over_an_outranked_crew(&mut self, now: Time, own: HeldLog) {
        let (crew, rank) = (&self.own.0, self.own.0.rank_at(own.end));
        let shown = self.answers.values().filter_map(|(holding, _)| match holding {
            Holding::Replica { crew, .. } | Holding::Retired(Tombstone { crew, ending: None, .. }) => {
                Some(crew)
            }
            _ => None,
        });
        let outranked = shown
            .chain([&self.crew])
            .max_by_key(|it| it.since)
            .filter(|it| !it.is_confirmed() && it.rank() < rank && !self.is_passed_over(it));
        self.outranks = outranked.is_some();
        let Some(outranked) = outranked else { return };
        let has_more = |voter: MemberId| match self.answer(voter.host()) {
            Some(Holding::Recovered { log, stored, .. }) => {
                !log.is_incomplete && stored.0.rank_at(log.end) > outranked.rank()
            }
            _ => voter.host() == self.member.host() && !own.is_incomplete,
        };
        if crew.majority(has_more) && outranked.majority(|it| !has_more(it)) {
            (self.passes_over, self.shut_out_by) = (Some(rank), self.shut_out_by.max(outranked.since.term));
            self.follow(now, crew.clone());
        }
    }

    fn follow(&mut self, now: Time, newer: Crew) {
        (self.crew, self.since, self.ask_at) = (newer, now, now);
        self.answers.clear();
    }

    /// `own` is `None` while the asker is still a live member.
    pub fn poll(&mut self, ctx: &mut Context, own: Option<HeldLog>) -> Option<Finding> {
        if let Some(tombstone) = self.ended.take() {
            return Some(Finding::Ended(tombstone));
        }
        self.answers.retain(|_, &mut (_, asked_at)| ctx.now.since(asked_at) < ANSWER_LIFE);
        self.answer_for_revoked_hosts(ctx);
        // Even the answers to its last round may have expired.
        if ctx.now > self.ask_at + ANSWER_LIFE / 2 {
            self.asking_since = ctx.now;
        }
        if let Some(own) = own {
            self.pass_over_an_outranked_crew(ctx.now, own);
            self.take_census(ctx);
        }
        if ctx.is_due(self.ask_at) {
            self.ask(ctx);
        }
        match own {
            None => self.has_no_majority(ctx).then_some(Finding::NoMajority),
            Some(own) => self.decide_recovery(ctx, own),
        }
    }

    /// No host can ever be started in the place of one, so it counts as an empty disk, with an identity that nobody takes.
    fn answer_for_revoked_hosts(&mut self, ctx: &Context) {
        for &host in ctx.host.revoked.iter().filter(|&&host| host != ctx.host.id) {
            if self.crew.electors().any(|voter| voter.host() == host) {
                self.answers
                    .insert(host, (Holding::Nothing { spare: MemberId::new(host, self.nonce) }, ctx.now));
                self.given_up.insert(host);
                self.lacking.remove(&host);
            }
        }
    }

    fn take_census(&mut self, ctx: &mut Context) {
        // The leader of a crew that knows nothing of this one's recovery will never release the asker.
        let is_led = |(holding, _): &(Holding, Time)| matches!(holding, Holding::Replica { leader: Some(_), crew, .. } if crew.reformed >= self.crew.reformed);
        if self.answers.values().any(is_led) {
            self.census = None;
        } else if self.census.is_none()
            && (self.silent_hosts().is_empty() || ctx.is_due(self.since + CENSUS_AFTER))
        {
            self.census = Some(Census::new(ctx, self.site, self.stopped_at));
        }
        let found = self.census.iter().flat_map(Census::evidence).map(|(_, evidence)| &evidence.crew);
        if let Some(newer) = found.filter(|crew| self.may_follow(crew)).max_by_key(|crew| crew.since) {
            self.follow(ctx.now, newer.clone());
        }
        if let Some(census) = &mut self.census {
            census.poll(ctx, &self.crew);
        }
    }

    fn ask(&mut self, ctx: &mut Context) {
        let asks_often = ctx.now.since(self.since) < ASK_OFTEN_FOR || !self.answers.is_empty();
        self.ask_at = ctx.now + if asks_often { ASK_INTERVAL } else { 5 * ASK_INTERVAL };
        ctx.wake_at(self.ask_at);
        let round = self.nonce.wrapping_add(ctx.now.since(Time::ZERO).as_micros() as u64);
        let probe = RecoveryProbe {
            round,
            member: self.member,
            alive: self.alive,
            committed: self.committed,
            about: self.crew.since,
            call: ctx.call_state(),
        };
        let me = ctx.host.id;
        let mut hosts = BTreeSet::from_iter(self.crew.hosts());
        hosts.extend(self.own.0.electors().map(MemberId::host).filter(|_| self.outranks));
        for host in hosts.into_iter().filter(|&host| host != me) {
            ctx.send(host, PeerBody::RecoveryProbe(probe.clone()));
        }
    }

    fn answer(&self, host: HostId) -> Option<&Holding> {
        self.answers.get(&host).map(|(holding, _)| holding)
    }

    fn has_no_majority(&mut self, ctx: &Context) -> bool {
        let may_live = |member: MemberId| match self.answer(member.host()) {
            Some(Holding::Replica { member: joined, .. }) => *joined == member,
            Some(_) => false,
            // An identity that cannot write helps to commit nothing, not even the replacement of a dead one.
            None => member.host() != ctx.host.id || (member == self.member && !ctx.cannot_write()),
        };
        let all_answered =
            self.crew.electors().all(|m| m.host() == ctx.host.id || self.answer(m.host()).is_some());
        let hopeless = !self.crew.majority(may_live);
        let stuck = all_answered && !self.hears_of_leader();
        self.stalemate_since = stuck.then(|| self.stalemate_since.unwrap_or(ctx.now));
        hopeless || self.stalemate_since.is_some_and(|since| ctx.now.since(since) > STALEMATE)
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

    /// The proofs on any voter's disk that no confirmation, and no accepted loss, has dealt with since.
    fn hosts_ahead(&self) -> BTreeSet<HostId> {
        let stored = self.answers.values().filter_map(|(holding, _)| match holding {
            Holding::Recovered { stored, .. } => Some(&stored.0),
            _ => None,
        });
        let Crew { confirmed, loss_accepted, .. } = self.crew;
        let crews = stored.chain([&self.own.0, &self.crew]);
        let current = crews.filter(|it| it.confirmed == confirmed && it.loss_accepted >= loss_accepted);
        current.flat_map(|it| &it.hosts_ahead).copied().collect()
    }

    fn decide_recovery(&self, ctx: &mut Context, own: HeldLog) -> Option<Finding> {
        let me = ctx.host.id;
        // A host that is no voter re-forms nothing, and its log does not count. It must still know what to tell clients.
        let is_voter = self.crew.electors().any(|member| member.host() == me);

        // Every host must answer, not just a majority. Any one disk may be old, and only another host's log can
        // reveal that.
        let mut logs = BTreeMap::from([(me, self.judged(own, &self.own.0, self.member))]);
        let mut ranks = BTreeMap::from([(me, self.own.0.rank_at(own.end))]);
        if !is_voter {
            (logs, ranks) = Default::default();
        }
        let mut fresh = BTreeMap::new();
        let mut last_short = self.crew.short_of_a_disk.max(self.own.0.short_of_a_disk);
        for host in self.crew.electors().map(MemberId::host).filter(|&host| host != me) {
            let (log, spare) = match self.answer(host)? {
                Holding::Recovered { log, spare, stored, .. } => {
                    ranks.insert(host, stored.0.rank_at(log.end));
                    last_short = last_short.max(stored.0.short_of_a_disk);
                    (Some(self.judged(*log, &stored.0, stored.1)), *spare)
                }
                Holding::Nothing { spare } => (None, *spare),
                Holding::Replica { .. } | Holding::Retired(_) => return None,
            };
            logs.extend(log.map(|log| (host, log)));
            fresh.insert(host, Some(spare).filter(|spare| spare.host() == host)?);
        }
        let latest_term = logs.values().map(|log| log.end.term).fold(self.crew.since.term, Term::max);
        let may_lead = |host: HostId| !is_outranked_attempt(&self.crew, &ranks, host, &logs[&host]);
        let census = self.census.as_ref()?;
        let have_all_answered = census.silent(ctx, &self.crew).is_some_and(|silent| silent.is_empty());

        let has_every_commit = |best: &HostId| {
            logs.iter().all(|(&host, log)| !may_lead(host) || log.committed <= logs[best].end)
        };
        let Some(best) = best_log(&self.crew, &logs, may_lead).filter(has_every_commit) else {
            // An operator may close the session on hearing this, so no host may be left that could know better.
            let knows_better = |(_, it): (_, &Evidence)| it.is_running || it.crew.since > self.crew.since;
            let are_all_disks_there = have_all_answered && self.hosts_lacking_a_disk(ctx).is_empty();
            return (are_all_disks_there && !census.evidence().any(knows_better)).then_some(Finding::Lost);
        };
        if best != me || own.awaits_disk || !(have_all_answered || census.has_lasted(ctx, CENSUS_WITHIN)) {
            return None;
        }

        fresh.insert(me, MemberId::new(me, ctx.host.random()));
        let rename = |half: &[MemberId]| half.iter().map(|member| fresh[&member.host()]).collect();
        let end = own.end;
        let first = ctx
            .host
            .stations
            .at(self.site)
            .next()
            .map_or(Term(0), |_| Term::least_generation_at(ctx.host.sky_time));
        let term = latest_term.max(self.shut_out_by).max(first).jump(ctx.host.random());
        let version = self.crew.version.max(self.own.0.version);
        let held_no_more = |voter: MemberId| matches!(self.deleted_on.get(&voter.host()), Some(&Some(deleted)) if deleted <= end);
        // An earlier attempt may have filled the disk that it found empty.
        let is_short = last_short > self.crew.confirmed
            || self.crew.electors().any(|voter| !is_whole(&logs, voter) && !held_no_more(voter))
            || logs.values().any(|log| log.is_damaged && log.end > end);
        let crew = Crew {
            since: Position { term, index: Index(end.index.0 + 1) },
            voters: rename(&self.crew.voters),
            outgoing: rename(&self.crew.outgoing),
            learners: Vec::new(),
            reformed: term,
            hosts_ahead: self.hosts_ahead(),
            stopped_at: self.stopped_at,
            version,
            short_of_a_disk: if is_short && version >= ProtocolVersion::SEVEN { term } else { Term(0) },
            gaps: self.crew_of_own_log(end).gaps_after_recovery(end, term),
            ..self.crew.clone()
        };
        crew.is_well_formed().then_some(Finding::Reform(crew))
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
        let leaders = logs.iter().filter(|&(&host, _)| may_lead(host));
        let (&host, _) =
            leaders.max_by_key(|&(&host, log)| (log.end, !log.awaits_disk, log.has_base, host))?;
        Some(host).filter(|_| crew.majority(|member| is_whole(logs, member)))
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
