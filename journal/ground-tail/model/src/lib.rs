//! A model check of the rules in `../README.md`, by which the ground holds the tail of a session's log.
//!
//! There is one session, with three voters and two stations. A third station can replace one. There is no clock and no
//! lease. Whatever a source could have sent to a station may arrive at any later time, any number of times, or never, so
//! crashes, pauses and partitions need no steps of their own.
//!
//! An election, an append with its acknowledgement, and a station's write with its sync are one step each. Left out are
//! changes of crew, bases and bundles, divergence, effects, forced closes, saves, objections, an operator's word, empty
//! rosters, and the bound on the tail. Generations are assumed to rise. Progress is checked only by the [`SIGHTS`].
//!
//! Each [`Flaw`] breaks one rule, and the search must then find a counterexample.

pub mod cases;
pub mod search;
mod steps;
mod world;

pub use self::world::{Position, World};

pub const ONE_VALUE: &str = "all that is shown is of one history";
pub const KEPT: &str = "the newest source that may serve has all that was shown";
pub const REPLAYS: &str = "each turn in a log follows the one that it was run after";
pub const POWER_CUT_NEEDS_NOBODY: &str = "any two hosts' disks reach every mark, unless hosts were put back";

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub turns: u8,
    /// Beside the one that ends each adoption.
    pub rosters: u8,
    pub elections: u8,
    pub fences: u8,
    /// Power cuts of the whole crew, each of which may harm one host's disk.
    pub recoveries: u8,
    /// Recoveries from any log that there has ever been, beside a crew that may still run.
    pub rollbacks: u8,
    /// The rest happen to stations. A stray seal is a late one, or one whose answer is lost.
    pub stray_seals: u8,
    pub restarts: u8,
    pub old_disks: u8,
    pub empty_disks: u8,
    pub replacements: u8,
    /// One station's mark is enough to show a commit.
    pub stations_may_be_late: bool,
    /// A note may settle one turn fewer than is committed, as when no second disk can rebuild that.
    pub notes_may_lag: bool,
    /// A station may be put back before another that was has had a note whose roster names its start.
    pub old_disks_overlap: bool,
    /// Only station 1 is put back. With one old disk and no replacement, that loses nothing but mirror images.
    pub has_fixed_victim: bool,
    /// No power cut harms a host's disk.
    pub hosts_keep_their_disks: bool,
    /// A turn is on its source's disk before anything shows it.
    pub source_syncs: bool,
    /// There is no tail. A commit is shown once the stations have marked it, whoever hears of that.
    pub has_only_marks: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    AppendOverGap,
    HoldsBeforeSync,
    RosterGoesToGround,
    OneStationShows,
    /// A station that has reached a later term counts as holding every entry of earlier ones.
    LaterTermCovers,
    /// One station's note of a commit and the other's tail are enough together, although the first is sealed.
    SealedStationHolds,
    /// A station drops the entries whose origins are below its mark.
    DropByMark,
    SettleUncommitted,
    DropWithoutMark,
    AnyNoteOpens,
    UncommittedRosterOpens,
    /// An emptied station's record is made whole by any note of a leader.
    EarlyRefill,
    /// The disk says whether the tail is open.
    OpenOnDisk,
    /// The disk has the ticket, so an old one brings back the first.
    TicketOnDisk,
    TicketSurvivesSeal,
    /// A restarted station may answer alone once it has copied the other's tail.
    CopyAnswersAlone,
    /// A restarted station copies the other's tail, and takes entries if the other does.
    CopyReopens,
    ElectionSkipsTail,
    ReadWithoutSealing,
    /// The answer to a seal lacks an entry whose sync is under way.
    AnswerOmitsUnsynced,
    RestartedStationAnswersAlone,
    /// A station that has been replaced may answer alone.
    UnlistedStationAnswers,
    EmptyStationAnswers,
    AdoptWhateverIsMissing,
    /// A leader runs turns before it logs a roster, and may send them to a tail that is still open.
    NoRosterAfterAdoption,
    /// A successor never adopts, even if its predecessor had yet to.
    FenceExcusesAdoption,
    UnsyncedFenceCommits,
    RecoverySkipsTail,
    RecoveryAsksOne,
}

/// A crew's hosts are numbered afresh after each step, by their terms and logs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Run { term: u8 },
    LogRoster { term: u8, replaces: bool },
    Replicate { term: u8, host: u8, index: u8 },
    Elect { crew: u8, candidate: u8, voter: u8 },
    CastFence { term: u8, to: u8, syncs: bool },
    TakeFence { crew: u8, host: u8 },
    Recover { log: Position, rolls_back: bool },
    Grant { term: u8, station: u8 },
    Append { station: u8, turn: u8 },
    Note { term: u8, station: u8, index: u8, lags: bool },
    Seal { term: u8, station: u8, most: u8 },
    StraySeal(u8),
    Restart(u8),
    BackUp(u8),
    PutBack(u8),
    Empty(u8),
    Copy(u8),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Model {
    pub bounds: Bounds,
    pub flaw: Option<Flaw>,
}

/// Situations that show a search not to be vacuous. [`Model::sights`] has a bit for each.
pub const SIGHTS: [&str; 6] = [
    "an elected leader adopts a shown turn",
    "a turn is adopted by two leaders",
    "a successor shows a turn before any commit in its term",
    "a confirmed recovery has adopted a shown turn",
    "a turn is shown before its commit, after an adoption",
    "the stations hold tails of different terms",
];

