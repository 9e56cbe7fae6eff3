//! Promise 2: two outputs or effects with the same number have the same bytes.

use statite_protocol::Seq;
use xxhash_rust::xxh3::xxh3_64;

use crate::violation::{Check, require};

/// How many of the latest numbers are remembered for comparison: half a minute at the reference load, in 2 MiB.
const REMEMBERED: u64 = 1 << 17;

/// The hashes of one numbered stream, in a ring.
#[derive(Default)]
pub(super) struct OneValue(Vec<(Seq, u64)>);

impl OneValue {
    pub fn arrived(&mut self, what: &str, number: Seq, bytes: &[u8]) -> Check {
        require!(number > Seq(0), "an {what} has the number zero");
        let index = (number.0 % REMEMBERED) as usize;
        if index >= self.0.len() {
            self.0.resize(index + 1, (Seq(0), 0));
        }
        let (slot, hash) = (&mut self.0[index], xxh3_64(bytes));
        if slot.0 < number {
            *slot = (number, hash);
        }
        require!(slot.0 > number || slot.1 == hash, "{what} {number} came with two different contents");
        Ok(())
    }

    /// Whether another arrival with this number would be compared with an earlier one.
    pub fn remembers(&self, number: Seq) -> bool {
        self.latest_in_slot_of(number) == Some(number)
    }

    fn latest_in_slot_of(&self, number: Seq) -> Option<Seq> {
        self.0.get((number.0 % REMEMBERED) as usize).map(|slot| slot.0)
    }

    /// Requires the raw arrival to be in the record. Otherwise promises 1 and 2 would pass for lack of evidence.
    pub fn has_arrived(&self, output: Seq) -> Check {
        let known = self.latest_in_slot_of(output).is_some_and(|latest| latest >= output);
        require!(known, "output {output} was delivered, but its arrival is not in the record");
        Ok(())
    }
}
