//! Converts the directories and saves of earlier releases to the current formats. No other crate knows versions 1 to 3.
//! Version 4 is read as it is, and only its directories' marks are renamed.
//!
//! [`log`] and `base` read the files, and `v1` and `v3` have the types of what is in them. All of that is frozen.
//! Everything is written by today's code, so only `convert` and the conversions in `v3` follow a change of the formats.
//!
//! A value's conversion depends on nothing but its bytes. So members that each convert their own disk still agree.

mod base;
mod convert;
mod directories;
mod error;
pub mod log;
mod save;
mod swap;
mod v1;
mod v3;

pub use directories::{current_mark_name, migrate, migrate_marks};
pub use error::MigrationError;
use error::{at, invalid};
pub use save::OldSave;
