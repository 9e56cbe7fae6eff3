//! Whether closes, changes of owner and saves hold, if two stations that never talk to each other record them.
//!
//! The first crew runs, and may be cut off from anyone for any time. The second is recovered from backups of the
//! founding by an operator who accepts the loss, so no mark stops it and only the stations' facts can. Two more operators
//! each restore a copy, without reaching a source. A forced close may reach any of the stations and of the first crew's
//! three voters, and a voter that it has reached answers clients.

use stateright::{Model, Property};

use crate::{require, spend};

pub const CLOSE_IS_FINAL: &str = "no turn is shown once a close is done";
pub const DISCARD_IS_TRUE: &str = "a crew shows no turn once a client was told that it is discarded";
pub const ONE_OWNER: &str = "once a restored copy runs, no other session does";
pub const STATIONS_AGREE: &str = "stations never name two owners";
pub const SAVE_IS_RESPECTED: &str = "a plain close deletes no turn that a save lacks";

const MAJORITY: u8 = 2;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A source logs its close, and reports it afterwards.
    CloseUnrecorded,
    /// A station records the close of a generation that it has shut out.
    CloseInAnyGeneration,
    /// A recovery relies on facts that it read before its grant.
    ReadBeforeTheGrant,
    /// A forced close or a later owner stops recoveries, but not notes.
    NoteAfterAnEnding,
    DiscardAtOneStation,
    /// A voter tells clients of a forced close that only it has.
    ToldOnOneTombstone,
    /// The same, once one station has it too.
    ToldOnOneStation,
    OwnerAtOneStation,
    OwnerInAnyOrder,
    SaveAtOneStation,
    /// A save goes ahead although a station says that the session is closed.
    SaveAfterTheClose,
}

#[derive(Clone, Copy, Debug)]
pub struct EndingsModel {
    pub turns: u8,
    pub flaw: Option<Flaw>,
    /// The one property to check, if not all.
    pub only: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Facts {
    /// A crew's generation is its number.
    granted: usize,
    is_closed: bool,
    is_discarded: bool,
    is_saved: bool,
    owner: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    stations: [Facts; 2],
    is_serving: [bool; 2],
    /// The stations in which the recovery has found no ending.
    has_read: [bool; 2],
    is_confirmed: bool,
    copy_runs: [bool; 2],
    /// How many of the first crew's voters have deleted it for a forced close. A third would change nothing.
    tombstones: u8,
    turns_left: u8,

    // No rule reads the rest.
    /// The save is of the founding state, so it lacks every turn.
    has_saved: bool,
    has_closed: bool,
    has_discarded: bool,
    has_told_discard: bool,
    shown_after_close: bool,
    shown_after_told: bool,
    shown_beside_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    NoteAndShowTurn { crew: usize, station: usize },
    Close { crew: usize, station: usize },
    Grant(usize),
    Read(usize),
    Confirm,
    RecordDiscard(usize),
    FinishDiscard,
    DeleteOnAVoter,
    TellDiscard,
    RecordOwner { copy: usize, station: usize },
    RunCopy(usize),
    RecordSave(usize),
    FinishSave,
}

impl EndingsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Every station must have the fact, or with this flaw only one.
    fn require_all(&self, world: &World, flaw: Flaw, has: impl Fn(&Facts) -> bool) -> Option<()> {
        require(if self.has(flaw) { world.stations.iter().any(has) } else { world.stations.iter().all(has) })
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        match step {
            Step::NoteAndShowTurn { crew, station } => {
                let facts = world.stations[station];
                require(world.is_serving[crew] && crew >= facts.granted)?;
                require(!(facts.is_discarded || facts.owner.is_some()) || self.has(Flaw::NoteAfterAnEnding))?;
                spend(&mut world.turns_left)?;
                world.shown_after_close |= world.has_closed || world.has_discarded;
                world.shown_after_told |= world.has_told_discard && crew == 0;
                world.shown_beside_copy |= world.copy_runs.contains(&true);
            }
            Step::Close { crew, station } => {
                let facts = &mut world.stations[station];
                require(std::mem::take(&mut world.is_serving[crew]) && !facts.is_saved)?;
                require(crew >= facts.granted || self.has(Flaw::CloseInAnyGeneration))?;
                facts.is_closed = !self.has(Flaw::CloseUnrecorded);
                world.has_closed = true;
            }
            Step::Grant(station) => world.stations[station].granted = 1,
            Step::Read(station) => {
                let facts = world.stations[station];
                require(facts.granted == 1 || self.has(Flaw::ReadBeforeTheGrant))?;
                require(!facts.is_closed && !facts.is_discarded && facts.owner.is_none())?;
                world.has_read[station] = true;
            }
            Step::Confirm => {
                require(world.has_read == [true; 2] && !std::mem::replace(&mut world.is_confirmed, true))?;
                require(world.stations.iter().all(|facts| facts.granted == 1))?;
                world.is_serving[1] = true;
            }
            Step::RecordDiscard(station) => world.stations[station].is_discarded = true,
            Step::FinishDiscard => {
                self.require_all(world, Flaw::DiscardAtOneStation, |facts| facts.is_discarded)?;
                world.has_discarded = true;
            }
            Step::DeleteOnAVoter => {
                require(world.tombstones < MAJORITY)?;
                world.tombstones += 1;
                world.is_serving[0] &= world.tombstones < MAJORITY;
            }
            Step::TellDiscard => {
                require(world.tombstones > 0)?;
                if world.tombstones < MAJORITY && !self.has(Flaw::ToldOnOneTombstone) {
                    self.require_all(world, Flaw::ToldOnOneStation, |facts| facts.is_discarded)?;
                }
                world.has_told_discard = true;
            }
            Step::RecordOwner { copy, station } => {
                let is_next = world.stations[..station].iter().all(|facts| facts.owner == Some(copy));
                require(is_next || self.has(Flaw::OwnerInAnyOrder))?;
                world.stations[station].owner.get_or_insert(copy);
            }
            Step::RunCopy(copy) => {
                self.require_all(world, Flaw::OwnerAtOneStation, |facts| facts.owner == Some(copy))?;
                world.copy_runs[copy] = true;
            }
            Step::RecordSave(station) => {
                require(!world.stations[station].is_closed || self.has(Flaw::SaveAfterTheClose))?;
                world.stations[station].is_saved = true;
            }
            Step::FinishSave => {
                self.require_all(world, Flaw::SaveAtOneStation, |facts| facts.is_saved)?;
                world.has_saved = true;
            }
        }
        Some(())
    }
}

