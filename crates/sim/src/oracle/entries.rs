//! Every log entry that any host has written, as a tree: each knows the one before it.

use std::collections::BTreeMap;

use statite_protocol::{Entry, HostId, Index, Position, Term};

use crate::report::{Checked, ensure};

#[derive(Debug)]
pub struct Written {
    pub entry: Entry,
    before: Position,
    /// One bit for each host that has ever had it on disk.
    disks: u64,
}

impl Written {
    pub fn disks(&self) -> u32 {
        self.disks.count_ones()
    }
}

#[derive(Debug, Default)]
pub struct Entries(BTreeMap<(Index, Term), Written>);

impl Entries {
    fn get(&self, position: Position) -> Option<&Written> {
        self.0.get(&(position.index, position.term))
    }

    pub fn add(&mut self, mut before: Position, entries: &[Entry]) -> Checked {
        for entry in entries {
            let position = entry.position;
            let first = || Written { entry: entry.clone(), before, disks: 0 };
            let first = self.0.entry((position.index, position.term)).or_insert_with(first);
            ensure!(
                first.entry == *entry && first.before == before,
                NoDivergence,
                "two logs differ at {position}"
            );
            before = position;
        }
        Ok(())
    }

    pub fn synced(&mut self, host: HostId, entries: &[Entry]) {
        for Entry { position, .. } in entries {
            self.0.entry((position.index, position.term)).and_modify(|written| written.disks |= 1 << host.0);
        }
    }

    /// The log that ends at `end`, backwards.
    pub fn back_from(&self, end: Position) -> impl Iterator<Item = &Written> {
        std::iter::successors(self.get(end), |written| self.get(written.before))
    }

    /// The last position that two logs share.
    pub fn fork(&self, mut a: Position, mut b: Position) -> Position {
        while a != b {
            let later = if a.index >= b.index { &mut a } else { &mut b };
            *later = self.get(*later).map_or(Position::GENESIS, |written| written.before);
        }
        a
    }

    pub fn forget(&mut self, before: Index) {
        while self.0.first_key_value().is_some_and(|(&(index, _), _)| index < before) {
            self.0.pop_first();
        }
    }
}
