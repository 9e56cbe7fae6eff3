//! One session's log under elections, fences, membership changes, restarts and recovery.

mod fence;
mod raft;
mod recovery;
mod shortcut;
mod state;

use stateright::{Model, Property};

pub use self::shortcut::Shortcut;
pub use self::state::Bounds;
use self::state::{Content, Crew, Entry, HostId, Members, Role, Term, World, crews, in_force};
use crate::{require, spend};

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A follower acknowledges entries that are not on its disk.
    AcknowledgeUnsynced,
    /// A restarted host carries on under its old identity.
    ReuseIdentity,
    /// The source sends the fence while its own copy of the tail is not on disk.
    FenceUnsynced,
    /// The source stays free to vote for another in the successor's term.
    FenceWithoutVote,
    /// The source fences during any membership change, though it and its successor are not in both halves.
    FenceWhileChanging,
    /// The successor takes a fence although it has left the old term.
    TakeFenceInLaterTerm,
    /// The successor takes a fence although its log ends before it.
    TakeFenceEarly,
    /// Recovery goes ahead once a majority has answered.
    SurveyMajority,
    /// Recovery leaves out the outgoing half as soon as it sees the entry that would remove it.
    ForgetOutgoing,
    /// A tombstone counts as "unknown session".
    IgnoreTombstones,
    /// Recovery goes ahead although most of the crew has no log.
    RecoverFromMinority,
    /// Re-forming a crew needs only an ordinary majority of votes.
    FoundByMajority,
    /// A recovered session runs without a client's confirmation.
    SkipConfirmation,
}

impl Flaw {
    pub const ALL: [Flaw; 13] = [
        Flaw::AcknowledgeUnsynced,
        Flaw::ReuseIdentity,
        Flaw::FenceUnsynced,
        Flaw::FenceWithoutVote,
        Flaw::FenceWhileChanging,
        Flaw::TakeFenceInLaterTerm,
        Flaw::TakeFenceEarly,
        Flaw::SurveyMajority,
        Flaw::ForgetOutgoing,
        Flaw::IgnoreTombstones,
        Flaw::RecoverFromMinority,
        Flaw::FoundByMajority,
        Flaw::SkipConfirmation,
    ];
}

/// The model. A leads A, B and C in term 1 when it begins.
#[derive(Clone, Copy, Debug)]
pub struct CrewModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
    pub shortcut: Option<Shortcut>,
}

/// One atomic step, by the host that is named first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    RunTurn(HostId),
    Sync(HostId),
    Append { by: HostId, from: HostId, term: Term, upto: usize, learns_commit: bool },
    Commit { by: HostId, upto: usize },
    Campaign(HostId),
    Vote { by: HostId, candidate: HostId, term: Term },
    Win(HostId),
    Swap { by: HostId, out: HostId, into: HostId },
    DoubleSwap(HostId),
    LeaveJoint(HostId),
    Retire(HostId),
    Fence { by: HostId, to: HostId },
    TakeFence { by: HostId, from: HostId, term: Term },
    Restart(HostId),
    RestartWithOldDisk { by: HostId, entries: usize },
    RestartWithEmptyDisk(HostId),
    ExpireTombstone(HostId),
    BeginSurvey(HostId),
    Ask { by: HostId, of: HostId },
    Reform(HostId),
}

/// A step that is not enabled yields `None`.
type Enabled = Option<()>;

