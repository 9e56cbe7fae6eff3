//! Which entries a voter may have the stations note before they are committed.
//!
//! Raft with separate disks, crews that apply at their commit, and offers that arrive late. A mark that is too high
//! loses nothing, but it refuses a recovery. So in every state the power is cut, with no disk or any one lost, and the
//! best log of the newest crew must reach the mark. [`crate::vouching`] has what a station does with such a note.

use stateright::{Model, Property};

use crate::{require, spend};

pub const POWER_CUT_NEEDS_NOBODY: &str = "a power cut that loses at most one disk needs no operator";
pub const MARK_COVERS: &str = "a log that is recovered has the entry that the mark names";

/// Sets of hosts, with a bit for each. Host 3 replaces host 1.
const OLD_VOTERS: u8 = 0b0111;
const NEW_VOTERS: u8 = 0b1101;
const LONGEST_LOG: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    OfferUnsynced,
    OfferUnconfirmed,
    OfferWhileCrewChanges,
    OfferToLearner,
    NoteUnsynced,
    NoteEarlierTerm,
    /// A recovery reads only the voters of a final crew that may never have been committed.
    TrustUncommittedCrew,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub turns: u8,
    pub elections: u8,
    /// Whether a fourth host can replace one of the three.
    pub has_swap: bool,
    /// Whether the crew begins unconfirmed.
    pub is_recovering: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct EarlyNotesModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub enum Crew {
    #[default]
    First,
    Joint,
    Final,
    /// The first, once its recovery is confirmed.
    Confirmed,
}

/// A term and an index.
type Position = (u8, usize);
/// A generation and a position.
type Rank = (u8, Position);

/// Each entry has a term, and may name a crew.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Log(Vec<(u8, Option<Crew>)>);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Host {
    term: u8,
    is_source: bool,
    log: Log,
    disk: Log,
    committed: usize,
}

/// Only the highest mark matters, so one offer at a time is enough.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Offer {
    to: usize,
    term: u8,
    generation: u8,
    index: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct World {
    hosts: Vec<Host>,
    offer: Option<Offer>,
    mark: Rank,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Turn(usize),
    ChangeCrew(usize),
    Elect { host: usize, voters: u8 },
    Append { from: usize, to: usize, end: usize },
    Sync(usize),
    Commit { host: usize, index: usize },
    Note(usize),
    Offer { from: usize, to: usize },
    NoteEarly,
}

fn contains(hosts: u8, host: usize) -> bool {
    hosts >> host & 1 == 1
}

impl Crew {
    fn voters(self) -> u8 {
        match self {
            Self::First | Self::Confirmed => OLD_VOTERS,
            Self::Joint => OLD_VOTERS | NEW_VOTERS,
            Self::Final => NEW_VOTERS,
        }
    }

    fn is_majority(self, hosts: u8) -> bool {
        let halves = [OLD_VOTERS, NEW_VOTERS].into_iter().filter(|half| half & !self.voters() == 0);
        halves.map(|half| (half & hosts).count_ones()).all(|votes| votes >= 2)
    }

    fn generation(self) -> u8 {
        u8::from(self == Self::Confirmed)
    }
}

impl Log {
    fn position(&self, index: usize) -> Position {
        (self.0[..index].last().map_or(0, |entry| entry.0), index)
    }

    fn end(&self) -> Position {
        self.position(self.0.len())
    }

    fn has(&self, position: Position) -> bool {
        position.1 <= self.0.len() && self.position(position.1) == position
    }

    fn shared_with(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).take_while(|(own, other)| own == other).count()
    }

    /// The last crew up to this index, and its entry.
    fn crew(&self, end: usize) -> (Crew, Position) {
        (1..=end).rev().find_map(|at| Some((self.0[at - 1].1?, self.position(at)))).unwrap_or_default()
    }

    fn last_crew(&self) -> (Crew, Position) {
        self.crew(self.0.len())
    }
}

impl Host {
    fn crew(&self) -> Crew {
        self.log.crew(self.committed).0
    }

    fn has_change_pending(&self) -> bool {
        self.log.last_crew().1.1 > self.committed
    }

    fn has_committed_in_term(&self) -> bool {
        self.log.position(self.committed).0 == self.term
    }

    fn log(&mut self, crew: Option<Crew>) -> Option<()> {
        require(self.is_source && self.log.0.len() < LONGEST_LOG)?;
        self.log.0.push((self.term, crew));
        Some(())
    }

    fn follow(&mut self, term: u8) {
        (self.term, self.is_source) = (term, false);
    }
}

