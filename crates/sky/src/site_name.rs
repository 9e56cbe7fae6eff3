//! How a site is identified outside one process.

use std::fmt;
use std::ops::Deref;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// In hexadecimal and after one letter, this fills a DNS label, which is where a token keeps it.
const LONGEST: usize = 31;

/// A site's name. Sessions and tokens hold this, so they stay at their site however the cluster
/// file's list of sites is edited.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SiteName(ArrayString<LONGEST>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} cannot name a site; use 1 to {LONGEST} bytes of text with no control characters")]
pub struct BadSiteName(String);

impl FromStr for SiteName {
    type Err = BadSiteName;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let fits = ArrayString::from(name).ok().filter(|_| !name.is_empty());
        fits.filter(|_| !name.contains(char::is_control)).map(Self).ok_or_else(|| BadSiteName(name.into()))
    }
}

impl TryFrom<String> for SiteName {
    type Error = BadSiteName;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl Deref for SiteName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for SiteName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self)
    }
}

impl fmt::Debug for SiteName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
