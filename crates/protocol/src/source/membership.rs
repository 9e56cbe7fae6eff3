//! Replaces members as satellites rise and set, one ordinary membership change at a time.
//!
//! A wanted host is invited, joins as a learner, and is swapped for an unwanted voter by joint
//! consensus. A planned swap waits until the learner has its base, and its copy has caught up. One
//! that replaces a lost voter waits only for the log, so it takes a few round trips, unless that would
//! leave fewer than two bases. So does one that keeps a majority from flying out of reach.
//!
//! The less a voter is worth, the less the learner needs that replaces it.
//!
//! | The voter | The learner needs |
//! |---|---|
//! | Is hot | A base, and to be hot |
//! | Is not hot | A base, and to have replayed to the log's end once |
//! | Has no base | A base |
//! | Is lost | A current log. It needs a base too if the voters would otherwise have fewer than two |
//! | Will be out of reach in 8 s, as will most voters, while the state is on a host that stays | The same. The host that stays then has a majority, however long it takes to catch up |
//! | Is out of range, as are the source and every hot voter | To be hot and in range, whatever the sky advises |
//!
//! A *repair* is the fetching of a base by a voter that has none, or by the learner that is to replace a lost voter.
//!
//! - A repair starts at once and goes ahead of planned bases, unless repairs must take turns. It is sent as fast as the links
//!   allow.
//! - No base can be cut during a turn. So if a batch has lately run for over 250 ms, or one has been under way for 1 s, a
//!   newcomer's log begins at the voters' stored bases. If it is to replace a voter, a donor sends one of those from its
//!   disk. The newcomer stores that first, and loads it afterwards.
//! - A newcomer whose log began later cannot use a stored base. If no base has begun to reach it for 1 s, it leaves and joins
//!   again, provided that the other voters are a majority without it.
//! - A repair goes before long turns, on both of its hosts. A turn that has run for over 25 ms, and has had to share its
//!   core, sleeps in proportion to the processor time that repairs are using, for at most seven eighths of the time. That
//!   holds for new turns and for replay, and does not count against a turn's time limit.
//! - A voter that has come no nearer to a base for 30 s is replaced, if another host is in range. It is also allowed the time
//!   that other sessions' bases should take on its links. So is any member whose fetches have failed for 5 s. Either is
//!   passed over for two minutes, or until no other host is left. It is also tried again if the source sets before then, and
//!   has no successor that stays 10 s longer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::follower_tracker::{Follower, FollowerTracker, SAFE_BASES};
use super::placement::Placement;
use crate::context::Context;
use crate::member::Member;
use crate::timing::OFFER_USED_WITHIN;
use crate::wire::{PeerBody, Welcome};
use crate::{Crew, Exclusion, HOT, HostId, Index, MemberId, Time};

const MAX_LEARNERS: usize = 3;
const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A host that has not answered an invitation by then is passed over.
const ANSWER_WITHIN: Duration = Duration::from_millis(700);
/// Changes that are not urgent wait for this long after a fence, while clients switch to the new source.
const SETTLE: Duration = Duration::from_millis(600);
/// How long a source that is out of range puts off changes for a voter that is about to be able to take over, beside the
/// round trip in which that voter learns of the commit and reports.
const HOT_VOTER_WITHIN: Duration = Duration::from_millis(150);
/// How long a learner that is no longer advised is kept. The advice may change back, and removing the learner
/// wastes the part of its base that has been sent.
const KEEP_UNWANTED_FOR: Duration = Duration::from_secs(2);

/// A host with less of its window left would not be handed the session.
const LONG_ENOUGH_TO_SERVE: Duration = Duration::from_millis(600);

struct Invitation {
    since: Time,
    accepted: Option<MemberId>,
}

pub(super) struct MembershipManager {
    invitations: BTreeMap<HostId, Invitation>,
    /// The learners that the advice does not include.
    spare_since: BTreeMap<MemberId, Time>,
    resend_at: Time,
    settled_at: Time,
    hot_voter_due: Option<Time>,
}

impl MembershipManager {
    pub fn new(now: Time) -> Self {
        Self {
            invitations: BTreeMap::new(),
            spare_since: BTreeMap::new(),
            resend_at: now,
            settled_at: now + SETTLE,
            hot_voter_due: None,
        }
    }

    pub fn on_accept(&mut self, member: MemberId) {
        self.invitations.entry(member.host()).and_modify(|invitation| invitation.accepted = Some(member));
    }

    /// Returns whether the host had been invited.
    pub fn on_decline(&mut self, host: HostId) -> bool {
        self.invitations.remove(&host).is_some()
    }

