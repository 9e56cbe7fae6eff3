//! Whether a station may release a message that it holds for a client, on its own mark and on other stations' word.
//!
//! Station 0 holds the messages. Generation 1 writes two entries, and generation 2 recovers an empty log. Whatever has been
//! sent can arrive at any time, and any number of times. [`crate::marks`] shows that a generation's commits form one
//! history, so a fence and a takeover are alike here: a later term sends, and the earlier one's messages are still on their way.

use stateright::{Model, Property};

use crate::require;

pub const AWAITED_HAVE_SYNCED: &str = "every station that the source awaited has synced what is shown";
pub const LOST_HISTORY_IS_OVER: &str = "nothing of a lost history is shown after its recovery";
pub const FORCED_CLOSE_STANDS: &str = "no turn from after a forced close is shown";
pub const SHOWN_CLOSE_IS_RECORDED: &str = "every awaited station has a close that is shown";
pub const REFUSAL_STOPS_THE_SOURCE: &str = "nothing is shown that the source sent after a refusal";
pub const TERMS_RISE: &str = "no term is shown after a later one";
pub const ROLLBACK_IS_SEEN: &str = "no recovery loses what was shown without an operator's word";

const HOLDER: usize = 0;
/// Station 2 takes its place.
const REPLACED: usize = 1;
const STATIONS: usize = 3;
const LAST_ENTRY: u8 = 2;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SendsWithNobodyAwaited,
    SendsAfterARefusal,
    SendsAClose,
    VouchesBeforeTheSync,
    VouchesForAnyGeneration,
    VouchesInDoubt,
    ReleasesOnOneWord,
    ReleasesWhileShutOut,
    StopsAwaitingARevokedStation,
    KeepsOlderTerms,
}

/// What happens to the session, besides its turns and the stations' restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    Recovery,
    ForcedClose,
    /// The last entry is the close.
    Close,
    Takeover,
    /// A station is added and another revoked. A recovery may follow at any point. Three stations have many more
    /// states, so there is one message, and each note is synced at once.
    Replacement,
}

#[derive(Clone, Copy, Debug)]
pub struct VouchingModel {
    pub story: Story,
    /// Each is on the station's own disk, its first one, or an empty one.
    pub restarts: u8,
    pub flaw: Option<Flaw>,
}

/// One bit for each station.
type Set = u8;

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..STATIONS).filter(move |station| set >> station & 1 == 1)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// In generation 1.
    mark: u8,
    has_granted: bool,
    /// Its mark is now of generation 2, and so outranks any of generation 1.
    has_later_mark: bool,
    is_forced: bool,
    is_closed: bool,
    /// A source has noted here since it heard of the revocation.
    does_without_replaced: bool,
}

