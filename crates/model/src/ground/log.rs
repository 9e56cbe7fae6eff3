//! Logs, and how they are ranked.

use std::fmt;
use std::ops::Deref;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Entry {
    #[default]
    Founding,
    /// Any turn with an acknowledgement, an output or an effect. No two histories have the same number.
    Turn(u8),
    /// Once this has been shown, a restored copy may be running.
    Close,
    /// The other group becomes the crew.
    Move,
    /// The first entry of this generation.
    Recovery(u8),
    /// Every station has granted it.
    Confirmed(u8),
}

/// A log's last confirmed generation, and its length without any later recovery.
pub type Rank = (u8, u8);

/// It has no heap, since the search copies many millions.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    length: u8,
    entries: [Entry; 14],
}

impl Log {
    pub fn push(&mut self, entry: Entry) {
        self.entries[usize::from(self.length)] = entry;
        self.length += 1;
    }

    pub fn prefix(&self, length: usize) -> Self {
        self[..length].iter().copied().collect()
    }

    pub fn visible(&self) -> Self {
        self.iter().copied().filter(|entry| matches!(entry, Entry::Turn(_) | Entry::Close)).collect()
    }

    /// The group that its newest crew is on.
    pub fn group(&self) -> usize {
        self.iter().filter(|&&entry| entry == Entry::Move).count() % 2
    }

    pub fn rank(&self) -> Rank {
        let (mut rank, mut is_confirmed) = ((0, 0), true);
        for (entry, length) in self.iter().zip(1..) {
            match *entry {
                Entry::Recovery(_) => is_confirmed = false,
                Entry::Confirmed(generation) => (rank, is_confirmed) = ((generation, length), true),
                _ if is_confirmed => rank.1 = length,
                _ => {}
            }
        }
        rank
    }

    /// Its last term and its length, by which Raft orders logs.
    pub fn end(&self) -> Rank {
        let term = |entry: &Entry| if let Entry::Recovery(term) = entry { Some(*term) } else { None };
        (self.iter().rev().find_map(term).unwrap_or(0), self.length)
    }
}

impl FromIterator<Entry> for Log {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut log = Self::default();
        entries.into_iter().for_each(|entry| log.push(entry));
        log
    }
}

impl Deref for Log {
    type Target = [Entry];
    fn deref(&self) -> &[Entry] {
        &self.entries[..usize::from(self.length)]
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.deref().fmt(f)
    }
}
