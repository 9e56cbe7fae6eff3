//! Converts the directories and saves of earlier releases to the current formats.

pub mod log;
