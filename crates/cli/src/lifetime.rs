//! Lengths of time in arguments: how long a command waits, and how long a credential is valid.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

const LONGEST: Duration = Duration::from_secs(36_525 * 86_400);

/// Such as `30d`, or `never` for a credential that does not expire.
#[derive(Clone, Copy)]
pub struct Lifetime(Option<Duration>);

impl Lifetime {
    pub fn end(self, now: SystemTime) -> Option<SystemTime> {
        self.0.map(|length| now + length)
    }
}

impl FromStr for Lifetime {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "never" => Ok(Self(None)),
            _ => {
                duration(text).map(|it| Self(Some(it))).map_err(|expected| format!("{expected}, or `never`"))
            }
        }
    }
}

/// Any that it returns can be added to a clock's reading.
pub fn duration(text: &str) -> Result<Duration, &'static str> {
    let length = humantime::parse_duration(text).ok().filter(|&length| length <= LONGEST);
    length.ok_or("expected a time of up to 100 years, such as 10s, 12h or 30d")
}
