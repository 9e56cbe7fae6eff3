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
pub struct Entries {
    all: BTreeMap<(Index, Term), Written>,
    /// The position before each term's first entry.
    before_term: BTreeMap<Term, Position>,
}

impl Entries {
    fn get(&self, position: Position) -> Option<&Written> {
        self.all.get(&(position.index, position.term))
    }

    pub fn add(&mut self, mut before: Position, entries: &[Entry]) -> Checked {
        for entry in entries {
            let position = entry.position;
            let first = || Written { entry: entry.clone(), before, disks: 0 };
            let first = self.all.entry((position.index, position.term)).or_insert_with(first);
            ensure!(
                first.entry == *entry && first.before == before,
                NoDivergence,
                "two logs differ at {position}"
            );
            self.before_term.entry(position.term).or_insert(before);
            before = position;
        }
        Ok(())
    }

    pub fn synced(&mut self, host: HostId, entries: &[Entry]) {
        for Entry { position, .. } in entries {
            self.all
                .entry((position.index, position.term))
                .and_modify(|written| written.disks |= 1 << host.0);
        }
    }

    pub fn disks_of(&self, position: Position) -> u32 {
        self.get(position).map_or(0, Written::disks)
    }

    /// The log that ends at `end`, backwards.
    pub fn back_from(&self, end: Position) -> impl Iterator<Item = &Written> {
        std::iter::successors(self.get(end), |written| self.get(written.before))
    }

    /// The last position that two logs share.
    pub fn fork(&self, mut a: Position, mut b: Position) -> Position {
        while a != b {
            // One term has one source, so its entries are in one line.
            if a.term == b.term {
                return a.min(b);
            }
            let later = if a.index >= b.index { &mut a } else { &mut b };
            *later = self.get(*later).map_or(Position::GENESIS, |written| written.before);
        }
        a
    }

    /// Whether the log that ends at `end` has passed through `position`.
    pub fn leads_to(&self, position: Position, end: Position) -> bool {
        let mut term_ends = std::iter::successors(Some(end), |end| {
            self.before_term.get(&end.term).copied().filter(|before| before.term < end.term)
        });
        term_ends.any(|end| end.term == position.term && end.index >= position.index)
    }

    pub fn forget(&mut self, before: Index) {
        while self.all.first_key_value().is_some_and(|(&(index, _), _)| index < before) {
            self.all.pop_first();
        }
    }
}
