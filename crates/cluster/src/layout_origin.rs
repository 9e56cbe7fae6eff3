//! Which version last changed the *layout*: the sky and the addresses.
//!
//! Every version has a layout, but a revocation or a new key only carries along the one that its operator knew. That
//! must not replace one that has been applied since. So such a version names the origin of its layout in the first line
//! of the signed text, which is a comment, so that earlier builds can still read it.

use serde::{Deserialize, Serialize};

use crate::stamp::Hash;

const PREFIX: &str = "# The sky and the addresses are those of version ";
const HASH: &str = ", with hash ";

/// A version's number and the hash of its text. The layout with the greatest is in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayoutOrigin {
    pub version: u64,
    pub(crate) hash: Hash,
}

impl LayoutOrigin {
    pub(crate) fn line(self) -> String {
        format!("{PREFIX}{}{HASH}{:032x}\n", self.version, u128::from_be_bytes(self.hash))
    }

    pub(crate) fn named_in(text: &str) -> Option<Self> {
        let (version, hash) = text.lines().next()?.strip_prefix(PREFIX)?.split_once(HASH)?;
        Some(Self {
            version: version.parse().ok()?,
            hash: u128::from_str_radix(hash, 16).ok()?.to_be_bytes(),
        })
    }
}
