//! Stations as replicas: they catch up from each other, are refilled, and are put back, emptied, unmounted or replaced.
//!
//! There is one session. A crew acts in one step, and a second crew can start from a backup of the first. Stations 0 and 1
//! found the site, and 2 can be added. Grants and a forced close reach one station at a time. A silent station may be
//! down, cut off or late. No client, service or other host objects, and no operator gives their word. A takeover is not
//! told from a forced close, and a copying of records is one step.

mod steps;
mod world;

use stateright::{Model, Property};

pub use self::world::World;

pub const NO_SILENT_ROLLBACK: &str =
    "nothing that was shown or closed is undone, but as the fault model allows";
pub const ONE_STATION_SERVES: &str =
    "once sound stations have copied each other, one can serve a running crew";
pub const POWER_CUT_NEEDS_NOBODY: &str = "a power cut that harms no disk needs no operator";

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub turns: u8,
    /// Starts of the second crew from a backup.
    pub rollbacks: u8,
    pub forced_closes: u8,
    /// Refills that are delayed.
    pub late_refills: u8,
    /// The rest happen to stations.
    pub silences: u8,
    pub power_cuts: u8,
    pub old_disks: u8,
    pub empty_disks: u8,
    pub unmounted_disks: u8,
    pub revocations: u8,
    pub additions: u8,
    /// Only station 0 is put back, and only station 1 falls silent. That makes a search several times smaller.
    pub has_fixed_victims: bool,
    /// Only station 2 is emptied, and every backup is from before it was added.
    pub loses_only_the_addition: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    /// A recovery goes ahead although a station has lost its record.
    EmptyStationAgrees,
    RevokedStationAgrees,
    /// A recovery misses only the stations that some record lists.
    UnlistedStationAgrees,
    /// A running crew refills stations that have all restarted, although one has lost its record.
    RefillInDoubt,
    /// Stations find by their own configuration that no record is lost.
    StationsEndDoubt,
    /// A copy stands in for a record that was not whole.
    AnyCopyStandsIn,
    RefillNamesNoStart,
    NoteBeforeCatchingUp,
    /// Any one station's records make another current.
    CatchUpFromAnyone,
    GrantsAreNotCopied,
    ShowBeforeSync,
    OneStationNotes,
    RefillWithoutInit,
    /// A grant or a forced close counts although a station has restarted since it had it.
    NoSecondPass,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Turn {
        crew: usize,
    },
    /// Every station that answers notes the commit, and it is shown.
    Show {
        crew: usize,
    },
    ShowThrough {
        crew: usize,
        station: usize,
    },
    /// With a refill, if the station needs one.
    Note {
        crew: usize,
        station: usize,
    },
    DelayRefill(usize),
    DeliverRefill,
    BackUpCrew,
    StartFromBackup,
    Grant {
        crew: usize,
        station: usize,
    },
    Confirm {
        crew: usize,
    },
    CloseAt(usize),
    ReportClose,
    Copy {
        station: usize,
        from: usize,
    },
    FallSilent(usize),
    AnswerAgain(usize),
    CutPower(usize),
    BackUp(usize),
    PutBack(usize),
    Empty(usize),
    Unmount(usize),
    Mount(usize),
    Revoke(usize),
    Add,
}

pub struct ReplicasModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

impl ReplicasModel {
    fn is_unharmed(&self, world: &World) -> bool {
        let Bounds { turns, silences, power_cuts, late_refills, .. } = world.left;
        world.left == Bounds { turns, silences, power_cuts, late_refills, ..self.bounds }
    }
}

impl Model for ReplicasModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        let stations = 0..2 + usize::from(self.bounds.additions);
        steps.extend([DeliverRefill, BackUpCrew, StartFromBackup, ReportClose, Add]);
        for crew in 0..2 {
            steps.extend([Turn { crew }, Show { crew }, Confirm { crew }]);
            for station in stations.clone() {
                steps.extend([
                    ShowThrough { crew, station },
                    Note { crew, station },
                    Grant { crew, station },
                ]);
            }
        }
        for station in stations.clone() {
            let own = [
                DelayRefill,
                CloseAt,
                FallSilent,
                AnswerAgain,
                CutPower,
                BackUp,
                PutBack,
                Empty,
                Unmount,
                Mount,
                Revoke,
            ];
            steps.extend(own.map(|step| step(station)));
            steps.extend(stations.clone().map(|from| Copy { station, from }));
        }
        if self.bounds.loses_only_the_addition {
            let is_added = world.configuration.added != 0;
            steps.retain(|it| !(matches!(it, Empty(0 | 1)) || (is_added && matches!(it, BackUp(_)))));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        world.after(self.flaw, step).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_SILENT_ROLLBACK, |_, world| world.undone == 0 || world.is_excluded()),
            Property::<Self>::always(POWER_CUT_NEEDS_NOBODY, |model, world| {
                !model.is_unharmed(world) || world.reopens_after_a_power_cut(model.flaw)
            }),
            Property::<Self>::always(ONE_STATION_SERVES, |model, world| {
                let losses = [Step::FallSilent(1), Step::Empty(1), Step::Revoke(1)];
                !model.is_unharmed(world)
                    || losses.iter().all(|&it| world.serves_after_restarts_and(model.flaw, it))
            }),
            Property::<Self>::sometimes("a turn is shown", |_, world| world.shown != 0),
        ]
    }
}
