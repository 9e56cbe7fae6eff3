//! Whether a service that ignores keys can get a call twice, and whether the app can be told something false about it.
//!
//! There is one call. The log is a single committed sequence, of which the stations have noted a prefix. A recovery from
//! old disks keeps that prefix, unless an operator accepts a loss. A restore is such a loss too. A source that has been
//! replaced need not know it, and may still send.

use stateright::{Model, Property};

use crate::{require, spend};

pub const AT_MOST_ONCE: &str = "the call is written at most once";
pub const UNSENT_IS_TRUE: &str = "a call that is logged as not sent has not been written";

const TERMS: usize = 4;

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    SendsBeforeNote,
    /// A host that has restarted says that it has not sent the call.
    ForgottenIsUnsent,
    /// A host that has told a later source that it has not sent the call may still send it.
    SendsAfterRelease,
    RetriesAfterWriting,
    /// A host lets go of its claim while its request is still connecting.
    ReleasesWhileRunning,
    TrustsLogAfterLoss,
    /// After a loss, only a call with no outcome at all is unknown.
    TrustsUnsentAfterLoss,
}

#[derive(Clone, Copy, Debug)]
pub struct CallsModel {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Outcome {
    Answered,
    NotSent,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Claim(usize),
    Ended(Outcome),
}

/// What the source of one term has in its memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sender {
    #[default]
    Unclaimed,
    Idle,
    Connecting,
    Written,
    Released,
    Ended(Outcome),
    Forgotten,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    term: usize,
    log: Vec<Entry>,
    noted: usize,
    senders: [Sender; TERMS],
    /// The source of each term has heard that its claim is noted.
    may_send: [bool; TERMS],
    losses_left: u8,

    // No rule reads the rest.
    writes: u8,
    has_lost: bool,
}

/// Each number is a term, and stands for its source.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Claim,
    Note,
    Connect(usize),
    FailToConnect(usize),
    Write(usize),
    GetAnswer(usize),
    LoseAnswer(usize),
    ReachDeadline,
    LogOwnOutcome,
    AskEarlierSource,
    GiveUpAsking,
    Restart(usize),
    Move,
    /// With so many entries, and perhaps one more that was never committed, which says that the call was not sent.
    Recover(usize, bool),
}

impl World {
    fn claim(&self) -> Option<usize> {
        self.log.iter().rev().find_map(|it| if let Entry::Claim(term) = *it { Some(term) } else { None })
    }

    fn outcome(&self) -> Option<Outcome> {
        self.log.iter().find_map(|it| if let Entry::Ended(outcome) = *it { Some(outcome) } else { None })
    }

    fn log_claim(&mut self) {
        self.senders[self.term] = Sender::Idle;
        self.log.push(Entry::Claim(self.term));
    }

    fn change(&mut self, term: usize, from: Sender, to: Sender) -> Option<()> {
        require(self.senders[term] == from).map(|()| self.senders[term] = to)
    }

    fn next_term(&mut self) -> Option<()> {
        self.term += 1;
        require(self.term < TERMS)
    }
}