    /// Sends the invitations that are due, and returns the crew to propose now, if any.
    pub fn next_crew(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        tracker: &mut FollowerTracker,
        placement: &mut Placement,
    ) -> Option<Crew> {
        let now = ctx.now;
        if !member.consensus.can_change_crew(now) || !placement.has_advice() {
            return None;
        }
        tracker.observe(now, &member.consensus);
        let crew = member.consensus.crew().clone();
        if crew.is_joint() {
            for (gone, _) in tracker.iter().filter(|(m, f)| !crew.voters.contains(m) && f.is_missing(now)) {
                placement.exclude(ctx, gone.host(), Exclusion::Silent);
            }
            return Some(Crew { outgoing: Vec::new(), ..crew });
        }

        let settling = now < self.settled_at
            && !placement.is_losing_majority(ctx, &crew, tracker)
            && placement.early_cause(ctx).is_none()
            && placement.is_in_range(ctx.host.id, now);
        if settling && !tracker.iter().any(|(_, follower)| follower.is_lost(now)) {
            return None;
        }
        if self.awaits_hot_voter(ctx, &crew, tracker, placement) {
            return None;
        }
        let wanted = wanted_hosts(member, tracker, placement);
        // A host that will be wanted soon is seeded as a learner, and does not vote until then.
        let expected: Vec<_> = wanted.iter().chain(placement.upcoming()).copied().collect();
        self.invite(ctx, member, tracker, placement, &expected);
        let next = swap(ctx, member, tracker, placement, &wanted)
            .or_else(|| self.remove_learner(ctx, &crew, tracker, placement, &expected))
            .or_else(|| self.add_learner(&crew, &expected))?;
        self.resend_at = now;
        Some(next)
    }

    /// No fence can be sent during a change, which takes several round trips. A voter whose log has only just caught
    /// up with an election's winner counts as hot a moment later, so it is waited for, once.
    fn awaits_hot_voter(
        &mut self,
        ctx: &Context,
        crew: &Crew,
        tracker: &FollowerTracker,
        placement: &Placement,
    ) -> bool {
        let now = ctx.now;
        let could_serve = |&(voter, follower): &(MemberId, &Follower)| {
            crew.voters.contains(&voter)
                && placement.is_in_range(voter.host(), now)
                && follower.current(now).is_some_and(|report| report.lag.is_some_and(|lag| lag <= HOT))
        };
        let round_trip = tracker.iter().filter(could_serve).map(|(_, it)| it.round_trip()).min();
        !placement.is_in_range(ctx.host.id, now)
            && round_trip
                .is_some_and(|it| now < *self.hot_voter_due.get_or_insert(now + HOT_VOTER_WITHIN + it))
    }

    fn invite(
        &mut self,
        ctx: &mut Context,
        member: &Member,
        tracker: &FollowerTracker,
        placement: &mut Placement,
        wanted: &[HostId],
    ) {
        let now = ctx.now;
        let is_member =
            |host: HostId| tracker.iter().any(|(m, follower)| m.host() == host && !follower.is_dead());
        // A host that waits for its base is not sent the log either, unless its vote is needed.
        let replacement = placement.replacement(ctx, member.consensus.crew(), tracker);
        let is_staggered =
            |host| placement.staggers_invitation(now, host) && !self.invitations.contains_key(&host);
        let can_wait = |host| (placement.must_wait(host) || is_staggered(host)) && Some(host) != replacement;
        let missing: Vec<_> =
            wanted.iter().copied().filter(|&host| !is_member(host) && !can_wait(host)).collect();
        self.invitations.retain(|&host, invitation| {
            let answer_within = ANSWER_WITHIN + ctx.host.delays.grace(now);
            let limit = if invitation.accepted.is_some() { OFFER_USED_WITHIN } else { answer_within };
            let expired = now.since(invitation.since) > limit;
            if expired && invitation.accepted.is_none() {
                placement.exclude(ctx, host, Exclusion::Silent);
            }
            !expired && missing.contains(&host)
        });
        let is_uninvited =
            |host: &HostId| !self.invitations.contains_key(host) && !placement.is_excluded(*host);
        if now < self.resend_at && !missing.iter().any(is_uninvited) {
            return;
        }
        self.resend_at = now + RESEND_INTERVAL;
        self.welcome(ctx, member, tracker);

        // An invitation makes a former member give up its identity. Its vote is needed until the voters know of its
        // removal, so wait for that.
        let crew = member.consensus.crew();
        let voters =
            tracker.iter().filter(|(voter, follower)| crew.voters.contains(voter) && !follower.is_lost(now));
        if !voters
            .into_iter()
            .all(|(_, follower)| follower.report.as_ref().is_some_and(|r| r.crew >= crew.since))
        {
            self.resend_at = now;
            return;
        }
        // A lost member is replaced without waiting to hear how fast its replacement is.
        let can_wait = !tracker.iter().any(|(_, follower)| follower.is_lost(now));
        for &host in missing.iter().filter(|&&host| !placement.is_excluded(host)) {
            if can_wait && placement.is_unmeasured(host) {
                self.resend_at = now + RESEND_INTERVAL / 10;
                continue;
            }
            self.invitations.entry(host).or_insert(Invitation { since: now, accepted: None });
        }
        let unanswered = self.invitations.iter().filter(|(_, invitation)| invitation.accepted.is_none());
        // A silent host is asked too, member or not. That is how we learn that it is back, even with an empty disk.
        let silent = tracker.iter().filter(|(_, follower)| follower.is_missing(now));
        let silent = silent.map(|(member, _)| member.host()).chain(placement.awaited());
        for host in unanswered.map(|(&host, _)| host).chain(silent) {
            ctx.send(host, PeerBody::Invite { needs: member.needs(), crew: Box::new(crew.clone()) });
        }
    }

