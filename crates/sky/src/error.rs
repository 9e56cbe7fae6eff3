//! Errors in a sky's configuration, and the ranges that its values must lie in.

use std::ops::RangeInclusive;

/// Bounds every per-host table, so that a mistyped number is an error and not an allocation.
pub(crate) const MAX_HOSTS: u32 = 100_000;

/// A wrong value in a [`SkyConfig`](crate::SkyConfig).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("sky.{key}: {problem}")]
pub struct ConfigError {
    /// The path of the key inside the sky's table, such as `passes[2].set_s`.
    pub key: String,
    /// What is wrong with it, and what to do.
    pub problem: String,
}

impl ConfigError {
    pub(crate) fn new(key: impl Into<String>, problem: impl Into<String>) -> Self {
        Self { key: key.into(), problem: problem.into() }
    }

    /// The same error, for a key inside `table`.
    pub(crate) fn under(self, table: &str) -> Self {
        Self { key: format!("{table}.{}", self.key), ..self }
    }
}

pub(crate) const CAPACITY_MBIT: RangeInclusive<f64> = 0.001..=1e7;

/// Returns `value` if it lies in `range`, which a NaN never does.
pub(crate) fn within<T>(key: impl Into<String>, value: T, range: RangeInclusive<T>) -> Result<T, ConfigError>
where
    T: PartialOrd + std::fmt::Display,
{
    if range.contains(&value) {
        return Ok(value);
    }
    let (least, most) = range.into_inner();
    Err(ConfigError::new(key, format!("{value} is out of range; give a value from {least} to {most}")))
}
