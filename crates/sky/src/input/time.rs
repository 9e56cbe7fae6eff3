//! Instants in RFC 3339, for `#[serde(with = "…")]`. One without a zone is in UTC, and all are written in UTC.

use std::time::SystemTime;

use chrono::{DateTime, FixedOffset};
use humantime_serde::re::humantime;
pub use humantime_serde::serialize;
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use toml::Value;

pub(crate) fn parse(text: &str) -> Result<SystemTime, String> {
    let zoned = text.parse::<DateTime<FixedOffset>>().map(SystemTime::from);
    let time = zoned.or_else(|_| humantime::parse_rfc3339_weak(text)).ok();
    time.filter(|&time| time >= SystemTime::UNIX_EPOCH)
        .ok_or_else(|| format!("\"{text}\" is not a time since 1970; write it as in 2027-01-04T09:00:00Z"))
}

/// From a string, or from TOML's own type for dates.
pub fn deserialize<'de, T: From<SystemTime>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    let text = match Value::deserialize(from)? {
        Value::String(text) => text,
        Value::Datetime(time) => time.to_string(),
        other => other.to_string(),
    };
    parse(&text).map(T::from).map_err(D::Error::custom)
}
