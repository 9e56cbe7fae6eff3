//! What a source may ask a station to note, and when it may then show, while elections and fences replace it.
//!
//! One crew in one generation, and one station. Notes and answers are delayed at will, and so is each step of a source,
//! which is how a frozen or deposed one behaves. A source has a lease only while its term is the latest, as
//! [`crate::lease`] shows. [`crate::ground`] relies on what is checked here: that a rank says what a log holds.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{require, spend};

pub const MARK_COVERS: &str = "any log that reaches the mark holds all that was shown";
pub const MARK_IS_HELD: &str = "two disks reach the mark";
pub const ONE_EMITTER: &str = "no host sends once a later term has";

const HOSTS: usize = 3;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The note names the last entry that is shown, which may be of an earlier term than the commit.
    NoteTheLedger,
    /// The note names the source's term, although the commit is still the fence's position.
    NoteTheSourcesTerm,
    /// Ranks leave the term out.
    RankByIndex,
    /// A station keeps the note that came last.
    KeepTheLastNote,
    /// Any answer releases all that is held.
    ReleaseOnAnyAnswer,
    /// The lease is checked only when a message is first held.
    ReleaseWithoutLease,
}

/// How many times each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bounds {
    pub turns: u8,
    pub elections: u8,
    pub fences: u8,
    pub notes: u8,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct MarksModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    term: u8,
    is_turn: bool,
}

