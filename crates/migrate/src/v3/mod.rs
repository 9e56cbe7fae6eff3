//! The stored types of version 3. Version 2 is the same, without a few variants and trailing parts.
//!
//! Each is read with postcard, so the order and types of what is read must never change. Each is written as today's type,
//! [by name](crate::convert::by_name). To follow a change of today's type:
//!
//! | The field is | Here |
//! |---|---|
//! | new | Nothing, if today's field has `#[serde(default)]` and that is right. Otherwise add it with `#[serde(skip_deserializing)]` |
//! | gone | `#[serde(skip_serializing)]` |
//! | renamed | `#[serde(rename = "...")]` |
//! | of another type | `#[serde(serialize_with = "...")]`, or `#[serde(into = "...")]` on its type |

mod header;
mod ledger;
mod member;
mod recording;

use serde::{Deserialize, Serialize};

pub use header::*;
pub use ledger::*;
pub use member::*;
pub use recording::*;

pub type Term = u64;
pub type Index = u64;
pub type Seq = u64;
pub type Digest = u64;
pub type MemberId = u64;
pub type HostId = u32;
pub type ClientId = u32;
pub type SessionId = [u8; 16];
pub type Hash = [u8; 32];

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: Term,
    pub index: Index,
}

impl From<Position> for statite_protocol::Position {
    fn from(Position { term, index }: Position) -> Self {
        Self { term: statite_protocol::Term(term), index: statite_protocol::Index(index) }
    }
}
