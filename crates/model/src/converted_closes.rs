//! Whether a close ends the right sessions after an upgrade from a release that let an operator give it up.
//!
//! The session is closed from the start, and the host with its tombstone is away until after the upgrade. Three other hosts
//! have backups. A crew from those lists its recoveries, and remembers the latest whose loss was accepted, and the latest
//! that had been at the upgrade.

use stateright::{Model, Property};

use crate::require;

pub const REOPENING_STANDS: &str = "nobody is told of a close that the earlier release gave up";
pub const CLOSE_STANDS: &str = "a tombstone gives way to no other crew";

/// The third host may have missed every recovery.
const HOSTS_WITH_THE_CREW: usize = 2;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ToldInDoubt,
    SettledWithTwoSilent,
    /// A later consent replaces the earlier release's.
    EarlierConsentIsForgotten,
    /// Any consent counts for the earlier release's recovery.
    LaterConsentCounts,
}

#[derive(Clone, Copy, Debug)]
pub struct ConvertedClosesModel {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    EarlierRelease,
    Upgraded,
    WithStations,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Tombstone {
    #[default]
    InDoubt,
    Settled,
    GivenUp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    stage: Stage,
    /// By stage.
    has_recovered: [bool; 3],
    loss_accepted: Option<Stage>,
    earlier_loss_accepted: Option<Stage>,
    tombstone: Tombstone,
    has_answered: [bool; 3],

    // No rule reads the rest.
    is_reopened: bool,
    has_told_close: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Recover,
    AcceptLoss,
    Upgrade,
    AddStations,
    AnswerCensus(usize),
    Settle,
    TellClose,
}

impl ConvertedClosesModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn crew_has_given_up_close(&self, world: &World) -> bool {
        let consent = match self.flaw {
            Some(Flaw::EarlierConsentIsForgotten) => {
                world.loss_accepted.filter(|&it| it == Stage::EarlierRelease)
            }
            Some(Flaw::LaterConsentCounts) => world.loss_accepted,
            _ => world.earlier_loss_accepted,
        };
        world.has_recovered[Stage::EarlierRelease as usize] && consent.is_some()
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let is_in_doubt = world.stage > Stage::EarlierRelease && world.tombstone == Tombstone::InDoubt;
        match step {
            Step::Recover => world.has_recovered[world.stage as usize] = true,
            Step::AcceptLoss => {
                require(world.has_recovered[world.stage as usize])?;
                world.loss_accepted = Some(world.stage);
                world.is_reopened |= world.stage == Stage::EarlierRelease;
            }
            Step::Upgrade => {
                require(world.stage == Stage::EarlierRelease)?;
                world.earlier_loss_accepted = world.loss_accepted;
                world.stage = Stage::Upgraded;
            }
            Step::AddStations => {
                require(world.stage == Stage::Upgraded)?;
                world.stage = Stage::WithStations;
            }
            Step::AnswerCensus(host) => {
                require(is_in_doubt)?;
                world.has_answered[host] = true;
                if host < HOSTS_WITH_THE_CREW && self.crew_has_given_up_close(world) {
                    world.tombstone = Tombstone::GivenUp;
                }
            }
            Step::Settle => {
                let silent = world.has_answered.iter().filter(|&&it| !it).count();
                require(is_in_doubt && silent <= 1 + usize::from(self.has(Flaw::SettledWithTwoSilent)))?;
                world.tombstone = Tombstone::Settled;
            }
            Step::TellClose => {
                let is_settled = world.tombstone == Tombstone::Settled;
                require(is_settled || (is_in_doubt && self.has(Flaw::ToldInDoubt)))?;
                world.has_told_close = true;
            }
        }
        Some(())
    }
}

impl Model for ConvertedClosesModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, _: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Recover, Step::AcceptLoss, Step::Upgrade, Step::AddStations]);
        steps.extend((0..3).map(Step::AnswerCensus).chain([Step::Settle, Step::TellClose]));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(REOPENING_STANDS, |_, it| !(it.is_reopened && it.has_told_close)),
            Property::<Self>::always(CLOSE_STANDS, |_, it| {
                it.is_reopened || it.tombstone != Tombstone::GivenUp
            }),
            Property::<Self>::sometimes("a close is told beside backups that were resumed", |_, it| {
                it.has_told_close && it.loss_accepted.is_some()
            }),
            Property::<Self>::sometimes("a close is told beside backups that were only started", |_, it| {
                it.has_told_close && it.loss_accepted.is_some() && it.has_recovered[0]
            }),
            Property::<Self>::sometimes("a reopening stands after a second consent", |_, it| {
                it.tombstone == Tombstone::GivenUp && it.loss_accepted == Some(Stage::WithStations)
            }),
        ]
    }
}
