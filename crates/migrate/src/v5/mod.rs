//! The stored types of version 5, but for those of entries. Version 4 is the same, without a few variants and trailing parts.
//!
//! They are read and written [as version 3's are](crate::v3), and use its types where those had not changed. The types of
//! turns and notes only ever gain last variants, so today's stand for them. The protocol reads crews' entries itself.

mod header;
mod ledger;
mod member;

use std::io;

use serde::de::DeserializeOwned;

pub use header::*;
pub use ledger::*;
pub use member::*;

use crate::convert::take;
use crate::invalid;

/// A part that was left out if it and all later ones were empty, or that version 4 lacks.
fn trailing<T: DeserializeOwned + Default>(bytes: &mut &[u8]) -> io::Result<T> {
    if bytes.is_empty() { Ok(T::default()) } else { take(bytes) }
}

fn at_end<T>(value: T, rest: &[u8]) -> io::Result<T> {
    if rest.is_empty() { Ok(value) } else { Err(invalid("bytes follow the end of a record")) }
}
