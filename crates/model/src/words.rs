//! Whether a forced close holds while a recovered crew that is out of range has been confirmed and has yet to serve.
//!
//! The close is only on the two stations. Each may restart on its own disk, on one from before the recovery, or on an empty
//! one. The source goes by the last answer that it has read from each. An operator gives a word only before the close, and
//! at most one station's disk is old, since two would look like a power cut.

use stateright::{Model, Property};

use crate::{require, spend};

pub const CLOSE_IS_FINAL: &str = "a closed session does not serve without a later word";

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An earlier confirmation stands for a lost record even if every station is in doubt (R2901).
    ConfirmationLasts,
    /// So does an operator's word, although every station has restarted since (R3300).
    WordLasts,
    /// A grant goes by an answer from before another station was found in doubt.
    GrantOnOutdatedAnswers,
}

#[derive(Clone, Copy, Debug)]
pub struct WordsModel {
    pub restarts: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Own,
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Station {
    start: u8,
    is_in_doubt: bool,
    has_lost_record: bool,
    has_granted: bool,
    has_close: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    stations: [Station; 2],
    answers: [Station; 2],
    is_outdated: [bool; 2],
    /// The stations' starts when an operator last spoke.
    word: Option<[u8; 2]>,
    is_confirmed: bool,
    is_closed: bool,
    is_serving: bool,
    restarts_left: u8,
    old_disks_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Restart(usize, Disk),
    Read(usize),
    GiveWord,
    Grant(usize),
    Confirm,
    Close,
    Serve,
}

impl WordsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_go_on(&self, world: &World) -> bool {
        let answers = world.answers;
        let may_have_ended = answers.iter().all(|it| it.is_in_doubt);
        let is_vouched_for = |starts: [u8; 2]| (0..2).any(|it| answers[it].start == starts[it]);
        !answers.iter().any(|it| it.has_close)
            && (!answers.iter().any(|it| it.has_lost_record)
                || (world.is_confirmed && (!may_have_ended || self.has(Flaw::ConfirmationLasts)))
                || world
                    .word
                    .is_some_and(|it| !may_have_ended || is_vouched_for(it) || self.has(Flaw::WordLasts)))
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        require(!world.is_serving)?;
        match step {
            Step::Restart(station, disk) => {
                spend(&mut world.restarts_left)?;
                let station = &mut world.stations[station];
                let kept = match disk {
                    Disk::Own => *station,
                    Disk::Old => spend(&mut world.old_disks_left).map(|()| Station::default())?,
                    Disk::Empty => Station { has_lost_record: true, ..Station::default() },
                };
                *station = Station { start: station.start + 1, is_in_doubt: true, ..kept };
            }
            Step::Read(station) => {
                let earlier = std::mem::replace(&mut world.answers[station], world.stations[station]);
                world.is_outdated[station] = false;
                world.is_outdated[1 - station] |= earlier.start != world.stations[station].start;
            }
            Step::GiveWord => {
                world.word = require(!world.is_closed).map(|()| Some(world.answers.map(|it| it.start)))?
            }
            // It arrives at once, so it finds the start that was read.
            Step::Grant(station) => {
                require(
                    self.may_go_on(world) && world.answers[station].start == world.stations[station].start,
                )?;
                require(world.is_outdated == [false; 2] || self.has(Flaw::GrantOnOutdatedAnswers))?;
                (world.stations[station].has_granted, world.stations[station].is_in_doubt) = (true, false);
            }
            // Every station confirms that it has not restarted since its grant.
            Step::Confirm | Step::Serve => {
                require(self.may_go_on(world) && world.answers == world.stations)?;
                require(world.answers.iter().all(|it| it.has_granted && !it.is_in_doubt))?;
                (world.is_confirmed, world.is_serving) = (true, step == Step::Serve);
            }
            Step::Close => {
                require(!std::mem::replace(&mut world.is_closed, true))?;
                world.stations.iter_mut().for_each(|it| it.has_close = true);
            }
        }
        Some(())
    }
}

impl Model for WordsModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { restarts_left: self.restarts, old_disks_left: 1, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::GiveWord, Step::Confirm, Step::Close, Step::Serve]);
        for station in 0..2 {
            steps.extend([Step::Read(station), Step::Grant(station)]);
            steps.extend([Disk::Own, Disk::Old, Disk::Empty].map(|disk| Step::Restart(station, disk)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(CLOSE_IS_FINAL, |_, it| !(it.is_closed && it.is_serving)),
            Property::<Self>::sometimes("a word lets it serve without a record", |_, it| {
                it.is_serving && it.word.is_some() && it.stations.iter().all(|it| it.has_lost_record)
            }),
        ]
    }
}
