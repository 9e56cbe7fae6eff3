//! The error of checking a scenario.

use std::fmt::Display;

/// A wrong value, and the path of its key.
#[derive(Debug, thiserror::Error)]
#[error("`{key}`: {problem}")]
pub(crate) struct Mistake {
    pub key: String,
    pub problem: String,
}

impl Mistake {
    pub fn new(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into() }
    }

    pub fn under(self, table: impl Display) -> Self {
        Self { key: format!("{table}.{}", self.key), ..self }
    }
}
