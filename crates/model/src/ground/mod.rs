//! Which recoveries may serve, if stations on the ground note a position before anything of it is shown.
//!
//! Hosts 0 to 2 are the first crew, and hosts 3 to 5 the one that it can move to. A running crew acts in one step, and
//! its elections and leases are left to [`crate::marks`]. No client, service or other host ever objects to a
//! recovery here, so the stations and the crew's own disks must suffice. Whatever a station has noted counts as shown at
//! once. That covers an emission through the station, and one that the source holds until the station has answered.

mod log;
mod steps;
mod world;

use stateright::{Model, Property};

pub use self::world::{Bounds, World};
use self::world::{GROUPS, HOSTS, Phase};

pub const NOTHING_LOST: &str = "a crew that serves holds all that was shown";
pub const NO_FORMER_CREW: &str = "the first crew does not serve without what the second has shown";
pub const ONLY_THE_RESIDUAL: &str = "a loss takes two bad disks and a station that has yet to catch up";
pub const LAST_COPY: &str = "only a fault deletes the last copy";
pub const NO_OPERATOR: &str = "power cuts, former crews and one bad disk need no operator";

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Hosts decide alone, by a census and clients that have seen no more than the log holds.
    NoStation,
    /// A source emits, and tells the station afterwards.
    NoteAfterwards,
    /// It has an entry noted before the commit, to hide the round trip.
    NoteUncommitted,
    /// Any one log that holds the mark may serve, whatever the crew's other disks hold.
    TrustTheMarkAlone,
    /// The mark is compared with the log's end, which an unconfirmed recovery raises.
    RankByEnd,
    /// A grant does not shut earlier generations out.
    NoteAnyGeneration,
    /// A grant is answered before it is synced.
    GrantUnsynced,
    /// One station's grant is enough.
    AskOneStation,
    /// A source relies on an added station that the first has not heard of.
    AddStationSilently,
    /// An operator who accepts a loss can undo a close (R83, O122).
    GiveUpAClose,
    /// A host joins any crew, whatever its own log's rank.
    JoinAnyCrew,
    /// A station grants its last generation again, to whichever crew asks.
    GrantTwice,
    /// One log is enough if every station has taken a note since it last started.
    TrustStationsThatHaveHeard,
    /// The same, but only a note that was made after that start counts.
    TrustStationsThatHaveHeardAfresh,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GroundModel {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
    pub has_second_station: bool,
    /// Recovering hosts have a configuration that lacks the second station and the second group.
    pub has_old_book: bool,
    /// Otherwise a mark is synced at any later time.
    pub syncs_marks: bool,
    /// Somebody vouches for a log that no station has a mark for: an operator, or without stations a client.
    pub is_vouched_for: bool,
    /// Two crews may draw the same generation.
    pub repeats_generations: bool,
    /// The properties to check.
    pub demands: &'static [&'static str],
}

/// `reach` is the number of the crew's disks that get the new entry. Two commit it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Turn {
        group: usize,
        reach: usize,
    },
    Close {
        group: usize,
        reach: usize,
    },
    /// The crew moves to the other group, confirmed or not. A host that is down meanwhile keeps its log.
    Move {
        group: usize,
        leaves_a_log: bool,
    },
    Note {
        group: usize,
        station: usize,
        is_late: bool,
    },
    DeliverLateNote,
    ShowUnnoted(usize),
    /// The source tells the first station of the second, and relies on that from then on.
    AddStation(usize),

    /// The crew loses its majority, or gives up its identities because a station has shut it out.
    Stop(usize),
    Reform {
        host: usize,
        generation: u8,
    },
    AcceptLoss(usize),
    Grant {
        group: usize,
        station: usize,
    },
    Confirm {
        group: usize,
        reach: usize,
    },

    /// Every disk is copied, the stations' too.
    BackUp,
    PutBack(usize),
    /// A disk goes back to when its log had this length. With none, it is empty.
    Shorten {
        host: usize,
        length: usize,
    },
    SyncStation(usize),
    CutStationPower(usize),
    PutStationBack(usize),
    EmptyStation(usize),
    /// Recoveries no longer ask the first station. A source that has not heard of that goes on noting there.
    RevokeStation,
}

