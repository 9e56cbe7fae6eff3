//! A turn's tape: what each host call that is not a function of the app's own state returned, in order.
//!
//! An item is a byte for its kind, then eight bytes of result, or a length and the bytes that the call
//! wrote into the app's memory. Most turns make no such call, and their tape is empty.

use statite_protocol::ClientId;

use crate::{failure::Failure, limits};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Clock = 1,
    WallClock = 2,
    Probe = 3,
    Random = 4,
    /// An output was for this client, and nobody will get it. Other outputs have no item.
    Gone = 16,
    /// So many inputs are unfinished after the app has ended one. There is no item if that is one fewer than before.
    Unfinished = 15,
    /// This ticket was declined, because it is open already. Other tickets have no item.
    OpenTicket = 40,
    /// The number of a call to a named service, or 0 if too many are open.
    Call = 41,
}

/// A change in what an app sees, made since logs were first kept. A turn that depends on one has it as an item of one
/// byte, and a turn that was recorded without it is replayed as it ran.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Revision {
    /// Assets have inodes other than 0.
    Inodes = 5,
    /// A binary input that a command has yet to read is kept apart from other inputs.
    BinaryInputs = 6,
    /// An input whose turn continues in steps may be unfinished although that is one too many.
    RoomToWake = 7,
    /// A poll's timeout does not put off the turn in which a command can write again.
    EarliestWake = 8,
    /// The one that goes the other way: a turn whose tape begins with it was recorded before inputs could be held or
    /// left unfinished, and the header's digest leaves that state out. A command's read gave all its input, and a write could be short.
    First = 9,
    /// Any descriptor can be closed, a poll checks its descriptors, and a path leads only through directories.
    Descriptors = 17,
    /// An app that cannot ask whether an answer is cut is given none of such a body.
    WholeAnswers = 18,
    /// Only a failed turn has this, as its first byte. Its event is kept, although the app has no `statite_retry`.
    KeptEvent = 19,
    /// A poll of an open descriptor succeeds, even if that is open only in the other direction.
    OpenPolls = 20,
    /// An upgrade passes on the events that were kept after their turns failed.
    InheritedEvents = 21,
    /// An import can continue in steps.
    StepsAfterImport = 22,
    /// A poll waits for the turn in which a line that is left over can be read.
    PolledLines = 23,
    /// Setting or cancelling a timer withdraws its event, if that was kept after its turn failed.
    WithdrawnTimers = 24,
    /// The state says whether the steps that are left are an import's.
    UnfinishedImport = 25,
    /// A migration ends the start's tape with this if [a close must fail](crate::state::State::cannot_close) in new turns too.
    CannotClose = 26,
    /// It has replaced `KeptEvent`. The event is kept if its failure suspends the session, however often it has failed.
    KeptIfSuspended = 27,
    /// A collection is told that the turn for which it is made ran out of time.
    LackedTime = 28,
}

/// The byte that a migration puts before the tape of each turn of stored version 1.
pub const FIRST_REVISION: u8 = Revision::First as u8;

/// The byte that a migration puts after the tape of a start of stored version 3 or earlier.
pub const EARLY_START: u8 = Revision::CannotClose as u8;

/// `tape` is that of a failed turn.
pub(crate) fn keeps_event(tape: &[u8], suspends: bool) -> bool {
    tape.starts_with(&[Revision::KeptEvent as u8])
        || (suspends && tape.starts_with(&[Revision::KeptIfSuspended as u8]))
}

/// One item of a tape, for those who rebuild a tape from other evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reading<'a> {
    Clock(u64),
    WallClock(u64),
    Probe(u64),
    Random(&'a [u8]),
}

impl Reading<'_> {
    pub fn append_to(self, tape: &mut Vec<u8>) {
        match self {
            Self::Clock(value) => append_number(tape, Kind::Clock, value),
            Self::WallClock(value) => append_number(tape, Kind::WallClock, value),
            Self::Probe(value) => append_number(tape, Kind::Probe, value),
            Self::Random(bytes) => append_bytes(tape, Kind::Random, bytes),
        }
    }
}

/// The items of a tape, as far as it is well formed.
pub fn readings(mut tape: &[u8]) -> impl Iterator<Item = Reading<'_>> {
    fn take<const N: usize>(tape: &mut &[u8]) -> Option<[u8; N]> {
        tape.split_off(..N)?.try_into().ok()
    }
    let kinds = [Kind::Clock, Kind::WallClock, Kind::Probe, Kind::Random];
    std::iter::from_fn(move || {
        while let [tag, rest @ ..] = tape
            && (Revision::Inodes as u8..=u8::MAX).contains(tag)
        {
            let has_number = [Kind::Gone, Kind::Unfinished, Kind::OpenTicket, Kind::Call]
                .iter()
                .any(|&it| it as u8 == *tag);
            tape = if has_number { rest.get(size_of::<u64>()..)? } else { rest };
        }
        let [tag] = take(&mut tape)?;
        let reading = match kinds.into_iter().find(|&kind| kind as u8 == tag)? {
            Kind::Clock => Reading::Clock,
            Kind::WallClock => Reading::WallClock,
            Kind::Probe => Reading::Probe,
            Kind::Gone | Kind::Unfinished | Kind::OpenTicket | Kind::Call => return None,
            Kind::Random => {
                let length = u32::from_le_bytes(take(&mut tape)?) as usize;
                return tape.split_off(..length).map(Reading::Random);
            }
        };
        Some(reading(u64::from_le_bytes(take(&mut tape)?)))
    })
}

