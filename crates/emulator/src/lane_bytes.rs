//! A count of bytes for each lane.

use std::ops::{AddAssign, Sub};

use serde::{Deserialize, Serialize};

/// Bytes on the wire, headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 2]", into = "[u64; 2]")]
pub struct Bytes {
    pub live: u64,
    pub bulk: u64,
}

impl Bytes {
    pub fn total(&self) -> u64 {
        self.live + self.bulk
    }
}

impl From<[u64; 2]> for Bytes {
    fn from([live, bulk]: [u64; 2]) -> Self {
        Self { live, bulk }
    }
}

impl From<Bytes> for [u64; 2] {
    fn from(bytes: Bytes) -> Self {
        [bytes.live, bytes.bulk]
    }
}

impl AddAssign for Bytes {
    fn add_assign(&mut self, other: Self) {
        self.live += other.live;
        self.bulk += other.bulk;
    }
}

impl Sub for Bytes {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self { live: self.live - earlier.live, bulk: self.bulk - earlier.bulk }
    }
}
