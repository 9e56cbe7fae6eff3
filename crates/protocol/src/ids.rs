//! Identities, positions and numbers. Each is its own type, so that none can stand in for another.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use statite_sky::HostId;

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                self + 1
            }

            /// How far this is ahead of `earlier`; zero if it is not.
            pub fn beyond(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, steps: u64) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;
            fn sub(self, steps: u64) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

counter! {
    /// A period of authority. It has at most one source.
    Term
}
counter! {
    /// A place in a session's log. The first entry is 1.
    Index
}
counter! {
    /// The number of an input, output or effect. The first is 1, so zero means "none yet".
    Seq
}

impl Term {
    pub const LEAST_JUMP: u64 = 1_000_000;

    /// A term far beyond this one. Terms are never written to disk, so after a recovery the next few terms may
    /// already have been used. So may any other, if disks were put back, and only the draw makes that unlikely. Two
    /// million jumps still leave a term that JSON can hold.
    pub(crate) fn jump(self, random: u64) -> Self {
        self + (Self::LEAST_JUMP + random % (1 << 32))
    }
}

/// An entry's term and index, which together name one history up to that entry.
///
/// Positions are ordered as Raft orders logs: by term first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: Index,
}

impl Position {
    /// Before the first entry. The state here is a fresh instance of the app.
    pub const GENESIS: Self = Self { term: Term(0), index: Index(0) };
    /// After every entry.
    pub(crate) const LAST: Self = Self { term: Term(u64::MAX), index: Index(u64::MAX) };
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.index, self.term)
    }
}

/// The hash of a session's [`SessionSpec`](crate::SessionSpec).
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 16]);

/// The order of the bytes. The derived one calls `memcmp`, several times for each message that looks up its session.
impl Ord for SessionId {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for SessionId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl SessionId {
    pub fn hash_of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer than an id"))
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.to_string()[..8])
    }
}

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a session id: expected 32 hexadecimal digits")]
pub struct BadSessionId(String);

impl FromStr for SessionId {
    type Err = BadSessionId;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        number.map(|n| Self(n.to_be_bytes())).ok_or_else(|| BadSessionId(text.to_owned()))
    }
}

/// One of a session's clients, as named by its token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u32);

/// A host and a random incarnation, drawn each time the host joins a crew.
///
/// An identity lives in memory only. A host that restarts can no longer act under it, so nothing
/// depends on whether its disk remembers how it voted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub(crate) u64);

impl MemberId {
    const INCARNATION_BITS: u32 = 44;

    pub fn new(host: HostId, random: u64) -> Self {
        // Raft reserves zero, hence the lowest bit.
        let incarnation = (random >> (64 - Self::INCARNATION_BITS)) | 1;
        Self(u64::from(host.0) << Self::INCARNATION_BITS | incarnation)
    }

    pub fn host(self) -> HostId {
        HostId((self.0 >> Self::INCARNATION_BITS) as u32)
    }
}

impl fmt::Debug for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:04x}", self.host().0, self.0 >> 1 & 0xffff)
    }
}

/// A reading of one process's monotonic clock. Readings of different processes do not compare.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(u64);

impl Time {
    pub const ZERO: Self = Self(0);
    pub const NEVER: Self = Self(u64::MAX);

    /// The reading `elapsed` after the clock's arbitrary origin.
    pub fn at(elapsed: Duration) -> Self {
        Self::ZERO + elapsed
    }

    /// The first reading from this one on that is a whole number of `step`s from the origin.
    pub(crate) fn round_up(self, step: Duration) -> Self {
        Self(self.0.next_multiple_of((step.as_micros() as u64).max(1)))
    }

    /// The time from `earlier` to this; zero if that is not earlier.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// A running hash over a sequence of byte strings. It detects accidents, not attacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// XXH3-64 of `bytes`, seeded with the digest so far.
    #[must_use]
    pub fn chain(self, bytes: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(bytes, self.0))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
