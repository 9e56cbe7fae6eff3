//! What one flipped bit can do while voters are replaced by copies of each other.
//!
//! A check takes one step, and is logged before the next replacement. A copy keeps its damage, as if its base had it too.

use stateright::{Model, Property};

use crate::{require, spend};

pub const ONE_IS_RIGHT: &str = "some voter has the right state";
pub const LATE_FLIP_IS_OUTVOTED: &str = "a follower whose bit flips after the last check stops nothing";

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Nothing compares the copies until a turn reads the bit (O2774).
    NoCheck,
    /// Two copies with a common past count as one, whatever the third has passed since (T1635).
    IgnorePassedCheck,
    /// Two copies that have passed a check count as two, even against one that has failed it.
    CountTheOthersCheck,
}

#[derive(Clone, Copy, Debug)]
pub struct SeedingModel {
    pub replacements: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    is_damaged: [bool; 3],
    /// When each two copies last had one state between them. Zero if they never had.
    parted: [[u8; 3]; 3],
    /// When each last passed a check.
    passed: [u8; 3],
    now: u8,
    is_check_due: bool,
    /// The copy whose bit has flipped, unless a check was due then or a voter has been replaced since.
    late_flip: Option<usize>,
    /// The source when the session stopped.
    stopped_under: Option<usize>,
    flips_left: u8,
    replacements_left: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Flip(usize),
    Replace {
        voter: usize,
        donor: usize,
    },
    Check {
        source: usize,
    },
    /// A turn reads the bit.
    Read {
        source: usize,
    },
}

impl World {
    fn seed(&mut self, copy: usize, donor: usize) {
        self.now += 1;
        (self.is_damaged[copy], self.passed[copy]) = (self.is_damaged[donor], self.passed[donor]);
        for other in (0..3).filter(|&it| it != copy) {
            let at = if other == donor { self.now } else { self.parted[donor][other] };
            (self.parted[copy][other], self.parted[other][copy]) = (at, at);
        }
    }
}

impl SeedingModel {
    fn is_outvoted(&self, world: &World, objector: usize) -> bool {
        let [one, other] = [1, 2].map(|it| (objector + it) % 3);
        let passed = match self.flaw {
            Some(Flaw::IgnorePassedCheck) => 0,
            Some(Flaw::CountTheOthersCheck) => world.passed[one],
            _ => world.passed[objector],
        };
        let (theirs, own) = (world.parted[one][other], world.parted[objector]);
        theirs == 0 || theirs < own[one].max(own[other]).max(passed)
    }

    fn compare(&self, world: &mut World, source: usize) {
        let objectors = Vec::from_iter((0..3).filter(|&it| world.is_damaged[it] != world.is_damaged[source]));
        match objectors[..] {
            [] => {}
            [objector] if self.is_outvoted(world, objector) => {
                world.seed(objector, source);
                world.late_flip = None;
            }
            _ => world.stopped_under = Some(source),
        }
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        require(world.stopped_under.is_none())?;
        match step {
            Step::Flip(copy) => {
                spend(&mut world.flips_left)?;
                world.is_damaged[copy] = true;
                world.late_flip = (!world.is_check_due).then_some(copy);
            }
            Step::Replace { voter, donor } => {
                require(voter != donor && (!world.is_check_due || self.flaw == Some(Flaw::NoCheck)))?;
                spend(&mut world.replacements_left)?;
                world.seed(voter, donor);
                (world.is_check_due, world.late_flip) = (true, None);
            }
            Step::Check { source } => {
                require(world.is_check_due && self.flaw != Some(Flaw::NoCheck))?;
                (world.is_check_due, world.now) = (false, world.now + 1);
                for copy in (0..3).filter(|&it| world.is_damaged[it] == world.is_damaged[source]) {
                    world.passed[copy] = world.now;
                }
                self.compare(world, source);
            }
            Step::Read { source } => self.compare(world, source),
        }
        Some(())
    }
}

impl Model for SeedingModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { flips_left: 1, replacements_left: self.replacements, ..World::default() }]
    }

    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        for it in 0..3 {
            steps.extend([Step::Flip(it), Step::Check { source: it }, Step::Read { source: it }]);
            steps.extend((0..3).map(|donor| Step::Replace { voter: it, donor }));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_IS_RIGHT, |_, it| it.is_damaged != [true; 3]),
            Property::<Self>::always(LATE_FLIP_IS_OUTVOTED, |_, it| {
                it.late_flip.zip(it.stopped_under).is_none_or(|(copy, source)| copy == source)
            }),
            Property::<Self>::sometimes("the session stops", |_, it| it.stopped_under.is_some()),
        ]
    }
}