    /// Tells members that have never been heard from that they are members, and where to start.
    fn welcome(&self, ctx: &mut Context, member: &Member, tracker: &FollowerTracker) {
        let consensus = &member.consensus;
        let outline = &consensus.log().outline;
        // The newcomer may soon be the second disk for new entries, so its log must join on to
        // the logs of those who hold the bases.
        let holders =
            tracker.iter().filter(|(_, follower)| follower.has_base() && !follower.is_lost(ctx.now));
        let start = holders.map(|(_, follower)| follower.matched).fold(consensus.applied(), Index::min);
        // No base can be cut during a turn, or without a copy. Any newcomer may have to replace a lost voter, and must
        // then be able to use one that is on a disk already.
        let is_held_up = member.has_long_turns(ctx.now) || member.lacks_memory;
        let stored = tracker.bases(member).into_iter().map(|(_, base)| base).filter(|_| is_held_up);
        let start = stored.fold(start, Index::min);
        let start = outline.position(start).unwrap_or(outline.start);
        let lacks_base = tracker.base_holders(member).is_empty();
        for (newcomer, _) in
            tracker.iter().filter(|(_, follower)| follower.report.is_none() && !follower.is_dead())
        {
            let (spec, crew) = (consensus.spec.clone(), consensus.crew().clone());
            let welcome = Welcome {
                member: newcomer,
                spec,
                crew,
                start,
                continues_from: outline.start.index,
                lacks_base,
            };
            ctx.send(newcomer.host(), PeerBody::Welcome(Box::new(welcome)));
        }
    }

    fn remove_learner(
        &mut self,
        ctx: &mut Context,
        crew: &Crew,
        tracker: &FollowerTracker,
        placement: &mut Placement,
        wanted: &[HostId],
    ) -> Option<Crew> {
        let now = ctx.now;
        // While clients wait, whichever host in range is hot first will serve, whatever the advice.
        let is_out_of_range = !placement.is_in_range(ctx.host.id, now);
        let is_of_use =
            |host| wanted.contains(&host) || (is_out_of_range && placement.is_in_range(host, now));
        let spare = crew.learners.iter().filter(|learner| !is_of_use(learner.host()));
        self.spare_since = spare.map(|&it| (it, self.spare_since.get(&it).copied().unwrap_or(now))).collect();

        let blocks_invitation = crew.learners.len() >= MAX_LEARNERS && !self.invitations.is_empty();
        let has_waited_enough = |learner: &MemberId| {
            let must_go = blocks_invitation || placement.is_excluded(learner.host());
            self.spare_since
                .get(learner)
                .is_some_and(|&since| must_go || now.since(since) > KEEP_UNWANTED_FOR)
        };
        let useless = |(member, follower): &(MemberId, &Follower)| {
            crew.learners.contains(member) && (follower.is_lost(now) || has_waited_enough(member))
        };
        let (learner, follower) = tracker.iter().find(useless)?;
        if follower.is_missing(now) {
            placement.exclude(ctx, learner.host(), Exclusion::Silent);
        }
        let mut next = crew.clone();
        next.learners.retain(|&member| member != learner);
        Some(next)
    }

