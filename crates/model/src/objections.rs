//! What still holds when the stations have forgotten, so that they grant every recovery.
//!
//! One crew commits in one step. A log is the set of its entries, with a bit for each. One client is honest, and may be
//! away or get an acknowledgement late. Recoveries draw their terms in any order.

use stateright::{Model, Property};

use crate::{require, spend};

pub const VOUCHED_MEANS_HELD: &str = "a client that has vouched for a log sees nothing that it lacks";
pub const NOT_CALLED_LOST: &str = "a session with two whole disks is not called lost";
pub const NO_IDLE_DISPUTE: &str = "only a loss stops a session";
pub const PROOF_STOPS_IT: &str = "no crew serves once it has been shown a loss";
pub const LAST_COPY_KEPT: &str = "no host deletes the last copy of a commit";

/// A rule to break. Each is how the protocol once worked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A client shuts out lost histories by their terms, and not by beginning a round (R8).
    ShutOutByTerm,
    /// The most advanced log is the only one that a recovery can use, even if it cannot be read (R14).
    InsistOnLongestLog,
    /// A client that the log does not know can dispute it without a seal (R15).
    BelieveStrangers,
    /// A disk that returns after the confirmation stops nothing (R26).
    IgnoreLateDisks,
    /// Nor does a client (R221).
    IgnoreLateClients,
    /// A host gives a confirmed crew whatever it does not know to be committed (R220).
    OverwriteTheRest,
    /// A crew that a disk has stopped does not store that (R2902).
    ForgetProofs,
}

#[derive(Clone, Copy, Debug)]
pub struct ObjectionsModel {
    /// At most 8.
    pub entries: u8,
    pub recoveries: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Serving,
    Stopped,
    Unconfirmed,
    Disputed,
    Lost,
}

/// Ordered as a recovery orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    term: u8,
    log: u8,
    /// What it has written down as committed.
    committed: u8,
    has_unreadable_end: bool,
}

/// What the crew has, what the client has seen, or what an acknowledgement says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    log: u8,
    term: u8,
    /// Counts recoveries. For a client, that is its round.
    recovery: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    phase: Phase,
    crew: View,
    client: View,
    held_up: Option<View>,
    disks: [Disk; 3],
    backup: Disk,
    unmounted: Option<Disk>,
    set_aside: u8,
    /// Every entry that was ever committed, and those of them that no fault has destroyed.
    committed: u8,
    spared: u8,
    has_vouched: bool,
    was_shown_a_loss: bool,
    entries_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Every host but this one syncs an entry, and its acknowledgement sets out.
    Commit {
        without: usize,
    },
    Deliver,
    /// The host catches up, and writes the commit down.
    WriteDown(usize),
    BackUp,
    Stop,
    /// The crew stops just after host 0 has logged an entry that nobody else gets, and that cannot be read.
    Rot,
    PutBack(usize),
    /// The host runs on the backup, and later gets its own disk again.
    Unmount(usize),
    Mount,
    /// The disk that has shown a loss is lost itself, and the crew is recovered.
    LoseTheProof,
    Reform {
        term: u8,
    },
    HearOfTheRecovery,
    Hello,
    /// A client without a seal claims an input that it never had acknowledged.
    Lie,
    /// The time for objections is up.
    Confirm,
}

impl World {
    fn on_disks(&self) -> u8 {
        self.disks.iter().chain(&self.unmounted).fold(self.set_aside, |all, disk| all | disk.log)
    }

    fn lacks(&self, entries: u8) -> bool {
        entries & !self.crew.log != 0
    }

    fn show_a_loss(&mut self, is_ignored: bool) {
        self.was_shown_a_loss = true;
        if !is_ignored {
            self.phase = Phase::Disputed;
        }
    }
}

