//! Which version last changed the [layout](ClusterFile::with_layout_of).
//!
//! Every version has a layout, but a revocation or a new key only carries along the one that its operator knew. That
//! must not replace one that has been applied since. So such a version names the origin of its layout in comments at the
//! top of the signed text.

use serde::{Deserialize, Serialize};

use crate::file::ClusterFile;
use crate::stamp::{Hash, hash};

const PREFIX: &str = "# The sky and the addresses are those of version ";
const FORCED_PREFIX: &str = "# They were then changed without a majority in version ";
const HASH: &str = ", with hash ";

/// A version's number and the hash of its text. The layout with the greatest origin is in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutOrigin {
    /// Of the last change for which a majority had reserved its number.
    pub(crate) version: u64,
    hash: Hash,
    /// The last change since then that had no majority. It is compared last, so it replaces no change that had one.
    #[serde(default)]
    forced: Option<(u64, Hash)>,
}

impl LayoutOrigin {
    pub(crate) fn new(version: u64, hash: Hash) -> Self {
        Self { version, hash, forced: None }
    }

    /// The origin of `file`'s layout, if that replaces this one without a majority.
    pub fn forced_to(self, file: &ClusterFile) -> Self {
        Self { forced: Some((file.version, hash(&file.shared_text()))), ..self }
    }

    pub fn is_forced(self) -> bool {
        self.forced.is_some()
    }

    /// The number of the version that made the last change.
    pub fn number(self) -> u64 {
        self.forced.map_or(self.version, |(number, _)| number)
    }

    /// Orders origins as they order themselves, except that rivals with the same numbers are equal.
    pub fn numbers(self) -> (u64, u64) {
        (self.version, self.number())
    }

    pub(crate) fn lines(self) -> String {
        let line =
            |prefix, (number, hash)| format!("{prefix}{number}{HASH}{:032x}\n", u128::from_be_bytes(hash));
        line(PREFIX, (self.version, self.hash))
            + &self.forced.map(|it| line(FORCED_PREFIX, it)).unwrap_or_default()
    }

    pub(crate) fn named_in(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        let mut parse = |prefix| {
            let (number, hash) = lines.next()?.strip_prefix(prefix)?.split_once(HASH)?;
            Some((number.parse().ok()?, u128::from_str_radix(hash, 16).ok()?.to_be_bytes()))
        };
        let (version, hash) = parse(PREFIX)?;
        Some(Self { version, hash, forced: parse(FORCED_PREFIX) })
    }
}
