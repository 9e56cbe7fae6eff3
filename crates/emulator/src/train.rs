//! Packets that travel together.

use crate::address::Endpoint;
use crate::departures::Departure;

/// IP and UDP headers, which take link capacity like any other bytes.
pub(crate) const HEADERS: usize = 28;

/// One packet, or several that were sent in one call with segmentation offload.
///
/// Keeping them together is what lets one thread carry gigabits. A full train takes 0.2 ms of a
/// 2.5 Gbit/s link, and all of it arrives when its last packet would.
#[derive(Clone, Debug)]
pub(crate) struct Train {
    pub from: Endpoint,
    pub to: Endpoint,
    /// The size of every packet but the last, which may be shorter. Never zero.
    pub stride: usize,
    pub bytes: Vec<u8>,
    /// `None` if it is from a machine whose clock is not yet known.
    pub departure: Option<Departure>,
}

impl Train {
    pub fn packets(&self) -> u64 {
        self.bytes.len().div_ceil(self.stride) as u64
    }

    pub fn wire_bytes(&self) -> u64 {
        self.bytes.len() as u64 + self.packets() * HEADERS as u64
    }

    /// Removes the packets for which `lose` says so, and counts them.
    pub fn thin(&mut self, mut lose: impl FnMut() -> bool) -> u64 {
        let (mut kept, mut lost) = (0, 0);
        for start in (0..self.bytes.len()).step_by(self.stride) {
            let end = self.bytes.len().min(start + self.stride);
            if lose() {
                lost += 1;
            } else {
                self.bytes.copy_within(start..end, kept);
                kept += end - start;
            }
        }
        self.bytes.truncate(kept);
        lost
    }

    pub fn split(&self) -> impl Iterator<Item = Train> {
        self.bytes.chunks(self.stride).map(|packet| Train { bytes: packet.to_vec(), ..*self })
    }
}