impl CrewModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn bad_disks(&self, world: &World) -> usize {
        let count = |bounds: &Bounds| usize::from(bounds.old_disks + bounds.empty_disks);
        count(&self.bounds) - count(&world.left)
    }

    fn take(&self, world: &mut World, step: Step) -> Enabled {
        match step {
            Step::RunTurn(by) => raft::run_turn(world, by),
            Step::Sync(by) => raft::sync(world, by),
            Step::Append { by, from, term, upto, learns_commit } => {
                raft::append(self, world, by, (from, term), upto, learns_commit)
            }
            Step::Commit { by, upto } => raft::commit(self, world, by, upto),
            Step::Campaign(by) => raft::campaign(world, by),
            Step::Vote { by, candidate, term } => raft::vote(world, by, candidate, term),
            Step::Win(by) => raft::win(self, world, by),
            Step::Swap { by, out, into } => {
                spend(&mut world.left.swaps).and_then(|()| raft::swap(world, by, &[(out, into)]))
            }
            Step::DoubleSwap(by) => spend(&mut world.left.double_swaps)
                .and_then(|()| raft::swap(world, by, &[(HostId(1), HostId(3)), (HostId(2), HostId(4))])),
            Step::LeaveJoint(by) => raft::leave_joint(world, by),
            Step::Retire(by) => recovery::retire(world, by),
            Step::Fence { by, to } => fence::send(self, world, by, to),
            Step::TakeFence { by, from, term } => fence::take(self, world, by, from, term),
            Step::Restart(by) => {
                spend(&mut world.left.restarts).and_then(|()| recovery::restart(self, world, by, None))
            }
            Step::RestartWithOldDisk { by, entries } => spend(&mut world.left.old_disks)
                .and_then(|()| recovery::restart(self, world, by, Some(entries))),
            Step::RestartWithEmptyDisk(by) => {
                spend(&mut world.left.empty_disks).and_then(|()| recovery::restart(self, world, by, Some(0)))
            }
            Step::ExpireTombstone(by) => recovery::expire_tombstone(world, by),
            Step::BeginSurvey(by) => recovery::begin_survey(self, world, by),
            Step::Ask { by, of } => recovery::ask(self, world, by, of),
            Step::Reform(by) => recovery::reform(self, world, by),
        }
    }
}

