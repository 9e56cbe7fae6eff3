//! Finding out what has become of a session, and whether it must be recovered from disks.
//!
//! A member without a leader, or a host that restarted, asks the hosts of the newest crew that it
//! has heard of, and follows any newer one that they name. Usually that leads to a source, which
//! replaces or releases the asker. If instead a majority of identities are dead, no election can
//! ever succeed, and the survivors give up theirs too. Once every host of that crew has answered
//! with a log that can no longer change, the one with the most advanced log re-forms the crew.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::member::ReplicaMetadata;
use crate::wire::{Holding, PeerBody, ProbeReply, RecoveryProbe, Tombstone};
use crate::{Crew, HostId, Index, MemberId, Position, StoredLog, Term, Time};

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

pub(super) enum Finding {
    Ended(Tombstone),
    /// The asker is alive, and should give up its identity.
    NoMajority,
    /// The asker has the most advanced log, and should lead this crew of fresh identities.
    Reform(Crew),
    /// Too few disks are left to be sure of the log.
    Lost,
}

/// What the asker holds, if it is a recovered replica.
pub(super) struct Own<'a> {
    pub log: &'a StoredLog,
    pub readable_after: Index,
    pub has_base: bool,
}

pub(super) struct Recovery {
    member: MemberId,
    alive: bool,
    committed: Position,
    kept: Position,
    recovery: Term,
    crew: Crew,
    /// Rounds are readings of the clock plus this, which no earlier process will have used.
    nonce: u64,
    /// When `crew` became the newest known. Earlier answers may predate their host's joining it.
    since: Time,
    ask_at: Time,
    answers: BTreeMap<HostId, (Holding, Time)>,
    /// Since when every host has answered and none has had a leader.
    stalemate_since: Option<Time>,
    ended: Option<Tombstone>,
}

impl Recovery {
    /// `newest` is the latest position in the asker's log or bases.
    pub fn new(ctx: &mut Context, metadata: &ReplicaMetadata, newest: Position, alive: bool) -> Self {
        let kept = metadata
            .newest_crew
            .without_gaps(metadata.committed_crew.min(newest), metadata.committed_crew.term);
        Self {
            member: metadata.member,
            alive,
            committed: metadata.committed_crew,
            kept,
            recovery: metadata.newest_crew.recovery_before(kept),
            crew: metadata.newest_crew.clone(),
            nonce: ctx.host.random(),
            since: ctx.now,
            ask_at: ctx.now,
            answers: BTreeMap::new(),
            stalemate_since: None,
            ended: None,
        }
    }

    /// The newest position that the asker holds and knows to be committed.
    pub fn kept(&self) -> Position {
        self.kept
    }

    pub fn crew(&self) -> &Crew {
        &self.crew
    }

    /// The voters' hosts that have not answered lately.
    pub fn silent_hosts(&self) -> Vec<HostId> {
        let hosts = self.crew.electors().map(MemberId::host);
        hosts.filter(|&host| host != self.member.host() && self.answer(host).is_none()).collect()
    }

    /// Whether the answers so far show the session going on without the asker.
    pub fn hears_of_leader(&self) -> bool {
        self.answers.values().any(|(holding, _)| matches!(holding, Holding::Replica { leader: Some(_), .. }))
    }

    pub fn on_probe_reply(&mut self, now: Time, from: HostId, reply: ProbeReply) {
        let asked_at = Time::at(Duration::from_micros(reply.round.wrapping_sub(self.nonce)));
        if asked_at < self.since || asked_at > now {
            return;
        }
        let crew = match &reply.holding {
            Holding::Replica { crew, .. } | Holding::Recovered { crew, .. } => Some(crew),
            Holding::Retired(tombstone) => {
                self.ended = tombstone.ending.is_some().then(|| tombstone.clone()).or(self.ended.take());
                Some(&tombstone.crew)
            }
            Holding::Nothing { .. } => None,
        };
        if let Some(newer) = crew.filter(|crew| crew.since > self.crew.since && crew.is_well_formed()) {
            (self.crew, self.since, self.ask_at) = (newer.clone(), now, now);
            self.answers.clear();
        } else if self.answers.get(&from).is_none_or(|&(_, earlier)| earlier <= asked_at) {
            self.answers.insert(from, (reply.holding, asked_at));
        }
    }

