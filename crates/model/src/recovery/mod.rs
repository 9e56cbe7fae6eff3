//! Which recoveries may serve, and what hosts may delete, when former crews return and disks and clients fail.
//!
//! [`crate::crew`] checks one crew's log step by step. Here a running crew commits in one step, which leaves room for
//! what that model lacks: two disjoint crews, two recoveries in a row, unreadable entries, and clients that are away,
//! lie, or get a message late. Hosts 0 to 2 are the first crew, and hosts 3 to 5 the one that it can move to.

mod steps;
mod world;

use stateright::{Model, Property};

pub use self::world::{Bounds, World};
use self::world::{CLIENTS, Disk, GROUPS, HOSTS, Phase};

/// A rule to break. Each is how the protocol once worked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A recovery asks only its own crew's hosts (R1).
    AskOnlyTheCrew,
    /// It asks the others too, and takes silence for consent.
    TrustSilence,
    /// A client shuts out lost histories by their terms, and not by beginning a round (R8).
    ShutOutByTerm,
    /// A host outside a recovered crew is released whatever its log holds (R7).
    ReleaseAnyLog,
    /// The most advanced log is the only one that a recovery can use, even if it cannot be read (R14).
    InsistOnLongestLog,
    /// A client that the log does not know can dispute it without a seal (R15).
    BelieveStrangers,
    /// Nothing stops a crew once it has been confirmed (R26).
    AskOnlyOnce,
    /// One client confirms a log, whoever else was connected (R19).
    TrustOneClient,
}

#[derive(Clone, Copy, Debug)]
pub struct RecoveryModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

/// A group is three hosts that form a crew: 0 or 1.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The crew commits an input. Its acknowledgement arrives at once, or is held up.
    Commit {
        group: usize,
        client: usize,
        is_late: bool,
    },
    /// A held-up acknowledgement arrives.
    Deliver(usize),
    /// The first host of the crew logs an entry that nobody else gets, and that turns out to be unreadable.
    Rot(usize),
    /// A host of the second group copies the first crew's log, as a learner.
    Learn,
    /// The session moves to the second group, and the first keeps tombstones.
    Move,
    /// The crew loses its majority.
    Stop(usize),
    /// A disk is put back to the first log that it held, or emptied.
    PutBack(usize),
    Empty(usize),
    /// A host runs on a disk from before it held the session, and later gets its own back.
    Unmount(usize),
    Mount(usize),
    Reform {
        group: usize,
        term: u8,
    },
    Hear {
        client: usize,
        group: usize,
    },
    /// A client without a seal claims an input that it never had acknowledged.
    Lie(usize),
    /// `present` has a bit for each client that says hello, and `silent` hosts outside the crew do not answer.
    Confirm {
        group: usize,
        present: u8,
        silent: usize,
    },
    Release {
        group: usize,
        host: usize,
    },
}

impl Model for RecoveryModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Learn, Step::Move]);
        steps.extend((0..HOSTS).flat_map(|host| {
            [Step::PutBack, Step::Empty, Step::Unmount, Step::Mount].map(|step| step(host))
        }));
        steps.extend((0..CLIENTS).map(Step::Deliver));
        for group in 0..GROUPS {
            steps.extend([Step::Stop(group), Step::Rot(group), Step::Lie(group)]);
            steps.extend((1..=self.bounds.recoveries).map(|term| Step::Reform { group, term }));
            steps.extend((0..HOSTS).map(|host| Step::Release { group, host }));
            for client in 0..CLIENTS {
                steps.extend([false, true].map(|is_late| Step::Commit { group, client, is_late }));
                steps.push(Step::Hear { client, group });
            }
            for present in 1..1 << CLIENTS {
                steps.extend((0..=3).map(|silent| Step::Confirm { group, present, silent }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        steps::take(self.flaw, &mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one crew serves", |_, world| {
                world.crews.iter().filter(|crew| crew.phase == Phase::Serving).count() < 2
            }),
            Property::<Self>::always("a client that confirms a log has seen no more", |_, world| {
                let mut serving = world.crews.iter().filter(|crew| crew.phase == Phase::Serving);
                serving.all(|crew| {
                    let confirmers =
                        world.clients.iter().enumerate().filter(|(it, _)| crew.confirmers >> it & 1 == 1);
                    confirmers.into_iter().all(|(_, client)| crew.log.starts_with(&client.seen))
                })
            }),
            Property::<Self>::always("a client that was connected has seen no more", |model, world| {
                let connected = (0..CLIENTS).filter(|client| model.bounds.connected >> client & 1 == 1);
                connected.into_iter().all(|client| world.is_served_with(&world.clients[client].seen))
            }),
            Property::<Self>::always("a disk that has returned knows of no more", |_, world| {
                let mut returned = (0..HOSTS).filter(|host| world.returned >> host & 1 == 1);
                returned.all(|host| world.is_served_with(world.disks[host].known_commits()))
            }),
            Property::<Self>::always("only a fault deletes the last copy", |_, world| {
                !world.deleted_last_copy
            }),
            Property::<Self>::always("one bad disk and a stranger stop nothing", |model, world| {
                let bad_disks = |bounds: Bounds| {
                    bounds.old_disks + bounds.empty_disks + bounds.absent_disks + bounds.rotten_entries
                };
                !world.refused || bad_disks(model.bounds) - bad_disks(world.left) > 1
            }),
            Property::<Self>::sometimes("a recovered crew serves", |_, world| {
                world.crews.iter().any(|crew| crew.phase == Phase::Serving && crew.term > 0)
            }),
        ]
    }
}

/// All that a recovered crew can learn: every disk, and what the `present` clients have seen.
#[derive(Debug, PartialEq)]
pub struct View(Vec<Disk>, Vec<Vec<world::Entry>>);

impl RecoveryModel {
    /// The world after these steps, each of which must be enabled.
    pub fn after(&self, steps: &[Step]) -> World {
        let take =
            |world, &step| self.next_state(&world, step).unwrap_or_else(|| panic!("{step:?} is not enabled"));
        steps.iter().fold(World::new(self.bounds), take)
    }
}

impl World {
    /// Whether every crew that serves holds these entries.
    fn is_served_with(&self, log: &[world::Entry]) -> bool {
        self.crews.iter().all(|crew| crew.phase != Phase::Serving || crew.log.starts_with(log))
    }

    pub fn view(&self, answering: &[usize], present: &[usize]) -> View {
        let disks = answering.iter().map(|&host| self.disks[host].clone());
        View(disks.collect(), present.iter().map(|&client| self.clients[client].seen.clone()).collect())
    }

    /// Whether this host's log lacks something that was acknowledged.
    pub fn is_rolled_back(&self, host: usize) -> bool {
        self.clients.iter().any(|client| !self.disks[host].log.starts_with(&client.seen))
    }
}