impl CallsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take(&self, world: &mut World, step: Step) -> Option<()> {
        let (term, own) = (world.term, world.senders[world.term]);
        let decides = world.outcome().is_none() && own != Sender::Forgotten;
        match step {
            Step::Claim => require(decides && world.claim().is_none()).map(|()| world.log_claim())?,
            Step::Note => {
                world.noted = world.log.len();
                world.may_send[term] |= world.claim() == Some(term);
            }
            Step::Connect(by) => {
                require(world.may_send[by] || self.has(Flaw::SendsBeforeNote))?;
                world.change(by, Sender::Idle, Sender::Connecting)?;
            }
            Step::FailToConnect(by) => world.change(by, Sender::Connecting, Sender::Idle)?,
            Step::Write(by) => {
                world.change(by, Sender::Connecting, Sender::Written)?;
                world.writes += 1;
            }
            Step::GetAnswer(by) => world.change(by, Sender::Written, Sender::Ended(Outcome::Answered))?,
            Step::LoseAnswer(by) if self.has(Flaw::RetriesAfterWriting) => {
                world.change(by, Sender::Written, Sender::Idle)?
            }
            Step::LoseAnswer(by) => world.change(by, Sender::Written, Sender::Ended(Outcome::Unknown))?,
            Step::ReachDeadline if decides && world.claim().is_none() => {
                world.log.push(Entry::Ended(Outcome::NotSent))
            }
            Step::ReachDeadline => world.change(term, Sender::Idle, Sender::Ended(Outcome::NotSent))?,
            Step::LogOwnOutcome => {
                let Sender::Ended(outcome) = own else { return None };
                require(decides).map(|()| world.log.push(Entry::Ended(outcome)))?;
            }
            Step::AskEarlierSource => {
                let earlier = world.claim().filter(|&it| decides && it < term)?;
                self.ask(world, earlier)?;
            }
            Step::GiveUpAsking => {
                world.claim().filter(|&it| decides && it < term)?;
                world.log.push(Entry::Ended(Outcome::Unknown));
            }
            Step::Restart(by) => require(by <= term).map(|()| world.senders[by] = Sender::Forgotten)?,
            Step::Move => world.next_term()?,
            Step::Recover(entries, has_dead_end) => {
                require(entries <= world.log.len())?;
                world.next_term()?;
                world.log.truncate(entries);
                let is_loss = entries < world.noted;
                if has_dead_end {
                    require(world.claim().is_none() && world.outcome().is_none())?;
                    if !is_loss || self.has(Flaw::TrustsUnsentAfterLoss) {
                        world.log.push(Entry::Ended(Outcome::NotSent));
                    }
                }
                if is_loss {
                    spend(&mut world.losses_left)?;
                    if !self.has(Flaw::TrustsLogAfterLoss) {
                        world.log.push(Entry::Ended(Outcome::Unknown));
                    }
                    // The grant raises the stations' mark to the log that the operator has accepted.
                    (world.noted, world.has_lost) = (world.log.len(), true);
                }
            }
        }
        Some(())
    }

    fn ask(&self, world: &mut World, earlier: usize) -> Option<()> {
        match world.senders[earlier] {
            Sender::Idle if self.has(Flaw::SendsAfterRelease) => world.log_claim(),
            Sender::Idle | Sender::Released => {
                world.senders[earlier] = Sender::Released;
                world.log_claim();
            }
            Sender::Connecting if self.has(Flaw::ReleasesWhileRunning) => world.log_claim(),
            Sender::Forgotten if self.has(Flaw::ForgottenIsUnsent) => world.log_claim(),
            Sender::Forgotten => world.log.push(Entry::Ended(Outcome::Unknown)),
            Sender::Ended(outcome) => world.log.push(Entry::Ended(outcome)),
            Sender::Unclaimed | Sender::Connecting | Sender::Written => return None,
        }
        Some(())
    }
}

impl Model for CallsModel {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World { losses_left: 2, ..World::default() }]
    }

    /// Offers more steps than are enabled. Each step checks its own conditions.
    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Claim, Step::Note, Step::ReachDeadline, Step::LogOwnOutcome]);
        steps.extend([Step::AskEarlierSource, Step::GiveUpAsking, Step::Move]);
        for step in [
            Step::Connect,
            Step::FailToConnect,
            Step::Write,
            Step::GetAnswer,
            Step::LoseAnswer,
            Step::Restart,
        ] {
            steps.extend((0..=world.term).map(step));
        }
        steps
            .extend((0..=world.log.len()).flat_map(|it| [Step::Recover(it, false), Step::Recover(it, true)]));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step).map(|()| next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(AT_MOST_ONCE, |_, it| it.writes <= 1),
            Property::<Self>::always(UNSENT_IS_TRUE, |_, it| {
                it.writes == 0 || it.outcome() != Some(Outcome::NotSent)
            }),
            Property::<Self>::sometimes("an answer crosses two moves", |_, it| {
                it.outcome() == Some(Outcome::Answered) && it.claim().is_some_and(|term| term + 2 <= it.term)
            }),
            Property::<Self>::sometimes("a call is sent under its second claim", |_, it| {
                it.writes == 1 && it.senders[0] == Sender::Released
            }),
            Property::<Self>::sometimes("a loss takes the claim of a call that was sent", |_, it| {
                it.has_lost && it.writes == 1 && it.claim().is_none()
            }),
        ]
    }
}
