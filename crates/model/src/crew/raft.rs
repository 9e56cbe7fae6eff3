//! Raft as the `raft` crate does it: a change of crew takes effect when it is known to be committed.

use super::state::{Ballot, Content, Crew, Entry, HostId, Leadership, Members, Role, Term, World};
use super::state::{end, in_force};
use super::{CrewModel, Enabled, Flaw, require, spend};

pub fn begin_leadership(world: &mut World, leader: HostId, commit: usize) {
    let host = world.host_mut(leader);
    host.role = Role::Leader;
    let (term, log) = (host.term, host.log.clone());
    let holders = vec![Members::default(); log.len()];
    world.leaderships.retain(|leadership| (leadership.leader, leadership.term) != (leader, term));
    world.leaderships.push(Leadership { term, leader, log, commit, holders, fenced_to: None });
}

/// A leader sends an entry without waiting for its own disk.
pub fn propose(world: &mut World, leader: HostId, content: Content) -> Enabled {
    let host = world.host_mut(leader);
    let entry = Entry { term: host.term, author: leader, content };
    host.log.push(entry);
    let leadership = world.leadership(leader, entry.term)?;
    leadership.log.push(entry);
    leadership.holders.push(Members::default());
    Some(())
}

pub fn run_turn(world: &mut World, by: HostId) -> Enabled {
    spend(&mut world.left.turns)?;
    propose(world, by, Content::Turn)
}

pub fn sync(world: &mut World, by: HostId) -> Enabled {
    let host = world.host_mut(by);
    host.synced = host.log.len();
    Some(())
}

/// Receiving, syncing and acknowledging are one step: to a follower that crashes before its sync, the
/// entries never came.
pub fn append(
    model: &CrewModel,
    world: &mut World,
    by: HostId,
    (from, term): (HostId, Term),
    upto: usize,
    learns_commit: bool,
) -> Enabled {
    let me = world.identity(by);
    let leadership = world.leadership(from, term)?;
    // The leader ignores an acknowledgement of less than it has committed or written itself.
    for (i, holders) in leadership.holders[..upto].iter_mut().enumerate().skip(leadership.commit) {
        if leadership.log[i].term == term {
            *holders = holders.with(me);
        }
    }
    let sent = leadership.log[..upto].to_vec();
    let commit = if learns_commit { leadership.commit.min(upto) } else { 0 };

    let host = world.host_mut(by);
    if host.term < term {
        (host.term, host.vote) = (term, Some(from));
    }
    if !host.log.starts_with(&sent) {
        let shared = host.log.iter().zip(&sent).take_while(|(ours, theirs)| ours == theirs).count();
        (host.log, host.synced, host.applied) = (sent, host.synced.min(shared), host.applied.min(shared));
    }
    if !model.has(Flaw::AcknowledgeUnsynced) {
        host.synced = host.log.len();
    }
    host.applied = in_force(&host.log, host.applied.max(commit));
    if host.role != Role::Pledged || host.crew().all().meets(me) {
        host.role = Role::Follower;
    }
    Some(())
}

pub fn commit(model: &CrewModel, world: &mut World, by: HostId, upto: usize) -> Enabled {
    let (me, host) = (world.identity(by), world.host(by));
    let (crew, term, own_copy) = (host.crew(), host.term, host.synced >= upto);
    let leadership = world.leadership(by, term)?;
    require(upto > leadership.commit && leadership.log[upto - 1].term == term)?;
    let holders = leadership.holders[upto - 1];
    require(crew.has_quorum(if own_copy { holders.with(me) } else { holders }))?;
    leadership.commit = upto;
    leadership.holders[..upto].fill(Members::default());
    let history = leadership.log[..upto].to_vec();

    let host = world.host_mut(by);
    host.applied = in_force(&host.log, upto);
    if !host.crew().all().meets(me) {
        host.role = Role::Follower;
    }
    release(model, world, history);
    Some(())
}

/// Shows a history to the clients. After a crew has been re-formed, they first confirm that it holds all they saw.
pub fn release(model: &CrewModel, world: &mut World, history: Vec<Entry>) {
    if history.starts_with(&world.released) {
        world.released = history;
    } else if !world.released.starts_with(&history) {
        let unconfirmed =
            |entry: &Entry| matches!(entry.content, Content::Founding(_)) && !world.released.contains(entry);
        let trusted = |entry: &Entry| world.trusted.contains(&(entry.term, entry.author));
        if history.iter().any(|entry| unconfirmed(entry) && !trusted(entry))
            && !model.has(Flaw::SkipConfirmation)
        {
            world.refused = true;
        } else {
            world.diverged = true;
        }
    }
}