    /// Each takes a commit, so the most needed goes first.
    fn add_learner(&mut self, crew: &Crew, wanted: &[HostId]) -> Option<Crew> {
        let is_new = |member: &MemberId| !crew.contains(*member) && crew.learners.len() < MAX_LEARNERS;
        let learner = wanted.iter().filter_map(|host| self.invitations.get(host)?.accepted).find(is_new)?;
        self.invitations.remove(&learner.host());
        let mut next = crew.clone();
        next.learners.push(learner);
        Some(next)
    }
}

/// The advised hosts. While bases are scarce, also those of voters that have restarted, since
/// theirs may be the only ones left.
fn wanted_hosts(member: &Member, tracker: &FollowerTracker, placement: &Placement) -> Vec<HostId> {
    let scarce = tracker.base_holders(member).len() < SAFE_BASES;
    let voters = &member.consensus.crew().voters;
    let restarted =
        tracker.iter().filter(|(voter, follower)| scarce && voters.contains(voter) && follower.is_dead());
    placement.wanted().iter().copied().chain(restarted.map(|(voter, _)| voter.host())).collect()
}

fn swap(
    ctx: &Context,
    member: &Member,
    tracker: &FollowerTracker,
    placement: &Placement,
    wanted: &[HostId],
) -> Option<Crew> {
    let (now, crew, holders) = (ctx.now, member.consensus.crew(), tracker.base_holders(member));
    let is_losing_majority = placement.is_losing_majority(ctx, crew, tracker);
    let wanted = |member: MemberId| wanted.contains(&member.host());
    let voters = || tracker.iter().filter(|(voter, _)| crew.voters.contains(voter));
    // Otherwise a voter that is alive could be removed beside one that has died and is not yet known to have.
    let others_answer = |leaving| {
        voters().all(|(it, follower)| {
            it == leaving || (follower.current(now).is_some() && !follower.is_lost(now))
        })
    };
    let can_serve = |it: MemberId, follower: &Follower| {
        follower.is_hot(now) && follower.has_base() && placement.window(it.host(), now) > LONG_ENOUGH_TO_SERVE
    };
    // While clients wait, whichever host in range is hot first will serve, whatever the advice.
    let clients_wait =
        !placement.is_in_range(ctx.host.id, now) && !voters().any(|(it, follower)| can_serve(it, follower));
    let ends_the_wait = |it: MemberId, follower: &Follower| {
        clients_wait && can_serve(it, follower) && !placement.is_excluded(it.host())
    };
    let learners = tracker.iter().filter(|&(it, follower)| {
        crew.learners.contains(&it)
            && (wanted(it) || ends_the_wait(it, follower))
            && follower.is_streaming(now)
            && follower.current(now).is_some()
    });
    let (learner, voter) = learners.into_iter().find_map(|(learner, seeded)| {
        // A recovery asks only the voters' hosts, so the bases must stay among them.
        let bases_without = |voter| {
            holders.iter().filter(|&&holder| holder != voter).count() + usize::from(seeded.has_base())
        };
        let is_last_resort = seeded.is_too_slow(now) && !placement.is_excluded(learner.host());
        let saves_majority = is_losing_majority && !placement.is_leaving(learner.host());
        // The advice counts on every member, but only a voter can stand by.
        let is_staggered = placement.staggers_vote(now, learner.host())
            && (!can_serve(learner, seeded) || voters().any(|(it, follower)| can_serve(it, follower)));
        // Lower goes first. No two voters may share a host, so its own former self leads.
        let priority = |(voter, follower): (MemberId, &Follower)| match () {
            () if voter.host() == learner.host() => Some((0, voter)),
            () if member.consensus.has_open_objection(now) => None,
            () if seeded.has_base() && tracker.is_contested(now, &member.consensus) => None,
            () if bases_without(voter) < SAFE_BASES || !others_answer(voter) => None,
            () if follower.is_lost(now) => Some((1, voter)),
            () if saves_majority && placement.is_leaving(voter.host()) => Some((2, voter)),
            () if wanted(voter) && ends_the_wait(learner, seeded) => {
                placement.window(voter.host(), now).is_zero().then_some((5, voter))
            }
            () if wanted(voter) || !seeded.has_base() || !seeded.keeps_up(now) => None,
            () if follower.is_draining(now) && is_last_resort => Some((1, voter)),
            () if !follower.has_base() => Some((2, voter)),
            // A base may be many seconds old when it arrives, and a slow host may never make that up.
            () if !follower.is_hot(now) => seeded.has_caught_up_once().then_some((2, voter)),
            () if !seeded.is_hot(now) || is_staggered => None,
            () if placement.window(voter.host(), now).is_zero() => Some((3, voter)),
            () => Some((4, voter)),
        };
        Some((learner, voters().filter_map(priority).min()?.1))
    })?;
    Some(crew.swapping(voter, learner))
}