impl Model for CrewModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { left: self.bounds, ..World::default() };
        let first: Members = HostId::all().take(3).map(|host| world.identity(host)).collect();
        let leader = HostId(0);
        world.released =
            vec![Entry { term: 1, author: leader, content: Content::Founding(Crew::simple(first)) }];
        for host in &mut world.hosts[..3] {
            (host.role, host.term, host.vote) = (Role::Follower, 1, Some(leader));
            (host.log, host.synced, host.applied) = (world.released.clone(), 1, 1);
        }
        raft::begin_leadership(&mut world, leader, 1);
        vec![world]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let left = world.left;
        let removed =
            |by| world.hosts.iter().any(|host| host.applied > 1 && !host.crew().all().meets(Members::on(by)));
        for by in HostId::all() {
            let host = world.host(by);
            let mut offer = |allowed: bool, step| steps.extend(allowed.then_some(step));
            offer(host.synced < host.log.len(), Step::Sync(by));
            if host.role == Role::Leader {
                offer(left.turns > 0, Step::RunTurn(by));
                offer(left.double_swaps > 0, Step::DoubleSwap(by));
                offer(host.crew().is_joint(), Step::LeaveJoint(by));
                let commit = world
                    .leaderships
                    .iter()
                    .find(|r| (r.leader, r.term) == (by, host.term))
                    .map_or(0, |r| r.commit);
                (commit + 1..=host.log.len()).for_each(|upto| offer(true, Step::Commit { by, upto }));
                for other in host.crew().all().hosts() {
                    offer(left.fences > 0, Step::Fence { by, to: other });
                    for into in [other, HostId(3)] {
                        offer(left.swaps > 0, Step::Swap { by, out: other, into });
                    }
                }
            }
            for leadership in world
                .leaderships
                .iter()
                .filter(|leadership| leadership.leader != by && host.role != Role::Recovered)
            {
                let (from, term) = (leadership.leader, leadership.term);
                offer(leadership.fenced_to == Some(world.identity(by)), Step::TakeFence { by, from, term });
                let addressed = crews(&leadership.log).any(|(_, crew)| crew.all().meets(world.identity(by)));
                for upto in (1..=leadership.log.len()).filter(|_| addressed && term >= host.term) {
                    let sent = &leadership.log[..upto];
                    let is_news = term > host.term || !host.log.starts_with(sent);
                    let unheard =
                        upto > leadership.commit && !leadership.holders[upto - 1].meets(world.identity(by));
                    offer(is_news || unheard, Step::Append { by, from, term, upto, learns_commit: false });
                    let applies = in_force(sent, leadership.commit) > host.applied;
                    offer(applies, Step::Append { by, from, term, upto, learns_commit: true });
                }
            }
            for ballot in world.ballots.iter().filter(|ballot| ballot.term >= host.term) {
                let (candidate, term) = (ballot.candidate, ballot.term);
                offer(candidate == by && ballot.crew.has_quorum(ballot.votes), Step::Win(by));
                let awaited = ballot.crew.all().without(ballot.votes).meets(world.identity(by));
                offer(awaited, Step::Vote { by, candidate, term });
            }
            offer(left.expired_tombstones > 0 && host.tombstone.is_some(), Step::ExpireTombstone(by));
            if let Some(survey) = host.survey {
                survey.about.crew.all().hosts().for_each(|of| offer(true, Step::Ask { by, of }));
                offer(true, Step::Reform(by));
            }
            if !host.log.is_empty() {
                offer(left.elections > 0, Step::Campaign(by));
                offer(removed(by), Step::Retire(by));
                offer(left.surveys > 0, Step::BeginSurvey(by));
                offer(left.restarts > 0, Step::Restart(by));
                offer(left.empty_disks > 0, Step::RestartWithEmptyDisk(by));
                for entries in 1..host.synced {
                    offer(left.old_disks > 0, Step::RestartWithOldDisk { by, entries });
                }
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        next.leaderships.sort();
        next.ballots.sort();
        next.trusted.sort();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always("one history", |_, world| !world.diverged),
            Property::<Self>::always("one leader per term", |_, world| {
                // A re-formed crew that committed nothing may be forgotten, and its term used again.
                let spoke = |leadership: &&state::Leadership| {
                    leadership.commit > 0 || leadership.term < recovery::EPOCH
                };
                world
                    .leaderships
                    .iter()
                    .filter(spoke)
                    .map(|leadership| leadership.term)
                    .is_sorted_by(|a, b| a < b)
            }),
            Property::<Self>::always("released means on two disks", |model, world| {
                let holds = |host: &&state::Host| host.log[..host.synced].starts_with(&world.released);
                world.hosts.iter().filter(holds).count() + model.bad_disks(world) >= 2
            }),
            Property::<Self>::always("one bad disk loses nothing", |model, world| {
                !world.refused || model.bad_disks(world) > 1
            }),
        ];
        let bounds = self.bounds;
        if bounds.fences > 0 {
            properties.push(Property::<Self>::sometimes("a successor leads", |_, world| {
                let fenced = world
                    .leaderships
                    .iter()
                    .filter_map(|leadership| leadership.fenced_to)
                    .collect::<Members>();
                fenced.hosts().any(|host| world.host(host).role == Role::Leader)
            }));
        }
        if bounds.fences > 0 && bounds.swaps > 0 {
            properties.push(Property::<Self>::sometimes("a fence ends a change", |_, world| {
                world.leaderships.iter().any(|leadership| {
                    let successor = leadership.fenced_to.iter().flat_map(|it| it.hosts()).next();
                    successor.is_some_and(|host| world.host(host).role == Role::Leader)
                        && in_force(&leadership.log, leadership.commit)
                            < in_force(&leadership.log, leadership.log.len())
                })
            }));
        }
        if bounds.swaps + bounds.double_swaps > 0 {
            properties.push(Property::<Self>::sometimes("a member retires", |_, world| {
                world.hosts.iter().any(|host| host.tombstone.is_some())
            }));
        }
        if bounds.surveys > 0 {
            properties.push(Property::<Self>::sometimes("a recovered session serves", |_, world| {
                state::end(&world.released).term >= recovery::EPOCH
            }));
        }
        if self.shortcut.is_some() {
            // A shortcut changes no step, only whether a log that lacks something is shown to clients.
            properties.retain(|property| property.name == "one history");
            properties.push(Property::<Self>::sometimes("a session serves unconfirmed", |_, world| {
                world.released.iter().any(|entry| world.trusted.contains(&(entry.term, entry.author)))
            }));
        }
        properties
    }
}