impl ObjectionsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn next_entry(&self, world: &mut World) -> Option<u8> {
        spend(&mut world.entries_left).map(|()| 1 << (self.entries - 1 - world.entries_left))
    }

    /// A host that has a log joins the crew, unless it has proof against that.
    fn join(&self, world: &mut World, disk: Disk) -> Option<Disk> {
        if world.lacks(disk.committed) {
            world.show_a_loss(world.phase == Phase::Serving && self.has(Flaw::IgnoreLateDisks));
            return None;
        }
        if !self.has(Flaw::OverwriteTheRest) {
            world.set_aside |= disk.log & !world.crew.log;
        }
        Some(Disk { term: world.crew.term, log: world.crew.log, has_unreadable_end: false, ..disk })
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        use Phase::{Serving, Stopped, Unconfirmed};
        let by_term = self.has(Flaw::ShutOutByTerm);
        match (step, world.phase) {
            (Step::Commit { without }, Serving) => {
                world.crew.log |= self.next_entry(world)?;
                for (_, disk) in world.disks.iter_mut().enumerate().filter(|&(host, _)| host != without) {
                    disk.log |= world.crew.log;
                }
                world.committed |= world.crew.log;
                world.spared |= world.crew.log;
                world.held_up = world.held_up.or(world.has_vouched.then_some(world.crew));
            }
            (Step::Deliver, _) => {
                let (sent, client) = (world.held_up.take()?, &mut world.client);
                if if by_term { sent.term >= client.term } else { sent.recovery == client.recovery } {
                    client.log |= sent.log;
                }
            }
            (Step::WriteDown(host), Serving) => {
                let disk = &mut world.disks[host];
                (disk.log, disk.committed) = (disk.log | world.crew.log, world.crew.log);
            }
            (Step::BackUp, Serving) => world.backup = world.disks[0],
            (Step::Stop, Serving | Unconfirmed) => world.phase = Stopped,
            (Step::Rot, Serving) => {
                world.disks[0].log = world.crew.log | self.next_entry(world)?;
                (world.disks[0].has_unreadable_end, world.phase) = (true, Stopped);
            }
            (Step::PutBack(host), Stopped) => {
                world.disks[host] = world.backup;
                world.spared &= world.on_disks();
            }
            (Step::Unmount(host), Stopped) if world.unmounted.is_none() => {
                world.unmounted = Some(std::mem::replace(&mut world.disks[host], world.backup));
            }
            (Step::Mount, Serving | Unconfirmed) => {
                let disk = world.unmounted?;
                world.unmounted = self.join(world, disk).is_none().then_some(disk);
            }
            (Step::LoseTheProof, Phase::Disputed) => {
                world.unmounted.take()?;
                world.spared &= world.on_disks();
                if self.has(Flaw::ForgetProofs) {
                    world.phase = Stopped;
                }
            }
            (Step::Reform { term }, Stopped) => {
                require(
                    world.crew.recovery < self.recoveries && world.disks.iter().all(|it| it.term < term),
                )?;
                let may_use = |disk: &&Disk| !disk.has_unreadable_end || self.has(Flaw::InsistOnLongestLog);
                let best = *world.disks.iter().filter(may_use).max()?;
                world.crew = View { log: best.log, term, recovery: world.crew.recovery + 1 };
                (world.phase, world.has_vouched) = (Unconfirmed, false);
                world.disks = world.disks.map(|disk| self.join(world, disk).unwrap_or(disk));
                if best.has_unreadable_end {
                    world.phase = Phase::Lost;
                }
            }
            (Step::HearOfTheRecovery, Serving | Unconfirmed) => {
                world.client.recovery = world.crew.recovery;
                world.client.term = world.client.term.max(world.crew.term);
            }
            (Step::Hello, Serving | Unconfirmed) => {
                let (client, crew) = (world.client, world.crew);
                if world.lacks(client.log) {
                    world.show_a_loss(world.phase == Serving && self.has(Flaw::IgnoreLateClients));
                } else {
                    world.has_vouched =
                        if by_term { client.term >= crew.term } else { client.recovery == crew.recovery };
                }
            }
            (Step::Lie, Unconfirmed) if self.has(Flaw::BelieveStrangers) => world.phase = Phase::Disputed,
            (Step::Confirm, Unconfirmed) => world.phase = Serving,
            _ => return None,
        }
        Some(())
    }
}

impl Model for ObjectionsModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { has_vouched: true, entries_left: self.entries, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Deliver,
            BackUp,
            Stop,
            Rot,
            Mount,
            LoseTheProof,
            HearOfTheRecovery,
            Hello,
            Lie,
            Confirm,
        ]);
        steps.extend((0..3).flat_map(|it| [Commit { without: it }, WriteDown(it), PutBack(it), Unmount(it)]));
        steps.extend((1..=self.recoveries).map(|term| Reform { term }));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(VOUCHED_MEANS_HELD, |_, it| !it.has_vouched || !it.lacks(it.client.log)),
            Property::<Self>::always(NOT_CALLED_LOST, |_, it| it.phase != Phase::Lost),
            Property::<Self>::always(NO_IDLE_DISPUTE, |_, it| {
                it.phase != Phase::Disputed || it.lacks(it.committed)
            }),
            Property::<Self>::always(PROOF_STOPS_IT, |_, it| {
                it.phase != Phase::Serving || !it.was_shown_a_loss
            }),
            Property::<Self>::always(LAST_COPY_KEPT, |_, it| it.spared & !it.on_disks() == 0),
            Property::<Self>::sometimes("a commit is set aside", |_, it| it.set_aside & it.committed != 0),
        ]
    }
}