/// Anyone may time out at any moment, so pre-votes and quorum checks could only remove behaviours.
pub fn campaign(world: &mut World, by: HostId) -> Enabled {
    spend(&mut world.left.elections)?;
    let me = world.identity(by);
    let host = world.host_mut(by);
    let crew = host.crew();
    require(matches!(host.role, Role::Follower | Role::Leader) && crew.all().meets(me))?;
    require(host.synced == host.log.len())?;
    (host.role, host.term, host.vote) = (Role::Follower, host.term + 1, Some(by));
    let ballot =
        Ballot { term: host.term, candidate: by, end: end(&host.log), crew, founding: false, votes: me };
    world.ballots.push(ballot);
    Some(())
}

pub fn vote(world: &mut World, by: HostId, candidate: HostId, term: Term) -> Enabled {
    let me = world.identity(by);
    let ballot = world.ballot(candidate, term)?;
    ballot.votes = ballot.votes.with(me);
    let ballot = *ballot;

    let host = world.host_mut(by);
    // An identity may vote for only one re-formed crew.
    require(ballot.founding == (host.role == Role::Recovered))?;
    require(host.term < term || host.vote.is_none_or(|vote| vote == candidate))?;
    require(ballot.end >= end(&host.log))?;
    host.role = match host.role {
        Role::Recovered | Role::Pledged => Role::Pledged,
        Role::Follower | Role::Leader => Role::Follower,
    };
    (host.term, host.vote, host.survey, host.tombstone) = (term, Some(candidate), None, None);
    Some(())
}

pub fn win(model: &CrewModel, world: &mut World, by: HostId) -> Enabled {
    let (me, host) = (world.identity(by), world.host(by));
    let (term, log_end) = (host.term, end(&host.log));
    require(host.role != Role::Recovered)?;
    let ballot = *world.ballot(by, term)?;
    require(ballot.votes.meets(me) && ballot.end == log_end && ballot.crew.has_quorum(ballot.votes))?;
    require(!ballot.founding || ballot.votes == ballot.crew.all() || model.has(Flaw::FoundByMajority))?;
    if !ballot.founding || !model.has(Flaw::FoundByMajority) {
        world.ballots.retain(|other| *other != ballot);
    }
    begin_leadership(world, by, 0);
    propose(world, by, if ballot.founding { Content::Founding(ballot.crew) } else { Content::Turn })?;
    let host = world.host_mut(by);
    host.applied = in_force(&host.log, host.applied);
    Some(())
}

/// The crew, if the leader may change it: nothing is pending, and it has committed in its own term.
fn changeable(world: &mut World, by: HostId) -> Option<Crew> {
    let host = world.host(by);
    let (crew, term) = (host.crew(), host.term);
    require(!host.has_pending_change())?;
    let leadership = world.leadership(by, term)?;
    require(end(&leadership.log[..leadership.commit]).term == term)?;
    Some(crew)
}

/// The newcomers are promoted without having caught up, which only adds behaviours.
pub fn swap(world: &mut World, by: HostId, pairs: &[(HostId, HostId)]) -> Enabled {
    let (old, term) = (changeable(world, by)?, world.host(by).term);
    require(!old.is_joint())?;
    let mut incoming = old.incoming;
    for &(out, into) in pairs {
        require(out == into || !incoming.meets(Members::on(into)))?;
        incoming = incoming.without(Members::on(out)).with(world.identity(into));
        let joiner = world.host_mut(into);
        // A recovered replica does not let a deposed leader overwrite what a later one gave it.
        require(joiner.role == Role::Recovered && end(&joiner.log).term <= term)?;
        (joiner.role, joiner.term, joiner.vote) = (Role::Follower, term, Some(by));
        (joiner.survey, joiner.tombstone) = (None, None);
    }
    propose(world, by, Content::Change(Crew { incoming, outgoing: old.incoming }))
}

pub fn leave_joint(world: &mut World, by: HostId) -> Enabled {
    let joint = changeable(world, by)?;
    propose(world, by, Content::Change(Crew::simple(joint.incoming)))
}
