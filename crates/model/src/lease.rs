//! Leases among three members, in true time.
//!
//! Every duration counts down by one at each tick, so the model needs no clock and runs for ever in
//! finitely many states. Logs are left out: any member may win any election.

use stateright::{Model, Property};

const LEASE: u8 = 3;
const MEMBERS: usize = 3;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The winner of an election ignores the promise that came with the vote.
    IgnoreVotersPromise,
    /// The winner ignores the promise that it made itself.
    IgnoreOwnPromise,
    /// The fence does not pass on what is left of the source's wait.
    FenceDropsWait,
    /// The successor's lease counts from the fence's arrival, not from its own echoed stamp.
    LeaseFromArrival,
    /// The source gives the successor a lease without promising anything.
    FenceWithoutPromise,
    /// The source uses up its lease after the fence.
    EmitAfterFence,
}

/// The model. Member 0 leads in term 1 when it begins.
#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    pub last_term: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    term: u8,
    candidate: bool,
    /// The term in which it believes that it may emit.
    leads: Option<u8>,
    promise: u8,
    wait: u8,
    lease: u8,
    /// The promise enclosed with a vote on its way here. It does not shrink in flight.
    vote: Option<u8>,
    fence: Option<Fence>,
}

/// A fence on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fence {
    term: u8,
    wait: u8,
    /// What is left of a lease that began at the echoed stamp.
    lease: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    members: [Member; MEMBERS],
    newest_emitter: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    /// A heartbeat and its answer in no time. Delay would shorten the lease and lengthen the promise.
    Renew {
        leader: usize,
        follower: usize,
    },
    Campaign(usize),
    Vote {
        by: usize,
        candidate: usize,
    },
    Win(usize),
    Fence {
        by: usize,
        to: usize,
    },
    TakeFence(usize),
}

impl Member {
    fn emits(&self) -> Option<u8> {
        self.leads.filter(|_| self.wait == 0 && self.lease > 0)
    }

    /// Forgets everything about the last term but its promise.
    fn enter(&mut self, term: u8) {
        *self = Member { term, promise: self.promise, ..Member::default() };
    }

    fn tick(&mut self) {
        let in_flight = self.fence.as_mut().map(|fence| &mut fence.lease);
        for left in [&mut self.promise, &mut self.wait, &mut self.lease].into_iter().chain(in_flight) {
            *left = left.saturating_sub(1);
        }
    }
}

impl LeaseModel {
    /// The value that the rules give, or the one that a flaw gives.
    fn unless(&self, flaw: Flaw, sound: u8, flawed: u8) -> u8 {
        if self.flaw == Some(flaw) { flawed } else { sound }
    }

    fn take(&self, members: &mut [Member; MEMBERS], step: Step) -> Option<()> {
        match step {
            Step::Tick => members.iter_mut().for_each(Member::tick),
            Step::Renew { leader, follower } => {
                let term = members[leader].leads.filter(|&term| term >= members[follower].term)?;
                if members[follower].term < term || members[follower].candidate {
                    members[follower].enter(term);
                }
                (members[follower].promise, members[leader].lease) = (LEASE, LEASE);
            }
            Step::Campaign(by) => {
                let term = Some(members[by].term + 1).filter(|&term| term <= self.last_term)?;
                members[by].enter(term);
                members[by].candidate = true;
            }
            Step::Vote { by, candidate } => {
                let term = members[candidate].term;
                (members[candidate].candidate && members[by].term < term).then_some(())?;
                members[by].enter(term);
                // The first vote to arrive decides, so the worst case is the shorter promise.
                let promise = members[by].promise;
                members[candidate].vote = Some(members[candidate].vote.map_or(promise, |v| v.min(promise)));
            }
            Step::Win(by) => {
                let winner = &mut members[by];
                let theirs = self.unless(Flaw::IgnoreVotersPromise, winner.vote.take()?, 0);
                winner.wait = theirs.max(self.unless(Flaw::IgnoreOwnPromise, winner.promise, 0));
                (winner.candidate, winner.leads) = (false, Some(winner.term));
            }
            Step::Fence { by, to } => {
                let source = members[by];
                let term = source.leads.filter(|&term| term < self.last_term && term == members[to].term)?;
                let wait = self.unless(Flaw::FenceDropsWait, source.wait, 0);
                members[to].fence = Some(Fence { term, wait, lease: LEASE });
                members[by].enter(term + 1);
                members[by].promise = self.unless(Flaw::FenceWithoutPromise, LEASE, source.promise);
                if self.flaw == Some(Flaw::EmitAfterFence) {
                    (members[by].leads, members[by].lease) = (source.emits(), source.lease);
                }
            }
            Step::TakeFence(by) => {
                let successor = &mut members[by];
                let fence = successor.fence?;
                successor.enter(fence.term + 1);
                (successor.leads, successor.wait) = (Some(successor.term), fence.wait);
                successor.lease = self.unless(Flaw::LeaseFromArrival, fence.lease, LEASE);
            }
        }
        Some(())
    }
}

impl Model for LeaseModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::default();
        world.members.iter_mut().for_each(|member| member.enter(1));
        world.members[0].leads = Some(1);
        vec![world]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Tick);
        for by in 0..MEMBERS {
            steps.extend([Step::Campaign(by), Step::Win(by), Step::TakeFence(by)]);
            for to in (0..MEMBERS).filter(|&to| to != by) {
                let renew = Step::Renew { leader: by, follower: to };
                steps.extend([renew, Step::Vote { by, candidate: to }, Step::Fence { by, to }]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next.members, step)?;
        next.newest_emitter =
            next.members.iter().filter_map(Member::emits).fold(next.newest_emitter, u8::max);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one emitter", |_, world| {
                let mut terms = world.members.iter().filter_map(Member::emits);
                terms.next().is_none_or(|term| term == world.newest_emitter) && terms.next().is_none()
            }),
            Property::<Self>::sometimes("the last term emits", |model, world| {
                world.newest_emitter == model.last_term
            }),
        ]
    }
}
