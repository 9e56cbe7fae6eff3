//! Converts what earlier releases stored to the current formats. No other crate knows their types.
//!
//! Files of versions 1 to 3 are written again. [`log`] and `base` read them, and `v1` and `v3` have the types of what is in
//! them. Files of versions 4 and 5 stay as they are, and `on_reading` converts the records whose types are in `v5`.
//! All that reads is frozen. Everything is written by today's code, so only the conversions follow a change of the formats.
//!
//! A value's conversion depends on nothing but its bytes. So members that each convert their own disk still agree.

mod base;
mod convert;
mod directories;
mod error;
pub mod log;
mod on_reading;
mod save;
#[cfg(test)]
mod stored_types;
mod swap;
mod v1;
mod v3;
mod v5;

pub use directories::{current_mark_name, migrate, migrate_marks};
pub use error::MigrationError;
use error::{at, invalid};
pub use on_reading::{convert_header, current_record, read_base_metadata};
pub use save::OldSave;
