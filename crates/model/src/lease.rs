//! Leases in true time, with promises of two lengths, through elections, fences and the swap of a voter.
//!
//! Every duration counts down by one at each tick, so the model needs no clock and runs for ever in
//! finitely many states. The only entries in a log are its changes of crew.

use stateright::{Model, Property};

use crate::require;

const SHORT: u8 = 1;
const MEMBERS: usize = 4;
/// The two halves of each crew in turn, with a bit for each member. Member 3 takes the place of member 2.
const CREWS: [[u8; 2]; 3] = [[0b0111, 0b0111], [0b0111, 0b1011], [0b1011, 0b1011]];
const JOINT: u8 = 1;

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
    /// A short promise replaces what is left of a long one.
    ShortenPromise,
    /// A leader that has begun to ask for long promises counts the answer to a short request as one.
    LengthenEarly,
    /// A winner that asks for short promises waits for no longer one.
    CapTheWait,
    /// A vote carries the voter's promise and not its wait, although a fence has turned the one into the other.
    VoteDropsWait,
    /// The crew changes while an earlier lease may run.
    ChangeWhileWaiting,
    /// In a joint crew, the incoming half is enough for a lease.
    LeaseFromOneHalf,
}

/// The model. One of the first three members leads in term 1 when it begins.
#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    pub last_term: u8,
    /// The lengths that a promise can have, in ticks: in the first term, and in later ones.
    pub lengths: [&'static [u8]; 2],
    /// An election is one step, which leaves far fewer states. One that takes time or fails only makes members wait or stop.
    pub elects_at_once: bool,
    pub swaps_a_voter: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    term: u8,
    /// For a candidate, the members that have voted for it.
    votes: u8,
    /// The term in which it believes that it may emit.
    leads: Option<u8>,
    promise: u8,
    wait: u8,
    /// What is left of the lease that each follower's answer supports.
    echoes: [u8; MEMBERS],
    /// The crew that it knows to be committed, and the newest in its log.
    crew: u8,
    logged: u8,
    fence: Option<Fence>,
}

/// A fence on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fence {
    from: u8,
    wait: u8,
    /// What is left of a lease that began at the echoed stamp.
    lease: u8,
    crew: u8,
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
        length: u8,
    },
    Campaign(usize),
    /// It arrives at once. Delay would lengthen the winner's wait.
    Vote {
        by: usize,
        candidate: usize,
    },
    Win(usize),
    /// Those three together, with a bit for each voter.
    Elect {
        by: usize,
        voters: u8,
    },
    Fence {
        by: usize,
        to: usize,
        length: u8,
    },
    TakeFence(usize),
    ProposeCrew(usize),
    CommitCrew(usize),
}

fn is_majority(halves: &[u8], members: u8) -> bool {
    halves.iter().all(|half| (half & members).count_ones() >= 2)
}

fn those(holds: impl Fn(usize) -> bool) -> u8 {
    (0..MEMBERS).filter(|&it| holds(it)).map(|it| 1 << it).sum()
}

impl Member {
    fn halves(&self) -> &'static [u8] {
        &CREWS[usize::from(self.crew)]
    }

    fn enter(&mut self, term: u8) {
        let Self { promise, wait, crew, logged, .. } = *self;
        *self = Self { term, promise, wait, crew, logged, ..Self::default() };
    }

    /// States that differ only in this behave alike.
    fn forget_what_cannot_matter(&mut self) {
        if self.crew > JOINT {
            self.echoes[2] = 0;
        }
    }

    fn tick(&mut self) {
        let in_flight = self.fence.as_mut().map(|fence| &mut fence.lease);
        for left in [&mut self.promise, &mut self.wait].into_iter().chain(&mut self.echoes).chain(in_flight) {
            *left = left.saturating_sub(1);
        }
    }
}

impl LeaseModel {
    /// The value that the rules give, or the one that a flaw gives.
    fn unless<T>(&self, flaw: Flaw, sound: T, flawed: T) -> T {
        if self.flaw == Some(flaw) { flawed } else { sound }
    }

    fn emitters(&self, world: &World) -> impl Iterator<Item = u8> {
        world.members.iter().enumerate().filter_map(move |(me, member)| {
            let halves = self.unless(Flaw::LeaseFromOneHalf, member.halves(), &member.halves()[1..]);
            let has_lease = || is_majority(halves, those(|it| it == me || member.echoes[it] > 0));
            member.leads.filter(|_| member.wait == 0 && has_lease())
        })
    }

