//! How long a credential is valid.

use std::str::FromStr;
use std::time::{Duration, SystemTime};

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
        const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);
        match humantime::parse_duration(text) {
            _ if text == "never" => Ok(Self(None)),
            Ok(length) if length <= CENTURY => Ok(Self(Some(length))),
            _ => Err("expected a time of up to 100 years, such as 12h or 30d, or `never`".into()),
        }
    }
}