impl EarlyNotesModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_confirmed(&self, crew: Crew) -> bool {
        !self.bounds.is_recovering || crew == Crew::Confirmed
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let World { hosts, offer, mark, left } = world;
        match step {
            Step::Turn(host) => {
                spend(&mut left.turns)?;
                hosts[host].log(None)?;
            }
            Step::ChangeCrew(number) => {
                let host = &mut hosts[number];
                require(!host.has_change_pending() && (host.term == 1 || host.has_committed_in_term()))?;
                require(contains(NEW_VOTERS, number) || left.is_recovering)?;
                host.log(Some(match host.crew() {
                    Crew::First if left.is_recovering => Crew::Confirmed,
                    Crew::First if left.has_swap => Crew::Joint,
                    Crew::Joint => Crew::Final,
                    _ => return None,
                }))?;
            }
            Step::Elect { host, voters } => world.elect(host, voters)?,
            Step::Append { from, to, end } => {
                let [from, to] = hosts.get_disjoint_mut([from, to]).ok()?;
                require(to.term <= from.term && end >= from.log.shared_with(&to.log))?;
                to.follow(from.term);
                if !to.log.has(from.log.position(end)) {
                    to.log = Log(from.log.0[..end].to_vec());
                }
                to.committed = to.committed.max(from.committed.min(end));
            }
            Step::Sync(host) => hosts[host].disk = hosts[host].log.clone(),
            Step::Commit { host, index } => {
                let (source, entry) = (&hosts[host], hosts[host].log.position(index));
                let holds = |it: &Host| it.term == source.term && it.disk.has(entry) && it.log.has(entry);
                let holders = (0..hosts.len()).filter(|&it| holds(&hosts[it])).map(|it| 1 << it).sum();
                require(
                    index > source.committed && entry.0 == source.term && source.crew().is_majority(holders),
                )?;
                hosts[host].committed = index;
            }
            Step::Note(host) => {
                let host = &hosts[host];
                require(self.is_confirmed(host.crew()) && host.has_committed_in_term())?;
                *mark = (host.crew().generation(), host.log.position(host.committed)).max(*mark);
            }
            Step::Offer { from, to } => *offer = Some(self.offer(hosts, from, to)?),
            Step::NoteEarly => {
                let Offer { to, term: offered_in, generation, index: offered } = offer.take()?;
                let Host { term, log, disk, .. } = &hosts[to];
                require(*term == offered_in)?;
                let own = if self.has(Flaw::NoteUnsynced) { log.0.len() } else { log.shared_with(disk) };
                let entry = log.position(offered.min(own));
                require(generation == mark.0 && (entry.0 == *term || self.has(Flaw::NoteEarlierTerm)))?;
                *mark = (generation, entry).max(*mark);
            }
        }
        Some(())
    }

    fn offer(&self, hosts: &[Host], from: usize, to: usize) -> Option<Offer> {
        require(from != to)?;
        let from = &hosts[from];
        let crew = from.crew();
        require(self.is_confirmed(crew) || self.has(Flaw::OfferUnconfirmed))?;
        require(
            (crew != Crew::Joint && !from.has_change_pending()) || self.has(Flaw::OfferWhileCrewChanges),
        )?;
        require(contains(crew.voters(), to) || self.has(Flaw::OfferToLearner))?;
        let synced = if self.has(Flaw::OfferUnsynced) { &from.log } else { &from.disk };
        let index = from.log.shared_with(synced);
        (index > 0).then_some(Offer { to, term: from.term, generation: crew.generation(), index })
    }

    /// What a recovery would choose after a power cut, for each disk that might be lost, and for none.
    fn recovered_logs<'a>(&self, world: &'a World) -> impl Iterator<Item = &'a Log> {
        let hosts = &world.hosts;
        (0..=hosts.len()).filter_map(move |lost| {
            let left = || (0..hosts.len()).filter(move |&it| it != lost);
            let (crew, entry) = left().map(|it| hosts[it].disk.last_crew()).max_by_key(|it| it.1)?;
            let is_committed = hosts.iter().any(|it| it.committed >= entry.1 && it.log.has(entry));
            let is_joint = crew == Crew::Final && !is_committed && !self.has(Flaw::TrustUncommittedCrew);
            let voters = if is_joint { Crew::Joint } else { crew }.voters();
            left().filter(|&it| contains(voters, it)).map(|it| &hosts[it].disk).max_by_key(|it| it.end())
        })
    }
}

impl World {
    fn elect(&mut self, number: usize, voters: u8) -> Option<()> {
        spend(&mut self.left.elections)?;
        let host = &self.hosts[number];
        let (crew, end) = (host.crew(), host.log.end());
        require(contains(voters, number) && voters & !crew.voters() == 0 && crew.is_majority(voters))?;
        require(host.log == host.disk)?;
        let term = self.hosts.iter().map(|it| it.term).max()? + 1;
        for (_, voter) in self.hosts.iter_mut().enumerate().filter(|(it, _)| contains(voters, *it)) {
            require(voter.log.end() <= end)?;
            voter.follow(term);
        }
        self.hosts[number].is_source = true;
        self.hosts[number].log(None)
    }
}

impl Model for EarlyNotesModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut hosts = vec![Host { term: 1, ..Host::default() }; 3 + usize::from(self.bounds.has_swap)];
        hosts[0].is_source = true;
        vec![World { hosts, left: self.bounds, ..World::default() }]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let count = world.hosts.len();
        steps.push(Step::NoteEarly);
        for (host, state) in world.hosts.iter().enumerate() {
            steps.push(Step::Sync(host));
            if world.left.elections > 0 {
                steps.extend((0..1 << count).map(|voters| Step::Elect { host, voters }));
            }
            if !state.is_source {
                continue;
            }
            steps.extend([Step::Turn(host), Step::ChangeCrew(host), Step::Note(host)]);
            steps.extend((0..count).map(|to| Step::Offer { from: host, to }));
            for index in 1..=state.log.0.len() {
                steps.push(Step::Commit { host, index });
                steps.extend((0..count).map(|to| Step::Append { from: host, to, end: index }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn reaches(model: &EarlyNotesModel, log: &Log, mark: Rank) -> bool {
            let crew = log.last_crew().0;
            mark == Rank::default() || (model.is_confirmed(crew) && (crew.generation(), log.end()) >= mark)
        }
        vec![
            Property::<Self>::always(POWER_CUT_NEEDS_NOBODY, |model, world| {
                model.recovered_logs(world).all(|log| reaches(model, log, world.mark))
            }),
            Property::<Self>::always(MARK_COVERS, |model, world| {
                model
                    .recovered_logs(world)
                    .all(|log| !reaches(model, log, world.mark) || log.has(world.mark.1))
            }),
            Property::<Self>::sometimes("a mark is ahead of every commit", |_, world| {
                world.hosts.iter().all(|it| it.committed < world.mark.1.1)
            }),
        ]
    }
}