    fn take(&self, members: &mut [Member; MEMBERS], step: Step) -> Option<()> {
        match step {
            Step::Tick => members.iter_mut().for_each(Member::tick),
            Step::Renew { leader, follower, length } => {
                let (source, member) = (members[leader], &mut members[follower]);
                let term = source.leads.filter(|&term| term >= member.term)?;
                if member.term < term || member.votes != 0 {
                    member.enter(term);
                }
                member.promise = self.unless(Flaw::ShortenPromise, member.promise.max(length), length);
                (member.crew, member.logged) = (member.crew.max(source.crew), source.logged);
                let echo = &mut members[leader].echoes[follower];
                *echo = self.unless(Flaw::LengthenEarly, length, length + 1).max(*echo);
            }
            Step::Campaign(by) => {
                let member = &mut members[by];
                require(
                    member.term < self.last_term && member.halves().iter().any(|half| half >> by & 1 == 1),
                )?;
                member.enter(member.term + 1);
                member.votes = 1 << by;
            }
            Step::Vote { by, candidate } => {
                let (Member { term, votes, logged, .. }, voter) = (members[candidate], &mut members[by]);
                require(votes != 0 && voter.term < term && voter.logged <= logged)?;
                voter.enter(term);
                let left = self.unless(Flaw::VoteDropsWait, voter.promise.max(voter.wait), voter.promise);
                let left = self.unless(Flaw::CapTheWait, left, left.min(SHORT));
                let candidate = &mut members[candidate];
                candidate.wait = candidate.wait.max(self.unless(Flaw::IgnoreVotersPromise, left, 0));
                candidate.votes |= 1 << by;
            }
            Step::Win(by) => {
                let winner = &mut members[by];
                require(is_majority(winner.halves(), winner.votes))?;
                winner.wait = winner.wait.max(self.unless(Flaw::IgnoreOwnPromise, winner.promise, 0));
                (winner.votes, winner.leads) = (0, Some(winner.term));
            }
            Step::Elect { by: candidate, voters } => {
                let mut voters = (0..MEMBERS).filter(|it| voters >> it & 1 == 1);
                members[candidate].term =
                    voters.clone().map(|it| members[it].term).fold(members[candidate].term, u8::max);
                self.take(members, Step::Campaign(candidate))?;
                voters.try_for_each(|by| self.take(members, Step::Vote { by, candidate }))?;
                self.take(members, Step::Win(candidate))?;
            }
            Step::Fence { by, to, length } => {
                let source = members[by];
                let term = source.leads.filter(|&term| term < self.last_term && term == members[to].term)?;
                // A joint crew is fenced only with the entry that ends it.
                let is_ready = source.logged == source.crew + u8::from(source.crew == JOINT);
                require(is_ready && is_majority(source.halves(), 1 << by | 1 << to))?;
                let wait = self.unless(Flaw::FenceDropsWait, source.wait, 0);
                members[to].fence = Some(Fence { from: by as u8, wait, lease: length, crew: source.logged });
                members[by].enter(term + 1);
                members[by].promise = source.promise.max(self.unless(Flaw::FenceWithoutPromise, length, 0));
                if self.flaw == Some(Flaw::EmitAfterFence) {
                    (members[by].leads, members[by].echoes) = (source.leads, source.echoes);
                }
            }
            Step::TakeFence(by) => {
                let successor = &mut members[by];
                let fence = successor.fence?;
                successor.enter(successor.term + 1);
                (successor.leads, successor.promise) = (Some(successor.term), 0);
                (successor.crew, successor.logged) = (fence.crew, fence.crew);
                successor.wait = successor.wait.max(fence.wait);
                successor.echoes[usize::from(fence.from)] =
                    self.unless(Flaw::LeaseFromArrival, fence.lease, SHORT);
            }
            Step::ProposeCrew(by) => {
                let leader = &mut members[by];
                require(leader.leads.is_some() && leader.logged == leader.crew && leader.crew <= JOINT)?;
                require(self.unless(Flaw::ChangeWhileWaiting, leader.wait == 0, true))?;
                leader.logged += 1;
            }
            Step::CommitCrew(by) => {
                let leader = members[by];
                let has_it =
                    |it: usize| Some(members[it].term) == leader.leads && members[it].logged == leader.logged;
                require(leader.logged > leader.crew && is_majority(leader.halves(), those(has_it)))?;
                members[by].crew = leader.logged;
            }
        }
        Some(())
    }
}

impl Model for LeaseModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let led_by = |&leader: &usize| {
            let mut world = World::default();
            world.members.iter_mut().for_each(|member| member.enter(1));
            world.members[leader].leads = Some(1);
            world
        };
        // Only the member that leaves differs from the others.
        [2, 0][..=usize::from(self.swaps_a_voter)].iter().map(led_by).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.push(Step::Tick);
        let members = 0..MEMBERS - usize::from(!self.swaps_a_voter);
        for by in members.clone() {
            steps.push(Step::TakeFence(by));
            if self.elects_at_once {
                let others = (1..1 << members.end)
                    .filter(|voters: &u8| voters >> by & 1 == 0 && voters.count_ones() <= 2);
                steps.extend(others.map(|voters| Step::Elect { by, voters }));
            } else {
                steps.extend([Step::Campaign(by), Step::Win(by)]);
            }
            if self.swaps_a_voter {
                steps.extend([Step::ProposeCrew(by), Step::CommitCrew(by)]);
            }
            for to in members.clone().filter(|&to| to != by) {
                steps.push(Step::Vote { by, candidate: to });
                for &length in self.lengths[usize::from(world.members[by].term > 1)] {
                    steps.extend([
                        Step::Renew { leader: by, follower: to, length },
                        Step::Fence { by, to, length },
                    ]);
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next.members, step)?;
        next.newest_emitter = self.emitters(&next).fold(next.newest_emitter, u8::max);
        next.members.iter_mut().for_each(Member::forget_what_cannot_matter);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one emitter", |model, world| {
                let mut terms = model.emitters(world);
                terms.next().is_none_or(|term| term == world.newest_emitter) && terms.next().is_none()
            }),
            Property::<Self>::sometimes("the last term emits, in the last crew", |model, world| {
                world.newest_emitter == model.last_term
                    && (!model.swaps_a_voter || world.members[3].leads == Some(model.last_term))
            }),
        ]
    }
}