impl Model for EndingsModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { is_serving: [true, false], turns_left: self.turns, ..World::default() }]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([
            Step::Confirm,
            Step::FinishDiscard,
            Step::DeleteOnAVoter,
            Step::TellDiscard,
            Step::FinishSave,
            Step::RunCopy(0),
            Step::RunCopy(1),
        ]);
        for station in 0..2 {
            steps.extend(
                [Step::Grant, Step::Read, Step::RecordDiscard, Step::RecordSave].map(|it| it(station)),
            );
            steps.extend([0, 1].map(|crew| Step::NoteAndShowTurn { crew, station }));
            steps.extend([0, 1].map(|crew| Step::Close { crew, station }));
            steps.extend([0, 1].map(|copy| Step::RecordOwner { copy, station }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(CLOSE_IS_FINAL, |_, world| !world.shown_after_close),
            Property::<Self>::always(DISCARD_IS_TRUE, |_, world| !world.shown_after_told),
            Property::<Self>::always(ONE_OWNER, |_, world| {
                !world.shown_beside_copy && world.copy_runs != [true; 2]
            }),
            Property::<Self>::always(STATIONS_AGREE, |_, world| {
                world.stations[0]
                    .owner
                    .zip(world.stations[1].owner)
                    .is_none_or(|(first, second)| first == second)
            }),
            Property::<Self>::always(SAVE_IS_RESPECTED, |model, world| {
                !(world.has_saved && world.has_closed && world.turns_left < model.turns)
            }),
            Property::<Self>::sometimes("one voter tells a client of a forced close", |_, world| {
                world.has_told_discard && world.tombstones == 1
            }),
            Property::<Self>::sometimes("the recovered crew serves, and a copy takes over", |_, world| {
                world.is_serving[1] && world.copy_runs[1]
            }),
        ];
        properties.retain(|property| self.only.is_none_or(|only| only == property.name));
        properties
    }
}
