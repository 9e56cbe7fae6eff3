//! A made-up version 8, which only tests build. It changes one message and one stored record, as a real version would.
//!
//! One binary plays both builds. As build 7, it fails to decode what is new, as a real one would.

use std::cell::Cell;
use std::sync::LazyLock;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::wire::MemberMessage;
use crate::{ClientId, Crew, Note, ProtocolVersion, Seq};

pub const EIGHT: ProtocolVersion = ProtocolVersion(8);

static OF_PROCESS: LazyLock<ProtocolVersion> = LazyLock::new(|| {
    let is_next = std::env::var_os("STATITE_TEST_BUILD").is_some_and(|it| it == "8");
    if is_next { EIGHT } else { ProtocolVersion::SEVEN }
});

thread_local! {
    static OF_THREAD: Cell<Option<ProtocolVersion>> = const { Cell::new(None) };
}

impl ProtocolVersion {
    /// The newest that the build which is being played speaks.
    pub fn newest() -> Self {
        OF_THREAD.get().unwrap_or_else(|| *OF_PROCESS)
    }
}

/// Has this thread play the build whose newest version is `newest`, for the simulator's and the stories' hosts.
pub fn as_build<T>(newest: ProtocolVersion, run: impl FnOnce() -> T) -> T {
    let before = OF_THREAD.replace(Some(newest));
    let result = run();
    OF_THREAD.set(before);
    result
}

/// The content of a variant that build 7 does not have.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct New<T>(pub Box<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for New<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if ProtocolVersion::newest() < EIGHT {
            return Err(D::Error::custom("unknown variant"));
        }
        Box::deserialize(deserializer).map(Self)
    }
}

/// A report also names the session's version.
pub(crate) fn change_message(crew: &Crew, message: MemberMessage) -> MemberMessage {
    match message {
        MemberMessage::Report(report) if crew.version >= EIGHT => {
            MemberMessage::ReportWithVersion(New(Box::new((crew.version, report))))
        }
        unchanged => unchanged,
    }
}

/// Confirmations that follow each other share one note.
pub(crate) fn change_notes(crew: &Crew, notes: &mut Vec<Note>) {
    if crew.version < EIGHT {
        return;
    }
    let confirmation =
        |note: &Note| if let Note::Confirmed(client, seq) = *note { Some((client, seq)) } else { None };
    let Some(first) = notes.iter().position(|it| confirmation(it).is_some()) else { return };
    let run: Vec<(ClientId, Seq)> = notes[first..].iter().map_while(confirmation).collect();
    notes.splice(first..first + run.len(), [Note::Confirmations(New(run.into()))]);
}
