//! What a host keeps on disk for a session, apart from its bases.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[cfg(feature = "host")]
use crate::member::ReplicaMetadata;
use crate::wire::Tombstone;
use crate::{BundleHash, Index, Position, SessionId, SessionSpec, Term, wire};

/// One entry of a session's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub kind: EntryKind,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// Recorded turns; empty for the entry that opens a term.
    Turns,
    /// A change of crew.
    Crew,
}

/// A change to a session's stored state. Writes must become durable in the order given.
#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    /// Replaces the session's metadata, which is opaque to the store. Always a session's first write.
    Metadata(Bytes),
    /// Consecutive entries. They replace whatever the log holds from the first one's index on.
    Append(Vec<Entry>),
    /// Drops the whole log. The next entry follows this position.
    Restart(Position),
    /// The same, but the entries before this position can still be read, until the next trim or restart.
    Skip(Position),
    /// Drops the entries up to and including this position.
    Trim(Position),
    /// Drops metadata and log, and keeps this tombstone until the session has metadata again.
    Retire(Bytes),
}

/// Names a batch of writes. Tickets rise, and a synced ticket implies all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// What a starting host finds of one session. It may be current, old or cut short.
#[derive(Clone, Debug, PartialEq)]
pub enum Stored {
    Member {
        session: SessionId,
        metadata: Bytes,
        log: StoredLog,
        bases: Vec<Position>,
        /// The disk is damaged, and may have lost writes that it had synced. What is left is true, but does not
        /// show that there was no more. It stays so until the session's metadata is next written.
        incomplete: bool,
    },
    Retired {
        session: SessionId,
        tombstone: Bytes,
    },
}

impl Stored {
    pub fn session(&self) -> SessionId {
        let (Self::Member { session, .. } | Self::Retired { session, .. }) = self;
        *session
    }

    /// Says why this host cannot use the record, if it cannot. It must not start then, or it would take the session
    /// for one that its disk has lost.
    #[cfg(feature = "host")]
    pub fn check(&self, host: crate::HostId) -> Result<(), String> {
        let unreadable = |problem: wire::Malformed| format!("that this build cannot read ({problem})");
        let (Self::Retired { tombstone: record, .. } | Self::Member { metadata: record, .. }) = self;
        match self {
            _ if record.first().is_some_and(|&version| version < wire::OLDEST_WRITTEN) => {
                Err("that this build cannot convert from its earlier version".into())
            }
            Self::Retired { tombstone, .. } => {
                wire::decode::<Tombstone>(tombstone).map(drop).map_err(unreadable)
            }
            Self::Member { session, metadata, .. } => match wire::decode::<ReplicaMetadata>(metadata)
                .map_err(unreadable)?
            {
                metadata if metadata.newest_crew.version > crate::ProtocolVersion::newest() => Err(format!(
                    "that has been raised to protocol version {}, which this build does not speak",
                    metadata.newest_crew.version
                )),
                metadata if metadata.is_of(*session, host) => Ok(()),
                metadata if metadata.member.host() == host => Err("that makes no sense to this build".into()),
                metadata => Err(format!("that host {} wrote", metadata.member.host().0)),
            },
        }
    }

    /// Whether this is a tombstone that makes a base needless. One that is older than the base does not: the host may
    /// have joined again since.
    pub fn has_released(&self, base: Position) -> bool {
        let Self::Retired { tombstone, .. } = self else { return false };
        wire::decode(tombstone).is_ok_and(|it: Tombstone| it.ending.is_some() || base <= it.crew.since)
    }
}

/// A stretch of a session's history that a recovery has left out, and that may have been acknowledged.
#[derive(Clone, Debug)]
pub struct LeftOut {
    pub spec: Arc<SessionSpec>,
    /// The position just before its first entry, and whether the disk has the state there.
    pub start: Position,
    pub has_base: bool,
    pub end: Position,
    /// Entries up to here may be damaged, and are skipped if they are.
    pub readable_after: Index,
    /// Every version of the app that it may name.
    pub bundles: Vec<BundleHash>,
    /// The last recovery before it.
    pub reformed: Term,
}

/// The outline of a log without a hole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredLog {
    /// The position just before the first entry.
    pub start: Position,
    /// The first entry, and each later one whose term differs from the one before.
    pub term_starts: Vec<Position>,
    /// The last entry's index, or `start`'s if there is none.
    pub last: Index,
}