    /// `own` is `None` while the asker is still a live member.
    pub fn poll(&mut self, ctx: &mut Context, own: Option<Own>) -> Option<Finding> {
        if let Some(tombstone) = self.ended.take() {
            return Some(Finding::Ended(tombstone));
        }
        self.answers.retain(|_, &mut (_, asked_at)| ctx.now.since(asked_at) < ANSWER_LIFE);
        if ctx.is_due(self.ask_at) {
            self.ask(ctx);
        }
        match own {
            None => self.has_no_majority(ctx).then_some(Finding::NoMajority),
            Some(own) => self.decide_recovery(ctx, &own),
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
            kept: self.kept,
            recovery: self.recovery,
            about: self.crew.since,
        };
        let me = ctx.host.id;
        for host in self.crew.hosts().into_iter().filter(|&host| host != me) {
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
            None => member.host() != ctx.host.id || member == self.member,
        };
        let all_answered =
            self.crew.electors().all(|m| m.host() == ctx.host.id || self.answer(m.host()).is_some());
        let hopeless = !self.crew.majority(may_live);
        let stuck = all_answered && !self.hears_of_leader();
        self.stalemate_since = stuck.then(|| self.stalemate_since.unwrap_or(ctx.now));
        hopeless || self.stalemate_since.is_some_and(|since| ctx.now.since(since) > STALEMATE)
    }

    fn decide_recovery(&self, ctx: &mut Context, own: &Own) -> Option<Finding> {
        let me = ctx.host.id;
        self.crew.electors().find(|member| member.host() == me)?;

        // Every host must answer, not just a majority. Any one disk may be old, and only another host's log can
        // reveal that.
        let mut logs = BTreeMap::from([(me, (Some(own.log.end()), own.has_base))]);
        let mut fresh = BTreeMap::new();
        for host in self.crew.electors().map(MemberId::host).filter(|&host| host != me) {
            let (log, has_base, spare) = match self.answer(host)? {
                Holding::Recovered { log, has_base, spare, .. } => (Some(*log), *has_base, *spare),
                Holding::Nothing { spare } => (None, false, *spare),
                Holding::Replica { .. } | Holding::Retired(_) => return None,
            };
            logs.insert(host, (log, has_base));
            fresh.insert(host, Some(spare).filter(|spare| spare.host() == host)?);
        }

        // A host that holds nothing does not count towards the majority: it may have held a newer log before it
        // lost its disk.
        if !self.crew.majority(|member| logs[&member.host()].0.is_some()) {
            return Some(Finding::Lost);
        }
        let (&best, _) = logs.iter().max_by_key(|&(&host, &(log, has_base))| (log, has_base, host))?;
        if best != me {
            return None;
        }
        let joins_on = |log: Option<Position>| log.is_some_and(|end| end.index >= own.readable_after);
        if !logs.values().any(|&(log, has_base)| has_base && joins_on(log)) {
            return Some(Finding::Lost);
        }

        fresh.insert(me, MemberId::new(me, ctx.host.random()));
        let rename = |half: &[MemberId]| half.iter().map(|member| fresh[&member.host()]).collect();
        let end = own.log.end();
        let term = end.term.max(self.crew.since.term).jump(ctx.host.random());
        let crew = Crew {
            since: Position { term, index: Index(end.index.0 + 1) },
            voters: rename(&self.crew.voters),
            outgoing: rename(&self.crew.outgoing),
            learners: Vec::new(),
            reformed: term,
            gaps: self.crew.gaps_after_recovery(end, term),
        };
        crew.is_well_formed().then_some(Finding::Reform(crew))
    }
}