type Log = Vec<Entry>;
/// A term and an index.
type Rank = (u8, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Source {
    /// Zero until it has committed in its own term, or by a fence.
    committed: usize,
    /// The rank that a message waits for, and how much of the log that message shows.
    held: Option<(Rank, usize)>,
    answered: Option<Rank>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    term: u8,
    log: Log,
    source: Option<Source>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Packet {
    /// An emission for one of the station's own clients.
    Emission {
        rank: Rank,
        shows: Log,
    },
    Note {
        rank: Rank,
        from: usize,
    },
    Answer {
        rank: Rank,
        to: usize,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    hosts: [Host; HOSTS],
    mark: Rank,
    packets: BTreeSet<Packet>,
    left: Bounds,

    // No rule reads the rest.
    /// Every log that a disk has held, and so could be put back to.
    past_logs: BTreeSet<Log>,
    shown: Log,
    sent_in: u8,
    has_sent_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Turn(usize),
    /// A source logs the empty entry that begins its term.
    Begin(usize),
    Elect {
        host: usize,
        voter: usize,
    },
    Fence {
        from: usize,
        to: usize,
    },
    /// The follower syncs the source's whole log, which commits it.
    Replicate {
        from: usize,
        to: usize,
    },
    /// A ledger may lag the commit, so any first part of the committed log can be shown.
    EmitThroughStation {
        host: usize,
        shows: usize,
    },
    NoteAndHold {
        host: usize,
        shows: usize,
    },
    Deliver(usize),
    Release(usize),
}

impl MarksModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn rank(&self, log: &[Entry]) -> Rank {
        (log.last().filter(|_| !self.has(Flaw::RankByIndex)).map_or(0, |entry| entry.term), log.len())
    }

    /// The rank that a source has noted before it shows this much.
    fn note(&self, world: &mut World, host: usize, shows: usize) -> Option<Rank> {
        spend(&mut world.left.notes)?;
        let Host { term, log, source } = &world.hosts[host];
        let committed = source.as_ref()?.committed;
        require(world.has_lease(host) && shows <= committed && log[shows - 1].is_turn)?;
        Some(match self.flaw {
            Some(Flaw::NoteTheLedger) => self.rank(&log[..shows]),
            Some(Flaw::NoteTheSourcesTerm) => (*term, committed),
            _ => self.rank(&log[..committed]),
        })
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::Turn(host) => {
                spend(&mut world.left.turns)?;
                world.append(host, true)?;
            }
            Step::Begin(host) => {
                require(!world.hosts[host].has_begun())?;
                world.append(host, false)?;
            }
            Step::Elect { host, voter } => {
                spend(&mut world.left.elections)?;
                world.elect(host, voter, 0)?;
            }
            Step::Fence { from, to } => {
                spend(&mut world.left.fences)?;
                world.replicate(from, to)?;
                world.elect(to, from, world.hosts[to].log.len())?;
            }
            Step::Replicate { from, to } => world.replicate(from, to)?,
            Step::EmitThroughStation { host, shows } => {
                let rank = self.note(world, host, shows)?;
                let shows = world.send(host, shows);
                world.packets.insert(Packet::Emission { rank, shows });
            }
            Step::NoteAndHold { host, shows } => {
                let rank = self.note(world, host, shows)?;
                world.hosts[host].source.as_mut()?.held = Some((rank, shows));
                world.packets.insert(Packet::Note { rank, from: host });
            }
            Step::Deliver(number) => self.deliver(world, number)?,
            Step::Release(host) => {
                require(world.has_lease(host) || self.has(Flaw::ReleaseWithoutLease))?;
                let source = world.hosts[host].source.as_mut()?;
                let (rank, shows) = source.held.take()?;
                require(source.answered? >= rank || self.has(Flaw::ReleaseOnAnyAnswer))?;
                let shows = world.send(host, shows);
                world.show(shows);
            }
        }
        Some(())
    }

    fn deliver(&self, world: &mut World, number: usize) -> Option<()> {
        let packet = world.packets.iter().nth(number)?.clone();
        world.packets.remove(&packet);
        if let Packet::Emission { rank, .. } | Packet::Note { rank, .. } = packet {
            world.mark = if self.has(Flaw::KeepTheLastNote) { rank } else { rank.max(world.mark) };
        }
        match packet {
            Packet::Emission { shows, .. } => world.show(shows),
            Packet::Note { rank, from } => _ = world.packets.insert(Packet::Answer { rank, to: from }),
            Packet::Answer { rank, to } => {
                let source = world.hosts[to].source.as_mut()?;
                source.answered = source.answered.max(Some(rank));
            }
        }
        Some(())
    }
}

impl Host {
    fn has_begun(&self) -> bool {
        self.log.last().is_some_and(|entry| entry.term == self.term)
    }

    fn end(&self) -> Rank {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }
}

impl World {
    fn has_lease(&self, host: usize) -> bool {
        self.hosts.iter().all(|other| other.term <= self.hosts[host].term)
    }

    fn append(&mut self, host: usize, is_turn: bool) -> Option<()> {
        let host = &mut self.hosts[host];
        require(host.source.is_some())?;
        host.log.push(Entry { term: host.term, is_turn });
        self.past_logs.insert(host.log.clone());
        Some(())
    }

    fn elect(&mut self, host: usize, voter: usize, committed: usize) -> Option<()> {
        let [host, voter] = self.hosts.get_disjoint_mut([host, voter]).ok()?;
        require(host.end() >= voter.end())?;
        host.term = host.term.max(voter.term) + 1;
        host.source = Some(Source { committed, ..Source::default() });
        (voter.term, voter.source) = (host.term, None);
        Some(())
    }

    fn replicate(&mut self, from: usize, to: usize) -> Option<()> {
        let [from, to] = self.hosts.get_disjoint_mut([from, to]).ok()?;
        require(from.has_begun() && to.term <= from.term)?;
        from.source.as_mut()?.committed = from.log.len();
        *to = Host { term: from.term, log: from.log.clone(), source: None };
        Some(())
    }

    fn send(&mut self, host: usize, shows: usize) -> Log {
        let host = &self.hosts[host];
        self.has_sent_late |= host.term < self.sent_in;
        self.sent_in = host.term;
        host.log[..shows].to_vec()
    }

    fn show(&mut self, log: Log) {
        if log.len() > self.shown.len() {
            self.shown = log;
        }
    }
}

impl Model for MarksModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut world = World { left: self.bounds, ..World::default() };
        world.hosts[0].source = Some(Source::default());
        world.past_logs.insert(Log::new());
        vec![world]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend((0..world.packets.len()).map(Step::Deliver));
        for host in 0..HOSTS {
            let others = (0..HOSTS).filter(|&other| other != host);
            steps.extend(others.clone().map(|voter| Step::Elect { host, voter }));
            let Some(source) = &world.hosts[host].source else { continue };
            steps.extend([Step::Turn(host), Step::Begin(host), Step::Release(host)]);
            for to in others {
                steps.extend([Step::Fence { from: host, to }, Step::Replicate { from: host, to }]);
            }
            for shows in 1..=source.committed {
                steps.extend([Step::EmitThroughStation { host, shows }, Step::NoteAndHold { host, shows }]);
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(MARK_COVERS, |model, world| {
                world
                    .past_logs
                    .iter()
                    .all(|log| model.rank(log) < world.mark || log.starts_with(&world.shown))
            }),
            Property::<Self>::always(MARK_IS_HELD, |model, world| {
                world.hosts.iter().filter(|host| model.rank(&host.log) >= world.mark).count() >= 2
            }),
            Property::<Self>::always(ONE_EMITTER, |_, world| !world.has_sent_late),
            Property::<Self>::sometimes("a later source shows", |_, world| {
                world.sent_in > 0 && !world.shown.is_empty()
            }),
        ]
    }
}