impl Record {
    fn shuts_out(self) -> bool {
        self.is_forced || self.has_granted
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Station {
    memory: Record,
    disk: Record,
    is_in_doubt: bool,

    // No rule reads the rest.
    has_gone_back: bool,
    ever_synced: u8,
}

impl Station {
    fn sync(&mut self) {
        self.disk = self.memory;
        self.ever_synced = self.ever_synced.max(self.disk.mark);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Message {
    entry: u8,
    term: u8,
    awaited: Set,
    follows_refusal: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    stations: [Station; STATIONS],
    listed: Set,
    restarts: u8,
    term: u8,
    committed: u8,
    has_heard_refusal: bool,
    /// By entry.
    sent: [Option<Message>; LAST_ENTRY as usize],
    /// The furthest that each station has ever vouched. Any earlier word can arrive too.
    vouched: [u8; STATIONS],
    /// These three are in the holder's memory.
    held: Option<Message>,
    heard: [u8; STATIONS],
    passed_term: u8,
    /// The stations that have granted generation 2, or recorded the forced close, and have not restarted since.
    agreed: Set,
    accepts_loss: bool,
    is_confirmed: bool,

    // No rule reads the rest.
    committed_when_forced: Option<u8>,
    shown: u8,
    /// On the client's present connection, which a restart ends.
    shown_term: u8,
    broken: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Commit,
    Send {
        awaited: Set,
    },
    Arrive {
        entry: u8,
    },
    Note {
        station: usize,
        entry: u8,
    },
    Sync(usize),
    Vouch(usize),
    Hear {
        station: usize,
        entry: u8,
    },
    Release,
    HearRefusal(usize),
    Restart {
        station: usize,
        goes_back: bool,
    },
    CatchUp(usize),
    TakeOver,
    /// A message for which the source itself has waited.
    PassNoted,
    Force(usize),
    RecordClose(usize),
    AddStation,
    RevokeStation,
    AcceptLoss,
    Grant(usize),
    Confirm,
    NoteLaterGeneration(usize),
}

impl VouchingModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_close(&self, entry: u8) -> bool {
        self.story == Story::Close && entry == LAST_ENTRY
    }

    /// How far a station may vouch for generation 1.
    fn word(&self, station: Station) -> u8 {
        let record = if self.has(Flaw::VouchesBeforeTheSync) { station.memory } else { station.disk };
        match record.has_later_mark {
            _ if station.is_in_doubt && !self.has(Flaw::VouchesInDoubt) => 0,
            true if self.has(Flaw::VouchesForAnyGeneration) => LAST_ENTRY,
            true => 0,
            false => record.mark,
        }
    }

    fn may_release(&self, world: &World, message: Message) -> bool {
        let holder = world.stations[HOLDER];
        let word = |station| if station == HOLDER { self.word(holder) } else { world.heard[station] };
        let listed = if self.has(Flaw::StopsAwaitingARevokedStation) { world.listed } else { Set::MAX };
        let mut words = members(message.awaited & listed).map(|station| word(station) >= message.entry);
        let is_vouched =
            if self.has(Flaw::ReleasesOnOneWord) { words.any(|it| it) } else { words.all(|it| it) };
        is_vouched
            && (!holder.is_in_doubt || self.has(Flaw::VouchesInDoubt))
            && (!holder.memory.shuts_out() || self.has(Flaw::ReleasesWhileShutOut))
            && (message.term >= world.passed_term || self.has(Flaw::KeepsOlderTerms))
    }

    /// The promise that showing this message would break.
    fn judge(&self, world: &World, message: Message) -> Option<&'static str> {
        let awaited = || members(message.awaited).map(|station| world.stations[station]);
        let is_remembered = members(world.listed).any(|station| !world.stations[station].has_gone_back);
        let follows_force = world.committed_when_forced.is_some_and(|it| message.entry > it);
        let lacks_close = awaited().any(|it| !it.disk.is_closed && !it.has_gone_back);
        let breaches = [
            (message.awaited == 0 || awaited().any(|it| it.ever_synced < message.entry), AWAITED_HAVE_SYNCED),
            (world.is_confirmed && is_remembered, LOST_HISTORY_IS_OVER),
            (follows_force && is_remembered, FORCED_CLOSE_STANDS),
            (self.is_close(message.entry) && lacks_close, SHOWN_CLOSE_IS_RECORDED),
            (message.follows_refusal, REFUSAL_STOPS_THE_SOURCE),
            (message.term < world.shown_term, TERMS_RISE),
        ];
        breaches.into_iter().find_map(|(is_broken, promise)| is_broken.then_some(promise))
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        require(world.broken.is_none())?;
        match step {
            Step::Commit => {
                require(world.committed < LAST_ENTRY)?;
                world.committed += 1;
                require(
                    !self.is_close(world.committed) || world.stations.iter().any(|it| it.disk.is_closed),
                )?;
            }
            Step::Send { awaited } => {
                let (entry, term, follows_refusal) = (world.committed, world.term, world.has_heard_refusal);
                require(awaited & !world.listed == 0)?;
                require(self.story != Story::Replacement || world.sent == [None; 2])?;
                require(awaited != 0 || self.has(Flaw::SendsWithNobodyAwaited))?;
                require(!follows_refusal || self.has(Flaw::SendsAfterARefusal))?;
                require(!self.is_close(entry) || self.has(Flaw::SendsAClose))?;
                let slot = &mut world.sent[usize::from(entry.checked_sub(1)?)];
                require(slot.replace(Message { entry, term, awaited, follows_refusal }).is_none())?;
            }
            Step::Arrive { entry } => world.held = Some(world.sent[usize::from(entry) - 1]?),
            Step::Note { station, entry } => {
                let Station { memory, is_in_doubt, .. } = &mut world.stations[station];
                require(entry <= world.committed && !*is_in_doubt && !memory.shuts_out())?;
                memory.mark = memory.mark.max(entry);
                memory.does_without_replaced |= world.listed >> REPLACED & 1 == 0 && entry == world.committed;
                if self.story == Story::Replacement {
                    world.stations[station].sync();
                }
            }
            Step::Sync(station) => world.stations[station].sync(),
            Step::Vouch(station) => {
                require(station != HOLDER)?;
                world.vouched[station] = world.vouched[station].max(self.word(world.stations[station]));
            }
            Step::Hear { station, entry } => {
                require(world.heard[station] < entry && entry <= world.vouched[station])?;
                world.heard[station] = entry;
            }
            Step::Release => {
                let message = world.held.take().filter(|&it| self.may_release(world, it))?;
                world.broken = self.judge(world, message);
                world.shown = world.shown.max(message.entry);
                (world.passed_term, world.shown_term) = (message.term, message.term);
            }
            Step::HearRefusal(station) => world.has_heard_refusal |= world.stations[station].disk.shuts_out(),
            Step::Restart { station, goes_back } => {
                require(world.restarts < self.restarts)?;
                world.restarts += 1;
                world.agreed &= !(1 << station);
                let it = &mut world.stations[station];
                it.disk = if goes_back { Record::default() } else { it.disk };
                (it.memory, it.is_in_doubt) = (it.disk, true);
                it.has_gone_back |= goes_back;
                if station == HOLDER {
                    (world.held, world.heard, world.passed_term, world.shown_term) = Default::default();
                }
            }
            Step::CatchUp(station) => catch_up(world, station)?,
            Step::TakeOver => {
                require(self.story == Story::Takeover && world.term == 0)?;
                world.term += 1;
            }
            Step::PassNoted => (world.passed_term, world.shown_term) = (world.term, world.term),
            _ => self.operate(world, step)?,
        }
        Some(())
    }

    /// What an operator or a recovered crew does.
    fn operate(&self, world: &mut World, step: Step) -> Option<()> {
        let may_recover = matches!(self.story, Story::Recovery | Story::Replacement) && !world.is_confirmed;
        match step {
            Step::Force(station) => {
                require(self.story == Story::ForcedClose)?;
                store(world, station, |it| it.is_forced = true);
                world.agreed |= 1 << station;
                if world.agreed == world.listed {
                    world.committed_when_forced.get_or_insert(world.committed);
                }
            }
            Step::RecordClose(station) => {
                require(self.story == Story::Close)?;
                store(world, station, |it| it.is_closed = true);
            }
            Step::AddStation => {
                require(self.story == Story::Replacement && world.listed == 0b011 && !world.is_confirmed)?;
                world.listed = 0b111;
            }
            Step::RevokeStation => {
                require(world.listed == 0b111)?;
                world.listed &= !(1 << REPLACED);
            }
            Step::AcceptLoss => {
                require(may_recover)?;
                world.accepts_loss = true;
            }
            Step::Grant(station) => {
                require(may_recover && (world.stations[station].memory.mark == 0 || world.accepts_loss))?;
                store(world, station, |it| it.has_granted = true);
                world.agreed |= 1 << station;
            }
            Step::Confirm => {
                require(may_recover && world.agreed & world.listed == world.listed)?;
                let listed = || members(world.listed).map(|station| world.stations[station]);
                let is_accounted_for =
                    world.listed >> REPLACED & 1 == 1 || listed().any(|it| it.disk.does_without_replaced);
                require(is_accounted_for || world.accepts_loss)?;
                let is_remembered = world.stations.iter().all(|it| !it.has_gone_back)
                    || listed().any(|it| it.ever_synced > 0 && !it.has_gone_back);
                let is_unseen = world.shown > 0 && !world.accepts_loss && is_remembered;
                (world.is_confirmed, world.broken) = (true, is_unseen.then_some(ROLLBACK_IS_SEEN));
            }
            Step::NoteLaterGeneration(station) => {
                require(world.is_confirmed && world.stations[station].memory.has_granted)?;
                store(world, station, |it| (it.mark, it.has_later_mark) = (0, true));
            }
            _ => unreachable!("{step:?} is no operator's step"),
        }
        Some(())
    }
}

fn store(world: &mut World, station: usize, change: impl FnOnce(&mut Record)) {
    change(&mut world.stations[station].memory);
    world.stations[station].sync();
}

/// A station that has restarted is in doubt until it has copied what the others know.
fn catch_up(world: &mut World, station: usize) -> Option<()> {
    require(std::mem::take(&mut world.stations[station].is_in_doubt))?;
    for other in members(world.listed) {
        let theirs = world.stations[other].memory;
        store(world, station, |it| {
            it.mark = if it.shuts_out() { it.mark } else { it.mark.max(theirs.mark) };
            it.has_granted |= theirs.has_granted;
            it.is_forced |= theirs.is_forced;
            it.is_closed |= theirs.is_closed;
        });
    }
    Some(())
}

impl Model for VouchingModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { listed: 0b011, ..World::default() }]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Commit, Step::Release, Step::TakeOver, Step::PassNoted]);
        steps.extend([Step::AddStation, Step::RevokeStation, Step::AcceptLoss, Step::Confirm]);
        steps.extend((0..1 << STATIONS).map(|awaited| Step::Send { awaited }));
        steps.extend((1..=LAST_ENTRY).map(|entry| Step::Arrive { entry }));
        // A revoked station carries on until it hears of that.
        for station in members(world.listed | 1 << REPLACED) {
            steps.extend([Step::Sync, Step::Vouch].map(|step| step(station)));
            for entry in 1..=LAST_ENTRY {
                steps.extend([Step::Note { station, entry }, Step::Hear { station, entry }]);
            }
        }
        for station in members(world.listed) {
            let own = [Step::HearRefusal, Step::CatchUp, Step::Force, Step::RecordClose, Step::Grant];
            steps.extend(own.map(|step| step(station)));
            steps.extend([false, true].map(|goes_back| Step::Restart { station, goes_back }));
            steps.push(Step::NoteLaterGeneration(station));
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = *world;
        self.take(&mut next, step).map(|()| next).filter(|next| next != world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AWAITED_HAVE_SYNCED, |_, it| it.broken != Some(AWAITED_HAVE_SYNCED)),
            Property::<Self>::always(LOST_HISTORY_IS_OVER, |_, it| it.broken != Some(LOST_HISTORY_IS_OVER)),
            Property::<Self>::always(FORCED_CLOSE_STANDS, |_, it| it.broken != Some(FORCED_CLOSE_STANDS)),
            Property::<Self>::always(SHOWN_CLOSE_IS_RECORDED, |_, it| {
                it.broken != Some(SHOWN_CLOSE_IS_RECORDED)
            }),
            Property::<Self>::always(REFUSAL_STOPS_THE_SOURCE, |_, it| {
                it.broken != Some(REFUSAL_STOPS_THE_SOURCE)
            }),
            Property::<Self>::always(TERMS_RISE, |_, it| it.broken != Some(TERMS_RISE)),
            Property::<Self>::always(ROLLBACK_IS_SEEN, |_, it| it.broken != Some(ROLLBACK_IS_SEEN)),
            Property::<Self>::sometimes(
                "a message is released, and the story runs to its end",
                |model, it| {
                    it.shown > 0
                        && match model.story {
                            Story::Recovery => it.is_confirmed,
                            Story::ForcedClose => it.committed_when_forced.is_some(),
                            Story::Close => it.committed == LAST_ENTRY,
                            Story::Takeover => it.shown_term > 0,
                            Story::Replacement => it.is_confirmed && it.listed >> REPLACED & 1 == 0,
                        }
                },
            ),
        ]
    }
}