impl Model {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Those that may be enabled.
    pub fn steps(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        let (left, stations) = (world.left, 0..2 + self.bounds.replacements.min(1));
        for source in world.sources.iter() {
            let (term, end) = (source.term, source.end());
            for station in stations.clone() {
                for index in source.least_commit..=source.commit {
                    steps.push(Note { term, station, index, lags: false });
                    steps.extend(self.bounds.notes_may_lag.then_some(Note {
                        term,
                        station,
                        index,
                        lags: true,
                    }));
                }
                if source.is_leading && !source.has_adopted {
                    let longest = world.stations[usize::from(station)].disk.tail.count_ones() as u8;
                    steps.extend((1..=longest.max(1)).map(|most| Seal { term, station, most }));
                } else if source.is_leading && source.crew() > 0 {
                    steps.push(Grant { term, station });
                }
            }
            for index in source.base.index() + 1..=end.index() {
                let log = Position(term, index);
                steps.extend((left.recoveries > 0).then_some(Recover { log, rolls_back: false }));
                steps.extend((left.rollbacks > 0).then_some(Recover { log, rolls_back: true }));
            }
            if source.is_leading {
                steps.extend((left.turns > 0).then_some(Run { term }));
                steps.extend((left.rosters > 0).then_some(LogRoster { term, replaces: false }));
                steps.extend((left.replacements > 0).then_some(LogRoster { term, replaces: true }));
                for (host, follower) in (0..).zip(&world.crews[source.crew()]) {
                    if follower.term < term || (follower.term == term && !follower.is_leading) {
                        steps.extend((2..=end.index()).map(|index| Replicate { term, host, index }));
                        if left.fences > 0 {
                            steps.extend([false, true].map(|syncs| CastFence { term, to: host, syncs }));
                        }
                    }
                }
            }
        }
        for (crew, hosts) in (0..).zip(&*world.crews) {
            for (host, it) in (0..).zip(hosts) {
                steps.extend(it.fence.map(|_| TakeFence { crew, host }));
                let voters = (0..3).filter(|&voter| voter != host && left.elections > 0);
                steps.extend(voters.map(|voter| Elect { crew, candidate: host, voter }));
            }
        }
        for station in stations {
            if world.stations[usize::from(station)].open.is_some() && !self.bounds.has_only_marks {
                steps.extend((1..world.turns.len() as u8).map(|turn| Append { station, turn }));
            }
            steps.extend((left.stray_seals > 0).then_some(StraySeal(station)));
            steps.extend((left.restarts > 0).then_some(Restart(station)));
            steps.extend(
                (left.old_disks > 0 && (station == 1 || !left.has_fixed_victim)).then_some(BackUp(station)),
            );
            steps.extend(world.stations[usize::from(station)].backup.map(|_| PutBack(station)));
            steps.extend((left.empty_disks > 0).then_some(Empty(station)));
            steps.extend(self.flaw.map(|_| Copy(station)));
        }
    }

    pub fn after(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.after(self, step)?;
        next.forget(self);
        Some(next)
    }

    /// The first property that does not hold.
    pub fn broken(&self, world: &World) -> Option<&'static str> {
        let newest = world.sources.iter().rfind(|it| world.is_confirmed(it.end()))?;
        let mark = world.stations.iter().map(|it| it.disk.mark).max()?;
        let [_, second, best] = world.disks().map(|it| world.rank(it));
        if world.has_shown_two_values {
            Some(ONE_VALUE)
        } else if newest.has_adopted && !world.history(newest.end()).starts_with(world.shown) {
            Some(KEPT)
        } else if world.has_broken_a_chain {
            Some(REPLAYS)
        } else {
            let is_checked = self.bounds.recoveries > 0 && !world.has_rolled_back;
            (is_checked && second.min(best) < mark).then_some(POWER_CUT_NEEDS_NOBODY)
        }
    }

    pub fn sights(&self, world: &World) -> u8 {
        let mut sights = [false; SIGHTS.len()];
        let mut adopted = 0u16;
        for source in world.sources.iter() {
            for (index, entry) in (source.base.index() + 1..).zip(&source.own[..source.length.into()]) {
                let Some(turn) = entry.turn() else { continue };
                let (is_own, is_shown) =
                    (world.turn(turn).origin.term() == source.term, world.shown.has(turn));
                let is_recovery = source.term % world::TERMS_PER_CREW == 0;
                sights[0] |= !is_own && is_shown && !is_recovery;
                sights[1] |= !is_own && adopted >> turn & 1 == 1;
                sights[2] |= is_own && is_shown && source.commit == 0 && !self.bounds.has_only_marks;
                sights[3] |= !is_own && is_shown && is_recovery && world.is_confirmed(source.end());
                sights[4] |= is_own && is_shown && adopted != 0 && source.commit < index;
                adopted |= u16::from(!is_own) << turn;
            }
        }
        let term = |station: usize| {
            world::members(world.stations[station].disk.tail).map(|it| world.turn(it).origin.term()).max()
        };
        sights[5] = term(0).zip(term(1)).is_some_and(|(one, other)| one != other);
        (0..).zip(sights).map(|(bit, is_seen)| u8::from(is_seen) << bit).sum()
    }
}

/// Ends a step that is not enabled.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Uses one of the times that the bounds allow something, or ends the step.
fn spend(allowance: &mut u8) -> Option<()> {
    allowance.checked_sub(1).map(|left| *allowance = left)
}
