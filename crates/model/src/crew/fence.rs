//! The fence: an election with one enclosed vote, which also releases the old term's tail.

use super::raft::{begin_leadership, propose, release};
use super::state::{Content, HostId, Role, Term, World, in_force};
use super::{CrewModel, Enabled, Flaw, require, spend};

pub fn send(model: &CrewModel, world: &mut World, by: HostId, to: HostId) -> Enabled {
    spend(&mut world.left.fences)?;
    let (source, successor) = (world.host(by), world.identity(to));
    let (crew, term, synced) = (source.crew(), source.term, source.synced);
    require(by != to && crew.all().meets(successor))?;
    // Source and successor must be a quorum of every crew that can be in force.
    let steady = !crew.is_joint() && crew.all().count() == 3 && !source.has_pending_change();
    let pair = successor.with(world.identity(by));
    let ending = crew.is_joint() && source.has_pending_change() && crew.has_quorum(pair);
    require(steady && world.host(to).crew() == crew || ending || model.has(Flaw::FenceWhileChanging))?;

    let leadership = world.leadership(by, term)?;
    require(synced.max(leadership.commit) == leadership.log.len() || model.has(Flaw::FenceUnsynced))?;
    leadership.fenced_to = Some(successor);
    let source = world.host_mut(by);
    source.role = Role::Follower;
    if !model.has(Flaw::FenceWithoutVote) {
        (source.term, source.vote) = (term + 1, Some(to));
    }
    Some(())
}

/// The entries that travel with a fence are an ordinary append, which comes first.
pub fn take(model: &CrewModel, world: &mut World, by: HostId, from: HostId, term: Term) -> Enabled {
    let me = world.identity(by);
    let leadership = world.leadership(from, term)?;
    require(leadership.fenced_to == Some(me))?;
    let fenced = leadership.log.clone();

    let successor = world.host_mut(by);
    let late = successor.term == term + 1 && model.has(Flaw::TakeFenceInLaterTerm);
    require(successor.role == Role::Follower && (successor.term == term || late))?;
    require(successor.log == fenced || model.has(Flaw::TakeFenceEarly))?;
    require(successor.synced == successor.log.len())?;
    (successor.term, successor.vote) = (term + 1, Some(by));
    successor.applied = in_force(&successor.log, successor.log.len());
    begin_leadership(world, by, 0);
    release(model, world, fenced);
    propose(world, by, Content::Turn)
}