impl Model for GroundModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds, self.lists_second_station())]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        let stations = 0..=usize::from(self.has_second_station);
        steps.extend([Step::DeliverLateNote, Step::BackUp, Step::RevokeStation]);
        for station in stations.clone() {
            let kinds = [Step::SyncStation, Step::CutStationPower, Step::PutStationBack, Step::EmptyStation];
            steps.extend(kinds.map(|step| step(station)));
        }
        for host in (0..HOSTS).filter(|host| world.crews[host / 3].phase == Phase::Stopped) {
            steps.push(Step::PutBack(host));
            steps.extend((0..world.disks[host].log.len()).map(|length| Step::Shorten { host, length }));
            steps.extend((1..=self.bounds.recoveries).map(|generation| Step::Reform { host, generation }));
        }
        for group in (0..GROUPS).filter(|&group| world.crews[group].phase != Phase::Stopped) {
            steps.extend(
                [Step::Stop, Step::ShowUnnoted, Step::AddStation, Step::AcceptLoss].map(|it| it(group)),
            );
            steps.extend([false, true].map(|leaves_a_log| Step::Move { group, leaves_a_log }));
            for reach in 1..=3 {
                steps.extend([
                    Step::Turn { group, reach },
                    Step::Close { group, reach },
                    Step::Confirm { group, reach },
                ]);
            }
            for station in stations.clone() {
                steps.push(Step::Grant { group, station });
                steps.extend([false, true].map(|is_late| Step::Note { group, station, is_late }));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step)?;
        next.sort_stopped_hosts();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NOTHING_LOST, |model, world| !model.has_lost(world)),
            Property::<Self>::always(NO_FORMER_CREW, |model, world| {
                world.left.moves == model.bounds.moves || !model.serves_with_a_loss(world, 0)
            }),
            Property::<Self>::always(ONLY_THE_RESIDUAL, |model, world| {
                model.is_residual(world) || !(model.has_lost(world) || world.deleted_last_copy)
            }),
            Property::<Self>::always(LAST_COPY, |_, world| !world.deleted_last_copy),
            Property::<Self>::always(NO_OPERATOR, |model, world| {
                let stations = |it: Bounds| it.old_stations + it.empty_stations + it.revocations;
                let bad = world.bad_disks_of_the_crew + stations(model.bounds) - stations(world.left);
                bad > 1 || model.is_residual(world) || (0..HOSTS).any(|host| model.reopens(world, host))
            }),
        ];
        properties.retain(|property| self.demands.contains(&property.name));
        properties.push(Property::<Self>::sometimes("a recovered crew serves", |_, world| {
            let is_recovered = world.crews.iter().any(|it| it.phase == Phase::Serving && it.generation > 0);
            is_recovered && !world.shown.is_empty()
        }));
        properties
    }
}

impl GroundModel {
    fn lists_second_station(&self) -> bool {
        self.has_second_station && !self.has_old_book
    }

    fn is_residual(&self, world: &World) -> bool {
        let has_forgotten = world.was_misled
            || world.is_first_revoked
            || world.stations.iter().any(|it| it.record != it.ideal);
        has_forgotten && self.bounds.bad_disks - world.left.bad_disks >= 2
    }

    fn has_lost(&self, world: &World) -> bool {
        world.has_forked || (0..GROUPS).any(|group| self.serves_with_a_loss(world, group))
    }

    /// A crew that all of its stations have shut out can show nothing.
    fn serves_with_a_loss(&self, world: &World, group: usize) -> bool {
        let crew = &world.crews[group];
        let stations = &world.stations[..=usize::from(crew.knows_second_station)];
        crew.phase == Phase::Serving
            && stations.iter().any(|station| self.admits(&station.record, crew.generation))
            && !world.holds_all_shown(&crew.log)
    }

    /// Whether this host would bring the session back whole by itself, if every host lost power now.
    fn reopens(&self, world: &World, host: usize) -> bool {
        let (group, mut world) = (host / 3, World { crews: Default::default(), ..*world });
        world.left.recoveries += 1;
        let station = usize::from(world.is_first_revoked);
        let mut take = |step| self.take(&mut world, step).is_some();
        if !take(Step::Reform { host, generation: self.bounds.recoveries + 1 }) {
            return false;
        }
        (0..2).for_each(|station| _ = take(Step::Grant { group, station }));
        take(Step::Confirm { group, reach: 3 })
            && (take(Step::Note { group, station, is_late: false }) || take(Step::ShowUnnoted(group)))
            && !self.has_lost(&world)
    }
}
