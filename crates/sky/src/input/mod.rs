//! Text, tables and times, as editors and spreadsheets write them.

mod table;
pub mod time;

use std::path::Path;

pub use self::table::{Row, Table};

/// A byte-order mark selects UTF-8 or UTF-16, and is dropped. Without one the file must be UTF-8.
pub fn read_text(path: &Path) -> Result<String, String> {
    let unreadable = |why: &dyn std::fmt::Display| format!("cannot read {}: {why}", path.display());
    let bytes = std::fs::read(path).map_err(|error| unreadable(&error))?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        _ => Err(unreadable(&"it is not Unicode text; save it as UTF-8")),
    }
}
