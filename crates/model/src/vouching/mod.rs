//! Outputs that go down with their note, and wait at the client's station until the awaited stations have vouched.
//!
//! There is one session. Its crew writes generation 1, and a second crew can recover an empty log as generation 2.
//! [`crate::marks`] shows that ranks order committed entries across terms, so a rank here is a generation and an index.
//! Stations 0 and 1 found the site, and 2 can be added.
//!
//! Whatever was once sent can arrive at any time, and any number of times. So the holding station needs no queue here:
//! it may release any message that was handed to it, on any vouch that was ever made. That covers loss, delay,
//! repetition, a cut link, and whatever it drops when it restarts or has waited too long.

mod steps;
mod world;

use stateright::{Model, Property};

pub use self::world::World;

pub const SHOWN_IS_COMMITTED: &str = "what is shown is committed";
pub const SHOWN_IS_SYNCED: &str = "some station is awaited, and each has synced what is shown";
pub const NO_SILENT_ROLLBACK: &str = "nothing that was shown is undone, but as the fault model allows";
pub const LOST_STAYS_LOST: &str = "a station that has granted a recovery shows nothing from before it";
pub const ONE_COPY_RUNS: &str = "no turn from after a takeover or a forced close is shown";
pub const CLOSE_IS_RECORDED: &str = "each awaited station has recorded a close that is shown";
pub const REFUSAL_STOPS: &str = "a source that has been refused has nothing more shown";
pub const ONE_EMITTER: &str = "no host sends once a later term has begun";
pub const TERMS_RISE: &str = "a running station releases no term after a later one";
pub const LINK_IS_OPTIONAL: &str = "what no station has released, its source can still send";

/// How often each thing may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Bounds {
    pub turns: u8,
    pub messages: u8,
    pub fences: u8,
    pub elections: u8,
    pub closes: u8,
    /// Recoveries of an empty log by a second crew.
    pub rollbacks: u8,
    /// A forced close shuts the crew out in the same way.
    pub takeovers: u8,
    /// The rest happen to stations.
    pub restarts: u8,
    pub old_disks: u8,
    pub empty_disks: u8,
    pub unmounted_disks: u8,
    pub additions: u8,
    pub revocations: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    HandBeforeCommit,
    HandWithoutLease,
    HandAClose,
    HandAfterRefusal,
    AwaitNobody,
    /// An added station is awaited before any earlier one lists it.
    AwaitUnlistedStation,
    /// The message goes to a peer that is no station, and so shows it at once.
    HandToAnyPeer,
    /// The source keeps no copy of what it has handed over.
    ForgetWhatIsHanded,
    VouchBeforeSync,
    /// A later generation's mark counts, since its rank is higher.
    VouchAcrossGenerations,
    VouchWhenNotReliedOn,
    /// A station vouches and releases although its disk may be old.
    IgnoreDoubt,
    /// One awaited station's vouch is enough.
    ReleaseOnOneVouch,
    /// Vouches are counted, whoever made them.
    CountVouches,
    /// The holder stops waiting for a station that it takes to be revoked or silent.
    ShrinkAwaited,
    ReleaseWhenShutOut,
    ReleaseOlderTerms,
    /// An early note is taken before any source's note since the station started.
    EarlyNoteAfterStart,
    EarlyNoteWhenShutOut,
    /// An early note makes a record relied on.
    EarlyNoteRefills,
    /// A record is refilled with the commit, although its station may have vouched for more before it lost its disk.
    RefillBelowOffer,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Turn,
    Close,
    Commit,
    /// The successor has the whole log, and the messages that were held.
    Fence,
    /// The new source has only what was committed.
    Elect,
    /// Any of the stations may be late, so `awaited` is any set of those that are relied on, with a bit for each.
    Hand {
        awaited: u8,
    },
    HandAsDeposed,
    HearRefusal(usize),
    /// A founding station has answered that it lists the added one.
    RelyOnAdded,
    /// The message with this number, among those that were handed over.
    Release(usize),
    Note {
        station: usize,
        index: u8,
    },
    /// Of the log's end, which may never be committed.
    EarlyNote(usize),
    Refill(usize),
    Sync(usize),
    RecordClose(usize),
    RecordTakeover(usize),
    AcceptLoss,
    Grant(usize),
    Confirm,
    NoteRecovered(usize),
    Restart(usize, Disk),
    CatchUp(usize),
    Add,
    Revoke(usize),
}

/// What a station starts on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disk {
    /// Its own, also after it has run without.
    Current,
    Old,
    Empty,
    Unmounted,
}

#[derive(Clone, Debug, Default)]
pub struct VouchingModel {
    pub bounds: Bounds,
    /// The client's station.
    pub holder: usize,
    pub has_early_notes: bool,
    /// Some rules cover for each other, so several can be broken at once.
    pub flaws: Vec<Flaw>,
}

impl Model for VouchingModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.bounds)]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            Turn,
            Close,
            Commit,
            Fence,
            Elect,
            HandAsDeposed,
            RelyOnAdded,
            AcceptLoss,
            Confirm,
            Add,
        ]);
        steps.extend((0..1 << world.stations.len()).map(|awaited| Hand { awaited }));
        steps.extend((0..world.handed.len()).map(Release));
        for station in 0..world.stations.len() {
            let kinds = [HearRefusal, EarlyNote, Refill, Sync, RecordClose, RecordTakeover, Grant];
            steps.extend(kinds.into_iter().chain([NoteRecovered, CatchUp, Revoke]).map(|step| step(station)));
            steps.extend((1..=world.source.committed).map(|index| Note { station, index }));
            let disks = [Disk::Current, Disk::Old, Disk::Empty, Disk::Unmounted];
            steps.extend(disks.map(|disk| Restart(station, disk)));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step)?;
        self.send_vouches(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        macro_rules! unbroken {
            ($($name:ident),*) => {
                vec![$(Property::<Self>::always($name, |_, world| world.broken != Some($name))),*]
            };
        }
        let mut properties = unbroken![
            SHOWN_IS_COMMITTED,
            SHOWN_IS_SYNCED,
            LOST_STAYS_LOST,
            ONE_COPY_RUNS,
            CLOSE_IS_RECORDED,
            REFUSAL_STOPS,
            ONE_EMITTER,
            TERMS_RISE
        ];
        properties.extend([
            Property::<Self>::always(NO_SILENT_ROLLBACK, |_, world| !world.has_rolled_back_silently()),
            Property::<Self>::always(LINK_IS_OPTIONAL, |_, world| {
                world.handed.iter().all(|it| it.is_kept_by_source || world.shown.contains(it))
            }),
            Property::<Self>::sometimes("a message is released after every fault", |_, world| {
                let Bounds { fences, elections, restarts, old_disks, empty_disks, additions, .. } =
                    world.left;
                !world.shown.is_empty()
                    && [fences, elections, restarts, old_disks, empty_disks, additions] == [0; 6]
            }),
            Property::<Self>::sometimes("the crew is shut out after it has shown something", |_, world| {
                !world.shown.is_empty() && world.left.rollbacks + world.left.takeovers == 0
            }),
        ]);
        properties
    }
}