fn append_number(tape: &mut Vec<u8>, kind: Kind, value: u64) {
    tape.push(kind as u8);
    tape.extend_from_slice(&value.to_le_bytes());
}

fn append_bytes(tape: &mut Vec<u8>, kind: Kind, bytes: &[u8]) {
    tape.push(kind as u8);
    tape.extend_from_slice(&(bytes.len() as u32).to_le_bytes());
    tape.extend_from_slice(bytes);
}

/// The running turn's tape. Every value that could differ between copies passes through here.
#[derive(Default)]
pub(crate) struct Tape {
    bytes: Vec<u8>,
    /// How far replay has read. `None` while recording.
    played: Option<usize>,
    revisions: Vec<Revision>,
}

impl Tape {
    pub fn record(&mut self) {
        self.bytes.clear();
        self.revisions.clear();
        self.played = None;
    }

    pub fn replay(&mut self, recorded: &[u8]) {
        self.bytes.clear();
        self.bytes.extend_from_slice(recorded);
        self.revisions.clear();
        self.played = Some(usize::from(self.is_of_first_revision() || keeps_event(recorded, true)));
    }

    pub fn is_of_first_revision(&self) -> bool {
        self.bytes.first() == Some(&FIRST_REVISION)
    }

    pub fn is_replaying(&self) -> bool {
        self.played.is_some()
    }

    pub fn recorded(&self) -> &[u8] {
        &self.bytes
    }

    /// `ask` is called only while recording.
    pub fn number(&mut self, kind: Kind, ask: impl FnOnce() -> u64) -> Result<u64, Failure> {
        self.make_room(1 + size_of::<u64>())?;
        if self.is_replaying() {
            return Ok(u64::from_le_bytes(self.play_head(kind)?));
        }
        let value = ask();
        append_number(&mut self.bytes, kind, value);
        Ok(value)
    }

    /// `fill` is called only while recording.
    pub fn fill(
        &mut self,
        kind: Kind,
        target: &mut [u8],
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<(), Failure> {
        self.make_room(1 + size_of::<u32>() + target.len())?;
        if self.is_replaying() {
            if u32::from_le_bytes(self.play_head(kind)?) as usize != target.len() {
                return Err(Failure::Diverged(
                    "the app asked for another number of bytes than on the source",
                ));
            }
            target.copy_from_slice(self.play(target.len())?);
        } else {
            fill(target);
            append_bytes(&mut self.bytes, kind, target);
        }
        Ok(())
    }

    /// `is_gone` counts only while recording. It is the same for a client throughout a turn.
    pub fn is_gone(&mut self, client: ClientId, is_gone: bool) -> Result<bool, Failure> {
        self.is_true_of(Kind::Gone, client.0.into(), is_gone)
    }

    /// `is_true` counts only while recording.
    pub fn is_true_of(&mut self, kind: Kind, number: u64, is_true: bool) -> Result<bool, Failure> {
        let is_true = self.is_next(kind, &number.to_le_bytes()).unwrap_or(is_true);
        if is_true {
            self.number(kind, || number)?;
        }
        Ok(is_true)
    }

    /// `value` counts only while recording. An item is told from one of a later call by `call`.
    pub fn optional(&mut self, kind: Kind, call: u32, value: Option<u32>) -> Result<Option<u32>, Failure> {
        if !self.is_next(kind, &call.to_le_bytes()).unwrap_or(value.is_some()) {
            return Ok(None);
        }
        let item = self.number(kind, || u64::from(value.unwrap_or_default()) << 32 | u64::from(call))?;
        Ok(Some((item >> 32) as u32))
    }

    /// `None` while recording.
    fn is_next(&self, kind: Kind, start: &[u8]) -> Option<bool> {
        let item = self.bytes.get(self.played?..).and_then(|rest| rest.strip_prefix(&[kind as u8]));
        Some(item.is_some_and(|item| item.starts_with(start)))
    }

    /// Always true while recording.
    pub fn has(&mut self, revision: Revision) -> Result<bool, Failure> {
        let is_next = self.played.is_none_or(|played| self.bytes.get(played) == Some(&(revision as u8)));
        if is_next && !self.revisions.contains(&revision) {
            self.make_room(1)?;
            match &mut self.played {
                Some(played) => *played += 1,
                None => self.bytes.push(revision as u8),
            }
            self.revisions.push(revision);
        }
        Ok(self.revisions.contains(&revision))
    }

    pub fn finish(&self) -> Result<(), Failure> {
        match self.played {
            Some(played) if played < self.bytes.len() => {
                Err(Failure::Diverged("the app made fewer host calls than on the source"))
            }
            _ => Ok(()),
        }
    }

    /// Replay has the same limit, so that a turn which ran into it fails again for the same reason.
    fn make_room(&self, len: usize) -> Result<(), Failure> {
        let used = self.played.unwrap_or(self.bytes.len());
        if used + len > limits::TURN_TAPE_BYTES { Err(Failure::TapeFull) } else { Ok(()) }
    }

    fn play_head<const N: usize>(&mut self, kind: Kind) -> Result<[u8; N], Failure> {
        if self.play(1)? != [kind as u8] {
            return Err(Failure::Diverged("the app made another host call than on the source"));
        }
        Ok(self.play(N)?.try_into().expect("`play` returns the length asked for"))
    }

    fn play(&mut self, len: usize) -> Result<&[u8], Failure> {
        let start = self.played.unwrap_or_default();
        self.played = Some(start + len);
        self.bytes
            .get(start..start + len)
            .ok_or(Failure::Diverged("the app made more host calls than on the source"))
    }
}
